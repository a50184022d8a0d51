/* The widest vectors of each instruction set, for the kernels that must stay in registers. */

#undef VECTOR_LANES
#define VECTOR_LANES (4 << ISA)
#define SHORT_LANES (2 * VECTOR_LANES)

typedef int32_t PER_ISA(integers) __attribute__((vector_size(4 * VECTOR_LANES)));
typedef float PER_ISA(floats) __attribute__((vector_size(4 * VECTOR_LANES)));

INLINE void PER_ISA(put_in_order)(PER_ISA(integers) *low, PER_ISA(integers) *high) {
    PER_ISA(integers) a = *low, b = *high;
#if ISA == ISA_AVX512
    *low = (PER_ISA(integers))_mm512_min_epi32((__m512i)a, (__m512i)b);
    *high = (PER_ISA(integers))_mm512_max_epi32((__m512i)a, (__m512i)b);
#elif ISA == ISA_AVX2
    *low = (PER_ISA(integers))_mm256_min_epi32((__m256i)a, (__m256i)b);
    *high = (PER_ISA(integers))_mm256_max_epi32((__m256i)a, (__m256i)b);
#else
    PER_ISA(integers) swap = (a ^ b) & (a > b);
    *low = a ^ swap;
    *high = b ^ swap;
#endif
}

/* Lanes of `a` and `b` in turn, from their lower or their `upper` halves. */
INLINE PER_ISA(integers) PER_ISA(interleave)(PER_ISA(integers) a, PER_ISA(integers) b, const int upper) {
#if ISA == ISA_AVX512
    PER_ISA(integers) from = {0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23};
    return (PER_ISA(integers))_mm512_permutex2var_epi32((__m512i)a, (__m512i)(from + 8 * upper), (__m512i)b);
#elif ISA == ISA_AVX2
    __m256i low = _mm256_unpacklo_epi32((__m256i)a, (__m256i)b), high = _mm256_unpackhi_epi32((__m256i)a, (__m256i)b);
    return (PER_ISA(integers))(upper ? _mm256_permute2x128_si256(low, high, 0x31) : _mm256_permute2x128_si256(low, high, 0x20));
#else
    return (PER_ISA(integers)){a[2 * upper], b[2 * upper], a[2 * upper + 1], b[2 * upper + 1]};
#endif
}

/* sum + value * value, rounded once. */
INLINE PER_ISA(floats) PER_ISA(add_square)(PER_ISA(floats) sum, PER_ISA(floats) value) {
#if ISA == ISA_AVX512
    return _mm512_fmadd_ps(value, value, sum);
#elif ISA == ISA_AVX2
    return _mm256_fmadd_ps(value, value, sum);
#else
    for (int k = 0; k < VECTOR_LANES; k++) sum[k] = fmaf(value[k], value[k], sum[k]);
    return sum;
#endif
}

INLINE PER_ISA(floats) PER_ISA(widen)(const int8_t *values) {
#if ISA == ISA_AVX512
    return _mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(_mm_loadu_si128((const void *)values)));
#elif ISA == ISA_AVX2
    return _mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_loadl_epi64((const void *)values)));
#else
    return (PER_ISA(floats)){values[0], values[1], values[2], values[3]};
#endif
}

/* In each lane, the products of its two 16-bit halves, added. */
INLINE PER_ISA(integers) PER_ISA(multiply_shorts)(PER_ISA(integers) a, PER_ISA(integers) b) {
#if ISA == ISA_AVX512
    return (PER_ISA(integers))_mm512_madd_epi16((__m512i)a, (__m512i)b);
#elif ISA == ISA_AVX2
    return (PER_ISA(integers))_mm256_madd_epi16((__m256i)a, (__m256i)b);
#else
    typedef uint32_t bits __attribute__((vector_size(4 * VECTOR_LANES)));
    PER_ISA(integers) lower_a = (PER_ISA(integers))((bits)a << 16) >> 16, lower_b = (PER_ISA(integers))((bits)b << 16) >> 16;
    return lower_a * lower_b + (a >> 16) * (b >> 16);
#endif
}

/* sum + multiply_shorts(a, b). */
INLINE PER_ISA(integers) PER_ISA(add_products)(PER_ISA(integers) sum, PER_ISA(integers) a, PER_ISA(integers) b) {
    sum += PER_ISA(multiply_shorts)(a, b);
#if ISA != ISA_PLAIN
    __asm__("" : "+v"(sum)); /* or the compiler makes a tree of the sum, which spills */
#endif
    return sum;
}

typedef int16_t PER_ISA(shorts) __attribute__((vector_size(4 * VECTOR_LANES)));

INLINE PER_ISA(integers) PER_ISA(load_shorts)(const int16_t *values) {
    PER_ISA(integers) vector;
    memcpy(&vector, values, sizeof vector);
    return vector;
}

INLINE PER_ISA(shorts) PER_ISA(as_shorts)(const int8_t *values) {
#if ISA == ISA_AVX512
    return (PER_ISA(shorts))_mm512_cvtepi8_epi16(_mm256_loadu_si256((const void *)values));
#elif ISA == ISA_AVX2
    return (PER_ISA(shorts))_mm256_cvtepi8_epi16(_mm_loadu_si128((const void *)values));
#else
    int8_t __attribute__((vector_size(SHORT_LANES))) bytes;
    memcpy(&bytes, values, sizeof bytes);
    return __builtin_convertvector(bytes, PER_ISA(shorts));
#endif
}

INLINE int64_t PER_ISA(lane_total)(PER_ISA(integers) lanes) {
#if ISA == ISA_AVX512
    __m512i odd = _mm512_srai_epi64((__m512i)lanes, 32), even = _mm512_mul_epi32((__m512i)lanes, _mm512_set1_epi64(1));
    return _mm512_reduce_add_epi64(odd + even);
#elif ISA == ISA_AVX2
    __m256i pairs = _mm256_cvtepi32_epi64(_mm256_castsi256_si128((__m256i)lanes)) +
                    _mm256_cvtepi32_epi64(_mm256_extracti128_si256((__m256i)lanes, 1));
    __m128i halves = _mm256_castsi256_si128(pairs) + _mm256_extracti128_si256(pairs, 1);
    return halves[0] + halves[1];
#else
    return (int64_t)lanes[0] + lanes[1] + lanes[2] + lanes[3];
#endif
}

/* Each lane gets two neighbouring columns of one row in its lower half, and of the other in its upper.
 * Of the 16 columns in each 128 bits, it takes the first or the second `half`.
 */
INLINE PER_ISA(shorts) PER_ISA(pair_rows)(const int8_t *one, const int8_t *other, int half) {
    PER_ISA(shorts) a, b;
    memcpy(&a, one, sizeof a);
    memcpy(&b, other, sizeof b);
#if ISA == ISA_AVX512
    return (PER_ISA(shorts))(half ? _mm512_unpackhi_epi16((__m512i)a, (__m512i)b) : _mm512_unpacklo_epi16((__m512i)a, (__m512i)b));
#elif ISA == ISA_AVX2
    return (PER_ISA(shorts))(half ? _mm256_unpackhi_epi16((__m256i)a, (__m256i)b) : _mm256_unpacklo_epi16((__m256i)a, (__m256i)b));
#else
    PER_ISA(shorts) both;
    UNROLLED(k, SHORT_LANES) both[k] = (k % 2 ? b : a)[VECTOR_LANES * half + k / 2];
    return both;
#endif
}

/* In each 16-bit half, the product over 2^15, rounded to nearest and upwards on a tie. */
INLINE PER_ISA(integers) PER_ISA(multiply_fractions)(PER_ISA(integers) a, PER_ISA(integers) b) {
#if ISA == ISA_AVX512
    return (PER_ISA(integers))_mm512_mulhrs_epi16((__m512i)a, (__m512i)b);
#elif ISA == ISA_AVX2
    return (PER_ISA(integers))_mm256_mulhrs_epi16((__m256i)a, (__m256i)b);
#else
    typedef int16_t halves __attribute__((vector_size(4 * VECTOR_LANES)));
    halves product;
    for (int k = 0; k < 2 * VECTOR_LANES; k++) product[k] = (((halves)a)[k] * ((halves)b)[k] + (1 << 14)) >> 15;
    return (PER_ISA(integers))product;
#endif
}

INLINE double PER_ISA(float_distance)(const float *values, double scale, const float *point, int64_t width,
                                      const float *next) {
    double sums[2 * LANES] = {0}, total = 0;
    for (int64_t column = 0; column < width; column += 2 * LANES) {
        prefetch(next + column, 2 * LANES * sizeof(float));
        EACH_LANE(k, 2 * LANES) {
            double difference = scale * values[column + k] - point[column + k];
            sums[k] += difference * difference;
        }
    }
    for (int k = 0; k < 2 * LANES; k++) total += sums[k];
    return total;
}
