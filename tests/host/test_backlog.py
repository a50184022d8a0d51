"""A worker logs every committed step, however long it does not listen or is not asked."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from tests.host.rig import Rig, until
from turncoat.host.catching_up.untold_steps import UntoldSteps
from turncoat.host.requests.workers import TELL_STEPS
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.system.files import salvage_lines
from turncoat.worker.adoptions import (
    BULLETIN_BYTES,
    BULLETIN_ENTRIES,
    REJOINS_FILE,
    AdoptionLog,
    Bulletin,
    Rejoin,
    begin_logs,
    read_adoptions,
)
from turncoat.worker.frames import MAX_ORDER_BYTES, decode_order


def adopt(rig, steps):
    chain_state = ChainState.initial(rig.manifest, NOTHING)
    for step in steps:
        rig.host_workers.adopt(Version(replace(chain_state, step=step), None, NOTHING, NOTHING))


def logged(folder, *stretches):
    """By a worker who is paused for each stretch of steps."""
    bulletin, log = Bulletin(memoryview(bytearray(BULLETIN_BYTES))), AdoptionLog(folder / "0.log")
    for steps in stretches:
        for step in steps:
            bulletin.post(step, hash_of(b"record %d" % step), hash_of(b"model %d" % step))
        log.follow(bulletin)
    return read_adoptions(folder / "0.log")


@pytest.mark.parametrize("steps", [1500, 30_000, BULLETIN_ENTRIES - 1])
def test_a_paused_worker_skips_no_step(tmp_path, steps):
    assert logged(tmp_path, [], [0], [], range(1, steps + 1), range(steps + 1, steps + 9)) == [
        (step, hash_of(b"record %d" % step)[:8], hash_of(b"model %d" % step)[:8], step == 0)
        for step in range(steps + 9)
    ]


def test_a_worker_joins_at_the_latest_step_and_wherever_its_host_leaps(tmp_path):
    entries = logged(tmp_path, range(5), [5, 20, 21])
    assert [(each.step, each.joined) for each in entries] == [(4, True), (5, False), (20, True), (21, False)]


@pytest.mark.parametrize(("moved_at", "told"), [(2, [3, 4, 5, 6]), (5, [5, 6]), (None, [6])])
def test_a_worker_that_may_have_run_elsewhere_rejoins_past_those_steps(tmp_path, moved_at, told):
    bulletin, log = Bulletin(memoryview(bytearray(BULLETIN_BYTES))), AdoptionLog(tmp_path / "0.log")
    untold = UntoldSteps(bulletin, lambda each: bulletin.post(each.chain_state.step, b"r", b"m"), tmp_path)
    bulletin.post(2, b"r", b"m")
    log.follow(bulletin)
    for step in range(3, 7):
        untold.add(Version(ChainState(step=step, basis=NOTHING, momenta=[], convicted=[]), None))
    if moved_at:
        untold.tell(moved_at)
    untold.tell_the_rest()
    log.follow(bulletin)
    _, first, *rest = read_adoptions(tmp_path / "0.log")
    assert [each.step for each in (first, *rest)] == told and first.joined == (first.step > 3)
    assert salvage_lines(tmp_path / REJOINS_FILE, Rejoin)[1:] == [Rejoin(first.step)] * first.joined


def test_a_worker_whose_disk_has_been_full_logs_every_step_once_it_has_room(tmp_path, monkeypatch):
    log, bulletin = AdoptionLog(tmp_path / "0.log"), Bulletin(memoryview(bytearray(BULLETIN_BYTES)))
    for step in (1, 2, 3):
        bulletin.post(step, b"record", b"model")
        with monkeypatch.context() as full:
            if step == 2:
                full.setattr(os, "write", lambda descriptor, data, real=os.write: real(descriptor, data[:5]))
            log.follow(bulletin)
    assert [each.step for each in read_adoptions(tmp_path / "0.log")] == [1, 2, 3]


@pytest.mark.parametrize("zeros", [9, 21, 5000])
def test_a_host_that_starts_cuts_the_zeros_of_a_power_loss_off_its_workers_logs(tmp_path, zeros):
    logged(tmp_path, [0], [1, 2])
    before = {path: path.read_bytes() for path in tmp_path.iterdir()} | {tmp_path / "1.log": b""}
    for path, data in before.items():
        path.write_bytes(data + bytes(zeros))
    begin_logs(tmp_path)
    assert {path: path.read_bytes() for path in before} == before


def test_a_rejoin_is_on_the_disk_before_the_gap_that_it_excuses(tmp_path, monkeypatch):
    logged(tmp_path, [0])
    synced = []
    monkeypatch.setattr(os, "fdatasync", lambda _: synced.append(len(read_adoptions(tmp_path / "0.log"))))
    assert (len(logged(tmp_path, [9])), synced) == (2, [1])


def test_a_worker_too_far_behind_ends_rather_than_log_other_steps(tmp_path):
    with pytest.raises(LookupError, match="too far behind"):
        logged(tmp_path, [0], range(1, BULLETIN_ENTRIES + 1))
    assert [each.step for each in read_adoptions(tmp_path / "0.log")] == [0]


def test_a_new_worker_is_woken_at_the_end_of_its_hosts_replay_and_then_now_and_again(tmp_path):
    async def scene():
        rig = Rig(tmp_path)
        try:
            await until(lambda: rig.host_workers.started)
            rig.socket.recv(MAX_ORDER_BYTES)  # who it is
            rig.has_caught_up = False
            adopt(rig, range(530))
            rig.host_workers.tell_everyone()  # as a host that is stopped does
            assert not rig.host_workers.listeners
            with pytest.raises(BlockingIOError):
                rig.socket.recv(MAX_ORDER_BYTES)
            rig.has_caught_up = True
            rig.host_workers.tell_everyone()
            assert decode_order(rig.socket.recv(MAX_ORDER_BYTES)) == 0
            rig.has_caught_up = False
            adopt(rig, range(530, 530 + TELL_STEPS))
            assert decode_order(rig.socket.recv(MAX_ORDER_BYTES)) == 0
        finally:
            rig.close()

    asyncio.run(scene())
