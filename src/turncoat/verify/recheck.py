"""The checks of `verify` that recompute: named steps, every conviction, and the logged evaluations.

All of them share one replay. Models that it passes are evaluated beside it (`rescoring`).
"""

import time
from collections.abc import Callable, Sequence
from itertools import chain

import numpy as np

from turncoat.defenses import Combined, from_honest_only
from turncoat.host.aggregation.step import Step, hash_slices
from turncoat.lab.notes import Notes, suspected_in
from turncoat.process.clean_process import tell
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.record import Record
from turncoat.protocol.statements import Signed, hash_of, is_authentic
from turncoat.replay.engine import Engine
from turncoat.replay.plan import Goals, Work
from turncoat.replay.replayer import Replayer
from turncoat.replay.slots import Spill
from turncoat.results.summary import over_bound
from turncoat.system.processes.starter import fork_starter
from turncoat.verify.divergence import divergence_problems, workers_to_ask
from turncoat.verify.progress import Progress
from turncoat.verify.rescoring import Rescoring, evaluators_for
from turncoat.verify.stored_files import StoredFiles


def recheck(files: StoredFiles, named: Sequence[int], cores: int, spill: Spill | None) -> list[str]:
    manifest = files.manifest
    fork_starter()  # for the evaluators, which then need not import PyTorch

    def are_authentic(statements: list[Signed]) -> list[bool]:
        return [is_authentic(signed, manifest.public_keys) for signed in statements]

    pooled = min(cores, manifest.spec.workers), lambda _: [are_authentic]
    with Engine(manifest, files.bundle, *pooled, spill=spill) as engine:
        if hash_of(engine.state[1]) != manifest.model:
            return ["step 0: the initial model is not the one in the manifest"]
        rescoring = Rescoring(files, evaluators_for(files, cores))
        return _Recheck(engine, files, named, rescoring, are_authentic).run()


class _Recheck(Replayer):
    def __init__(
        self,
        engine: Engine,
        files: StoredFiles,
        named: Sequence[int],
        rescoring: Rescoring,
        are_authentic: Callable[[list[Signed]], list[bool]],
    ) -> None:
        super().__init__(engine, files.history, files.roster)
        self._files, self._named, self._rescoring = files, set(named), rescoring
        self._are_authentic = are_authentic  # a function of the engine's pool
        self._problems: list[str] = []

    def run(self) -> list[str]:
        files = self._files
        self.reach(Goals(self._named, files.convicting, files.head, workers_to_ask(files), state=True))
        self._problems += divergence_problems(files, self.engine) + self._rescoring.problems()
        if files.summary and files.summary.void_convictions:
            tell(f"convictions: void, because the run's code {NOT_REPEATABLE}")
        else:
            count = len(files.convicting)
            tell(f"convictions: all proved again, in {count} step{'' if count == 1 else 's'}")
        tell(f"evaluations: {self._rescoring.count} repeated")
        return list(dict.fromkeys(self._problems))

    def on_plan(self, plan: Sequence[Work]) -> None:
        tell(f"replaying {len(plan)} steps")
        if (spill := self.engine.spill) and plan:
            workers = self.engine.spec.workers
            how = f"{workers:,} workers, {spill.batch or workers:,} at a time, up to step {plan[-1].step}"
            tell(f"a pass of {how}. What does not fit in memory lies in {spill.folder}")
        self._progress = Progress(plan, time.monotonic())

    def on_done(self, work: Work) -> None:
        if said := self._progress.after(work, time.monotonic()):
            tell(said)

    def on_combined(self, record: Record, step: Step, combined: Combined) -> None:
        if Notes(self.history.lab(record.step)).suspected(record) != suspected_in(self.engine.spec, combined):
            self._problems.append(f"step {record.step}: its defense suspects others than its lab file says")
        if record.step not in self._named:
            return
        self._check_audits(record)
        workers = [entry.worker for entry in record.entries]
        honest = np.flatnonzero([worker in self.roster.honest for worker in workers])
        matched = f"step {record.step}: {len(workers)} inputs and their aggregate match bit for bit"
        if not len(honest):
            tell(f"{matched}; none is from an honest worker")
            return self._check_owners(record, combined)
        deviation = from_honest_only(self.engine.defense, step.pieces, honest, step.start, combined)
        self._check_owners(record, combined)
        bound = "no bound" if deviation.bound is None else f"bound {deviation.bound:.4g}"
        tell(f"{matched}; distance from the honest-only aggregate {deviation.distance:.4g}, {bound}")
        if over_bound(deviation.distance, deviation.bound):
            self._problems.append(f"step {record.step}: its aggregate is outside its bound")

    def on_state(self, record: Record) -> None:
        self._rescoring.on_state(record.step, self.engine.state)

    def _check_owners(self, record: Record, combined: Combined) -> None:
        files, truths = self._files, hash_slices(combined)
        owned, cores = [*record.confirmations(files.bases[record.step], truths)], self.engine.cores
        shares = [owned[first::cores] for first in range(cores)]
        verdicts = self.engine.pool.map(self._are_authentic, shares)
        for signed, is_signed in zip(chain(*shares), chain(*verdicts), strict=True):
            if not is_signed:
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
