"""The lab's file of a step: one note from each host, for each seal.

A note says what the host's held workers had been shown, which is enough to craft their inputs again. It holds
the bytes only of inputs that cannot be replayed. It also carries the host's share of the step's measurements.
Sets of workers are bitmaps, so a note is a few hundred bytes. That of the first slice's host has the
defense's report too, which all hosts know alike.
"""

import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache
from typing import get_args

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.defenses import Combined, Deviation
from turncoat.defenses.suspicion import Suspicion
from turncoat.lab.attacks.base import Attack, CraftedAttack
from turncoat.lab.attacks.disruption import BadOwner
from turncoat.lab.attacks.solo import Gaussian, NotFinite, Rush
from turncoat.lab.detection import Detection, detection_of
from turncoat.lab.plugin.worker_calls import has_own_input
from turncoat.lab.roster import Coalition, Roster
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.record import Record, decode_lab
from turncoat.protocol.statements import Hash, Kind
from turncoat.spec.layout import slices_for
from turncoat.spec.schema import Spec
from turncoat.system.adding import add_in_order
from turncoat.worker.hooks import Seen

FORMAT = 1
WIDE_BYTES = 512  # of a bitmap
COMPRESSED = b"\x78"  # how zlib begins, and no array of MessagePack


def pack(workers: Iterable[int]) -> bytes:
    ids = workers if isinstance(workers, np.ndarray) else np.fromiter(workers, np.int64)
    return np.packbits(np.bincount(ids) > 0).tobytes()


def unpack(bitmap: bytes) -> tuple[int, ...]:
    return tuple(np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8)).view(np.bool_)).tolist())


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


class Suspected(Struct, frozen=True, array_like=True):
    """The defense's report on a seal."""

    sealed: bytes
    scores: bytes | None  # float32 if that loses nothing, and else float64
    flagged: bytes | None

    @classmethod
    def of(cls, suspicion: Suspicion) -> "Suspected":
        workers, scores, flagged = suspicion
        stored = None
        if scores is not None:
            with np.errstate(over="ignore", under="ignore"):
                stored = (
                    short if np.array_equal(short := scores.astype("<f4"), scores) else scores
                ).tobytes()
        return cls(
            pack(workers.tolist()), stored, None if flagged is None else pack(workers[flagged].tolist())
        )

    def read(self) -> Suspicion:
        workers, scores = np.array(unpack(self.sealed), np.int64), None
        if self.scores is not None:
            if (kind := {4 * len(workers): "<f4", 8 * len(workers): "<f8"}.get(len(self.scores))) is None:
                raise FormatError("a lab note does not have one score for each input")
            scores = np.frombuffer(self.scores, kind).astype(np.float64)
        flagged = None if self.flagged is None else np.isin(workers, unpack(self.flagged))
        return Suspicion(workers, scores, flagged)


def suspected_in(spec: Spec, combined: Combined) -> Suspected | None:
    """What a run keeps of its defense's report."""
    is_kept = "unreported_suspects" not in spec.flaws
    return Suspected.of(combined.suspicion) if combined.suspicion and is_kept else None


class Note(Struct, frozen=True, array_like=True):
    format: int
    honest: bytes  # the honest workers whose inputs this host accepted
    loss: float  # the sum of their losses
    sights: list[Sight]
    stored: dict[Hash, bytes]
    observed: Observed | None
    lied: bytes | None = None  # those among the accepted whose input an attack decided. None before 0.4.0
    told_truth: bytes = b""  # in place of those, if it decided on the true input
    suspected: Suspected | None = None

    def encode(self) -> bytes:
        """Among many workers, most of its bitmaps are long runs of one bit."""
        data, is_wide = (
            msgspec.msgpack.encode(self),
            self.observed and len(self.observed.sealed) >= WIDE_BYTES,
        )
        return zlib.compress(data, 1) if is_wide and not self.stored else data


def _expanded(note: bytes) -> bytes:
    return zlib.decompress(note) if note.startswith(COMPRESSED) else note


class Notes:
    """A lab file, read back."""

    def __init__(self, lab_file: bytes) -> None:
        try:
            notes = [
                msgspec.msgpack.decode(_expanded(note), type=Note) for note in decode_lab(lab_file) if note
            ]
        except (msgspec.DecodeError, zlib.error, UnicodeDecodeError) as error:
            raise FormatError(f"not a lab note: {error}") from error
        for note in notes:
            if note.format != FORMAT:
                raise FormatError(
                    f"a lab note has format {note.format}, and this release reads format {FORMAT}"
                )
        self.newest_first = notes[::-1]
        self._stored = {digest: data for note in notes for digest, data in note.stored.items()}
        self._sights: dict[int, list[Seen | None]] = {}
        seen_as = cache(lambda seen, resets: Seen(unpack(seen), unpack(resets)))  # alike in every host's note
        for note in self.newest_first:
            for sight in note.sights:
                seen = None if sight.seen is None else seen_as(sight.seen, sight.resets)
                for worker in unpack(sight.held):
                    known = self._sights.setdefault(worker, [])
                    if seen not in known:
                        known.append(seen)

    def stored(self, digest: bytes) -> bytes | None:
        """The bytes of an input that cannot be replayed."""
        return self._stored.get(digest)

    def lies(self) -> dict[int, bool] | None:
        """Whether each accepted input that an attack decided was false, if the notes are new enough."""
        lies: dict[int, bool] = {}
        for note in reversed(self.newest_first):
            if note.lied is None:
                return None
            lies |= dict.fromkeys(unpack(note.lied), True) | dict.fromkeys(unpack(note.told_truth), False)
        return lies

    def suspected(self, record: Record) -> Suspected | None:
        sealed = pack(entry.worker for entry in record.entries)
        reports = (note.suspected for note in self.newest_first)
        return next((each for each in reports if each and each.sealed == sealed), None)

    def suspicion(self, record: Record) -> Suspicion | None:
        found = self.suspected(record)
        return found.read() if found else None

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
    tables: list[int]  # the attacks by which they did, counting from 0
    not_delivered: bool  # somebody who was to attack with its input is not in the seal with it
    misseen: list[
        int
    ]  # whose inputs an attack saw although they were left out, or did not see and should have
    detection: Detection
    attackers_flagged: list[int] | None  # if the defense gave flags
    unmet: list[int]  # who struck, but not with a false or poisoned input that reached the defense


def measure(lab_file: bytes, record: Record, roster: Roster, as_before: bool = False) -> StepMeasures:
    """`as_before` is as releases up to 0.4.0 did, which missed nothing but crafted vectors."""
    notes = Notes(lab_file)
    parts = _final_observations(notes, record, slices := slices_for(roster.spec))
    deviation = sum((part.deviation for part in parts), Deviation())
    weights = [part.attacker_weight for part in parts if part.attacker_weight is not None]
    admitted = {entry.worker for entry in record.entries}
    active = admitted.union(record.left_out)  # the rest took no part
    senders = {worker for crafting in roster.plan(record.step).craftings for worker in crafting.senders}
    missed = {worker for worker in senders & active - set(record.caught) if not notes.sights(worker)[0]}
    if not as_before:
        missed |= absent_strikers(roster, record.step, record.left_out, record.caught)
    lies = notes.lies()
    false_inputs = {it for it in roster.plan(record.step).writers - missed if (lies or {}).get(it, True)}
    strikes = _strikes(record, roster, active - missed, false_inputs, lies, as_before)
    struck = sorted(set(record.caught).intersection(roster.attackers).union(*strikes))
    suspicion, met = notes.suspicion(record), set(struck)
    if not as_before and "all_strikes_met" not in roster.spec.flaws:
        met = {
            it for it in met & admitted if it in false_inputs or _trains_on_poison(roster, record.step, it)
        }
    flagged = None if not suspicion or suspicion.flagged is None else suspicion.workers[suspicion.flagged]
    return StepMeasures(
        loss=_honest_loss(notes),
        distance=deviation.distance if parts else None,
        bound=deviation.bound if parts else None,
        attacker_weight=add_in_order(weights) / slices if weights else None,
        struck=struck,
        tables=[index for index, workers in enumerate(strikes) if workers],
        not_delivered=bool(missed) or _lacked_company(notes, record, roster, lies or {}),
        misseen=_misseen(notes, record, roster, active),
        detection=detection_of(suspicion, roster.poisoned | met if suspicion else ()),
        attackers_flagged=None if flagged is None else sorted(set(flagged.tolist()) - roster.honest),
        unmet=sorted(set(struck) - met),
    )


def _trains_on_poison(roster: Roster, step: int, worker: int) -> bool:
    return any(each.poisons for each in roster.plan(step).striking(worker)) and roster.reads_poison(
        step, worker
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


def _lacked_company(notes: Notes, record: Record, roster: Roster, lies: dict[int, bool]) -> bool:
    """Whether somebody sent its true input because it saw only its own draft."""
    return any(
        len(crafting.coalition.members.intersection(seen.workers)) == 1
        for crafting in roster.plan(record.step).craftings
        if crafting.declines_alone
        for worker in crafting.senders
        if lies.get(worker) is False and (seen := notes.sights(worker)[0])
    )


def _strikes(
    record: Record,
    roster: Roster,
    active: set[int],
    false_inputs: set[int],
    lies: dict[int, bool] | None,
    as_before: bool,
) -> list[set[int]]:
    """For each table, the scheduled strikers who had the occasion and took it.

    An attack on an input has struck only if that differs from the honest one, and by that attack's doing.
    """
    plan, targets = roster.plan(record.step), dict(record.draw.peers)
    assumes = "assumed_strikes" in roster.spec.flaws

    def has_struck(coalition: Coalition, worker: int) -> bool:
        attack, target, writer = coalition.attack, targets.get(worker), plan.deciding(worker, "input")
        if type(attack) is BadOwner and not as_before:  # one that is not caught was late or away
            return worker in record.caught
        if coalition.guard and coalition.is_idle and not as_before:
            return False
        if coalition.poisons and not assumes:
            is_read = worker not in false_inputs or _reads_data(writer)
            if is_read and roster.reads_poison(record.step, worker):
                return True
            if not (attack.overrides("speak") or any(map(attack.touches, get_args(Kind)))):
                return False
        if lies is not None and _decides_for_itself(coalition):
            # A false accusation or slice is always caught. A false input passes a peer only by its lie.
            covered_up = target in false_inputs and target not in record.caught
            return (
                (lies.get(worker, attack.withholds()) and writer is coalition)
                or (covered_up and plan.deciding(worker, "audit") is coalition)
                or (worker in record.caught and (writer is coalition or _lies_on_duty(attack)))
            )
        only_writes = attack.touches("input") and not (attack.overrides("speak") or _lies_on_duty(attack))
        if only_writes and not assumes and not (writer is coalition and worker in false_inputs):
            return False
        return attack.had_occasion(audited=target is not None, false_target=target in false_inputs)

    return [
        {worker for worker in strikers & active if has_struck(coalition, worker)}
        for coalition, strikers in plan.strikers.items()
    ]


def _lies_on_duty(attack: Attack) -> bool:
    return attack.touches("audit") or attack.touches("slice")


def _reads_data(writer: Coalition | None) -> bool:
    """Whether a false input by this table may rest on its worker's own examples."""
    if writer is None or (writer.guard and has_own_input(writer.guard)):
        return True
    if isinstance(attack := writer.attack, CraftedAttack):
        return attack.sees == "coalition"
    return not isinstance(attack, Gaussian | NotFinite | Rush)


def _decides_for_itself(coalition: Coalition) -> bool:
    """Whether it is a plug-in whose strikes show in its statements."""
    attack = coalition.attack
    has_own_word = type(attack).had_occasion is not Attack.had_occasion
    return bool(coalition.guard) and not has_own_word and any(map(attack.touches, get_args(Kind)))
