/* What Python may call in examine.c. */

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);
extern int (*post)(void (*)(void *, int64_t, int64_t), void *, int64_t);
/* libsodium's crypto_sign_open. */
extern int (*open_signed)(uint8_t *, unsigned long long *, const uint8_t *, unsigned long long, const uint8_t *);

typedef struct {
    size_t slices, scales_bytes, piece_bytes;
    int is_float32;
    const void *notebook; /* of sums.h, or null. It gets a page for each copy */
} Shape;

typedef struct {
    const Shape *shape;
    const uint8_t *source; /* an input, or null */
    uint8_t *copy;         /* or null */
    const uint8_t *signed_message, *public_key;
    size_t signed_bytes;
    int event; /* an eventfd that is told when `is_done` has been set */

    int is_done, is_authentic;
    double norm; /* NaN for a malformed input */
    uint8_t digest[32];
} Check;

/* Sets the norm and the digest. Like the others, it returns -1 if memory ran out. */
int examine(Check *check);
/* Checks each signature on another thread, and examines the input behind a true one. */
int post_checks(Check *checks, int64_t count);
/* Call it between seeing `is_done` and reading the results. */
void acquire(void);

/* The digest of each of `rows` messages that lie one after another. */
int hash_rows(const uint8_t *data, size_t rows, size_t bytes, uint8_t *digests);
