/* Sums of pieces, and their distances from a point. */
#include "block.h"
#include "short.h"

#define VALUES_PER_RUN (1 << 19) /* of 8 bits. Less is not worth waking a thread for */
#define FINISHING_COST 8         /* of a value that goes through doubles, in those */

void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

#define KERNELS "combine_distances.h"
#include "each_isa.h"
#define KERNELS "combine_sums.h"
#include "each_isa.h"

Status decode(const struct block *block, int64_t slice, float *out, End out_end) {
    REQUIRE(is_index(slice, INT64_MAX) && block_fits(block, slice, slice + 1) && HOLDS(out, block->rows, block->width));
    DISPATCH(decode)(block, slice, out);
    return DONE;
}

static void pass_over(void *job, int64_t first, int64_t end) {
    struct pass *pass = job;
    const struct block *block = pass->block;
    for (int64_t at = first; at < end; at++) {
        if (pass->float_sum)
            DISPATCH(float_sum)(block, at, at + 1, pass->float_weights, pass->point, pass->keep, pass->float_sum);
        if (pass->mean) DISPATCH(float_moments)(block, at, at + 1, pass->mean, pass->deviation);
        if (pass->distances && DISPATCH(distances)(block, at, at + 1, pass->point, pass->distances)) pass->status = NO_MEMORY;
    }
}

Status run_pass(struct pass *pass) {
    int64_t slices = pass->slices, rows = pass->block->rows, width = pass->block->width;
    REQUIRE(block_fits(pass->block, 0, slices) && (pass->block->is_float || !(pass->float_sum || pass->mean)));
    REQUIRE(IS_NULL_OR_HOLDS(pass->point, slices, width) && IS_NULL_OR_HOLDS(pass->distances, slices, rows));
    REQUIRE(!pass->float_sum || (HOLDS(pass->float_sum, slices, width) && HOLDS(pass->float_weights, slices, rows)));
    REQUIRE(!pass->float_sum || !pass->point || HOLDS(pass->keep, slices));
    REQUIRE(!pass->mean || (HOLDS(pass->mean, slices, width) && HOLDS(pass->deviation, slices, width)));
    pass->status = DONE;
    spread(pass_over, pass, slices, 1 + VALUES_PER_RUN / (rows + FINISHING_COST) / width);
    return pass->status;
}

static void finish_slices(void *job, int64_t first, int64_t end) {
    const struct finish *given = job;
    for (int64_t slice = first; slice < end; slice++) {
        int64_t at = slice * given->width;
        if (given->square_units)
            DISPATCH(finish_moments)(given, slice);
        else
            DISPATCH(finish_sum)(given, slice, given->point ? given->point + at : NULL, given->out + at);
    }
}

/* All but `out`. */
static int finish_fits(const struct finish *job) {
    int64_t slices = job->slices, width = job->width;
    return job->parts > 0 && width > 0 && HOLDS(job->sums, job->parts, width, job->square_units ? 2 : 1, slices) &&
           HOLDS(job->units, slices) && IS_NULL_OR_HOLDS(job->least_units, slices) &&
           (!job->point || (HOLDS(job->point, slices, width) && HOLDS(job->keep, slices))) &&
           HOLDS(job->term_values, job->terms, slices, width) && HOLDS(job->term_factors, job->terms, slices) &&
           (!job->square_units || (HOLDS(job->square_units, slices) && HOLDS(job->deviation, slices, width)));
}

Status finish(struct finish *job) {
    REQUIRE(finish_fits(job) && HOLDS(job->out, job->slices, job->width));
    spread(finish_slices, job, job->slices, 1 + VALUES_PER_RUN / (4 * job->parts + FINISHING_COST) / job->width);
    return DONE;
}

/* An offset outside the memory gives an array that is empty. */
#define PLACED(array) .array = is_index(array, (const uint8_t *)base_end - base) ? base + array : base_end, .array##_end = base_end

Status finish_slice(const uint8_t *base, End base_end, int64_t slice, int64_t width, float *out, End out_end,
                    int64_t sums, int64_t parts, int64_t slices, int64_t units, int64_t keep, int64_t point,
                    int64_t least_units, int64_t terms, int64_t term_values, int64_t term_factors) {
    struct finish job = {PLACED(sums), PLACED(units), PLACED(keep), PLACED(point), PLACED(least_units), PLACED(term_values),
                         PLACED(term_factors), .parts = parts, .slices = slices, .width = width, .terms = terms};
    if (point == NO_ARRAY || point == OWN_POINT) job.point = NULL;
    if (least_units == NO_ARRAY) job.least_units = NULL;
    REQUIRE(finish_fits(&job) && is_index(slice, slices) && HOLDS(out, width) && (point != OWN_POINT || HOLDS(job.keep, slices)));
    DISPATCH(finish_sum)(&job, slice, job.point ? job.point + slice * width : point == OWN_POINT ? out : NULL, out);
    return DONE;
}

struct scaling {
    float factor;
    const float *values, *addends;
    float *out;
};

static void scale_run(void *job, int64_t first, int64_t end) {
    const struct scaling given = *(struct scaling *)job;
    for (int64_t k = first; k < end; k++) given.out[k] = given.factor * given.values[k] + given.addends[k];
}

Status scale_and_add(float factor, const float *values, End values_end, const float *addends, End addends_end,
                     float *out, End out_end, int64_t count) {
    REQUIRE(HOLDS(values, count) && HOLDS(addends, count) && HOLDS(out, count));
    spread(scale_run, &(struct scaling){factor, values, addends, out}, count, VALUES_PER_RUN / FINISHING_COST);
    return DONE;
}

static void copy_run(void *job, int64_t first, int64_t end) {
    const struct scaling *given = job;
    memcpy((char *)given->out + first, (const char *)given->values + first, end - first);
}

Status copy(const uint8_t *source, End source_end, uint8_t *out, End out_end, int64_t bytes) {
    REQUIRE(HOLDS(source, bytes) && HOLDS(out, bytes));
    spread(copy_run, &(struct scaling){.values = (const void *)source, .out = (void *)out}, bytes, VALUES_PER_RUN);
    return DONE;
}

Status add_runs(const double *values, End values_end, int64_t columns, const int64_t *borders, End borders_end,
                int64_t runs, double *restrict out, End out_end) {
    REQUIRE(is_index(runs, INT64_MAX) && HOLDS(borders, runs + 1) && HOLDS(values, borders[runs], columns) && HOLDS(out, runs, columns));
    for (int64_t run = 0; run < runs; run++) REQUIRE(is_index(borders[run], borders[run + 1]));
    for (int64_t run = 0; run < runs; run++, out += columns) {
        memcpy(out, values + borders[run] * columns, columns * sizeof *out);
        for (int64_t row = borders[run] + 1; row < borders[run + 1]; row++)
            for (int64_t k = 0; k < columns; k++) out[k] += values[row * columns + k];
    }
    return DONE;
}
