/* Rows of numbers in fewer bytes. Widths are multiples of a run. */

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

#define PACKED_RUN 64

#define BYTES 0
#define INTEGERS 1
#define FLOATS 2

/* Strides count bytes. */
struct packing {
    char *values;
    int64_t kind, stride, width;
    const char *like; /* or null: integers or floats that both ends have */
    int64_t like_kind, like_stride;
    const int64_t *like_rows; /* for each row of the values */
};

/* The least `room` for `pack_rows`. */
int64_t row_room(const struct packing *job);
/* Packs each row into `room` bytes of its own. `offsets` gets where they would begin and end if they were joined. */
void pack_rows(const struct packing *job, int64_t rows, uint8_t *apart, int64_t room, int64_t *offsets);
void join_rows(int64_t rows, uint8_t *apart, int64_t room, int64_t *offsets, uint8_t *out);

/* From each of several buffers, fills `counts` rows from `firsts` on, and moves `from` past them. -1 if it cannot. */
int unpack_rows(const struct packing *job, int64_t buffers, uint8_t **from, uint8_t **ends, const int64_t *firsts,
                const int64_t *counts);
