/* The sums of arithmetic version 1, written from their definition. Only stored runs need them. */
#include "combine.h"
#include "block.h"

#define FRACTION_BITS 15
#define GOLDEN 0x9e3779b97f4a7c15

/* The inverse of the finest unit that lets 16 bits hold each weight, and 32 bits any sum of their products with
 * values up to `largest_value`. It also gives the weights' total size.
 */
static double finest_inverse(const double *weights, int64_t rows, int64_t largest_value, double *total) {
    double budget = INT32_MAX / largest_value - (rows + 1) / 2; /* rounding adds up to half for each row */
    double largest = 0, sum = 0;
    for (int64_t row = 0; row < rows; row++) {
        largest = fabs(weights[row]) > largest ? fabs(weights[row]) : largest;
        sum += fabs(weights[row]);
    }
    *total = sum;
    return largest > 1e-300 ? LEAST(INT16_MAX / largest, budget / sum) : 0;
}

/* As x86 converts it, also where a run has diverged. */
static int32_t truncated(double value) { return fabs(value) < 0x1p31 ? (int32_t)value : INT32_MIN; }

/* Rounds each slice's weights to multiples of about the finest unit, which keeps their total size. */
Status quantise(const double *weights, End weights_end, int64_t slices, int64_t rows, int64_t largest_value,
                int16_t *out, End out_end, double *units, End units_end) {
    REQUIRE(rows <= MOST_ROWS && largest_value > 0 && HOLDS(weights, slices, rows) && HOLDS(out, slices, rows) && HOLDS(units, slices));
    for (int64_t slice = 0; slice < slices; slice++, weights += rows, out += rows) {
        double total, inverse = finest_inverse(weights, rows, largest_value, &total);
        int64_t rounded_total = 0;
        for (int64_t row = 0; row < rows; row++) {
            out[row] = (int16_t)truncated(weights[row] * inverse + copysign(0.5, weights[row]));
            rounded_total += abs(out[row]);
        }
        units[slice] = rounded_total ? total / rounded_total : 0;
    }
    return DONE;
}

/* Gives each slice's weights in its unit, with a fraction. `units` come in as wanted, and are raised to the finest.
 * An odd weight makes no ties, which would all be rounded upwards.
 */
Status quantise_for_grid(const double *weights, End weights_end, int64_t slices, int64_t rows, int64_t largest_value,
                         int32_t *out, End out_end, double *units, End units_end) {
    REQUIRE(rows <= MOST_ROWS && largest_value > 0 && HOLDS(weights, slices, rows) && HOLDS(out, slices, rows) && HOLDS(units, slices));
    for (int64_t slice = 0; slice < slices; slice++, weights += rows, out += rows) {
        double total, inverse = finest_inverse(weights, rows, largest_value, &total);
        if (units[slice] * inverse > 1) inverse = 1 / units[slice];
        for (int64_t row = 0; row < rows; row++) {
            int32_t size = truncated(fabs(weights[row]) * inverse * (1 << FRACTION_BITS)) | (weights[row] != 0);
            out[row] = weights[row] < 0 ? -size : size;
        }
        units[slice] = inverse ? 1 / inverse : 0;
    }
    return DONE;
}

INLINE uint32_t dither_of(const int8_t *values, int count, uint32_t weight) {
    uint32_t sum = 0;
    for (int k = 0; k < count / 4; k++) sum += ((const uint32_t *)values)[k];
    uint64_t hash = (uint64_t)weight << 32 | sum;
    for (int round = 0; round < 3; round++) hash = (hash ^ hash >> 32) * GOLDEN;
    return hash >> 32;
}

/* A term is rounded down after `dither`, which grows by `stride` from column to column, has been added. */
INLINE void add_terms(const int8_t *restrict values, int count, int is_squared, int16_t whole, int16_t fraction,
                      uint32_t dither, uint32_t stride, uint32_t *restrict sums) {
    for (int k = 0; k < count; k++, dither += stride) {
        int32_t value = is_squared ? values[k] * values[k] : values[k];
        sums[k] += value * whole + ((value * fraction + (int32_t)(dither >> (32 - FRACTION_BITS))) >> FRACTION_BITS);
    }
}

#if defined(__x86_64__)
__attribute__((target_clones("avx2", "default")))
#endif
Status old_sums(const struct block *block, int64_t first, int64_t end, const int32_t *weights, End weights_end,
                int64_t slices, int sets, int has_fractions, uint32_t *out, End out_end) {
    REQUIRE(block_fits(block, first, end) && !block->is_float && end <= slices);
    REQUIRE(HOLDS(weights, sets, slices, block->rows) && HOLDS(out, slices, sets, block->width));
    for (int64_t slice = first; slice < end; slice++)
        for (int64_t column = 0; column < block->width; column += CHUNK)
            for (int64_t row = 0; row < block->rows; row++) {
                int count = LEAST(CHUNK, block->width - column);
                const int8_t *values = piece_at(block, slice, row, column);
                uint32_t random = dither_of(values, count, weights[slice * block->rows + row]);
                for (int set = 0; set < sets; set++) {
                    int32_t weight = weights[(set * slices + slice) * block->rows + row];
                    uint32_t *sums = out + (slice * sets + set) * block->width + column;
                    if (!has_fractions)
                        add_terms(values, count, set, weight, 0, 0, 0, sums);
                    else
                        add_terms(values, count, set, weight >> FRACTION_BITS, weight & INT16_MAX,
                                  weight & 1 ? 1u << 31 : random, weight & 1 ? 0 : GOLDEN >> 32, sums);
                }
            }
    return DONE;
}
