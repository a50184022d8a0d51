"""Packing loses no bit, and sums of short precision can be packed."""

import contextlib

import numpy as np
import pytest

from turncoat.kernels import isa
from turncoat.kernels.combine import finish_sum
from turncoat.kernels.packing import Like, pack_rows, unpack_rows

CHECKSUM, HEAD = 8, 12  # bytes of a parcel, and of each row


def pack(rows, like=None):
    return pack_rows([(rows, like)], [0, len(rows)])[0]


def unpack(packed, out):
    unpack_rows([packed], [range(len(out))], [(out, None)])


def through_the_link(array, like=None):
    """The runs' bytes, once every instruction set has given the same and got the array back."""
    sent, rows = set(), array.reshape(-1, array.shape[-1])
    like = None if like is None else Like(like[::-1], np.arange(len(like))[::-1].copy())
    for name in isa.available():
        with isa.forced(name):
            packed, out = pack(rows, like), np.ones_like(rows)
            unpack_rows([packed], [range(len(rows))], [(out, like)])
        assert out.tobytes() == array.tobytes()
        sent.add(packed.tobytes())
    (packed,) = sent
    return len(packed) - CHECKSUM - HEAD * len(rows)


@pytest.mark.parametrize("bits", range(33))
def test_a_run_of_integers_takes_the_bits_that_it_needs(bits):
    least = -(1 << bits >> 1)
    values = np.random.default_rng(bits).integers(least, max(-least, 1), (3, 2, 128), np.int32)
    values[..., ::64] = least
    assert through_the_link(values) == 12 * (1 + 8 * bits)


@pytest.mark.parametrize("bits", range(32))
def test_a_run_with_no_negative_value_needs_no_sign(bits):
    values = np.random.default_rng(bits).integers(0, 1 << bits, (3, 128), np.int32)
    values[..., ::64] = (1 << bits) - 1
    assert through_the_link(values) == 6 * (1 + 8 * bits)


def test_a_sum_that_is_rounded_further_takes_fewer_bits():
    sums = np.random.default_rng(0).integers(-4000, 4000, (1, 2, 1, 640), np.int32)
    rounded = finish_sum(sums, np.ones(2), None, None, np.array([8.0, 64.0]))
    assert np.array_equal(rounded, np.rint(sums[0, :, 0] / [[8], [64]]) * [[8], [64]])
    assert through_the_link(rounded) == 2 * 10 + 10 * 8 * (10 + 7)


@pytest.mark.parametrize("unit", [0, 1e-52, 1e-46, 1e-9, 3, 1e29])
def test_a_short_sum_is_within_its_rounding_and_takes_sixteen_bits(unit):
    sums = np.random.default_rng(0).integers(-(2**30), 2**30, (1, 4, 1, 4160), np.int32)
    sums[0, 1] //= 1000
    sums[0, 2, 0, 7] = 2**31 - 1
    exact = finish_sum(sums, np.full(4, unit), None, None)
    results = set()
    for name in isa.available():
        with isa.forced(name):
            results.add((short := finish_sum(sums, np.full(4, unit), None, None, np.zeros(4))).tobytes())
    errors = np.abs(short.astype(float) - exact).max(axis=1)
    assert len(results) == 1 and (errors <= 2.0**-15 * np.abs(exact).max(axis=1).astype(float)).all()
    assert unit < 1e-50 or through_the_link(short) <= 4 * 65 * 129


@pytest.mark.parametrize("bits", range(9))
def test_a_run_of_bytes_takes_the_bits_that_it_needs_and_never_grows(bits):
    least = -(1 << bits >> 1)
    values = np.random.default_rng(bits).integers(least, max(-least, 1), (3, 128), np.int8)
    values[..., ::64] = least
    assert through_the_link(values) == 6 * (1 + 8 * bits)


@pytest.mark.parametrize("unit", [2.0**-149, 2.0**-10, 2.0**100])
@pytest.mark.parametrize(
    ("factor", "bits"), [(1, 3.6), (-1, 3.6), (-0.3, 3.6), (0, 16), (np.nan, 16), (np.inf, 16)]
)
def test_floats_travel_as_their_differences_from_like_ones_if_that_helps(unit, factor, bits):
    random = np.random.default_rng(0)
    multiples = random.integers(20_000, 30_000, (2, 640))
    like = (multiples + random.integers(-3, 4, multiples.shape)) * unit * factor
    size = through_the_link((multiples * unit).astype(np.float32), like.astype(np.float32))
    assert unit < 1e-38 or size <= 2 * 10 * (1 + 8 * bits)


def test_a_float_with_all_its_digits_comes_back_among_rounded_ones():
    values = np.ones((2, 64), np.float32)
    values[1, 5] = 0.1
    assert through_the_link(values) <= 9 + values[1].nbytes


@pytest.mark.parametrize("odd", [1e-4, np.nan, np.inf, -0.0])
def test_other_floats_travel_as_they_are(odd):
    values = np.ones((2, 64), np.float32)
    values[1, 5] = odd
    assert through_the_link(values) == 9 + values[1].nbytes


@pytest.mark.parametrize("dtype", [np.int8, np.int32, np.float32])
def test_bytes_of_another_length_are_refused(dtype):
    values = (np.arange(256) // 3).astype(dtype).reshape(2, 128)
    packed = pack(values)
    for size in (*range(len(packed)), len(packed) + 1):
        with pytest.raises(ValueError, match="not a packed array"):
            unpack(np.resize(packed, size), values)


@pytest.mark.parametrize("seed", range(20))
def test_any_integers_come_back_whatever_they_are_like(seed):
    random = np.random.default_rng(seed)
    like = random.standard_cauchy((40, 448)) * 2.0 ** random.integers(-3, 34, (40, 1))
    values = like * random.normal(size=(40, 1)) + random.laplace(size=like.shape) * 4.0 ** random.integers(15)
    values[::3], values[1, :128] = abs(values[::3]), 0
    values, integers = (each.clip(-(2**31), 2**31 - 1).astype(np.int32) for each in (values, like))
    for alike in None, integers, like.astype(np.float32):
        assert through_the_link(values, alike) <= values.nbytes + values.size // 64


@pytest.mark.parametrize("dtype", [np.int8, np.int32, np.float32])
def test_spoilt_bytes_are_refused_or_fill_only_their_rows(dtype):
    random = np.random.default_rng(0)
    packed = pack((np.rint(random.laplace(0, 4, (2, 512))) + 0).astype(dtype))
    for _ in range(2000):
        spoilt, out = packed.copy(), np.full((4, 512), 7, dtype)
        spoilt[random.integers(len(spoilt), size=3)] = random.integers(256, size=3)
        with contextlib.suppress(ValueError):
            unpack(spoilt, out[1:3])
        assert (out[[0, 3]] == 7).all()


@pytest.mark.parametrize("runs", [2, 25, 300])
@pytest.mark.parametrize("tail", [3, 1e3, 1e6])
def test_bytes_come_back_though_their_differences_from_the_like_row_are_wider(runs, tail):
    like = np.random.default_rng(runs).normal(size=(5, runs, 64)).astype(np.float32)
    like[:, np.arange(runs) % 7 > 0, ::9] *= tail  # where the factor is not fitted
    like = like.reshape(5, -1)
    signs = (127 * np.sign(like)).astype(np.int8)
    assert through_the_link(signs, like) <= signs.nbytes + signs.size // 64


def test_sound_rows_are_refused_in_another_order_or_set():
    values = np.random.default_rng(0).integers(-128, 128, (2, 2, 64), np.int8)
    values[..., 0], sets = -128, [(values[:, k], None) for k in range(2)]
    [parcel] = pack_rows(sets, [0, 2])
    rows = parcel[CHECKSUM:].reshape(4, -1)
    unpack_rows([parcel], [range(2)], sets)
    for order in [1, 0, 2, 3], [2, 1, 0, 3], [0, 2, 1, 3]:
        with pytest.raises(ValueError, match="checksum"):
            unpack_rows([np.append(parcel[:CHECKSUM], rows[order])], [range(2)], sets)
