"""Only the first answer to a live request counts, and only with bytes and a signature that fit it."""

import asyncio
import random
import signal

import numpy as np
import pytest
from msgspec.structs import replace

from tests.host.rig import WORKER, Rig, until
from turncoat.kernels._switchboard import MAX_ANSWER_BYTES
from turncoat.kernels.examine import examine
from turncoat.protocol.statements import hash_of
from turncoat.worker.hooks import Seen


@pytest.fixture
def play(tmp_path):
    """Runs a coroutine function on a rig. An exception in a callback would end a real host."""

    async def main(scene, errors):
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context))
        rig = Rig(tmp_path)
        try:
            await scene(rig)
        finally:
            rig.close()

    def play(scene):
        asyncio.run(main(scene, errors := []))
        assert errors == []

    return play


async def assert_only_the_next_is_heard(rig, request):
    """Frames keep their order, so whatever was said before this answer has been dealt with."""
    rig.write(99)
    await rig.say(rig.answer(request))
    await rig.run_check()
    assert [signed.statement for signed in rig.heard] == [replace(request.claim, result=hash_of(rig.outbox))]
    assert rig.checks == []


def test_an_accepted_input_is_a_copy_that_its_worker_cannot_change(play):
    async def scene(rig):
        await assert_only_the_next_is_heard(rig, await rig.ask())
        committed = rig.outbox.copy()
        rig.write(2)
        np.testing.assert_array_equal(rig.inputs.at(WORKER, 1).data, committed)

    play(scene)


def test_an_answer_to_a_withdrawn_request_is_dropped(play):
    async def scene(rig):
        stale = await rig.ask()
        rig.intake.cancel([WORKER])
        fresh = await rig.ask()
        assert stale.claim == fresh.claim  # only the number tells them apart
        rig.write(1)
        await rig.say(rig.answer(stale))
        await assert_only_the_next_is_heard(rig, fresh)

    play(scene)


def test_an_answer_is_dropped_if_its_request_is_withdrawn_during_the_check(play):
    async def scene(rig):
        stale = await rig.ask()
        rig.write(1)
        await rig.say(rig.answer(stale))
        await until(lambda: rig.checks)
        rig.intake.cancel([WORKER])
        fresh = await rig.ask()
        await rig.run_check()
        assert rig.inputs.find(WORKER, hash_of(rig.outbox)) is None
        await assert_only_the_next_is_heard(rig, fresh)

    play(scene)


def test_a_second_answer_is_dropped(play):
    async def scene(rig):
        first = await rig.ask()
        await assert_only_the_next_is_heard(rig, first)
        rig.heard.clear()
        rig.write(2)
        await rig.say(rig.answer(first))
        await assert_only_the_next_is_heard(rig, await rig.ask())

    play(scene)


def test_junk_and_unasked_answers_are_dropped_and_a_good_answer_still_counts(play):
    async def scene(rig):
        request, draw = await rig.ask(), random.Random(0)
        unasked = [
            rig.answer(replace(request, number=number)) for number in (2**64 - 1, 0, request.number + 1)
        ]
        good = rig.answer(request)
        await rig.say(*unasked, good[:-1], good + bytes(MAX_ANSWER_BYTES))
        await rig.say(*(draw.randbytes(draw.randrange(1, 300)) for _ in range(100)))
        await assert_only_the_next_is_heard(rig, request)

    play(scene)


def test_a_worker_who_dies_behind_its_junk_is_replaced_and_asked_again(play):
    async def scene(rig):
        request = await rig.ask()
        await rig.say(*[b"junk"] * 50)
        rig.socket.close()
        await until(lambda: len(rig.bodies) == 2)
        assert await rig.request() == request
        await assert_only_the_next_is_heard(rig, request)

    play(scene)


@pytest.mark.parametrize("flaw", ["another's key", "another step", "other bytes", "no finite scale"])
def test_a_flawed_answer_is_absence_and_no_statement(play, flaw):
    async def scene(rig):
        request = await rig.ask()
        rig.write(np.nan if flaw == "no finite scale" else 1)
        changes = {"another's key": {"signer": 1}, "another step": {"step": 2}}.get(flaw, {})
        frame, digest = rig.answer(request, **changes), hash_of(rig.outbox)
        if flaw == "other bytes":
            rig.outbox[-1] ^= 1
        await rig.say(frame)
        await rig.run_check()
        assert rig.heard == [None]
        assert rig.inputs.find(WORKER, digest) is None

    play(scene)


def test_a_live_request_keeps_its_model_and_a_withdrawn_one_lets_it_go(play):
    async def scene(rig):
        model = rig.view.array((await rig.ask(fill=1)).state)[1]
        newer = np.zeros((2, rig.layout.padded), np.float32)
        kept = [rig.arena.share(newer) for _ in range(3)]
        assert (model == 1).all()
        rig.intake.cancel([WORKER])
        kept.append(rig.arena.share(newer))
        assert (model == 0).all()

    play(scene)


def test_a_restarted_worker_is_asked_again(play):
    async def scene(rig):
        request, first = await rig.ask(), rig.socket
        first.close()
        await until(lambda: rig.socket is not first)
        assert await rig.request() == request
        await assert_only_the_next_is_heard(rig, request)

    play(scene)


def test_a_pid_that_a_dead_worker_left_to_another_process_is_not_killed(play):
    async def scene(rig):
        [stranger], dead = rig.bodies, rig.socket
        dead.recv(MAX_ANSWER_BYTES)  # its Start
        dead.close()  # before the host has read its pid
        await until(lambda: rig.socket is not dead)
        stranger.terminate()
        assert stranger.wait() == -signal.SIGTERM

    play(scene)


@pytest.mark.parametrize(
    ("value", "signer", "heard"), [(5, WORKER, True), (5, 1, False), (np.nan, WORKER, False)]
)
def test_a_commitment_to_a_crafted_vector_needs_no_copy_but_a_signature_and_sound_bytes(
    play, value, signer, heard
):
    async def scene(rig):
        rig.lab.held = lambda step: [WORKER]
        rig.begin_asking()
        rig.write(value)
        crafted = examine(rig.layout, rig.outbox, rig.arena.take_input("crafted"))
        rig.intake.release([crafted], Seen((), ()))
        frame = rig.answer(await rig.request(), signer)
        rig.write(7)
        await rig.say(frame)
        await until(lambda: rig.checks)
        assert not rig.checks[0].args[1].intake[2].any()  # nothing was copied
        await rig.run_check()
        assert bool(rig.heard[0]) == heard
        assert rig.inputs.find(WORKER, crafted.digest) is (crafted.data if heard else None)

    play(scene)
