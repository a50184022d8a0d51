"""Kernels work up to their limits, and refuse offsets and indexes that lead outside their buffers."""

import subprocess
import sys

import numpy as np
import pytest

from turncoat.kernels import combine, linear, measures, packing, sums
from turncoat.kernels.batches import BatchArrays, ExampleTable
from turncoat.kernels.buffers import NO_SPAN, Misfit, call, span
from turncoat.kernels.combine import NO_ARRAY, Addition, Block, SliceAdder
from turncoat.kernels.examine import examine, shape_of
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.kernels.switchboard import Switchboard
from turncoat.spec.layout import ALIGN, LARGEST_GROUP, Layout
from turncoat.spec.schema import MAX_ROWS, MAX_WORKERS

OUTSIDE = [-(2**63), -3, 2**20, 2**61, 2**63 - 1]
ON_A_SMALL_STACK = f"""
import threading
from concurrent.futures import ThreadPoolExecutor
import numpy as np
from turncoat.kernels.combine import Block, pack_buckets
from turncoat.kernels.sums import Adding, Rows, add_up

def work():
    ones, slots = np.ones((1, {MAX_WORKERS}, 64), np.int8), np.arange({MAX_WORKERS})
    weights, out = np.ones(ones.shape[:2]), np.empty((1, 1, 64), np.int32)
    adding = Adding(Rows(ones, slots, weights, slots), slots, weights, 1, len(slots))
    units = adding.aim(adding.largest(), np.zeros((1, 1)), out)
    add_up([adding], range(1))
    assert np.allclose(units * out, len(slots))
    floats = Block(ones.astype(np.float32), slots, slots[None])
    assert (floats.float_sum(weights, None, None) == slots.sum()).all()
    slots = slots[:{MAX_ROWS}]
    for subsets in None, pack_buckets(slots[None], len(slots)):
        assert (Block(ones, slots, slots[None]).middle_mean(2, False, subsets) == np.median(slots)).all()

threading.stack_size(160 << 10)
ThreadPoolExecutor(1).submit(work).result()
"""


def ones(rows, slices=2):
    return Block(np.ones((slices, rows, ALIGN), np.int8), np.arange(rows), np.ones((slices, rows)))


def test_the_layout_and_the_kernels_have_the_same_constants():
    assert (sums.lib.LARGEST_GROUP, packing.lib.PACKED_RUN) == (LARGEST_GROUP, ALIGN)


def test_the_most_workers_need_no_large_stack():
    subprocess.run([sys.executable, "-c", ON_A_SMALL_STACK], check=True)


def test_more_rows_or_subsets_than_workers_are_refused():
    with pytest.raises(Misfit):
        ones(MAX_WORKERS + 1).extremes()
    with pytest.raises(Misfit):
        ones(2).middle_mean(1, False, np.ones((1, 1, MAX_ROWS + 1), np.uint32))
    with pytest.raises(Misfit):
        ones(MAX_ROWS + 1).middle_mean(1, False)


@pytest.mark.parametrize("index", [-1, *OUTSIDE])
def test_an_index_from_an_array_is_checked_as_it_is_used(index):
    good, bad, floats = np.arange(2), np.array([0, index]), np.ones((2, ALIGN), np.float32)
    block, slots = ones(2), good.copy()
    table = ExampleTable(floats, good, slots, None)
    by_piece, by_scale = (
        sums.Rows(block.values, a, block.scales, b) for a, b in ((slots, good), (good, slots))
    )
    notebook = Notebook(
        Pages(layout := Layout(2, 9), np.zeros((2, layout.input_bytes), np.uint8)), None, False
    )
    order = *span(np.eye(2)), *span(np.stack([good, bad]))
    slots[1] = block.slots[1] = index
    for use in (
        lambda: block.distances(None),
        lambda: by_piece.distances(None),
        lambda: by_scale.summarise_scales(),
        lambda: table.draw(1, 1, bytes(8), table.room(1)),
        lambda: table.draw(index, 1, bytes(8), table.room(1)),
        lambda: table.draw(0, index, bytes(8), table.room(1)),
        lambda: measures.pick_columns(ones(2), bad),
        lambda: packing.pack_rows([(floats, packing.Like(floats, bad))], [0, 2]),
        lambda: packing.pack_rows([(floats, packing.Like(floats[::-1], bad))], [0, 2]),
        lambda: packing.pack_rows([(floats, None)], [0, index, 2]),
        lambda: packing.unpack_rows(
            packing.pack_rows([(floats, None)], [0, 2]), [range(index)], [(floats, None)]
        ),
        lambda: combine.add_runs(np.ones((2, 2)), [range(index), range(index, 2)]),
        lambda: sums.Rows(block.values, good, block.scales, good).distances(
            None, [range(index), range(index, 2)]
        ),
        lambda: call(sums.lib.fill_page, notebook.struct, index),
        lambda: call(combine.pairs_lib.select_in_turn, *order, 2, 1, 1, *span(np.empty(2, bool))),
    ):
        with pytest.raises(Misfit):
            use()


@pytest.mark.parametrize("field", Addition._fields)
def test_an_addition_must_lie_within_the_shared_memory(field):
    adder, sound = SliceAdder(np.zeros(1024, np.uint8).data, ALIGN), Addition(0, 1, 2, 0, 0, 0, 0, 1, 0, 0)
    assert not adder.add(1, [sound, sound._replace(point=NO_ARRAY, least_units=NO_ARRAY)]).any()
    for wrong in 1016, *OUTSIDE:
        for position, addition in (1, sound._replace(**{field: wrong})), (wrong, sound):
            with pytest.raises(Misfit):
                adder.add(position, [addition])


def test_whole_numbers_are_not_drawn_into_room_for_floats():
    table = ExampleTable(np.ones((2, 9), np.uint16), np.arange(2), None, None)
    with pytest.raises(Misfit):
        table.draw(0, 2, bytes(8), BatchArrays(np.empty((1, 9), np.float32), np.empty(1, np.int64)))


def test_an_input_and_its_copy_must_be_whole_and_the_copy_among_those_of_the_notebook():
    layout, board = Layout(4, 300), Switchboard([bytes(32)], 0)
    all_ = np.zeros((4, size := layout.input_bytes), np.uint8)
    notebook = Notebook(Pages(layout, all_[1:3]), None, False)
    request, shape = (None, 0, 1, b"order", 0, bytes(32)), shape_of(layout, notebook)
    board.ask(*request, shape, all_[0], all_[2])
    copies = all_[0], all_[3], all_[1, :-1], all_.ravel()[size + ALIGN :]
    for source, copy in (all_[0, :-1], all_[1]), *((all_[0], each) for each in copies):
        with pytest.raises(Misfit):
            examine(layout, source, copy, notebook)
        with pytest.raises(ValueError, match="its shape needs"):
            board.ask(*request, shape, source, copy)
    for short in None, shape[:-1]:
        with pytest.raises(ValueError, match="its shape needs"):
            board.ask(*request, short, all_[0], all_[1])


@pytest.mark.parametrize("shape", [(0, ALIGN), (3, 0), (0, 0)])
def test_empty_arrays_come_back_from_packing(shape):
    values = np.empty(shape, np.float32)
    for like in None, packing.Like(values, np.arange(len(values))):
        [packed] = packing.pack_rows([(values, like)], [0, len(values)])
        packing.unpack_rows([packed], [range(len(values))], [(values, like)])
        assert len(packed) == 8 + 12 * len(values)


def test_sums_of_nothing_are_zero():
    assert not ones(300).pair_distances(range(2, 2)).any()
    none, y = span(np.empty(0, np.float32)), np.ones(6, np.float32)
    linear.forward(none, none, NO_SPAN, span(y), (2, 0, 3))
    assert not y.any()
