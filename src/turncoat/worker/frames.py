"""What a host and its workers and referees say to each other, one frame a packet.

Each request has a number and a claim: the statement to sign, with only its result left open. The
host rebuilds the statement from its own copy, so an answer can be about nothing else.
"""

import math
import struct
from collections.abc import Sequence
from typing import TypeVar, get_args

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.kernels._switchboard import pack_answer
from turncoat.kernels.combine import Addition
from turncoat.protocol.statements import Hash, Signature, Statement
from turncoat.spec.layout import Bytes
from turncoat.spec.schema import Spec
from turncoat.system.failures import Blame, Failure
from turncoat.system.packets import PACKET_BYTES
from turncoat.worker.arena import Arena, ArenaView, Ref

T = TypeVar("T")

MAX_ERROR_CHARS = 900  # the end of a traceback; even four bytes a character fit in a frame
MAX_ORDER_BYTES = PACKET_BYTES
MOST_IN_FRAME = 256  # items of a list whose length follows the spec, each of under 64 bytes
_FAILURE, _BLAMES = struct.Struct("=hB29s"), get_args(Blame)  # in the place of a result


class ForkServerSetup(Struct):
    """What the fork server is told. The spec has neither the seed nor the attacks."""

    spec: Spec
    size: int
    bundle: str
    arithmetic: int
    probe: bytes
    arena: int  # file descriptors
    outboxes: int
    bulletin: Ref
    plugins: list[str] = []  # as `Lab.plugins` gives them
    probes: dict[str, bytes] = {}
    cores: int = 1
    spared: list[int] = []  # processors, which are left to the host if inputs are quick to compute


class FirstFrame(Struct, array_like=True):
    """A process's first frame from its host."""

    worker: int | None  # None for a referee
    key: bytes
    script: bytes
    log: str


class Listed(Struct, frozen=True):
    """A list that is too long for a frame, and lies encoded in the arena."""

    ref: Ref


def for_frame(arena: Arena, items: tuple[T, ...]) -> tuple[tuple[T, ...] | Listed, Bytes | None]:
    """What a request says for these items, and the block that it must hold for that."""
    if len(items) <= MOST_IN_FRAME:
        return items, None
    block = arena.share(np.frombuffer(encode(items), np.uint8))
    return Listed(arena.ref(block)), block


def items_of(arena: ArenaView, said: Sequence[T] | Listed, kind: type[list[T]]) -> Sequence[T]:
    return msgspec.msgpack.decode(arena.array(said.ref).data, type=kind) if isinstance(said, Listed) else said


class PiecesWork(Struct, tag=True, array_like=True):
    """All that is needed to run the defense on any of some slices. Arrays lead with the slice."""

    first_slice: int
    start: Ref
    workers: Ref
    scales: Ref
    matrix: Ref  # the pieces as (row, slice, width or more), or whole inputs as (row, bytes)
    rows: Ref  # of the matrix, for each of the workers
    plans: tuple[Ref, ...] | Listed  # what the hosts agreed on over the whole vector


class SumsWork(Struct, tag=True, array_like=True):
    """Every machine's partial sums for a host's slices, for each iteration of the defense."""

    first_slice: int
    additions: list[Addition]


Work = PiecesWork | SumsWork


class Numbered(Struct, tag=True, array_like=True, gc=False):
    number: int
    claim: Statement


class InputRequest(Numbered):
    state: Ref
    momentum: int | None  # its slot in the arena
    patience_s: float
    crafted: tuple[tuple[int, Hash], ...] | Listed = ()  # the slot and the digest of each
    draft: bool = False


class AuditRequest(Numbered):
    """The claim's result is what its subject committed to."""

    model: Ref
    momentum: int | None


class SliceRequest(Numbered):
    """Given the hashes of `results` from that slice on, a referee says how many in a row are right."""

    work: Work
    results: Ref | None = None


Request = InputRequest | AuditRequest | SliceRequest
# A number is a roll call: it wants an empty answer once all that came before is done. 0 wants nothing.
Order = Request | int


class Answer(Struct, gc=False):
    """What a process has said, and what its host's switchboard has found."""

    number: int
    result: Hash
    signature: Signature
    loss: float = 0.0
    finite: bool = True  # believed only from a referee
    error: str = ""
    is_authentic: bool = False  # it has no error, and its signature fits the claim that was asked
    norm: float = math.nan  # of its input's copy, if that is sound and has the signed hash

    @property
    def failure(self) -> Failure:
        """Of one with an `error`. Any bytes make one, since a worker may lie."""
        number, blame, kind = _FAILURE.unpack(self.result)
        name = kind.rstrip(b"\0").decode(errors="replace")
        return Failure(self.error, name, _BLAMES[blame % len(_BLAMES)], number)


encode = msgspec.msgpack.Encoder().encode
decode_order = msgspec.msgpack.Decoder(Order).decode


def encode_failure(number: int, failure: Failure) -> bytes:
    head = _FAILURE.pack(failure.errno, _BLAMES.index(failure.blame), failure.kind.encode())
    return encode_answer(number, head, error=failure.text)


def encode_answer(
    number: int,
    result: bytes = b"",
    signature: bytes = b"",
    loss: float = 0.0,
    finite: bool = True,
    error: str = "",
) -> bytes:
    text = error[-MAX_ERROR_CHARS:].encode(errors="replace") if error else b""
    return pack_answer(number, bytes(result), bytes(signature), loss, finite, text)
