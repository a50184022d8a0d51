/* The loops of sums.c, compiled once per instruction set. */

typedef uint32_t PER_ISA(words) __attribute__((vector_size(4 * VECTOR_LANES)));

static void PER_ISA(summarise_scales)(void *given, int64_t first, int64_t end) {
    const struct rows rows = *((struct summary *)given)->rows;
    int32_t *restrict largest = ((struct summary *)given)->out, *restrict totals = largest + rows.slices;
    for (int64_t row = 0; row < rows.count; row++)
        for (int64_t slice = first; slice < end; slice++) {
            float size = fabs(scale_of(&rows, slice, row));
            int32_t bits;
            memcpy(&bits, &size, sizeof bits);
            largest[slice] = bits > largest[slice] ? bits : largest[slice], totals[slice] += bits >> 16;
        }
}

static void PER_ISA(find_largest)(void *given, int64_t first, int64_t end) {
    const struct adding job = *(struct adding *)given;
    for (int set = 0; set < job.sets; set++) {
        double *restrict largest = job.largest + set * job.rows->slices;
        for (int64_t row = 0; row < job.rows->count; row++)
            for (int64_t slice = first; slice < end; slice++) {
                double size = fabs(weight_of(&job, set, slice, row));
                largest[slice] = size > largest[slice] ? size : largest[slice];
            }
    }
}

/* Lane j of paired[k] gets column 4j + k of both rows, as two 16-bit halves. It takes no shuffle. */
INLINE void PER_ISA(pair_rows)(const int8_t *one, const int8_t *other, PER_ISA(shorts) paired[4]) {
    PER_ISA(words) a, b;
    memcpy(&a, one, sizeof a);
    memcpy(&b, other, sizeof b);
    PER_ISA(words) halves[2] = {(a & 0xffff) | b << 16, a >> 16 | (b & 0xffff0000)};
    UNROLLED(k, 2) {
        paired[2 * k] = (PER_ISA(shorts))(halves[k] << 8) >> 8;
        paired[2 * k + 1] = (PER_ISA(shorts))halves[k] >> 8;
    }
}

INLINE PER_ISA(words) PER_ISA(weighed)(PER_ISA(shorts) paired, const int16_t *weights) {
    PER_ISA(integers) both = (PER_ISA(integers)){0} + *(const int32_t *)weights;
    return (PER_ISA(words))PER_ISA(multiply_shorts)((PER_ISA(integers))paired, both);
}

/* Adds a group's exact sums to a tile, in the order of `pair_rows`: rounded at random, and what that left over. */
INLINE void PER_ISA(add_group)(const Terms *terms, const Terms *next, const Grid grids[2], int sets, int64_t column,
                               int count, int32_t rounded[2][TILE], int32_t rests[2][TILE]) {
    PER_ISA(words) dithers[2];
    UNROLLED(way, 2) {
        UNROLLED(lane, VECTOR_LANES) dithers[way][lane] = 4 * lane * DITHER_STRIDE;
        dithers[way] += terms->dithers[way] + (uint32_t)column * DITHER_STRIDE;
    }
    const int shifts[2] = {grids[0].shift, grids[1].shift}, pairs = terms->pairs;
    for (int at = 0; at < count; at += 4 * VECTOR_LANES) {
        PER_ISA(words) high[4] = {{0}}, low[4] = {{0}}, squares[4] = {{0}};
        if (at % LINE_BYTES == 0) UNROLLED(k, LARGEST_GROUP) prefetch(next->pieces[k] + column + at, LINE_BYTES);
        EACH_LANE(pair, pairs) {
            PER_ISA(shorts) paired[4];
            PER_ISA(pair_rows)(terms->pieces[2 * pair] + column + at, terms->pieces[2 * pair + 1] + column + at, paired);
            UNROLLED(k, 4) {
                high[k] += PER_ISA(weighed)(paired[k], terms->high + 2 * pair);
                low[k] += PER_ISA(weighed)(paired[k], terms->low + 2 * pair);
                if (sets > 1) squares[k] += PER_ISA(weighed)(paired[k] * paired[k], terms->of_squares + 2 * pair);
            }
        }
        UNROLLED(k, 4) {
            UNROLLED(set, sets) {
                PER_ISA(words) exact = set ? squares[k] : (high[k] << LOW_BITS) + low[k], chances[2];
                UNROLLED(way, 2) chances[way] = dithers[way] >> 1 >> (31 - shifts[set]);
                PER_ISA(words) raised = exact + chances[0];
                ((PER_ISA(integers) *)(rounded[set] + at))[k] += (PER_ISA(integers))raised >> shifts[set];
                ((PER_ISA(words) *)(rests[set] + at))[k] += (raised & ((1u << shifts[set]) - 1)) - chances[1];
            }
            UNROLLED(way, 2) dithers[way] += (k < 3 ? 1 : 4 * VECTOR_LANES - 3) * DITHER_STRIDE;
        }
    }
}

INLINE void PER_ISA(unpair)(const int32_t *tile, int count, int32_t *restrict out) {
    for (int at = 0; at < count; at += 4 * VECTOR_LANES)
        EACH_LANE(lane, VECTOR_LANES) UNROLLED(k, 4) out[at + 4 * lane + k] = tile[at + k * VECTOR_LANES + lane];
}

INLINE uint64_t PER_ISA(checksum)(const int32_t *values, int64_t width, const uint64_t *keys) {
    uint64_t sum = 0;
    for (int64_t k = 0; k < width; k++) sum += (uint64_t)values[k] * keys[k];
    return sum;
}

typedef int64_t PER_ISA(longs) __attribute__((vector_size(4 * VECTOR_LANES)));

/* A vector of values times their keys, added in pairs. Compilers would take products of 64 bits by 64. */
INLINE PER_ISA(longs) PER_ISA(keyed)(const int32_t *values, const int16_t *keys) {
#if ISA == ISA_AVX512
    __m512i x = _mm512_loadu_si512(values), y = _mm512_cvtepi16_epi32(_mm256_loadu_si256((const void *)keys));
    return (PER_ISA(longs))(_mm512_mul_epi32(x, y) + _mm512_mul_epi32(_mm512_srli_epi64(x, 32), _mm512_srli_epi64(y, 32)));
#elif ISA == ISA_AVX2
    __m256i x = _mm256_loadu_si256((const void *)values), y = _mm256_cvtepi16_epi32(_mm_loadu_si128((const void *)keys));
    return (PER_ISA(longs))(_mm256_mul_epi32(x, y) + _mm256_mul_epi32(_mm256_srli_epi64(x, 32), _mm256_srli_epi64(y, 32)));
#else
    PER_ISA(longs) pairs = {0};
    UNROLLED(k, VECTOR_LANES) pairs[k / 2] += (int64_t)values[k] * keys[k];
    return pairs;
#endif
}

/* Of the exact sums from `column` on. */
INLINE __int128 PER_ISA(print_of)(const struct keys *keys, int key, const int32_t *rounded, const int32_t *rests,
                                  int shift, int64_t column, int count) {
    __int128 print = 0;
    for (int first = 0; first < count; first += SPAN) {
        PER_ISA(longs) lanes[2] = {{0}};
        for (int k = 0; k < LEAST(SPAN, count - first); k += VECTOR_LANES) {
            lanes[0] += PER_ISA(keyed)(rounded + first + k, keys->of_column[key] + k);
            lanes[1] += PER_ISA(keyed)(rests + first + k, keys->of_column[key] + k);
        }
        int64_t of_rounded = 0, of_rests = 0;
        UNROLLED(lane, VECTOR_LANES / 2) of_rounded += lanes[0][lane], of_rests += lanes[1][lane];
        print += span_factor(keys, key, column + first) * ((__int128)of_rounded * (1 << shift) + of_rests);
    }
    return print;
}

/* Compares the sums' fingerprints with those of the pieces, by weights that are worked out anew. */
__attribute__((noinline)) static void PER_ISA(check_prints)(const struct adding *job, int64_t slice, __int128 prints[KEYS]) {
    const struct rows *rows = job->rows;
    for (int set = 0; set < job->sets; set++) {
        Grid grid = grid_of(job, set, slice);
        job->is_wrong[slice] |= grid.unit != job->units[set * rows->slices + slice];
        for (int64_t row = 0; row < rows->count; row++) {
            const int64_t *noted = page_of(job->notebook, rows->slots[row])->prints[slice];
            __builtin_prefetch(page_of(job->notebook, rows->slots[LEAST(row + ROWS_AHEAD, rows->count - 1)])->prints[slice]);
            __int128 weight = integer_weight(job, grid, set, slice, row);
            for (int key = set ? SUM_KEYS : 0; key < (set ? KEYS : SUM_KEYS); key++) prints[key] -= weight * noted[key];
        }
    }
    for (int key = 0; key < KEYS; key++) job->is_wrong[slice] |= prints[key] % PRIME != 0;
}

/* `groups` has room for one for each row. */
INLINE void PER_ISA(add_slice)(const struct adding *job, int sets, int64_t slice, Terms *restrict groups) {
    const struct rows *rows = job->rows;
    _Alignas(LINE_BYTES) int32_t rounded[2][TILE], rests[2][TILE], ordered[TILE];
    Grid grids[2] = {{0}};
    UNROLLED(set, sets) job->units[set * rows->slices + slice] = (grids[set] = grid_of(job, set, slice)).unit;
    int64_t used = 0, width = rows->width, place = (slice + rows->slices - job->leading) % rows->slices;
    for (int64_t row = 0; row < rows->count; used += groups[used].pairs > 0) groups[used] = terms_of(job, grids, slice, &row);

    __int128 prints[KEYS] = {0};
    for (int64_t column = 0; column < width; column += TILE) {
        int count = LEAST(TILE, width - column);
        UNROLLED(set, sets) memset(rounded[set], 0, count * sizeof(int32_t)), memset(rests[set], 0, count * sizeof(int32_t));
        for (int64_t at = 0; at < used; at++)
            PER_ISA(add_group)(groups + at, groups + LEAST(at + 1, used - 1), grids, sets, column, count, rounded, rests);
        for (int set = 0; set < sets; set++) {
            int32_t *out = job->sums + (place * sets + set) * width + column;
            PER_ISA(unpair)(rounded[set], count, out);
            if (!job->notebook) continue;
            job->checksums[slice] += PER_ISA(checksum)(out, count, job->checksum_keys + set * width + column);
            PER_ISA(unpair)(rests[set], count, ordered);
            for (int key = set ? SUM_KEYS : 0; key < (set ? KEYS : SUM_KEYS); key++)
                prints[key] += PER_ISA(print_of)(job->notebook->keys, key, out, ordered, grids[set].shift, column, count);
        }
    }
    if (job->notebook) PER_ISA(check_prints)(job, slice, prints);
}

static void PER_ISA(add_up)(void *given, int64_t first, int64_t end) {
    struct addings *all = given;
    Terms *groups = allocate(all->most_rows * sizeof *groups);
    if (!groups) return (void)(all->status = NO_MEMORY);
    for (int64_t place = first; place < end; place++)
        for (int64_t at = 0; at < all->count; at++) {
            const struct adding *job = all->jobs[at];
            int64_t slice = (job->leading + all->first + place) % job->rows->slices;
            job->sets == 1 ? PER_ISA(add_slice)(job, 1, slice, groups) : PER_ISA(add_slice)(job, 2, slice, groups);
        }
    free(groups);
}

static void PER_ISA(measure_twice)(void *given, int64_t first, int64_t end) {
    struct measuring *job = given;
    const struct rows *rows = job->rows;
    int64_t width = rows->width, squares[2] = {0};
    int16_t *rounded = allocate(2 * width * sizeof *rounded);
    double units[2] = {0};
    if (!rounded) return (void)(job->status = NO_MEMORY);
    memset(rounded, 0, 2 * width * sizeof *rounded);
    for (int64_t run = first; run < end; run++)
        for (int64_t slice = job->borders[run]; slice < job->borders[run + 1]; slice++) {
            for (int way = 0; job->point && way < 2; way++)
                units[way] = PER_ISA(round_point)(job->point + slice * width, width, rounded + way * width, squares + way);
            if (memcmp(rounded, rounded + width, width * sizeof *rounded)) units[1] = NAN;
            for (int64_t row = 0; row < rows->count; row++) {
                Noting noting = {NULL};
                const int8_t *next = piece_of(rows, slice, LEAST(row + 1, rows->count - 1));
                PER_ISA(tally)(&noting, 0, piece_of(rows, slice, row), next, rounded, 0, width);
                UNROLLED(way, 2) job->out[(way * job->runs + run) * rows->count + row] += distance_of(
                    scale_of(rows, slice, row), noting.piece.squares[way], units[way], squares[way], noting.piece.products[way]);
            }
        }
    free(rounded);
}

static void PER_ISA(round_for_notes)(void *given, int64_t first, int64_t end) {
    const struct notebook *book = ((struct page_work *)given)->book;
    for (int64_t slice = first, width = book->width; slice < end; slice++)
        book->units[slice] =
            PER_ISA(round_point)(book->point + slice * width, width, book->rounded + slice * width, book->squares + slice);
}

static void PER_ISA(check_rounded)(void *given, int64_t first, int64_t end) {
    const struct page_work *job = given;
    const struct notebook *book = job->book;
    int16_t *again = allocate(book->width * sizeof *again);
    for (int64_t slice = first, width = book->width, squares; slice < end; slice++) {
        double unit = again ? PER_ISA(round_point)(book->point + slice * width, width, again, &squares) : 0;
        job->is_wrong[slice] = !again || memcmp(&unit, book->units + slice, sizeof unit) || squares != book->squares[slice] ||
                               memcmp(again, book->rounded + slice * width, width * sizeof *again);
    }
    free(again);
}

static void PER_ISA(fill_stripes)(void *given, int64_t first, int64_t end) {
    const struct page_work *job = given;
    const struct notebook *book = job->book;
    const uint8_t *input = book->inputs + job->slot * book->input_bytes;
    for (int64_t stripe = first; stripe < end; stripe++) {
        Noting noting = {book, page_of(book, job->slot)};
        for (int64_t slice = stripe * book->slices / book->stripes; slice < (stripe + 1) * book->slices / book->stripes; slice++) {
            PER_ISA(note_run)(&noting, (const int8_t *)input + book->scales_bytes + slice * book->width, slice, 0, book->width);
            close_piece(&noting, slice, ((const float *)input)[slice]);
        }
        memcpy(job->by_stripe[stripe], noting.distances, sizeof noting.distances);
    }
}

static void PER_ISA(checksums)(void *given, int64_t first, int64_t end) {
    const struct checksumming *job = given;
    for (int64_t row = first; row < end; row++) job->out[row] = PER_ISA(checksum)(job->values + row * job->width, job->width, job->keys);
}
