"""The checks of `verify` that recompute: named steps, every conviction, and the logged evaluations.

All of them share one replay. Models that it passes are evaluated in a process beside it.
"""

import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from turncoat.defenses import Combined, from_honest_only
from turncoat.host.aggregation.step import Step, hash_slices
from turncoat.process.clean_process import tell, watched
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.record import Record
from turncoat.protocol.statements import hash_of, is_authentic
from turncoat.replay.engine import Engine
from turncoat.replay.plan import Goals, Work
from turncoat.replay.replayer import Replayer
from turncoat.results.evaluator import Evaluator
from turncoat.results.files import METRICS_FILE, Evaluation
from turncoat.results.summary import over_bound
from turncoat.spec.schema import Column
from turncoat.system.processes.starter import fork_starter
from turncoat.training.stored import map_array
from turncoat.verify.stored_files import StoredFiles, differences, evaluation_of

MAX_WAITING_MODELS = 4
PROGRESS_EVERY_S = 30.0
LOSS_ROUNDING = 1e-5  # of the loss, or of 1 if that is more
METRIC_ROUNDING = 1e-4  # likewise
NEAR_TIES = 2.5  # test labels that rounding may tip, with room for a share's own rounding


def recheck(files: StoredFiles, named: Sequence[int], cores: int) -> list[str]:
    manifest = files.manifest
    fork_starter()  # for the evaluator, which then need not import PyTorch
    with Engine(manifest, files.bundle, min(cores, manifest.spec.workers)) as engine:
        if hash_of(engine.state[1]) != manifest.model:
            return ["step 0: the initial model is not the one in the manifest"]
        return _Recheck(engine, files, named).run()


class _Recheck(Replayer):
    def __init__(self, engine: Engine, files: StoredFiles, named: Sequence[int]) -> None:
        super().__init__(engine, files.history, files.roster)
        self._files, self._named = files, set(named)
        self._problems: list[str] = []
        self._evaluate = Evaluator(files.bundle).evaluate
        self._test_labels = max(1, map_array(files.bundle, "test_y").size)
        self._evaluator = ThreadPoolExecutor(1, "evaluate")
        self._evaluations: deque[tuple[int, Future[Evaluation]]] = deque()
        self._evaluated = 0
        self._told_at = time.monotonic()

    def run(self) -> list[str]:
        files = self._files
        self.reach(Goals(steps=self._named, proofs=files.convicting, last=files.head, state=True))
        self._settle_evaluations(0)
        if files.summary and files.summary.void_convictions:
            tell(f"convictions: void, because the run's code {NOT_REPEATABLE}")
        else:
            count = len(files.convicting)
            tell(f"convictions: all proved again, in {count} step{'' if count == 1 else 's'}")
        tell(f"evaluations: {self._evaluated} repeated")
        return self._problems

    def on_plan(self, plan: Sequence[Work]) -> None:
        tell(f"replaying {len(plan)} steps")

    def on_combined(self, record: Record, step: Step, combined: Combined) -> None:
        if record.step not in self._named:
            return
        self._check_audits(record)
        self._check_owners(record, combined)
        workers = [entry.worker for entry in record.entries]
        honest = np.flatnonzero([worker in self.roster.honest for worker in workers])
        matched = f"step {record.step}: {len(workers)} inputs and their aggregate match bit for bit"
        if not len(honest):
            tell(f"{matched}; none is from an honest worker")
            return
        with watched():
            deviation = from_honest_only(self.engine.defense, step.pieces, honest, step.start, combined)
        bound = "no bound" if deviation.bound is None else f"bound {deviation.bound:.4g}"
        tell(f"{matched}; distance from the honest-only aggregate {deviation.distance:.4g}, {bound}")
        if over_bound(deviation.distance, deviation.bound):
            self._problems.append(f"step {record.step}: its aggregate is outside its bound")

    def on_state(self, record: Record) -> None:
        metrics = self._files.metrics
        if record.step <= len(metrics) and evaluation_of(metrics[record.step - 1]) != Evaluation():
            self._settle_evaluations(MAX_WAITING_MODELS)
            model = self.engine.state[1].copy()
            self._evaluations.append((record.step, self._evaluator.submit(self._evaluate, model)))
        if time.monotonic() > self._told_at + PROGRESS_EVERY_S:
            self._told_at = time.monotonic()
            tell(f"replayed up to step {record.step}")

    def _check_owners(self, record: Record, combined: Combined) -> None:
        files, truths = self._files, hash_slices(combined)
        for signed in record.confirmations(files.bases[record.step], truths):
            if not is_authentic(signed, files.manifest.public_keys):
                said = signed.statement
                self._problems.append(
                    f"step {record.step}: owner {said.signer} did not sign slice {said.subject}"
                )

    def _check_audits(self, record: Record) -> None:
        """No false input may have passed an audit that a referee or an honest peer had to make."""
        draw, honest = record.draw, self.roster.honest
        audited = {
            *draw.spot,
            *draw.outliers,
            *(target for auditor, target in draw.peers if auditor in honest),
        }
        excused = honest if self.engine.spec.audit.expel else honest.union(record.caught)
        suspects = [
            entry
            for entry in record.entries
            if (record.escalated or entry.worker in audited) and entry.worker not in excused
        ]
        truths = self.engine.run([self.engine.recheck(entry.worker, reset=entry.reset) for entry in suspects])
        for entry, truth in zip(suspects, truths, strict=True):
            if truth is None or truth.digest != entry.digest:
                self._problems.append(
                    f"step {record.step}: the false input of worker {entry.worker} passed its audit"
                )

    def _settle_evaluations(self, leave: int) -> None:
        while len(self._evaluations) > leave:
            step, evaluating = self._evaluations.popleft()
            evaluation = evaluating.result()
            logged = evaluation_of(self._files.metrics[step - 1])
            if not _agree(logged, evaluation, self._test_labels, self._files.manifest.columns):
                self._problems += [
                    f"step {step}: {wrong}" for wrong in differences(METRICS_FILE, logged, evaluation)
                ]
            self._evaluated += 1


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
        and logged.overflows in (None, repeated.overflows)
        and near(logged.accuracy, repeated.accuracy, NEAR_TIES / labels)
        and near(logged.backdoor_rate, repeated.backdoor_rate, NEAR_TIES / labels)
    )
