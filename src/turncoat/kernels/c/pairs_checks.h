/* The second way to the distances between 8-bit pieces, which does not multiply all pairs again.
 *
 * For random keys r, the sum over all i and j of r_i r_j <x_i, x_j> is the squared length of the sum of r_i x_i. In exact
 * integers, wrong dot products pass a set of keys of b bits with a chance of at most 2^(1-b).
 */

#if ISA == ISA_PLAIN
#define KEYED_COLUMNS 512 /* whose sums stay in the first-level cache */

struct second_way {
    const struct block *block;
    const int16_t *keys; /* (PAIR_KEYS, rows) */
    double *pairs;
    int is_wrong;
};
#endif

/* Takes the squared lengths of the keyed sums of the rows from `forms`. */
INLINE void PER_ISA(subtract_lengths)(const struct second_way *way, int64_t slice, int64_t column, int count, __int128 forms[PAIR_KEYS]) {
    int64_t rows = way->block->rows;
    PER_ISA(integers) sums[KEYED_COLUMNS / VECTOR_LANES][PAIR_KEYS] = {{{0}}};
    for (int64_t row = 0; row < rows; row += 2) {
        int64_t other = LEAST(row + 1, rows - 1);
        const int8_t *pieces[2] = {piece_at(way->block, slice, row, column), piece_at(way->block, slice, other, column)};
        PER_ISA(integers) keys[PAIR_KEYS];
        UNROLLED(key, PAIR_KEYS) {
            const int16_t *of_row = way->keys + key * rows;
            keys[key] = (PER_ISA(integers)){0} + ((uint16_t)of_row[row] + (other > row) * of_row[other] * 65536);
        }
        UNROLLED(k, 2) prefetch_run(way->block, slice, LEAST(row + 4 + k, rows - 1), column, count);
        for (int at = 0; at < count; at += 4 * VECTOR_LANES) UNROLLED(half, 2) {
            PER_ISA(shorts) both = PER_ISA(pair_rows)(pieces[0] + at, pieces[1] + at, half);
            UNROLLED(odd, 2) UNROLLED(key, PAIR_KEYS) sums[at / VECTOR_LANES + 2 * half + odd][key] +=
                PER_ISA(multiply_shorts)((PER_ISA(integers))((odd ? both : both << 8) >> 8), keys[key]);
        }
    }
    for (int at = 0; at < count / VECTOR_LANES; at++)
        UNROLLED(key, PAIR_KEYS) EACH_LANE(lane, VECTOR_LANES) forms[key] -= (int64_t)sums[at][key][lane] * sums[at][key][lane];
}

/* Adds a row's distances from the rows before it, and its share of the `forms`, from its dot products up to its own. */
INLINE void PER_ISA(add_row_again)(struct second_way *way, int64_t slice, int64_t row, const int32_t *dots, double *restrict norms,
                                   __int128 forms[PAIR_KEYS]) {
    int64_t rows = way->block->rows;
    const double *scales = way->block->scales + slice * rows;
    double *restrict pairs = way->pairs + pair_index(row, 0);
    norms[row] = dots[row] * (scales[row] * scales[row]);
    for (int64_t j = 0; j < row; j++) {
        double sum = norms[row] + norms[j] - 2 * (scales[row] * scales[j] * dots[j]);
        pairs[j] += sum < 0 ? 0 : sum;
    }
    for (int key = 0; key < PAIR_KEYS; key++) {
        const int16_t *keys = way->keys + key * rows;
        int64_t keyed = 0;
        for (int64_t j = 0; j < row; j++) keyed += (int64_t)dots[j] * keys[j];
        forms[key] += (__int128)keys[row] * (2 * keyed + (int64_t)dots[row] * keys[row]);
    }
}
