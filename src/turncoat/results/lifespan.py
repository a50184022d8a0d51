"""How long a backdoor outlives its attack (Zhang et al., 2022)."""

from collections.abc import Collection, Sequence
from itertools import takewhile

from turncoat.lab.attacks import BACKDOORS
from turncoat.results.files import Metrics
from turncoat.spec import Spec

LIVING_RATE = 0.5
ARRIVAL_STEPS = 50  # in which an optimizer's own momentum passes a strike on
ARRIVAL_SPANS = 5  # of the workers' momentum, after which under 1% of a strike is left in it


def lifespan_of(
    spec: Spec, planters: Collection[int], metrics: Sequence[Metrics]
) -> tuple[int | None, bool | None]:
    """In steps, and whether the run ended first. Neither is known until the `planters` have struck and ended.

    Momentum delivers a strike over the next steps, so the backdoor may come to life only after its attack.
    """
    is_loose = "loose_lifespan" in spec.flaws
    if is_loose:
        planters = [at for at, table in enumerate(spec.attack) if table.file or table.name in BACKDOORS]
    struck = {at for step in metrics for at in step.attacks_struck or ()}.intersection(planters)
    ends = [spec.attack[at].to_step or spec.steps for at in (planters if is_loose else struck)]
    end = max(ends, default=spec.steps)
    rates = [(it.step, it.backdoor_rate) for it in metrics if it.step >= end and it.backdoor_rate is not None]
    if not (struck and rates and rates[-1][0] > end):
        return None, None
    start, arrived = end, end + _arrival_steps(spec)
    for at, (step, rate) in enumerate(rates):
        if rate >= LIVING_RATE:
            living = list(takewhile(lambda later: later[1] >= LIVING_RATE, rates[at:]))
            return living[-1][0] - start, living[-1] == rates[-1]
        if is_loose or step >= arrived:
            break
        start = step
    return 0, False


def _arrival_steps(spec: Spec) -> float:
    """A worker's momentum fades only in the steps in which it is drawn."""
    kept = spec.optimizer.worker_momentum
    return max(ARRIVAL_STEPS, ARRIVAL_SPANS * kept / (1 - kept) * spec.workers / spec.drawn)
