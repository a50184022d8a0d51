/* Distances between all pairs of rows, and choices made from them. */
#include "combine.h"
#include "block.h"

/* Where the pair of rows i > j lies in the lower triangle. */
INLINE int64_t pair_index(int64_t i, int64_t j) { return i * (i - 1) / 2 + j; }

#define KERNELS "pairs_checks.h"
#include "each_isa.h"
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

static int keys_fit(const int16_t *keys, End keys_end, int64_t rows) {
    int fit = HOLDS(keys, PAIR_KEYS, rows);
    for (int64_t k = 0; fit && k < PAIR_KEYS * rows; k++) fit = abs(keys[k]) <= 1 << (PAIR_KEY_BITS - 1);
    return fit;
}

Status pair_distances(const struct block *block, int64_t first, int64_t end, int fine, double *pairs, End pairs_end,
                      const int16_t *keys, End keys_end, double *again, End again_end) {
    int64_t rows = block->rows, count = pair_index(rows, 0);
    REQUIRE(block_fits(block, first, end) && rows <= MOST_ROWS && HOLDS(pairs, count));
    REQUIRE(!again || (!block->is_float && HOLDS(again, count) && keys_fit(keys, keys_end, rows)));
    double *outs[2] = {pairs, again};
    int ways = again ? 2 : 1, failed = 0;
    struct distinct distinct[2] = {{{0}}};
    for (int way = 0; way < ways; way++) memset(outs[way], 0, count * sizeof *pairs);
    if (first == end) return DONE;
    for (int way = 0; way < ways; way++) failed |= !(distinct[way] = find_distinct(block, first, end)).among;
    struct second_way second = {&distinct[1].block, keys, again, distinct[1].block.rows != distinct[0].block.rows};
    if (!failed) failed = DISPATCH(add_pair_distances)(&distinct[0].block, first, end, pairs, again && !second.is_wrong ? &second : NULL);
    if (!failed && fine && block->is_float) failed = DISPATCH(redo_far_pairs)(&distinct[0].block, first, end, pairs);
    for (int way = 0; way < ways; way++) {
        if (!failed && distinct[way].block.rows < rows) spread_pairs(distinct[way].among, rows, outs[way]);
        free(distinct[way].among);
    }
    for (int64_t k = 0; again && second.is_wrong && k < count; k++) again[k] = -1;
    return failed ? NO_MEMORY : DONE;
}

Status mark_nearest(const double *matrix, End matrix_end, int64_t rows, int64_t count, uint8_t *marks, End marks_end,
                    double *sums, End sums_end) {
    REQUIRE(count > 0 && count <= rows && HOLDS(matrix, rows, rows) && HOLDS(marks, rows, rows) && HOLDS(sums, rows));
    DISPATCH(mark_nearest)(matrix, rows, count, marks, sums);
    return DONE;
}
