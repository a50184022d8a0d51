/* The loops of notes.h, compiled once per instruction set. */

#include "products.h"

#undef LANE_RUN
#define LANE_RUN LEAST(SPAN, 128 * VECTOR_LANES) /* 128 squares times keys of 11 bits fit a lane */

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
    PER_ISA(shorts) vector;
    UNROLLED(k, 2 * VECTOR_LANES) vector[k] = values[k];
    return vector;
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

/* Adds a run of a piece to the piece's figures. Its loop is the second way to the squares and the products.
 * `point` begins at the same column, and may be null.
 */
INLINE void PER_ISA(tally)(Noting *noting, int key_count, const int8_t *values, const int8_t *next,
                           const int16_t *point, int64_t column, int64_t count) {
    const struct keys *keys = key_count ? noting->book->keys : NULL;
    for (int64_t first = 0; first < count; first += LANE_RUN) {
        int64_t length = LEAST(LANE_RUN, count - first), in_span = (column + first) % SPAN;
        PER_ISA(integers) keyed[KEYS] = {{0}}, squares = {0}, products = {0};
        for (int64_t at = 0; at < length; at += 2 * VECTOR_LANES) {
            PER_ISA(shorts) shorts = PER_ISA(as_shorts)(values + first + at);
            PER_ISA(integers) plain = (PER_ISA(integers))shorts, squared = (PER_ISA(integers))(shorts * shorts);
            UNROLLED(key, key_count) keyed[key] += PER_ISA(multiply_shorts)(
                key < SUM_KEYS ? plain : squared, PER_ISA(load_shorts)(keys->of_column[key] + in_span + at));
            squares += PER_ISA(multiply_shorts)(plain, plain);
            if (!point) continue;
            if (key_count) __builtin_prefetch(point + first + at + 2 * SPAN, 0, 2);
            products += PER_ISA(multiply_shorts)(plain, PER_ISA(load_shorts)(point + first + at));
        }
        UNROLLED(key, key_count)
            noting->piece.prints[key] += span_factor(keys, key, column + first) * PER_ISA(lane_total)(keyed[key]);
        noting->piece.squares[1] += PER_ISA(lane_total)(squares);
        if (!point) continue;
        int64_t square, product;
        PER_ISA(integer_products)(values + first, point + first, length, next + first, &square, &product);
        noting->piece.squares[0] += square, noting->piece.products[0] += product;
        noting->piece.products[1] += PER_ISA(lane_total)(products);
    }
}

/* `column` is a multiple of SPAN. Returns the sum of the run's squares. */
static int64_t PER_ISA(note_run)(Noting *noting, const int8_t *values, int64_t slice, int64_t column, int64_t count) {
    const struct notebook *book = noting->book;
    const int16_t *point = book->point ? book->rounded + slice * book->width + column : NULL;
    int64_t before = noting->piece.squares[1];
    if (book->key_count == KEYS)
        PER_ISA(tally)(noting, KEYS, values, values, point, column, count);
    else
        PER_ISA(tally)(noting, SUM_KEYS, values, values, point, column, count);
    return noting->piece.squares[1] - before;
}
