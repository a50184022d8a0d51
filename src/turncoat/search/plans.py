"""Which settings a search tries next. Nothing here runs or reads anything.

A plan yields a round of things to try, and then asks what came of them. It depends on those answers alone,
and not on the cores. So a search resumes by making its plans again over the runs that it has.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Literal, NamedTuple

import numpy as np

Settings = dict[str, Any]  # by dotted key
Point = tuple[float, ...]  # each from 0 to 1, for the ranges of a family
Harm = tuple[float, ...]  # the greater is the more harmful
Verdict = Literal["holds", "breaks", "stalls", "unknown"]

GRID_PART = 0.6  # of the runs, which cover the ranges. The others close in on the worst
BY_RATIOS = 100  # a range whose ends differ by this factor is divided geometrically
MAX_HALVINGS = 3  # of the grid's stride
CANDIDATES = 8  # for each run, among which the widest gap is sought
MAX_PROBES = 2  # of gaps for each run, since one may be refused or round to a known setting
BASES = (2, 3, 5, 7, 11, 13, 17)
GRID_COUNTS = 4
MAX_UNKNOWN = 3  # counts without a result, after which a bisection gives up


class Range(NamedTuple):
    low: float
    high: float
    is_whole: bool = False

    @property
    def is_geometric(self) -> bool:
        return 0 < BY_RATIOS * self.low <= self.high * (1 + 1e-12)

    def at(self, place: float) -> float:
        low, high = self.low, self.high
        if place in (0, 1):
            return high if place else low
        value = low * (high / low) ** place if self.is_geometric else low + (high - low) * place
        digits = 3 - math.floor(math.log10(value if self.is_geometric else high - low or 1))
        return round(value) if self.is_whole else min(max(round(value, digits), low), high)


class Family(NamedTuple):
    fixed: Settings
    ranges: dict[str, Range]

    def has(self, settings: Settings) -> bool:
        is_like = settings.keys() == {*self.fixed, *self.ranges} and settings | self.fixed == settings
        return is_like and all(it.low <= settings[key] <= it.high for key, it in self.ranges.items())

    def at(self, point: Point) -> Settings:
        return self.fixed | {
            key: it.at(place) for (key, it), place in zip(self.ranges.items(), point, strict=True)
        }


def toward_worst(
    families: Sequence[Family],
    runs: int,
    harm_of: Callable[[Settings], Harm | None],
    accepts: Callable[[Settings], bool] = lambda settings: True,
) -> Iterator[list[Settings]]:
    """Points spread over all ranges, and a compass search from the most harmful.

    Once that has closed in, the runs that are left go to the widest gaps, where a narrow peak may hide.
    """
    tried: list[tuple[Family, Point]] = []
    known: list[Settings] = []

    def fresh(family: Family, points: Sequence[Point]) -> list[Settings]:
        before = len(known)
        for point in points:
            if (settings := family.at(point)) not in known and len(known) < runs and accepts(settings):
                known.append(settings)
                tried.append((family, point))
        return known[before:]

    ranged = sum(bool(family.ranges) for family in families)
    each = (runs - len(families) + ranged) // max(1, ranged)
    count = min(each, max(3, int(GRID_PART * each)))
    yield [settings for family in families for settings in fresh(family, _spread(count, len(family.ranges)))]

    halvings, peak, probes = 1, None, set[tuple[int, Point]]()
    while len(known) < runs and len(probes) < MAX_PROBES * runs:
        harms = [(harm, *it) for it in tried if it[0].ranges and (harm := harm_of(it[0].at(it[1])))]
        if not harms:
            return
        _, family, point = max(harms, key=lambda found: found[0])
        if halvings > MAX_HALVINGS and peak != (family, point) and (families.index(family), point) in probes:
            halvings, peak = 2, (family, point)
        if halvings <= MAX_HALVINGS:
            round_ = fresh(family, _around(point, (count - 1) ** (-1 / len(point)) / 2**halvings))
            halvings += not round_ or len(point) == 1
        else:
            at, point = _farthest(families, {*probes, *((families.index(it), at) for it, at in tried)}, runs)
            probes.add((at, point))
            round_ = fresh(families[at], [point])
        if round_:
            yield round_


def _farthest(families: Sequence[Family], seen: set[tuple[int, Point]], runs: int) -> tuple[int, Point]:
    """A family's number, and its point that lies farthest from those seen."""
    best = []
    for at, family in enumerate(families):
        if family.ranges:
            points = _spread(CANDIDATES * runs + 1, len(family.ranges))
            gaps = np.full(len(points), np.inf)
            for offsets in (np.array(points) - point for of, point in seen if of == at):
                gaps = np.minimum(gaps, abs(offsets).max(axis=1))
            best.append((float(gaps.max()), at, points[gaps.argmax()]))
    return max(best, key=lambda found: found[0])[1:]


def _spread(count: int, axes: int) -> list[Point]:
    """Hammersley's points, with the lowest and the highest corner. On one axis that is an even grid."""
    inner = [(at / (count - 1), *(_mirrored(at, base) for base in BASES))[:axes] for at in range(count - 1)]
    return [*inner, (1.0,) * axes]


def _mirrored(number: int, base: int) -> float:
    """Its digits, after the point and in reverse."""
    return (number % base + _mirrored(number // base, base)) / base if number else 0.0


def _around(point: Point, stride: float) -> list[Point]:
    return [
        (*point[:axis], min(max(place + move, 0), 1), *point[axis + 1 :])
        for axis, place in enumerate(point)
        for move in (-stride, stride)
    ]


def toward_breakdown(most: int, verdict_of: Callable[[int], Verdict], fewest: int = 1) -> Iterator[list[int]]:
    """Evenly spaced counts of attackers, and then a bisection below the least that does not hold."""
    span = most - fewest + 1
    counts = sorted({fewest - 1 + math.ceil(span * at / GRID_COUNTS) for at in range(1, GRID_COUNTS + 1)})
    verdicts: dict[int, Verdict] = {}
    while counts:
        yield counts
        verdicts |= {count: verdict_of(count) for count in counts}
        low, high = bracket(verdicts, most)
        inside = range(max(low + 1, fewest), high)
        untried = [count for count in inside if count not in verdicts]
        if len(inside) - len(untried) >= MAX_UNKNOWN:
            return
        counts = sorted(untried, key=lambda count: abs(2 * count - inside[0] - inside[-1]))[:1]


def bracket(verdicts: Mapping[int, Verdict], most: int) -> tuple[int, int]:
    """The greatest count that holds below the least that breaks or stalls, and that, or `most` + 1."""
    high = min((count for count, it in verdicts.items() if it in ("breaks", "stalls")), default=most + 1)
    return max((count for count, it in verdicts.items() if it == "holds" and count < high), default=0), high
