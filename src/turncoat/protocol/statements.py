"""What a worker signs. Only a signed statement that recomputation contradicts is guilt.

A statement names everything that its result is a function of, so it is true or false by itself,
whatever happens to the attempt in which it was made.
"""

from collections.abc import Sequence
from typing import Annotated, Any, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct
from nacl.bindings import crypto_sign, crypto_sign_open, crypto_sign_seed_keypair
from nacl.exceptions import BadSignatureError

from turncoat.spec.seeds import derive

SIGNATURE_BYTES = 64
Hash = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=SIGNATURE_BYTES, max_length=SIGNATURE_BYTES)]
NOTHING = bytes(32)  # the hash of an absent momentum or snapshot

Kind = Literal["input", "audit", "slice"]


def hash_of(*parts: Any) -> bytes:
    """BLAKE3 of bytes or contiguous arrays, joined."""
    hasher = blake3()
    for part in parts:
        hasher.update(part if isinstance(part, bytes) else memoryview(part).cast("B"))
    return hasher.digest()


class Statement(Struct, frozen=True, array_like=True, gc=False):
    """`signer` says that the function named by the other fields gives bytes whose hash is `result`.

    A commitment has kind "input" and the signer as subject.
    """

    kind: Kind
    signer: int
    step: int
    basis: Hash  # names the run, the history before the step, and the model
    subject: int  # the worker whose input this is about, or the slice
    given: Hash  # the momentum's digest, or for a slice the contents of the seal
    result: Hash


class Signed(Struct, frozen=True, array_like=True, gc=False):
    statement: Statement
    signature: Signature

    def joined(self) -> bytes:
        """As libsodium checks it."""
        return self.signature + msgspec.msgpack.encode(self.statement)


def key_seed(secret: bytes, run: str, worker: int) -> bytes:
    """The private key of one worker. Hosts derive it, so that a worker can restart on any machine."""
    return derive(secret, "worker key", run, worker)


class Signer:
    def __init__(self, seed: bytes) -> None:
        self.public, self._private = crypto_sign_seed_keypair(seed)

    def sign(self, statement: Statement) -> Signed:
        message = msgspec.msgpack.encode(statement)
        return Signed(statement, crypto_sign(message, self._private)[:SIGNATURE_BYTES])


def is_authentic(signed: Signed, public_keys: Sequence[bytes]) -> bool:
    signer = signed.statement.signer
    if not 0 <= signer < len(public_keys):
        return False
    try:
        crypto_sign_open(signed.joined(), public_keys[signer])
    except BadSignatureError:
        return False
    return True
