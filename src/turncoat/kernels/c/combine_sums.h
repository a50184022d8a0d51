/* Sums and moments down the columns of float32 pieces, in doubles, and the finish of integer sums. */

#define FLOAT_ROWS_AT_ONCE 4
#define LISTED_ROWS 512 /* at once, on the stack */

/* Adds up `count` columns of all parts, the first of which starts at `sums`. Only wrong parts make it wrap. */
INLINE void PER_ISA(add_parts)(const int32_t *sums, int64_t parts, int64_t stride, int count, int32_t *restrict total) {
    for (int k = 0; k < count; k++) total[k] = sums[k];
    for (int64_t part = 1; part < parts; part++)
        for (int k = 0; k < count; k++) total[k] += (uint32_t)sums[part * stride + k];
}

/* `point` and `out` are the slice's own, and may be the same. */
static void PER_ISA(finish_sum)(const struct finish *job, int64_t slice, const float *point, float *out) {
    _Alignas(LINE_BYTES) int32_t total[CHUNK];
    double unit = job->units[slice], keep = point ? job->keep[slice] : 0;
    for (int64_t column = 0, width = job->width; column < width; column += CHUNK) {
        int count = LEAST(CHUNK, width - column);
        PER_ISA(add_parts)(job->sums + slice * width + column, job->parts, job->slices * width, count, total);
        if (job->terms) {
            _Alignas(LINE_BYTES) double apart[CHUNK] = {0};
            for (int64_t at = slice; at < job->terms * job->slices; at += job->slices)
                for (int k = 0; k < count; k++) apart[k] += job->term_factors[at] * job->term_values[at * width + column + k];
            _Pragma("GCC ivdep") for (int k = 0; k < count; k++)
                out[column + k] = (float)(apart[k] + unit * total[k] + (point ? keep * point[column + k] : 0));
        } else {
            _Pragma("GCC ivdep") for (int k = 0; k < count; k++)
                out[column + k] = (float)(unit * total[k] + (point ? keep * point[column + k] : 0));
        }
    }
    if (job->least_units) shorten(out, job->width, job->least_units[slice]);
}

static void PER_ISA(finish_moments)(const struct finish *job, int64_t slice) {
    _Alignas(LINE_BYTES) int32_t totals[2][CHUNK];
    double correction = job->rows > 1 ? job->rows / (job->rows - 1.0) : 0;
    double unit = job->units[slice], square_unit = job->square_units[slice];
    for (int64_t column = 0, width = job->width; column < width; column += CHUNK) {
        int count = LEAST(CHUNK, width - column);
        UNROLLED(set, 2) {
            const int32_t *sums = job->sums + (2 * slice + set) * width + column;
            PER_ISA(add_parts)(sums, job->parts, 2 * job->slices * width, count, totals[set]);
        }
        float *restrict mean = job->out + slice * width + column, *restrict deviation = job->deviation + slice * width + column;
        for (int k = 0; k < count; k++) {
            double average = unit * totals[0][k], variance = square_unit * totals[1][k] - average * average;
            mean[k] = (float)average;
            deviation[k] = (float)sqrt(variance > 0 ? variance * correction : 0);
        }
    }
}

/* Adds `rows` rows in order between one load of the sums and their store, and fetches as many more. */
INLINE void PER_ISA(add_floats)(const float **values, const double *weights, const int rows, int count,
                                double *restrict sums) {
    for (int line = 0; line < count; line += LANES) {
        UNROLLED(r, rows) prefetch(values[rows + r] + line, LINE_BYTES);
        EACH_LANE(k, LANES) {
            double sum = sums[line + k];
            UNROLLED(r, rows) sum += weights[r] * values[r][line + k];
            sums[line + k] = sum;
        }
    }
}

/* Sets `sums` to the weighted sum of `count` columns. Without `weights`, it is their mean. */
static void PER_ISA(sum_floats)(const struct block *block, int64_t slice, int64_t column, int count,
                                const double *weights, double *restrict sums) {
    const float *values[LISTED_ROWS + FLOAT_ROWS_AT_ONCE];
    double factors[LISTED_ROWS];
    memset(sums, 0, count * sizeof *sums);
    for (int64_t first = 0; first < block->rows; first += LISTED_ROWS) {
        int64_t used = 0, row;
        for (row = first; row < LEAST(first + LISTED_ROWS, block->rows); row++) {
            factors[used] = (weights ? weights[row] : 1.0 / block->rows) * scale_at(block, slice, row);
            values[used] = piece_at(block, slice, row, column);
            used += factors[used] != 0;
        }
        for (row = used; used && row < used + FLOAT_ROWS_AT_ONCE; row++) values[row] = values[used - 1];
        for (row = 0; row + FLOAT_ROWS_AT_ONCE <= used; row += FLOAT_ROWS_AT_ONCE)
            PER_ISA(add_floats)(values + row, factors + row, FLOAT_ROWS_AT_ONCE, count, sums);
        for (; row < used; row++) PER_ISA(add_floats)(values + row, factors + row, 1, count, sums);
    }
}

static void PER_ISA(float_sum)(const struct block *block, int64_t first, int64_t end, const double *weights,
                               const float *point, const double *keep, float *restrict out) {
    _Alignas(LINE_BYTES) double sums[CHUNK];
    for (int64_t slice = first; slice < end; slice++)
        for (int64_t column = 0; column < block->width; column += CHUNK) {
            int count = LEAST(CHUNK, block->width - column);
            int64_t at = slice * block->width + column;
            PER_ISA(sum_floats)(block, slice, column, count, weights + slice * block->rows, sums);
            for (int k = 0; k < count; k++)
                out[at + k] = (float)(sums[k] + (point ? keep[slice] * point[at + k] : 0));
        }
}

static void PER_ISA(float_moments)(const struct block *block, int64_t first, int64_t end,
                                   float *restrict mean, float *restrict deviation) {
    _Alignas(LINE_BYTES) double averages[CHUNK], squares[CHUNK];
    double correction = block->rows > 1 ? 1.0 / (block->rows - 1) : 0;
    for (int64_t slice = first; slice < end; slice++)
        for (int64_t column = 0; column < block->width; column += CHUNK) {
            int count = LEAST(CHUNK, block->width - column);
            PER_ISA(sum_floats)(block, slice, column, count, NULL, averages);
            memset(squares, 0, sizeof squares);
            for (int64_t row = 0; row < block->rows; row++) {
                const float *values = piece_at(block, slice, row, column);
                double scale = scale_at(block, slice, row);
                for (int k = 0; k < count; k++) {
                    double difference = scale * values[k] - averages[k];
                    squares[k] += difference * difference;
                }
            }
            for (int k = 0; k < count; k++) {
                mean[slice * block->width + column + k] = (float)averages[k];
                deviation[slice * block->width + column + k] = (float)sqrt(squares[k] * correction);
            }
        }
}
