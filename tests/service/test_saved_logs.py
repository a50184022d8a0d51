"""The segments that a job names say what its logs are, and only commits say that it stalled."""

import itertools
import random
import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.lab.small_runs import simulated
from tests.service.test_scheduler import RUNNING
from tests.support import eventually
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.keyspace import Resumes
from turncoat.protocol.lead import Lead, Status
from turncoat.queue.files import job_logs
from turncoat.queue.files.job_logs import LOGS
from turncoat.queue.scheduling import scheduler
from turncoat.queue.scheduling.job_actions import JobActions
from turncoat.queue.scheduling.scorer import SupervisedScorer
from turncoat.results import follow
from turncoat.results.events import Event, log_event, read_events
from turncoat.results.files import RunStatus, StepLine, read_written_status
from turncoat.results.stalls import find_stalls


@pytest.fixture(scope="module")
def lines(tmp_path_factory):
    run = simulated(tmp_path_factory.mktemp("logs"))[0]
    steps, metrics = ((run / name).read_bytes().splitlines(keepends=True) for name in LOGS[:2])
    return steps, metrics, [b"event %d\n" % number for number in range(500)]


class Saved:
    def __init__(self, root):
        self.segments, self.blobs, self.folder = (), root / "blobs", root / "scheduler"
        self.blobs.mkdir()

    def save(self, logs):
        write(self.folder, logs)
        if news := job_logs.cut(self.folder, self.segments):
            self.segments, data = news
            (self.blobs / self.segments[-1].name).write_bytes(data)

    def restored(self, folder):
        job_logs.restore(folder, self.segments, self.blobs.joinpath)
        return [(folder / name).read_bytes() for name in LOGS]


def write(folder, logs):
    folder.mkdir(exist_ok=True)
    for name, data in zip(LOGS, logs, strict=True):
        (folder / name).write_bytes(data)


def first(lines, *counts):
    return [b"".join(log[:count]) for log, count in zip(lines, counts, strict=True)]


def test_any_copy_comes_to_hold_what_was_saved_and_the_list_stays_short(lines, tmp_path):
    saved, draw = Saved(tmp_path), random.Random(0)
    for count in range(1, 500):
        logs = first(lines, 1 + count // 40, count // 50, count)
        saved.save(logs)
        assert len(saved.segments) <= 12
        if draw.random() < 0.2:
            assert saved.restored(tmp_path / "copy") == logs
            path = tmp_path / "copy" / draw.choice(LOGS)
            data, at = path.read_bytes(), draw.randrange(path.stat().st_size + 1)
            path.write_bytes(
                draw.choice([data, data[:at], data[:at] + b"?" + data[at + 1 : -1]])[: len(data)]
            )
    assert saved.restored(tmp_path / "empty") == logs


def test_a_longer_copy_of_a_scorer_that_was_cut_off_loses_to_what_was_saved(lines, tmp_path):
    saved = Saved(tmp_path)
    saved.save(logs := first(lines, 8, 7, 2))
    steps, metrics, events = first(lines, 4, 3, 2)
    write(tmp_path / "cut off", [steps, metrics, events + b"a stall that only it saw\n"])
    assert saved.restored(tmp_path / "cut off") == logs
    write(tmp_path / "ahead", ahead := first(lines, 9, 8, 3))
    assert saved.restored(tmp_path / "ahead") == ahead


def test_only_lines_that_a_new_scorer_would_keep_are_saved(lines, tmp_path):
    saved, (steps, metrics, events) = Saved(tmp_path), first(lines, 3, 5, 1)
    saved.save([steps + b"rot\n" + lines[0][4], metrics, events + b"torn"])
    assert saved.restored(tmp_path / "copy") == first(lines, 3, 3, 1)


def test_an_event_is_saved_in_the_next_round_and_other_lines_wait(lines, tmp_path, monkeypatch):
    def name_blobs(_job, _store, logs):
        nonlocal job, is_sound
        was_sound, is_sound = is_sound, True
        job = replace(job, logs=logs) if was_sound else job
        return was_sound

    def saved_after_a_round():
        office._save_logs([job])
        return job_logs.last_of(job.logs).ends

    job, is_sound = RUNNING, True
    files, table = MagicMock(live_folder=lambda _: tmp_path), SimpleNamespace(name_blobs=name_blobs)
    actions = JobActions(MagicMock(), 0, table, files)
    actions._scorers[job.run] = SupervisedScorer(None, 0, table, files, job)
    actions._scorers[job.run].is_ready = True
    office = scheduler.Scheduler(None, table, None, actions)
    office._send = lambda action, job: action(job)
    monkeypatch.setattr(scheduler, "SAVE_LOGS_EVERY_S", float("inf"))
    write(tmp_path, logs := first(lines, 2, 2, 1))
    assert saved_after_a_round() == tuple(map(len, logs))
    write(tmp_path, first(lines, 3, 3, 1))
    assert saved_after_a_round() == tuple(map(len, logs))
    write(tmp_path, later := first(lines, 3, 3, 2))
    is_sound = False
    assert [saved_after_a_round() for _ in range(2)] == [tuple(map(len, each)) for each in (logs, later)]


class Ledger:
    """A job that commits at each read, unless the test has it otherwise."""

    def __init__(self, behind_s=0.0):
        self.times, self.is_away, self.behind_s = [0.0, time.time()], False, behind_s

    def read(self):
        if self.is_away:
            raise Unavailable("no answer")
        self.times.append(time.time())
        return Lead(step=len(self.times) - 1, record_hash=bytes(32), status=Status("running"))

    def resumes(self):
        return Resumes(1, frozenset())

    def history(self):
        return SimpleNamespace(commit_time=lambda step: self.times[step] - self.behind_s)


@pytest.fixture
def no_scoring(monkeypatch):
    def nothing(*_):
        pass

    scorer = SimpleNamespace(
        latest=RunStatus(state="running", step=0), failure=None, trouble="", catch_up=nothing, close=nothing
    )
    monkeypatch.setattr(follow, "Scorer", lambda *_, **__: scorer)
    monkeypatch.setattr(follow, "read_manifest", lambda _: (SimpleNamespace(size=1), b""))


def test_a_stall_that_ended_between_two_scorers_ends_with_its_step(tmp_path, no_scoring):
    ledger = Ledger()
    ledger.times = [0.0, 10.0, 20.0, 27.0]
    log_event(tmp_path, Event(time=23.0, kind="state", step=2, state="stalled"))
    with follow.Follower(tmp_path, ledger, is_job=True):
        eventually(lambda: find_stalls(read_events(tmp_path))[0].is_over)
    assert find_stalls(read_events(tmp_path))[0].seconds == 4


def test_a_job_that_stalls_as_it_starts_has_started_once(tmp_path, no_scoring):
    def read():
        return Lead(step=0, record_hash=bytes(32), beat=next(beats), status=Status(state))

    ledger, beats, state = Ledger(), itertools.count(), "starting"
    ledger.read, ledger.resumes = read, lambda: Resumes(0, frozenset())
    with follow.Follower(tmp_path, ledger, is_job=True):
        for state in ("starting", "stalled", "starting"):
            eventually(lambda: (now := read_written_status(tmp_path)) and now.state == state)  # noqa: B023
    assert [event.state for event in read_events(tmp_path)] == ["starting", "stalled"]


@pytest.mark.parametrize("second_turn", [1, 2])
def test_a_new_scorer_logs_a_stalled_start_again_only_after_a_pause(tmp_path, no_scoring, second_turn):
    def read():
        return Lead(step=0, record_hash=bytes(32), beat=next(beats), status=Status(state))

    ledger, beats, state = Ledger(), itertools.count(), "starting"
    ledger.read, ledger.resumes = read, lambda: Resumes(0, frozenset())
    for turn, states in ((1, ["starting", "stalled"]), (second_turn, ["starting"])):
        state = states[0]
        with follow.Follower(tmp_path, ledger, is_job=True, turn=turn):
            for state in states:
                eventually(lambda: (now := read_written_status(tmp_path)) and now.state == state)  # noqa: B023
    assert [event.state for event in read_events(tmp_path)].count("starting") == second_turn


@pytest.mark.parametrize("turn", [1, 2])
def test_a_job_that_commits_before_it_has_a_scorer_has_started_once(tmp_path, no_scoring, turn):
    ledger, after = Ledger(), 3 * (turn - 1)
    ledger.resumes, ledger.elections = lambda: Resumes(5, frozenset({after} - {0})), list
    ledger.read = lambda real=ledger.read: msgspec.structs.replace(real(), leader=0)
    for state, text in [("starting", "turn 1"), ("running", "")] * (turn - 1):
        log_event(tmp_path, Event(kind="state", step=0, state=state, text=text))
    for _ in range(2):
        with follow.Follower(tmp_path, ledger, is_job=True, turn=turn) as follower:
            eventually(lambda: follower.lead and follower._logged.state == "running")
    events = read_events(tmp_path)
    assert [event.state for event in events] == ["starting", "running"] * turn
    assert (events[-2].step, events[-2].text) == (after, f"turn {turn}")


@pytest.mark.parametrize("goes_on", [True, False])
def test_a_scorer_that_was_cut_off_logs_a_stall_only_if_the_job_stood_still(tmp_path, no_scoring, goes_on):
    ledger = Ledger()

    def shows(state):
        return (status := read_written_status(tmp_path)) and status.state == state

    with follow.Follower(tmp_path, ledger, is_job=True):
        eventually(lambda: shows("running"))
        ledger.is_away = True
        eventually(lambda: shows("stalled"))
        while goes_on and ledger.times[-1] < time.time() - 0.1:
            ledger.times.append(ledger.times[-1] + 0.1)
        ledger.is_away = False
        eventually(lambda: shows("running"))
    stalls = find_stalls(read_events(tmp_path))
    assert [stall.seconds is not None for stall in stalls] == ([] if goes_on else [True])


def stalls_after_a_blind_spell(folder, step_s, gaps_s, behind_s):
    """The last gap lasts until the scorer can read again."""
    ledger, now = Ledger(behind_s), time.monotonic() - sum(gaps_s)
    ledger.is_away, ledger.times = True, [time.time() - sum(gaps_s) + step_s * (k - 9) for k in range(10)]
    heard = follow.Heard(0.0, 0.0)
    for step in range(1, 10):
        heard = heard.after(Lead(step=step, record_hash=bytes(32)), now + step_s * (step - 9))
    for gap_s in gaps_s[:-1]:
        ledger.times.append(ledger.times[-1] + gap_s)
    log_event(folder, Event(kind="state", step=1, state="running"))
    with follow.Follower(folder, ledger, is_job=True) as follower:
        follower.close()
        for thread in follower._threads:
            thread.join()
        follower._closed.clear()
        follower._heard = heard
        follower._log_unseen_stall(Lead(step=len(ledger.times) - 1, record_hash=bytes(32)))
    return find_stalls(read_events(folder))


@pytest.mark.parametrize("behind_s", [0, 6000, -6000])
@pytest.mark.parametrize(
    ("step_s", "gaps_s", "lengths_s"),
    [(60, [60, 60, 0], []), (60, [60, 603, 0], [600]), (1, [1, 600], [None])],
)
def test_an_unseen_stall_rests_neither_on_the_scorers_date_nor_on_slow_steps(
    tmp_path, no_scoring, behind_s, step_s, gaps_s, lengths_s
):
    stalls = stalls_after_a_blind_spell(tmp_path, step_s, gaps_s, behind_s)
    assert [stall.seconds and round(stall.seconds) for stall in stalls] == lengths_s
    assert all(abs(time.time() - stall.time) < 3000 for stall in stalls)


def test_a_stall_has_its_true_length_if_the_last_schedulers_date_was_wrong(tmp_path, no_scoring):
    ledger = Ledger()
    ledger.times = [0.0, 1000.0, 1020.0, 1027.0]
    log_event(tmp_path, Event(time=1023.0 - 600, kind="state", step=2, state="stalled"))
    with follow.Follower(tmp_path, ledger, is_job=True):
        eventually(lambda: find_stalls(read_events(tmp_path))[0].is_over)
    lines = [
        StepLine(step=step, record_hash="", model_hash="", inputs=8, time=ledger.times[step])
        for step in (1, 2, 3)
    ]
    assert find_stalls(read_events(tmp_path), lines)[0].seconds == 7
