/* What Python may call in codec.c. */

#define MAX_FACTOR_ROWS 64

/* A stretch of the vector: `values`, or the matrix transpose(left) * right, or else zeros. */
typedef struct {
    size_t size;
    const float *values, *values_end;
    const float *left, *left_end;   /* (rows, size / columns) */
    const float *right, *right_end; /* (rows, columns) */
    size_t rows, columns;
} Part;

/* Consecutive pieces of an encoded input. */
typedef struct {
    float *scales, *scales_end;
    uint8_t *pieces, *pieces_end;
} Encoded;

typedef struct {
    size_t first_slice, slices, width;
    int is_float32;
    uint64_t key;
    float keep, share; /* the result is keep * parent + share * parts */
    Encoded parent;    /* null: none */
    Encoded out;
    uint8_t *digest, *digest_end;   /* null, or where to put the BLAKE3 of `out`, which is then one whole input */
    int is_dropped;                 /* with a digest: the pieces need not reach `out` */
    double *squares, *squares_end;  /* null, or a sum to which each 8-bit piece adds its squared length */
    const float *noise, *noise_end; /* null, or factors for the result: each slice takes those from its `noise_starts` on */
    const uint16_t *noise_starts, *noise_starts_end;
    size_t size; /* with noise: the values from here on are zero */
} Encoding;

/* Whatever the parts leave uncovered is zero. */
Status encode(const Encoding *job, const Part *parts, End parts_end, size_t count);
