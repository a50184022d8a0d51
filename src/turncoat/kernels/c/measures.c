/* Inner products, signs and single columns of the rows. */
#include "combine.h"
#include "block.h"

#define KERNELS "measures_kernels.h"
#include "each_isa.h"

Status products(const struct block *block, int64_t first, int64_t end, const float *point, End point_end,
                double *out, End out_end) {
    REQUIRE(block_fits(block, first, end) && HOLDS(point, end, block->width) && HOLDS(out, end, block->rows));
    DISPATCH(products)(block, first, end, point, out);
    return DONE;
}

Status count_signs(const struct block *block, int64_t first, int64_t end, double *out, End out_end) {
    REQUIRE(block_fits(block, first, end) && HOLDS(out, end, block->rows, 2));
    DISPATCH(count_signs)(block, first, end, out);
    return DONE;
}

Status pick_columns(const struct block *block, int64_t first, int64_t end, const int64_t *columns, End columns_end,
                    int64_t count, float *out, End out_end) {
    REQUIRE(block->width > 1 && is_range(first, end, block->rows) && HOLDS(columns, count) && HOLDS(out, end, count));
    Axis used = picked(columns, count, 0);
    REQUIRE(used.lowest >= 0 && block_fits(block, 0, count ? used.highest / block->width + 1 : 0));
    for (int64_t row = first; row < end; row++)
        for (int64_t k = 0; k < count; k++) {
            int64_t later = columns[LEAST(k + ROWS_AHEAD, count - 1)];
            prefetch_run(block, later / block->width, row, later % block->width, 1);
            decode_run(block, columns[k] / block->width, row, columns[k] % block->width, 1, out + row * count + k);
        }
    return DONE;
}

Status multiply(const double *one, End one_end, int64_t rows, const double *other, End other_end, int64_t others,
                int64_t depth, double *out, End out_end) {
    REQUIRE(HOLDS(one, rows, depth) && HOLDS(other, others, depth) && HOLDS(out, rows, others));
    DISPATCH(multiply)(one, rows, other, others, depth, out);
    return DONE;
}
