"""A write past the page cache leaves the same file as a plain one."""

import errno
import fcntl
import mmap
import os
import random

import pytest

from turncoat.system.files import LEAST_DIRECT_BYTES, MOST_COPIED_BYTES, write_atomically


@pytest.mark.parametrize("is_refused", [False, True])
@pytest.mark.parametrize("start", [0, 3])
def test_any_size_from_any_address_on_any_file_system(tmp_path, monkeypatch, start, is_refused):
    def refuse(descriptor, command, flags):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "not here")

    if is_refused:
        monkeypatch.setattr(fcntl, "fcntl", refuse)
    pages = mmap.mmap(-1, 3 * MOST_COPIED_BYTES)
    pages.write(random.Random(0).randbytes(len(pages)))
    for size in (0, 5, LEAST_DIRECT_BYTES, 2 * MOST_COPIED_BYTES + 5000):
        write_atomically(tmp_path / "file", memoryview(pages)[start : start + size], cached=False)
        assert (tmp_path / "file").read_bytes() == pages[start : start + size]
