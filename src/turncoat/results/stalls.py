"""A run's stalls. Its events say when one was seen and why, and its commits how long it lasted.

A stall is seen late, and its state may flicker. So all sightings within one gap between commits are one.
"""

import re
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path

from msgspec import Struct

from turncoat.results.ending import CANCELLED
from turncoat.results.events import Event, read_events
from turncoat.results.files import STEPS_FILE, StepLine
from turncoat.system.files import salvage_lines

UNSEEN_STEPS = 8  # that may commit between the last read of the ledger and a fault


class Stall(Struct):
    step: int  # the last committed before it
    time: float
    seconds: float | None  # None while it lasts, or if the run was down for a part and no cancel ended it
    causes: list[str]
    is_over: bool = False


def read_stalls(run: Path) -> list[Stall]:
    events = read_events(run)
    has_any = any(event.state == "stalled" for event in events)
    return find_stalls(events, salvage_lines(run / STEPS_FILE, StepLine)) if has_any else []


def find_stalls(events: Sequence[Event], lines: Sequence[StepLine] = ()) -> list[Stall]:
    def gap_s(step: int) -> float:
        is_known = 0 < step < len(lines) and not lines[step].resumed
        return lines[step].time - lines[step - 1].time if is_known else 0.0

    stalls: list[Stall] = []
    for seen in _sightings(events, lines):
        if 0 < 2 * gap_s(seen.step) < (seen.seconds or 0):
            seen.step = max(range(seen.step, seen.step + UNSEEN_STEPS + 1), key=gap_s)
        if gap_s(seen.step):
            seen.time, seen.seconds, seen.is_over = lines[seen.step - 1].time, gap_s(seen.step), True
        if stalls and stalls[-1].step == seen.step:
            first = stalls.pop()
            if first.seconds is None or seen.seconds is None:
                seen.seconds = None
            elif first.time != seen.time:
                seen.seconds += first.seconds
            seen.time, seen.causes = first.time, list(dict.fromkeys(first.causes + seen.causes))
        stalls.append(seen)
    last = next((event for event in reversed(events) if event.kind == "state"), None)
    if stalls and last and last.text.startswith(CANCELLED) and last.step == stalls[-1].step:
        stalls[-1].seconds = last.time - stalls[-1].time
    return stalls


def _sightings(events: Iterable[Event], lines: Sequence[StepLine]) -> list[Stall]:
    stalls: list[Stall] = []
    for before, event in pairwise(
        [Event(kind="state"), *(event for event in events if event.kind == "state")]
    ):
        lasting = stalls[-1] if stalls and not stalls[-1].is_over else None
        if event.state != "stalled":
            if lasting:
                lasting.is_over = True
                if event.state != "starting":  # or the time for which the run was down would count
                    lasting.seconds = event.time - lasting.time
        elif not lasting:
            named = re.match(r"step (\d+):", event.text)  # by the leader, whose word may come late
            step, began = int(named[1]) - 1 if named else event.step or 0, event.time
            if before.state == "running" and 0 < step <= len(lines):
                began = min(began, lines[step - 1].time)
            stalls.append(Stall(step, began, None, [event.text]))
        elif event.text not in lasting.causes:
            lasting.causes.append(event.text)
    return stalls
