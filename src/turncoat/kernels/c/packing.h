/* Rows of numbers in fewer bytes. Widths are multiples of a run. */

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

#define PACKED_RUN 64
#define MOST_ROW_BYTES 2147483648 /* of values, so that a packed row's size fits 32 bits */

#define BYTES 0
#define INTEGERS 1
#define FLOATS 2

/* One set of the rows. Strides count bytes. */
struct packing {
    char *values, *values_end, *values_start;
    int64_t kind, stride, width;
    const char *like, *like_end, *like_start; /* or null: values that both ends have */
    int64_t like_kind, like_stride;
    const int64_t *like_rows, *like_rows_end; /* for each row of the values */
};

/* The rows from `first` up to `end`, once they are packed. Its `bytes` go to `free_bytes`, whatever the status. */
struct parcel {
    int64_t first, end, size;
    uint8_t *bytes;
};

/* Parcels of consecutive rows. A `making` first fills each row, and also those after them up to `end`. */
Status pack_rows(const struct packing *sets, End sets_end, int64_t set_count, struct parcel *parcels, End parcels_end,
                 int64_t count, const struct making *making, int64_t end);
void free_bytes(uint8_t *bytes);

/* A parcel that has arrived. */
struct packed {
    const uint8_t *bytes, *bytes_end;
    int64_t first, end;
};

/* Fills the rows of each. Bytes that are no such rows, or whose rows fail the checksum, are MALFORMED. */
Status unpack_rows(const struct packing *sets, End sets_end, int64_t set_count, const struct packed *parcels,
                   End parcels_end, int64_t count);
