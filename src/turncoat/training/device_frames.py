"""What a task and its device processes say to each other."""

import mmap
from typing import Any, Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError
from turncoat.system.failures import Failure

FIELD = "compute.device"
AUDITS, INPUTS, ONE_SCORE = b"a", b"i", b"s"  # what a new connection is for
PIDS = b"devices"  # begins the frame that lists the device processes
BOARD_BYTES, COUNTS_BYTES = 4096, 24

Wanted = Literal["logits", "gradient", "digest", "input"]


def refusal(reason: str) -> SpecError:
    return SpecError(FIELD, reason)


class Setup(Struct):
    """What the supervisor is told. The numbers are file descriptors."""

    folder: bytes
    digests: dict[str, bytes] | None
    door: int
    board: int
    files: list[int]
    listener: int | None


class Array(Struct, array_like=True, gc=False):
    """Its bytes come along, or lie in one of the shared files."""

    dtype: str
    shape: tuple[int, ...]
    data: memoryview
    file: int | None = None
    offset: int = 0

    @classmethod
    def carrying(cls, array: NDArray[Any]) -> "Array":
        return cls(array.dtype.str, array.shape, np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)

    def carried(self) -> NDArray[Any]:
        return np.frombuffer(self.data, self.dtype).reshape(self.shape)


class Ask(Struct, array_like=True, gc=False):
    wants: Wanted
    model: Array | None  # None: that of this connection's last request for logits
    edition: int  # of a shared model: equal ones at one place have equal bytes. 0 if that is not known
    x: Array
    y: Array | None = None
    seed: bytes = b""  # of the global generators
    rounding: bytes = b""
    momentum: Array | None = None
    out: Array | None = None  # None: the input comes with the answer


class Told(Struct, array_like=True, gc=False):
    failure: Failure | None = None
    loss: float = 0.0
    digest: bytes = b""
    norm: float = 0.0  # of an 8-bit input
    arrays: list[Array] = []  # logits, or a gradient and the running statistics, or an input or its scales


class Board:
    """A shared page on which clients read why device processes end."""

    def __init__(self, file: int) -> None:
        self._page = mmap.mmap(file, BOARD_BYTES)
        self._counts = memoryview(self._page)[:COUNTS_BYTES].cast("q")

    @property
    def has_served(self) -> bool:
        return bool(self._counts[0])

    @property
    def crashes(self) -> int:
        return self._counts[1]

    @property
    def shortages(self) -> int:
        """How many have ended for want of memory."""
        return self._counts[2]

    @property
    def cause(self) -> str:
        return self._page[COUNTS_BYTES:].partition(b"\0")[0].decode(errors="replace")

    def on_served(self) -> None:
        self._counts[0] = 1

    def on_end(self, cause: str, is_crash: bool) -> None:
        text = cause.encode(errors="replace")[: BOARD_BYTES - COUNTS_BYTES - 1] + b"\0"
        self._page[COUNTS_BYTES : COUNTS_BYTES + len(text)] = text
        self._counts[1 if is_crash else 2] += 1
