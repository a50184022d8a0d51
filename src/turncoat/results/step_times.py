"""Where a run's time goes, and which machines were slow. Both are events, so they last and are fetched.

The means so far are logged each time that the steps have grown by a quarter or more machines have
reported, and at the end. So the longest steady run has about 70 such events. Each names only its slowest
machines. If the last steps differ from those means, it has theirs too, and is logged again as they change.
"""

import math
import time
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from statistics import median

from msgspec import Struct
from msgspec.structs import replace

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.phase_totals import StoredTotals, Totals
from turncoat.protocol.lead import Lead
from turncoat.results.events import Event, Timing, log_event

GROWTH = 1.25
MAX_MACHINES = 8
LATE_READINGS = 3  # back to which the last steps go. They are 5 s apart, or a step if that is longer
NOTABLE, NOTABLE_MS = 1.5, 1.0  # the least ratio and difference of two times that are told apart
MAX_CHANGES, CHANGE_S = 20, 120.0  # events for changes: so many at once, and then one in so long
MAX_SLOW_EVENTS = 20  # for each machine
LAST_WAIT_S, POLL_S = 1.0, 0.05  # for the hosts' last totals

# By the key in stored files: a phase's name in the manual, and what a host does or awaits in it.
PHASE_WORDS = {
    "send": ("send", "Workers compute their inputs, until enough are in"),
    "craft": ("preview", "Attackers see the honest inputs, and make their own"),
    "extension": (
        "seal",
        "The leader hears what each machine has, and fixes the inputs. It waits here if any are late",
    ),
    "combine": ("combine", "The defense runs"),
    "build": ("build", "Hosts share the aggregate, and apply it"),
    "audit": ("audit", "The step waits for the workers who check inputs and slices, late ones too"),
    "commit": ("commit", "Keepers store the step"),
}


def timing_of(totals: Mapping[int, Totals]) -> Timing:
    whole = sum(totals.values(), Totals())
    inputs_ms = {machine: round(each.inputs_ms / each.steps, 1) for machine, each in sorted(totals.items())}
    return Timing(
        phase_ms=tuple((name, round(ms / whole.steps, 1)) for name, ms in whole.phase_ms.items()),
        inputs_ms=tuple(sorted(inputs_ms.items(), key=lambda each: -each[1])[:MAX_MACHINES]),
        median_inputs_ms=round(median(inputs_ms.values()), 1),
        machines=len(totals),
    )


def _is_longer(one_ms: float, other_ms: float) -> bool:
    return one_ms > max(NOTABLE * other_ms, other_ms + NOTABLE_MS)


def _laggard(timing: Timing) -> int | None:
    """The slowest machine, unless it is about as quick as the median one."""
    machine, ms = timing.inputs_ms[0]
    others_ms = timing.inputs_ms[-1][1] if timing.machines == 2 else timing.median_inputs_ms
    return machine if _is_longer(ms, others_ms) else None


def _differ(one: Timing, other: Timing) -> bool:
    steps_ms = sorted(sum(ms for _, ms in each.phase_ms) for each in (one, other))
    return _is_longer(steps_ms[1], steps_ms[0]) or _laggard(one) != _laggard(other)


class TimingLog:
    def __init__(self, folder: Path, events: Sequence[Event], stored: StoredTotals) -> None:
        self._folder, self.stored = folder, stored
        self._logged_step = max((event.step or 0 for event in events if event.timing), default=0)
        self._logged_machines = max((event.timing.machines for event in events if event.timing), default=0)
        self._shown = next((it.timing.lately or it.timing for it in reversed(events) if it.timing), None)
        self._readings: deque[Mapping[int, Totals]] = deque(maxlen=LATE_READINGS)
        self._next_change_at = -math.inf

    def on_totals(self, totals: Mapping[int, Totals]) -> None:
        self._log(totals, GROWTH * self._logged_step)

    def finish(self, step: int) -> None:
        deadline = time.monotonic() + LAST_WAIT_S * (step > 1)
        with suppress(Unavailable):
            totals = self.stored.read_all()
            while {each.last_step for each in totals.values()} != {step} and time.monotonic() < deadline:
                time.sleep(POLL_S)
                totals = self.stored.read_all()
            self._log(totals, self._logged_step)

    def _log(self, totals: Mapping[int, Totals], beyond: float) -> None:
        step = max((each.last_step for each in totals.values()), default=0)
        if not totals:
            return
        timing, lately = timing_of(totals), self._lately(totals)
        if lately and _differ(lately, timing):
            timing = replace(timing, lately=lately)
        is_due = step > beyond or len(totals) > self._logged_machines
        if is_due or (lately and self._shown and _differ(lately, self._shown) and self._may_log_change()):
            self._logged_step, self._logged_machines, self._shown = step, len(totals), timing.lately or timing
            event = Event(kind="timing", step=step, machine=self._shown.inputs_ms[0][0], timing=timing)
            log_event(self._folder, event)

    def _lately(self, totals: Mapping[int, Totals]) -> Timing | None:
        if not self._readings or totals != self._readings[-1]:
            self._readings.append(totals)
        first = self._readings[0]
        since = {
            key: it - first[key] for key, it in totals.items() if key in first and it.steps > first[key].steps
        }
        return (
            replace(timing_of(since), after_step=min(first[key].last_step for key in since))
            if since
            else None
        )

    def _may_log_change(self) -> bool:
        if (now := time.monotonic()) < self._next_change_at:
            return False
        self._next_change_at = max(self._next_change_at, now - (MAX_CHANGES - 1) * CHANGE_S) + CHANGE_S
        return True


class SlowLog:
    def __init__(self, folder: Path, events: Sequence[Event]) -> None:
        self._folder = folder
        self._counts = Counter(event.machine for event in events if event.kind == "slow")
        self._known: dict[int, tuple[str, str]] = {}

    def on_lead(self, lead: Lead) -> None:
        if lead.status.ended:  # which names no machine
            return
        known = {each.machine: (each.part, each.taken) for each in lead.status.slow}
        news = {machine: f"machine {machine} is no longer slow" for machine in self._known.keys() - known}
        news |= {
            s.machine: str(s) for s in lead.status.slow if self._known.get(s.machine) != known[s.machine]
        }
        self._known = dict(known)
        for machine, text in news.items():
            self._counts[machine] += 1
            if self._counts[machine] <= MAX_SLOW_EVENTS:
                more = ". No more of its changes are logged" * (self._counts[machine] == MAX_SLOW_EVENTS)
                log_event(self._folder, Event(kind="slow", step=lead.step, machine=machine, text=text + more))


class StepTimes(Struct):
    """What a report and a job's page show."""

    phases: list[tuple[str, float]]  # with their milliseconds
    meanings: dict[str, str]
    notes: list[str]
    slow: list[str]
    lately: dict[str, float] = {}  # the phases of the last steps, if those differ


def step_times(events: Sequence[Event]) -> StepTimes:
    slow = [f"From step {event.step or 0:,}: {event.text}." for event in events if event.kind == "slow"]
    for event in reversed(events):
        if timing := event.timing:
            means = f"Means over the machines, up to step {event.step or 0:,}."
            overlap = (
                "Hosts run up to four steps ahead of the commits. So audit and commit go on beside later "
                "steps, and can take longer than a whole one without holding it up."
            )
            notes, lately = [f"{means} {overlap}", _slowest(timing)], timing.lately
            if lately:
                notes[1:] = [
                    f"Lately, from step {lately.after_step + 1:,}: {_slowest(lately)}",
                    f"Over all steps: {notes[1]}",
                ]
            late_phases = dict(_phases(lately)) if lately else {}
            return StepTimes(_phases(timing), dict(PHASE_WORDS.values()), notes, slow, late_phases)
    return StepTimes([], {}, [], slow)


def _phases(timing: Timing) -> list[tuple[str, float]]:
    return [(PHASE_WORDS.get(key, [key])[0], ms) for key, ms in timing.phase_ms]


def _slowest(timing: Timing) -> str:
    machine, ms = timing.inputs_ms[0]
    had = f"had its workers' last input after {ms:,.1f} ms"
    if timing.machines == 1:
        return f"These are the times of machine {machine}, which {had}."
    rest = f"{had}, and the median machine after {timing.median_inputs_ms:,.1f} ms."
    if _laggard(timing) is None:
        return f"None of the {timing.machines} machines is much slower than the others. The last {rest}"
    return f"The slowest of {timing.machines} machines is machine {machine}. It {rest}"
