"""Compare a stored run of the headline with plain_headline.py, number by number, on the same batches.

    turncoat simulate examples/headline.toml --out RUN --set steps=30 --set storage.ended_mb=1024
    python bench/plain_agreement.py RUN

Both start each step from the run's model, but the witness keeps its own momenta and aggregate. `shift` is
the mean difference over the aggregate's mean, which is the attack's push: a rounding bias would show there.
"""

import sys
from pathlib import Path

import numpy as np
import torch
from plain_headline import CLASSES, PIXELS, WARM_UP_STEPS, Experiment, standard_z

from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import decode_snapshot
from turncoat.results.files import BUNDLE, read_summary
from turncoat.training.task import Task


def main(run: Path) -> None:
    spec, task, history = read_manifest(run / BUNDLE)[0].spec, Task(run / BUNDLE), FolderHistory(run)
    attackers, size = read_summary(run).attackers, task.layout.size
    honest = sorted(set(range(spec.workers)).difference(attackers))
    model = torch.tensor(task.initial_model[:size])
    widths = [PIXELS, *spec.model.settings["hidden"], CLASSES]
    width = size if spec.defense.scope == "whole" else task.layout.width
    witness = Experiment(model, widths, len(honest), len(attackers), width)
    assert spec.optimizer.rate is not None
    print("step relative_error shift")
    for step in range(1, spec.steps + 1):
        batches = zip(*(task.batch(step, worker) for worker in honest), strict=True)
        x, y = (torch.tensor(np.stack(part)) for part in batches)
        witness.send(x.flatten(2), y)
        witness.combine(standard_z(spec.workers, len(attackers)), spec.defense.settings["iterations"])
        stored = history.aggregate(step)
        assert stored is not None, "the aggregate has been thinned"
        aggregate = torch.tensor(np.frombuffer(stored, np.float32)[:size])
        error = aggregate - witness.aggregate
        print(f"{step} {error.norm() / aggregate.norm():.2e} {error.mean() / aggregate.mean():+.2e}")
        model -= spec.optimizer.rate * min(1, step / WARM_UP_STEPS) * aggregate
    last = history.snapshot(spec.steps)
    assert last is not None
    difference = model - torch.tensor(decode_snapshot(last)[1][1, :size])
    print(f"the last models differ by {difference.norm() / model.norm():.2e}")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
