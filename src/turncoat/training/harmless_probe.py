"""The probe of a task whose worker plug-in writes to `outputs`.

The probe calls that plug-in as if for the first steps, but with other models and fewer batches. In a process
that makes steps, it would overwrite what the plug-in had saved under those steps' numbers.
"""

import importlib
import sys
from contextlib import suppress
from pathlib import Path

from turncoat.spec.frozen.boundary import only_trying, repeating_steps
from turncoat.spec.frozen.index import FOLDER, read_index
from turncoat.spec.schema import Spec
from turncoat.training.forked import in_fork
from turncoat.training.task import Task


def probe_apart(spec: Spec, bundle: Path) -> bytes | None:
    """From a fork that changes no file, or None if `Task.probe` does no harm. Call it before any `Task`."""
    if not (spec.worker.file and (frozen := read_index(bundle / FOLDER)) and frozen.outputs):
        return None

    def probe() -> tuple[bytes, list[str]]:
        repeating_steps()
        with only_trying():
            return Task(bundle).probe(), [name for name in sys.modules if name.startswith("torch.")]

    found, modules = in_fork(probe, tuple[bytes, list[str]])
    for name in modules:  # or each worker would import them for itself, as at an optimizer's first use
        with suppress(ImportError):
            importlib.import_module(name)
    return found
