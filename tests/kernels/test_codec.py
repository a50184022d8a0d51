"""The codec against its definition in NumPy, on every instruction set."""

import ctypes
import mmap

import numpy as np
import pytest
from blake3 import blake3

from tests.decoding import decode_input
from turncoat.kernels import isa
from turncoat.kernels.codec import (
    Factors,
    Parts,
    encode,
    encode_and_hash,
    encode_input,
    encode_parts,
)
from turncoat.kernels.examine import examine
from turncoat.spec.layout import Layout
from turncoat.spec.seeds import derive

SEED = derive(0, "test")
each_encoding = pytest.mark.parametrize("encoding", ["int8", "float32"])


@pytest.fixture(params=isa.available())
def each_isa(request):
    with isa.forced(request.param):
        yield


def normal(seed, *shape):
    return np.random.default_rng(seed).normal(size=shape).astype(np.float32)


def encoded(layout, vector, seed=SEED):
    out = np.full(layout.input_bytes, 0xAB, np.uint8)
    encode_input(layout, vector, out, seed)
    return out


def rounded_by_definition(values, seed, slice_index):
    key = np.frombuffer(seed[:8], "<u8")
    z = key + (16 * slice_index + np.arange(16, dtype=np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ (z >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> 27)) * np.uint64(0x94D049BB133111EB)
    z ^= z >> 31
    turns = np.arange(len(values) // 16, dtype=np.uint32)[:, None]
    dither = (z.astype(np.uint32) + turns * (z >> 32).astype(np.uint32)).ravel() >> 16
    scale = np.abs(values).max() / np.float32(127)
    fixed = np.rint(values * (np.float32(65536) / scale)).astype(np.int64)
    return scale, np.clip((fixed + dither) >> 16, -127, 127)


def random_parts(random):
    parts, values = [], []
    for kind in random.integers(3, size=6):
        rows, outputs, inputs = (int(random.integers(1, most)) for most in (12, 20, 300))
        left = np.maximum(normal(random, rows, outputs), 0)
        right = normal(random, rows, inputs)
        parts.append((Factors(left, right), right, inputs)[kind])
        values.append((left.T.astype(float) @ right, right, np.zeros(inputs))[kind].ravel())
    return Parts(parts), np.concatenate(values)


@pytest.mark.parametrize("size", [1e-25, 1, 1e30])
def test_int8_pieces_follow_the_definition(each_isa, size):
    values = normal(1, 5, 448) * np.float32(size)
    scales, pieces = np.empty(5, np.float32), np.empty((5, 448), np.int8)
    encode(values, scales, pieces, SEED, first_slice=3)
    for k in range(5):
        scale, piece = rounded_by_definition(values[k], SEED, 3 + k)
        assert scales[k] == scale
        assert np.array_equal(pieces[k], piece)


def test_rounding_is_unbiased_and_its_errors_are_uncorrelated():
    layout, trials = Layout(1, 256), 4000
    vector = np.full(256, 0.3, np.float32)
    vector[0] = 127
    errors = np.array(
        [decode_input(layout, encoded(layout, vector, derive(k))) - vector for k in range(trials)]
    )
    assert np.abs(errors).max() < 1
    assert np.abs(errors.mean(0)).max() < 5 * 0.46 / np.sqrt(trials)
    assert np.abs(np.corrcoef(errors[:, 1:].T) - np.eye(255)).max() < 6 / np.sqrt(trials)


@each_encoding
def test_a_slice_has_the_same_bits_alone_or_in_a_strided_buffer(encoding):
    layout = Layout(6, 6 * 128, encoding)
    values = normal(2, 6, 128)
    whole = encoded(layout, values.ravel())
    scales, pieces = np.zeros((3, 2), np.float32), np.zeros((3, 2, 128), layout.dtype)
    encode(values[2:5], scales[:, 1], pieces[:, 1], SEED, first_slice=2)
    assert np.array_equal(pieces[:, 1], layout.pieces(whole)[2:5])
    assert np.array_equal(scales[:, 1], layout.scales(whole)[2:5])
    assert not pieces[:, 0].any()


@each_encoding
@pytest.mark.parametrize("seed", range(12))
def test_momentum_over_factors_is_right_and_has_the_same_bits_everywhere(encoding, seed):
    random = np.random.default_rng(seed)
    parts, gradient = random_parts(random)
    layout = Layout(int(random.integers(1, 40)), len(gradient), encoding)
    momentum = encoded(layout, normal(seed, len(gradient))) if seed % 3 else None
    expected = 0.1 * np.pad(gradient, (0, layout.padded - layout.size))
    expected += 0 if momentum is None else 0.9 * decode_input(layout, momentum)

    results = set()
    for shift, name in enumerate(isa.available()):  # also at other alignments, over other old contents
        out = np.full(layout.input_bytes + 16 * shift, shift + 1, np.uint8)[16 * shift :]
        with isa.forced(name):
            encode_parts(layout, parts, out, SEED, momentum, 0.9)
            results.add((out.tobytes(), examine(layout, out).norm))
    assert len(results) == 1
    step = np.repeat(layout.scales(out), layout.width) if encoding == "int8" else 0
    assert np.all(np.abs(decode_input(layout, out) - expected) <= step + 1e-5)


@each_encoding
@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf])
def test_a_value_that_is_not_finite_marks_only_its_piece(each_isa, encoding, value):
    layout = Layout(3, 3 * 64 - 5, encoding)
    vector = normal(3, layout.size)
    vector[-1] = value
    out = encoded(layout, vector)
    assert layout.scales(out)[2].tobytes() == np.float32(np.nan).tobytes()
    assert not layout.pieces(out)[2].any()
    assert np.isfinite(decode_input(layout, out)[:128]).all()
    assert np.isnan(examine(layout, out).norm)


@each_encoding
def test_decaying_momentum_ends_at_zero_and_is_never_malformed(each_isa, encoding):
    layout = Layout(2, 100, encoding)
    momentum = encoded(layout, normal(4, 100))
    for step in range(160):
        out = np.empty_like(momentum)
        encode_parts(layout, Parts([100]), out, derive(step), momentum, 0.5)
        assert np.isfinite(examine(layout, out).norm)
        momentum = out
    assert not layout.pieces(momentum).any()


@each_encoding
def test_checking_copies_and_gives_the_norm(each_isa, encoding):
    layout = Layout(3, 500_000, encoding)
    source = encoded(layout, np.sign(normal(5, layout.size)) * np.float32(1e30))
    copy = np.zeros_like(source)
    norm = examine(layout, source, copy).norm
    assert norm == pytest.approx(np.linalg.norm(decode_input(layout, source).astype(float)), rel=1e-6)
    assert np.array_equal(source, copy)


@pytest.mark.parametrize(
    ("encoding", "scale", "value"),
    [("int8", scale, 100) for scale in (-1, np.nan, np.inf, 3e36)]
    + [("int8", 1e30, 0), ("int8", 1, 7), ("float32", 2, 1), ("float32", 1, np.inf), ("float32", 1, np.nan)],
)
def test_malformed_inputs_have_no_norm(each_isa, encoding, scale, value):
    layout = Layout(4, 256, encoding)
    out = encoded(layout, normal(6, 256))
    layout.scales(out)[2], layout.pieces(out)[2] = scale, value
    assert np.isnan(examine(layout, out, np.empty_like(out)).norm)


def test_nothing_is_read_past_the_end_of_a_part(each_isa):
    pages = np.frombuffer(mmap.mmap(-1, 2 * mmap.PAGESIZE), np.uint8)
    guard = ctypes.c_void_p(pages.ctypes.data + mmap.PAGESIZE)
    assert ctypes.CDLL(None).mprotect(guard, mmap.PAGESIZE, 0) == 0
    vector = pages[: mmap.PAGESIZE].view(np.float32)[-37:]
    vector[:] = normal(7, 37)
    layout = Layout(4, 37, "float32")
    assert np.array_equal(decode_input(layout, encoded(layout, vector))[:37], vector)


def test_buffers_of_the_wrong_size_or_kind_are_refused():
    layout = Layout(4, 256)
    out = np.zeros(layout.input_bytes, np.uint8)
    with pytest.raises(ValueError, match="beyond its arrays"):
        examine(layout, out[:-1])
    with pytest.raises(ValueError, match="do not fit"):
        encode_input(layout, normal(8, 257), out, SEED)
    out.flags.writeable = False
    with pytest.raises(ValueError, match="read-only"):
        encode_input(layout, normal(8, 256), out, SEED)


@each_encoding
@pytest.mark.parametrize("shift", [0, 16])
@pytest.mark.parametrize(
    ("slices", "size"), [(1, 3), (5, 900), (4, 1000), (256, 32768), (509, 150_001), (3, 250_000)]
)
def test_hashing_while_encoding_gives_the_same_input_and_its_blake3(each_isa, encoding, shift, slices, size):
    layout, values = Layout(slices, size, encoding), normal(1, size)
    values[size // 2] = np.inf if shift else 0
    momentum, parts = encoded(layout, normal(2, size)), Parts([values])
    wanted, room = np.empty_like(momentum), np.empty(layout.input_bytes + 256, np.uint8)
    encode_parts(layout, parts, wanted, SEED, momentum, 0.9)
    out, beyond = np.split(room[-room.ctypes.data % 64 + shift :], [layout.input_bytes])
    for need in ("digest", "input", "norm")[: 3 if encoding == "int8" else 2]:
        room[:] = 0xAB
        digest, norm = encode_and_hash(layout, parts, out, SEED, momentum, 0.9, need)
        assert digest == blake3(wanted).digest()
        assert need != "norm" or np.array_equal(norm, examine(layout, wanted).norm, equal_nan=True)
        written = layout.scales_bytes if need == "digest" else layout.input_bytes
        assert np.array_equal(out[:written], wanted[:written])
        assert (beyond == 0xAB).all()
