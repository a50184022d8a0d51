"""Encodes inputs. Every function releases the GIL for its long part.

An int8 piece is its values divided by a scale, which is their largest magnitude over 127, and
rounded up or down at random so that the expected result is exact. A float32 piece is its values,
with a scale of 1. A piece that is not finite becomes zeros with a NaN scale. A piece's bits depend
only on its values, the seed and the number of its slice.
"""

import math
from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.buffers import Span, byte_span, call, span, with_end
from turncoat.kernels.isa import native
from turncoat.spec.layout import ALIGN, Bytes, Floats, Layout

ffi, lib = native("codec")

MAX_FACTOR_ROWS: int = lib.MAX_FACTOR_ROWS
KEY_BYTES = 8

Need = Literal["digest", "input", "norm"]  # each with those before it. Even a digest comes with the scales


class Factors(NamedTuple):
    """The matrix `left.T @ right`, which is how a linear layer's weight gradient arises."""

    left: Floats  # (rows, outputs)
    right: Floats  # (rows, inputs)


Part = Floats | Factors | int  # an int stands for that many zeros


class Parts:
    """A vector as consecutive parts. It refers to their arrays, so it follows changes to them."""

    def __init__(self, parts: Sequence[Part]) -> None:
        self.parts = parts
        self._buffers: list[Span] = []
        table = ffi.new("Part[]", len(parts))
        self.arguments, self.size = (*with_end(table), len(parts)), 0
        for entry, part in zip(table, parts, strict=True):
            if isinstance(part, int):
                entry.size = part
            elif isinstance(part, Factors):
                if not len(part.left) == len(part.right) <= MAX_FACTOR_ROWS:
                    raise ValueError(f"factors need equally many rows, at most {MAX_FACTOR_ROWS}")
                entry.rows, entry.columns = part.right.shape
                entry.size = part.left.shape[1] * entry.columns
                entry.left, entry.left_end = self._hold(part.left)
                entry.right, entry.right_end = self._hold(part.right)
            else:
                entry.size, (entry.values, entry.values_end) = part.size, self._hold(part)
            self.size += entry.size

    def _hold(self, array: Floats) -> Span:
        if array.dtype != np.float32:
            raise ValueError(f"expected float32 values, not {array.dtype}")
        self._buffers.append(span(array))
        return self._buffers[-1]


def encode(
    values: Floats, scales_out: Floats, pieces_out: NDArray[Any], seed: bytes, first_slice: int = 0
) -> None:
    """Encode (slices, width) `values`, from slice `first_slice` on, in the type of `pieces_out`."""
    slices, width = values.shape
    if pieces_out.shape != values.shape or scales_out.shape != (slices,) or width % ALIGN:
        raise ValueError(f"cannot encode {values.shape} into {scales_out.shape} and {pieces_out.shape}")
    if scales_out.dtype != np.float32 or pieces_out.dtype not in (np.int8, np.float32):
        raise ValueError(f"cannot encode into {scales_out.dtype} scales and {pieces_out.dtype} pieces")
    if slices > 1 and not (pieces_out.flags.c_contiguous and scales_out.flags.c_contiguous):
        for k in range(slices):
            encode(values[k : k + 1], scales_out[k : k + 1], pieces_out[k : k + 1], seed, first_slice + k)
        return
    job = _job(slices, width, pieces_out.dtype == np.float32, seed)
    job.first_slice = first_slice
    job.out = _encoded(byte_span(scales_out, writable=True), byte_span(pieces_out, writable=True))
    _run(job, Parts([np.ascontiguousarray(values, np.float32)]))


def encode_parts(
    layout: Layout,
    parts: Parts,
    out: Bytes,
    seed: bytes,
    momentum: Bytes | None = None,
    decay: float = 0.0,
    slices: range | None = None,
) -> None:
    """Encode `decay * momentum + (1 - decay) * parts` in one pass. A missing momentum is zero.

    The extras are left as they are.
    With `slices`, only those are written, and `parts` begin with the first of them.
    """
    _run(_input_job(layout, parts, out, seed, momentum, decay, slices), parts)


def encode_and_hash(
    layout: Layout, parts: Parts, out: Bytes, seed: bytes, momentum: Bytes | None, decay: float, need: Need
) -> tuple[bytes, float]:
    """As `encode_parts`, and return the digest and the norm, or 0 for it, that `examine` would find."""
    job, digest = _input_job(layout, parts, out, seed, momentum, decay, None), ffi.new("uint8_t[32]")
    job.digest, job.digest_end = with_end(digest)
    job.is_dropped, squares = need == "digest", ffi.new("double[1]")
    if need == "norm":
        if job.is_float32:
            raise ValueError("only 8-bit inputs are measured as they are encoded")
        job.squares, job.squares_end = with_end(squares)
    _run(job, parts)
    return bytes(ffi.buffer(digest)), math.sqrt(squares[0])


def encode_varied(
    layout: Layout, source: Bytes, noise: Floats, starts: NDArray[np.uint16], out: Bytes, seed: bytes
) -> None:
    """Encode an input again, with each piece multiplied by the `noise` from its one of the `starts` on."""
    parts = Parts([])
    job = _input_job(layout, parts, out, seed, source, 1.0, None)
    job.noise, job.noise_end = span(noise)
    job.noise_starts, job.noise_starts_end = span(starts)
    job.size = layout.size
    _run(job, parts)


def _input_job(
    layout: Layout,
    parts: Parts,
    out: Bytes,
    seed: bytes,
    momentum: Bytes | None,
    decay: float,
    slices: range | None,
) -> Any:
    first, end = (0, layout.slices) if slices is None else (slices.start, slices.stop)
    if not 0 <= first <= end <= layout.slices or parts.size > (end - first) * layout.width:
        raise ValueError(f"{parts.size} values do not fit slices {first} to {end} of {layout}")
    job = _job(end - first, layout.width, layout.encoding == "float32", seed)
    job.first_slice, job.keep, job.share = first, decay, 1 - decay
    job.out = _input(layout, out, first, writable=True)
    if momentum is not None and decay:
        job.parent = _input(layout, momentum, first)
    if gap := layout.extras_at - 4 * layout.slices:  # after the scales, and the digest covers it
        out[4 * layout.slices :][:gap] = 0
    return job


def encode_input(layout: Layout, vector: Floats, out: Bytes, seed: bytes) -> None:
    """Encode a whole vector, padded or not, into `out`."""
    layout.extras(out)[:] = 0
    encode_parts(layout, Parts([np.ascontiguousarray(vector, np.float32)]), out, seed)


def _input(layout: Layout, buffer: Bytes, first_slice: int, writable: bool = False) -> tuple[Any, ...]:
    start, end = byte_span(buffer, writable)
    if len(start) < layout.input_bytes:
        raise ValueError(f"an input takes {layout.input_bytes} bytes, not {len(start)}")
    pieces, skipped = start + layout.scales_bytes, first_slice * layout.width * layout.dtype.itemsize
    return _encoded((start + 4 * first_slice, pieces), (pieces + skipped, end))


def _encoded(scales: Span, pieces: Span) -> tuple[Any, ...]:
    return ffi.cast("float *", scales[0]), ffi.cast("float *", scales[1]), *pieces


def _job(slices: int, width: int, is_float32: bool, seed: bytes) -> Any:
    job = ffi.new("Encoding *")
    job.slices, job.width, job.is_float32, job.share = slices, width, is_float32, 1.0
    job.key = int.from_bytes(seed[:KEY_BYTES], "little")
    return job


def _run(job: Any, parts: Parts) -> None:
    call(lib.encode, job, *parts.arguments)
