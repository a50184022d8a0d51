"""Workers can read the arena but not write it, and a block stays as it is while anything refers to it."""

import mmap
import os
import random

import numpy as np
import pytest

from turncoat.spec.layout import Layout
from turncoat.worker.arena import INPUTS_PER_WORKER, Arena, ArenaView

LAYOUT = Layout(4, 1000)


@pytest.fixture
def arena():
    arena = Arena(LAYOUT)
    yield arena
    os.close(arena.read_only_descriptor)


def test_a_worker_sees_what_the_host_wrote_and_cannot_change_it(arena):
    descriptor = arena.read_only_descriptor
    block = arena.share(np.arange(12, dtype=np.float32).reshape(3, 4))
    seen = ArenaView(descriptor).array(arena.ref(block[1:]))
    np.testing.assert_array_equal(seen, block[1:])
    with pytest.raises(ValueError, match="read-only"):
        seen[0] = 0
    with pytest.raises(PermissionError):
        mmap.mmap(descriptor, mmap.PAGESIZE)
    for change in (lambda: os.pwrite(descriptor, b"x", 0), lambda: os.ftruncate(descriptor, 0)):
        with pytest.raises(OSError):
            change()
    assert block[0, 0] == 0 and block.sum() == 66


def test_a_block_is_reused_only_when_its_last_view_is_gone(arena):
    block = arena.take((2, 100), np.float32)
    offset, view = arena.ref(block).offset, block[1, 5:].view(np.uint8)
    del block
    other = arena.take((2, 100), np.float32)
    assert arena.ref(other).offset != offset
    del view
    assert arena.ref(arena.take((2, 100), np.float32)).offset == offset


def test_living_blocks_never_overlap_and_inputs_lie_on_the_grid(arena):
    draw, living = random.Random(0), {}
    for number in range(2000):
        if draw.random() < 0.5:
            block = arena.take((draw.randrange(1, 5000),), np.uint8)
            block[:] = number % 256
        else:
            block = arena.take_input(draw.randrange(3))
            arena.slots[arena.slot(block)] = number % 256
        living[number] = block
        if len(living) > 30:
            oldest = draw.choice(list(living))
            assert (living.pop(oldest) == oldest % 256).all()
    assert max(arena.ref(block).offset for block in living.values()) < 200 * 8192


def test_reserved_blocks_serve_arrays_of_any_smaller_size(arena, monkeypatch):
    size = 5 << 20
    arena.reserve(size, 2)
    monkeypatch.setattr("turncoat.worker.arena.ask_for_huge_pages", pytest.fail)
    small, large = (arena.take((count,), np.uint8, size) for count in (3 << 20, size))
    assert {arena.ref(small).offset, arena.ref(large).offset} == {0, 8 << 20}


def test_no_other_block_takes_the_memory_that_is_prepared_for_inputs(monkeypatch):
    arena, workers = Arena(Layout(4, 2 << 20)), range(4)
    arena.prepare(len(workers))
    _state = arena.take((8 << 20,), np.uint8)
    monkeypatch.setattr("turncoat.worker.arena.ask_for_huge_pages", lambda _: pytest.fail("fresh memory"))
    inputs = [arena.take_input(worker) for worker in workers for _ in range(INPUTS_PER_WORKER)]
    arena.prepare(len(workers))
    assert len(set(map(arena.slot, inputs))) == len(inputs)
    os.close(arena.read_only_descriptor)


def test_opening_the_arena_again_gives_no_right_to_write(arena):
    block = arena.share(np.full(100, 7, np.uint8))
    with open(f"/proc/self/fd/{arena.read_only_descriptor}", "r+b", buffering=0) as again:  # noqa: PTH123
        changes = [
            lambda: mmap.mmap(again.fileno(), mmap.PAGESIZE),
            lambda: again.write(b"x"),
            lambda: again.truncate(0),
        ]
        for change in changes:
            with pytest.raises(PermissionError):
                change()
    block += 1  # the host still can
    assert (block == 8).all()


def test_workers_that_come_and_go_take_no_more_room_than_the_first(arena):
    slots = set()
    for worker in range(10):
        arena.on_placed([worker], [worker - 1])
        slots.add(arena.slot(arena.take_input(worker)))
    assert len(slots) == 1


def test_whoever_waits_for_fresh_memory_hears_of_each_block():
    arena, heard = Arena(Layout(4, 2 << 20)), []
    arena.on_fresh_memory = lambda: heard.append(1)
    for _ in range(2):
        inputs = [arena.take_input(worker) for worker in range(4)]
        assert len(heard) == len(inputs)
        del inputs
    os.close(arena.read_only_descriptor)
