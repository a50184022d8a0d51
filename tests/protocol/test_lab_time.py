"""A round and the leader's deadline together, where the lab takes its time or a held worker returns."""

from types import SimpleNamespace

import pytest

from tests.protocol.made import entries, make_spec
from turncoat.protocol.attendance import Attendance
from turncoat.protocol.input_deadline import InputDeadline
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Version
from turncoat.protocol.round import Round
from turncoat.protocol.timing import Timing

WORKERS = 9  # a seal needs 7
LONG_S = 1000.0


class Step:
    """It stands in for the ports too."""

    def __init__(self, asked, held=()):
        self.round = Round(Version(SimpleNamespace(step=0, basis=b""), None))
        self.deadline = InputDeadline(make_spec(WORKERS), Timing(), 1, 0.0)
        self.attendance, self.holding, self.working = Attendance(), set(held), set()
        self.ask(asked)

    def now(self):
        return 0.0

    def held(self, workers):
        return len(self.holding.intersection(workers))

    def is_at_work_on_inputs(self, workers):
        return not self.working.isdisjoint(workers)

    def ask(self, workers):
        self.round.owing.update(workers)
        self.round.on_asked(dict.fromkeys(workers, b""), self)

    def report(self, *answering):
        for entry in entries(answering):
            self.round.on_answer(entry.worker, entry)
        self.round.look_at_lab(self)
        if self.round.changed:
            self.deadline.on_arrived(0, self.round.report(Attempt(1, 1), self, self.attendance, False), 0.0)

    def preview(self):
        assert self.deadline.closed((), LONG_S) and self.deadline.wants_preview
        self.deadline.previewing = True
        self.round.on_preview(self.deadline.senders, self)
        self.holding = set()
        self.round.on_previewed(())


@pytest.mark.parametrize("is_backed_off", [False, True])
@pytest.mark.parametrize("held", [(), (8,)])
def test_no_deadline_holds_while_the_lab_is_at_work(held, is_backed_off):
    step = Step(range(WORKERS), held)
    if is_backed_off:
        step.attendance.on_missed(8, 0)
    step.report(*range(8))
    if held:
        step.preview()
    step.working = {8}
    step.report()
    assert not step.deadline.closed((), LONG_S)
    step.working = set()
    step.report()
    assert step.deadline.closed((), LONG_S)


@pytest.mark.parametrize("is_announced", [False, True])
def test_a_held_worker_who_returns_after_the_preview_neither_fills_a_seal_nor_stalls_it(is_announced):
    step = Step(range(7), held=[6])
    step.report(*range(6))
    step.preview()
    step.holding = {7}
    if is_announced:
        step.round.on_momenta([7])
    step.ask([7])
    step.report()
    assert not step.deadline.closed((), LONG_S), "worker 6 is silent, so the seal would have 6 inputs"
    assert step.deadline.needs_the_late((), LONG_S)


@pytest.mark.xfail(strict=True, reason="to wait for an attacker that does not run would give up Live")
def test_no_step_closes_without_an_attacker_whom_a_fault_has_stopped():
    step = Step(range(WORKERS), held=[8])
    step.report(*range(8))
    step.preview()
    step.report()
    assert not step.deadline.closed((), LONG_S)
