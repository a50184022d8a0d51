"""A worker is told every committed step, however long it does not listen or is not asked."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.host.rig import Rig, until
from turncoat.protocol.ports import Version
from turncoat.protocol.record import Standing
from turncoat.protocol.statements import NOTHING
from turncoat.worker.frames import MAX_ORDER_BYTES, decode_order


def adopt(rig, steps):
    standing = Standing.initial(rig.manifest, NOTHING)
    for step in steps:
        rig.host_workers.adopt(Version(replace(standing, step=step), None, NOTHING, NOTHING))


@pytest.mark.parametrize("steps", [1500, 30_000])
def test_a_paused_worker_skips_no_step(tmp_path, steps):
    async def scene():
        rig = Rig(tmp_path)
        try:
            adopt(rig, [0])
            await rig.ask()
            adopt(rig, range(1, steps + 1))
            told = []
            while not told or told[-1].step < steps:
                rig.host_workers.tell_everyone()
                told += decode_order(rig.socket.recv(MAX_ORDER_BYTES)).adoptions
            return told
        finally:
            rig.close()

    assert [(each.step, each.joined) for each in asyncio.run(scene())] == [
        (step, False) for step in range(1, steps + 1)
    ]


def test_a_new_worker_joins_at_the_end_of_its_hosts_replay(tmp_path):
    async def scene():
        rig = Rig(tmp_path)
        try:
            await until(lambda: rig.host_workers.started)
            rig.socket.recv(MAX_ORDER_BYTES)  # who it is
            rig.has_caught_up = False
            adopt(rig, range(530))
            rig.host_workers.tell_everyone()  # as a host that is stopped does
            assert not rig.host_workers.listeners
            rig.has_caught_up = True
            adopt(rig, range(530, 540))
            rig.host_workers.tell_everyone()
            return decode_order(rig.socket.recv(MAX_ORDER_BYTES)).adoptions
        finally:
            rig.close()

    assert [each.step for each in asyncio.run(scene())] == [539]
