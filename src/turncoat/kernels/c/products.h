/* The distance of an 8-bit piece from a point, compiled once per instruction set.
 *
 * The point is rounded to 16 bits, 256 times finer than the piece. The products are then exact integers, and
 * only three doubles are added.
 */

#define DOT_RUN 512 /* products of 8 by 16 bits whose sum always fits 32 bits */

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

static inline void PER_ISA(integer_products)(const int8_t *values, const int16_t *point, int64_t width,
                                      const int8_t *next, int64_t *squares, int64_t *products) {
    *squares = *products = 0;
    for (int64_t column = 0; column < width; column += DOT_RUN) {
        int count = LEAST(DOT_RUN, width - column) / LINE_BYTES * LINE_BYTES;
        int32_t square = 0, product = 0;
        prefetch(next + column, count);
        for (int k = 0; k < count; k++) {
            int16_t value = values[column + k];
            square += value * value;
            product += value * point[column + k];
        }
        *squares += square;
        *products += product;
    }
}
