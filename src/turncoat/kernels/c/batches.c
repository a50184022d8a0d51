/* Gathers a batch. A worker wakes with cold caches, and then each of the dozen NumPy calls that this
 * replaces costs more than all of it. */

#include <string.h>

static void copy_row(const Column *column, size_t row, size_t place, void *out) {
    size_t width = column->width, value_bytes = column->value_bytes;
    const uint8_t *values = column->values + row * width * value_bytes;
    float *floats = (float *)out + place * width;
    int64_t *wholes = (int64_t *)out + place * width;
    if (column->mean) {
        for (size_t i = 0; i < width; i++) floats[i] = (values[i] - column->mean[i]) * column->gain[i];
    } else if (column->is_float32) {
        memcpy(floats, values, width * sizeof *floats);
    } else {
        memset(wholes, 0, width * sizeof *wholes);
        for (size_t i = 0; i < width; i++) memcpy(wholes + i, values + i * value_bytes, value_bytes);
    }
}

static int column_fits(const Column *column, int64_t size, const uint8_t *out, End out_end) {
    size_t bytes = column->value_bytes, is_float = column->mean || column->is_float32;
    if (column->mean && !(bytes == 1 && HOLDS(column->mean, column->width) && HOLDS(column->gain, column->width))) return 0;
    return (column->is_float32 ? bytes == sizeof(float) : bytes <= sizeof(int64_t)) &&
           HOLDS(out, size, column->width, is_float ? sizeof(float) : sizeof(int64_t));
}

static int has_row(const Column *column, int64_t row) {
    return is_index(row, INT64_MAX) && HOLDS(column->values, row + 1, column->width, column->value_bytes);
}

Status draw(const Table *table, int64_t first, int64_t count, int64_t size, const uint8_t *words, End words_end,
            uint8_t *x, End x_end, uint8_t *y, End y_end) {
    REQUIRE(count > 0 && is_index(first, INT64_MAX - count) && IS_NULL_OR_HOLDS(table->order, first + count));
    REQUIRE(table->order || (has_row(&table->x, first + count - 1) && has_row(&table->y, first + count - 1)));
    REQUIRE(HOLDS(words, size, sizeof(int64_t)) && column_fits(&table->x, size, x, x_end) && column_fits(&table->y, size, y, y_end));
    for (int64_t place = 0; place < size; place++) {
        int64_t word;
        memcpy(&word, words + place * sizeof word, sizeof word);
        int64_t pick = first + word % count + (word % count < 0 ? count : 0), row = table->order ? table->order[pick] : pick;
        REQUIRE(has_row(&table->x, row) && has_row(&table->y, row)); /* here, since the order is far longer than a batch */
        copy_row(&table->x, row, place, x);
        copy_row(&table->y, row, place, y);
    }
    return DONE;
}
