"""How long a backdoor outlives its attack (Zhang et al., 2022)."""

from collections.abc import Collection, Sequence
from itertools import dropwhile, takewhile
from typing import NamedTuple

from turncoat.lab.attacks import BACKDOORS
from turncoat.results.due_steps import counts_for_lifespan
from turncoat.results.files import Metrics
from turncoat.spec import Spec

LIVING_RATE = 0.5
TIME_CONSTANTS = 3  # in which momentum delivers 95% of a strike
USUAL_DECAY = 0.9  # as of Adam. The spec does not tell that of every optimizer, defense or worker's step


class Lifespan(NamedTuple):
    """Nothing is known until an attack has struck and ended."""

    steps: int | None = None
    outlasts_run: bool | None = None
    notes: tuple[str, ...] = ()


def arrival_steps(spec: Spec) -> int:
    """For so long a backdoor may yet rise. A later rise has another cause, such as a wrecked model."""
    decays = spec.optimizer.worker_momentum, max(spec.optimizer.momentum, USUAL_DECAY)
    return round(TIME_CONSTANTS * sum(each / (1 - each) for each in decays))


def counted_rates(spec: Spec, end: int, metrics: Sequence[Metrics]) -> dict[int, float]:
    """By step. Momentum may not have delivered a strike in its own step, so that is not among them.

    Nor is one that was scored only because the run was shorter then, or stopped there.
    """

    def counts(step: int) -> bool:
        if "loose_lifespan" in spec.flaws:
            return step >= end
        return counts_for_lifespan(spec, end, step) or end < step == metrics[-1].step

    return {it.step: it.backdoor_rate for it in metrics if it.backdoor_rate is not None and counts(it.step)}


def _lives_at(spec: Spec, end: int, metrics: Sequence[Metrics]) -> bool:
    """Then a lower rate is its fall. Only `evaluate_every` scores that step in a run of any length."""
    is_scored = spec.evaluate_every and end % spec.evaluate_every == 0
    return bool(is_scored) and any(
        it.step == end and (it.backdoor_rate or 0) >= LIVING_RATE for it in metrics
    )


def _last_to_rise_after(
    spec: Spec, end: int, planters: Collection[int], metrics: Sequence[Metrics], scored: Collection[int]
) -> int:
    """A low rate up to this step ends nothing. A rise after another attack's strike may be its work."""
    steps = arrival_steps(spec)
    others = [
        it.step for it in metrics if it.step > end - steps and {*(it.attacks_struck or ())} - {*planters}
    ]
    if not others:
        return end + steps
    return min(end + steps, max((step for step in scored if step < others[0]), default=end) - 1)


def lifespan_of(spec: Spec, planters: Collection[int], metrics: Sequence[Metrics]) -> Lifespan:
    """The `planters` are the tables that plant the scored backdoor."""
    is_loose = "loose_lifespan" in spec.flaws
    if is_loose:
        planters = [at for at, table in enumerate(spec.attack) if table.file or table.name in BACKDOORS]
    struck = {at for step in metrics for at in step.attacks_struck or ()}.intersection(planters)
    ends = [spec.attack[at].to_step or spec.steps for at in (planters if is_loose else struck)]
    end = max(ends, default=spec.steps)
    rates = counted_rates(spec, end, metrics)
    if not struck or max(rates, default=end) == end:
        return Lifespan()
    alive = [step for step, rate in rates.items() if rate >= LIVING_RATE]
    may_rise = not (is_loose or _lives_at(spec, end, metrics))
    arrived = _last_to_rise_after(spec, end, planters, metrics, rates) if may_rise else 0
    later = [*dropwhile(lambda step: step <= arrived and rates[step] < LIVING_RATE, rates)]
    unbroken = [*takewhile(lambda step: rates[step] >= LIVING_RATE, later)]
    if unbroken or not alive or is_loose:
        return Lifespan(max(unbroken, default=end) - end, bool(later) and unbroken == later)
    note = (
        f"The backdoor's lifespan is 0, since its rate was under {LIVING_RATE:.0%} in step {later[0]}. "
        f"It reached that in step {alive[0]}, and last in step {alive[-1]}, "
        "but too late for its last strike, or after another attack's."
    )
    return Lifespan(0, False, (note,))
