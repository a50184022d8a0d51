"""The shortcuts of the defenses' kernels change no bit of the sums that stored runs were made with."""

import numpy as np
import pytest

from turncoat.kernels import isa
from turncoat.kernels.combine import Block, pack_buckets, pack_subsets, unfold

SLICES = 2


@pytest.fixture(params=isa.available(), autouse=True)
def instruction_set(request):
    with isa.forced(request.param):
        yield


def random_pieces(rows, width, dtype):
    random = np.random.default_rng(rows)
    values = random.uniform(-129, 128, (SLICES, rows, width)).astype(dtype)
    return values, random.uniform(0.5, 2, (SLICES, rows)).astype(np.float32)


def block_of(values, scales):
    return Block(values, np.arange(values.shape[1]), scales)


def add_neighbours(parts):
    while len(parts) > 1:
        parts = parts[0::2] + parts[1::2]
    return parts[0]


def mean_in_order(values, marks):
    """Fours from left to right, then pairwise up to 32, then those from left to right."""
    members = np.zeros((-(-len(values) // 32) * 32, values.shape[1]), np.float32)
    members[: len(values)][marks] = values[marks]
    fours = members.reshape(-1, 8, 4, values.shape[1]).cumsum(axis=2)[:, :, -1]
    return add_neighbours(fours.swapaxes(0, 1)).cumsum(axis=0)[-1] / np.float32(marks.sum())


@pytest.mark.parametrize("dtype", [np.int8, np.float32])
@pytest.mark.parametrize(("rows", "count"), [(1, 1), (7, 3), (33, 70), (70, 700)])
def test_means_of_subsets_are_added_in_one_order_whether_stored_or_not(rows, count, dtype):
    block, random = block_of(*random_pieces(rows, 128, dtype)), np.random.default_rng(0)
    marks = random.random((SLICES, count, rows)) < random.random((SLICES, count, 1))
    marks[:, np.arange(count), random.integers(rows, size=count)] = True
    marks[:, count // 2 :: 5] = marks[:, :1]
    subsets = np.stack([pack_subsets(each) for each in marks])
    means = np.empty((SLICES, count, 128), np.float32)
    block.subset_means(subsets, means)
    for index in range(SLICES):
        values = block.decode(index)
        np.testing.assert_array_equal(means[index], [mean_in_order(values, each) for each in marks[index]])
    stored = block_of(means, np.ones((SLICES, count)))
    for by_value in (False, True):
        keep = count - count // 3 * 2
        assert (
            block.middle_mean(keep, by_value, subsets).tobytes()
            == stored.middle_mean(keep, by_value).tobytes()
        )


def test_buckets_are_packed_like_any_subsets():
    buckets = np.random.default_rng(0).integers(9, size=(SLICES, 70))
    expected = [pack_subsets(each == np.arange(9)[:, None]) for each in buckets]
    np.testing.assert_array_equal(pack_buckets(buckets, 9), expected)


@pytest.mark.parametrize("dtype", [np.int8, np.float32])
def test_a_pair_is_as_far_apart_among_repeated_and_nearly_repeated_rows_as_alone(dtype):
    values, scales = random_pieces(41, 4160, dtype)
    for twin in (0, 5, 6, 20, 33, 40):
        values[:, twin], scales[:, twin] = values[:, 3], scales[:, 3]
    values[-1, 6, -1] = 1 + abs(values[-1, 6, -1] // 2) * -np.sign(values[-1, 6, -1])
    scales[-1, 20] *= 2
    block = block_of(values, scales)
    matrix = unfold(block.pair_distances(range(SLICES)), 41)
    decoded = np.concatenate([block.decode(index) for index in range(SLICES)], axis=1).astype(float)
    assert np.flatnonzero(matrix[3] == 0).tolist() == [0, 3, 5, 33, 40]
    for one in (0, 6, 17, 20, 40):
        np.testing.assert_allclose(matrix[one], ((decoded - decoded[one]) ** 2).sum(axis=1), rtol=1e-5)
        for other in set(range(41)) - {one}:
            alone = Block(values, np.array([one, other]), scales[:, [one, other]])
            assert alone.pair_distances(range(SLICES))[0] == matrix[one, other]


@pytest.mark.parametrize("fill", [None, -128, 127])
def test_the_second_way_to_pairs_gives_the_same_bits(fill):
    values, scales = random_pieces(41, 4160, np.int8)
    values[:, 7], scales[:, 7] = values[:, 3], scales[:, 3]
    if fill:
        values[:] = fill
    block, again = block_of(values, scales), np.empty(41 * 20)
    pairs = block.pair_distances(range(SLICES), again=again)
    assert again.tobytes() == pairs.tobytes() == block.pair_distances(range(SLICES)).tobytes()


@pytest.mark.parametrize("place", [0, 64 + 8, 3 * 64 - 8])
def test_the_second_way_finds_dot_products_that_are_not_those_of_the_pieces(place):
    """The kernel writes its result over a few values, after it has multiplied them."""
    values = np.random.default_rng(0).integers(-128, 128, (1, 4, 64), np.int8)
    again = values.reshape(-1)[place:][:24].view(np.float64)
    block = Block(values, np.arange(3), np.array([[0.3, 0.7, 1.1]]))
    assert (block.pair_distances(range(1), again=again) > 0).all() and (again == -1).all()


@pytest.mark.parametrize("rows", [1, 2, 5, 6, 13, 40])
def test_a_float_sum_adds_row_after_row_and_leaves_out_those_without_weight(rows):
    random = np.random.default_rng(rows)
    values = (random.normal(size=(1, rows, 4160)) * 10.0 ** random.integers(12, size=(rows, 1))).astype("f4")
    weights, expected = random.normal(size=(1, rows)), np.zeros(4160)
    values[0, ::3], weights[0, ::3] = np.inf, 0
    for row in np.flatnonzero(weights):
        expected += weights[0, row] * values[0, row].astype(np.float64)
    result = Block(values, np.arange(rows), np.ones((1, rows))).float_sum(weights, None, None)
    assert result.tobytes() == expected.astype(np.float32).tobytes()


@pytest.mark.parametrize("dtype", [np.int8, np.float32])
@pytest.mark.parametrize("rows", [1, 9])
def test_extremes_are_each_columns_lowest_and_highest_value(rows, dtype):
    block = block_of(*random_pieces(rows, 4160, dtype))
    values = np.stack([block.decode(index) for index in range(block.slices)])
    np.testing.assert_array_equal(block.extremes(), [values.min(axis=1), values.max(axis=1)])


def test_the_sign_of_an_extreme_zero_is_the_last_rows():
    values = np.zeros((1, 2, 64), np.float32)
    values[0, 0, ::2] = values[0, 1, 1::2] = -0.0
    for extreme in Block(values, np.arange(2), np.ones((1, 2))).extremes():
        assert extreme.tobytes() == values[0, 1].tobytes()
