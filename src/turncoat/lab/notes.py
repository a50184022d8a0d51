"""The lab's file of a step: one note from each host, for each seal.

A note says what the host's held workers had been shown, which is enough to craft their inputs again. It holds
the bytes only of inputs that cannot be replayed. It also carries the host's share of the step's measurements.
Sets of workers are bitmaps, so a note is a few hundred bytes.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import get_args

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.defenses import Deviation
from turncoat.lab.attacks.base import Attack, CraftedAttack
from turncoat.lab.attacks.disruption import BadOwner
from turncoat.lab.attacks.solo import NotFinite
from turncoat.lab.roster import Coalition, Roster
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.record import Record, decode_lab
from turncoat.protocol.statements import Hash, Kind
from turncoat.system.adding import add_in_order
from turncoat.worker.hooks import Seen

FORMAT = 1


def pack(workers: Iterable[int]) -> bytes:
    return np.packbits(np.bincount(np.fromiter(workers, np.int64)) > 0).tobytes()


def unpack(bitmap: bytes) -> tuple[int, ...]:
    return tuple(np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8))).tolist())


class Sight(Struct, frozen=True, array_like=True):
    """What the lab had been shown when these held workers sent their inputs."""

    held: bytes
    seen: bytes | None  # None: nothing was crafted in time
    resets: bytes = b""


class Observed(Struct, frozen=True, array_like=True):
    """Measurements of a seal over a run of slices. Each is a sum over those slices."""

    sealed: bytes
    first_slice: int
    end_slice: int
    deviation: Deviation
    attacker_weight: float | None


class Note(Struct, frozen=True, array_like=True):
    format: int
    honest: bytes  # the honest workers whose inputs this host accepted
    loss: float  # the sum of their losses
    sights: list[Sight]
    stored: dict[Hash, bytes]
    observed: Observed | None
    lied: bytes | None = None  # those among the accepted whose input an attack decided. None before 0.4.0
    told_truth: bytes = b""  # in place of those, if it decided on the true input

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


class Notes:
    """A lab file, read back."""

    def __init__(self, lab_file: bytes) -> None:
        try:
            notes = [msgspec.msgpack.decode(note, type=Note) for note in decode_lab(lab_file) if note]
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise FormatError(f"not a lab note: {error}") from error
        for note in notes:
            if note.format != FORMAT:
                raise FormatError(
                    f"a lab note has format {note.format}, and this release reads format {FORMAT}"
                )
        self.newest_first = notes[::-1]
        self._sights: dict[int, list[Seen | None]] = {}
        for note in self.newest_first:
            for sight in note.sights:
                seen = None if sight.seen is None else Seen(unpack(sight.seen), unpack(sight.resets))
                for worker in unpack(sight.held):
                    known = self._sights.setdefault(worker, [])
                    if seen not in known:
                        known.append(seen)

    def stored(self, digest: bytes) -> bytes | None:
        """The bytes of an input that cannot be replayed."""
        return next((note.stored[digest] for note in self.newest_first if digest in note.stored), None)

    def lies(self) -> dict[int, bool] | None:
        """Whether each accepted input that an attack decided was false, if the notes are new enough."""
        lies: dict[int, bool] = {}
        for note in reversed(self.newest_first):
            if note.lied is None:
                return None
            lies |= dict.fromkeys(unpack(note.lied), True) | dict.fromkeys(unpack(note.told_truth), False)
        return lies

    def sights(self, worker: int) -> list[Seen | None]:
        """What a held worker's inputs in this step were crafted from, newest first. None is nothing."""
        return self._sights.get(worker, [None])


@dataclass(frozen=True)
class StepMeasures:
    loss: float | None  # the mean over honest workers' batches
    distance: float | None  # of the aggregate from the mean of the admitted honest inputs
    bound: float | None  # on that distance, where the defense promises one
    attacker_weight: float | None  # what their inputs were multiplied by in all, where that is defined
    struck: list[int]
    not_delivered: bool  # somebody who was to attack with its input is not in the seal with it
    misseen: list[
        int
    ]  # whose inputs an attack saw although they were left out, or did not see and should have


def measure(lab_file: bytes, record: Record, roster: Roster, as_before: bool = False) -> StepMeasures:
    """`as_before` is as releases up to 0.4.0 did, which missed nothing but crafted vectors."""
    notes = Notes(lab_file)
    parts = _final_observations(notes, record, roster.spec.workers)
    deviation = sum((part.deviation for part in parts), Deviation())
    weights = [part.attacker_weight for part in parts if part.attacker_weight is not None]
    active = {entry.worker for entry in record.entries}.union(record.left_out)  # the rest took no part
    senders = {worker for crafting in roster.plan(record.step).craftings for worker in crafting.senders}
    missed = {worker for worker in senders & active - set(record.caught) if not notes.sights(worker)[0]}
    if not as_before:
        missed |= absent_strikers(roster, record.step, record.left_out, record.caught)
    return StepMeasures(
        loss=_honest_loss(notes),
        distance=deviation.distance if parts else None,
        bound=deviation.bound if parts else None,
        attacker_weight=add_in_order(weights) / roster.spec.workers if weights else None,
        struck=_struck(record, roster, active, missed, notes.lies(), as_before),
        not_delivered=bool(missed),
        misseen=_misseen(notes, record, roster, active),
    )


def absent_strikers(roster: Roster, step: int, left_out: Iterable[int], caught: Iterable[int]) -> set[int]:
    """Those who were to send a false or poisoned input, and are left out neither on purpose nor by audits."""
    plan = roster.plan(step)

    def was_to_send(worker: int) -> bool:
        if (table := plan.deciding(worker, "input")) is None:
            return any(each.poisons for each in plan.striking(worker))
        return isinstance(table.attack, CraftedAttack) or not _means_absence(table)

    return set(filter(was_to_send, left_out)).difference(caught if roster.spec.audit.expel else ())


def _means_absence(coalition: Coalition) -> bool:
    return isinstance(coalition.attack, NotFinite) or coalition.attack.withholds()


def _final_observations(notes: Notes, record: Record, slices: int) -> list[Observed]:
    """The newest measurements of the record's seal, if they cover every slice."""
    sealed = pack(entry.worker for entry in record.entries)
    covered = np.zeros(slices, bool)
    parts = []
    for part in (note.observed for note in notes.newest_first):
        if part and part.sealed == sealed and not covered[part.first_slice : part.end_slice].any():
            covered[part.first_slice : part.end_slice] = True
            parts.append(part)
    return parts if covered.all() else []


def _honest_loss(notes: Notes) -> float | None:
    counted: set[int] = set()
    total = 0.0
    for note in notes.newest_first:
        workers = unpack(note.honest)
        if counted.isdisjoint(workers):
            counted.update(workers)
            total += note.loss
    return total / len(counted) if counted else None


def _misseen(notes: Notes, record: Record, roster: Roster, active: set[int]) -> list[int]:
    admitted = {entry.worker for entry in record.entries}
    misseen: set[int] = set()
    for crafting in roster.plan(record.step).craftings:
        sees_all = crafting.attack.sees == "all"
        visible = roster.honest if sees_all else crafting.coalition.members
        for seen in {notes.sights(worker)[0] for worker in crafting.senders & admitted}:
            misseen |= visible & (admitted if sees_all else active).symmetric_difference(
                seen.workers if seen else ()
            )
    return sorted(misseen)


def _struck(
    record: Record,
    roster: Roster,
    active: set[int],
    missed: set[int],
    lies: dict[int, bool] | None,
    as_before: bool,
) -> list[int]:
    """The scheduled strikers who had the occasion and took it. One who lies only in audits must be drawn."""
    plan = roster.plan(record.step)
    false_inputs = {worker for worker in plan.writers - missed if (lies or {}).get(worker, True)}
    targets = dict(record.draw.peers)
    struck = set(record.caught).intersection(roster.attackers)
    for coalition, strikers in plan.strikers.items():
        if type(coalition.attack) is BadOwner and not as_before:
            continue  # one that is not caught was late or away, and its host stood in
        if coalition.guard and coalition.is_idle and not as_before:
            continue
        for worker in strikers & active - missed:
            target = targets.get(worker)
            if lies is not None and _decides_for_itself(coalition):
                lied = lies.get(worker, coalition.attack.withholds())
                # A false accusation or slice is always caught. A false input passes a peer only by its lie.
                covered_up = target in false_inputs and target not in record.caught
                if (lied and plan.deciding(worker, "input") is coalition) or (
                    covered_up and plan.deciding(worker, "audit") is coalition
                ):
                    struck.add(worker)
            elif coalition.attack.had_occasion(
                audited=target is not None, false_target=target in false_inputs
            ):
                struck.add(worker)
    return sorted(struck)


def _decides_for_itself(coalition: Coalition) -> bool:
    """Whether it is a plug-in whose strikes show in its statements."""
    attack = coalition.attack
    has_own_word = type(attack).had_occasion is not Attack.had_occasion
    return bool(coalition.guard) and not has_own_word and any(map(attack.touches, get_args(Kind)))
