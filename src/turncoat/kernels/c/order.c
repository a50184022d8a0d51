/* Order statistics of each column, and means of subsets of the rows. */
#include "combine.h"
#include "block.h"
#include "twins.h"

void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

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

struct middles {
    const struct block *block;
    int64_t slices, runs, keep;
    struct subsets *subsets;
    int by_value;
    float *out;
    _Atomic Status status;
};

static void find_middles(void *given, int64_t first_run, int64_t end_run) {
    struct middles *job = given;
    int64_t first = first_run * job->slices / job->runs, end = end_run * job->slices / job->runs;
    if (DISPATCH(middle_mean)(job->block, first, end, job->subsets, job->keep, job->by_value, job->out)) job->status = NO_MEMORY;
}

Status middle_mean(const struct block *block, int64_t slices, int64_t runs, const uint32_t *subsets, End subsets_end,
                   int64_t stride, int64_t count, int64_t keep, int by_value, float *out, End out_end) {
    REQUIRE(block_fits(block, 0, slices) && (!subsets || subsets_fit(block, slices, subsets, subsets_end, stride, count)));
    REQUIRE(keep > 0 && keep <= (subsets ? count : block->rows) && HOLDS(out, slices, block->width));
    REQUIRE(is_range(1, runs, slices ?: 1) && block->rows <= MOST_ROWS);
    struct subsets given = {subsets, stride, count};
    struct middles job = {block, slices, runs, keep, subsets ? &given : NULL, by_value, out, DONE};
    spread(find_middles, &job, runs, 1);
    return job.status;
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
    REQUIRE(HOLDS(out, end, count, block->width) && block->rows <= MOST_ROWS);
    return DISPATCH(subset_means)(block, first, end, &(struct subsets){subsets, stride, count}, out) ? NO_MEMORY : DONE;
}
