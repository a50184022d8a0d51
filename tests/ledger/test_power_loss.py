"""Keepers on ext4 images, which lose whatever was not synced when the power goes.

A copy of a mounted image holds what the device was sent, and nothing of the page cache above it.
"""

import contextlib
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.ledger.rig import Rig, Writer, eventually
from tests.ledger.test_churn import keep_writing
from turncoat.ledger.files.history import FolderHistory
from turncoat.spec.schema import StorageSpec

LOSSES = int(os.environ.get("TURNCOAT_POWER_LOSSES", 3))
STORAGE = StorageSpec(snapshot_every=10, keep_every=100, inputs_every=50, aggregates_mb=1)


def call(*command):
    subprocess.run(command, check=True, capture_output=True)


class Disk:
    def __init__(self, folder):
        self.folder, self.image = folder, folder.with_suffix(".image")
        folder.mkdir(parents=True)
        call("mkfs.ext4", "-q", "-b", "4096", "-i", "8192", self.image, "600M")
        self.mount()

    def mount(self):
        call("mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable", self.image, self.folder)

    def lose_power(self):
        (self.folder / "canary").write_bytes(b"never synced")
        call("cp", "--sparse=always", self.image, survivor := self.image.with_suffix(".next"))
        self.close()
        survivor.rename(self.image)
        self.mount()
        assert not (self.folder / "canary").exists()

    def close(self):
        call("umount", "--lazy", self.folder)


@pytest.mark.cluster
@pytest.mark.quick
@pytest.mark.timeout(600 + 30 * LOSSES)
def test_no_committed_step_is_lost_and_nothing_looks_tampered_with(tmp_path):
    with contextlib.ExitStack() as stack:
        rig = Rig(tmp_path)
        try:
            disks = [stack.enter_context(contextlib.closing(Disk(rig.disk(k)))) for k in range(3)]
        except (OSError, subprocess.CalledProcessError):
            if os.environ.get("CI"):
                raise
            pytest.skip("needs the right to mount a loop device")
        stack.callback(rig.close)
        rig.start()
        writer, draw = Writer(rig.cluster, storage=STORAGE, size=50_000), random.Random(0)
        for _ in range(LOSSES):
            stop, goal = threading.Event(), len(writer.chain) + draw.randint(1, 40)
            with ThreadPoolExecutor(1) as pool:
                writing = pool.submit(keep_writing, writer, stop)
                try:
                    eventually(lambda goal=goal: len(writer.chain) >= goal)
                    time.sleep(draw.uniform(0, 0.05))
                    rig.kill()
                finally:
                    stop.set()
                for disk in disks:
                    disk.lose_power()
                writing.result()
            assert list(FolderHistory(tmp_path).check_files()) == []
            rig.start()
        writer.write(1)
        rig.ready()
        rig.stop()
        rig.check_copies(writer)
