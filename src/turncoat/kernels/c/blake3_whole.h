/* The compression function of blake3.h on nodes that are whole blocks and fill all lanes, with rounds in assembly. */

#ifndef SEVEN
#define SEVEN(round)                                            \
    round(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15) \
    round(2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8) \
    round(3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1) \
    round(10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6) \
    round(12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4) \
    round(9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7) \
    round(11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13)
#define WORD_PAIRS(f) f(0, 8) f(1, 9) f(2, 10) f(3, 11) f(4, 12) f(5, 13) f(6, 14) f(7, 15)
#define CLOBBERED(low, high) "xmm" #low, "xmm" #high,
#define STATES (ISA == ISA_AVX512 ? 2 : 1)
#endif

#if ISA == ISA_AVX512
#include "blake3_wide.h"
#else
#include "blake3_narrow.h"
#endif

/* STATES * NODES of them, from `first` on. A block is gathered while the one before it is compressed. */
static void PER_ISA(compress_whole)(const Value *key, const Nodes *nodes, size_t first, Value *out) {
    const uint32_t iv[8] = BLAKE3_IV;
    const size_t bytes = nodes->bytes;
    const uint8_t *data = nodes->data + first * bytes, *ahead = nodes->ahead + first * bytes;
    uint8_t *copy = nodes->copy ? nodes->copy + first * bytes : NULL;
    Words states[STATES][16], messages[2][STATES][16], none = {0};
    ALL_OF(group, STATES) {
        ALL_OF(i, 12) states[group][i] = none + (i < 8 ? key->words[i] : iv[i - 8]);
        PER_ISA(count_nodes)(nodes, first + group * NODES, states[group] + 12);
        states[group][14] = none + BLOCK_BYTES;
        PER_ISA(gather_words)(data + group * NODES * bytes, bytes, messages[0][group]);
    }
    for (size_t at = 0, turn = 0; at < bytes; at += BLOCK_BYTES, turn = !turn) {
        int is_last = at + BLOCK_BYTES >= bytes;
        ALL_OF(group, STATES) {
            size_t line = (STATES * at + group * BLOCK_BYTES) * NODES;
            states[group][8] = none + iv[0];
            states[group][15] = none + (nodes->flags | (at ? 0 : nodes->first_flags) | (is_last ? nodes->last_flags : 0));
            if (ahead != data) ALL_OF(i, NODES) __builtin_prefetch(ahead + line + i * BLOCK_BYTES, 0, 2);
            if (copy) PER_ISA(stream_blocks)(copy + line, data + line, NODES);
            if (!is_last) PER_ISA(gather_words)(data + group * NODES * CHUNK_BYTES + at + BLOCK_BYTES, CHUNK_BYTES, messages[!turn][group]);
        }
        PER_ISA(compress_blocks)(states, messages[turn]);
    }
    ALL_OF(group, STATES) PER_ISA(store_values)(states[group], NODES, out + first + group * NODES);
}
