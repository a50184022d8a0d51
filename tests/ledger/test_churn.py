"""Random faults under a steady stream of steps. No step that was reported committed may be lost.

A longer soak: TURNCOAT_CHURN_FAULTS=200 TURNCOAT_CHURN_SEED=1 pytest tests/ledger/test_churn.py
"""

import contextlib
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.ledger.rig import Writer, eventually
from turncoat.ledger.errors import Unavailable
from turncoat.spec.schema import StorageSpec

FAULTS = int(os.environ.get("TURNCOAT_CHURN_FAULTS", 7))
SEED = int(os.environ.get("TURNCOAT_CHURN_SEED", 0))
STORAGE = StorageSpec(snapshot_every=10, keep_every=100, inputs_every=150, aggregates_mb=1)


class Churn:
    def __init__(self, rig, writer, draw):
        self.rig, self.writer, self.draw = rig, writer, draw
        self.old_disks = {}

    def some(self, most):
        return self.draw.sample(self.rig.cluster.keepers, self.draw.randint(1, most))

    def minority(self):
        return self.some(self.rig.cluster.majority - 1)

    def moment(self):
        time.sleep(self.draw.uniform(0.1, 1.3))

    def progress(self):
        goal = len(self.writer.chain) + 3
        eventually(lambda: len(self.writer.chain) >= goal)

    def pause(self, victims):
        for victim in victims:
            self.rig.signal(victim, signal.SIGSTOP)

    def wake(self, victims):
        for victim in victims:
            self.rig.signal(victim, signal.SIGCONT)

    def spoil(self, victims):
        for victim in victims:
            self.old_disks.pop(victim, lambda victim=victim: self.rig.wipe(victim))()

    def pause_a_minority(self):
        self.pause(victims := self.minority())
        for victim in victims:
            self.old_disks[victim] = self.rig.save_disk(victim)
        self.progress()
        self.wake(victims)

    def replace_disks(self):
        self.rig.kill(*(victims := self.minority()))
        self.progress()
        self.spoil(victims)
        self.rig.start(*victims)

    def lose_power_and_disks(self):
        self.rig.kill()
        self.spoil(self.minority())
        self.rig.start()

    def kill_etcd(self):
        for victim in self.some(len(self.rig.cluster.keepers)):
            with contextlib.suppress(TypeError, ProcessLookupError):
                os.kill(self.rig.etcd_pid(victim), signal.SIGKILL)
        self.moment()

    def kill_in_mid_rejoin(self):
        for _ in range(3):
            self.rig.kill(*(victims := self.some(len(self.rig.cluster.keepers))))
            self.rig.start(*victims)
            self.moment()

    def pause_in_mid_rejoin(self):
        self.rig.kill(*(victims := self.some(len(self.rig.cluster.keepers))))
        self.rig.start(*victims)
        self.moment()
        self.pause(paused := self.some(2))
        self.moment()
        self.wake(paused)

    def stop_cleanly(self):
        self.rig.stop(*(victims := self.some(len(self.rig.cluster.keepers))))
        self.rig.start(*victims)


KINDS = [
    Churn.pause_a_minority,
    Churn.replace_disks,
    Churn.lose_power_and_disks,
    Churn.kill_etcd,
    Churn.kill_in_mid_rejoin,
    Churn.pause_in_mid_rejoin,
    Churn.stop_cleanly,
]


def keep_writing(writer, stop):
    while not stop.wait(0.02):
        with contextlib.suppress(Unavailable):
            committed = len(writer.chain) - 1
            assert writer.ledger.read().step in (committed, committed + 1), "etcd's head went back"
            writer.try_step()


@pytest.mark.cluster
@pytest.mark.timeout(600 + 30 * FAULTS)
@pytest.mark.parametrize("rig", [3, 5], indirect=True)
def test_no_committed_step_is_lost(rig):
    writer, draw, stop = (
        Writer(rig.cluster, storage=STORAGE, size=20_000),
        random.Random(SEED),
        threading.Event(),
    )
    churn = Churn(rig, writer, draw)
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(keep_writing, writer, stop)
        try:
            for number in range(FAULTS):
                if number % len(KINDS) == 0:
                    kinds = draw.sample(KINDS, len(KINDS))
                began = time.monotonic()
                (fault := kinds.pop())(churn)
                churn.progress()
                rig.ready()  # the next disk is spoiled only once every copy is restored
                print(f"{fault.__name__}: whole again after {time.monotonic() - began:.1f} s")
        finally:
            stop.set()
            writing.result()
    writer.write(1)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)
