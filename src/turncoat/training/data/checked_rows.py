"""Training data that is too large to hold, and so is read from a disk that may rot while a run goes on.

Each block is hashed as the file is loaded and checked, and again whenever it is read.
A process that meets a changed block must give no answer, not even an error, since that could end the run.
So it ends, and so does the process that loaded the data. A host then starts again, on a mended bundle.
"""

import io
import logging
import math
import os
import signal
import weakref
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from tokenize import TokenError
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from turncoat.kernels.batches import BatchArrays, ExampleTable
from turncoat.spec.layout import Floats
from turncoat.system.room import free_memory_bytes
from turncoat.training.stored import (
    MAX_HEADER_BYTES,
    Digests,
    Rotten,
    array_path,
    check_digest,
    read_array,
    read_header,
)

log = logging.getLogger(__name__)

HELD_SHARE = 1 / 8  # of the free memory, for one array
BLOCK_BYTES = 16 << 10  # or one row, if that is more


class CheckedRows:
    def __init__(self, folder: Path, name: str, digests: Digests | None) -> None:
        self._path, self._loader = array_path(folder, name), os.getpid()
        try:
            self._file = os.open(self._path, os.O_RDONLY)
            weakref.finalize(self, os.close, self._file)
            whole = self._hash_blocks()
        except (OSError, ValueError, SyntaxError, TokenError) as error:  # the others are a rotten header's
            raise Rotten(f"{self._path} cannot be read ({error})") from error
        check_digest(folder, self._path, whole, digests)

    def _hash_blocks(self) -> bytes:
        """Returns the hash of the whole file."""
        header = io.BytesIO(os.pread(self._file, MAX_HEADER_BYTES, 0))
        (self._shape, self._dtype), self._offset = read_header(header), header.tell()
        row_bytes = math.prod(self._shape[1:]) * self._dtype.itemsize
        self._block_rows = max(1, BLOCK_BYTES // row_bytes)
        self._block_bytes = self._block_rows * row_bytes
        whole = blake3(header.getvalue()[: self._offset])
        self._digests = np.empty(-(-len(self) // self._block_rows), np.uint64)
        for block in range(len(self._digests)):
            whole.update(data := self._read(block))
            self._digests[block] = _digest(data)
        return whole.digest()

    def __len__(self) -> int:
        return int(self._shape[0])

    def __getitem__(self, rows: NDArray[np.int64]) -> NDArray[Any]:
        taken = np.empty((len(rows), *self._shape[1:]), self._dtype)
        for place, row in enumerate(rows.tolist()):
            block, within = divmod(row, self._block_rows)
            values = np.frombuffer(self._sound(block), self._dtype)
            taken[place] = values.reshape(-1, *self._shape[1:])[within]
        return taken

    def _read(self, block: int) -> bytes:
        return os.pread(self._file, self._block_bytes, self._offset + block * self._block_bytes)

    def _sound(self, block: int) -> bytes:
        with suppress(OSError):
            if _digest(data := self._read(block)) == int(self._digests[block]):
                return data
        log.error("%s has changed or cannot be read, so the process that loaded it ends", self._path)
        try:
            os.kill(self._loader, signal.SIGKILL)
        finally:
            os._exit(1)


class Viewed:
    """What a function makes of some of those rows."""

    def __init__(self, rows: CheckedRows, view: Callable[[NDArray[Any]], NDArray[Any]]) -> None:
        self._rows, self._view = rows, view

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, rows: NDArray[np.int64]) -> NDArray[Any]:
        return self._view(self._rows[rows])


Rows = NDArray[Any] | CheckedRows | Viewed


def _digest(data: bytes) -> int:
    return int.from_bytes(blake3(data).digest(8))


def lasting_rows(folder: Path, name: str, digests: Digests | None) -> Rows:
    path = array_path(folder, name)
    is_large = path.is_file() and path.stat().st_size > HELD_SHARE * free_memory_bytes()
    return (CheckedRows if is_large else read_array)(folder, name, digests)


class GatheringTable:
    """Draws the same batches as a `ExampleTable`, from a copy of just their rows."""

    def __init__(self, x: Rows, y: Rows, order: Rows | None, scaling: tuple[Floats, Floats] | None) -> None:
        self._x, self._y, self._order, self._scaling = x, y, order, scaling
        self.room = self._of_rows(np.empty(0, np.int64)).room

    def draw(self, first: int, count: int, words: bytes, room: BatchArrays) -> None:
        places = first + np.frombuffer(words, "<i8") % count
        table = self._of_rows(places if self._order is None else self._order[places])
        table.draw(0, len(places), np.arange(len(places), dtype="<i8").tobytes(), room)

    def _of_rows(self, rows: NDArray[np.int64]) -> ExampleTable:
        return ExampleTable(self._x[rows], self._y[rows], None, self._scaling)


def make_table(
    x: Rows, y: Rows, order: Rows | None, scaling: tuple[Floats, Floats] | None
) -> ExampleTable | GatheringTable:
    if isinstance(x, np.ndarray) and isinstance(y, np.ndarray) and isinstance(order, np.ndarray | None):
        return ExampleTable(x, y, order, scaling)
    return GatheringTable(x, y, order, scaling)
