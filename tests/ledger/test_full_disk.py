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


@contextlib.contextmanager
def small_disk(folder):
    folder.mkdir(parents=True)
    mount = ["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", folder]
    if subprocess.run(mount, capture_output=True, check=bool(os.environ.get("CI"))).returncode:
        pytest.skip("needs the right to mount a tmpfs")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.fixture
def small_rig(tmp_path):
    with small_disk(tmp_path / "machines"), contextlib.closing(Rig(tmp_path)) as rig:
        rig.start()
        rig.ready()
        yield rig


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


@pytest.mark.cluster
def test_a_full_keeper_that_alone_has_the_last_writes_hands_them_on(tmp_path):
    with small_disk(tmp_path / "machines/0"), contextlib.closing(Rig(tmp_path)) as rig:
        rig.start(program=("-m", "turncoat.ledger.keeper", "--room=keep"))
        rig.ready()
        writer = Writer(rig.cluster)
        rig.stop(2)
        writer.write(10)
        rig.stop()
        rig.wipe(1)
        fill(rig.disk(0) / "filler")
        rig.start()
        writer.write(5)
        eventually(lambda: writer.check(writer.ledger.history()))
