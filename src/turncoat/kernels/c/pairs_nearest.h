/* The nearest neighbours of each row of a matrix of squared distances, without sorting it. */

/* The `count`-th smallest of `keys`. Each pass halves a range of values and shrinks it onto keys. */
static int64_t PER_ISA(smallest_key)(const int64_t *keys, int64_t size, int64_t count) {
    int64_t low = 0, high = INT64_MAX;
    while (low < high) {
        int64_t middle = low + (high - low) / 2, within = 0, below = 0;
        uint64_t gap_above = UINT64_MAX;
        for (int64_t k = 0; k < size; k++) {
            int64_t is_within = keys[k] <= middle, candidate = keys[k] & -is_within;
            within += is_within;
            below = candidate > below ? candidate : below;
            gap_above = LEAST(gap_above, (uint64_t)keys[k] - middle - 1); /* wraps for those within */
        }
        if (within == count) return below;
        if (within > count) high = below;
        else low = middle + 1 + gap_above;
    }
    return low;
}

static void PER_ISA(mark_nearest)(const double *matrix, int64_t rows, int64_t count, uint8_t *restrict marks,
                                  double *sums) {
    for (int64_t i = 0; i < rows; i++, matrix += rows, marks += rows) {
        const int64_t *keys = (const int64_t *)matrix; /* doubles from zero up order as their bits do */
        int64_t farthest = PER_ISA(smallest_key)(keys, rows, count);
        int marked = 0;
        for (int64_t j = 0; j < rows; j++) marked += marks[j] = keys[j] <= farthest;
        for (int64_t j = rows - 1; marked > count && j >= 0; j--)
            if (keys[j] == farthest) marks[j] = 0, marked--;
        for (int64_t j = rows - 1; marked > count; j--) marked -= marks[j], marks[j] = 0; /* those with a sign, as a NaN may have */
        double sum = 0;
        for (int64_t j = 0; j < rows; j++) {
            int64_t bits = keys[j] & -(int64_t)marks[j];
            double distance;
            memcpy(&distance, &bits, sizeof distance);
            sum += distance;
        }
        sums[i] = sum;
    }
}
