"""As worker/old_floats.py, for the processes that also loaded the attacks and the optimizer."""

from pathlib import Path

from turncoat.protocol.manifest import SIMULATION, Manifest
from turncoat.spec.plugins import module_of
from turncoat.system.floats import read_floats
from turncoat.training.forked import in_fork
from turncoat.training.stored import read_description
from turncoat.worker.old_floats import floats_of_workers


def floats_of_steps(manifest: Manifest, bundle: Path) -> bytes:
    """The mode in which a run's steps were combined and applied."""
    spec = manifest.spec

    def of_model() -> bytes:
        for file in filter(None, (spec.model.file, spec.loss.file)):
            module_of(bundle / file)
        return read_floats()

    mode = floats_of_workers(spec, bundle, spec.optimizer.file, *(table.file for table in spec.attack))
    had_model = manifest.run == SIMULATION and not read_description(bundle).contains_floats
    return mode or (in_fork(of_model, bytes) if had_model and spec.has_own_gradient else b"")
