"""Carries out a plan with the inputs of only a few workers in memory (journal/verify.md).

An honest input depends on the stored models and on its own momentum. So a *pass* takes one batch of workers
after another through all the steps. What needs everyone's inputs, a crafting or a combine, is an *inquiry*:
it asks `AskedPieces` one question in each pass, and many steps' inquiries share their passes.
"""

import os
import tempfile
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from turncoat.defenses import Pieces, make_defense
from turncoat.lab.adversary import make_lab
from turncoat.lab.notes import Notes, pack, unpack
from turncoat.process.clean_process import tell
from turncoat.protocol.entries import Entry
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.record import Conviction, Record, decode_record
from turncoat.replay.asked_pieces import AskedPieces, Question, Unanswered
from turncoat.replay.plan import Work, seals_of
from turncoat.replay.replayer import Inputs, Replayer
from turncoat.spec.layout import Bytes, Layout
from turncoat.spec.memory import Buffer, logged
from turncoat.worker.hooks import Seen

BATCH_BYTES = 2 << 30  # of one batch's inputs and momenta
ANSWER_BYTES = 3 << 30  # of the inquiries that share their passes


def batch_for(manifest: Manifest, bundle: Path, room_bytes: int) -> int:
    """How many workers to take at once, or 0 if the run's steps need all of their inputs together."""
    spec, layout = manifest.spec, manifest.layout
    lab = make_lab(spec, bundle)
    is_summed = layout.encoding == "int8" and layout.group and make_defense(spec, bundle).weighted_mean
    if not is_summed or lab.needs_stripes or spec.has_own_attack:
        return 0
    return min(BATCH_BYTES, room_bytes * 2 // 5) // (2 * layout.input_bytes) // layout.group * layout.group


@dataclass
class _Inquiry:
    step: int
    workers: list[int]
    write: Callable[[Inputs, Collection[int]], None]  # the inputs of those of them who are in a batch
    work: Callable[[AskedPieces], None]
    answers: list[Any] = field(default_factory=list)
    question: Question | None = None


class _Spool:
    """Vectors that later passes read again. A long plan has too many for memory."""

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        self._places: dict[object, tuple[int, int]] = {}

    def put(self, key: object, data: Buffer) -> None:
        self._places[key] = len(data), self._file.tell()
        self._file.write(data)

    def get(self, key: object) -> bytes | None:
        return os.pread(self._file.fileno(), *self._places[key]) if key in self._places else None

    def close(self) -> None:
        self._file.close()


class ReplayerByGroups(Replayer):
    """For an engine with room for a `batch` of workers. It leaves no momentum in that."""

    def _follow(self, plan: Sequence[Work], stopped: Callable[[], bool]) -> None:
        self.on_plan(plan)
        self._spool, self._checked_to = _Spool(), 0
        try:
            for works, craftings, combines in self._stages(plan):
                self._settle(works, craftings)
                self._settle(works, combines)
            self._conclude(plan)
        finally:
            self._spool.close()

    def _stages(
        self, plan: Sequence[Work]
    ) -> Iterator[tuple[Sequence[Work], list[_Inquiry], list[_Inquiry]]]:
        """Beginnings of the plan, each with its new inquiries. One ends where no aggregate is stored."""
        craftings, combines = list[_Inquiry](), list[_Inquiry]()
        room_bytes = ANSWER_BYTES * self.engine.batch * 2 * self.engine.layout.input_bytes // BATCH_BYTES
        for done, work in enumerate(plan, 1):
            record, wanted = self._record(work), set(unpack(work.inputs))
            entries = [entry for entry in record.entries if entry.worker in wanted]
            for seal, convictions in seals_of(record) if work.prove else ():
                entries += seal
                combines.append(self._of_seal(record, seal, partial(self._prove_slices, record, convictions)))
            is_needed = work.advance and not self.history.has_aggregate(work.step)
            if work.combine or (is_needed and len(wanted) == len(record.entries)):
                combines.append(self._of_seal(record, record.entries, partial(self._log, record)))
            craftings += [self._of_crafting(work.step, seen) for seen in self._sights(work.step, entries)]
            sums = self.engine.defense.weighted_sums
            taken = max(
                _bytes_of(craftings, self.engine.layout, 0), _bytes_of(combines, self.engine.layout, sums)
            )
            if is_needed or taken >= room_bytes or done == len(plan):
                yield plan[:done], craftings, combines
                craftings, combines = [], []

    def _record(self, work: Work) -> Record:
        return decode_record(self.history.record(work.step))

    def _sights(self, step: int, entries: Sequence[Entry]) -> list[Seen]:
        notes, held = Notes(self.history.lab(step)), self.engine.lab.held(step)
        crafted = (
            each.worker for each in entries if each.worker in held and notes.stored(each.digest) is None
        )
        return [*dict.fromkeys(seen for worker in crafted for seen in notes.sights(worker) if seen)]

    def _of_crafting(self, step: int, seen: Seen) -> _Inquiry:
        def write(inputs: Inputs, workers: Collection[int]) -> None:
            inputs.write_plain((worker, worker in seen.resets) for worker in workers)

        def craft(pieces: Pieces) -> None:
            self._spool.put((step, seen), self.engine.craft_from(pieces).tobytes())

        return _Inquiry(step, self.roster.visible(step, seen.workers), write, craft)

    def _of_seal(self, record: Record, seal: list[Entry], work: Callable[[AskedPieces], None]) -> _Inquiry:
        def write(inputs: Inputs, workers: Collection[int]) -> None:
            inputs.rebuild([entry for entry in seal if entry.worker in workers])

        return _Inquiry(record.step, [entry.worker for entry in seal], write, work)

    def _log(self, record: Record, pieces: AskedPieces) -> None:
        layout = self.engine.layout
        reports = pieces.beginnings(layout.reports_end, self.engine.input) if layout.statistics else ()
        state = self._combine(record, pieces, dict(zip(pieces.workers.tolist(), reports, strict=False)).get)
        if not self.history.has_aggregate(record.step):
            self._spool.put(record.step, logged(state))

    def _settle(self, plan: Sequence[Work], inquiries: list[_Inquiry]) -> None:
        engine, unsettled = self.engine, {id(each): each for each in inquiries}
        inquiries.clear()  # so that each one's answers go as soon as it is settled

        def pursue(record: Record, _: Inputs, __: Collection[int]) -> None:
            for each in [each for each in unsettled.values() if each.step == record.step]:
                try:
                    each.work(AskedPieces(engine.layout, each.workers, engine.start, each.answers))
                    del unsettled[id(each)]
                except Unanswered as unanswered:
                    each.question = unanswered.question

        def answer(record: Record, inputs: Inputs, batch: Collection[int]) -> None:
            for each in unsettled.values():
                if each.step == record.step and each.question:
                    workers = each.question.workers
                    cut = slice(*workers.searchsorted([min(batch), max(batch) + 1]).tolist())
                    if here := workers[cut].tolist():
                        each.write(inputs, set(here))
                        each.question.add(engine.pieces_of(here), cut)

        while unsettled:
            self._walk(self._up_to(plan, unsettled.values()), (), pursue)
            if unsettled:
                asked = {
                    w for each in unsettled.values() if each.question for w in each.question.workers.tolist()
                }
                self._pass(self._up_to(plan, unsettled.values()), asked, answer)

    @staticmethod
    def _up_to(plan: Sequence[Work], inquiries: Collection[_Inquiry]) -> list[Work]:
        """Without the last step's advance, which may be what is asked for."""
        last = max(each.step for each in inquiries)
        *before, final = (work for work in plan if work.step <= last)
        return [*before, replace(final, advance=False, snapshot=False)]

    def _conclude(self, plan: Sequence[Work]) -> None:
        """Proves convictions, checks the inputs that no pass has made, and shows each state."""
        works, needed = {work.step: work for work in plan}, set[int]()
        for work in plan:
            unchecked = set(unpack(work.inputs))
            needed |= unchecked.difference(self.roster.honest) if work.step <= self._checked_to else unchecked
            needed.update(each.signed.statement.subject for each in _about_inputs(self._record(work), work))

        def check(record: Record, inputs: Inputs, batch: Collection[int]) -> None:
            convictions = _about_inputs(record, work := works[record.step])
            self._prove_inputs(
                record, [each for each in convictions if each.signed.statement.subject in batch]
            )
            if work.combine:
                self.on_rebuilt(record, [entry for entry in record.entries if entry.worker in batch])

        self._pass(plan, needed, check)
        self._walk(plan, (), lambda *_: None, is_watched=True)

    def _pass(self, plan: Sequence[Work], workers: set[int], visit: Callable[..., None]) -> None:
        size = self.engine.batch
        tell(f"a pass of {len(workers):,} workers, {size:,} at a time, up to step {plan[-1].step}")
        for first in range(0, self.engine.spec.workers, size):
            if batch := workers.intersection(range(first, first + size)):
                self._walk(plan, batch, visit)
        if workers >= self.roster.honest:
            self._checked_to = max(self._checked_to, plan[-1].step)

    def _walk(
        self,
        plan: Sequence[Work],
        batch: Collection[int],
        visit: Callable[..., None],
        is_watched: bool = False,
    ) -> None:
        self.engine.rewind()
        for work in plan:
            record = self._record(work)
            wanted = {worker for worker in unpack(work.inputs) if worker in batch}
            if work.inputs or work.prove:
                inputs = self._inputs(work.step, partial(self._show_crafted, work.step))
                visit(record, inputs, batch)
                inputs.rebuild([entry for entry in record.entries if entry.worker in wanted])
            if work.advance:
                log = self._spool.get(work.step) or self.history.aggregate(work.step)
                self.engine.advance(self._kept(work.step, "aggregate", log))
            stored = {worker: place for worker, place in work.stored.items() if worker in batch}
            self._finish(record, replace(work, inputs=pack(wanted), stored=stored), is_watched)

    def _show_crafted(self, step: int, seen: Seen) -> int:
        vectors: Bytes = np.frombuffer(self._spool.get((step, seen)) or b"", np.uint8)
        return self.engine.show_crafted(vectors.reshape(-1, self.engine.layout.input_bytes))


def _about_inputs(record: Record, work: Work) -> list[Conviction]:
    return [each for each in record.convictions if work.prove and each.signed.statement.kind != "slice"]


def _bytes_of(inquiries: Sequence[_Inquiry], layout: Layout, sums: int) -> int:
    """Their inputs' scales, and their sums: of the moments, and of a defense that makes so many."""
    return sum(4 * layout.slices * len(each.workers) + 8 * (1 + sums) * layout.padded for each in inquiries)
