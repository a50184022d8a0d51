"""A disk is full for runs while etcd still has inodes."""

import os
from types import SimpleNamespace

import pytest

from turncoat.system.room import require_disk


@pytest.mark.parametrize(
    ("inodes", "free", "is_full"),
    [(10**7, 4000, True), (10**7, 5000, False), (1024, 100, True), (1024, 200, False), (0, 0, False)],
)
def test_a_reserve_of_inodes_is_left(tmp_path, monkeypatch, inodes, free, is_full):
    blocks = dict.fromkeys(("f_blocks", "f_bfree", "f_bavail"), 1 << 30)
    counts = SimpleNamespace(f_files=inodes, f_favail=free, f_frsize=4096, **blocks)
    monkeypatch.setattr(os, "statvfs", lambda _: counts)
    if is_full:
        with pytest.raises(OSError, match=f"the disk is full .{free} inodes"):
            require_disk(tmp_path, 0)
    else:
        assert require_disk(tmp_path, 0) is None
