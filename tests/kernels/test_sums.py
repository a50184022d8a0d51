"""Group sums follow their definition, and their checks pass whatever is sound and nothing else."""

import numpy as np
import pytest

from tests.kernels.test_combine import SLICES, block_of, instruction_set, random_pieces  # noqa: F401
from turncoat.kernels import isa
from turncoat.kernels.combine import add_runs
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.kernels.sums import Adding, Rows, add_up, checksums
from turncoat.spec.layout import Layout

SHAPES = [(0, 64), (1, 64), (9, 576), (70, 4096 + 192)]


class Noted:
    """Random inputs, with a notebook."""

    def __init__(self, count, width, slices=SLICES, fill=None):
        self.layout = layout = Layout(slices, slices * width, most_stripes=3)
        random, self.slots = np.random.default_rng(count), np.arange(count)
        inputs = np.zeros((count + 1, layout.input_bytes), np.uint8)
        self.values, self.scales = layout.pieces(inputs).swapaxes(0, 1), layout.scales(inputs).T
        self.values[:] = random.integers(-128, 128, self.values.shape) if fill is None else fill
        self.scales[:] = random.uniform(0.5, 2, self.scales.shape) if fill is None else 1
        self.point = random.normal(size=(slices, width)).astype(np.float32)
        self.notebook = Notebook(Pages(layout, inputs), self.point, has_squares=True)

    def add(self, weights, sets=2, share=0.0, slots=None):
        """The sums, their units, and the slices that fail the check."""
        slots = self.slots if slots is None else slots
        self.notebook.complete(slots)
        rows = Rows(self.values, slots, self.scales, slots)
        adding = Adding(rows, np.arange(len(slots)) // 8, weights, sets, len(slots))
        given, is_wrong = adding.check_with(self.notebook.struct)
        sums, largest = np.empty((rows.slices, sets, rows.width), np.int32), adding.largest()
        units = adding.aim(largest, share * largest, sums)
        add_up([adding], range(rows.slices))
        assert np.array_equal(given, checksums(sums.reshape(len(sums), -1)))
        return sums, units.T[..., None], is_wrong


def by_definition(values, scales, weights, share):
    """One slice's (2, width) sums, and their units."""
    count, columns, sums, units = len(values), np.arange(values.shape[1]), [], []
    for power, most in (1, 2**20 - 16), (2, 2**14 - 1):
        weights = weights * scales
        finest, coarsest = abs(weights).max() / most, share * abs(weights).max()
        fitting = next(k for k in range(17) if (count * 128**power * most >> k) + count < 2**31)
        shift = max([fitting, *(k for k in range(17) if finest * 2**k <= coarsest)])
        step = max(finest, coarsest / 2**shift)
        units.append(step * 2**shift)
        seed = int(np.float64(units[0]).view(np.uint64))
        for _ in range(3):
            seed = (seed ^ seed >> 32) * 0x9E3779B97F4A7C15 % 2**64
        terms = np.rint(weights * (1 / step)).astype(int)[:, None] * values.astype(int) ** power
        exact = np.add.reduceat(terms, range(0, count, 8))
        dithers = (seed >> 32) + 0x6A09E667 * np.arange(len(exact))[:, None] + 0x9E3779B9 * columns
        sums.append((exact + (dithers % 2**32 >> 32 - shift) >> shift).sum(axis=0))
    return sums, units


@pytest.mark.parametrize("share", [0, 1e-3, 0.25])
@pytest.mark.parametrize(("rows", "width"), SHAPES)
def test_sums_are_near_the_true_ones_and_the_same_everywhere(rows, width, share):
    noted, random = Noted(rows, width), np.random.default_rng(0)
    weights = random.normal(size=(SLICES, rows)) * 10.0 ** random.integers(-6, 3, (SLICES, rows))
    weights[:, 3::5], slots = 0, np.sort(random.integers(0, rows, rows))  # some several times
    sums, units, is_wrong = noted.add(weights, 2, share, slots)
    assert not is_wrong.any()
    values = noted.values[:, slots] * noted.scales[:, slots, None].astype(float)
    for power, bits in (1, 20), (2, 14):
        true, unit = np.einsum("sr,srw->sw", weights, values**power), units[:, power - 1]
        largest = np.abs(weights * noted.scales[:, slots] ** power).max(axis=1, initial=0)[:, None]
        of_weights = rows * 128**power * np.maximum(largest / 2**bits, unit / 2**16)
        assert (np.abs(unit * sums[:, power - 1] - true) <= -(-rows // 8) * unit + of_weights).all()
    for at in range(SLICES if rows else 0):
        defined = by_definition(noted.values[at, slots], noted.scales[at, slots], weights[at], share)
        assert np.array_equal(sums[at], defined[0]) and units[at].ravel().tolist() == defined[1]
    with isa.forced("plain"):
        assert np.array_equal(noted.add(weights, 2, share, slots)[0], sums)
    alone, _, is_wrong = noted.add(weights, 1, share, slots)
    assert np.array_equal(alone, sums[:, :1]) and not is_wrong.any()


@pytest.mark.parametrize("differs", [None, "slots", "groups", "leading"])
@pytest.mark.parametrize(("count", "width"), SHAPES)
def test_sums_made_together_are_those_made_apart(count, width, differs):
    noted, random = Noted(count, width), np.random.default_rng(0)
    noted.notebook.complete(noted.slots)
    groups = np.sort(random.permutation(count + count // 2)[:count]) // 8
    weights = random.normal(size=(2, SLICES, count)) * (random.random((2, SLICES, count)) < 0.8)

    def aimed(sets):
        change = differs if sets == 1 else None
        slots = noted.slots[::-1].copy() if change == "slots" else noted.slots
        rows = Rows(noted.values, slots, noted.scales, slots)
        adding = Adding(rows, groups + (change == "groups"), weights[sets - 1], sets, count)
        checks, largest = adding.check_with(noted.notebook.struct), adding.largest()
        sums = np.empty((SLICES, sets, width), np.int32)
        return adding, [sums, adding.aim(largest, largest / 4**sets, sums, change == "leading"), *checks]

    together, apart = [aimed(2), aimed(1)], [aimed(2), aimed(1)]
    add_up([adding for adding, _ in together], range(SLICES))
    for (_, found), (adding, expected) in zip(together, apart, strict=True):
        add_up([adding], range(SLICES))
        assert all(map(np.array_equal, found, expected)) and not found[-1].any()


@pytest.mark.parametrize("key", [-(2**15), 2**15 - 1])
@pytest.mark.parametrize("fill", [-128, 127])
def test_the_largest_values_and_keys_overflow_no_fingerprint(fill, key):
    noted = Noted(16, 8192, fill=fill)
    noted.notebook.pages.keys[:2048], noted.notebook.pages.keys[2048:5120] = key, key >> 5
    for weight in (1.0, -1.0):
        assert not noted.add(np.full((1, 16), weight))[2].any()
        sums, units, is_wrong = noted.add(np.full((1, 16), weight), 1, slots=np.zeros(16, np.int64))
        assert not is_wrong.any() and np.allclose(units * sums, 16 * weight * fill)


@pytest.mark.parametrize("sets", [1, 2])
def test_any_change_since_the_notes_shows_in_its_slice(sets):
    """Also changes that cancel in a plain total, or that lie in columns with the same key."""
    noted, random = Noted(20, 3072), np.random.default_rng(sets)
    weights = random.uniform(0.1, 1, (1, 20))
    assert not noted.add(weights, sets, 0.25)[2].any()
    for trial in range(300):
        index, row, column = random.integers((SLICES, 20, 1024))
        piece, other = noted.values[index, row], column + (1024 if trial % 2 else 1)
        before = piece.copy()
        if trial % 3:
            piece[[column, other]] ^= np.int8(-128 >> random.integers(8))
        else:
            piece[[column, other]] = piece[[other, column]]
        is_wrong = noted.add(weights, sets, 0.25)[2]
        assert np.flatnonzero(is_wrong).tolist() == ([index] if (piece != before).any() else [])
        piece[:] = before


@pytest.mark.parametrize("key", range(5))
def test_each_key_is_checked(key):
    noted = Noted(3, 64)
    noted.notebook.complete(noted.slots)
    noted.notebook.pages.array["prints"][2, 1, key] += 1
    assert noted.add(np.ones((1, 3)))[2].tolist() == [False, True]


@pytest.mark.parametrize("size", [0, 1e-42, 1e-3, 1, 1e37, np.inf, np.nan])
@pytest.mark.parametrize(("rows", "width"), SHAPES)
def test_both_kernels_give_the_same_distances(rows, width, size):
    block = block_of(*random_pieces(rows, width, np.int8))
    point = np.random.default_rng(0).normal(size=(SLICES, width)).astype(np.float32)
    point[0] *= np.float32(size)
    for given in (point, None):
        both = Rows(block.values, block.slots, block.scales, block.slots).distances(given)
        np.testing.assert_array_equal(both, [block.distances(given)] * 2)


def test_noted_distances_are_added_stripe_by_stripe_and_a_spoilt_point_shows():
    noted = Noted(5, 1088, slices=11)
    noted.notebook.complete(noted.slots)
    by_slice = block_of(noted.values[:, :5], noted.scales[:, :5]).distances(noted.point)
    totals = add_runs(by_slice, noted.layout.stripes_in(range(11))).cumsum(axis=0)[-1]
    np.testing.assert_array_equal(noted.notebook.distances(noted.slots), [totals] * 2)
    noted.point[7, 3] += 0.01
    assert np.flatnonzero(noted.notebook.spoilt_slices()).tolist() == [7]
