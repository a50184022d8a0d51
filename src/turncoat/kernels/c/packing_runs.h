/* The runs of packing.c, compiled once per instruction set. */

#define EACH(k, count) _Pragma("GCC unroll 1") for (int k = 0; k < (count); k++)
#define LOW_BITS 0x0101010101010101
#define WIDTHS 33 /* a form is the bits, plus this times: 1 with no sign, and 2 or 4 for two or three bits by levels */
#define ZEROS 255 /* the form of values that are all zero, whatever the like row has */

/* Bit j of each byte of word k becomes bit k of that byte of word j. Doing so twice changes nothing. */
INLINE void PER_ISA(transpose_bits)(const uint64_t *restrict from, int words, uint64_t *restrict to) {
    EACH(j, 8) to[j] = 0;
    for (int k = 0; k < words; k++) EACH(j, 8) to[j] |= (from[k] >> (uint64_t)j & LOW_BITS) << (uint64_t)k;
}

/* A bit for each of a run's bytes that is above `level`. */
INLINE uint64_t PER_ISA(above)(const int8_t *values, int level) {
#if ISA == ISA_AVX512
    return _mm512_cmpgt_epi8_mask(_mm512_loadu_si512(values), _mm512_set1_epi8(level));
#elif ISA == ISA_AVX2
    __m256i limit = _mm256_set1_epi8(level);
    uint32_t low = _mm256_movemask_epi8(_mm256_cmpgt_epi8(_mm256_loadu_si256((const void *)values), limit));
    uint32_t high = _mm256_movemask_epi8(_mm256_cmpgt_epi8(_mm256_loadu_si256((const void *)(values + 32)), limit));
    return low | (uint64_t)high << 32;
#else
    uint64_t marks = 0;
    EACH(k, PACKED_RUN) marks |= (uint64_t)(values[k] > level) << k;
    return marks;
#endif
}

INLINE void PER_ISA(raise_marked)(int8_t *values, uint64_t marks) {
#if ISA == ISA_AVX512
    _mm512_storeu_si512(values, _mm512_sub_epi8(_mm512_loadu_si512(values), _mm512_movm_epi8(marks)));
#elif ISA == ISA_AVX2
    __m256i bytes = _mm256_setr_epi64x(0, LOW_BITS, 2 * LOW_BITS, 3 * LOW_BITS), bits = _mm256_set1_epi64x(0x8040201008040201);
    for (int half = 0; half < 2; half++, marks >>= 32, values += 32) {
        __m256i marked = _mm256_cmpeq_epi8(_mm256_shuffle_epi8(_mm256_set1_epi32(marks), bytes) & bits, bits);
        _mm256_storeu_si256((void *)values, _mm256_sub_epi8(_mm256_loadu_si256((const void *)values), marked));
    }
#else
    EACH(k, PACKED_RUN) values[k] += marks >> k & 1;
#endif
}

/* The bits of `word` at `places` side by side, or with `back` the other way round. */
INLINE uint64_t PER_ISA(moved_bits)(uint64_t word, uint64_t places, int back) {
    uint64_t moved = 0;
#if ISA != ISA_PLAIN
    if (back) __asm__("pdep %2, %1, %0" : "=r"(moved) : "r"(word), "r"(places));
    else __asm__("pext %2, %1, %0" : "=r"(moved) : "r"(word), "r"(places));
#else
    for (uint64_t bit = 1; places; bit <<= 1, places &= places - 1)
        if (word & (back ? bit : places & -places)) moved |= back ? places & -places : bit;
#endif
    return moved;
}

INLINE uint8_t *PER_ISA(write_levels)(const int8_t *tops, int depth, uint8_t *out) {
    uint64_t reached = UINT64_MAX, word = 0;
    int used = 0;
    for (int level = 0; level < (1 << depth) - 1; level++) {
        uint64_t next = PER_ISA(above)(tops, level), bits = PER_ISA(moved_bits)(next, reached, 0);
        uint64_t filled = word | bits << used, over = bits >> 1 >> (63 - used);
        memcpy(out, &filled, sizeof filled);
        used += __builtin_popcountll(reached), reached = next;
        word = used < 64 ? filled : over, out += used / 64 * sizeof word, used %= 64;
    }
    memcpy(out, &word, sizeof word);
    return out + (used + 7) / 8;
}

/* It reads at most 72 bytes. */
INLINE const uint8_t *PER_ISA(read_levels)(const uint8_t *from, int depth, int8_t *tops) {
    uint64_t reached = UINT64_MAX, used = 0, words[2];
    for (int level = 0; level < (1 << depth) - 1; level++) {
        memcpy(words, from + used / 8, sizeof words);
        uint64_t bits = words[0] >> used % 8 | words[1] << 1 << (63 - used % 8);
        used += __builtin_popcountll(reached);
        PER_ISA(raise_marked)(tops, reached = PER_ISA(moved_bits)(bits, reached, 1));
    }
    return from + (used + 7) / 8;
}

/* How many of the top three bits are best sent by levels. */
INLINE int PER_ISA(best_depth)(const uint32_t *folded, int end) {
    uint32_t of_two = 0, of_three = 0;
    EACH(k, PACKED_RUN) {
        uint32_t top = folded[k] >> (end - 3);
        of_two += top < 4 ? top >> 1 : 2, of_three += top < 6 ? top : 6;
    }
    of_two += PACKED_RUN;
    return (of_two < of_three ? of_two : of_three) > 2 * PACKED_RUN - 8 ? 0 : of_two <= of_three ? 2 : 3;
}

/* It may write 64 bytes past its end. */
INLINE uint8_t *PER_ISA(pack_run)(const int32_t *restrict values, int by_levels, uint8_t *restrict out) {
    uint32_t folded[PACKED_RUN], any = 0;
    uint64_t top[8], planes[8];
    EACH(k, PACKED_RUN) any |= folded[k] = (uint32_t)values[k] << 1 ^ values[k] >> 31;
    int shift = !(any & 1), end = 32 - __builtin_clz(any | 1);
    int depth = by_levels && end - shift >= 3 ? PER_ISA(best_depth)(folded, end) : 0;
    *out++ = end - shift + WIDTHS * (shift + (depth ? 2 * (depth - 1) : 0));
    for (end -= depth; shift + 8 <= end; shift += 8, out += PACKED_RUN) EACH(k, PACKED_RUN) out[k] = folded[k] >> shift;
    if (shift < end) {
        EACH(k, PACKED_RUN) ((uint8_t *)top)[k] = folded[k] >> shift;
        PER_ISA(transpose_bits)(top, 8, planes);
        memcpy(out, planes, sizeof planes);
        out += (end - shift) * sizeof *planes;
    }
    if (!depth) return out;
    EACH(k, PACKED_RUN) ((int8_t *)top)[k] = folded[k] >> end;
    return depth == 2 ? PER_ISA(write_levels)((int8_t *)top, 2, out) : PER_ISA(write_levels)((int8_t *)top, 3, out);
}

#define LONGEST_READ (1 + 4 * PACKED_RUN + 72)

/* NULL if the form is none. */
INLINE const uint8_t *PER_ISA(unpack_run)(const uint8_t *restrict from, int32_t *restrict out) {
    int form = *from++, shift = form / WIDTHS % 2, depth = form / (2 * WIDTHS), end = form % WIDTHS + shift;
    if (depth += depth > 0, end > 32 || depth > 3 || end - depth < shift) return NULL;
    uint32_t folded[PACKED_RUN] = {0};
    uint64_t top[8], planes[8];
    for (end -= depth; shift + 8 <= end; shift += 8, from += PACKED_RUN)
        EACH(k, PACKED_RUN) folded[k] |= (uint32_t)from[k] << shift;
    if (shift < end) {
        memcpy(planes, from, sizeof planes);
        PER_ISA(transpose_bits)(planes, 7, top);
        EACH(j, 8) top[j] &= LOW_BITS * ((1u << (end - shift)) - 1);
        EACH(k, PACKED_RUN) folded[k] |= (uint32_t)((uint8_t *)top)[k] << shift;
        from += (end - shift) * sizeof *planes;
    }
    if (depth) {
        int8_t tops[PACKED_RUN] = {0};
        from = depth == 2 ? PER_ISA(read_levels)(from, 2, tops) : PER_ISA(read_levels)(from, 3, tops);
        EACH(k, PACKED_RUN) folded[k] |= (uint32_t)tops[k] << end;
    }
    EACH(k, PACKED_RUN) out[k] = folded[k] >> 1 ^ -(folded[k] & 1);
    return from;
}
