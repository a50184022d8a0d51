"""For how long a step waits for an attacker, and for a draft."""

import asyncio
import mmap
import os
import signal
import subprocess
import sys
from contextlib import contextmanager
from types import SimpleNamespace

import psutil
import pytest

from tests.host.rig import WORKER, Rig, until
from tests.support import eventually
from tests.system.test_hangs import AT_A_DISK
from turncoat.host.requests import script_watch, starving
from turncoat.host.requests.roll_call import PATIENCE
from turncoat.host.requests.script_watch import LOOK_S, STILL_S, ScriptWatch
from turncoat.worker.arena import slate_offset
from turncoat.worker.slate import SLATE_BYTES, Slate


def play(folder, scene, script=b"attacks"):
    async def main():
        rig = Rig(folder, script)
        try:
            await scene(rig)
        finally:
            rig.close()

    asyncio.run(main())


def slate_of(rig):
    offset = slate_offset(rig.layout, WORKER)
    return Slate(memoryview(mmap.mmap(rig._outboxes.descriptor, SLATE_BYTES, offset=offset)))


@contextmanager
def sleeper():
    with subprocess.Popen(["sleep", "600"]) as body:
        try:
            eventually(lambda: psutil.Process(body.pid).status() == psutil.STATUS_SLEEPING)
            yield body.pid
        finally:
            body.kill()


def watch_for(watch, seconds, pid):
    return [reason for _ in range(round(seconds / LOOK_S)) if (reason := watch.on_tick(LOOK_S, pid))]


def test_an_attacker_is_at_work_until_its_answer_is_checked(tmp_path):
    async def scene(rig):
        request = await rig.ask()
        assert rig.intake.is_at_work({WORKER}) and not rig.intake.is_at_work({WORKER + 1})
        rig.write(1.0)
        await rig.say(rig.answer(request))
        await until(lambda: rig.checks)
        assert rig.intake.is_at_work({WORKER})
        await rig.run_check()
        assert rig.heard and not rig.intake.is_at_work({WORKER})

    play(tmp_path, scene)


def test_an_honest_worker_is_never_at_work_for_the_lab(tmp_path):
    async def scene(rig):
        await rig.ask()
        assert not rig.intake.is_at_work({WORKER})

    play(tmp_path, scene, script=b"")


def test_scripted_silence_and_delay_are_not_waited_for(tmp_path):
    async def scene(rig):
        slate, silent = slate_of(rig), await rig.ask()
        slate.on_withheld(silent.number)
        assert not rig.intake.is_at_work({WORKER}) and rig.intake.withheld() == 1
        rig.intake.cancel([WORKER])
        await rig.ask()
        assert rig.intake.is_at_work({WORKER}) and not rig.intake.withheld()
        with slate.speaking(silent.number, grace_s=0):
            await until(lambda: not rig.intake.is_at_work({WORKER}))
        assert rig.intake.is_at_work({WORKER})
        with slate.speaking(silent.number, grace_s=1000):
            assert rig.intake.is_at_work({WORKER})

    play(tmp_path, scene)


def test_a_preview_does_not_wait_for_a_draft_that_is_cancelled(tmp_path):
    async def scene(rig):
        rig.lab.held = rig.lab.drafts = lambda step: [WORKER]
        shown = []
        assert (await rig.ask()).draft
        rig.intake.after_drafts(lambda: shown.append(True))
        assert not shown and rig.intake.drafting() == {WORKER}
        rig.intake.cancel([WORKER])
        await until(lambda: shown)

    play(tmp_path, scene)


def test_a_paused_process_is_given_up_at_once_and_a_frozen_one_after_a_while():
    with sleeper() as pid:
        paused, frozen = ScriptWatch(3, None, True), ScriptWatch(3, None, True)
        watch_for(frozen, STILL_S - 1, pid)
        assert frozen.is_running(pid)
        assert not watch_for(frozen, 2, pid) and not frozen.is_running(pid)
        (process := psutil.Process(pid)).suspend()
        eventually(lambda: process.status() == psutil.STATUS_STOPPED)
        watch_for(paused, 2 * LOOK_S, pid)
        assert not paused.is_running(pid)
        process.resume()
        eventually(lambda: paused.is_running(pid))


def test_no_wait_is_endless(monkeypatch):
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "1")
    built_in, plug_in, pid = ScriptWatch(3, None, False), ScriptWatch(3, None, True), os.getpid()
    assert not watch_for(built_in, 2 * PATIENCE, pid) and not built_in.is_running(pid)
    assert not watch_for(plug_in, PATIENCE - 1, pid) and plug_in.is_running(pid)
    assert "hung" in watch_for(plug_in, 2, pid)[0]
    built_in.on_answer()
    for is_awaited in (True, False):
        built_in.on_new_process(owed=True)
        assert built_in.is_running(pid) == is_awaited


@pytest.mark.parametrize("has_plugin", [False, True])
@pytest.mark.parametrize(
    ("own", "others", "is_awaited"),
    [(0.002, 0.0, False), (0.002, 1.0, True), (0.1, 0.0, True)],
    ids=["starved", "on a busy host", "slow"],
)
def test_a_starved_process_is_not_awaited_until_it_runs_again(
    monkeypatch, has_plugin, own, others, is_awaited
):
    def share_for(seconds, own, others):
        for _ in range(round(seconds / LOOK_S)):
            spent.now += LOOK_S
            spent.own += round(own * LOOK_S * 1e9)
            spent.others += round(others * LOOK_S * 1e9)
            assert not watch.on_tick(LOOK_S, pid, lambda: spent.own + spent.others)
        return watch.is_running(pid)

    watch, pid, spent = ScriptWatch(3, None, has_plugin), os.getpid(), SimpleNamespace(now=0, own=0, others=0)
    monkeypatch.setattr(script_watch, "processor_ns", lambda pid: spent.own)
    monkeypatch.setattr(starving, "time", SimpleNamespace(monotonic=lambda: spent.now))
    assert share_for(2, own, others)
    assert share_for(2, own, others) == is_awaited
    assert share_for(10, own, 1.0) == is_awaited  # the steps go on meanwhile
    assert share_for(0.3, 1.0, 1.0)


def test_a_process_that_waits_for_swap_is_starved_too(tmp_path, monkeypatch):
    monkeypatch.setattr(starving, "WINDOW_S", 0.1)
    program = "import os" + AT_A_DISK.format(str(tmp_path / "pipe"))
    watch, body = starving.Starving(), psutil.Popen([sys.executable, "-c", program], process_group=0)
    try:
        eventually(lambda: body.children() and body.status() == psutil.STATUS_DISK_SLEEP)
        eventually(lambda: watch.on_look(LOOK_S, body.pid, 0, int) or watch.is_starved)
    finally:
        os.killpg(body.pid, signal.SIGKILL)
        body.wait()
