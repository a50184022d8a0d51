"""The only way by which packed values cross between machines.

A parcel is a checksum of some rows as they were before packing, and then the packed rows. They count only if
they have that checksum again as unpacked. So no mistake in between, at either end, can yield other values.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, pairwise, repeat

import numpy as np

from turncoat.kernels.packing import Array, Like, pack_rows, unpack_rows
from turncoat.kernels.parallel import parallel
from turncoat.kernels.sums import Checksums, checksums
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes

__all__ = ["Like", "Load", "Spoilt", "checksum_of", "pack_parcels", "unpack_parcels"]

CHECKSUM_BYTES = 8
BLOCK_BYTES, FEW_BYTES = 1 << 13, 1 << 19
MOST_ROW_WORDS = 1 << 14  # a longer row is summed by blocks, since each word of one needs a key

# (rows, width) or (rows, sets, width) values, and what both ends have that is like their first sets
Load = tuple[Array, Like | None]


class Spoilt(ValueError):
    """What has arrived is not what was sent."""


def checksum_of(arrays: Iterable[Array]) -> bytes:
    """Of their bytes, as cut into these arrays. Large ones are first summed by blocks, which is quicker."""
    parts = [np.ascontiguousarray(array).reshape(-1).view(np.uint8) for array in arrays]
    if (size := sum(map(len, parts))) >= FEW_BYTES:
        runs = parallel(lambda a, b: list(map(_shortened, parts[a:b])), len(parts), size // 4)
        parts = [part for run in runs for part in run]
    return hash_of(*parts)[:CHECKSUM_BYTES]


def pack_parcels(loads: Sequence[Load], borders: Sequence[int]) -> list[list[Bytes]]:
    """The parts of a parcel for the rows between each two borders, of every load in turn."""
    rows, ends = slice(borders[0], borders[-1]), np.subtract(borders, borders[0])
    parcels = [[np.frombuffer(head, np.uint8)] for head in _checksums_between(loads, borders)]
    for values, like in _sets_of(loads):
        data, offsets = pack_rows(values[rows], like and Like(like.values, like.rows[rows]))
        for parts, (first, end) in zip(parcels, pairwise(offsets[ends].tolist()), strict=True):
            parts.append(data[first:end])
    return parcels


def unpack_parcels(parcels: Sequence[Bytes], places: Sequence[range], loads: Sequence[Load]) -> None:
    """Fill the loads' rows at each parcel's place, or raise `Spoilt`."""
    try:
        unpack_rows([parcel[CHECKSUM_BYTES:] for parcel in parcels], places, list(_sets_of(loads)))
    except ValueError as error:
        raise Spoilt(str(error)) from error
    heads = sorted(
        (place.start, place.stop, parcel[:CHECKSUM_BYTES].tobytes())
        for parcel, place in zip(parcels, places, strict=True)
    )
    runs: list[list[int]] = []  # the borders of neighbours, which one pass serves
    for start, stop, _ in heads:
        if not runs or runs[-1][-1] != start:
            runs.append([start])
        runs[-1].append(stop)
    if [each for run in runs for each in _checksums_between(loads, run)] != [head for *_, head in heads]:
        raise Spoilt("the unpacked values fail their checksum")


def _sets_of(loads: Sequence[Load]) -> Iterator[Load]:
    """As (rows, width) values."""
    for values, like in loads:
        alike = [Like(each, like.rows) for each in _sets_in(like.values)] if like else []
        yield from zip(_sets_in(values), chain(alike, repeat(None)), strict=False)


def _sets_in(values: Array) -> list[Array]:
    return [values] if values.ndim == 2 else list(values.swapaxes(0, 1))


def _checksums_between(loads: Sequence[Load], borders: Sequence[int]) -> list[bytes]:
    sums = [_row_sums(values[borders[0] : borders[-1]]) for values, _ in loads]
    cuts = pairwise(border - borders[0] for border in borders)
    return [hash_of(*(each[a:b].ravel().view(np.uint8) for each in sums))[:CHECKSUM_BYTES] for a, b in cuts]


def _row_sums(rows: Array) -> Checksums:
    """(rows, blocks)."""
    words = rows.itemsize * math.prod(rows.shape[1:]) // 4
    block = words if 0 < words <= MOST_ROW_WORDS else math.gcd(words, BLOCK_BYTES // 4)
    blocks = np.ascontiguousarray(rows).reshape(-1).view(np.int32).reshape(-1, block)
    return checksums(np.require(blocks, requirements="A")).reshape(len(rows), words // block)


def _shortened(data: Bytes) -> Bytes:
    if len(data) < FEW_BYTES:
        return data
    blocks, rest = np.split(data, [len(data) - len(data) % BLOCK_BYTES])
    words = np.require(blocks.reshape(-1, BLOCK_BYTES).view(np.int32), requirements="A")
    return np.concatenate((checksums(words).view(np.uint8), rest))
