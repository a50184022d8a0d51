"""The scoring that may run a researcher's code, in a clean process.

Plug-ins draw from global generators, so none of this may share a process with the steps, or with a notebook.
"""

import functools
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec import UNSET

from turncoat.defenses import plugin_files_of
from turncoat.lab.old_floats import floats_of_steps
from turncoat.lab.roster import Roster
from turncoat.process.clean_process import watch_only_if, watched
from turncoat.process.lasting import LastingProcess
from turncoat.protocol.manifest import flaws_in, read_manifest
from turncoat.results.files import Evaluation
from turncoat.results.summary import finite
from turncoat.spec.errors import PluginError
from turncoat.spec.frozen.boundary import making_steps
from turncoat.spec.layout import Floats
from turncoat.spec.memory import fixed_rows
from turncoat.spec.schema import Spec
from turncoat.system.floats import make_usual
from turncoat.training.state import AGGREGATE_ROW, advance_state, place_statistics
from turncoat.training.stored import TEST_CLIENTS, array_path, read_array, read_description

EVALUATION_PATIENCE = 5  # times the hang limit


class Evaluator(LastingProcess):
    def __init__(self, bundle: Path, is_first: bool = False) -> None:
        """Only when a model is scored for the first time may plug-ins write the researcher's files."""
        super().__init__(flaws_in(bundle))
        self._bundle, self._is_first = bundle, is_first

    def evaluate(self, model: Floats) -> Evaluation:
        """The model's score on the test set."""
        return self.call(_evaluate, self._bundle, model.data, self._is_first)

    def advance_state(self, spec: Spec, step: int, before: Floats, after: Floats, bundle: Path) -> None:
        """As the function of that name, which needs no process for a built-in optimizer."""
        if spec.optimizer.file is None and not self._flushes:
            advance_state(spec, step, before, after, bundle)
            return
        advanced = self.call(_advance, self._bundle, step, before.data, after[AGGREGATE_ROW].data)
        rows = np.frombuffer(advanced, np.float32).reshape(-1, after.shape[1])
        after[: len(rows)] = rows
        place_statistics(after)

    @functools.cached_property
    def _flushes(self) -> bool:
        spec = read_manifest(self._bundle)[0].spec
        has_plugin = spec.has_own_gradient or spec.has_own_attack or bool(plugin_files_of(spec.defense))
        return (
            has_plugin
            and not read_description(self._bundle).contains_floats
            and self.call(_spread_floats, self._bundle)
        )


@functools.cache
def _spec_of(bundle: Path) -> Spec:
    return read_manifest(bundle)[0].spec


@functools.cache
def _load(bundle: Path) -> Callable[[Floats], Evaluation]:
    from turncoat.training.metrics import make_metrics  # loads PyTorch
    from turncoat.training.task import Task

    manifest = read_manifest(bundle)[0]
    task, told = Task(bundle, manifest.files), read_description(bundle, manifest.files)
    columns = {column.name: column.metric for column in manifest.columns}
    has_clients = array_path(Path(), TEST_CLIENTS).as_posix() in manifest.files
    clients = read_array(bundle, TEST_CLIENTS, manifest.files) if has_clients else None
    metrics = make_metrics(manifest.spec, bundle, told.form, told.handling, columns.values(), clients)
    backdoor = Roster(_spec_of(bundle), bundle).backdoor()

    def evaluate(model: Floats) -> Evaluation:
        loss, accuracy, figures = task.measure(model, metrics)
        if new := figures.keys() - columns.keys():
            raise PluginError(f'metric() must give the same names in every call, and "{min(new)}" is new.')
        rate = task.evaluate(model, backdoor)[1] if backdoor else None
        overflows = task.overflows(model) if finite(loss) is None else None
        return Evaluation(
            loss=finite(loss),
            accuracy=finite(accuracy),
            backdoor_rate=finite(rate),
            metrics={name: finite(figures.get(name)) for name in columns} or UNSET,
            overflows=overflows,
        )

    return evaluate


def _evaluate(bundle: Path, model: bytes, is_first: bool) -> Evaluation:
    if is_first:
        making_steps(bundle, bundle.parent)
    spec = _spec_of(bundle)
    watch_only_if(spec.has_own_gradient or spec.has_own_attack or any(table.file for table in spec.metric))
    with watched(EVALUATION_PATIENCE):
        return _load(bundle)(np.frombuffer(model, np.float32))


@functools.cache
def _spread_floats(bundle: Path) -> bool:
    """Have the mode of the run's steps hold from now on. Returns whether it flushes subnormal numbers."""
    with watched():
        make_usual(mode := floats_of_steps(read_manifest(bundle)[0], bundle))
    return bool(mode)


def _advance(bundle: Path, step: int, state: bytes, aggregate: bytes) -> bytes:
    row = np.frombuffer(aggregate, np.float32)
    before = np.frombuffer(state, np.float32).reshape(-1, len(row))
    after = before.copy()
    after[AGGREGATE_ROW] = row
    _spread_floats(bundle)
    advance_state(_spec_of(bundle), step, before, after, bundle)
    return fixed_rows(after).tobytes()
