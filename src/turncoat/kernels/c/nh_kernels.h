/* NH, the universal hash of UMAC (Black, Halevi, Krawczyk, Krovetz and Rogaway, 1999), compiled once per
 * instruction set. Under a secret key, two different runs of one length collide in all four passes with a
 * probability of 2^-128. Each pass takes the key one line further on.
 */

#ifndef NH_BYTES
#define NH_BYTES 4096 /* of a run, at most */
#define NH_LINE 64
#ifndef NH_PASSES
#define NH_PASSES 4
#endif
#define NH_KEY_BYTES (NH_BYTES + (NH_PASSES - 1) * NH_LINE)
#endif
#undef NH_WIDTH
#define NH_WIDTH (ISA == ISA_AVX512 ? 64 : ISA == ISA_AVX2 ? 32 : 8)

/* `bytes` is a multiple of a line. */
static void PER_ISA(nh)(const uint8_t *data, size_t bytes, const uint8_t *key, uint64_t out[NH_PASSES]) {
    typedef uint32_t Halves __attribute__((vector_size(NH_WIDTH)));
    typedef uint64_t Pairs __attribute__((vector_size(NH_WIDTH)));
    Pairs sums[NH_PASSES] = {{0}};
    for (size_t at = 0; at < bytes; at += NH_WIDTH) {
        Halves message, secret;
        memcpy(&message, data + at, NH_WIDTH);
        __builtin_prefetch(data + at + NH_BYTES / 2);
        _Pragma("GCC unroll 4") for (int pass = 0; pass < NH_PASSES; pass++) {
            memcpy(&secret, key + at + pass * NH_LINE, NH_WIDTH);
            Pairs both = (Pairs)(message + secret);
#if ISA == ISA_AVX512
            sums[pass] += (Pairs)_mm512_mul_epu32((__m512i)both, (__m512i)(both >> 32));
#elif ISA == ISA_AVX2
            sums[pass] += (Pairs)_mm256_mul_epu32((__m256i)both, (__m256i)(both >> 32));
#else
            sums[pass] += (both & UINT32_MAX) * (both >> 32);
#endif
        }
    }
    for (int pass = 0; pass < NH_PASSES; pass++) {
        out[pass] = 0;
        for (size_t lane = 0; lane < NH_WIDTH / sizeof *out; lane++) out[pass] += sums[pass][lane];
    }
}
