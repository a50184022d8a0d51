"""Attack-by-defense grids, with the mean and spread over seeds.

There is one grid for each variant. The spread is the sample standard deviation over seeds, and
repeats of one seed are averaged first. A diverged run counts with its last committed model, because
leaving it out would flatter the defense. A run that failed, was stopped or never began does not count.
Its cell says so, and is not ranked: the seeds that survived may be the lucky ones. The same holds for a
cell in which only some runs have a figure, or an attack never struck.
`ranking` says which cells are best.
"""

import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, partial

import numpy as np

from turncoat.lab.attacks import BACKDOORS
from turncoat.report import grains
from turncoat.report.curves import Curve, drawn_columns
from turncoat.report.estimates import BySeed, Estimate, estimate, paired_difference
from turncoat.report.labels import NO_ATTACK, Place, Variant, label_order, variant_label, variant_order
from turncoat.report.releases import Release
from turncoat.report.runs import StoredRun
from turncoat.results.files import Summary
from turncoat.spec.schema import Column

WORST_CASE = "worst case"  # the row below the attacks
LEAST_SHARE = 0.001  # that a percentage with one decimal can show
NUDGES = {"<": -0.05, ">": 0.05}


@dataclass(frozen=True)
class Measure:
    name: str
    title: str
    is_share: bool
    higher_is_better: bool
    of: Callable[[Summary], float | None]
    column: Column | None = None  # if it is a metric's
    is_cut: Callable[[Summary], bool | None] = lambda _: False  # by the run's end, and so only a limit
    grain: Callable[[StoredRun], float] = grains.none

    @property
    def shows_ruin(self) -> bool:
        """Whether a useless model does badly by it. It may do well by a backdoor's rate, or one class's."""
        return self.column.ranks if self.column else self in (ACCURACY, LOSS)

    def of_run(self, run: StoredRun) -> float | None:
        has_it = self.column is None or _identity(self.column) in map(_identity, run.columns)
        return self.of(run.summary) if run.summary and has_it else None

    def shown(self, value: float, sign: str = "") -> str:
        if math.isinf(value):
            return "∞" if value > 0 else "-∞"
        digits = 4 if self.column else 3
        return f"{100 * value:{sign}z.1f}" if self.is_share else f"{value:{sign}.{digits}g}"

    def level(self, value: float) -> str:
        """Of a mean, and not a spread or a difference."""
        return percent(value) if self.is_share else self.shown(value)

    def text(self, found: Estimate, sign: str = "") -> str:
        """A difference has a `sign`."""
        spread = "" if found.spread is None else f" ± {self.shown(found.spread)}"
        return (self.shown(found.mean, sign) if sign else self.level(found.mean)) + spread

    def interval(self, found: Estimate, sign: str = "") -> str:
        ends = found.interval
        return f"[{self.shown(ends[0], sign)}, {self.shown(ends[1], sign)}]" if ends else ""

    def rank(self, value: float) -> float:
        """Higher is better, and cells that read the same have the same."""
        text = self.level(value)
        return self.goodness(
            value if math.isinf(value) else float(text.lstrip("<>")) + NUDGES.get(text[0], 0)
        )

    def goodness(self, value: float) -> float:
        return value if self.higher_is_better else -value


def percent(share: float) -> str:
    """Only all is 100, and only none is 0."""
    if 0 < share < LEAST_SHARE or 0 < 1 - share < LEAST_SHARE:
        return f"<{100 * LEAST_SHARE:.1f}" if share < LEAST_SHARE else f">{100 - 100 * LEAST_SHARE:.1f}"
    return f"{100 * share:z.1f}"


def _loss(summary: Summary) -> float | None:
    """A summary has no number for a loss that is not finite."""
    overflowed = summary.state == "diverged" or summary.is_scored
    return math.inf if summary.loss is None and overflowed else summary.loss


def _convicted_share(summary: Summary) -> float | None:
    convicted = {conviction.worker for conviction in summary.convicted}.intersection(summary.attackers)
    return len(convicted) / len(summary.attackers) if summary.attackers else None


def _never_flagged(summary: Summary) -> float | None:
    return len(summary.never_flagged) if summary.strikes and summary.never_flagged is not None else None


def steps_to_conviction(summary: Summary) -> float | None:
    """The median over the convicted, from each one's first strike."""
    waits = [c.steps_to_conviction for c in summary.convicted if c.steps_to_conviction is not None]
    return statistics.median(waits) if waits else None


ACCURACY = Measure(
    "accuracy", "Final test accuracy, %", True, True, lambda s: s.accuracy, grain=grains.example
)
BACKDOOR = Measure(
    "backdoor_rate",
    "Backdoor success, %",
    True,
    False,
    lambda s: s.backdoor_rate,
    grain=grains.triggered_example,
)
LOSS = Measure("loss", "Final test loss", False, False, _loss)
ATTACKER_SHARE = Measure(
    "worst_attacker_share",
    "Attackers' largest share of a step's inputs, %",
    True,
    False,
    lambda s: s.worst_attacker_share if s.attackers else None,
    grain=grains.input_of_a_step,
)
DETECTION = (
    Measure(
        "detection_tpr",
        "True positive rate, %",
        True,
        True,
        lambda s: s.detection_tpr,
        grain=grains.attackers_input,
    ),
    Measure(
        "detection_fpr",
        "False positive rate, %",
        True,
        False,
        lambda s: s.detection_fpr,
        grain=grains.honest_input,
    ),
    Measure(
        "detection_auc",
        "AUC of the defense's scores, %",
        True,
        True,
        lambda s: s.detection_auc,
        grain=grains.honest_input,
    ),
    Measure(
        "detection_delay",
        "Steps from first strike to first flag",
        False,
        False,
        lambda s: s.detection_delay,
        grain=grains.one,
    ),
    Measure("never_flagged", "Attackers never flagged", False, False, _never_flagged, grain=grains.one),
)
MEASURES = (
    ACCURACY,
    BACKDOOR,
    Measure(
        "backdoor_lifespan",
        "Steps that the backdoor outlived its attack",
        False,
        False,
        lambda s: s.backdoor_lifespan,
        is_cut=lambda s: s.backdoor_outlasts_run,
        grain=grains.evaluation,
    ),
    LOSS,
    Measure(
        "attackers_convicted", "Attackers convicted, %", True, True, _convicted_share, grain=grains.attacker
    ),
    Measure(
        "steps_to_conviction",
        "Steps from first strike to conviction",
        False,
        False,
        steps_to_conviction,
        grain=grains.one,
    ),
    Measure(
        "honest_included",
        "Honest inputs admitted, %",
        True,
        True,
        lambda s: s.honest_included,
        grain=grains.honest_input,
    ),
    ATTACKER_SHARE,
    *DETECTION,
)


def metric_measures(runs: Sequence[StoredRun]) -> list[Measure]:
    """Figures of one name are never averaged if different code or settings gave them."""
    columns = {_identity(column): column for run in runs for column in run.columns}
    namesakes = Counter(name for name, _ in columns)
    names = [f"{name}-{code}" if code and namesakes[name] > 1 else name for name, code in columns]
    return [
        Measure(
            name,
            f"Final {name}{', %' * each.is_share}",
            each.is_share,
            each.higher_is_better,
            partial(figure_of, each),
            each,
            grain=partial(grains.label_of, each),
        )
        for name, each in zip(names, columns.values(), strict=True)
    ]


def _identity(column: Column) -> tuple[str, str]:
    return column.name, column.code


def figure_of(column: Column, summary: Summary) -> float | None:
    """A built-in error or perplexity that has overflowed is the worst result, and not a missing one."""
    value = summary.figures.get(column.name)
    if value is not None or column.code or column.is_share:
        return value
    if column.higher_is_better:
        return -math.inf if _loss(summary) == math.inf else None
    return None if _loss(summary) is None else math.inf


def headline_of(runs: Sequence[StoredRun], measures: Sequence[Measure]) -> Measure:
    """What they are ranked by: that of the `measures` which they all name, or else what they all have."""
    columns = [run.columns for run in runs if not run.planned]
    named = {next((_identity(each) for each in own if each.ranks), None) for own in columns}
    if len(named) == 1 and None not in named:
        return next(each for each in measures if each.column and _identity(each.column) in named)
    lacks_accuracy = any(
        run.summary and run.summary.is_scored and run.summary.accuracy is None for run in runs
    )
    return LOSS if lacks_accuracy else ACCURACY


@dataclass(frozen=True)
class Outcome:
    """What one cell of a table says."""

    estimate: Estimate | None
    whole: bool  # whether every run that belongs in it has a result, under the attack that it names
    caveat: str
    attack: str = ""  # of a worst case: the one that gave it
    is_limit: bool = False  # an attack without any result may do more harm, or a run's end cut the figure
    is_ruined: bool = False  # whether one of its models diverged or was wrecked
    by_seed: BySeed = field(default_factory=dict)
    grain: float = 0.0  # the least by which its runs can differ
    has_wreck: bool = False  # also where the figure shows that, and it is not marked

    def text(self, measure: Measure) -> str:
        if self.estimate is None:
            return "–"
        return f"{self.limit(measure)} {measure.text(self.estimate)}".lstrip()

    def interval(self, measure: Measure) -> str:
        return measure.interval(self.estimate) if self.estimate else ""

    def note(self, with_seeds: bool) -> str:
        return ", ".join(
            filter(None, [self.estimate.basis if self.estimate and with_seeds else "", self.caveat])
        )

    def limit(self, measure: Measure) -> str:
        return ("≤" if measure.higher_is_better else "≥") if self.is_limit else ""


@dataclass(frozen=True)
class Group:
    """The runs of one experiment under several seeds."""

    runs: list[StoredRun]

    def by_seed(self, measure: Measure) -> dict[tuple[int, ...], float]:
        values = defaultdict(list)
        for run in self.runs:
            if run.complete and (value := measure.of_run(run)) is not None:
                values[run.manifest.seeds].append(value)
        return {seed: statistics.fmean(repeats) for seed, repeats in values.items()}

    def cut(self, measure: Measure) -> int:
        return sum(bool(run.complete and run.summary and measure.is_cut(run.summary)) for run in self.runs)

    def estimate(self, measure: Measure) -> Estimate | None:
        """Limits have no spread."""
        found = estimate(list(self.by_seed(measure).values()))
        return replace(found, spread=None) if found and self.cut(measure) else found

    def difference(self, other: "Group", measure: Measure) -> Estimate | None:
        """This minus `other`, seed by seed."""
        if self.cut(measure) or other.cut(measure):
            return None
        return paired_difference(self.by_seed(measure), other.by_seed(measure))

    def outcome(self, measure: Measure) -> Outcome:
        found = self.estimate(measure)
        ended = [run for run in self.runs if run.complete]
        without = sum(measure.of_run(run) is None for run in ended) if found else 0
        wrecks = sum(run.is_wrecked for run in ended) if found else 0
        is_earlier = any(run.reported_by < Release.THIS for run in ended)
        wrecked = wrecks * (measure is BACKDOOR if is_earlier else not measure.shows_ruin)
        counts = {
            "without a figure": without,
            "wrecked": wrecked,
            "cut by the run's end": (cut := self.cut(measure)),
        }
        notes = [self.caveat, *(f"{count} {words}" for words, count in counts.items() if count)]
        is_ruined = bool(wrecked) or any(run.state == "diverged" for run in ended)
        is_whole = len(ended) - without == len(self.runs) and not any(it.attacks_never_struck for it in ended)
        caveat = ", ".join(filter(None, notes))
        return Outcome(
            found,
            is_whole and not cut,
            caveat,
            is_limit=bool(cut),
            is_ruined=is_ruined,
            by_seed=self.by_seed(measure),
            grain=max(map(measure.grain, ended), default=0.0),
            has_wreck=bool(wrecks),
        )

    @property
    def caveat(self) -> str:
        states = Counter(run.state for run in self.runs if run.state != "finished")
        states.update("never struck" for run in self.runs if run.attacks_never_struck)
        states.update("partly delivered" for run in self.runs if run.is_partly_delivered)
        return ", ".join(f"{count} {state}" for state, count in sorted(states.items()))

    def curve(self, name: str) -> Curve | None:
        """The mean and the range over runs, as far as every one of them got."""
        curves = [curve for run in self.runs if run.complete and (curve := run.panel_curves.get(name))]
        if not curves:
            return None
        first, last = max(curve.step[0] for curve in curves), min(curve.step[-1] for curve in curves)
        shared = ([step for step in curve.step if first <= step <= last] for curve in curves)
        steps = min(shared, key=len)
        if not steps:
            return None
        values = np.array([np.interp(steps, curve.step, curve.mean) for curve in curves])
        return Curve(steps, values.mean(0).tolist(), values.min(0).tolist(), values.max(0).tolist())


@dataclass(frozen=True)
class Grid:
    variant: Variant
    rows: list[str]
    columns: list[str]
    groups: dict[tuple[str, str], Group]

    @property
    def title(self) -> str:
        return variant_label(self.variant)

    def estimates(self, measure: Measure) -> dict[tuple[str, str], Estimate]:
        return {cell: found for cell, group in self.groups.items() if (found := group.estimate(measure))}

    @cached_property
    def measures(self) -> list[Measure]:
        """The one that it is ranked by comes first."""
        metrics = metric_measures(self._runs)
        first = headline_of(self._runs, metrics)
        return [first, *(each for each in (*MEASURES, *metrics) if each is not first)]

    @property
    def headline(self) -> Measure:
        return self.measures[0]

    @property
    def _runs(self) -> list[StoredRun]:
        return [run for group in self.groups.values() for run in group.runs]

    @property
    def reported_by(self) -> Release:
        return self._runs[0].reported_by

    @cached_property
    def chose_encoding(self) -> bool:
        """Whether "auto" did, which leaves a remark if it takes float32."""
        return all(
            not each.names_encoding
            and (each.spec.exchange.encoding == "int8" or "exchange.encoding" in each.conventions)
            for each in (run.manifest for run in self._runs)
        )

    def measured(self) -> list[Measure]:
        """Those to lay out. The headline always, so that there is a table to say which runs are missing."""
        drawn = {None, *(each for run in self._runs for each in drawn_columns(run.columns))}
        return [
            self.headline,
            *(each for each in self.measures[1:] if each.column in drawn and self.estimates(each)),
        ]

    def outcomes(self, measure: Measure) -> dict[tuple[str, str], Outcome]:
        """Of every cell that has runs, and of the row WORST_CASE if there is one."""
        outcomes = {cell: group.outcome(measure) for cell, group in self.groups.items()}
        if self.has_worst_case(measure):
            attacks = self._attacks(measure)
            for column in self.columns:
                against = {row: outcomes.get((row, column)) for row in attacks}
                caveat = "; ".join(
                    f"{it.caveat} under {row}" for row, it in against.items() if it and it.caveat
                )
                if self.reported_by < Release.THIS:
                    tried = (self.groups[row, column] for row in attacks if against[row])
                    caveat = Group([run for group in tried for run in group.runs]).caveat
                outcomes[WORST_CASE, column] = _worst(against, caveat, measure)
        return outcomes

    def has_worst_case(self, measure: Measure) -> bool:
        is_score = measure.column is not None or measure in (ACCURACY, BACKDOOR, LOSS)
        return is_score and len(self._attacks(measure)) > 1

    def label(self, row: str) -> str:
        return f"{row}, without the control" if row == WORST_CASE and NO_ATTACK in self.rows else row

    def shared_basis(self, measure: Measure) -> str:
        """Such as "2 seeds", or nothing if its cells differ in that, and so each must tell its own."""
        bases = {found.basis for found in self.estimates(measure).values()}
        return bases.pop() if len(bases) == 1 else ""

    def rows_for(self, measure: Measure) -> list[str]:
        return [*self.rows, WORST_CASE] if self.has_worst_case(measure) else self.rows

    def _attacks(self, measure: Measure) -> list[str]:
        measured = {
            row
            for (row, _), group in self.groups.items()
            if measure is not BACKDOOR or group.estimate(measure) or any(map(_has_backdoor, group.runs))
        }
        return [row for row in self.rows if row in measured and row != NO_ATTACK]

    def differences(self, other: "Grid", measure: Measure) -> dict[tuple[str, str], Estimate]:
        both = (cell for cell in self.groups if cell in other.groups)
        pairs = ((cell, self.groups[cell].difference(other.groups[cell], measure)) for cell in both)
        return {cell: found for cell, found in pairs if found}


def _has_backdoor(run: StoredRun) -> bool:
    return any(table.name in BACKDOORS and not table.file for table in run.spec.attack)


def _worst(against: Mapping[str, Outcome | None], caveat: str, measure: Measure) -> Outcome:
    """The attack with the worst mean."""
    known = {row: found.estimate for row, found in against.items() if found and found.estimate}
    if untried := sum(found is None for found in against.values()):
        caveat = ", ".join(filter(None, [caveat, f"{untried} not tried"]))
    if not known:
        return Outcome(None, False, caveat)
    attack = min(known, key=lambda row: measure.goodness(known[row].mean))
    is_limit = len(known) < len(against)
    whole = not is_limit and all(found and found.whole for found in against.values())
    is_ruined = any(found and found.is_ruined for found in against.values())
    worst = against[attack]
    assert worst
    has_wreck = any(found and found.has_wreck for found in against.values())
    return Outcome(
        known[attack], whole, caveat, attack, is_limit, is_ruined, worst.by_seed, worst.grain, has_wreck
    )


def make_grids(runs: Sequence[StoredRun], places: Sequence[Place], to_read: bool = False) -> list[Grid]:
    """One grid for each variant. `to_read`, with one defense and loss, they are the columns of one."""
    variants = sorted({place.variant for place in places}, key=variant_order)
    scored_by = {
        (run.spec.loss.name, *(each.name for each in run.columns if each.ranks))
        for run in runs
        if not run.planned
    }
    is_one_score = len(scored_by) <= 1 or runs[0].reported_by is Release.V0_7
    is_one_kind = is_one_score and len({place.defense for place in places}) == 1
    side_by_side = to_read and len(variants) > 1 and is_one_kind
    grouped: dict[Variant, dict[tuple[str, str], Group]] = defaultdict(dict)
    for run, place in zip(runs, places, strict=True):
        variant, column = (
            ((), variant_label(place.variant)) if side_by_side else (place.variant, place.defense)
        )
        grouped[variant].setdefault((place.attack, column), Group([])).runs.append(run)
    grids = []
    for variant in sorted(grouped, key=variant_order):
        groups = grouped[variant]
        rows, columns = (sorted(set(labels), key=label_order) for labels in zip(*groups, strict=True))
        grids.append(Grid(variant, rows, columns, groups))
    return grids


def baseline_of(grid: Grid, grids: Sequence[Grid]) -> Grid | None:
    """The first grid before this one that differs from it in a single key of those that were written."""

    def keys(other: Grid) -> set[str]:
        found = {re.sub(r"\.file$", ".name", key) for key, _ in set(other.variant) - set(grid.variant)}
        is_chosen = len(found) > 1 and grid.chose_encoding and other.chose_encoding
        return found - {"exchange.encoding"} if is_chosen else found

    return next((other for other in grids[: grids.index(grid)] if len(keys(other)) == 1), None)
