/* The distance of an 8-bit piece from a point, compiled once per instruction set.
 *
 * The point is rounded to 16 bits, 256 times finer than the piece. The products are then exact integers, and
 * only three doubles are added.
 */

/* Columns. A lane of 32 bits holds 128 squares times keys of 11 bits, or as many products of 8 by 16 bits. */
#define LANE_RUN LEAST(1024, 128 * VECTOR_LANES)

/* Rounds `point` to multiples of the unit that it returns. */
static inline double PER_ISA(round_point)(const float *point, int64_t width, int16_t *restrict rounded,
                                   int64_t *squares) {
    uint32_t largest_bits = 0; /* without their signs, floats order as integers do */
    for (int64_t k = 0; k < width; k++) {
        uint32_t bits;
        memcpy(&bits, point + k, sizeof bits);
        bits &= INT32_MAX;
        largest_bits = bits > largest_bits ? bits : largest_bits;
    }
    float largest;
    memcpy(&largest, &largest_bits, sizeof largest);
    if (!isfinite(largest)) return memset(rounded, 0, width * sizeof *rounded), *squares = 0, largest; /* no distance is a number */
    double inverse = largest > 0 ? INT16_MAX / (double)largest : 0;
    int64_t sum = 0;
    for (int64_t k = 0; k < width; k++) {
        int32_t value = (int32_t)rint(point[k] * inverse);
        rounded[k] = (int16_t)value;
        sum += value * value;
    }
    *squares = sum;
    return (double)largest / INT16_MAX;
}

/* Meanwhile it fetches `next`, unless that is null. */
INLINE void PER_ISA(integer_products)(const int8_t *values, const int16_t *point, int64_t width, const int8_t *next,
                                      int64_t *squares, int64_t *products) {
    *squares = *products = 0;
    for (int64_t first = 0; first < width; first += LANE_RUN) {
        PER_ISA(integers) square = {0}, product = {0};
        for (int64_t line = first; line < LEAST(first + LANE_RUN, width); line += LINE_BYTES) {
            if (next) prefetch(next + line, LINE_BYTES);
#if ISA == ISA_PLAIN /* which a compiler vectorises for any processor */
            int32_t of_squares = 0, of_products = 0;
            EACH_LANE(k, LINE_BYTES) of_squares += values[line + k] * values[line + k], of_products += values[line + k] * point[line + k];
            *squares += of_squares, *products += of_products;
#else
            UNROLLED(part, LINE_BYTES / SHORT_LANES) {
                PER_ISA(integers) some = (PER_ISA(integers))PER_ISA(as_shorts)(values + line + part * SHORT_LANES);
                square = PER_ISA(add_products)(square, some, some);
                product = PER_ISA(add_products)(product, some, PER_ISA(load_shorts)(point + line + part * SHORT_LANES));
            }
#endif
        }
        *squares += PER_ISA(lane_total)(square);
        *products += PER_ISA(lane_total)(product);
    }
}
