/* Rows of numbers in fewer bytes. Widths are multiples of a run. */

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

#define PACKED_RUN 64
#define MOST_ROW_BYTES 2147483648 /* of values, so that a packed row's size fits 32 bits */

#define BYTES 0
#define INTEGERS 1
#define FLOATS 2

/* Strides count bytes. */
struct packing {
    char *values, *values_end, *values_start;
    int64_t kind, stride, width;
    const char *like, *like_end, *like_start; /* or null: values that both ends have */
    int64_t like_kind, like_stride;
    const int64_t *like_rows, *like_rows_end; /* for each row of the values */
};

/* The least `room` for `pack_rows`. */
int64_t row_room(const struct packing *job);
/* Packs each row into `room` bytes of its own. `offsets` gets where they would begin and end if they were joined. */
Status pack_rows(const struct packing *job, int64_t rows, uint8_t *apart, End apart_end, int64_t room,
                 int64_t *offsets, End offsets_end);
Status join_rows(int64_t rows, uint8_t *apart, End apart_end, int64_t room,
                 int64_t *offsets, End offsets_end, uint8_t *out, End out_end);

/* Bytes that begin with the rows from `first` up to `end`. */
struct packed {
    const uint8_t *bytes, *bytes_end;
    int64_t first, end;
};

/* Fills the rows of each buffer, and moves its `bytes` past them. Bytes that are no such rows are MALFORMED. */
Status unpack_rows(const struct packing *job, struct packed *buffers, End buffers_end, int64_t count);
