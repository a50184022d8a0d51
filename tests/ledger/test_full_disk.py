"""Keepers on a small file system of their own, which is then filled."""

import contextlib
import errno
import os
import subprocess

import pytest

from tests.ledger.rig import Rig, Writer, eventually
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.replication.health import diagnose, survey
from turncoat.protocol.lead import Status


@pytest.fixture
def small_rig(tmp_path):
    (tmp_path / "machines").mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", tmp_path / "machines"]
    if subprocess.run(mount, capture_output=True, check=bool(os.environ.get("CI"))).returncode:
        pytest.skip("needs the right to mount a tmpfs")
    try:
        with contextlib.closing(Rig(tmp_path)) as rig:
            rig.start()
            rig.ready()
            yield rig
    finally:
        subprocess.run(["umount", "--lazy", tmp_path / "machines"], check=True)


def fill(path):
    with pytest.raises(OSError) as full, path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    assert full.value.errno == errno.ENOSPC


@pytest.mark.cluster
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_full_disk_stalls_with_its_reason_loses_nothing_and_goes_on(small_rig, is_killed):
    rig, filler = small_rig, small_rig.folder / "machines/filler"
    writer = Writer(rig.cluster)
    writer.write(12)
    fill(filler)
    with pytest.raises(Unavailable, match="the disk is full"):
        writer.try_step()
    if is_killed:
        rig.kill()
        fill(filler)
        rig.start()
    eventually(lambda: diagnose(rig.cluster).count("the disk is full") == 3)
    eventually(lambda: sum(report.is_full for report in survey(rig.cluster).values()) == 3)
    filler.unlink()
    writer.write(5)
    assert eventually(lambda: writer.ledger.end(writer.epoch, Status("finished")))
    rig.ready()
    rig.stop()
    rig.check_copies(writer)
