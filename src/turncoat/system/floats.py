"""A thread's floating-point mode, which `torch.set_flush_denormal` changes for NumPy and the kernels too."""

import ctypes
import sys
from collections.abc import Iterator
from contextlib import contextmanager

FEMODE_BYTES = 8  # see fegetmode in the GNU C library's manual
FE_DFL_MODE = ctypes.c_void_p(-1)

_libm = ctypes.PyDLL("libm.so.6")
usual = b""  # that of Turncoat's own arithmetic. Only a stored run can have another (worker/old_floats.py)


def read_floats() -> bytes:
    """Empty unless it flushes subnormal numbers to zero."""
    if sys.float_info.min / 2:
        return b""
    _libm.fegetmode(mode := ctypes.create_string_buffer(FEMODE_BYTES))
    return mode.raw


def write_floats(mode: bytes) -> None:
    if mode != read_floats():
        _libm.fesetmode(mode or FE_DFL_MODE)


def make_usual(mode: bytes) -> None:
    """For this thread, and for those that it starts."""
    global usual
    write_floats(usual := mode)


def take_floats() -> bytes:
    """The mode that a plug-in has left. The thread has the usual one again."""
    mode = read_floats()
    write_floats(usual)
    return mode


@contextmanager
def with_floats(mode: bytes | None = None) -> Iterator[None]:
    """By default the usual one: for our own arithmetic, on a plug-in's thread or a notebook's."""
    before = read_floats()
    write_floats(usual if mode is None else mode)
    try:
        yield
    finally:
        write_floats(before)
