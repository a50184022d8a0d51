"""Follows a live run through its ledger, and keeps its status, events and results in its folder.

Reading the ledger and fetching steps can each block, so each has a thread. A third judges the run
from what they last heard and how long ago, and so reports a stall even when nothing answers.
"""

import re
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import pairwise
from pathlib import Path
from typing import Self

from turncoat.ledger.client import Ledger
from turncoat.ledger.errors import NoSuchRun, Unavailable
from turncoat.ledger.keyspace import Election
from turncoat.ledger.phase_totals import EVERY_S, StoredTotals
from turncoat.protocol.lead import Lead, State, Status
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.protocol.stalls import AWAITS_SCORER
from turncoat.protocol.step_time import StepTime
from turncoat.protocol.timing import Timing
from turncoat.results.events import Event, conviction_event, log_event, log_unwritten, read_events
from turncoat.results.files import BUNDLE, Summary, write_status
from turncoat.results.score import RETRY_S, Scorer
from turncoat.results.stalls import UNSEEN_STEPS
from turncoat.results.step_times import SlowLog, TimingLog

POLL_S = 0.05
LISTEN_S = 0.1  # between reads of the ledger, each of which costs etcd a round among its members
CALM_LISTEN_S = 0.5  # the same while a job commits. Its node and its users read the ledger themselves
JUDGE_S = 0.25  # without news
SILENCE_S = 3.0  # of the ledger or the leader, before a run counts as stalled
START_S = 30.0  # the same, until the first sign of life. It grows with the model
REFRESH_S = 1.0  # status.json is rewritten this often, so that its age shows a follower that hangs
NOTE_S = 1.0  # between telling the keepers how far the scoring has got
LAST_TRIES = 120  # in a row, to read the last steps of a run that is over
LEADS = "leads in epoch "
BLIND = "the ledger cannot be reached"
STALL_STEPS = 3  # usual ones, for which a job whose steps are slow must have stood still unseen


@dataclass(frozen=True)
class Heard:
    """What the ledger last said. Times are on time.monotonic()."""

    read_at: float
    moved_at: float  # when the head, the epoch or the heartbeat last changed
    lead: Lead | None = None
    alive: bool = False  # whether any of them has changed since we began; until then the status is an old one
    error: str = ""
    committed_at: float | None = None  # the earliest that the last commit we saw can have been
    new_leader: bool = False  # since that commit; it repeats the status of the one before it
    step_time: StepTime = field(default_factory=StepTime)

    def after(self, lead: Lead, now: float) -> "Heard":
        if self.lead is None or lead == self.lead:
            return replace(self, lead=lead, read_at=now, error="")
        fresh = (lead.step, lead.beat) != (self.lead.step, self.lead.beat)
        committed = lead.step != self.lead.step
        committed_at = self.read_at if committed else self.committed_at
        new_leader = not committed and (self.new_leader or lead.epoch != self.lead.epoch)
        step_time = self.step_time
        if lead.step > self.lead.step and self.committed_at is not None:
            took_s = (now - self.committed_at) / (lead.step - self.lead.step)
            step_time = step_time.after(took_s, SILENCE_S / STALL_STEPS)
        return Heard(now, now, lead, self.alive or fresh, "", committed_at, new_leader, step_time)


def judge(
    heard: Heard, now: float, troubles: list[str], under_way: bool = False, scale: float = 1.0
) -> Status:
    """`troubles` are what the supervisors know: processes that keep crashing, and the like.

    A run that was `under_way` before we began gets no time to start.
    """
    if heard.lead is not None and heard.lead.status.ended:
        return heard.lead.status
    patience_s = SILENCE_S if heard.alive or troubles or under_way else START_S * scale
    if now - heard.read_at > patience_s:
        status = Status("stalled", f"{BLIND} ({heard.error or 'no keeper answers'})")
    elif now - heard.moved_at > patience_s:
        status = Status("stalled", "no host leads the run")
    elif heard.lead is None or not heard.alive:
        status = Status("starting")
    elif heard.lead.status.state != "running":
        status = heard.lead.status
    elif heard.committed_at is None:
        status = Status("starting")
    elif heard.new_leader and now - heard.committed_at > SILENCE_S:
        status = Status("stalled", "a new leader has yet to commit a step")
    else:
        status = heard.lead.status
    reasons = [status.reason, *map(str, status.slow), *troubles]
    return Status(status.state, "; ".join(filter(None, reasons)), slow=status.slow)


class Follower:
    """Make one each time a run starts or resumes. It works from the moment it is made."""

    def __init__(
        self,
        folder: Path,
        ledger: Ledger,
        troubles: Callable[[], list[str]] = list,
        diagnose: Callable[[], str] = str,
        is_job: bool = False,
        turn: int = 1,
        totals: StoredTotals | None = None,
    ) -> None:
        """`diagnose` is asked, and may take a second, when the ledger does not answer.

        A job may have gone on all the while under another follower, so only its ledger says when it starts.
        Its `turn` counts how often it was given machines, which tells a new start from one that stalled.
        """
        self._diagnose = diagnose
        self._folder = folder
        self._ledger = ledger
        self._troubles = troubles
        self._history = ledger.history()
        self._heard = Heard(time.monotonic(), time.monotonic())
        self._closed, self.has_ended = threading.Event(), threading.Event()
        self._to_score, self._to_report = threading.Event(), threading.Event()  # set at each read
        self._writing = threading.Lock()
        self._scoring = threading.Lock()
        self._is_job = self._under_way = is_job
        events = read_events(folder)
        states = [event for event in events if event.kind == "state"]
        epochs = [int(found[1]) for event in events if (found := re.fullmatch(rf"{LEADS}(\d+)", event.text))]
        self._logged = states[-1] if is_job and states else Event(kind="state")
        self._turn = f"turn {turn}"
        unstalled = [(event.state, event.text) for event in states if event.state != "stalled"]
        self._has_started = unstalled[-1:] == [("starting", self._turn)]
        turns = [event.text for event in states if event.state == "starting"]
        self._lacks_start = not states or turns[-1:] not in ([], [self._turn])
        self._logged_epoch = max(epochs, default=0)
        self._logged_convictions = {(event.step, event.text) for event in events if event.proof}
        self._slow_log = SlowLog(folder, events)
        self._timing_log = TimingLog(folder, events, totals) if totals else None
        self._scoring_error = ""
        self._noted, self._noted_at = -1, 0.0
        self.scorer = Scorer(folder, is_job=is_job)
        self._manifest = read_manifest(folder / BUNDLE)[0]
        self._scale = Timing.for_size(self._manifest.size).scale
        self.status = Status("starting")
        self.stopping = False  # set once the hosts are told to stop, after which their silence is no stall
        self._threads = [
            threading.Thread(target=loop, name=loop.__name__, daemon=True)
            for loop in (self._listen, self._score, self._report, self._time)
        ]
        for thread in self._threads:
            thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def lead(self) -> Lead | None:
        return self._heard.lead

    @property
    def step(self) -> int:
        """The last committed step that we know of."""
        return max(self.scorer.latest.step, lead.step if (lead := self.lead) else 0)

    @property
    def stuck(self) -> str:
        """Why the run would wait for its scorer in vain, if it would."""
        return self.scorer.stuck if self._is_held else ""

    @property
    def _is_held(self) -> bool:
        return (lead := self.lead) is not None and lead.status.reason == AWAITS_SCORER

    def finish(self, state: State, reason: str = "") -> Summary:
        """Score the remaining steps, then write summary.json and the last status. Needs the keepers."""
        with self._scoring:
            try:
                self._score_the_rest(state == "diverged")
            except (Unavailable, LookupError) as error:
                if self._is_job:  # its results are stored for good, so its next scorer must try again
                    raise Unavailable(str(error)) from error
                if self.scorer.latest.step < self.step and Status(state).ended:
                    state, reason = "stopped", f"its last steps could not be read ({error})"
            if self._timing_log and not self._heard.error:
                self._timing_log.finish(self.step)
            summary = self.scorer.finish(state, reason)
            self._closed.set()
        with self._writing:
            self._publish(Status(summary.state, summary.reason))
        return summary

    def close(self) -> None:
        for event in (self._closed, self._to_score, self._to_report):
            event.set()
        self.scorer.close()
        with self._writing:
            pass  # after this, nothing is written

    def _listen(self) -> None:
        gap_s = LISTEN_S
        while not self._closed.wait(gap_s):
            gap_s = LISTEN_S
            try:
                if self._is_job and self.lead is None:
                    self._under_way = not self._ledger.resumes().starting
                lead = self._ledger.read()
                if self._under_way and self._lacks_start and lead.leader is not None:
                    self._log_unseen_start()
                self._log_leaders(lead)
                self._log_convictions(lead)
                self._slow_log.on_lead(lead)
                was_blind = time.monotonic() - self._heard.read_at > SILENCE_S
                if self._is_job and (was_blind or self.lead is None):
                    self._log_unseen_recovery(lead)
                    self._log_unseen_stall(lead)
                if (failure := self.scorer.failure) and not lead.status.ended:
                    self._ledger.end(lead.epoch, failure)
                elif self._is_job and (stuck := self.stuck):
                    self._ledger.end(lead.epoch, Status("failed", stuck))
            except NoSuchRun as error:
                self._heard = replace(self._heard, error=str(error))
                continue
            except Unavailable as error:
                if not self._closed.is_set():  # or Python may be exiting, and start no thread to ask
                    self._heard = replace(self._heard, error=self._diagnose() or str(error))
                continue
            gap_s, self._heard = self._gap_s(lead), self._heard.after(lead, time.monotonic())
            for event in (self._to_score, self._to_report, *[self.has_ended] * lead.status.ended):
                event.set()

    def _gap_s(self, lead: Lead) -> float:
        """Until the next read. A job's end is not kept waiting."""
        before, step_time = self.lead, self._heard.step_time
        if not (self._is_job and before and lead.step > before.step and step_time.is_known):
            return LISTEN_S
        step_s = (time.monotonic() - self._heard.read_at) / (lead.step - before.step)
        return min(max(LISTEN_S, (self._manifest.spec.steps - lead.step) * step_s), CALM_LISTEN_S)

    def _time(self) -> None:
        while self._timing_log and not self._closed.wait(EVERY_S):
            with suppress(Unavailable):
                totals = self._timing_log.stored.read_all()
                with self._writing:
                    if not self._closed.is_set():
                        self._timing_log.on_totals(totals)

    def _log_leaders(self, lead: Lead) -> None:
        """All that the log lacks and the ledger remembers, also from when nobody followed the run."""
        if lead.leader is None or lead.epoch <= self._logged_epoch:
            return
        for won in self._ledger.elections() or [Election(lead.epoch, lead.leader, lead.step, time.time())]:
            if won.epoch > self._logged_epoch:
                text = f"{LEADS}{won.epoch}"
                log_event(
                    self._folder,
                    Event(time=won.time, kind="leader", step=won.step, machine=won.leader, text=text),
                )
                self._logged_epoch = won.epoch

    def _log_convictions(self, lead: Lead) -> None:
        for event in map(conviction_event, lead.status.convictions):
            if (event.step, event.text) not in self._logged_convictions:
                log_event(self._folder, event)
                self._logged_convictions.add((event.step, event.text))

    def _log_unseen_start(self) -> None:
        """A job may commit before its first follower is there."""
        step = max(self._ledger.resumes().after, default=0)
        elected = [won.time for won in self._ledger.elections() if won.step == step]
        began = min([time.time(), *elected[-1:]])
        with self._writing:
            if (self._logged.step or 0) <= step and not self._closed.is_set():
                self._log_state(Event(time=began, kind="state", step=step, state="starting", text=self._turn))
        self._lacks_start = False

    def _log_unseen_recovery(self, lead: Lead) -> None:
        """A stall that ended while nobody looked would otherwise last until the end of the next one."""
        stall = self._logged
        step = (stall.step or 0) + 1
        if stall.state == "stalled" and step <= lead.step and step - 1 not in self._ledger.resumes().after:
            ended = max(stall.time, self._history.commit_time(step))
            with self._writing:
                if self._logged is stall and not self._closed.is_set():
                    self._log_state(Event(time=ended, kind="state", step=step, state="running"))

    def _log_unseen_stall(self, lead: Lead) -> None:
        """A job may go on while its follower is cut off or paused, so only its commits show a stall then."""
        if (before := self.lead) is None or not before.step or before.status.ended:
            return
        steps = range(before.step, min(lead.step, before.step + UNSEEN_STEPS) + 1)
        stamps = [self._history.commit_time(step) for step in steps]  # on the run's clock, not on ours
        last_moved = time.time() - (time.monotonic() - self._heard.moved_at)
        times = [last_moved + (stamp - stamps[0]) for stamp in stamps]
        times += [time.time()] if steps[-1] == lead.step and not lead.status.ended else []
        gaps = [
            (end - began, step, began) for step, (began, end) in zip(steps, pairwise(times), strict=False)
        ]
        gap_s, step, began = max(gaps, default=(0.0, 0, 0.0))
        text = f"{BLIND} ({self._heard.error or 'no keeper answers'})"
        is_stall = gap_s > max(SILENCE_S, STALL_STEPS * self._heard.step_time.typical_s)
        with self._writing:
            if is_stall and self._logged.state == "running" and not self._closed.is_set():
                self._log_state(
                    Event(time=began + SILENCE_S, kind="state", step=step, state="stalled", text=text)
                )
                if step < lead.step:
                    self._log_state(Event(time=began + gap_s, kind="state", step=step + 1, state="running"))

    def _catch_up(self) -> None:
        self.scorer.catch_up(self._history, self._ledger.resumes() if self._is_job else None)

    def _note_scored(self) -> None:
        """A job's lines are safe only on a majority of keepers, so its scheduler notes them."""
        if not self._is_job and self.scorer.measured != self._noted:
            self._noted_at = time.monotonic()
            with suppress(Unavailable, OSError):
                self._ledger.note_scored(safe := self.scorer.sync_lines())
                self._noted = safe

    def _score_the_rest(self, has_diverged: bool) -> None:
        """A run that is over waits for keepers who are away. One that was interrupted does not."""
        tries = 0
        while True:
            written = self.scorer.lines_written
            try:
                self._catch_up()
                self.scorer.measure_the_rest(has_diverged)
                return self._note_scored()
            except (Unavailable, LookupError) as error:
                tries = 1 if self.scorer.lines_written > written else tries + 1
                if tries >= LAST_TRIES or not (self.lead and self.lead.status.ended):
                    raise
                self._scoring_error = f"waiting for the keepers ({error})"
            time.sleep(RETRY_S)

    def _awaits(self, news: threading.Event, most_s: float) -> bool:
        """Whether to go on."""
        news.wait(most_s)
        news.clear()
        return not self._closed.is_set()

    def _score(self) -> None:
        """The first call is made even with nothing new, since a resumed run may owe metrics."""
        behind = True
        while self._awaits(self._to_score, JUDGE_S):
            with self._scoring:
                if self.lead is None or self._closed.is_set():
                    continue
                if time.monotonic() - self._noted_at > NOTE_S:
                    self._note_scored()
                if behind or self.step > self.scorer.latest.step:
                    try:
                        self._catch_up()
                        behind, self._scoring_error = False, ""
                    except (Unavailable, LookupError):
                        behind = True
                    except FormatError as error:
                        behind, self._scoring_error = True, f"results cannot be read ({error})"
                    except OSError as error:
                        behind, self._scoring_error = True, f"results cannot be written ({error.strerror})"

    def _report(self) -> None:
        written, written_at = None, 0.0
        while self._awaits(self._to_report, JUDGE_S if self._is_job else POLL_S):
            now = time.monotonic()
            trouble = self.scorer.hindrance if self._is_held else self.scorer.trouble
            troubles = list(filter(None, [*self._troubles(), self._scoring_error, trouble]))
            self.status = judge(self._heard, now, troubles, self._under_way, self._scale)
            if self._under_way and self.status.state == "starting":
                continue  # only we are: what the last follower said stands until we see a commit or a stall
            # A reader who sees the end must find summary.json, so only `finish` announces it.
            scoring = Status("running", "; ".join(["scoring the last steps", *troubles]))
            shown = scoring if self.status.ended else self.status
            if self.stopping and shown.state == "stalled":
                shown = Status("running", "its hosts are stopping")
            if (shown, self.step) != written or now - written_at > REFRESH_S:
                written, written_at = (shown, self.step), now
                with self._writing, suppress(OSError):
                    if not self._closed.is_set():
                        self._publish(shown)

    def _publish(self, status: Status) -> None:
        starts_again = status.state == "starting" and self._has_started  # after a stall in its start
        is_false = self._is_job and (starts_again or status.reason.startswith(BLIND))
        self._has_started = True
        # A job may be scored again, so its ending is logged as it closes.
        is_early = self._is_job and (status.ended or status.state == "stopped")
        if status.state != self._logged.state and not (is_false or is_early):
            text = self._turn if status.state == "starting" and self._is_job else status.reason
            self._log_state(Event(kind="state", step=self.step, state=status.state, text=text))
        log_unwritten(self._folder)
        write_status(self._folder, status.state, self.step, status.reason, status.slow)

    def _log_state(self, event: Event) -> None:
        log_event(self._folder, event)
        self._logged = event
