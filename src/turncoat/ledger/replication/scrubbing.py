"""The order in which a keeper hashes its files, and how far it has come.

A pass visits every committed step once. It begins where the last one stopped, also in an earlier
process, and no new one begins before it has ended. So no run is left out, however large the store is.
"""

import contextlib
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from turncoat.system.files import write_atomically

FIRST_PASS_AFTER_S = 2.0
PASS_EVERY_S = 86400.0
SAVE_EVERY_S = 10.0


class ScrubPosition(NamedTuple):
    run: str
    step: int


def one_pass(heads: Mapping[str, int], start: ScrubPosition) -> Iterator[ScrubPosition]:
    """Runs by name, and each from its head down, once around."""
    middle = min(start.step, last := heads.get(start.run, 0))
    others = sorted(heads.keys() - {start.run}, key=lambda run: (run < start.run, run))
    spans = [(start.run, middle, 0), *((run, heads[run], 0) for run in others), (start.run, last, middle)]
    return (ScrubPosition(run, step) for run, high, low in spans for step in range(high, low, -1))


def steps_after(heads: Mapping[str, int], done: ScrubPosition) -> dict[str, range]:
    """What is left of a pass that began before the first run, in the order of `one_pass`."""
    highs = {run: heads[run] for run in sorted(heads) if run >= done.run}
    return {run: range(done.step - 1 if run == done.run else high, 0, -1) for run, high in highs.items()}


class Passes:
    def __init__(self, file: Path, heads: Callable[[], Mapping[str, int]]) -> None:
        self._file, self._heads = file, heads
        self._place = self._saved = ScrubPosition("", 0)
        with contextlib.suppress(OSError, ValueError):
            self._place = self._saved = msgspec.json.decode(file.read_bytes(), type=ScrubPosition)
        self._rest: Iterator[ScrubPosition] = iter(())
        self._saved_at = time.monotonic()
        self._due_at = self._saved_at + FIRST_PASS_AFTER_S

    def next(self) -> ScrubPosition | None:
        """None between passes."""
        if time.monotonic() - self._saved_at > SAVE_EVERY_S:
            self.save()
        if place := next(self._rest, None):
            self._place = place
        elif time.monotonic() >= self._due_at:
            self._rest, self._due_at = one_pass(self._heads(), self._place), time.monotonic() + PASS_EVERY_S
        return place

    def save(self) -> None:
        self._saved_at = time.monotonic()
        if self._place != self._saved:
            with contextlib.suppress(OSError):
                write_atomically(self._file, msgspec.json.encode(self._place), durable=False)
                self._saved = self._place
