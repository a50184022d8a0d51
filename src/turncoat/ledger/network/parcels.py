"""The only way by which packed values cross between machines.

A parcel is a checksum of some rows as they were before packing, and then the packed rows. They count only if
they have that checksum again as unpacked. So no mistake in between, at either end, can yield other values.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np

from turncoat.kernels.packing import Array, Like, pack_rows, unpack_rows
from turncoat.kernels.parallel import parallel
from turncoat.kernels.sums import checksums
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes

__all__ = ["Like", "Load", "Spoilt", "checksum_of", "pack_parcels", "unpack_parcels"]

CHECKSUM_BYTES = 8
BLOCK_BYTES, FEW_BYTES = 1 << 13, 1 << 16

Load = tuple[Array, Like | None]  # (rows, width) values, and what both ends have that is like them


class Spoilt(ValueError):
    """What has arrived is not what was sent."""


def checksum_of(arrays: Iterable[Array]) -> bytes:
    """Of their bytes, as cut into these arrays. Large ones are first summed by blocks, which is quicker."""
    parts = [np.ascontiguousarray(array).reshape(-1).view(np.uint8) for array in arrays]
    runs = parallel(lambda a, b: list(map(_shortened, parts[a:b])), len(parts), sum(map(len, parts)) // 4)
    return hash_of(*(part for run in runs for part in run))[:CHECKSUM_BYTES]


def pack_parcels(loads: Sequence[Load], borders: Sequence[int]) -> list[list[Bytes]]:
    """The parts of a parcel for the rows between each two borders, of every load in turn."""
    rows, ends = slice(borders[0], borders[-1]), np.subtract(borders, borders[0])
    heads = [np.frombuffer(_checksum_at(loads, range(*cut)), np.uint8) for cut in pairwise(borders)]
    packed = [pack_rows(values[rows], like and Like(like.values, like.rows[rows])) for values, like in loads]
    bodies = [np.split(data, offsets[ends[1:-1]]) for data, offsets in packed]
    return [list(parts) for parts in zip(heads, *bodies, strict=True)]


def unpack_parcels(parcels: Sequence[Bytes], places: Sequence[range], loads: Sequence[Load]) -> None:
    """Fill the loads' rows at each parcel's place, or raise `Spoilt`."""
    try:
        unpack_rows([parcel[CHECKSUM_BYTES:] for parcel in parcels], places, loads)
    except ValueError as error:
        raise Spoilt(str(error)) from error
    for parcel, place in zip(parcels, places, strict=True):
        if parcel[:CHECKSUM_BYTES].tobytes() != _checksum_at(loads, place):
            raise Spoilt("the unpacked values fail their checksum")


def _checksum_at(loads: Sequence[Load], place: range) -> bytes:
    return checksum_of(values[place.start : place.stop] for values, _ in loads)


def _shortened(data: Bytes) -> Bytes:
    if len(data) < FEW_BYTES:
        return data
    blocks, rest = np.split(data, [len(data) - len(data) % BLOCK_BYTES])
    words = np.require(blocks.reshape(-1, BLOCK_BYTES).view(np.int32), requirements="A")
    return np.concatenate((checksums(words).view(np.uint8), rest))
