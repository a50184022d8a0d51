"""The digests of very many workers' momenta as one string, since each step makes them anew on every host."""

from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from turncoat.protocol.entries import DIGEST, HASH_BYTES, EntryTable
from turncoat.protocol.statements import Hash

MOST_LISTED = 1024  # workers. A list is quicker to read


class PackedMomenta(Struct, frozen=True, eq=False):
    """It reads as their list."""

    packed: bytes

    def __len__(self) -> int:
        return len(self.packed) // HASH_BYTES

    def __getitem__(self, worker: int) -> bytes:
        if digest := self.packed[worker * HASH_BYTES : (worker + 1) * HASH_BYTES]:
            return digest
        raise IndexError(worker)

    def __iter__(self) -> Iterator[bytes]:
        listed: list[bytes] = np.frombuffer(self.packed, DIGEST).tolist()
        return iter(listed)

    def __contains__(self, digest: object) -> bool:
        assert isinstance(digest, bytes)
        place = self.packed.find(digest)
        while place > 0 and place % HASH_BYTES:
            place = self.packed.find(digest, place + 1)
        return place >= 0

    def __eq__(self, other: object) -> bool:
        return isinstance(other, PackedMomenta | list) and self.packed == _packed(other)

    def __ne__(self, other: object) -> bool:
        return not self == other


Momenta = list[Hash] | PackedMomenta


def _packed(momenta: Momenta) -> bytes:
    return momenta.packed if isinstance(momenta, PackedMomenta) else b"".join(momenta)


def momenta_after(before: Momenta, sealed: EntryTable) -> Momenta:
    if len(sealed) == len(before):
        return PackedMomenta(sealed.packed_digests) if len(before) > MOST_LISTED else sealed.digests.tolist()
    if len(before) > MOST_LISTED:
        digests = np.frombuffer(_packed(before), DIGEST).copy()
        digests[sealed.workers] = sealed.digests
        return PackedMomenta(digests.tobytes())
    momenta = list(before)
    for worker, digest in zip(sealed.ids, sealed.digests.tolist(), strict=True):
        momenta[worker] = digest
    return momenta
