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

int middle_mean(const struct block *block, int64_t first, int64_t end, const uint32_t *subsets,
                int64_t stride, int64_t count, int64_t keep, int by_value, float *out) {
    struct subsets given = {subsets, stride, count};
    return DISPATCH(middle_mean)(block, first, end, subsets ? &given : NULL, keep, by_value, out);
}

void extremes(const struct block *block, int64_t first, int64_t end, float *lowest, float *highest) {
    DISPATCH(extremes)(block, first, end, lowest, highest);
}

int subset_means(const struct block *block, int64_t first, int64_t end, const uint32_t *subsets,
                 int64_t stride, int64_t count, float *out) {
    return DISPATCH(subset_means)(block, first, end, &(struct subsets){subsets, stride, count}, out);
}
