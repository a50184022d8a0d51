"""Carries out a plan on an `Engine`, checking every rebuilt input and state against the records.

An input comes back from the lab file if its bytes are there, and otherwise from its worker's conduct.
A held worker's is crafted again from what the lab had seen. Any difference raises `Damaged`.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import replace
from itertools import chain
from typing import TypeVar

import numpy as np

from turncoat.defenses import Combined
from turncoat.host.aggregation.step import Step, hash_slices
from turncoat.kernels.examine import examine
from turncoat.lab.notes import Notes, unpack
from turncoat.lab.roster import Roster
from turncoat.ledger.errors import Damaged, Irreproducible
from turncoat.ledger.files.history import History
from turncoat.ledger.files.versions import check_state, snapshot_version
from turncoat.protocol.entries import Entry
from turncoat.protocol.record import Conviction, Record, decode_record
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.replay.engine import Engine, Made
from turncoat.replay.plan import Goals, Planner, Work, seals_of
from turncoat.spec.memory import logged
from turncoat.worker.hooks import Seen

T = TypeVar("T")


class Gone(Damaged):
    """A file that a plan reads is no longer there. Another plan can do without it."""


class Replayer:
    """Subclasses watch it work through the `on_` methods."""

    def __init__(self, engine: Engine, history: History, roster: Roster) -> None:
        self.engine, self.history, self.roster = engine, history, roster
        self._watched = 0  # the last step that `on_state` was told of

    def on_plan(self, plan: Sequence[Work]) -> None:
        """None of it has been done yet."""

    def on_combined(self, record: Record, step: Step, combined: Combined) -> None:
        """The aggregate matches. The engine holds the state before it, and the attackers' momenta."""

    def on_done(self, work: Work) -> None:
        """That part of the plan is done."""

    def on_state(self, record: Record) -> None:
        """The engine holds the state after this step."""

    def reach(self, goals: Goals, stopped: Callable[[], bool] = bool) -> None:
        """A run under way may thin what the plan reads. The second plan reads only what is never thinned."""
        history, roster, lab = self.history, self.roster, self.engine.lab
        try:
            self._follow(Planner(history, roster, lab).plan(goals), stopped)
        except Gone:
            steps, proofs = ([s for s in each if s > self._watched] for each in (goals.steps, goals.proofs))
            planner = Planner(history, roster, lab, lambda item: not item.may_be_thinned(roster.spec.storage))
            self.engine.rewind()
            self._follow(planner.plan(replace(goals, steps=steps, proofs=proofs)), stopped)

    def _follow(self, plan: Sequence[Work], stopped: Callable[[], bool]) -> None:
        self.on_plan(plan)
        for work in plan:
            if stopped():
                return
            self.perform(work)
            self.on_done(work)

    def perform(self, work: Work) -> None:
        record, wanted = decode_record(self.history.record(work.step)), set(unpack(work.inputs))
        if work.prove or wanted:
            notes = Notes(self.history.lab(work.step))
            inputs = Inputs(self.engine, self.roster, work.step, notes, self._final(record, notes, wanted))
            if work.prove:
                self._prove(record, inputs)
            inputs.rebuild([entry for entry in record.entries if entry.worker in wanted])
        if work.advance:
            self._advance(record, work, has_inputs=len(wanted) == len(record.entries))
        self._finish(record, work)

    def _final(self, record: Record, notes: Notes, wanted: set[int]) -> set[int]:
        """Where room is short, those who have no more use for a momentum once their input is written.

        An attacker's is read by its audit. After a reset, a worker may have had two inputs in one step.
        """
        if not self.engine.spill:
            return set()
        entries = chain(record.entries, *(seal for seal, _ in seals_of(record)))
        sights = {
            seen for worker in self.engine.lab.held(record.step) for seen in notes.sights(worker) if seen
        }
        resets = (entry.worker for entry in entries if entry.reset), *(seen.resets for seen in sights)
        return wanted.intersection(self.roster.honest).difference(*resets)

    def _finish(self, record: Record, work: Work) -> None:
        """All that follows the advance."""
        engine, step = self.engine, work.step
        if work.advance:
            engine.convicted = {*engine.convicted, *(conviction.worker for conviction in record.convictions)}
        if work.snapshot:
            version = self._kept(step, "snapshot", snapshot_version(self.history, step))
            engine.set_state(step, version.state)
            engine.convicted = version.chain_state.convicted
        if work.advance or work.snapshot:
            check_state(self.history, step, engine.state)
            if step > self._watched:
                self._watched = step
                self.on_state(record)
        engine.admit(unpack(work.inputs))
        for worker, (place, digest) in work.stored.items():
            engine.set_momentum(worker, self._kept(place, "stored input", self.history.input(place, digest)))

    def _advance(self, record: Record, work: Work, has_inputs: bool) -> None:
        stored = None if work.combine else self.history.aggregate(record.step)
        if stored is not None or not has_inputs:
            self.engine.advance(self._kept(record.step, "aggregate", stored))
            return
        step = self.engine.next_step([entry.worker for entry in record.entries])
        combined = step.combine(self.engine.twins_in(record.entries))
        state = self.engine.next_state(step, record.entries, combined)
        if hash_of(logged(state)) != record.outcome.aggregate:
            raise Damaged(record.step, "its inputs give another aggregate than the one in the record")
        self.on_combined(record, step, combined)
        self.engine.apply(state)

    def _prove(self, record: Record, inputs: "Inputs") -> None:
        """Recompute what each convicted worker signed for. The statements' form is `chain`'s to check."""
        self._prove_inputs(record, [c for c in record.convictions if c.signed.statement.kind != "slice"])
        for entries, convictions in seals_of(record):
            inputs.rebuild(entries)
            step = self.engine.next_step([entry.worker for entry in entries])
            truths = hash_slices(step.combine(self.engine.twins_in(entries)))
            for conviction in convictions:
                _check_truth(record, conviction, truths[conviction.signed.statement.subject])

    def _prove_inputs(self, record: Record, convictions: Sequence[Conviction]) -> None:
        statements = [conviction.signed.statement for conviction in convictions]
        orders = [self.engine.recheck(said.subject, reset=said.given == NOTHING) for said in statements]
        for conviction, made in zip(convictions, self.engine.run(orders), strict=True):
            _check_truth(record, conviction, made.digest if made else NOTHING)

    @staticmethod
    def _kept(step: int, what: str, data: T | None) -> T:
        if data is None:
            raise Gone(step, f"its {what} was thinned, or its holder lost, during the replay")
        return data


def _check_truth(record: Record, conviction: Conviction, truth: bytes) -> None:
    if truth != conviction.truth:
        problem = "told the truth" if truth == conviction.signed.statement.result else "has a wrong proof"
        raise Damaged(record.step, f"recomputation shows that convicted worker {conviction.worker} {problem}")


class Inputs:
    """What lies in the workers' slots for one step."""

    def __init__(
        self, engine: Engine, roster: Roster, step: int, notes: Notes, final: Collection[int]
    ) -> None:
        """The inputs of `final` workers are written over their momenta."""
        self._final = final
        assert engine.step == step - 1
        self._engine, self._roster, self._step, self._notes = engine, roster, step, notes
        self._held: Collection[int] = engine.lab.held(step)
        self._made: dict[int, Made | None] = {}
        self._plain: dict[int, bool] = {}  # those written without crafting, and whether from a reset momentum

    def rebuild(self, entries: Sequence[Entry]) -> None:
        plain: list[Entry] = []
        held: list[Entry] = []
        for entry in self._wrong(entries):
            if (data := self._notes.stored(entry.digest)) is not None:
                self._load(entry, data)
            else:
                (held if entry.worker in self._held else plain).append(entry)
        self._write_plain((entry.worker, entry.reset) for entry in plain)
        for seen in dict.fromkeys(seen for entry in held for seen in self._notes.sights(entry.worker)):
            if pending := [entry for entry in self._wrong(held) if seen in self._notes.sights(entry.worker)]:
                crafted = self._craft(seen) if seen else 0
                orders = [self._engine.order(e.worker, reset=e.reset, crafted=crafted) for e in pending]
                self._made.update(zip((e.worker for e in pending), self._engine.run(orders), strict=True))
        # Crafting may have needed an honest input from before or after its momentum was reset.
        self._write_plain((e.worker, e.reset) for e in entries if e.worker in self._plain)
        for entry in self._wrong(entries):
            raise Irreproducible(
                self._step, f"the input of worker {entry.worker} does not come out as it committed"
            )

    def _wrong(self, entries: Iterable[Entry]) -> list[Entry]:
        return [
            entry
            for entry in entries
            if not (made := self._made.get(entry.worker))
            or (made.digest, made.norm) != (entry.digest, entry.norm)
        ]

    def _load(self, entry: Entry, data: bytes) -> None:
        slot = self._engine.room_for_input(entry.worker)
        if len(data) == len(slot):
            slot[:] = np.frombuffer(data, np.uint8)
        self._made[entry.worker] = Made(*examine(self._engine.layout, slot)[1:], 0.0)
        self._plain.pop(entry.worker, None)

    def _write_plain(self, wanted: Iterable[tuple[int, bool]]) -> None:
        missing = {worker: reset for worker, reset in wanted if self._plain.get(worker) != reset}
        engine = self._engine
        made = engine.run(
            [
                engine.overwrite(w) if w in self._final else engine.order(w, reset=reset)
                for w, reset in missing.items()
            ]
        )
        self._made.update(zip(missing, made, strict=True))
        self._plain.update(missing)

    def _craft(self, seen: Seen) -> int:
        engine, resets = self._engine, set(seen.resets)
        visible = self._roster.visible(self._step, seen.workers)
        drafts = set(engine.lab.drafts(self._step)).intersection(visible)
        self._write_plain((worker, worker in resets) for worker in visible if worker not in drafts)
        engine.run([engine.order(worker, reset=worker in resets, draft=True) for worker in drafts])
        return engine.craft(visible, drafts)
