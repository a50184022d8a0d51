/* Sixteen floats, and the few operations on them that the training kernels need.
 *
 * The width is the same on every instruction set (AVX2 uses two registers), and each operation is
 * defined lane by lane, so a kernel written in these terms gives the same bits everywhere. The
 * plain version is the definition. `count` is how many lanes touch memory; the others read as zero.
 * Included once per instruction set.
 */

#ifndef VECTOR_BYTES
#define LANES 16
#define VECTOR_BYTES 64
#define MAGNITUDE_BITS 0x7fffffff
#define FRACTION_BITS 16 /* of a value that is about to be rounded, and of its dither */
#define UNROLL _Pragma("GCC unroll 32")
#define MIN(a, b) ((a) < (b) ? (a) : (b))

#define Vector PER_ISA(Vector)
#define v_all PER_ISA(v_all)
#define v_load PER_ISA(v_load)
#define v_load_int8 PER_ISA(v_load_int8)
#define v_store PER_ISA(v_store)
#define v_mul PER_ISA(v_mul)
#define v_fma PER_ISA(v_fma)
#define v_sum PER_ISA(v_sum)
#define v_peak PER_ISA(v_peak)
#define v_flush PER_ISA(v_flush)
#define v_advance PER_ISA(v_advance)
#define v_round PER_ISA(v_round)
#define v_stream PER_ISA(v_stream)
#define v_end_streams PER_ISA(v_end_streams)
#endif

#if ISA == ISA_PLAIN

typedef union {
    float lane[LANES];
    uint32_t bits[LANES];
    int8_t bytes[VECTOR_BYTES];
} Vector;

#define ALL_LANES for (size_t i = 0; i < LANES; i++)

INLINE Vector v_all(float value) {
    Vector v;
    ALL_LANES v.lane[i] = value;
    return v;
}
INLINE Vector v_load(const float *from, size_t count) {
    Vector v = v_all(0);
    memcpy(v.lane, from, count * sizeof(float));
    return v;
}
INLINE Vector v_load_int8(const int8_t *from, size_t count) {
    Vector v = v_all(0);
    for (size_t i = 0; i < count; i++) v.lane[i] = from[i];
    return v;
}
INLINE void v_store(float *to, Vector v, size_t count) { memcpy(to, v.lane, count * sizeof(float)); }
INLINE Vector v_mul(Vector a, Vector b) {
    ALL_LANES a.lane[i] *= b.lane[i];
    return a;
}
INLINE Vector v_fma(Vector a, Vector b, Vector c) {
    ALL_LANES c.lane[i] = fmaf(a.lane[i], b.lane[i], c.lane[i]);
    return c;
}
/* Adds the upper half of the lanes to the lower half until one is left. */
INLINE float v_sum(Vector v) {
    for (size_t half = LANES / 2; half; half /= 2)
        for (size_t i = 0; i < half; i++) v.lane[i] += v.lane[i + half];
    return v.lane[0];
}
/* The larger magnitude. Compared as integers, infinities and NaNs are the largest. */
INLINE Vector v_peak(Vector peak, Vector v) {
    ALL_LANES {
        uint32_t magnitude = v.bits[i] & MAGNITUDE_BITS;
        peak.bits[i] = magnitude > peak.bits[i] ? magnitude : peak.bits[i];
    }
    return peak;
}
/* Zero where the magnitude is below `least`. */
INLINE Vector v_flush(Vector v, Vector least) {
    ALL_LANES v.lane[i] = fabsf(v.lane[i]) < least.lane[i] ? 0 : v.lane[i];
    return v;
}
/* Adds the lanes as integers that wrap. */
INLINE Vector v_advance(Vector dither, Vector stride) {
    ALL_LANES dither.bits[i] += stride.bits[i];
    return dither;
}
/* Rounds four vectors of fixed-point values down to -127..127, after adding the top bits of their dithers. */
INLINE Vector v_round(const Vector fixed[4], const Vector dither[4]) {
    Vector packed;
    for (size_t k = 0; k < 4; k++) ALL_LANES {
        int32_t dithered = (int32_t)lrintf(fixed[k].lane[i]) + (int32_t)(dither[k].bits[i] >> FRACTION_BITS);
        int32_t whole = MIN(dithered >> FRACTION_BITS, INT8_MAX);
        packed.bytes[k * LANES + i] = (int8_t)(whole < -INT8_MAX ? -INT8_MAX : whole);
    }
    return packed;
}
/* A store that passes the caches by, where it can. Other threads see it only after v_end_streams. */
INLINE void v_stream(void *to, Vector v) { memcpy(to, &v, sizeof v); }
INLINE void v_end_streams(void) {}

#elif ISA == ISA_AVX2

typedef struct {
    __m256 low, high;
} Vector;

#define AS_INTEGERS _mm256_castps_si256
#define AS_FLOATS _mm256_castsi256_ps

INLINE __m256i lanes_below(ptrdiff_t count) {
    return _mm256_cmpgt_epi32(_mm256_set1_epi32((int)count), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
}
INLINE float sum_of_eight(__m256 eight) {
    __m128 four = _mm256_castps256_ps128(eight) + _mm256_extractf128_ps(eight, 1);
    __m128 two = four + _mm_movehl_ps(four, four);
    return two[0] + two[1];
}
INLINE __m256 magnitudes(__m256 v) { return _mm256_and_ps(v, AS_FLOATS(_mm256_set1_epi32(MAGNITUDE_BITS))); }
INLINE __m256i rounded_eight(__m256 fixed, __m256 dither) {
    __m256i noise = _mm256_srli_epi32(AS_INTEGERS(dither), FRACTION_BITS);
    return _mm256_srai_epi32(_mm256_add_epi32(_mm256_cvtps_epi32(fixed), noise), FRACTION_BITS);
}

INLINE Vector v_all(float value) { return (Vector){_mm256_set1_ps(value), _mm256_set1_ps(value)}; }
INLINE Vector v_load(const float *from, size_t count) {
    if (count == LANES) return (Vector){_mm256_loadu_ps(from), _mm256_loadu_ps(from + 8)};
    return (Vector){_mm256_maskload_ps(from, lanes_below(count)),
                    _mm256_maskload_ps(from + 8, lanes_below(count - 8))};
}
INLINE Vector v_load_int8(const int8_t *from, size_t count) {
    int8_t padded[LANES] = {0};
    if (count != LANES) from = memcpy(padded, from, count);
    return (Vector){_mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_loadl_epi64((const void *)from))),
                    _mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_loadl_epi64((const void *)(from + 8))))};
}
INLINE void v_store(float *to, Vector v, size_t count) {
    float whole[LANES];
    _mm256_storeu_ps(count == LANES ? to : whole, v.low);
    _mm256_storeu_ps((count == LANES ? to : whole) + 8, v.high);
    if (count != LANES) memcpy(to, whole, count * sizeof(float));
}
INLINE Vector v_mul(Vector a, Vector b) { return (Vector){a.low * b.low, a.high * b.high}; }
INLINE Vector v_fma(Vector a, Vector b, Vector c) {
    return (Vector){_mm256_fmadd_ps(a.low, b.low, c.low), _mm256_fmadd_ps(a.high, b.high, c.high)};
}
INLINE float v_sum(Vector v) { return sum_of_eight(v.low + v.high); }
INLINE Vector v_peak(Vector peak, Vector v) {
    return (Vector){AS_FLOATS(_mm256_max_epu32(AS_INTEGERS(peak.low), AS_INTEGERS(magnitudes(v.low)))),
                    AS_FLOATS(_mm256_max_epu32(AS_INTEGERS(peak.high), AS_INTEGERS(magnitudes(v.high))))};
}
INLINE Vector v_flush(Vector v, Vector least) {
    return (Vector){_mm256_andnot_ps(_mm256_cmp_ps(magnitudes(v.low), least.low, _CMP_LT_OQ), v.low),
                    _mm256_andnot_ps(_mm256_cmp_ps(magnitudes(v.high), least.high, _CMP_LT_OQ), v.high)};
}
INLINE Vector v_advance(Vector dither, Vector stride) {
    return (Vector){AS_FLOATS(_mm256_add_epi32(AS_INTEGERS(dither.low), AS_INTEGERS(stride.low))),
                    AS_FLOATS(_mm256_add_epi32(AS_INTEGERS(dither.high), AS_INTEGERS(stride.high)))};
}
INLINE Vector v_round(const Vector fixed[4], const Vector dither[4]) {
    __m256i shorts[4], halves[2], unshuffle = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
    UNROLL for (size_t k = 0; k < 4; k++)
        shorts[k] = _mm256_packs_epi32(rounded_eight(fixed[k].low, dither[k].low),
                                       rounded_eight(fixed[k].high, dither[k].high));
    UNROLL for (size_t k = 0; k < 4; k += 2) {
        __m256i bytes = _mm256_max_epi8(_mm256_packs_epi16(shorts[k], shorts[k + 1]), _mm256_set1_epi8(-INT8_MAX));
        halves[k / 2] = _mm256_permutevar8x32_epi32(bytes, unshuffle);
    }
    return (Vector){AS_FLOATS(halves[0]), AS_FLOATS(halves[1])};
}
INLINE void v_stream(void *to, Vector v) {
    if ((uintptr_t)to % VECTOR_BYTES) {
        v_store(to, v, LANES);
    } else {
        _mm256_stream_ps(to, v.low);
        _mm256_stream_ps((float *)to + 8, v.high);
    }
}
INLINE void v_end_streams(void) { _mm_sfence(); }

#else

typedef __m512 Vector;

#define FIRST_LANES(count) ((__mmask16)((1u << (count)) - 1))

INLINE Vector v_all(float value) { return _mm512_set1_ps(value); }
INLINE Vector v_load(const float *from, size_t count) {
    return count == LANES ? _mm512_loadu_ps(from) : _mm512_maskz_loadu_ps(FIRST_LANES(count), from);
}
INLINE Vector v_load_int8(const int8_t *from, size_t count) {
    __m128i bytes = count == LANES ? _mm_loadu_si128((const void *)from) : _mm_maskz_loadu_epi8(FIRST_LANES(count), from);
    return _mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(bytes));
}
INLINE void v_store(float *to, Vector v, size_t count) {
    if (count == LANES)
        _mm512_storeu_ps(to, v);
    else
        _mm512_mask_storeu_ps(to, FIRST_LANES(count), v);
}
INLINE Vector v_mul(Vector a, Vector b) { return a * b; }
INLINE Vector v_fma(Vector a, Vector b, Vector c) { return _mm512_fmadd_ps(a, b, c); }
INLINE float v_sum(Vector v) { return sum_of_eight(_mm512_castps512_ps256(v) + _mm512_extractf32x8_ps(v, 1)); }
INLINE Vector v_peak(Vector peak, Vector v) {
    return _mm512_castsi512_ps(_mm512_max_epu32(_mm512_castps_si512(peak), _mm512_castps_si512(_mm512_abs_ps(v))));
}
INLINE Vector v_flush(Vector v, Vector least) {
    return _mm512_maskz_mov_ps(_mm512_cmp_ps_mask(_mm512_abs_ps(v), least, _CMP_NLT_UQ), v);
}
INLINE Vector v_advance(Vector dither, Vector stride) {
    return _mm512_castsi512_ps(_mm512_add_epi32(_mm512_castps_si512(dither), _mm512_castps_si512(stride)));
}
INLINE Vector v_round(const Vector fixed[4], const Vector dither[4]) {
    /* The upper halves of two vectors' lanes are picked as 16 bits, which FRACTION_BITS leaves. */
    const __v32hi uppers = {1,  3,  5,  7,  9,  11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31,
                            33, 35, 37, 39, 41, 43, 45, 47, 49, 51, 53, 55, 57, 59, 61, 63};
    __m512i sums[4];
    UNROLL for (size_t k = 0; k < 4; k++) {
        __m512i noise = _mm512_srli_epi32(_mm512_castps_si512(dither[k]), FRACTION_BITS);
        sums[k] = _mm512_add_epi32(_mm512_cvtps_epi32(fixed[k]), noise);
    }
    __m512i bytes = _mm512_packs_epi16(_mm512_permutex2var_epi16(sums[0], (__m512i)uppers, sums[1]),
                                       _mm512_permutex2var_epi16(sums[2], (__m512i)uppers, sums[3]));
    bytes = _mm512_max_epi8(bytes, _mm512_set1_epi8(-INT8_MAX));
    return _mm512_castsi512_ps(_mm512_permutexvar_epi64(_mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7), bytes));
}
INLINE void v_stream(void *to, Vector v) {
    if ((uintptr_t)to % VECTOR_BYTES)
        v_store(to, v, LANES);
    else
        _mm512_stream_ps(to, v);
}
INLINE void v_end_streams(void) { _mm_sfence(); }

#endif
