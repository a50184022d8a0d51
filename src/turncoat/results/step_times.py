"""Where a run's time goes, and which machines were slow. Both are events, so they last and are fetched.

The means so far are logged each time that the steps have grown by a quarter or more machines have
reported, and at the end. So the longest run has about 70 such events. Each names only its slowest machines.
"""

import time
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from statistics import median

from msgspec import Struct

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.phase_totals import StoredTotals, Totals
from turncoat.protocol.lead import Lead
from turncoat.results.events import Event, Timing, log_event

GROWTH = 1.25
MAX_MACHINES = 8
MAX_SLOW_EVENTS = 20  # for each machine
LAST_WAIT_S, POLL_S = 1.0, 0.05  # for the hosts' last totals

# By the key in stored files: a phase's name in the manual, and what a host does or awaits in it.
PHASE_WORDS = {
    "send": ("send", "Workers compute their inputs, until enough are in"),
    "craft": ("preview", "Attackers see the honest inputs, and make their own"),
    "extension": ("seal", "The step waits for late workers, until its inputs are fixed"),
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


class TimingLog:
    def __init__(self, folder: Path, events: Sequence[Event], stored: StoredTotals) -> None:
        self._folder, self.stored = folder, stored
        self._logged_step = max((event.step or 0 for event in events if event.timing), default=0)
        self._logged_machines = max((event.timing.machines for event in events if event.timing), default=0)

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
        if step > beyond or len(totals) > self._logged_machines:
            self._logged_step, self._logged_machines, timing = step, len(totals), timing_of(totals)
            event = Event(kind="timing", step=step, machine=timing.inputs_ms[0][0], timing=timing)
            log_event(self._folder, event)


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


def step_times(events: Sequence[Event]) -> StepTimes:
    slow = [f"From step {event.step or 0:,}: {event.text}." for event in events if event.kind == "slow"]
    for event in reversed(events):
        if timing := event.timing:
            phases = [(PHASE_WORDS.get(key, [key])[0], ms) for key, ms in timing.phase_ms]
            means = f"Means over the machines, up to step {event.step or 0:,}."
            overlap = "A step's last phases overlap the next step, so they may add up to more than one."
            return StepTimes(
                phases, dict(PHASE_WORDS.values()), [f"{means} {overlap}", *_slowest(timing)], slow
            )
    return StepTimes([], {}, [], slow)


def _slowest(timing: Timing) -> list[str]:
    return [
        f"Only machine {machine} has reported its times. It had its workers' last input after {ms:,.1f} ms."
        if timing.machines == 1
        else f"The slowest of {timing.machines} machines is machine {machine}. It had its workers' "
        f"last input after {ms:,.1f} ms, and the median machine after {timing.median_inputs_ms:,.1f} ms."
        for machine, ms in timing.inputs_ms[:1]
    ]
