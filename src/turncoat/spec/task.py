"""Which specs have the same task, so that what is found out about one holds for all of them.

Every key counts, in its type and order, unless it is known to bear only on the steps. So a new key cannot be
forgotten. Plug-ins are known by their paths: this is for the specs of one folder at one time.
"""

import msgspec
from msgspec.structs import asdict

from turncoat.spec.schema import Spec

OF_STEPS = (
    "name",
    "seed",
    "steps",
    "evaluate_every",
    "defense",
    "audit",
    "storage",
    "attack",
    "fault",
    "origin",
)


def task_of(spec: Spec, with_steps: bool = False) -> bytes:
    """Its data, model, loss and choice of encoding. `with_steps`, also the plug-ins tried on these."""
    tables = {key: value for key, value in asdict(spec).items() if key not in OF_STEPS}
    tables |= {"exchange": spec.exchange.path, "metric": spec.metric * with_steps}
    if not (with_steps and spec.optimizer.file):
        tables["optimizer"] = spec.optimizer.worker_momentum
    if not (with_steps and spec.worker.file):
        tables["worker"] = spec.worker.file
    else:
        tables["steps"] = spec.steps  # among which it is tried
    return msgspec.json.encode(tables)
