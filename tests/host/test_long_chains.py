"""What a host keeps and sends for its owners does not grow with a defense's iterations."""

import os
from types import SimpleNamespace

import numpy as np
import pytest

from tests.host.test_stripes import new_input
from turncoat.defenses import Context
from turncoat.defenses.rules.centered_clip import MAX_ITERATIONS, CenteredClip
from turncoat.exchange.group import Group
from turncoat.exchange.mailbox import Mailbox
from turncoat.exchange.sums import Sums
from turncoat.kernels.combine import SliceAdder
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.protocol.messages import Attempt, Member, Ticket
from turncoat.protocol.statements import NOTHING, Statement
from turncoat.spec.layout import Layout
from turncoat.worker.arena import Arena, ArenaView, Ref
from turncoat.worker.frames import MAX_ORDER_BYTES, PiecesWork, SliceRequest, encode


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


def test_a_full_order_fits_its_frame_with_a_plan_for_each_iteration():
    ref = Ref(1 << 40, "<f8", (1, 1025))
    work = PiecesWork(511, ref, ref, ref, ref, ref, [ref] * MAX_ITERATIONS)
    request = SliceRequest(1 << 40, Statement("slice", 511, 1 << 20, NOTHING, 511, NOTHING, NOTHING), work)
    assert len(encode(request)) <= MAX_ORDER_BYTES
