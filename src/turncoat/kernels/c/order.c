/* Order statistics of each column, and means of subsets of the rows. */
#include "combine.h"
#include "block.h"
#include "twins.h"

#define KERNELS "order_strips.h"
#include "each_isa.h"
#include "order_mixing.h"
#define KERNELS "order_subsets.h"
#include "each_isa.h"
#define KERNELS "order_sorting.h"
#include "each_isa.h"
#define KERNELS "order_sieve.h"
#include "each_isa.h"
#define KERNELS "order_bins.h"
#include "each_isa.h"
#define KERNELS "order_middles.h"
#include "each_isa.h"

static int subsets_fit(const struct block *block, int64_t slices, const uint32_t *subsets, End subsets_end,
                       int64_t stride, int64_t count) {
    int64_t words = (block->rows + WORD_BITS - 1) / WORD_BITS;
    return is_range(0, count, MOST_ROWS) && (!stride || stride == words * count) && HOLDS(subsets, stride ? slices : 1, words, count);
}

Status middle_mean(const struct block *block, int64_t first, int64_t end, const uint32_t *subsets, End subsets_end,
                   int64_t stride, int64_t count, int64_t keep, int by_value, float *out, End out_end) {
    REQUIRE(block_fits(block, first, end) && (!subsets || subsets_fit(block, end, subsets, subsets_end, stride, count)));
    REQUIRE(keep > 0 && keep <= (subsets ? count : block->rows) && HOLDS(out, end, block->width));
    struct subsets given = {subsets, stride, count};
    return DISPATCH(middle_mean)(block, first, end, subsets ? &given : NULL, keep, by_value, out) ? NO_MEMORY : DONE;
}

Status extremes(const struct block *block, int64_t first, int64_t end, float *lowest, End lowest_end, float *highest,
                End highest_end) {
    REQUIRE(block_fits(block, first, end) && HOLDS(lowest, end, block->width) && HOLDS(highest, end, block->width));
    DISPATCH(extremes)(block, first, end, lowest, highest);
    return DONE;
}

Status subset_means(const struct block *block, int64_t first, int64_t end, const uint32_t *subsets, End subsets_end,
                    int64_t stride, int64_t count, float *out, End out_end) {
    REQUIRE(block_fits(block, first, end) && subsets_fit(block, end, subsets, subsets_end, stride, count));
    REQUIRE(HOLDS(out, end, count, block->width));
    return DISPATCH(subset_means)(block, first, end, &(struct subsets){subsets, stride, count}, out) ? NO_MEMORY : DONE;
}
