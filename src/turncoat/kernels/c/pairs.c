/* Distances between all pairs of rows, and choices made from them. */
#include "combine.h"
#include "block.h"

/* Where the pair of rows i > j lies in the lower triangle. */
INLINE int64_t pair_index(int64_t i, int64_t j) { return i * (i - 1) / 2 + j; }

#define KERNELS "pairs_products.h"
#include "each_isa.h"
#define KERNELS "pairs_far.h"
#include "each_isa.h"
#define KERNELS "pairs_nearest.h"
#include "each_isa.h"
#include "pairs_choices.h"
#include "twins.h"

/* Turns the pairs of the distinct rows into those of all `rows`. From the end, none is lost unread. */
static void spread_pairs(const int64_t *among, int64_t rows, double *pairs) {
    for (int64_t i = rows - 1; i > 0; i--)
        for (int64_t j = i - 1; j >= 0; j--) {
            int64_t low = LEAST(among[i], among[j]), high = among[i] + among[j] - low;
            pairs[pair_index(i, j)] = low == high ? 0 : pairs[pair_index(high, low)];
        }
}

Status pair_distances(const struct block *block, int64_t first, int64_t end, int fine, double *pairs, End pairs_end) {
    REQUIRE(block_fits(block, first, end) && HOLDS(pairs, pair_index(block->rows, 0)));
    if (first == end) return memset(pairs, 0, pair_index(block->rows, 0) * sizeof *pairs), DONE;
    struct distinct distinct = find_distinct(block, first, end);
    if (!distinct.among) return NO_MEMORY;
    memset(pairs, 0, pair_index(distinct.block.rows, 0) * sizeof *pairs);
    int failed = DISPATCH(add_pair_distances)(&distinct.block, first, end, pairs);
    if (!failed && fine && block->is_float) failed = DISPATCH(redo_far_pairs)(&distinct.block, first, end, pairs);
    if (distinct.block.rows < block->rows) spread_pairs(distinct.among, block->rows, pairs);
    free(distinct.among);
    return failed ? NO_MEMORY : DONE;
}

Status mark_nearest(const double *matrix, End matrix_end, int64_t rows, int64_t count, uint8_t *marks, End marks_end,
                    double *sums, End sums_end) {
    REQUIRE(count > 0 && count <= rows && HOLDS(matrix, rows, rows) && HOLDS(marks, rows, rows) && HOLDS(sums, rows));
    DISPATCH(mark_nearest)(matrix, rows, count, marks, sums);
    return DONE;
}
