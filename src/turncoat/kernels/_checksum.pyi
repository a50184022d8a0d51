from collections.abc import Sequence
from typing import Any

def checksum_of(parts: Sequence[Any], /) -> int:
    """Of the bytes of contiguous buffers, however they are cut into those. It has 64 bits."""

def use_threads(spread_address: int, /) -> None:
    """For large ones: `spread` of c/threads.h."""
