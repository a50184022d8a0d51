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

void decode(const struct block *block, int64_t slice, float *out) { DISPATCH(decode)(block, slice, out); }

static void pass_over(void *job, int64_t first, int64_t end) {
    struct pass *pass = job;
    const struct block *block = pass->block;
    for (int64_t at = first; at < end; at++) {
        if (pass->float_sum)
            DISPATCH(float_sum)(block, at, at + 1, pass->float_weights, pass->point, pass->keep, pass->float_sum);
        if (pass->mean) DISPATCH(float_moments)(block, at, at + 1, pass->mean, pass->deviation);
        if (pass->distances && DISPATCH(distances)(block, at, at + 1, pass->point, pass->distances)) pass->status = -1;
    }
}

int run_pass(struct pass *pass) {
    spread(pass_over, pass, pass->slices, 1 + VALUES_PER_RUN / ((pass->block->rows + FINISHING_COST) * pass->block->width));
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

void finish(struct finish *job) {
    spread(finish_slices, job, job->slices, 1 + VALUES_PER_RUN / ((4 * job->parts + FINISHING_COST) * job->width));
}

void finish_slice(const char *base, int64_t slice, int64_t width, float *out, int64_t sums, int64_t parts,
                  int64_t slices, int64_t units, int64_t keep, int64_t point, int64_t least_units, int64_t terms,
                  int64_t term_values, int64_t term_factors) {
    struct finish job = {(const int32_t *)(base + sums), parts, slices, width, (const double *)(base + units)};
    job.keep = (const double *)(base + keep);
    job.least_units = least_units == NO_ARRAY ? NULL : (const double *)(base + least_units);
    job.terms = terms, job.term_values = (const int8_t *)base + term_values;
    job.term_factors = (const double *)(base + term_factors);
    const float *from = point >= 0 ? (const float *)(base + point) + slice * width : point == OWN_POINT ? out : NULL;
    DISPATCH(finish_sum)(&job, slice, from, out);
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

void scale_and_add(float factor, const float *values, const float *addends, float *out, int64_t count) {
    spread(scale_run, &(struct scaling){factor, values, addends, out}, count, VALUES_PER_RUN / FINISHING_COST);
}

static void copy_run(void *job, int64_t first, int64_t end) {
    const struct scaling *given = job;
    memcpy((char *)given->out + first, (const char *)given->values + first, end - first);
}

void copy(const void *source, void *out, int64_t bytes) {
    spread(copy_run, &(struct scaling){.values = source, .out = out}, bytes, VALUES_PER_RUN);
}

void add_runs(const double *values, int64_t columns, const int64_t *borders, int64_t runs, double *restrict out) {
    for (int64_t run = 0; run < runs; run++, out += columns) {
        memcpy(out, values + borders[run] * columns, columns * sizeof *out);
        for (int64_t row = borders[run] + 1; row < borders[run + 1]; row++)
            for (int64_t k = 0; k < columns; k++) out[k] += values[row * columns + k];
    }
}
