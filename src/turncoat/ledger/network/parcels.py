"""The only way by which packed values cross between machines.

A parcel is a checksum of some rows as they were before packing, and then the packed rows. They count only if
they have that checksum again as unpacked. So no mistake in between, at either end, can yield other values.
"""

from collections.abc import Iterator, Sequence
from itertools import chain, repeat

from turncoat.kernels._checksum import checksum_of, use_threads
from turncoat.kernels.buffers import Making
from turncoat.kernels.packing import Array, Like, pack_rows, unpack_rows
from turncoat.kernels.parallel import SPREAD_ADDRESS
from turncoat.spec.layout import Bytes

__all__ = ["Like", "Load", "Spoilt", "checksum_of", "pack_parcels", "unpack_parcels"]

use_threads(SPREAD_ADDRESS)

# (rows, width) or (rows, sets, width) values, and what both ends have that is like their first sets
Load = tuple[Array, Like | None]


class Spoilt(ValueError):
    """What has arrived is not what was sent."""


def pack_parcels(
    loads: Sequence[Load], borders: Sequence[int], making: Making | None = None, more: int = 0
) -> list[Bytes]:
    """One for all loads' rows between each two borders. The `making` fills those and some `more` first."""
    return pack_rows(list(_sets_of(loads)), borders, making, more)


def unpack_parcels(parcels: Sequence[Bytes], places: Sequence[range], loads: Sequence[Load]) -> None:
    """Fill the loads' rows at each parcel's place, or raise `Spoilt`."""
    try:
        unpack_rows(parcels, places, list(_sets_of(loads)))
    except ValueError as error:
        raise Spoilt(str(error)) from error


def _sets_of(loads: Sequence[Load]) -> Iterator[Load]:
    """As (rows, width) values."""
    for values, like in loads:
        alike = [Like(each, like.rows) for each in _sets_in(like.values)] if like else []
        yield from zip(_sets_in(values), chain(alike, repeat(None)), strict=False)


def _sets_in(values: Array) -> list[Array]:
    return [values] if values.ndim == 2 else list(values.swapaxes(0, 1))
