/* The compression function of blake3.h on 32 nodes at once, for AVX-512.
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
#define EACH_WORD(f) \
    f(0, 8) f(1, 9) f(2, 10) f(3, 11) f(4, 12) f(5, 13) f(6, 14) f(7, 15) \
    f(16, 24) f(17, 25) f(18, 26) f(19, 27) f(20, 28) f(21, 29) f(22, 30) f(23, 31)
#define IN_STATES(number) "64*" #number "(%[states])"
#define LOAD_WORDS(low, high) "vmovdqa32 " IN_STATES(low) "," ZMM(low) "\nvmovdqa32 " IN_STATES(high) "," ZMM(high) "\n"
#define STORE_WORD(low, high) INTO("vpxord", ZMM(high), low) "vmovdqa32 " ZMM(low) "," IN_STATES(low) "\n"
#define CLOBBERED(low, high) "xmm" #low, "xmm" #high,

/* Leaves the new value in the first half of each state, and the second half as it was. */
INLINE void compress_two_blocks(Words states[2][16], const Words messages[2][16]) {
    __asm__ volatile(EACH_WORD(LOAD_WORDS)
                     ROUND(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
                     ROUND(2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
                     ROUND(3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1)
                     ROUND(10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6)
                     ROUND(12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4)
                     ROUND(9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7)
                     ROUND(11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13)
                     EACH_WORD(STORE_WORD)
                     :
                     : [states] "r"(states), [words] "r"(messages)
                     : EACH_WORD(CLOBBERED) "memory");
}

/* The blocks of 16 nodes that lie `stride` apart, word by word. */
INLINE void gather_words(const uint8_t *blocks, size_t stride, Words message[16]) {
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

/* Nodes `first` to `first` + 31, which are whole blocks. */
static void compress_wide(const Value *key, const Nodes *nodes, size_t first, Value *out) {
    const uint32_t iv[8] = BLAKE3_IV;
    const size_t bytes = nodes->bytes;
    const uint8_t *data = nodes->data + first * bytes, *ahead = nodes->ahead + first * bytes;
    uint8_t *copy = nodes->copy ? nodes->copy + first * bytes : NULL;
    Words states[2][16], messages[2][16], none = {0};
    ALL_OF(group, 2) {
        ALL_OF(i, 12) states[group][i] = none + (i < 8 ? key->words[i] : iv[i - 8]);
        PER_ISA(count_nodes)(nodes, first + group * NODES, states[group] + 12);
        states[group][14] = none + BLOCK_BYTES;
    }
    for (size_t at = 0; at < bytes; at += BLOCK_BYTES) {
        uint32_t flags = nodes->flags | (at ? 0 : nodes->first_flags) | (at + BLOCK_BYTES < bytes ? 0 : nodes->last_flags);
        ALL_OF(group, 2) {
            size_t line = (2 * at + group * BLOCK_BYTES) * NODES;
            if (ahead != data) ALL_OF(i, NODES) __builtin_prefetch(ahead + line + i * BLOCK_BYTES, 0, 2);
            if (copy) PER_ISA(stream_blocks)(copy + line, data + line, NODES);
            if (bytes == CHUNK_BYTES)
                gather_words(data + group * NODES * bytes + at, CHUNK_BYTES, messages[group]);
            else
                gather_words(data + group * NODES * bytes, BLOCK_BYTES, messages[group]);
            states[group][15] = none + flags;
        }
        compress_two_blocks(states, messages);
    }
    ALL_OF(group, 2) PER_ISA(store_values)(states[group], NODES, out + first + group * NODES);
}
