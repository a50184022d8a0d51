"""The record of a step, and the state that the chain of records adds up to."""

import struct
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Any, Literal, TypeVar

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from turncoat.kernels.examine import hash_rows
from turncoat.protocol.entries import Entries, Entry, EntryTable, contents_of
from turncoat.protocol.manifest import FORMAT, FormatError, Manifest
from turncoat.protocol.momenta import Momenta, momenta_after
from turncoat.protocol.statements import NOTHING, Hash, Signed, Statement
from turncoat.spec.layout import Floats
from turncoat.spec.memory import fixed_rows, logged
from turncoat.spec.schema import Spec
from turncoat.spec.seeds import derive

OWNED = struct.Struct("<HH64s")  # an owner, its slice, and its signature on the true result
COPY_PERIOD = 50  # steps in which every momentum is copied to another machine once; see journal/parents.md
MAX_KEPT_PERIODS = 16

T = TypeVar("T")
Reason = Literal["false_input", "false_accusation", "cover_up", "false_slice"]


def quorum(workers: int) -> int:
    """How many inputs a seal needs."""
    return 2 * workers // 3 + 1


def stores_inputs(spec: Spec, step: int) -> bool:
    """Whether this step is a momentum checkpoint, so that every worker's momentum after it is stored.

    No replay starts from the last step, so that is one only in a run that stores every input.
    """
    every = spec.storage.inputs_every
    return every == 1 or (step % every == 0 and step != spec.steps)


def last_momentum_checkpoint(spec: Spec, step: int) -> int:
    """The latest momentum checkpoint before this step, or 0."""
    return step - 1 - (step - 1) % spec.storage.inputs_every


def kept_from(step: int, replay_from: int) -> int:
    """How far back a record's `replay_from` is honoured. Longer replays begin at a momentum checkpoint."""
    return max(replay_from, step - MAX_KEPT_PERIODS * COPY_PERIOD)


def stores_snapshot(spec: Spec, step: int) -> bool:
    storage = spec.storage
    periodic = step % storage.snapshot_every == 0 or step % storage.keep_every == 0
    return periodic or step == spec.steps or stores_inputs(spec, step)


class Draw(Struct, frozen=True, array_like=True):
    seed: Hash  # reveals this draw and no other
    peers: list[tuple[int, int]]  # auditor, and the worker whom it audits
    spot: list[int]
    outliers: list[int]  # audited because their norm is far above the median


class Conviction(Struct, frozen=True, array_like=True):
    """A signed statement, and what two referees, or a host and a referee, got instead."""

    reason: Reason
    signed: Signed
    truth: Hash
    seal: list[Entry] = []  # for a false slice, the seal it was about, unless that is the record's

    @property
    def worker(self) -> int:
        return self.signed.statement.signer


def with_each_seal_once(convictions: Iterable[Conviction]) -> list[Conviction]:
    """For a message or a record. Thousands may be about one seal of thousands."""
    given, once = set[bytes](), []
    for each in convictions:
        once.append(replace(each, seal=[]) if each.seal and each.signed.statement.given in given else each)
        given.update([each.signed.statement.given] if each.seal else ())
    return once


def with_their_seals(convictions: Iterable[Conviction]) -> list[Conviction]:
    seals, whole = dict[bytes, list[Entry]](), []
    for each in convictions:
        if each.seal:
            seals.setdefault(each.signed.statement.given, each.seal)
        seal = each.seal or seals.get(each.signed.statement.given)
        whole.append(replace(each, seal=seal) if seal and each.reason == "false_slice" else each)
    return whole


class Outcome(Struct, frozen=True, array_like=True):
    """The hashes of a state's rows."""

    aggregate: Hash  # with any memory behind it, as the step logs it
    model: Hash
    optimizer: Hash


def outcome_of(state: Floats) -> Outcome:
    parts = np.frombuffer(logged(state), np.uint8), state[1], fixed_rows(state)[2:]
    return Outcome(*(hash_rows(part[None])[0] if part.size else NOTHING for part in parts))


class Tally(Struct, frozen=True, array_like=True):
    """How much of a step's checking was done by workers rather than by a stand-in."""

    slices_by_owners: int
    audits_by_peers: int


def pack_owned(confirmations: Iterable[Signed]) -> bytes:
    return b"".join(
        OWNED.pack(each.statement.signer, each.statement.subject, each.signature) for each in confirmations
    )


class Record(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: int = FORMAT
    step: int
    previous: Hash  # of the record before, or of the manifest
    outcome: Outcome
    snapshot: Hash  # NOTHING at a step without one
    lab: Hash
    entries: list[Entry]  # the admitted inputs, by ascending worker
    left_out: list[int]  # workers drawn, and not expelled before this step, whose input was not admitted
    draw: Draw
    escalated: bool
    assumed: int  # attackers that the defense assumed
    convictions: list[Conviction]  # first convictions only
    caught: list[int]  # everyone whose statement was contradicted in this step
    tally: Tally
    stored_inputs: list[
        Hash
    ] = []  # digests of momenta, of this step or of a momentum checkpoint, stored with it
    replay_from: int | None = (
        None  # the oldest state that the replay of a lost momentum may need; 0 if unknown
    )
    owned: bytes = b""  # the owners' signatures, as `OWNED`. Records from before 0.4.0 have none

    @property
    def drawn(self) -> list[int]:
        """The workers who were asked for an input."""
        return sorted([*(entry.worker for entry in self.entries), *self.left_out])

    def confirmations(self, basis: bytes, truths: Sequence[bytes]) -> Iterator[Signed]:
        """What the owners signed, given the basis before this step and the hash of each slice."""
        contents = contents_of(self.entries)
        for owner, index, signature in OWNED.iter_unpack(self.owned):
            yield Signed(
                Statement("slice", owner, self.step, basis, index, contents, truths[index]), signature
            )


class ChainState(Struct, frozen=True, kw_only=True):
    """What the chain says after a step, apart from the state's bytes."""

    step: int
    basis: Hash  # what the next step's statements refer to
    momenta: Momenta = msgspec.field(name="parents")  # each worker's latest admitted input, or NOTHING
    convicted: list[int]

    @classmethod
    def initial(cls, manifest: Manifest, genesis: bytes) -> "ChainState":
        return cls(step=0, basis=genesis, momenta=[NOTHING] * manifest.spec.workers, convicted=[])

    def after(
        self,
        entries: Entries,
        outcome: Outcome,
        convicted: Sequence[int] = (),
        contents: bytes = b"",
    ) -> "ChainState":
        """The state after the next step. The entries' `contents` need be given only to save time.

        The basis leaves out convictions, so the step after can start while audits are still running.
        """
        momenta = momenta_after(self.momenta, EntryTable.of(entries))
        contents = contents or contents_of(entries)
        basis = derive(self.basis, contents, outcome.aggregate, outcome.model, outcome.optimizer)
        return ChainState(
            step=self.step + 1, basis=basis, momenta=momenta, convicted=self.convicted_with(convicted)
        )

    def convicted_with(self, more: Collection[int]) -> list[int]:
        return sorted({*self.convicted, *more}) if more else self.convicted

    def after_record(self, record: Record) -> "ChainState":
        return self.after(record.entries, record.outcome, [c.worker for c in record.convictions])

    def expelled(self, spec: Spec) -> set[int]:
        return set(self.convicted) if spec.audit.expel else set()

    def momentum(self, spec: Spec, worker: int, reset: bool = False) -> bytes:
        """The digest of the momentum that a worker's next input builds on."""
        return NOTHING if reset or not spec.has_momentum else self.momenta[worker]

    def commitment(self, spec: Spec, entry: Entry) -> Signed:
        """The signed statement behind an entry of the next step."""
        worker, momentum = entry.worker, self.momentum(spec, entry.worker, entry.reset)
        statement = Statement("input", worker, self.step + 1, self.basis, worker, momentum, entry.digest)
        return Signed(statement, entry.signature)


def _decode(data: bytes | memoryview, kind: type[T], what: str) -> T:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"not a {what}: {error}") from error


def encode_record(record: Record) -> bytes:
    """A leader's has a table for its entries."""
    entries: Any = record.entries
    entries = msgspec.Raw(entries.encoded()) if isinstance(entries, EntryTable) else entries
    convictions = with_each_seal_once(record.convictions)
    return msgspec.msgpack.encode(replace(record, entries=entries, convictions=convictions))


def decode_record(data: bytes) -> Record:
    record = _decode(data, Record, "record")
    if record.format != FORMAT:
        raise FormatError(f"the record has format {record.format}, and this release reads format {FORMAT}")
    return replace(record, convictions=with_their_seals(record.convictions))


def encode_lab(notes: Sequence[bytes]) -> bytes:
    """The lab's file: the hosts' notes, which the protocol carries but never reads."""
    return msgspec.msgpack.encode(notes)


def decode_lab(data: bytes) -> list[bytes]:
    return _decode(data, list[bytes], "lab file")


_BIN_FORMS = (
    (b"\xc4", 1),
    (b"\xc5", 2),
    (b"\xc6", 4),
)  # MessagePack's codes, and their lengths' bytes
MOST_IN_BIN = (1 << 32) - 1  # bytes
_ARRAY_16 = b"\xdc"


class _Snapshot(Struct, array_like=True):
    chain_state: ChainState
    rows: int
    state: memoryview | list[memoryview]  # a list only if one `bin` cannot hold it


def snapshot_parts(chain_state: ChainState, state: Floats) -> tuple[bytes | memoryview, ...]:
    """A snapshot's heads, and the state itself. To copy a large one would hold the GIL for seconds."""
    chain_state = replace(chain_state, momenta=list(chain_state.momenta))
    head = msgspec.msgpack.encode(_Snapshot(chain_state, len(state), memoryview(b"")))[
        :-2
    ]  # less the empty bin
    if len(data := state.data.cast("B")) <= MOST_IN_BIN:
        return head + _bin_head(data), data
    size = (MOST_IN_BIN + 1) // 2
    bins = [data[at : at + size] for at in range(0, len(data), size)]
    head += _ARRAY_16 + len(bins).to_bytes(2, "big")
    return head, *(part for each in bins for part in (_bin_head(each), each))


def _bin_head(data: memoryview) -> bytes:
    code, width = next(form for form in _BIN_FORMS if len(data) < 256 ** form[1])
    return code + len(data).to_bytes(width, "big")


def encode_snapshot(chain_state: ChainState, state: Floats) -> bytes:
    return b"".join(snapshot_parts(chain_state, state))


def decode_snapshot(data: bytes | memoryview) -> tuple[ChainState, Floats]:
    snapshot = _decode(data, _Snapshot, "snapshot")
    bins = snapshot.state if isinstance(snapshot.state, list) else [snapshot.state]
    if snapshot.rows < 2 or not bins or sum(map(len, bins)) % (4 * snapshot.rows):
        raise FormatError("not a snapshot: its state is not whole rows of float32")
    joined = np.concatenate([np.frombuffer(each, np.uint8) for each in bins])
    return snapshot.chain_state, joined.view(np.float32).reshape(snapshot.rows, -1)
