"""Whatever bytes a worker sends, its host gets the first well-formed answer to a live request, or nothing."""

import asyncio
import math
import random
import socket
import struct

import msgspec
import numpy as np
import pytest
from blake3 import blake3
from msgspec.structs import replace

from tests.host.rig import SIGNERS, until
from tests.kernels.test_examine import an_input
from turncoat.kernels._switchboard import (
    CLOSED,
    FLOODS,
    JUNK_PER_REQUEST,
    MAX_ANSWER_BYTES,
    SENT,
    UNASKED,
    UNSENT,
)
from turncoat.kernels.examine import shape_of
from turncoat.kernels.switchboard import Switchboard
from turncoat.protocol.statements import NOTHING, Statement
from turncoat.spec.layout import Layout
from turncoat.worker.frames import MAX_ERROR_CHARS, Answer, encode, encode_answer

HEAD = struct.Struct("=Q32s64sdBH")
RESULT = bytes(range(32))


class Lines:
    """A real switchboard, with the test at the other end of each line."""

    def __init__(self):
        self.board, self.news = Switchboard([signer.public for signer in SIGNERS], 3), asyncio.Queue()
        self.board.listen(Answer, lambda *news: self.news.put_nowait(news))
        kind = socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK
        self.ours, self.theirs = zip(*(socket.socketpair(type=kind) for _ in SIGNERS), strict=True)
        for line, sock in enumerate(self.ours):
            self.board.attach(line, sock.fileno())

    async def ask(self, number, *intake, line=0):
        self.board.ask(f"call {number}", line, number, b"order", 0, encode(claim_of(line)), *intake)
        self.board.flush()
        assert await self.receive(line) == b"order"

    async def receive(self, line=0):
        return await asyncio.get_running_loop().sock_recv(self.theirs[line], 100)

    async def say(self, *frames, line=0):
        for frame in frames:
            await asyncio.get_running_loop().sock_sendall(self.theirs[line], frame)

    async def answer(self):
        """The next news that is not of a flood."""
        while (news := await self.news.get())[1] == FLOODS:
            pass
        return news


def play(scene):
    async def main():
        lines = Lines()
        try:
            await scene(lines)
        finally:
            for line, ends in enumerate(zip(lines.ours, lines.theirs, strict=True)):
                lines.board.attach(line, -1)
                for sock in ends:
                    sock.close()

    asyncio.run(main())


def claim_of(line):
    return Statement("input", line, 1, NOTHING, line, NOTHING, NOTHING)


def true_answer(number, result=RESULT, line=0, error=""):
    signature = SIGNERS[line].sign(replace(claim_of(line), result=result)).signature
    return encode_answer(number, result, signature, 0.5, True, error)


def mutated(draw, frame):
    frame = bytearray(frame)
    for _ in range(draw.randint(1, 3)):
        at = draw.choice(
            [0, 7, HEAD.size - 3, HEAD.size - 2, HEAD.size - 1, *draw.choices(range(len(frame) + 1), k=9)]
        )
        cut = draw.choice([0, 1, 1, 9, 200])
        frame[at : at + cut] = draw.randbytes(draw.choice([cut, cut, cut, 0, 1, 9, 5000]))
    return bytes(frame)


def read_plainly(frame, number):
    """What the switchboard should make of a frame."""
    if not HEAD.size <= len(frame) <= MAX_ANSWER_BYTES:
        return None
    said, result, signature, loss, finite, error_bytes = HEAD.unpack_from(frame)
    if said != number or len(frame) != HEAD.size + error_bytes:
        return None
    is_authentic = not error_bytes and frame[8:104] == true_answer(number, result)[8:104]
    error = frame[HEAD.size :].decode(errors="replace")
    return Answer(number, result, signature, loss, bool(finite), error, is_authentic)


def test_fuzzed_frames_are_dropped_or_read_as_plain_python_reads_them():
    async def scene(lines):
        draw, verdicts = random.Random(0), []
        for number in range(1, 4000):
            sound = [true_answer(number), true_answer(number, error="é" * draw.randrange(1, 900))]
            frames = [mutated(draw, draw.choice(sound)) for _ in range(8)]
            frames += [draw.randbytes(draw.randrange(200)), sound[0]]
            await lines.ask(number)
            await lines.say(*frames)
            first = next(filter(None, (read_plainly(frame, number) for frame in frames)))
            line, token, answer = await lines.answer()
            assert (line, token, repr(answer)) == (0, f"call {number}", repr(first))
            verdicts.append(answer.is_authentic)
            await lines.ask(1 << 63)  # so that no frame is left over that may have the next number
            await lines.say(encode_answer(1 << 63))
            assert (await lines.answer())[2].number == 1 << 63
        assert 500 < sum(verdicts) < len(verdicts) - 500

    play(scene)


@pytest.mark.parametrize(
    "frame",
    [
        true_answer(7)[:-1],
        true_answer(7) + b"\0",
        true_answer(7)[:-2] + b"\xff\xff",
        true_answer(7, error="cut")[:-1],
        *(
            true_answer(7)[:-2] + struct.pack("H", n) + bytes(n)
            for n in (MAX_ANSWER_BYTES - HEAD.size + 1, 65535)
        ),
    ],
    ids=["short", "trailing byte", "endless error", "short error", "a byte too long", "far too long"],
)
def test_a_crafted_frame_is_dropped(frame):
    async def scene(lines):
        await lines.ask(7)
        await lines.say(frame, true_answer(7, NOTHING))
        assert (await lines.answer())[2].result == NOTHING

    play(scene)


def test_the_longest_honest_answer_fits():
    async def scene(lines):
        said = 2**64 - 1, bytes(32), bytes(64), 1.0, False, "𝛼" * MAX_ERROR_CHARS
        await lines.ask(said[0])
        await lines.say(encode_answer(*said))
        assert msgspec.structs.astuple((await lines.answer())[2])[:7] == (*said, False)

    play(scene)


def test_each_check_gets_its_own_verdict():
    async def scene(lines):
        layout = Layout(4, 5000)
        sources = [an_input(layout, seed) for seed in range(40)]
        copies = [np.zeros_like(source) for source in sources]
        for n in range(40):
            await lines.ask(n, shape_of(layout), sources[n], copies[n], line=n % 4)
        for n, source in enumerate(sources):
            signer = (n + (n % 3 == 0)) % 4
            await lines.say(true_answer(n, blake3(source.tobytes()).digest(), signer), line=n % 4)
        for _ in sources:
            line, _, answer = await lines.answer()
            n, is_true = answer.number, bool(answer.number % 3)
            assert (line, answer.is_authentic, math.isfinite(answer.norm)) == (n % 4, is_true, is_true)
            assert np.array_equal(copies[n], sources[n] * is_true)

    play(scene)


def test_a_flood_is_named_and_then_not_read_and_holds_up_no_other_line():
    async def scene(lines):
        lines.board.slow_floods(1000.0)
        for number in range(5):
            await lines.ask(number)
            await lines.say(*[b"junk"] * JUNK_PER_REQUEST, true_answer(number))
            assert (await lines.news.get())[1] == f"call {number}"
        await lines.ask(8)
        await lines.say(*[b"junk"] * (2 * JUNK_PER_REQUEST + 1))
        assert await lines.news.get() == (0, FLOODS, None)
        await lines.say(true_answer(8))
        await lines.ask(9, line=1)
        await lines.say(true_answer(9, line=1), line=1)
        assert (await lines.news.get())[1] == "call 9" and lines.board.state(0, 8) == SENT
        lines.theirs[0].close()
        assert {(await lines.answer())[1] for _ in range(2)} == {"call 8", CLOSED}

    play(scene)


def test_an_unasked_error_is_heard_only_during_a_roll_call():
    async def scene(lines):
        await lines.ask(1)
        await lines.say(encode_answer(5, error="dropped"), true_answer(1))
        assert (await lines.answer())[1] == "call 1"
        lines.board.ask("roll call", 0, 2, b"order")
        lines.board.flush()
        await lines.say(encode_answer(5), encode_answer(5, error="late"))
        _, notice, answer = await lines.answer()
        assert (notice, answer.error) == (UNASKED, "late")

    play(scene)


def test_requests_wait_in_order_for_room_in_a_full_socket_unless_withdrawn():
    async def scene(lines):
        for number in range(3000):
            lines.board.ask(None, 0, number, encode(number).ljust(1000))
        lines.board.flush()
        await until(lambda: lines.board.state(0, 0) == SENT)
        assert lines.board.withdraw(0, 2998) == UNSENT
        for number in [*range(2998), 2999]:
            assert (await lines.receive()).startswith(encode(number))

    play(scene)
