/* What Python may call in batches.c. */

/* Rows of `width` values: bytes to standardise, or floats, or else whole numbers that are not negative. */
typedef struct {
    const uint8_t *values, *values_end;
    size_t width, value_bytes;
    int is_float32;
    const float *mean, *mean_end, *gain, *gain_end; /* one for each of a row's bytes, or null */
} Column;

typedef struct {
    Column x, y;
    const int64_t *order, *order_end; /* of the rows; null: as they lie */
} Table;

/* Each little-endian signed word, modulo `count`, picks one of the rows from place `first` on.
 * Whole numbers are written as int64, and everything else as float32. */
Status draw(const Table *table, int64_t first, int64_t count, int64_t size, const uint8_t *words, End words_end,
            uint8_t *x, End x_end, uint8_t *y, End y_end);
