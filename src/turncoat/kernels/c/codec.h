/* What Python may call in codec.c. */

#define MAX_FACTOR_ROWS 64

/* A stretch of the vector: `values`, or the matrix transpose(left) * right, or else zeros. */
typedef struct {
    size_t size;
    const float *values;
    const float *left;  /* (rows, size / columns) */
    const float *right; /* (rows, columns) */
    size_t rows, columns;
} Part;

/* Consecutive pieces of an encoded input. */
typedef struct {
    float *scales;
    void *pieces;
} Encoded;

typedef struct {
    size_t first_slice, slices, width;
    int is_float32;
    uint64_t key;
    float keep, share; /* the result is keep * parent + share * parts */
    Encoded parent;    /* null: none */
    Encoded out;
    uint8_t *digest; /* null, or where to put the BLAKE3 of `out`, which is then one whole input */
    int is_dropped;  /* with a digest: the pieces need not reach `out` */
    double *squares; /* null, or a sum to which each 8-bit piece adds its squared length */
    const float *noise;     /* null, or factors for the result: each slice takes those from its `noise_starts` on */
    const uint16_t *noise_starts;
    size_t size;            /* with noise: the values from here on are zero */
} Encoding;

/* Whatever the parts leave uncovered is zero. Returns -1 if memory ran out. */
int encode(const Encoding *job, const Part *parts, size_t count);
