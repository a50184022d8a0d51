# mypy: disable-error-code="no-untyped-def, untyped-decorator, assignment"
"""Momentum, encoding and BLAKE3 on a GPU, in Triton, with the very bits of `kernels/codec.py`.

The probe of every run compares the two. A tile of a piece is mixed twice, for the peak and for the rounding,
which costs less than storing it. Each thread hashes one chunk, and then one pair at each level of the tree.
"""

import torch
import triton
import triton.language as tl
from torch import Tensor

from turncoat.spec.layout import Layout

ROWS = 256  # of a tile. Each has the codec's 16 lanes
THREADS = 128  # of a block that hashes
CHUNK_BYTES, BLOCK_BYTES = 1024, 64
LEAST_MAGNITUDE = tl.constexpr(2.0**-100)
MOST_SCALE = tl.constexpr(2.0**121)  # from which on 128 times a scale overflows
IV = tl.constexpr(
    (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
)
CHUNK_START, CHUNK_END, PARENT, ROOT = map(tl.constexpr, (1, 2, 4, 8))


class Encoder:
    """From `gradient` and `parent` to `out`, whose extras stay. Set `key` and `has_parent` first."""

    def __init__(
        self, layout: Layout, momentum: float, gradient: Tensor, parent: Tensor, out: Tensor
    ) -> None:
        self._layout, self._momentum, self._gradient, self._parent, self._out = (
            layout,
            momentum,
            gradient,
            parent,
            out,
        )
        self.key, self.has_parent = (out.new_zeros(1, dtype=torch.int64) for _ in range(2))
        self.squares = out.new_zeros(layout.slices, dtype=torch.int64)  # of each 8-bit piece
        self.digest = out.new_zeros(8, dtype=torch.int32)
        self._peaks = out.new_zeros(layout.slices, dtype=torch.int32)
        self._values = out.new_zeros((2, triton.cdiv(len(out), CHUNK_BYTES), 8), dtype=torch.int32)

    def launch(self) -> None:
        layout, kind = self._layout, getattr(torch, self._layout.encoding)
        parent, out = (
            (each.view(torch.float32), each[layout.scales_bytes :].view(kind))
            for each in (self._parent, self._out)
        )
        mixing = self._gradient, *parent, self.has_parent, float(self._momentum), 1.0 - self._momentum
        self._peaks.zero_()
        self.squares.zero_()
        for rounds in False, True:
            _encode[triton.cdiv(layout.width, 16 * ROWS), layout.slices](
                *mixing,
                layout.width,
                self._peaks,
                self.key,
                *out,
                self.squares,
                ROWS,
                rounds,
                enable_fp_fusion=False,
            )
        values, spare = self._values
        count, words, blocks = len(values), self._out.view(torch.int64), len(self._out) // BLOCK_BYTES
        _hash_chunks[(triton.cdiv(count, THREADS),)](
            words, blocks, values if count > 1 else self.digest, THREADS
        )
        while count > 1:
            pairs = (count + 1) // 2
            _hash_pairs[(triton.cdiv(pairs, THREADS),)](
                values, count, spare if pairs > 1 else self.digest, THREADS
            )
            count, values, spare = pairs, spare, values


# fmt: off
@triton.jit
def _encode(gradient, parent_scales, parent_pieces, has_parent, keep, share, width, peaks, key,
            scales, pieces, squares, rows: tl.constexpr, rounds: tl.constexpr):
    piece = tl.program_id(1)
    row, lane = tl.program_id(0) * rows + tl.arange(0, rows)[:, None], tl.arange(0, 16)[None, :]
    at, inside = piece.to(tl.int64) * width + row * 16 + lane, row * 16 < width
    is_float: tl.constexpr = pieces.dtype.element_ty == tl.float32
    kept = keep * tl.load(parent_scales + piece) * tl.load(parent_pieces + at, inside, 0).to(tl.float32)
    if is_float:
        kept = tl.where(tl.abs(kept) < LEAST_MAGNITUDE, 0.0, kept)
    kept = tl.where(inside & (tl.load(has_parent) != 0), kept, 0.0)
    mixed = tl.fma(tl.full(kept.shape, share, tl.float32), tl.load(gradient + at, inside, 0.0), kept)
    if not rounds:  # as integers, magnitudes keep their order and NaN is the largest
        tl.atomic_max(peaks + piece, tl.max(mixed.to(tl.int32, bitcast=True) & 0x7FFFFFFF), sem="relaxed")
    else:
        peak = tl.load(peaks + piece).to(tl.float32, bitcast=True)
        nan = tl.full((), 0x7FC00000, tl.int32).to(tl.float32, bitcast=True)
        if is_float:
            scale = tl.where(peak < float("inf"), 1.0, nan)
            tl.store(pieces + at, tl.where(scale > 0, mixed, 0.0), inside)
        else:
            scale = tl.div_rn(peak, 127.0)
            scale = tl.where(scale < MOST_SCALE, tl.where(peak < LEAST_MAGNITUDE, 0.0, scale), nan)
            word = _random_word(tl.load(key).to(tl.uint64), (piece * 16 + lane).to(tl.uint64))
            dither = word.to(tl.uint32) + row.to(tl.uint32) * (word >> 32).to(tl.uint32)
            fixed = mixed * tl.div_rn(65536.0, scale)
            nearest = (tl.abs(fixed) + 8388608.0).to(tl.int32, bitcast=True) & 0x7FFFFF  # it is below 2^23
            whole = (tl.where(fixed < 0, -nearest, nearest) + (dither >> 16).to(tl.int32)) >> 16
            whole = tl.where(scale > 0, tl.minimum(tl.maximum(whole, -127), 127), 0)
            tl.store(pieces + at, whole.to(tl.int8), inside)
            tl.atomic_add(squares + piece, tl.sum(whole * whole).to(tl.int64), sem="relaxed")
        tl.store(scales + piece, scale, tl.program_id(0) == 0)


@triton.jit
def _random_word(key, index):
    z = key + index * 0x9E3779B97F4A7C15
    z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9
    z = (z ^ (z >> 27)) * 0x94D049BB133111EB
    return z ^ (z >> 31)


@triton.jit(do_not_specialize=["blocks"])
def _hash_chunks(words, blocks, values, threads: tl.constexpr):
    chunk = tl.program_id(0) * threads + tl.arange(0, threads)
    own = tl.minimum(blocks - chunk * 16, 16)  # blocks. An input is made of whole ones
    value = _initial(threads)
    for block in range(16):
        message = ()
        for k in tl.static_range(8):
            pair = tl.load(words + chunk.to(tl.int64) * 128 + block * 8 + k, block < own, 0)
            message += (pair.to(tl.uint32), (pair >> 32).to(tl.uint32))
        ending = tl.where(blocks <= 16, CHUNK_END + ROOT, CHUNK_END)
        flags = tl.where(block == 0, CHUNK_START, 0) + tl.where(block == own - 1, ending, 0)
        new, chosen = _compress(value, message, chunk.to(tl.uint32), flags.to(tl.uint32), threads), ()
        for k in tl.static_range(8):
            chosen += (tl.where(block < own, new[k], value[k]),)
        value = chosen
    for k in tl.static_range(8):
        tl.store(values + chunk * 8 + k, value[k].to(tl.int32), own > 0)


@triton.jit(do_not_specialize=["count"])
def _hash_pairs(values, count, parents, threads: tl.constexpr):
    """A last value without a partner moves up as it is."""
    pair, zero = tl.program_id(0) * threads + tl.arange(0, threads), tl.zeros((threads,), tl.uint32)
    message = ()
    for k in tl.static_range(16):
        message += (tl.load(values + pair * 16 + k, 2 * pair + k // 8 < count, 0).to(tl.uint32),)
    flags = zero + tl.where(count == 2, PARENT + ROOT, PARENT).to(tl.uint32)
    value = _compress(_initial(threads), message, zero, flags, threads)
    for k in tl.static_range(8):
        word = tl.where(2 * pair + 1 < count, value[k], message[k])
        tl.store(parents + pair * 8 + k, word.to(tl.int32), 2 * pair < count)


@triton.jit
def _initial(threads: tl.constexpr):
    value = ()
    for k in tl.static_range(8):
        value += (tl.full((threads,), IV[k], tl.uint32),)
    return value


@triton.jit
def _compress(value, m, counter, flags, threads: tl.constexpr):
    a0, a1, a2, a3, b0, b1, b2, b3 = value
    c0, c1, c2, c3, _, _, _, _ = _initial(threads)
    d0, d1, d2, d3 = counter, tl.zeros_like(counter), tl.zeros_like(counter) + 64, flags
    for _round in tl.static_range(7):
        a0, b0, c0, d0 = _mix(a0, b0, c0, d0, m[0], m[1])
        a1, b1, c1, d1 = _mix(a1, b1, c1, d1, m[2], m[3])
        a2, b2, c2, d2 = _mix(a2, b2, c2, d2, m[4], m[5])
        a3, b3, c3, d3 = _mix(a3, b3, c3, d3, m[6], m[7])
        a0, b1, c2, d3 = _mix(a0, b1, c2, d3, m[8], m[9])
        a1, b2, c3, d0 = _mix(a1, b2, c3, d0, m[10], m[11])
        a2, b3, c0, d1 = _mix(a2, b3, c0, d1, m[12], m[13])
        a3, b0, c1, d2 = _mix(a3, b0, c1, d2, m[14], m[15])
        m = (m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13],
             m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8])
    return a0 ^ c0, a1 ^ c1, a2 ^ c2, a3 ^ c3, b0 ^ d0, b1 ^ d1, b2 ^ d2, b3 ^ d3


@triton.jit
def _mix(a, b, c, d, x, y):
    a += b + x
    d = _rotate(d ^ a, 16)
    c += d
    b = _rotate(b ^ c, 12)
    a += b + y
    d = _rotate(d ^ a, 8)
    c += d
    return a, _rotate(b ^ c, 7), c, d


@triton.jit
def _rotate(word, bits: tl.constexpr):
    return (word >> bits) | (word << (32 - bits))
