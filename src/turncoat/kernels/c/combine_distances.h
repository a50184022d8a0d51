/* Squared distances of pieces from a point. For float32 pieces differences come first. */

#include "products.h"

static void PER_ISA(decode)(const struct block *block, int64_t slice, float *out) {
    for (int64_t row = 0; row < block->rows; row++)
        for (int64_t column = 0; column < block->width; column += CHUNK)
            decode_run(block, slice, row, column, LEAST(CHUNK, block->width - column),
                       out + row * block->width + column);
}

static int PER_ISA(distances)(const struct block *block, int64_t first, int64_t end, const float *point,
                              double *out) {
    int64_t width = block->width, rows = block->rows;
    float *zeros = allocate(width * (sizeof(float) + sizeof(int16_t)));
    if (!zeros) return -1;
    int16_t *rounded = (int16_t *)(zeros + width);
    if (!point) memset(zeros, 0, width * sizeof(float));
    for (int64_t slice = first; slice < end; slice++) {
        const float *from = point ? point + slice * width : zeros;
        int64_t point_squares = 0, squares, products;
        double unit = block->is_float ? 0 : PER_ISA(round_point)(from, width, rounded, &point_squares);
        for (int64_t row = 0; row < rows; row++) {
            const void *values = piece_at(block, slice, row, 0);
            const void *next = piece_at(block, slice, LEAST(row + 1, rows - 1), 0);
            double scale = scale_at(block, slice, row), distance;
            if (block->is_float) {
                distance = PER_ISA(float_distance)(values, scale, from, width, next);
            } else {
                PER_ISA(integer_products)(values, rounded, width, next, &squares, &products);
                distance = distance_of(scale, squares, unit, point_squares, products);
            }
            out[slice * rows + row] = distance;
        }
    }
    free(zeros);
    return 0;
}
