/* What the modules that defenses are made of share: access to the pieces of a block (combine.h).
 *
 * Their kernels are loops that are compiled once per instruction set. Bits cannot differ, because a sum
 * is either of integers or has its order, lane by lane, written in the source.
 */
#include <float.h>
#include <stdlib.h>

#define LINE_BYTES 64
#define LANES 16
#define CHUNK 4096 /* columns whose running sums stay in the first-level cache */
#define MOST_WORKERS 32768
#define MOST_ROWS 8192 /* to sort or to pair, and subsets of them, whose places take 16 bits in order_mixing.h */
#define ROWS_AHEAD 16 /* how early a short run of a piece is prefetched */

#define LEAST(a, b) ((a) < (b) ? (a) : (b))
/* Unrolled before it is vectorised, a short loop would often stay scalar. */
#define EACH_LANE(lane, count) _Pragma("GCC unroll 1") for (int lane = 0; lane < (count); lane++)
/* Unrolled whole, so that the arrays which it indexes can live in registers. */
#define UNROLLED(index, count) _Pragma("GCC unroll 16") for (int index = 0; index < (count); index++)

/* Whether the slices from `first` up to `end` can be read. */
static inline int block_fits(const struct block *block, int64_t first, int64_t end) {
    int64_t rows = block->rows, border = block->tail_from;
    if (!is_range(first, end, INT64_MAX) || border < 0 || rows > MOST_WORKERS) return 0;
    if (block->width <= 0 || block->width % LINE_BYTES || !HOLDS(block->slots, rows) || !HOLDS(block->scales, end, rows)) return 0;
    __int128 bytes = (__int128)block->width * (block->is_float ? sizeof(float) : 1);
    Axis slots = picked(block->slots, rows, block->slot_stride), tail_slots = {slots.lowest, slots.highest, block->tail_slot_stride};
    return REACHES(block->values, along(first, LEAST(end, border), block->slice_stride), slots, bytes) &&
           REACHES(block->tail, along(first - LEAST(first, border), end - border, block->tail_slice_stride), tail_slots, bytes);
}

INLINE const void *piece_at(const struct block *block, int64_t slice, int64_t row, int64_t column) {
    int64_t slot = block->slots[row], offset = block->is_float ? column * sizeof(float) : (size_t)column;
    if (slice < block->tail_from)
        return block->values + slice * block->slice_stride + slot * block->slot_stride + offset;
    slice -= block->tail_from;
    return block->tail + slice * block->tail_slice_stride + slot * block->tail_slot_stride + offset;
}

INLINE double scale_at(const struct block *block, int64_t slice, int64_t row) {
    return block->scales[slice * block->rows + row];
}

/* The float32 values that `count` columns of a piece stand for. */
INLINE void decode_run(const struct block *block, int64_t slice, int64_t row, int64_t column, int count,
                       float *restrict out) {
    double scale = scale_at(block, slice, row);
    if (!block->is_float) {
        const int8_t *values = piece_at(block, slice, row, column);
        EACH_LANE(k, count) out[k] = (float)scale * values[k];
    } else if (scale == 1) {
        memcpy(out, piece_at(block, slice, row, column), count * sizeof(float));
    } else {
        const float *values = piece_at(block, slice, row, column);
        EACH_LANE(k, count) out[k] = (float)(scale * values[k]);
    }
}

/* Of an 8-bit piece from a rounded point (products.h). */
INLINE double distance_of(double scale, int64_t squares, double unit, int64_t point_squares, int64_t products) {
    double distance = scale * scale * squares + unit * unit * point_squares - 2 * scale * unit * products;
    return distance < 0 ? 0 : distance;
}

/* Pieces lie pages apart, and the processor's own prefetching starts afresh at each page. */
INLINE void prefetch(const void *from, int64_t bytes) {
    for (int64_t offset = 0; offset < bytes; offset += LINE_BYTES)
        __builtin_prefetch((const char *)from + offset, 0, 2);
}

INLINE void prefetch_run(const struct block *block, int64_t slice, int64_t row, int64_t column, int count) {
    prefetch(piece_at(block, slice, row, column), block->is_float ? count * (int)sizeof(float) : count);
}

INLINE void *allocate(size_t bytes) {
    return aligned_alloc(LINE_BYTES, (bytes / LINE_BYTES + 1) * LINE_BYTES);
}

#define KERNELS "block_vectors.h"
#include "each_isa.h"
