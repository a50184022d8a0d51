/* The kernels that defenses are made of. Arrays lead with the slice axis. */

/* Pieces of `rows` inputs, each of `width` values, a multiple of 64. Strides count bytes. */
struct block {
    const char *values, *values_end, *values_start;
    int64_t slice_stride, slot_stride;
    const char *tail, *tail_end, *tail_start; /* holds the slices from `tail_from` on, for rows that needed padding */
    int64_t tail_from, tail_slice_stride, tail_slot_stride;
    const int64_t *slots, *slots_end; /* (rows,) */
    const double *scales, *scales_end; /* (slices, rows) */
    int64_t rows, width;
    int is_float;
};

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

/* What to measure in one reading of the pieces. Only the outputs that are not null are made. */
struct pass {
    const struct block *block;
    const float *point, *point_end;
    double *distances, *distances_end; /* from the point, or from zero */

    const double *float_weights, *float_weights_end, *keep, *keep_end; /* of float32 pieces, and of the point */
    float *float_sum, *float_sum_end;
    float *mean, *mean_end, *deviation, *deviation_end; /* of float32 pieces */

    int64_t slices;
    Status status;
};

/* Integer sums in `parts` that add up, each (slices, sets, width), and what to make of their total. */
struct finish {
    const int32_t *sums, *sums_end;
    int64_t parts, slices, width;
    const double *units, *units_end;
    float *out, *out_end;

    const float *point, *point_end; /* one set: out = units * total + keep * point */
    const double *keep, *keep_end;
    const double *least_units, *least_units_end; /* if not null, it is then rounded as in short.h */
    int64_t terms; /* that are added as they are: (terms, slices, width) values times (terms, slices) factors */
    const int8_t *term_values, *term_values_end;
    const double *term_factors, *term_factors_end;

    const double *square_units, *square_units_end; /* two sets: out is the mean of `rows` inputs */
    int64_t rows;
    float *deviation, *deviation_end;
};

Status decode(const struct block *block, int64_t slice, float *out, End out_end);
Status run_pass(struct pass *pass);
Status finish(struct finish *job);

#define NO_ARRAY -1
#define OWN_POINT -2 /* what `out` holds */
/* `finish` of one set for one slice, into `width` values. Its arrays are given as offsets from `base`. */
Status finish_slice(const uint8_t *base, End base_end, int64_t slice, int64_t width, float *out, End out_end,
                    int64_t sums, int64_t parts, int64_t slices, int64_t units, int64_t keep, int64_t point,
                    int64_t least_units, int64_t terms, int64_t term_values, int64_t term_factors);

/* out = factor * values + addends, rounded after each operation. */
Status scale_and_add(float factor, const float *values, End values_end, const float *addends, End addends_end,
                     float *out, End out_end, int64_t count);

Status copy(const uint8_t *source, End source_end, uint8_t *out, End out_end, int64_t bytes);

/* Row r of `out` is the sum, in order, of the rows from borders[r] up to borders[r + 1], which is larger. */
Status add_runs(const double *values, End values_end, int64_t columns, const int64_t *borders, End borders_end,
                int64_t runs, double *out, End out_end);
