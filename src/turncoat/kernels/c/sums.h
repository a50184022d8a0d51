/* Weighted sums of 8-bit pieces, their distances from a point, and the checks of both. sums.py describes them. */

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

#define LARGEST_GROUP 8
#define SCALE_ROOM 64
#define SPAN 1024 /* columns that share the keys */
#define SUM_KEYS 2
#define KEYS 5 /* the others are for squares */

/* Strides count bytes. */
struct rows {
    const char *values, *values_end, *values_start;
    int64_t slice_stride, slot_stride;
    const int64_t *slots, *slots_end;
    const char *scales, *scales_end, *scales_start;
    int64_t scale_slice_stride, scale_slot_stride;
    const int64_t *scale_slots, *scale_slots_end;
    int has_double_scales;
    int64_t slices, count, width;
};

struct keys {
    int16_t of_column[KEYS][SPAN];
    uint64_t seed; /* of a factor for each key and span */
};

struct page {
    int64_t tag;
    double distances[2];
    int64_t prints[][KEYS]; /* for each slice */
};

/* A page for each slot of the inputs, and what to write there. */
struct notebook {
    const uint8_t *inputs, *inputs_end;
    uint8_t *pages, *pages_end;
    int64_t input_bytes, page_bytes, scales_bytes, slices, width, stripes, tag;
    int key_count;
    const struct keys *keys, *keys_end;
    const float *point, *point_end; /* or null for no distances */
    int16_t *rounded, *rounded_end;
    double *units, *units_end;
    int64_t *squares, *squares_end;
};

struct adding {
    const struct rows *rows;
    const int64_t *groups, *groups_end;
    const double *weights, *weights_end;
    int64_t weight_stride; /* from slice to slice, in weights */
    int64_t inputs;        /* on all machines */
    int sets;              /* the second is of squares. The next three are (sets, slices) */
    double *largest, *largest_end;
    const double *coarsest, *coarsest_end;
    double *units, *units_end;
    int32_t *sums, *sums_end;
    int64_t leading; /* the slice whose sums come first. Those before it follow the last */

    const struct notebook *notebook; /* or null for no check */
    const uint64_t *checksum_keys, *checksum_keys_end;
    uint64_t *checksums, *checksums_end;
    uint8_t *is_wrong, *is_wrong_end;
};

/* Jobs on the same rows, which are made in one reading of those. */
struct addings {
    struct adding **jobs, **jobs_end;
    int64_t count, first, most_rows;
    struct making making;
};

/* (2, slices): the bits of the largest scale as a float32, and the total of all scales' upper 16. */
Status summarise_scales(const struct rows *rows, int32_t *out, End out_end);
Status find_largest(struct adding *job);
/* Only these places of their sums are made. */
Status add_up(struct addings *all, int64_t first, int64_t end);
/* Checks the jobs and fills the rest, so that another kernel may do the `making`. */
Status plan_adding(struct addings *all);
/* (2, runs, count): the squared distances over each run of slices, by two kernels. */
Status measure_twice(const struct rows *rows, const float *point, End point_end, const int64_t *borders, End borders_end,
                     int64_t runs, double *out, End out_end);

/* Each piece of a slice to a row of `out`, which has SCALE_ROOM more bytes for its float scale. */
Status copy_slice(const struct rows *rows, int64_t slice, int8_t *out, End out_end);

Status round_for_notes(const struct notebook *book);
/* Rounds the point again, and marks the slices that differ. */
Status check_rounded(const struct notebook *book, uint8_t *is_wrong, End is_wrong_end);
Status fill_page(const struct notebook *book, int64_t slot);

/* For each of `rows` rows, the sum of its `width` values times the keys, modulo 2^64. */
Status checksums(const int32_t *values, End values_end, int64_t rows, int64_t width, const uint64_t *keys, End keys_end,
                 uint64_t *out, End out_end);
