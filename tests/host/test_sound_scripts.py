"""Neither junk nor a kill that the run dealt is a script's crash, and junk does not hold up the last step."""

import asyncio
import signal

import pytest

from tests.host.rig import WORKER, Rig, until
from tests.host.test_answers import assert_only_the_next_is_heard
from turncoat.host.requests import children
from turncoat.host.requests.roll_call import MAX_DEATHS, RollCall
from turncoat.worker.frames import decode_order, encode_answer


def play(folder, scene):
    async def main():
        rig = Rig(folder)
        rig.host_workers._members[WORKER].roll_call = RollCall(WORKER)
        rig.host_workers._fail = failures.append
        try:
            await scene(rig)
        finally:
            rig.close()

    failures = []
    asyncio.run(main())
    return failures


def test_an_empty_frame_is_only_junk(tmp_path):
    async def scene(rig):
        request = await rig.ask()
        await rig.say(b"")
        await assert_only_the_next_is_heard(rig, request)
        assert len(rig.bodies) == 1

    assert play(tmp_path, scene) == []


def test_junk_is_not_read_slowly_while_the_last_step_waits(tmp_path):
    async def scene(rig):
        rig.switchboard.slow_floods(1000)
        await assert_only_the_next_is_heard(rig, await rig.ask())
        present = []
        rig.host_workers.after_hooks(lambda: present.append(True))
        number = decode_order(await rig._receive())
        await rig.say(*[b"junk"] * 2000, encode_answer(number))
        await until(lambda: rig.host_workers.on_tick(0.0) or present)

    assert play(tmp_path, scene) == []


@pytest.mark.parametrize("killer", ["a fault", "outside"])
def test_kills_are_not_crashes_of_the_script(tmp_path, monkeypatch, killer):
    monkeypatch.setattr(children, "RESTART_S", 0.0)

    async def scene(rig):
        await rig.ask()
        for _ in range(MAX_DEATHS):
            if killer == "a fault":
                rig.host_workers.on_killed([WORKER])
            await rig.die(signal.SIGKILL)
            await rig.request()

    assert play(tmp_path, scene) == []


def test_a_process_that_ends_by_itself_is_a_crash(tmp_path, monkeypatch):
    monkeypatch.setattr(children, "RESTART_S", 0.0)

    async def scene(rig):
        await rig.ask()
        for _ in range(MAX_DEATHS):
            await rig.die(signal.SIGSEGV)
            await rig.request()

    [failure] = play(tmp_path, scene)
    assert "crashes" in failure


def test_a_kill_excuses_one_death_only():
    roll_call = RollCall(3)
    roll_call.is_killed = True
    assert not any(roll_call.on_new_process(had_live=True) for _ in range(MAX_DEATHS))
    assert "crashes" in roll_call.on_new_process(had_live=True)
