"""How a run has ended: the one rule for `run`, `simulate` and jobs, to which `verify` holds a summary.

The ledger, the queue or an interrupt only makes a claim. `finished` and `diverged` are results that reports
count, so they need every committed step to be listed and scored.
"""

from collections.abc import Sequence

from turncoat.protocol.lead import Status
from turncoat.results.files import Metrics
from turncoat.spec.errors import as_reason
from turncoat.spec.schema import Spec

CANCELLED = "cancelled by"  # how the reason of a cancelled job begins


def ending_of(
    spec: Spec, claimed: Status, listed: int, metrics: Sequence[Metrics], failure: Status | None = None
) -> Status:
    """Of a run with `listed` steps. `failure` says why its scoring went no further.

    A cancelled job stays stopped, as its owner was told. Nothing else that comes after the last step counts.
    """
    has_all_steps = listed == spec.steps
    if claimed.state == "stopped" and claimed.reason.startswith(CANCELLED):
        return claimed
    if claimed.state == "finished" and not has_all_steps:
        return Status("stopped", f"only {listed} of its {spec.steps} steps could be read")
    if len(metrics) < listed:
        if claimed.state == "failed" and not (failure and has_all_steps):
            return claimed
        if failure or claimed.ended or has_all_steps:
            return failure or unscored(spec, len(metrics) + 1, "its step could not be read")
    if not has_all_steps:
        return claimed
    last = metrics[-1]
    if last.loss is None:  # extreme test examples can do that to a sound model
        return Status("finished") if last.overflows is False else overflowed(listed)
    if last.overflows:
        first = next(each.step for each in metrics if each.overflows)
        return Status("diverged", f"the optimizer's state overflows by step {first}, which halts training")
    return Status("finished")


def overflowed(step: int) -> Status:
    return Status("diverged", f"the model overflows after step {step}: its test loss is not finite")


def unscored(spec: Spec, step: int, cause: str) -> Status:
    model = "its final model" if step == spec.steps else f"its model of step {step}"
    return Status("failed", as_reason(f"{model} could not be scored: {cause}"))
