"""What a search has found, as search.json holds it. docs/reference/search.md explains every field."""

import math
from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct

from turncoat.report.compare import BACKDOOR, DETECTION, Group, Measure
from turncoat.report.estimates import Estimate
from turncoat.report.runs import WITH_RESULT, read_run
from turncoat.search.plans import Harm, Settings, Verdict
from turncoat.simulate.batch import Ending


class Figure(Struct, frozen=True):
    mean: float
    interval: tuple[float, float] | None  # of 95%, over the seeds


class Trial(Struct, frozen=True, kw_only=True):
    """One setting, on all seeds. It has figures only if every seed has a result."""

    settings: Settings
    value: float | None
    interval: tuple[float, float] | None
    diverged: int  # runs
    wrecked: int  # runs that finished, if a backdoor is measured
    expelled: int  # attackers, in the run that lost most to the audits
    problem: str  # why it has no result
    stalled: bool
    never_struck: bool
    loss: Figure | None  # against the control, seed by seed
    detection: dict[str, Figure]
    runs: list[str]

    def harm(self, measure: Measure) -> Harm | None:
        """A run that diverges is worse than any score, but a useless model has no backdoor to speak of."""
        if self.problem:
            return None
        if measure is BACKDOOR:
            return -(self.diverged + self.wrecked), self.value or 0.0
        return self.diverged, math.inf if self.value is None else -measure.goodness(self.value)

    def verdict(self, loss: float) -> Verdict:
        if self.problem:
            return "stalls" if self.stalled else "unknown"
        if self.diverged or self.loss is None or round(self.loss.mean, 12) >= loss:
            return "breaks"
        return "unknown" if self.never_struck else "holds"


class Breakdown(Struct, frozen=True, kw_only=True):
    share: float | None  # the least that was seen to break the defense
    attackers: int | None
    holds_up_to: float | None  # the greatest share below it that was seen not to
    is_monotone: bool
    control: Trial
    trials: list[tuple[float, Verdict, Trial]]  # by share


class Finding(Struct, frozen=True, kw_only=True):
    name: str
    measure: str
    seeds: list[int]
    settings: Settings | None
    value: float | None
    notes: list[str]
    worst: Trial | None
    trials: list[Trial]  # in search of the worst
    breakdown: Breakdown | None

    @property
    def is_whole(self) -> bool:
        """Whether no run is missing that a second try may bring. Too many attackers will stall again."""
        trials = [*self.trials, *(it for *_, it in (self.breakdown.trials if self.breakdown else ()))]
        has_control = not (self.breakdown and self.breakdown.control.problem)
        return has_control and not any(trial.problem and not trial.stalled for trial in trials)


class Findings(Struct, frozen=True):
    searches: list[Finding]


def group_of(endings: Sequence[Ending]) -> Group:
    return Group([read_run(ending.folder) for ending in endings if ending.state in WITH_RESULT])


def trial_of(settings: Settings, endings: Sequence[Ending], measure: Measure, control: Group | None) -> Trial:
    group, lacking = group_of(endings), [ending for ending in endings if ending.state not in WITH_RESULT]
    problem = f"{lacking[0].state}: {lacking[0].reason}" if lacking else ""
    if any(run.state == "finished" and measure.of_run(run) is None for run in group.runs):
        problem = problem or f"it has no {measure.name}"
    if problem:
        group = Group([])
    found, loss = group.estimate(measure), None
    if control is not None:
        better, worse = (control, group) if measure.higher_is_better else (group, control)
        loss = better.difference(worse, measure)
    return Trial(
        settings=settings,
        value=found.mean if found else None,
        interval=found.interval if found else None,
        diverged=sum(ending.state == "diverged" for ending in endings),
        wrecked=sum(run.is_wrecked for run in group.runs) if measure is BACKDOOR else 0,
        expelled=max(
            (len(it.summary.convicted) for it in group.runs if it.summary and it.spec.audit.expel), default=0
        ),
        problem=problem,
        stalled=bool(lacking) and all(ending.state == "stalled" for ending in lacking),
        never_struck=any(run.attacks_never_struck for run in group.runs),
        loss=_figure(loss) if loss else None,
        detection={it.name: _figure(each) for it in DETECTION if (each := group.estimate(it))},
        runs=[str(Path(*ending.folder.parts[-2:])) for ending in endings],
    )


def _figure(found: Estimate) -> Figure:
    return Figure(found.mean, found.interval)
