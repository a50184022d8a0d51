"""The time between two commits is true, whatever the dates of their leaders and of the keepers."""

import contextlib
import time
from itertools import pairwise

import pytest

from tests.ledger.rig import Rig, Writer, eventually
from turncoat.ledger import run_clock
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.run_clock import RunClock

KEEPERS, TRUE_DATE = [0, 1, 2], 1.8e9


class Clocks:
    """Time stands still unless it is moved."""

    life = 0  # which boot of the keepers' computers this is, if they have steady clocks

    def __init__(self, monkeypatch, offsets_s):
        self.passed_s, self.own_s, self.offsets_s = 0.0, 0.0, dict(enumerate(offsets_s))
        monkeypatch.setattr(run_clock, "_steady", lambda: self.passed_s - self.own_s)
        monkeypatch.setattr(run_clock, "AWAIT_ALL_S", 1000)
        monkeypatch.setattr(run_clock, "time", self)

    def time(self):
        return TRUE_DATE + self.passed_s + self.own_s

    def lead(self, own_s, leads_s, not_before=0.0):
        self.own_s = own_s
        return RunClock(KEEPERS, self._ask, leads_s, not_before)

    def _ask(self, keeper):
        if keeper not in self.offsets_s:
            raise Unavailable("down")
        steady = {~(keeper + self.life): self.passed_s + 99 * self.life} if self.life else {}
        return {keeper: TRUE_DATE + self.passed_s + self.offsets_s[keeper]} | steady


@pytest.mark.parametrize("down", [[], [0], [1], [2], [0, 1]])
def test_the_next_leader_goes_on_by_any_keeper(monkeypatch, down):
    clocks = Clocks(monkeypatch, [-600, 7, 90])
    first = clocks.lead(-600, {})
    before, leads_s = first.now(), first.leads_s()
    clocks.passed_s += 25
    for keeper in down:
        del clocks.offsets_s[keeper]
    assert (before, clocks.lead(3000, leads_s, before).now()) == (TRUE_DATE + 7, TRUE_DATE + 32)


def test_a_date_that_is_set_while_a_run_goes_on_changes_nothing(monkeypatch):
    clocks = Clocks(monkeypatch, [0, 0, 0])
    clock = clocks.lead(0, {})
    clock.now()
    clocks.offsets_s, clocks.passed_s = dict.fromkeys(KEEPERS, 50), 20
    assert clock.now() == TRUE_DATE + 20
    eventually(lambda: clock.leads_s() == dict.fromkeys(KEEPERS, -50))
    assert clocks.lead(50, clock.leads_s()).now() == TRUE_DATE + 20


@pytest.mark.parametrize(
    ("life", "set_s"),
    [
        (10, 600),
        (10, -20),
        (20, 0),
        pytest.param(20, 600, marks=pytest.mark.xfail(strict=True, reason="no clock ran on")),
    ],
)
def test_nor_do_dates_that_are_set_between_two_leaders(monkeypatch, life, set_s):
    clocks = Clocks(monkeypatch, [0, 0, 0])
    clocks.life = 10
    leads_s = clocks.lead(0, {}).leads_s()
    clocks.offsets_s, clocks.passed_s, clocks.life = dict.fromkeys(KEEPERS, set_s), 25, life
    assert clocks.lead(set_s, leads_s, TRUE_DATE).now() == TRUE_DATE + 25


def test_a_steady_clock_outlives_its_keepers_process_and_not_a_boot(monkeypatch, tmp_path):
    monkeypatch.setattr(run_clock, "BOOT_ID", tmp_path / "boot_id")
    numbers = []
    for boot in ("one", "one", "another"):
        run_clock.BOOT_ID.write_text(boot)
        numbers += run_clock.steady_clock()()
    assert numbers[0] == numbers[1] != numbers[2] and max(numbers) < 0


def test_clones_with_one_boot_id_keep_their_clocks_apart(monkeypatch):
    clocks, answering = Clocks(monkeypatch, [0, 0, 0]), set(KEEPERS)

    def ask(keeper):
        if keeper not in answering:
            raise Unavailable("down")
        return {keeper: TRUE_DATE + clocks.passed_s, ~7: clocks.passed_s + 1000 * keeper}

    leads_s = RunClock(KEEPERS, ask, {}, 0.0).leads_s()
    clocks.passed_s = 25
    for keeper in KEEPERS:
        answering = {keeper}
        assert RunClock(KEEPERS, ask, leads_s, 0.0).now() == TRUE_DATE + 25


def test_time_does_not_run_back_behind_a_commit_of_an_earlier_release(monkeypatch):
    assert Clocks(monkeypatch, [0, 0, 0]).lead(0, {}, TRUE_DATE + 600).now() == TRUE_DATE + 600


@pytest.mark.cluster
def test_a_change_of_leader_adds_no_difference_of_dates(tmp_path, monkeypatch):
    with contextlib.closing(Rig(tmp_path)) as rig:
        rig.start()
        rig.ready()
        date, began = time.time, time.time()
        with contextlib.closing(Writer(rig.cluster)) as writer:
            for offset_s in (-3600, 0, 3600):
                with monkeypatch.context() as patch:
                    patch.setattr(time, "time", lambda offset_s=offset_s: date() + offset_s)
                    eventually(lambda: writer.ledger.take_over(writer.ledger.read(), 0))
                    writer.epoch = eventually(writer.ledger.read).epoch
                    writer.write(1)
            times = [eventually(lambda s=s: writer.ledger.history().commit(s)).time for s in (1, 2, 3)]
    assert all(0 < after - before < 1800 for before, after in pairwise([began, *times]))
