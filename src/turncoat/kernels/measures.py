"""Typed access to c/measures.c: inner products, signs and single columns of a block's rows."""

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.buffers import call, input_span, span
from turncoat.kernels.combine import Block, Doubles
from turncoat.kernels.isa import native
from turncoat.kernels.parallel import parallel
from turncoat.spec.layout import ALIGN, Floats

ffi, lib = native("measures")


def products(block: Block, point: Floats) -> Doubles:
    """(slices, rows) inner products with a (slices, width) point."""
    out = np.empty((block.slices, block.rows))
    block._run(
        lib.products, *input_span(point, np.float32, block.slices, block.width), *span(out), module=ffi
    )
    return out


def count_signs(block: Block) -> Doubles:
    """(slices, rows, 2): how many values of each piece are positive, and how many negative."""
    out = np.empty((block.slices, block.rows, 2))
    block._run(lib.count_signs, *span(out), module=ffi)
    return out


def pick_columns(block: Block, columns: NDArray[np.int64]) -> Floats:
    """(rows, count) values, at columns that are counted across the block's slices."""
    out = np.empty((block.rows, len(columns)), np.float32)
    arguments = *input_span(columns, np.int64, len(columns)), len(columns), *span(out)
    seen = block._seen_by(ffi)
    parallel(
        lambda first, end: call(lib.pick_columns, seen, first, end, *arguments), block.rows, ALIGN * out.size
    )
    return out


def multiply(one: Doubles, other: Doubles) -> Doubles:
    """`one @ other.T`, with the same bits on every processor. `other` may be one vector."""
    (rows, depth), others = one.shape, other.shape[:-1]
    out = np.empty((rows, *others))
    given = *input_span(one, np.float64, rows, depth), rows, *input_span(other, np.float64, *others, depth)
    call(lib.multiply, *given, others[0] if others else 1, depth, *span(out))
    return out
