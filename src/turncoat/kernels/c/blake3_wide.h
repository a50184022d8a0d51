/* The rounds of blake3.h on 32 nodes at once, for AVX-512.
 *
 * One state has four chains of dependence, which leave half of a core idle where an addition takes two cycles. Two
 * states fill all 32 registers. A compiler wants some of its own, and spills, so the rounds are in assembly.
 */

#define ZMM(number) "%%zmm" #number
#define INTO(operation, from, to) operation " " from "," ZMM(to) "," ZMM(to) "\n"
#define HALF_MIX(a, b, c, d, word, first_bits, second_bits)                                                     \
    INTO("vpaddd", "64*(" #word ")(%[words])", a) INTO("vpaddd", ZMM(b), a) INTO("vpxord", ZMM(a), d)           \
    INTO("vprord", "$" #first_bits, d) INTO("vpaddd", ZMM(d), c) INTO("vpxord", ZMM(c), b) INTO("vprord", "$" #second_bits, b)
#define COLUMNS(w, x, y, z, ...)                                                         \
    HALF_MIX(0, 4, 8, 12, w, __VA_ARGS__) HALF_MIX(16, 20, 24, 28, 16 + w, __VA_ARGS__)  \
    HALF_MIX(1, 5, 9, 13, x, __VA_ARGS__) HALF_MIX(17, 21, 25, 29, 16 + x, __VA_ARGS__)  \
    HALF_MIX(2, 6, 10, 14, y, __VA_ARGS__) HALF_MIX(18, 22, 26, 30, 16 + y, __VA_ARGS__) \
    HALF_MIX(3, 7, 11, 15, z, __VA_ARGS__) HALF_MIX(19, 23, 27, 31, 16 + z, __VA_ARGS__)
#define DIAGONALS(w, x, y, z, ...)                                                       \
    HALF_MIX(0, 5, 10, 15, w, __VA_ARGS__) HALF_MIX(16, 21, 26, 31, 16 + w, __VA_ARGS__) \
    HALF_MIX(1, 6, 11, 12, x, __VA_ARGS__) HALF_MIX(17, 22, 27, 28, 16 + x, __VA_ARGS__) \
    HALF_MIX(2, 7, 8, 13, y, __VA_ARGS__) HALF_MIX(18, 23, 24, 29, 16 + y, __VA_ARGS__)  \
    HALF_MIX(3, 4, 9, 14, z, __VA_ARGS__) HALF_MIX(19, 20, 25, 30, 16 + z, __VA_ARGS__)
#define ROUND(a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p) \
    COLUMNS(a, c, e, g, 16, 12) COLUMNS(b, d, f, h, 8, 7) DIAGONALS(i, k, m, o, 16, 12) DIAGONALS(j, l, n, p, 8, 7)
#define EACH_WORD(f) WORD_PAIRS(f) f(16, 24) f(17, 25) f(18, 26) f(19, 27) f(20, 28) f(21, 29) f(22, 30) f(23, 31)
#define IN_STATES(number) "64*" #number "(%[states])"
#define LOAD_WORDS(low, high) "vmovdqa32 " IN_STATES(low) "," ZMM(low) "\nvmovdqa32 " IN_STATES(high) "," ZMM(high) "\n"
#define STORE_WORD(low, high) INTO("vpxord", ZMM(high), low) "vmovdqa32 " ZMM(low) "," IN_STATES(low) "\n"

/* Leaves the new value in the first half of each state, and the second half as it was. */
INLINE void compress_blocks_avx512(Words states[2][16], const Words messages[2][16]) {
    __asm__ volatile(EACH_WORD(LOAD_WORDS) SEVEN(ROUND) EACH_WORD(STORE_WORD)
                     :
                     : [states] "r"(states), [words] "r"(messages)
                     : EACH_WORD(CLOBBERED) "memory");
}

/* The blocks of 16 nodes that lie `stride` apart, word by word. */
INLINE void gather_words_avx512(const uint8_t *blocks, size_t stride, Words message[16]) {
    ALL_OF(half, 2) {
        __m512i rows[8], pairs[8];
        ALL_OF(i, 8) {
            const uint8_t *block = blocks + (i / 4 * 8 + i % 4) * stride + half * BLOCK_BYTES / 2;
            __m512i low = _mm512_castsi256_si512(_mm256_loadu_si256((const void *)block));
            rows[i] = _mm512_inserti64x4(low, _mm256_loadu_si256((const void *)(block + 4 * stride)), 1);
        }
        ALL_OF(i, 8) pairs[i] = i % 2 ? _mm512_unpackhi_epi32(rows[i - 1], rows[i]) : _mm512_unpacklo_epi32(rows[i], rows[i + 1]);
        ALL_OF(i, 8) {
            const __m512i *from = pairs + i / 4 * 4 + i / 2 % 2;
            rows[i] = i % 2 ? _mm512_unpackhi_epi64(from[0], from[2]) : _mm512_unpacklo_epi64(from[0], from[2]);
        }
        ALL_OF(i, 4) {
            message[8 * half + i] = (Words)_mm512_shuffle_i32x4(rows[i], rows[i + 4], 0x88);
            message[8 * half + i + 4] = (Words)_mm512_shuffle_i32x4(rows[i], rows[i + 4], 0xdd);
        }
    }
}
