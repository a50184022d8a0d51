"""What a host sends its workers does not grow with a defense's calls, nor with an attack's vectors."""

import asyncio
import os
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from tests.host.rig import WORKER, Rig
from tests.host.test_stripes import new_input
from turncoat.defenses import Context
from turncoat.defenses.operations import MAX_REQUESTS
from turncoat.defenses.rules.centered_clip import MAX_ITERATIONS, CenteredClip
from turncoat.exchange.group import Group
from turncoat.exchange.handout import hand_out_pieces
from turncoat.exchange.mailbox import Mailbox
from turncoat.exchange.sums import Sums
from turncoat.kernels.combine import SliceAdder
from turncoat.kernels.examine import Examined
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.protocol.messages import Attempt, Member, Ticket
from turncoat.protocol.statements import NOTHING, Statement
from turncoat.spec.layout import Layout
from turncoat.worker.arena import Arena, ArenaView, Ref
from turncoat.worker.frames import (
    MAX_ORDER_BYTES,
    MOST_IN_FRAME,
    SliceRequest,
    decode_order,
    encode,
    items_of,
)
from turncoat.worker.hooks import Seen


@pytest.mark.parametrize("iterations", [3, 16, 17, MAX_ITERATIONS])
def test_owners_get_the_aggregate_from_few_blocks_and_a_request_that_fits(iterations):
    layout, random, mailbox = Layout(8, 2000), np.random.default_rng(0), Mailbox()
    arena, ticket = Arena(layout), Ticket(Attempt(1, 1), 1)
    view = ArenaView(arena.read_only_descriptor)
    os.close(arena.read_only_descriptor)
    inputs = {worker: arena.take_input(worker) for worker in range(layout.slices)}
    for data in inputs.values():
        data[:] = new_input(layout, random)
    mailbox.open(ticket)
    begin = SimpleNamespace(members=[Member(0, 1, 0, layout.stripes)], is_on_one_computer=True)
    group = Group(None, mailbox, layout, 0, begin, ticket)
    start = arena.share(np.zeros((layout.slices, layout.width), np.float32))
    exchange = Sums(arena, start, Notebook(Pages(layout, arena.slots), start, False))
    pieces = exchange.gather(group, inputs)

    rule = CenteredClip(iterations=iterations, radius=1.0)
    aggregate = rule.apply(pieces, start, 0, "whole", Context(1)).aggregate
    work, holds, _ = exchange.hand_out(group, pieces, inputs, start, aggregate)([])[0]

    assert len(encode(work)) < MAX_ORDER_BYTES // 2
    assert sum(block.nbytes for block in holds) < 20 * start.nbytes
    adder = SliceAdder(view.memory, layout.width)
    for index in range(layout.slices):
        assert adder.add(index, work.additions).tobytes() == aggregate[index].tobytes()


@pytest.mark.parametrize("count", [0, MOST_IN_FRAME, MAX_ITERATIONS, 3 * MAX_REQUESTS])
def test_an_order_fits_its_frame_and_brings_every_plan(count):
    layout = Layout(8, 2000)
    arena, slots = Arena(layout), np.arange(8)
    view = ArenaView(arena.read_only_descriptor)
    os.close(arena.read_only_descriptor)
    start, plans = (
        arena.share(np.zeros((8, layout.width), np.float32)),
        arena.share(np.arange(count)[:, None]),
    )
    pieces, scales = SimpleNamespace(slices=range(8), workers=slots), np.ones((8, 8), np.float32)
    work, _holds, _ = hand_out_pieces(arena, pieces, start, list(plans), 0, start, slots, scales)

    claim = Statement("slice", 511, 1 << 20, NOTHING, 511, NOTHING, NOTHING)
    frame = encode(SliceRequest(1 << 40, claim, work))
    assert len(frame) <= MAX_ORDER_BYTES
    told = items_of(view, decode_order(frame).work.plans, list[Ref])
    assert [view.array(ref)[0] for ref in told] == list(range(count))


def test_a_held_worker_hears_of_thousands_of_crafted_vectors(tmp_path):
    async def scenario():
        with closing(Rig(tmp_path)) as rig:
            rig.lab.held = lambda step: [WORKER]
            rig.begin_asking()
            data = [rig.arena.take_input("crafted") for _ in range(5000)]
            crafted = [Examined(each, at.to_bytes(32), 1.0) for at, each in enumerate(data)]
            rig.intake.release(crafted, Seen((), ()))
            told = items_of(rig.view, (await rig.request()).crafted, list[tuple[int, bytes]])
            assert list(told) == [(rig.arena.slot(each.data), each.digest) for each in crafted]

    asyncio.run(scenario())
