"""What a host and its workers and referees say to each other, one frame a packet.

Each request has a number and a claim: the statement to sign, with only its result left open. The
host rebuilds the statement from its own copy, so an answer can be about nothing else.
"""

import os
import socket
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from turncoat.kernels.combine import Addition
from turncoat.protocol.statements import Hash, Signature, Statement
from turncoat.spec.schema import Spec
from turncoat.worker.adoptions import Adoption
from turncoat.worker.arena import Ref

MAX_ANSWER_BYTES = 4096
MAX_ERROR_CHARS = 900  # the end of a traceback; even four bytes a character fit in a frame
MAX_ORDER_BYTES = 1 << 17


class Plan(Struct):
    """What the fork server is told. The spec has neither the seed nor the attacks."""

    spec: Spec
    size: int
    bundle: str
    arithmetic: int
    probe: bytes
    arena: int  # file descriptors
    outboxes: int
    plugins: list[str] = []  # as `Lab.plugins` gives them


class Start(Struct, array_like=True):
    """A process's first frame from its host."""

    worker: int | None  # None for a referee
    key: bytes
    script: bytes
    log: str


class PiecesWork(Struct, tag=True, array_like=True):
    """All that is needed to run the defense on any of some slices. Arrays lead with the slice."""

    first_slice: int
    start: Ref
    workers: Ref
    scales: Ref
    matrix: Ref  # the pieces: (row, slice, width)
    rows: Ref  # of the matrix, for each of the workers
    plans: list[Ref]  # what the hosts agreed on over the whole vector


class SumsWork(Struct, tag=True, array_like=True):
    """Every machine's partial sums for a host's slices, for each iteration of the defense."""

    first_slice: int
    additions: list[Addition]


Work = PiecesWork | SumsWork


class Numbered(Struct, tag=True, array_like=True):
    number: int
    claim: Statement


class InputRequest(Numbered):
    state: Ref
    parent: Ref | None
    patience_s: float
    crafted: list[tuple[Ref, Hash]] = []  # each with its digest
    draft: bool = False


class AuditRequest(Numbered):
    """The claim's result is what its subject committed to."""

    model: Ref
    parent: Ref | None


class SliceRequest(Numbered):
    work: Work


Request = InputRequest | AuditRequest | SliceRequest


class Order(Struct, array_like=True):
    adoptions: list[Adoption]
    requests: Sequence[Request]
    roll_call: int = 0  # if any, the number of an empty answer to give once all that came before is done


class Answer(Struct, array_like=True, gc=False):
    number: int
    result: Hash
    signature: Signature
    loss: float = 0.0
    finite: bool = True  # believed only from a referee
    error: Annotated[str, Meta(max_length=MAX_ERROR_CHARS)] = ""


encode = msgspec.msgpack.Encoder().encode
decode_order = msgspec.msgpack.Decoder(Order).decode
_answers = msgspec.msgpack.Decoder(Answer)


def send_whole(sock: socket.socket, frame: bytes) -> None:
    """For a frame that holds a spec. One that no packet has room for goes in a file."""
    if len(frame) <= MAX_ORDER_BYTES:
        sock.send(frame)
        return
    with os.fdopen(os.memfd_create("turncoat-frame"), "wb") as file:
        file.write(frame)
        file.flush()
        socket.send_fds(sock, [b"f"], [file.fileno()])


def receive_whole(sock: socket.socket) -> bytes:
    frame, descriptors, _, _ = socket.recv_fds(sock, MAX_ORDER_BYTES, 1)
    if not descriptors:
        return frame
    with os.fdopen(descriptors[0], "rb") as file:
        file.seek(0)
        return file.read()


def decode_answer(frame: bytes) -> Answer | None:
    """Parse bytes from a worker, who may send anything."""
    try:
        return _answers.decode(frame) if len(frame) <= MAX_ANSWER_BYTES else None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
