/* The innermost loop of sums.c, which adds a group to a tile of running sums. Compiled once per instruction set. */

/* A tile takes columns four vectors at a time, in an order that needs no shuffle across 128 bits. */
#define COLUMN_OF(vector, lane) ((lane) / 4 * 16 + (vector) / 2 * 8 + (lane) % 4 * 2 + (vector) % 2)
#define TO_NEXT(vector) ((vector) < 3 ? COLUMN_OF((vector) + 1, 0) - COLUMN_OF(vector, 0) : 4 * VECTOR_LANES - COLUMN_OF(3, 0))
#undef EACH_PAIR
#if ISA == ISA_PLAIN
#define EACH_PAIR EACH_LANE
#else
#define EACH_PAIR UNROLLED
#endif
#define ROUNDED 0
#define RESTS 1 /* what the rounding has left over */

typedef uint32_t PER_ISA(words) __attribute__((vector_size(4 * VECTOR_LANES)));

typedef struct {
    _Alignas(LINE_BYTES) PER_ISA(words) totals[TILE / VECTOR_LANES][MOST_SUMS][2];
    PER_ISA(words) shifts[MOST_SUMS], dither_shifts[MOST_SUMS], masks[MOST_SUMS];
} PER_ISA(Tile);

/* By as many bits in all lanes: below 32 if `is_signed`, and else 1 to 32. */
INLINE PER_ISA(words) PER_ISA(shifted_down)(PER_ISA(words) words, PER_ISA(words) bits, int is_signed) {
#if ISA == ISA_AVX512
    return (PER_ISA(words))(is_signed ? _mm512_srav_epi32((__m512i)words, (__m512i)bits) : _mm512_srlv_epi32((__m512i)words, (__m512i)bits));
#elif ISA == ISA_AVX2
    return (PER_ISA(words))(is_signed ? _mm256_srav_epi32((__m256i)words, (__m256i)bits) : _mm256_srlv_epi32((__m256i)words, (__m256i)bits));
#else
    return is_signed ? (PER_ISA(words))((PER_ISA(integers))words >> (int)bits[0]) : words >> 1 >> (bits[0] - 1);
#endif
}

/* Adds the group's exact sums, rounded at random. Meanwhile it fetches the pieces of the `next`, `ahead` columns on. */
INLINE void PER_ISA(add_group)(const Terms *terms, const Terms *next, int64_t ahead, int sums, int pairs, int64_t column,
                               int count, PER_ISA(Tile) *tile) {
    PER_ISA(words) dithers[2][2], (*totals)[MOST_SUMS][2] = tile->totals;
    PER_ISA(integers) high[LARGEST_GROUP / 2][MOST_SUMS], low[LARGEST_GROUP / 2][MOST_SUMS], none = {0};
    const int8_t *pieces[LARGEST_GROUP];
    UNROLLED(job, JOB_OF(sums + 1)) UNROLLED(way, 2) {
        UNROLLED(lane, VECTOR_LANES) dithers[job][way][lane] = COLUMN_OF(0, lane) * DITHER_STRIDE;
        dithers[job][way] += terms->dithers[job][way] + (uint32_t)column * DITHER_STRIDE;
    }
    EACH_PAIR(pair, pairs) UNROLLED(sum, sums) {
        high[pair][sum] = none + *(const int32_t *)(terms->high[sum] + 2 * pair);
        low[pair][sum] = none + *(const int32_t *)(terms->low[sum] + 2 * pair);
    }
    UNROLLED(k, LARGEST_GROUP) pieces[k] = terms->pieces[k];
    __asm__ volatile("" : : "r"(high), "r"(low) : "memory"); /* the weights stay in memory, and the sums in registers */

    for (size_t at = column; at < (size_t)column + count; at += 4 * VECTOR_LANES) {
        const int8_t *const *fetched = next->pieces + at % LINE_BYTES * LARGEST_GROUP / LINE_BYTES;
        UNROLLED(k, 4 * VECTOR_LANES * LARGEST_GROUP / LINE_BYTES) __builtin_prefetch(fetched[k] + ahead + at, 0, 2);
        UNROLLED(half, 2) {
            PER_ISA(integers) raised[2][MOST_SUMS]; /* by the chance to round up */
            UNROLLED(odd, 2) {
                UNROLLED(sum, sums)
                    raised[odd][sum] = (PER_ISA(integers))PER_ISA(shifted_down)(dithers[JOB_OF(sum)][0], tile->dither_shifts[sum], 0);
                UNROLLED(job, JOB_OF(sums + 1)) dithers[job][0] += TO_NEXT(2 * half + odd) * DITHER_STRIDE;
            }
            EACH_PAIR(pair, pairs) {
                PER_ISA(shorts) both = PER_ISA(pair_rows)(pieces[2 * pair] + at, pieces[2 * pair + 1] + at, half);
                UNROLLED(odd, 2) {
                    /* The values times 2^LOW_BITS arise on the way, so both parts of a weight add to one sum. */
                    PER_ISA(shorts) large = odd ? both & -256 : both << 8, values = large >> 8;
                    UNROLLED(sum, sums) {
                        PER_ISA(integers) *to = raised[odd] + sum;
                        if (!SET_OF(sum)) *to = PER_ISA(add_products)(*to, (PER_ISA(integers))large, high[pair][sum]);
                        *to = PER_ISA(add_products)(*to, (PER_ISA(integers))(SET_OF(sum) ? values * values : values), low[pair][sum]);
                    }
                }
            }
            UNROLLED(odd, 2) {
                UNROLLED(sum, sums) {
                    PER_ISA(words) chance = PER_ISA(shifted_down)(dithers[JOB_OF(sum)][1], tile->dither_shifts[sum], 0);
                    totals[odd][sum][ROUNDED] += PER_ISA(shifted_down)((PER_ISA(words))raised[odd][sum], tile->shifts[sum], 1);
                    totals[odd][sum][RESTS] += ((PER_ISA(words))raised[odd][sum] & tile->masks[sum]) - chance;
                }
                UNROLLED(job, JOB_OF(sums + 1)) dithers[job][1] += TO_NEXT(2 * half + odd) * DITHER_STRIDE;
            }
            totals += 2;
            __asm__ volatile("" : : : "memory");
        }
    }
}

/* A sum's ROUNDED or its RESTS, column by column. */
INLINE void PER_ISA(read_tile)(const PER_ISA(Tile) *tile, int sum, int part, int count, int32_t *restrict out) {
    for (int at = 0; at < count; at += 4 * VECTOR_LANES) UNROLLED(half, 2) UNROLLED(upper, 2) {
        const PER_ISA(words)(*totals)[MOST_SUMS][2] = tile->totals + at / VECTOR_LANES + 2 * half;
        PER_ISA(integers) both = PER_ISA(interleave)((PER_ISA(integers))totals[0][sum][part], (PER_ISA(integers))totals[1][sum][part], upper);
        UNROLLED(run, (VECTOR_LANES + 7) / 8) memcpy(out + at + COLUMN_OF(2 * half, upper * VECTOR_LANES / 2 + 4 * run),
                                                     (int32_t *)&both + 8 * run, LEAST(8, VECTOR_LANES) * sizeof *out);
    }
}
