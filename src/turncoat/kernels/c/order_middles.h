/* Means of the middle values of each column, and its extremes.
 *
 * Only the kept values are added: a total less the extremes would be wrong beside a huge one.
 */

/* In each sorted column, the rank at which the `keep` values nearest to the median begin. */
INLINE void PER_ISA(find_nearest)(const int32_t (*sorted)[LANES], int32_t rows, int32_t keep,
                                  int32_t *restrict from) {
    double twice_median[LANES];
    EACH_LANE(k, LANES)
        twice_median[k] = (double)value_of(sorted[(rows - 1) / 2][k]) + value_of(sorted[rows / 2][k]);
    for (int32_t rank = 0; rank + keep < rows; rank++)
        EACH_LANE(k, LANES)
            from[k] += (double)value_of(sorted[rank][k]) + value_of(sorted[rank + keep][k]) < twice_median[k];
}

INLINE void PER_ISA(average_ranks)(const int32_t (*sorted)[LANES], int32_t rows, const int32_t *from,
                                   int32_t keep, float *restrict out) {
    double sums[LANES] = {0};
    for (int32_t rank = 0; rank < rows; rank++)
        EACH_LANE(k, LANES)
            sums[k] += value_of(sorted[rank][k] & -((uint32_t)(rank - from[k]) < (uint32_t)keep));
    EACH_LANE(k, LANES) out[k] = (float)(sums[k] / keep);
}

static int PER_ISA(middle_mean)(const struct block *block, int64_t first, int64_t end,
                                const struct subsets *subsets, int64_t keep, int by_value, float *out) {
    int64_t rows = subsets ? subsets->count : block->rows, trim = by_value ? 0 : (rows - keep) / 2;
    int is_sieved = !subsets && !by_value && keep <= 2 && rows >= FEWEST_SIEVED;
    struct source source;
    if (open_source(&source, block, subsets)) return -1;
    strip values = allocate(padded_rows(rows) * sizeof *values);
    struct sieve sieve = is_sieved ? make_sieve(rows) : (struct sieve){0};
    int is_binned = !subsets && !by_value && !block->is_float && rows >= FEWEST_BINNED;
    struct bins bins = is_binned ? make_bins(rows, trim, keep) : (struct bins){0};
    int failed = !values || (is_sieved && !sieve.kept) || (is_binned && !bins.listed);
    int32_t (*keys)[LANES] = (void *)values;
    for (int64_t row = rows; row < padded_rows(rows) && !failed; row++)
        EACH_LANE(k, LANES) keys[row][k] = INT32_MAX;
    for (int64_t slice = first; slice < end && !failed; slice++) {
        float *means = out + slice * block->width;
        int has_means = is_binned && open_bins(&bins, block, slice);
        if (has_means) PER_ISA(bin_slice)(&bins, block->width, means);
        for (int64_t column = 0; column < block->width; column += LANES) {
            int32_t from[LANES] = {0}, is_open = !has_means;
            if (has_means) EACH_LANE(k, LANES) is_open |= means[column + k] != means[column + k];
            if (!is_open) continue;
            PER_ISA(open_strip)(&source.tile, slice, column);
            int32_t (*middle)[LANES] = is_sieved ? PER_ISA(sieve_ranks)(&sieve, &source.tile, trim, keep) : NULL;
            if (!middle) {
                PER_ISA(fill_strip)(&source, values);
                PER_ISA(sort_columns)(keys, rows, trim, rows - trim);
                middle = keys + trim;
            }
            if (by_value) PER_ISA(find_nearest)(keys, rows, keep, from);
            PER_ISA(average_ranks)(middle, rows - 2 * trim, from, keep, means + column);
        }
    }
    free(bins.listed);
    free(sieve.kept);
    free(values);
    close_source(&source);
    return -failed;
}

/* Of two zeros with different signs, the later row's counts. */
static void PER_ISA(extremes)(const struct block *block, int64_t first, int64_t end, float *lowest,
                              float *highest) {
    _Alignas(LINE_BYTES) float values[CHUNK];
    for (int64_t slice = first; slice < end; slice++)
        for (int64_t column = 0; column < block->width; column += CHUNK) {
            int count = LEAST(CHUNK, block->width - column);
            float *restrict low = lowest + slice * block->width + column;
            float *restrict high = highest + slice * block->width + column;
            for (int k = 0; k < count; k++) low[k] = INFINITY, high[k] = -INFINITY;
            for (int64_t row = 0; row < block->rows; row++) {
                prefetch_run(block, slice, LEAST(row + 1, block->rows - 1), column, count);
                decode_run(block, slice, row, column, count, values);
                for (int k = 0; k < count; k++) {
                    low[k] = LEAST(low[k], values[k]);
                    high[k] = high[k] > values[k] ? high[k] : values[k];
                }
            }
        }
}
