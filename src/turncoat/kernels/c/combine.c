/* The kernels that defenses are made of.
 *
 * They are plain loops that the compiler vectorises once per instruction set. Bits cannot differ,
 * because a sum is either of integers or has its order, lane by lane, written in the source.
 */
#include <float.h>
#include <stdlib.h>

#define LINE_BYTES 64
#define LANES 16
#define CHUNK 4096 /* columns whose running sums stay in the first-level cache */
#define ROWS_AHEAD 16 /* how early a short run of a piece is prefetched */

#define LEAST(a, b) ((a) < (b) ? (a) : (b))
/* Unrolled before it is vectorised, a short loop would often stay scalar. */
#define EACH_LANE(lane, count) _Pragma("GCC unroll 1") for (int lane = 0; lane < (count); lane++)
/* Unrolled whole, so that the arrays which it indexes can live in registers. */
#define UNROLLED(index, count) _Pragma("GCC unroll 16") for (int index = 0; index < (count); index++)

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

/* Pieces lie pages apart, and the processor's own prefetching starts afresh at each page. */
INLINE void prefetch(const void *from, int64_t bytes) {
    for (int64_t offset = 0; offset < bytes; offset += LINE_BYTES)
        __builtin_prefetch((const char *)from + offset, 0, 2);
}

INLINE void prefetch_run(const struct block *block, int64_t slice, int64_t row, int64_t column, int count) {
    prefetch(piece_at(block, slice, row, column), block->is_float ? count * (int)sizeof(float) : count);
}

static void *allocate(size_t bytes) {
    return aligned_alloc(LINE_BYTES, (bytes / LINE_BYTES + 1) * LINE_BYTES);
}

/* Where the pair of rows i > j lies in the lower triangle. */
INLINE int64_t pair_index(int64_t i, int64_t j) { return i * (i - 1) / 2 + j; }

#define KERNELS "combine_vectors.h"
#include "each_isa.h"
#define KERNELS "combine_distances.h"
#include "each_isa.h"
#define KERNELS "combine_sums.h"
#include "each_isa.h"
#define KERNELS "combine_strips.h"
#include "each_isa.h"
#include "combine_mixing.h"
#define KERNELS "combine_subsets.h"
#include "each_isa.h"
#define KERNELS "combine_order.h"
#include "each_isa.h"
#define KERNELS "combine_pairs.h"
#include "each_isa.h"
#define KERNELS "combine_nearest.h"
#include "each_isa.h"
#include "combine_choices.h"
#include "combine_twins.h"

void decode(const struct block *block, int64_t slice, float *out) { DISPATCH(decode)(block, slice, out); }

int distances(const struct block *block, int64_t first, int64_t end, const float *point, double *out) {
    return DISPATCH(distances)(block, first, end, point, out);
}

void integer_sum(const struct block *block, int64_t first, int64_t end, const int16_t *weights,
                 int32_t *out) {
    DISPATCH(integer_sum)(block, first, end, weights, out);
}

void integer_moments(const struct block *block, int64_t first, int64_t end, const int16_t *weights,
                     const int16_t *square_weights, int32_t *out) {
    DISPATCH(integer_moments)(block, first, end, weights, square_weights, out);
}

int sums_and_distances(const struct block *block, int64_t first, int64_t end, const int16_t *weights,
                       const int16_t *square_weights, int32_t *sums, const float *point, double *out) {
    for (int64_t slice = first; slice < end; slice++) { /* its pieces stay in the second-level cache */
        if (square_weights)
            integer_moments(block, slice, slice + 1, weights, square_weights, sums);
        else
            integer_sum(block, slice, slice + 1, weights, sums);
        if (distances(block, slice, slice + 1, point, out)) return -1;
    }
    return 0;
}

void float_sum(const struct block *block, int64_t first, int64_t end, const double *weights,
               const float *point, const double *keep, float *out) {
    DISPATCH(float_sum)(block, first, end, weights, point, keep, out);
}

void float_moments(const struct block *block, int64_t first, int64_t end, float *mean, float *deviation) {
    DISPATCH(float_moments)(block, first, end, mean, deviation);
}

void add_runs(const double *values, int64_t columns, const int64_t *borders, int64_t runs, double *restrict out) {
    for (int64_t run = 0; run < runs; run++, out += columns) {
        memcpy(out, values + borders[run] * columns, columns * sizeof *out);
        for (int64_t row = borders[run] + 1; row < borders[run + 1]; row++)
            for (int64_t k = 0; k < columns; k++) out[k] += values[row * columns + k];
    }
}

void finish_sum(int64_t first, int64_t end, int64_t width, const int32_t *sums, const double *units,
                const float *point, const double *keep, float *out) {
    DISPATCH(finish_sum)(first, end, width, sums, units, point, keep, out);
}

void finish_moments(int64_t first, int64_t end, int64_t width, int64_t rows, const int32_t *sums,
                    const double *units, const double *square_units, float *mean, float *deviation) {
    DISPATCH(finish_moments)(first, end, width, rows, sums, units, square_units, mean, deviation);
}

int middle_mean(const struct block *block, int64_t first, int64_t end, const uint32_t *subsets,
                int64_t stride, int64_t count, int64_t keep, int by_value, float *out) {
    struct subsets given = {subsets, stride, count};
    return DISPATCH(middle_mean)(block, first, end, subsets ? &given : NULL, keep, by_value, out);
}

void extremes(const struct block *block, int64_t first, int64_t end, float *lowest, float *highest) {
    DISPATCH(extremes)(block, first, end, lowest, highest);
}

int pair_distances(const struct block *block, int64_t first, int64_t end, double *pairs) {
    struct distinct distinct = find_distinct(block, first, end);
    if (!distinct.among) return -1;
    memset(pairs, 0, pair_index(distinct.block.rows, 0) * sizeof *pairs);
    int failed = DISPATCH(add_pair_distances)(&distinct.block, first, end, pairs);
    if (distinct.block.rows < block->rows) spread_pairs(distinct.among, block->rows, pairs);
    free(distinct.among);
    return failed;
}

void mark_nearest(const double *matrix, int64_t rows, int64_t count, uint8_t *marks, double *sums) {
    DISPATCH(mark_nearest)(matrix, rows, count, marks, sums);
}

int subset_means(const struct block *block, int64_t first, int64_t end, const uint32_t *subsets,
                 int64_t stride, int64_t count, float *out) {
    return DISPATCH(subset_means)(block, first, end, &(struct subsets){subsets, stride, count}, out);
}
