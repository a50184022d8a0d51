/* The mean of the middle ranks of 8-bit pieces, by counting instead of sorting.
 *
 * A sample of each column gives a bracket, which is cut into 256 bins. A value's bin is one byte, so a vector counts
 * four times as many as it could sort. Bisection finds the bins of the first and the last kept rank. What lies between
 * them is added as it comes, and only what lies in them is sorted. A poor bracket costs time and changes no bit.
 *
 * Two kinds of values come in crowds, and are sorted once with a weight: zeros, and the most frequent piece.
 */

#undef BYTE_LANES
#define BYTE_LANES (4 * VECTOR_LANES)

#if ISA == ISA_PLAIN
#define FEWEST_BINNED 96 /* rows */
#define SAMPLE 32 /* rows */
#define SAMPLE_MARGIN 1.1f /* variances of a rank in the sample. One bracket in 500 then misses */
#define SAMPLE_CORE 18 /* ranks, whose narrowest run is a spread that large attackers do not widen */
#define MOST_SPREADS 4 /* from the sample's median to either end of the bracket */
#define MOST_LISTED 12 /* one value in so many. With more, sorting them all is quicker */
#define COUNTED_AT_ONCE 252 /* rows, whose count fits a byte */
#define STAGE static __attribute__((noinline)) /* so that a profile tells them apart */
#define STRIPS (LINE_BYTES / LANES)

struct bins {
    int rows, singles, twins; /* the singles come first, and then one row that stands for all twins */
    int first, keep;          /* ranks */
    float typical_scale;
    double exact_below; /* a sum whose terms' magnitudes add up to less is exact in any order */
    const int8_t **pieces;
    float *scales;
    int8_t *tile, *keys;
    int32_t (*listed)[LANES]; /* (STRIPS, room) */
    int64_t room;
};

static struct bins make_bins(int rows, int first, int keep) {
    struct bins bins = {rows, .first = first, .keep = keep, .room = padded_rows(rows + 1) + 1};
    size_t listed_bytes = STRIPS * bins.room * sizeof *bins.listed;
    bins.listed = allocate(listed_bytes + (rows + 8) * (TILE_BYTES + LINE_BYTES + sizeof *bins.pieces + sizeof(float)));
    if (!bins.listed) return bins;
    bins.tile = (int8_t *)bins.listed + listed_bytes, bins.keys = bins.tile + (rows + 8) * TILE_BYTES;
    bins.pieces = (const int8_t **)(bins.keys + (rows + 8) * LINE_BYTES), bins.scales = (float *)(bins.pieces + rows);
    return bins;
}

/* Steps of the golden ratio, as in the sieve. */
INLINE int sampled_row(const struct bins *bins, uint32_t index) {
    return LEAST((int)((uint64_t)(index * 0x9e3779b9u) * bins->rows >> 32), bins->singles);
}

/* Returns whether the slice can be binned: no value or bracket may come near the ends of float32's range. */
static int open_bins(struct bins *bins, const struct block *block, int64_t slice) {
    float least = FLT_MAX;
    for (int row = 0; row < bins->rows; row++) {
        float scale = (float)scale_at(block, slice, row);
        if (scale != 0 && !(scale >= 0x1p-120f && scale <= 0x1p100f)) return 0;
        least = scale != 0 && scale < least ? scale : least;
    }
    bins->exact_below = ldexp(1, ilogbf(least) + DBL_MANT_DIG - FLT_MANT_DIG);
    struct distinct distinct = find_distinct(block, slice, slice + 1);
    if (!distinct.among) return 0;
    int32_t *sizes = memset(bins->listed, 0, bins->rows * sizeof *sizes), commonest = 0, count = 0;
    for (int row = 0; row < bins->rows; row++)
        if (++sizes[distinct.among[row]] > sizes[commonest]) commonest = distinct.among[row];
    bins->twins = sizes[commonest], bins->singles = bins->rows - bins->twins;
    for (int row = 0; row < bins->rows; row++) {
        int at = distinct.among[row] == commonest ? bins->singles : count++;
        bins->pieces[at] = piece_at(block, slice, row, 0), bins->scales[at] = (float)scale_at(block, slice, row);
    }
    free(distinct.among);
    return 1;
}
#endif

typedef int8_t PER_ISA(bytes) __attribute__((vector_size(BYTE_LANES)));
typedef uint8_t PER_ISA(wrapping_bytes) __attribute__((vector_size(BYTE_LANES)));

/* In each column: the bin that holds a rank, and how many values lie below it and up to its end. */
struct PER_ISA(edge) {
    PER_ISA(bytes) bin;
    int32_t below[BYTE_LANES], through[BYTE_LANES];
};

/* Any function will do that never falls as a value rises, so these need not agree. */
INLINE PER_ISA(bytes) PER_ISA(bins_of)(const int8_t *values, float scale, const PER_ISA(floats) *slopes,
                                       const PER_ISA(floats) *offsets) {
#if ISA == ISA_AVX512
    __m512i bins[4], order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
    UNROLLED(k, 4) {
        __m512 place = _mm512_fmadd_ps(scale * PER_ISA(widen)(values + k * VECTOR_LANES), slopes[k], offsets[k]);
        bins[k] = _mm512_cvtps_epi32(_mm512_min_ps(place, _mm512_set1_ps(INT8_MAX)));
    }
    __m512i packed = _mm512_packs_epi16(_mm512_packs_epi32(bins[0], bins[1]), _mm512_packs_epi32(bins[2], bins[3]));
    return (PER_ISA(bytes))_mm512_permutexvar_epi32(order, packed);
#elif ISA == ISA_AVX2
    __m256i bins[4];
    UNROLLED(k, 4) {
        __m256 place = _mm256_fmadd_ps(scale * PER_ISA(widen)(values + k * VECTOR_LANES), slopes[k], offsets[k]);
        bins[k] = _mm256_cvtps_epi32(_mm256_min_ps(place, _mm256_set1_ps(INT8_MAX)));
    }
    __m256i packed = _mm256_packs_epi16(_mm256_packs_epi32(bins[0], bins[1]), _mm256_packs_epi32(bins[2], bins[3]));
    return (PER_ISA(bytes))_mm256_permutevar8x32_epi32(packed, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
#else
    PER_ISA(bytes) bins;
    EACH_LANE(k, BYTE_LANES) {
        float place = scale * values[k] * ((const float *)slopes)[k] + ((const float *)offsets)[k];
        ((int8_t *)&bins)[k] = place < INT8_MIN ? INT8_MIN : LEAST(place, INT8_MAX);
    }
    return bins;
#endif
}

INLINE PER_ISA(bytes) PER_ISA(count_below)(PER_ISA(bytes) count, PER_ISA(bytes) keys, PER_ISA(bytes) limit) {
#if ISA == ISA_AVX512
    __mmask64 is_below = _mm512_cmpgt_epi8_mask((__m512i)limit, (__m512i)keys);
    __asm__("vpaddb %2, %0, %0%{%1%}" : "+v"(count) : "Yk"(is_below), "v"(_mm512_set1_epi8(1)));
    return count;
#else
    return (PER_ISA(bytes))((PER_ISA(wrapping_bytes))count - (PER_ISA(wrapping_bytes))(keys < limit));
#endif
}

INLINE uint64_t PER_ISA(nonzero_lanes)(PER_ISA(bytes) bytes) {
#if ISA == ISA_AVX512
    return _mm512_test_epi8_mask((__m512i)bytes, (__m512i)bytes);
#elif ISA == ISA_AVX2
    return (uint32_t)_mm256_movemask_epi8((__m256i)(bytes != 0));
#else
    uint64_t lanes = 0;
    for (int k = 0; k < BYTE_LANES; k++) lanes |= (uint64_t)(bytes[k] != 0) << k;
    return lanes;
#endif
}

/* The line that takes each of 16 columns' bracket to the range of a byte. */
STAGE void PER_ISA(bracket)(const struct bins *bins, const int8_t *values, float *restrict slopes, float *restrict offsets) {
    _Alignas(LINE_BYTES) int32_t keys[SAMPLE][LANES];
    float (*sample)[LANES] = (strip)keys, spread[LANES], step = bins->typical_scale;
    for (int at = 0; at < SAMPLE; at++) {
        int row = sampled_row(bins, at);
        UNROLLED(part, LANES / VECTOR_LANES)
            ((PER_ISA(floats) *)sample[at])[part] = bins->scales[row] * PER_ISA(widen)(values + row * BYTE_LANES + part * VECTOR_LANES);
    }
    PER_ISA(sort_columns)(keys, SAMPLE, 0, SAMPLE);
    for (int at = 0; at < SAMPLE; at++) EACH_LANE(k, LANES) keys[at][k] = ORDERED(keys[at][k]);
    EACH_LANE(k, LANES) spread[k] = FLT_MAX;
    for (int at = 0; at + SAMPLE_CORE < SAMPLE; at++)
        EACH_LANE(k, LANES) spread[k] = LEAST(spread[k], sample[at + SAMPLE_CORE][k] - sample[at][k]);
    float share = bins->first / (float)bins->rows;
    int outer = SAMPLE * share * (1 - SAMPLE_MARGIN * (1 - share));
    EACH_LANE(k, LANES) {
        float middle = sample[SAMPLE / 2][k], most = MOST_SPREADS * (spread[k] + 2 * step);
        float down = LEAST(middle - sample[outer][k] + step / 2, most), up = LEAST(sample[SAMPLE - 1 - outer][k] - middle + step / 2, most);
        slopes[k] = UINT8_MAX / (down + up + fabsf(middle) * 0x1p-16f + 0x1p-110f);
        offsets[k] = INT8_MIN - (middle - down) * slopes[k];
    }
}

INLINE void PER_ISA(count_keys_below)(const struct bins *bins, PER_ISA(bytes) limit, int32_t *restrict counts) {
    const PER_ISA(bytes) *keys = (const void *)bins->keys, is_below = keys[bins->singles] < limit;
    EACH_LANE(k, BYTE_LANES) counts[k] = ((const int8_t *)&is_below)[k] & bins->twins;
    for (int64_t row = 0; row < bins->singles;) {
        PER_ISA(bytes) parts[4] = {{0}};
        int64_t end = LEAST(row + COUNTED_AT_ONCE, bins->singles);
        for (; row + 4 <= end; row += 4) UNROLLED(k, 4) parts[k] = PER_ISA(count_below)(parts[k], keys[row + k], limit);
        for (; row < end; row++) parts[0] = PER_ISA(count_below)(parts[0], keys[row], limit);
        PER_ISA(wrapping_bytes) sum = {0};
        UNROLLED(k, 4) sum += (PER_ISA(wrapping_bytes))parts[k];
        EACH_LANE(k, BYTE_LANES) counts[k] += ((const uint8_t *)&sum)[k];
    }
}

STAGE void PER_ISA(find_edge)(const struct bins *bins, int rank, struct PER_ISA(edge) *restrict edge) {
    _Alignas(LINE_BYTES) int8_t bin[BYTE_LANES], limit[BYTE_LANES];
    _Alignas(LINE_BYTES) int32_t counts[BYTE_LANES];
    EACH_LANE(k, BYTE_LANES) bin[k] = INT8_MIN, edge->below[k] = 0, edge->through[k] = bins->rows;
    for (int step = -INT8_MIN; step; step /= 2) {
        EACH_LANE(k, BYTE_LANES) limit[k] = bin[k] + step;
        PER_ISA(count_keys_below)(bins, *(PER_ISA(bytes) *)limit, counts);
        EACH_LANE(k, BYTE_LANES) {
            int32_t rises = -(counts[k] <= rank);
            bin[k] += step & rises;
            edge->below[k] += (counts[k] - edge->below[k]) & rises;
            edge->through[k] += (counts[k] - edge->through[k]) & ~rises;
        }
    }
    edge->bin = *(PER_ISA(bytes) *)bin;
}

/* For the rank after that of `low`, two passes do. */
STAGE void PER_ISA(find_next_edge)(const struct bins *bins, int rank, const struct PER_ISA(edge) *low,
                                    struct PER_ISA(edge) *restrict high) {
    _Alignas(LINE_BYTES) uint8_t from[BYTE_LANES], gap[BYTE_LANES], limit[BYTE_LANES];
    int8_t *bin = (int8_t *)&high->bin;
    EACH_LANE(k, BYTE_LANES) from[k] = ((const int8_t *)&low->bin)[k] + (low->through[k] <= rank), gap[k] = UINT8_MAX;
    for (int64_t row = 0; row <= bins->singles; row++)
        EACH_LANE(k, BYTE_LANES) {
            uint8_t above = bins->keys[row * BYTE_LANES + k] - from[k];
            gap[k] = LEAST(gap[k], above);
        }
    EACH_LANE(k, BYTE_LANES) bin[k] = from[k] + gap[k], limit[k] = bin[k] + 1;
    PER_ISA(count_keys_below)(bins, *(PER_ISA(bytes) *)limit, high->through);
    EACH_LANE(k, BYTE_LANES) {
        high->through[k] |= bins->rows & -!high->through[k]; /* the last bin's limit has wrapped around */
        high->below[k] = low->below[k] + ((low->through[k] - low->below[k]) & -(low->through[k] <= rank));
    }
}

/* The sum of the values between two bins. */
STAGE void PER_ISA(add_between)(const struct bins *bins, const PER_ISA(bytes) *values, const PER_ISA(bytes) *low,
                                 const PER_ISA(bytes) *high, double *restrict out) {
    typedef double doubles __attribute__((vector_size(4 * VECTOR_LANES)));
    PER_ISA(bytes) *keys = (void *)bins->keys; /* which become the values that count */
    int64_t singles = bins->singles;
    for (int64_t row = 0; row <= singles; row++) keys[row] = values[row] & (keys[row] > *low) & (keys[row] < *high);
    doubles sums[8] = {{0}};
    for (int64_t row = 0; row < singles; row++)
        UNROLLED(k, 4) {
            PER_ISA(floats) terms = bins->scales[row] * PER_ISA(widen)((const int8_t *)(keys + row) + k * VECTOR_LANES);
#if ISA == ISA_AVX512
            sums[2 * k] += _mm512_cvtps_pd(_mm512_castps512_ps256(terms));
            sums[2 * k + 1] += _mm512_cvtps_pd(_mm512_extractf32x8_ps(terms, 1));
#elif ISA == ISA_AVX2
            sums[2 * k] += _mm256_cvtps_pd(_mm256_castps256_ps128(terms));
            sums[2 * k + 1] += _mm256_cvtps_pd(_mm256_extractf128_ps(terms, 1));
#else
            sums[2 * k] += (doubles){terms[0], terms[1]}, sums[2 * k + 1] += (doubles){terms[2], terms[3]};
#endif
        }
    UNROLLED(k, 8) ((doubles *)out)[k] = sums[k];
    EACH_LANE(k, BYTE_LANES) out[k] += (double)(bins->scales[singles] * bins->keys[singles * BYTE_LANES + k]) * bins->twins;
}

/* Lists each column's singles that lie in either bin and are not zero. */
STAGE void PER_ISA(list_edges)(const struct bins *given, const PER_ISA(bytes) *values, const PER_ISA(bytes) *low,
                                const PER_ISA(bytes) *high, int32_t *restrict counts) {
    const struct bins bins = *given;
    const PER_ISA(bytes) *keys = (const void *)bins.keys;
    float *ends[BYTE_LANES];
    for (int k = 0; k < BYTE_LANES; k++) ends[k] = (float *)bins.listed[k / LANES * bins.room] + k % LANES;
    PER_ISA(bytes) lows = *low, highs = *high;
    for (int64_t first = 0; first < bins.singles; first += 8, keys += 8, values += 8) {
        PER_ISA(bytes) hits = {0}; /* a bit for each of eight rows, for which there is room beyond the last */
        UNROLLED(k, 8) hits |= ((keys[k] == lows) | (keys[k] == highs)) & (values[k] != 0) & (int8_t)(1 << k);
        hits &= (int8_t)((1 << LEAST(8, bins.singles - first)) - 1);
        for (uint64_t lanes; (lanes = PER_ISA(nonzero_lanes)(hits)); hits &= (PER_ISA(bytes))((PER_ISA(wrapping_bytes))hits - 1)) {
            _Alignas(LINE_BYTES) uint8_t bits[BYTE_LANES];
            for (memcpy(bits, &hits, sizeof bits); lanes; lanes &= lanes - 1) {
                size_t column = (unsigned)__builtin_ctzll(lanes), row = (unsigned)__builtin_ctz(bits[column]);
                float *end = ends[column], value = bins.scales[first + row] * ((const int8_t *)(values + row))[column];
                ends[column] = end + LANES, *end = value;
            }
        }
    }
    for (int k = 0; k < BYTE_LANES; k++) counts[k] = (size_t)(ends[k] - (float *)bins.listed[k / LANES * bins.room]) / LANES;
}

/* Sorts the lists of 16 columns from `at`, and adds their kept ranks to `sums`. */
STAGE void PER_ISA(add_edges)(const struct bins *bins, const int8_t *values, const struct PER_ISA(edge) *low,
                               const struct PER_ISA(edge) *high, const int8_t *has_twins, int64_t at,
                               const int32_t *counts, double *restrict sums, float *restrict out) {
    int32_t (*restrict listed)[LANES] = bins->listed + at / LANES * bins->room;
    _Alignas(LINE_BYTES) int32_t twin[LANES], twins[LANES], zeros[LANES], rank[LANES], largest[LANES] = {0};
    int32_t length = 0, first = bins->first, keep = bins->keep, place = bins->singles * BYTE_LANES + at;
    const int32_t *gap_from = low->through + at, *gap_to = high->below + at;
    UNROLLED(part, LANES / VECTOR_LANES)
        ((PER_ISA(floats) *)twin)[part] = bins->scales[bins->singles] * PER_ISA(widen)(values + place + part * VECTOR_LANES);
    EACH_LANE(k, LANES) twins[k] = bins->twins & has_twins[at + k];
    EACH_LANE(k, LANES) {
        length = length > counts[k] ? length : counts[k], rank[k] = low->below[at + k];
        zeros[k] = high->through[at + k] - rank[k] + LEAST(gap_from[k] - gap_to[k], 0) - counts[k] - twins[k];
    }
    for (int row = 0, end = padded_rows(length + 2); row < end; row++)
        EACH_LANE(k, LANES) listed[row][k] = (listed[row][k] & -(row < counts[k])) | (INT32_MAX & -(row >= counts[k]));
    EACH_LANE(k, LANES) listed[length][k] = twins[k] ? twin[k] : INT32_MAX, listed[length + 1][k] = zeros[k] ? 0 : INT32_MAX;
    EACH_LANE(k, LANES) twin[k] = ORDERED(twin[k]), twins[k] -= twins[k] > 0, zeros[k] -= zeros[k] > 0;
    PER_ISA(sort_columns)(listed, length + 2, 0, length + 2);
    for (int row = 0; row < length + 2; row++)
        EACH_LANE(k, LANES) {
            int32_t value = listed[row][k], more_twins = twins[k] & -(value == twin[k]), more_zeros = zeros[k] & -(value == 0);
            int32_t from = rank[k], to = from + 1 + more_twins + more_zeros;
            int32_t kept = LEAST(to, first + keep) - (from > first ? from : first), bits = ORDERED(value) & -(kept > 0);
            twins[k] -= more_twins, zeros[k] -= more_zeros;
            rank[k] = to - (LEAST(gap_from[k] - gap_to[k], 0) & -(to == gap_from[k]));
            sums[k] += (double)value_of(ORDERED(bits)) * kept;
            largest[k] = largest[k] > (bits & INT32_MAX) ? largest[k] : bits & INT32_MAX;
        }
    /* The mean is defined by adding in the order of rank. Any other order is within this error of it. */
    int is_inexact = 0;
    EACH_LANE(k, LANES) out[k] = (float)(sums[k] / keep), is_inexact |= (double)value_of(largest[k]) * keep >= bins->exact_below;
    for (int k = 0; is_inexact && keep > 2 && k < LANES; k++) {
        double error = (double)value_of(largest[k]) * keep * (keep * 2 * DBL_EPSILON);
        float ends[2] = {(float)((sums[k] - error) / keep), (float)((sums[k] + error) / keep)};
        if (memcmp(ends, ends + 1, sizeof *ends)) out[k] = NAN;
    }
}

/* One vector of columns. Returns how many values it listed. */
STAGE int PER_ISA(bin_columns)(const struct bins *given, const int8_t *values, const int8_t *const *ahead, int64_t next,
                                 float *out) {
    const struct bins bins = *given;
    PER_ISA(floats) slopes[4], offsets[4];
    for (int at = 0; at < BYTE_LANES; at += LANES) PER_ISA(bracket)(&bins, values + at, (float *)slopes + at, (float *)offsets + at);
    for (size_t row = 0; row <= (size_t)bins.singles; row++) {
        __builtin_prefetch(ahead[row * BYTE_LANES / TILE_BYTES] + next + row * BYTE_LANES % TILE_BYTES, 0, 2);
        ((PER_ISA(bytes) *)bins.keys)[row] = PER_ISA(bins_of)(values + row * BYTE_LANES, bins.scales[row], slopes, offsets);
    }
    struct PER_ISA(edge) low, high;
    PER_ISA(find_edge)(given, bins.first, &low);
    if (bins.keep == 1) high = low;
    else if (bins.keep == 2) PER_ISA(find_next_edge)(given, bins.first + 1, &low, &high);
    else PER_ISA(find_edge)(given, bins.first + bins.keep - 1, &high);

    _Alignas(LINE_BYTES) double sums[BYTE_LANES] = {0};
    _Alignas(LINE_BYTES) int32_t counts[BYTE_LANES] = {0};
    PER_ISA(bytes) key = ((PER_ISA(bytes) *)bins.keys)[bins.singles], has_twins = (key == low.bin) | (key == high.bin);
    PER_ISA(list_edges)(given, (const void *)values, &low.bin, &high.bin, counts);
    if (bins.keep > 2) PER_ISA(add_between)(given, (const void *)values, &low.bin, &high.bin, sums);
    for (int at = 0; at < BYTE_LANES; at += LANES)
        PER_ISA(add_edges)(&bins, values, &low, &high, (int8_t *)&has_twins, at, counts + at, sums + at, out + at);
    int listed = 0;
    EACH_LANE(k, BYTE_LANES) listed += counts[k];
    return listed;
}

/* Leaves NaN in the columns of the open slice that must be sorted after all. */
STAGE void PER_ISA(bin_slice)(struct bins *bins, int64_t width, float *out) {
    _Alignas(LINE_BYTES) float scales[SAMPLE][LANES];
    for (int at = 0; at < SAMPLE; at++) EACH_LANE(k, LANES) scales[at][k] = bins->scales[sampled_row(bins, at)];
    PER_ISA(sort_columns)((void *)scales, SAMPLE, 0, SAMPLE);
    bins->typical_scale = fabsf(value_of(*(int32_t *)scales[SAMPLE / 2]));
    typedef PER_ISA(bytes) unaligned __attribute__((aligned(1)));
    int64_t rows = bins->singles + 1, stride = rows | 1, listed = 0;
    const int8_t **pieces = bins->pieces;
    PER_ISA(bytes) *tile = (void *)bins->tile;
    for (int64_t column = 0; column < width; column += TILE_BYTES) {
        int64_t count = LEAST(TILE_BYTES, width - column) / BYTE_LANES;
        for (int64_t row = 0; row < rows; row++) {
            const unaligned *from = (const void *)(pieces[row] + column);
            if (!column) prefetch(pieces[LEAST(row + ROWS_AHEAD, rows - 1)], count * BYTE_LANES);
            for (int64_t at = 0; at < count; at++) tile[at * stride + row] = from[at];
        }
        for (int64_t at = 0, done = column; at < count; at++, done += BYTE_LANES) {
            if (listed * MOST_LISTED > (done + LINE_BYTES) * bins->rows) {
                while (done < width) out[done++] = NAN;
                return;
            }
            const int8_t *const *ahead = pieces + at * rows * BYTE_LANES / TILE_BYTES;
            listed += PER_ISA(bin_columns)(bins, (int8_t *)(tile + at * stride), ahead, column + count * BYTE_LANES, out + done);
        }
    }
}
