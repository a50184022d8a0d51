"""The least work that brings back chosen steps, found by walking the records backwards.

An input needs the model and the worker's momentum. A crafted input also needs all that the lab had seen.
A state needs the one before it and an aggregate, and a thinned aggregate needs all its inputs. The
walk stops needing a state at a snapshot, and a momentum where it is stored, reset or logged as bytes.
A momentum may be stored with a later step than the one that admitted it, and the walk meets that first.
While a run is under way, the hosts' copies of momenta count as stored too.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from turncoat.lab.attacks.base import CraftedAttack
from turncoat.lab.notes import Notes, pack
from turncoat.lab.roster import Roster
from turncoat.ledger.files.history import History
from turncoat.ledger.files.items import Item
from turncoat.protocol.entries import Entry
from turncoat.protocol.record import Conviction, Record, decode_record
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.storing import is_spread, steps_past
from turncoat.worker.hooks import Lab

COPIED = 0  # in place of the step with which an input is stored


@dataclass(frozen=True)
class Goals:
    steps: Collection[int] = ()  # to recompute from their inputs
    proofs: Collection[int] = ()  # steps whose convictions are to be recomputed
    last: int = 0  # the step after which `momenta` and `state` are wanted
    momenta: Collection[int] = ()
    state: bool = False
    copies: Collection[bytes] = ()  # digests of inputs that the history has under the step `COPIED`


@dataclass
class Work:
    """What to do for one step, in this order."""

    step: int
    prove: bool = False
    inputs: bytes = b""  # a bitmap of the workers whose admitted inputs are rebuilt
    advance: bool = False  # apply an aggregate
    combine: bool = False  # recompute that aggregate, even if it is stored
    snapshot: bool = False  # load the state
    stored: dict[int, tuple[int, bytes]] = field(default_factory=dict)  # momenta to load: step and digest


class Planner:
    def __init__(
        self, history: History, roster: Roster, lab: Lab, counts_on: Callable[[Item], bool] = lambda _: True
    ) -> None:
        """The plan reads no aggregate, snapshot or stored input but those that it `counts_on`."""
        self._history, self._roster, self._lab, self._counts_on = history, roster, lab, counts_on
        self._snapshots, self._head = set(history.snapshots()), history.head()[0]
        self._momenta: set[int] = set()  # needed after the step that the walk has reached
        self._state = False
        self._stored_with: dict[bytes, int] = {}  # the step of each stored input that the walk has passed

    def plan(self, goals: Goals) -> list[Work]:
        named, proofs = set(goals.steps), set(goals.proofs)
        self._stored_with = dict.fromkeys(goals.copies, COPIED)
        plan = []
        for step in range(max(goals.last, *named, *proofs, 0), 0, -1):
            if step == goals.last:
                self._momenta.update(goals.momenta)
                self._state |= goals.state
            if self._momenta and step % self._roster.spec.storage.inputs_every == 0:
                self._look_past(step)
            if self._momenta or self._state or step in named or step in proofs:
                plan.append(
                    self._work(decode_record(self._history.record(step)), step in named, step in proofs)
                )
        return [work for work in reversed(plan) if work != Work(work.step)]

    def _look_past(self, checkpoint: int) -> None:
        """A momentum checkpoint is stored with the steps after it, which the walk may not have passed."""
        steps = steps_past(checkpoint, self._head)
        for step in steps if is_spread(self._roster.spec) else steps[:1]:
            self._stored_with |= dict.fromkeys(self._history.outline(step).stored_inputs, step)

    def _work(self, record: Record, named: bool, prove: bool) -> Work:
        step = record.step
        work = Work(step, prove)
        work.snapshot = self._state and not named and self._has_snapshot(record)
        work.advance = named or (self._state and not work.snapshot)
        self._stored_with.update(dict.fromkeys(record.stored_inputs, step))
        work.stored = {} if named else self._stored_momenta(record)
        self._momenta.difference_update(work.stored)
        needs_all = all(entry.worker in self._momenta for entry in record.entries)
        work.combine = named or (work.advance and not needs_all and not self._has_aggregate(record))

        entries = [entry for entry in record.entries if work.combine or entry.worker in self._momenta]
        work.inputs = pack(entry.worker for entry in entries)
        self._momenta.difference_update(entry.worker for entry in entries)
        self._state = work.advance or prove or bool(entries)
        if not self._roster.spec.has_momentum:
            return work
        for seal, _ in seals_of(record) if prove else ():
            entries += seal
        for statement in (conviction.signed.statement for conviction in record.convictions if prove):
            if statement.kind != "slice" and statement.given != NOTHING:
                self._momenta.add(statement.subject)
        if named:  # repeating an audit takes the momentum, however the input itself comes back
            self._momenta.update(entry.worker for entry in record.entries if not entry.reset)
        self._momenta.update(self._sources(step, set(entries)))
        return work

    def _has_snapshot(self, record: Record) -> bool:
        return record.step in self._snapshots and self._counts_on(
            Item(record.step, "snapshot", record.snapshot)
        )

    def _has_aggregate(self, record: Record) -> bool:
        item = Item(record.step, "aggregate", record.outcome.aggregate)
        return self._counts_on(item) and self._history.has_aggregate(record.step)

    def _stored_momenta(self, record: Record) -> dict[int, tuple[int, bytes]]:
        return {
            entry.worker: (self._stored_with[entry.digest], entry.digest)
            for entry in record.entries
            if entry.worker in self._momenta and entry.digest in self._stored_with
            if self._counts_on(Item(self._stored_with[entry.digest], "input", entry.digest))
        }

    def _sources(self, step: int, entries: Collection[Entry]) -> set[int]:
        """The workers on whose momenta these inputs depend."""
        if not entries:
            return set()
        notes, held = Notes(self._history.lab(step)), self._lab.held(step)
        computed = [entry for entry in entries if notes.stored(entry.digest) is None]
        craftings = [each for each in self._roster.plan(step).craftings if not each.computes_truth]
        from_nothing = {w for each in craftings if not _may_read_momentum(each.attack) for w in each.senders}
        lies = notes.lies() or {}  # whoever was shown nothing, or declined, sent its true input
        from_nothing = {w for w in from_nothing if None not in notes.sights(w) and lies.get(w, True)}
        sources = {entry.worker for entry in computed if not entry.reset} - from_nothing
        for seen in {seen for e in computed if e.worker in held for seen in notes.sights(e.worker)}:
            if seen is not None:
                sources.update(set(self._roster.visible(step, seen.workers)).difference(seen.resets))
        return sources


def seals_of(record: Record) -> list[tuple[list[Entry], list[Conviction]]]:
    """Those that its false slices were about, each with their convictions."""
    about: dict[bytes, list[Conviction]] = {}
    for conviction in record.convictions:
        if conviction.signed.statement.kind == "slice":
            about.setdefault(conviction.signed.statement.given, []).append(conviction)
    return [(convictions[0].seal or record.entries, convictions) for convictions in about.values()]


def _may_read_momentum(attack: CraftedAttack) -> bool:
    return type(attack).write_input is not CraftedAttack.write_input
