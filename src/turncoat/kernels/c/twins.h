/* Twins: rows with the same pieces. Attackers often all send one input, and it is measured only once.
 *
 * A row is compared only with the first of its fingerprint, so no input can make this slow. A twin
 * that is missed only costs time.
 */

#define SAMPLES 4 /* of a float32 piece, in a fingerprint. An 8-bit one is told by its scale and its start */
#define SCRAMBLE 0x9e3779b97f4a7c15

static uint64_t fingerprint(const struct block *block, int64_t first, int64_t end, int64_t row) {
    uint64_t print, sample;
    memcpy(&print, block->scales + first * block->rows + row, sizeof print);
    for (int64_t slice = first; slice < end; slice++)
        for (int k = 0; k < (block->is_float ? SAMPLES : 1); k++) {
            memcpy(&sample, piece_at(block, slice, row, k * block->width / SAMPLES), sizeof sample);
            print = (print ^ print >> 32 ^ sample) * SCRAMBLE;
        }
    return print;
}

static int are_twins(const struct block *block, int64_t first, int64_t end, int64_t one, int64_t other) {
    size_t bytes = block->width * (block->is_float ? sizeof(float) : sizeof(int8_t));
    for (int64_t slice = first; slice < end; slice++)
        if (scale_at(block, slice, one) != scale_at(block, slice, other) ||
            (block->slots[one] != block->slots[other] &&
             memcmp(piece_at(block, slice, one, 0), piece_at(block, slice, other, 0), bytes)))
            return 0;
    return 1;
}

/* The rows of a block that have no earlier twin in some slices. Freeing `among` frees it all. */
struct distinct {
    struct block block; /* good for those slices only */
    int64_t *among; /* for each of the original rows, its twin's or its own position here */
};

static struct distinct find_distinct(const struct block *block, int64_t first, int64_t end) {
    int64_t rows = block->rows, count = 0, *among = allocate((6 + end - first) * rows * sizeof(int64_t));
    if (!among) return (struct distinct){0};
    int64_t *originals = among + rows, *slots = originals + rows, *table = memset(slots + rows, -1, 2 * rows * sizeof *table);
    uint64_t *prints = (uint64_t *)(table + 2 * rows);
    for (int64_t row = 0; row < rows; row++) prints[row] = fingerprint(block, first, end, row);
    for (int64_t row = 0; row < rows; row++) {
        int64_t at = (prints[row] >> 32) * 2 * rows >> 32;
        while (table[at] >= 0 && prints[table[at]] != prints[row]) at = at ? at - 1 : 2 * rows - 1;
        among[row] = table[at] >= 0 && are_twins(block, first, end, table[at], row) ? among[table[at]] : count;
        if (table[at] < 0) table[at] = row;
        if (among[row] == count) originals[count] = row, slots[count++] = block->slots[row];
    }
    double *scales = (double *)(prints + rows) - first * count;
    for (int64_t slice = first; slice < end; slice++)
        for (int64_t k = 0; k < count; k++) scales[slice * count + k] = scale_at(block, slice, originals[k]);
    struct distinct distinct = {*block, among};
    distinct.block.slots = slots, distinct.block.scales = scales, distinct.block.rows = count;
    return distinct;
}
