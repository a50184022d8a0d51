"""Tells whose link loses packets, from what each host's kernel had to send again to each other host.

A loss shows at the sender alone, whichever end caused it. A link is taken for the cause if the losses
remain, to it or from it, when its worst partner is left out.
"""

import statistics
from collections import defaultdict, deque
from collections.abc import Collection, Mapping
from typing import NamedTuple

from turncoat.protocol.timing import Timing

LEAST_SHARE, FACTOR = 0.01, 5.0  # of its packets, and times the others' share
REPORTS, LOSSY_REPORTS = 8, 4  # one cut shows in three at most, since hosts report at different moments
LATEST_REPORTS = 2

Counts = tuple[int, int]  # segments sent, and repeats among them


class Lossy(NamedTuple):
    share: float
    usual: float
    ago_s: float = 0.0  # that it last lost any


def _share(counts: Collection[Counts]) -> float:
    rest = sorted(counts, key=lambda each: each[1] / each[0])[:-1]
    return sum(resent for _, resent in rest) / max(1, sum(sent for sent, _ in rest))


class LinkLosses:
    def __init__(self, timing: Timing) -> None:
        self._report_s, self._fresh_s = timing.vitals_s, 2 * timing.vitals_s
        self._sent_to: dict[int, dict[int, tuple[float, Counts]]] = defaultdict(dict)  # by receiver, sender
        self._shares: dict[int, deque[float]] = defaultdict(lambda: deque([0.0] * REPORTS, REPORTS))
        self._lasting: dict[int, float] = {}  # the share that several recent reports have reached

    def on_vitals(self, machine: int, segments: Mapping[int, Counts], now: float) -> None:
        sent = {peer: counts for peer, counts in segments.items() if counts[0]}
        for peer, counts in sent.items():
            self._sent_to[peer][machine] = now, counts
        told = self._sent_to.pop(machine, {})  # each counts once, also if reports have piled up
        got = [counts for time, counts in told.values() if now - time < self._fresh_s]
        self._shares[machine].append(max(_share(sent.values()), _share(got)))
        self._lasting[machine] = sorted(self._shares[machine])[-LOSSY_REPORTS]

    def judge(self, machine: int, is_named: bool) -> Lossy | None:
        """Losses that have ended name nobody. A named link is idle, and shows them only now and then."""
        if (share := self._lasting.get(machine, 0.0)) < LEAST_SHARE:
            return None
        if not is_named and max(list(self._shares[machine])[-LATEST_REPORTS:]) < LEAST_SHARE:
            return None
        usual = statistics.median_low([each for m, each in self._lasting.items() if m != machine] or [1.0])
        reports = next(i for i, each in enumerate(reversed(self._shares[machine])) if each >= LEAST_SHARE)
        return Lossy(share, usual, reports * self._report_s) if share > FACTOR * usual else None
