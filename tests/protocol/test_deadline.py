import pytest

from tests.protocol.made import entries, make_spec
from turncoat.protocol.audit import Subject
from turncoat.protocol.entries import EntryTable
from turncoat.protocol.input_deadline import InputDeadline
from turncoat.protocol.messages import Arrived, Attempt
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.timing import Timing

WORKERS = 9  # a seal needs 7
TIMING = Timing()


class OneHost:
    """A host with every worker, which reports to a gathering that opens at time 0."""

    def __init__(self, late="drop", held=0, backed_off=0, lastingly=False, timing=TIMING):
        self.input_deadline = InputDeadline(make_spec(WORKERS, late=late), timing, 1, 0.0)
        self._held, self._backed_off, self._answered = held, backed_off, 0
        self._absent = backed_off if lastingly else 0
        self.report(0.0)

    def report(self, now, sound=0, malformed=0, previewed=False, late=(), returning=0):
        fresh = range(self._answered, self._answered + sound + malformed)
        self._answered, self._held = fresh.stop, 0 if previewed else self._held
        pending, subjects = (
            WORKERS - self._answered - self._held - sum(worker >= fresh.stop for worker in late),
            [Subject(w, NOTHING) for w in fresh[sound:]],
        )
        counts = pending, max(0, pending - self._backed_off), max(0, pending - self._absent), self._held
        rest = previewed, False, returning, list(late)
        arrived = Arrived(
            Attempt(1, 1), 1, NOTHING, EntryTable.of(entries(fresh[:sound])), subjects, *counts, *rest
        )
        self.input_deadline.on_arrived(0, arrived, now)

    def closes_at(self, start, barred=()):
        times = (start + tick * TIMING.tick_s for tick in range(2000))
        now = next((now for now in times if self.input_deadline.closed(barred, now)), None)
        return now and pytest.approx(now, abs=1.5 * TIMING.tick_s)


def test_nothing_is_waited_for_once_everyone_is_in():
    host = OneHost()
    host.report(0.01, sound=9)
    assert host.closes_at(0.01) == 0.01


@pytest.mark.parametrize(
    ("took_s", "deadline"), [(0.01, TIMING.floor_s), (1.0, TIMING.deadline_factor), (9.0, 9.0 + TIMING.cap_s)]
)
def test_the_deadline_follows_the_time_of_two_thirds_between_floor_and_cap(took_s, deadline):
    host = OneHost()
    host.report(took_s, sound=7)
    assert host.closes_at(took_s) == deadline


@pytest.mark.parametrize("took_s", [0.05, 1.0])
def test_a_worker_with_seven_times_the_work_has_seven_times_as_long(took_s):
    host = OneHost(timing=Timing(spread=7))
    host.report(took_s, sound=7)
    assert host.closes_at(took_s) == 7 * TIMING.deadline_factor * took_s


def test_a_minority_can_neither_start_the_deadline_early_nor_put_it_off():
    host = OneHost()
    host.report(0.001, sound=2)
    host.report(1.0, sound=5)
    host.report(2.4, sound=1)
    assert host.closes_at(2.4) == TIMING.deadline_factor


def test_no_deadline_closes_a_step_below_a_quorum_of_the_unbarred():
    host = OneHost()
    host.report(0.1, sound=7)
    assert host.closes_at(0.1, barred=[0]) is None


def test_workers_who_are_backed_off_get_only_a_short_grace():
    host = OneHost(backed_off=2)
    host.report(1.0, sound=7)
    assert host.closes_at(1.0) == 1.0 + TIMING.grace_share * TIMING.deadline_factor


def test_workers_who_are_lastingly_absent_get_no_grace():
    host = OneHost(backed_off=2, lastingly=True)
    host.report(1.0, sound=7)
    assert host.closes_at(1.0) == 1.0


def test_held_inputs_count_as_arrived_and_get_one_extension():
    host = OneHost(held=2)
    host.report(1.0, sound=7)
    assert host.input_deadline.wants_preview and host.closes_at(1.0) == 1.0
    host.input_deadline.previewing = True
    assert host.closes_at(1.0) is None
    host.report(30.0, previewed=True)
    assert host.closes_at(30.0) == 30.0 + TIMING.deadline_factor


@pytest.mark.parametrize(("held", "wait_s"), [(2, TIMING.released_s), (1, 0.0)])
def test_a_held_worker_who_is_backed_off_gets_a_moment_to_answer_and_a_late_one_does_not(held, wait_s):
    host = OneHost(held=held, backed_off=1, lastingly=True)
    host.report(1.0, sound=7)
    host.input_deadline.previewing = True
    host.report(2.0, sound=1, previewed=True, late=[8] if held == 1 else [])
    assert host.closes_at(2.0) == 2.0 + wait_s


def test_an_input_that_missed_the_preview_misses_the_seal():
    host = OneHost(held=1)
    host.report(1.0, sound=7)
    host.input_deadline.previewing = True
    host.report(3.0, sound=2, previewed=True, late=[7])
    assert host.closes_at(3.0) == 3.0
    assert [entry.worker for entry in host.input_deadline.admissible([])] == [0, 1, 2, 3, 4, 5, 6, 8]


def test_the_preview_is_redone_if_only_late_inputs_make_a_quorum():
    host = OneHost(held=2)
    host.report(1.0, sound=5)
    host.input_deadline.previewing = True
    host.report(3.0, malformed=2, previewed=True, late=[7, 8])
    assert not host.input_deadline.needs_the_late([], 3.0)
    host.report(3.1, sound=2, previewed=True, late=[7, 8])
    assert host.input_deadline.needs_the_late([], 3.1) and not host.input_deadline.needs_the_late([8], 3.1)


def test_one_worker_who_is_backed_off_but_answers_again_gets_the_grace():
    host = OneHost(backed_off=1, lastingly=True)
    host.report(1.0, sound=8, returning=1)
    assert host.closes_at(1.0) == 1.0 + TIMING.grace_share * TIMING.deadline_factor


def test_waiting_has_no_deadline_and_takes_a_malformed_input_as_an_answer():
    host = OneHost(late="wait")
    host.report(0.1, sound=8)
    assert host.closes_at(0.1) is None
    host.report(30.0, malformed=1)
    assert host.closes_at(30.0) == 30.0


def test_a_step_falls_short_once_the_missing_inputs_cannot_make_a_quorum():
    host = OneHost()
    host.report(0.1, sound=1, malformed=2)
    assert not host.input_deadline.falls_short([])
    assert host.input_deadline.falls_short([0])
