"""A keeper lives for months, so what a burst of work took must come back."""

import signal

import psutil
import pytest

from tests.ledger.rig import Writer, eventually
from turncoat.ledger.client import Ledger
from turncoat.spec.schema import StorageSpec

AGGREGATE_BYTES = 8_000_000
HOSTS = 6


@pytest.mark.cluster
def test_a_keeper_gives_back_the_memory_of_catching_up_and_of_idle_connections(rig):
    def private_bytes():
        return [psutil.Process(process.pid).memory_full_info().uss for process in rig.processes.values()]

    before = private_bytes()
    writer = Writer(rig.cluster, storage=StorageSpec(snapshot_every=100), size=AGGREGATE_BYTES)
    writer.write(1)
    rig.signal(2, signal.SIGSTOP)
    writer.write(10)
    rig.signal(2, signal.SIGCONT)
    rig.ready()
    hosts, (files, _) = [Ledger(rig.cluster, writer.run) for _ in range(HOSTS)], writer.files(11)
    for host in hosts:
        eventually(lambda: host.put_step(0, files))  # noqa: B023
    allowed = 3 * AGGREGATE_BYTES
    eventually(lambda: all(now - then < allowed for now, then in zip(private_bytes(), before, strict=True)))
