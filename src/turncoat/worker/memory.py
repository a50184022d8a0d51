"""Shared memory without a name, which the kernel frees when the last process ends.

A step touches each page of every input about once, so with small pages much of its time goes to
walking page tables. Mappings are therefore placed so that the kernel can back them with huge pages.
"""

import ctypes
import mmap
import os
import weakref
from pathlib import Path

from turncoat.spec.layout import aligned
from turncoat.system import linux

HUGE_PAGE_BYTES = 2 << 20
PROT_NONE, MAP_FIXED, MADV_POPULATE_READ, MADV_COLLAPSE = 0, 0x10, 22, 25  # of mmap(2) and madvise(2)
MAP_NORESERVE = 0x4000
MAP_FAILED = ctypes.c_void_p(-1).value

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def shared_file(name: str, size: int) -> int:
    descriptor = linux.memory_file(name, sealable=True)
    os.ftruncate(descriptor, size)
    linux.add_seals(descriptor, linux.SEAL_SHRINK | linux.SEAL_GROW)
    return descriptor


def seal(descriptor: int) -> None:
    """From now on only the writable mappings that exist can change the file, however it is opened."""
    linux.add_seals(descriptor, linux.SEAL_FUTURE_WRITE | linux.SEAL_SEAL)


def map_shared(descriptor: int, *, writable: bool, size: int | None = None, offset: int = 0) -> memoryview:
    """Map a file, or a part of it, for the life of the process, starting at a huge page's border."""
    size = os.fstat(descriptor).st_size if size is None else size
    room = _map(None, size + HUGE_PAGE_BYTES, PROT_NONE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0)
    address = _map(
        aligned(room, HUGE_PAGE_BYTES), size, protection, mmap.MAP_SHARED | MAP_FIXED, descriptor, offset
    )
    memory = memoryview((ctypes.c_ubyte * size).from_address(address)).cast("B")
    return memory if writable else memory.toreadonly()


def shared_zeros(size: int) -> tuple[int, memoryview]:
    """A file of whole huge pages, and its mapping from a border on. Both go with the view."""
    size = aligned(size, HUGE_PAGE_BYTES)
    room = mmap.mmap(-1, size + HUGE_PAGE_BYTES, mmap.MAP_SHARED | MAP_NORESERVE)
    address = ctypes.addressof(ctypes.c_ubyte.from_buffer(room))
    skipped, protection = -address % HUGE_PAGE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE
    weakref.finalize(room, os.close, file := shared_file("turncoat-zeros", size))
    _map(address + skipped, size, protection, mmap.MAP_SHARED | MAP_FIXED, file, 0)
    return file, memoryview(room)[skipped : skipped + size]


def map_over(memory: memoryview, descriptor: int) -> None:
    """Show a file in the place of whole pages of a writable mapping."""
    address, protection = (
        ctypes.addressof(ctypes.c_ubyte.from_buffer(memory)),
        mmap.PROT_READ | mmap.PROT_WRITE,
    )
    _map(address, len(memory), protection, mmap.MAP_SHARED | MAP_FIXED, descriptor, 0)


def ask_for_huge_pages(memory: memoryview) -> None:
    """For whole huge pages of a writable mapping. No byte changes, and Linux is free to decline."""
    if len(memory) >= HUGE_PAGE_BYTES:
        address = ctypes.addressof(ctypes.c_ubyte.from_buffer(memory))
        for offset in range(0, len(memory), HUGE_PAGE_BYTES):  # a range without any page is refused
            _libc.madvise(address + offset, mmap.PAGESIZE, MADV_POPULATE_READ)
        _libc.madvise(address, len(memory), MADV_COLLAPSE)


def gather_own_pages() -> None:
    """Ask for huge pages for this process's heap, since most of a fork's time goes to copying page tables.

    A fork that writes to one copies only the small page that it changes.
    """
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, access, _, _, _, *name = line.split()
        if access == b"rw-p" and name in ([], [b"[heap]"]):
            start, end = (int(each, 16) for each in span.split(b"-"))
            if end - start >= HUGE_PAGE_BYTES:
                _libc.madvise(start, end - start, MADV_COLLAPSE)


def _map(address: int | None, size: int, protection: int, flags: int, descriptor: int, offset: int) -> int:
    mapped: int = _libc.mmap(address, size, protection, flags, descriptor, offset)
    if mapped == MAP_FAILED:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return mapped
