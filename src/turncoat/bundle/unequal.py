"""What follows from shards of unequal size."""

from pathlib import Path

import numpy as np

from turncoat.protocol.record import quorum
from turncoat.spec import Spec
from turncoat.training.stored import map_array

UNEQUAL = 2  # the largest shard over the smallest, beyond which the weights are worth a note


def spread_of(spec: Spec, bundle: Path) -> float:
    """For `Timing`. The smallest shards may be the drawn ones, and a third may answer with no work at all."""
    if not spec.worker.local_epochs:
        return 1.0
    batches = np.sort(-(-map_array(bundle, "shards")[:, 2] // spec.data.batch))
    return float(batches[-1] / batches[2 * quorum(spec.drawn) - spec.drawn - 1])


def remarks_on_weights(spec: Spec, bundle: Path) -> dict[str, str]:
    """For what could be taken for FedAvg."""
    table, sizes = spec.defense, map_array(bundle, "shards")[:, 2]
    is_plain_mean = (table.name, table.file, table.settings) == ("mean", None, {})
    if not (is_plain_mean and spec.worker.trains_locally and sizes.max() > UNEQUAL * sizes.min()):
        return {}
    return {
        "data.weights": f"shards hold {sizes.min():,} to {sizes.max():,} examples, and the mean counts them "
        'equally. FedAvg has defense.weights = "examples"'
    }
