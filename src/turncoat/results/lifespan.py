"""How long a backdoor outlives its attack (Zhang et al., 2022)."""

from collections.abc import Sequence

from turncoat.lab.attacks import BACKDOORS
from turncoat.results.files import Metrics
from turncoat.spec import Spec

LIVING_RATE = 0.5


def lifespan_of(spec: Spec, metrics: Sequence[Metrics]) -> tuple[int | None, bool | None]:
    """In steps, and whether the run ended first. Neither is known unless an attack has struck and ended."""
    tables = {at: table for at, table in enumerate(spec.attack) if table.file or table.name in BACKDOORS}
    end = max((table.to_step or spec.steps for table in tables.values()), default=spec.steps)
    rates = [(it.step, it.backdoor_rate) for it in metrics if it.step >= end and it.backdoor_rate is not None]
    has_struck = any(at in tables for step in metrics for at in step.attacks_struck or ())
    if not (has_struck and rates and rates[-1][0] > end):
        return None, None
    last = end
    for step, rate in rates:
        if rate < LIVING_RATE:
            return last - end, False
        last = step
    return last - end, True
