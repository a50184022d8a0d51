"""Refuses the ways to empty a file without opening it for writing, by a filter of calls (seccomp(2)).

Landlock governs those only from Linux 6.2 on. A filter cannot see a path, so it refuses them for all files.
"""

import ctypes
import errno
import os
import struct

# The kernel's name for the processor, and its numbers of truncate, openat and open.
CALLS = {
    "x86_64": (0xC000003E, 76, 257, 2),
    "aarch64": (0xC00000B7, 45, 56, None),
    "riscv64": (0xC00000F3, 45, 56, None),
    "ppc64le": (0xC0000015, 92, 286, 5),
}
_IO_URING_SETUP, _OPENAT2, _X32 = 425, 437, 0x40000000  # whose flags a filter cannot see
_LOAD, _AND, _IF_EQUAL, _IF_AT_LEAST, _RETURN = 0x20, 0x54, 0x15, 0x35, 0x06
_NUMBER, _PROCESSOR, _ARGUMENTS = 0, 4, 16  # in struct seccomp_data
_ALLOW, _FAIL = 0x7FFF0000, 0x50000
_PR_SET_SECCOMP, _MODE_FILTER = 22, 2

Instruction = tuple[int, int, int, int]  # what to do, how many to skip if true and if false, and a value


def refuse_truncation() -> None:
    """For this thread and all that it starts. It must have given up new privileges."""
    if (machine := os.uname().machine) not in CALLS:
        raise OSError(errno.ENOSYS, f"cannot make a sandbox: on {machine} that needs Linux 6.2 or later")
    processor, truncate, openat, plain_open = CALLS[machine]
    absent, refused = (_RETURN, 0, 0, _FAIL | errno.ENOSYS), (_RETURN, 0, 0, _FAIL | errno.EACCES)
    program = [(_LOAD, 0, 0, _PROCESSOR), (_IF_EQUAL, 1, 0, processor), absent, (_LOAD, 0, 0, _NUMBER)]
    program += [(_IF_AT_LEAST, 0, 1, _X32), absent, *_if(_IO_URING_SETUP, absent), *_if(_OPENAT2, absent)]
    program += _if(truncate, refused)
    for call, flags in ((openat, 2), (plain_open, 1)):
        mode = (_LOAD, 0, 0, _ARGUMENTS + 8 * flags), (_AND, 0, 0, os.O_TRUNC | os.O_ACCMODE)
        tests = *_if(os.O_TRUNC | os.O_RDONLY, refused), *_if(os.O_TRUNC | os.O_ACCMODE, refused)
        program += _if(call, *mode, *tests, (_RETURN, 0, 0, _ALLOW)) if call else []
    program.append((_RETURN, 0, 0, _ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    header = struct.pack("HP", len(program), ctypes.addressof(code))
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_SECCOMP, ctypes.c_ulong(_MODE_FILTER), header):
        raise OSError(ctypes.get_errno(), f"cannot make a sandbox: {os.strerror(ctypes.get_errno())}")


def _if(value: int, *then: Instruction) -> list[Instruction]:
    return [(_IF_EQUAL, 0, len(then), value), *then]
