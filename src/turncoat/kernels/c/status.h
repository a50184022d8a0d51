/* What every kernel returns. kernels/buffers.py turns it into an error. */

typedef enum {
    DONE,
    NO_MEMORY,
    MISFIT,   /* a size, an offset or an index does not fit a buffer or a limit */
    MALFORMED /* the data are not what they should be, as the kernel says */
} Status;

typedef const void *End; /* of a buffer: just past its last byte */

/* Fills rows below `rows`, on any threads. One kernel has checked it, and another may do it within its own pass. */
struct making {
    void (*make)(void *job, int64_t first, int64_t end);
    void *job;
    int64_t rows;
    Status status;
};
