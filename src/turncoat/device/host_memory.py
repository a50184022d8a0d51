"""Copies between a device and the files that its clients share with it.

A GPU copies by itself, beside its other work, only where memory is pinned. The files are sparse, so they are
pinned a chunk at a time as they are used. One copy must not span two chunks.
"""

import fcntl
import os
from collections.abc import Iterator, Sequence
from ctypes import CDLL, c_size_t, c_void_p
from functools import cache

import torch
from torch import Tensor

from turncoat.training.device_frames import Array
from turncoat.worker.memory import map_shared

CHUNK_BYTES = 32 << 20
READ_ONLY = 8  # CU_MEMHOSTREGISTER_READ_ONLY


class HostMemory:
    def __init__(self, files: Sequence[int], pins: bool) -> None:
        self._is_writable = {file: bool(fcntl.fcntl(file, fcntl.F_GETFL) & os.O_RDWR) for file in files}
        self._files = {
            file: torch.frombuffer(map_shared(file, writable=is_writable), dtype=torch.uint8)
            for file, is_writable in self._is_writable.items()
        }
        self._pins, self._tried = pins, set[tuple[int, int]]()

    def load(self, target: Tensor, array: Array) -> None:
        """This and the next only begin the copy, in the current stream."""
        for there, here in self._pairs(target, array):
            there.copy_(here, non_blocking=True)

    def store(self, source: Tensor, array: Array) -> None:
        for there, here in self._pairs(source, array):
            here.copy_(there, non_blocking=True)

    def _pairs(self, tensor: Tensor, array: Array) -> Iterator[tuple[Tensor, Tensor]]:
        there = tensor.view(torch.uint8)
        if array.file is None:
            yield there, torch.frombuffer(array.data, dtype=torch.uint8)
            return
        memory, first, end = self._files[array.file], array.offset, array.offset + len(there)
        for chunk in range(first - first % CHUNK_BYTES, end, CHUNK_BYTES):
            if self._pins and (array.file, chunk) not in self._tried:
                self._tried.add((array.file, chunk))
                _pin(memory[chunk : chunk + CHUNK_BYTES], self._is_writable[array.file])
            start, stop = max(first, chunk), min(end, chunk + CHUNK_BYTES)
            yield there[start - first : stop - first], memory[start:stop]


def _pin(memory: Tensor, is_writable: bool) -> None:
    """If the driver declines, copies are only slower. The runtime's call would leave an error behind."""
    _driver().cuMemHostRegister_v2(
        c_void_p(memory.data_ptr()), c_size_t(len(memory)), 0 if is_writable else READ_ONLY
    )


@cache
def _driver() -> CDLL:
    return CDLL("libcuda.so.1")
