/* What Python may call in examine.c. */

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

typedef struct {
    size_t slices, scales_bytes, piece_bytes;
    int is_float32;
    const void *notebook; /* of sums.h, or null. It gets a page for each copy */
} Shape;

typedef struct {
    const Shape *shape;
    const uint8_t *source, *source_end; /* an input */
    uint8_t *copy, *copy_end;           /* or null */

    double norm; /* NaN for a malformed input */
    uint8_t digest[32];
} Check;

/* Sets the norm and the digest. */
Status examine(Check *check);

/* The digest of each of `count` messages that lie one after another. */
Status hash_rows(const uint8_t *data, End data_end, size_t count, size_t bytes, uint8_t *digests, End digests_end);
