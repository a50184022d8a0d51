/* What every kernel returns. kernels/buffers.py turns it into an error. */

typedef enum {
    DONE,
    NO_MEMORY,
    MISFIT,   /* a size, an offset or an index does not fit a buffer or a limit */
    MALFORMED /* the data are not what they should be, as the kernel says */
} Status;

typedef const void *End; /* of a buffer: just past its last byte */
