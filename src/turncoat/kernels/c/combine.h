/* The kernels that defenses are made of. Arrays lead with the slice axis. Those that allocate return -1
 * if they cannot.
 */

/* Pieces of `rows` inputs, each of `width` values, a multiple of 64. Strides count bytes. */
struct block {
    const char *values;
    int64_t slice_stride, slot_stride;
    const char *tail; /* holds the slices from `tail_from` on, for rows that needed padding */
    int64_t tail_from, tail_slice_stride, tail_slot_stride;
    const int64_t *slots; /* (rows,) */
    const double *scales; /* (slices, rows) */
    int64_t rows, width;
    int is_float;
};

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

/* What to measure in one reading of the pieces. Only the outputs that are not null are made. */
struct pass {
    const struct block *block;
    const float *point;
    double *distances; /* from the point, or from zero */

    const double *float_weights, *keep; /* of float32 pieces, and of the point */
    float *float_sum;
    float *mean, *deviation; /* of float32 pieces */

    int64_t slices;
    int status;
};

/* Integer sums in `parts` that add up, each (slices, sets, width), and what to make of their total. */
struct finish {
    const int32_t *sums;
    int64_t parts, slices, width;
    const double *units;
    float *out;

    const float *point; /* one set: out = units * total + keep * point */
    const double *keep;
    const double *least_units; /* if not null, it is then rounded as in short.h */
    int64_t terms;             /* that are added as they are: (terms, slices, width) values times (terms, slices) factors */
    const int8_t *term_values;
    const double *term_factors;

    const double *square_units; /* two sets: out is the mean of `rows` inputs */
    int64_t rows;
    float *deviation;
};

void decode(const struct block *block, int64_t slice, float *out);
int run_pass(struct pass *pass);
void finish(struct finish *job);

#define NO_ARRAY -1
#define OWN_POINT -2 /* what `out` holds */
/* `finish` of one set for one slice, into `width` values. Its arrays are given as offsets from `base`. */
void finish_slice(const char *base, int64_t slice, int64_t width, float *out, int64_t sums, int64_t parts,
                  int64_t slices, int64_t units, int64_t keep, int64_t point, int64_t least_units, int64_t terms,
                  int64_t term_values, int64_t term_factors);

/* out = factor * values + addends, rounded after each operation. */
void scale_and_add(float factor, const float *values, const float *addends, float *out, int64_t count);

void copy(const void *source, void *out, int64_t bytes);

/* Row r of `out` is the sum, in order, of the rows from borders[r] up to borders[r + 1], which is larger. */
void add_runs(const double *values, int64_t columns, const int64_t *borders, int64_t runs, double *out);
