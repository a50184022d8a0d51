"""Scores the models that a replay passes, in processes beside it, and compares them with the logged scores.

A score can take one core for longer than several steps take many. Then a few are made at once.
"""

import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from queue import LifoQueue

from msgspec.structs import replace

from turncoat.bundle.needs import PYTORCH_BYTES, engine_bytes
from turncoat.results.evaluator import Evaluator
from turncoat.results.files import METRICS_FILE, Evaluation
from turncoat.spec.flaws import EDITION_0_8
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Column
from turncoat.system.room import free_memory_bytes
from turncoat.training.state import MODEL_ROW, optimizer_overflows
from turncoat.training.stored import map_array, read_description
from turncoat.verify.stored_files import StoredFiles, differences, evaluation_of

CORES_PER_EVALUATOR = 4
SLOW_S = 0.2  # of a score by a process that has loaded the model. For less, no other loads it too
MODELS_PER_EVALUATOR = 4  # waiting, on its way, and loaded
MEMORY_SHARE = 1 / 4  # of what the replay leaves, since activations are not counted
MAX_WAITING_MODELS = 3  # beside those that are being scored
LOSS_ROUNDING = 1e-5  # of the loss, or of 1 if that is more
METRIC_ROUNDING = 1e-4  # likewise
NEAR_TIES = 2.5  # test labels that rounding may tip, with room for a share's own rounding


def evaluators_for(files: StoredFiles, cores: int) -> int:
    """Each may load all that the bundle holds, such as frozen weights.

    A GPU serves one. A run calls a metric plug-in for one model at a time, so it may go through a fixed file.
    """
    manifest, bundle = files.manifest, files.bundle
    if read_description(bundle, manifest.files).gpu or any(table.file for table in manifest.spec.metric):
        return 1
    stored_bytes = sum((bundle / name).stat().st_size for name in manifest.files)
    each_bytes = PYTORCH_BYTES + stored_bytes + MODELS_PER_EVALUATOR * 4 * manifest.size
    left_bytes = free_memory_bytes() - engine_bytes(manifest.spec, manifest.size, cores)
    return max(1, min(cores // CORES_PER_EVALUATOR, int(MEMORY_SHARE * left_bytes / each_bytes)))


class Rescoring:
    def __init__(self, files: StoredFiles, evaluators: int) -> None:
        self._files, self._most_waiting = files, evaluators + MAX_WAITING_MODELS
        self._test_labels = max(1, map_array(files.bundle, "test_y").size)
        self._threads = ThreadPoolExecutor(evaluators, "evaluate")
        self._idle, self._further, self._has_loaded = LifoQueue[Evaluator](), evaluators - 1, False
        self._idle.put(Evaluator(files.bundle))
        self._waiting: deque[tuple[int, Future[Evaluation]]] = deque()
        self._problems: list[str] = []
        self.count = 0

    def on_state(self, step: int, state: Floats) -> None:
        metrics = self._files.metrics
        if step <= len(metrics) and evaluation_of(metrics[step - 1]) != Evaluation():
            self._settle(self._most_waiting)
            overflows = optimizer_overflows(state, self._files.bundle)
            evaluating = self._threads.submit(self._evaluate, state[MODEL_ROW].copy(), overflows)
            self._waiting.append((step, evaluating))

    def problems(self) -> list[str]:
        """Waits for all scores."""
        self._settle(0)
        return self._problems

    def _evaluate(self, model: Floats, overflows: bool) -> Evaluation:
        evaluator, began_at = self._idle.get(), time.monotonic()
        try:
            return evaluator.evaluate(model).with_optimizer(overflows)
        finally:
            if self._further and self._has_loaded and time.monotonic() >= began_at + SLOW_S:
                further, self._further = self._further, 0
                for _ in range(further):
                    self._idle.put(Evaluator(self._files.bundle))
            self._has_loaded = True
            self._idle.put(evaluator)

    def _settle(self, leave: int) -> None:
        while len(self._waiting) > leave:
            step, evaluating = self._waiting.popleft()
            logged, repeated = evaluation_of(self._files.metrics[step - 1]), evaluating.result()
            if logged.overflows is None and self._files.manifest.edition < EDITION_0_8:  # it did not look
                repeated = replace(repeated, overflows=None)
            if not _agree(logged, repeated, self._test_labels, self._files.manifest.columns):
                self._problems += [
                    f"step {step}: {wrong}" for wrong in differences(METRICS_FILE, logged, repeated)
                ]
            self.count += 1


def _agree(logged: Evaluation, repeated: Evaluation, labels: int, columns: Sequence[Column]) -> bool:
    """PyTorch evaluates every model, and rounds by the processor's maker even where the probe does not."""

    def near(first: float | None, second: float | None, margin: float) -> bool:
        return first == second if first is None or second is None else abs(first - second) <= margin

    def near_in(column: Column) -> bool:
        first, second = logged.figures[column.name], repeated.figures[column.name]
        margin = METRIC_ROUNDING + (column.labels and NEAR_TIES / column.labels)
        is_exact = logged.loss == repeated.loss  # and so no logit was rounded otherwise
        return near(first, second, (METRIC_ROUNDING if is_exact else margin) * max(1.0, abs(second or 0.0)))

    return (
        logged.figures.keys() == repeated.figures.keys()
        and all(map(near_in, columns))
        and near(logged.loss, repeated.loss, LOSS_ROUNDING * max(1.0, repeated.loss or 0.0))
        and logged.overflows == repeated.overflows
        and near(logged.accuracy, repeated.accuracy, NEAR_TIES / labels)
        and near(logged.backdoor_rate, repeated.backdoor_rate, NEAR_TIES / labels)
    )
