/* Short precision: a row of floats as multiples, up to 32,767, of one power of two. */
#pragma once

#define SHORT_BITS 15

/* 0 for a row that is all zeros or not finite. Rounding to it leaves a row's unit as it was. */
INLINE double short_unit(const float *values, int64_t width) {
    int32_t largest_bits = 0, exponent; /* without their signs, floats order as integers do */
    for (int64_t k = 0; k < width; k++) {
        int32_t bits;
        memcpy(&bits, values + k, sizeof bits);
        largest_bits = (bits & INT32_MAX) > largest_bits ? bits & INT32_MAX : largest_bits;
    }
    float largest;
    memcpy(&largest, &largest_bits, sizeof largest);
    if (!isfinite(largest) || !largest) return 0;
    frexpf(largest, &exponent);
    return ldexp(1, exponent - SHORT_BITS);
}

/* `inverse` is that of the row's unit. */
INLINE int32_t short_multiple(float value, double inverse) {
    int32_t multiple = (int32_t)rint(value * inverse);
    return multiple > INT16_MAX ? INT16_MAX : multiple < -INT16_MAX ? -INT16_MAX : multiple;
}

/* A row's chances to round up follow from its bits. */
INLINE uint32_t first_chance(const float *values, int64_t width) {
    uint64_t hash = 0;
    for (int64_t k = 0; k < width; k++) hash += ((const uint32_t *)values)[k];
    for (int round = 0; round < 3; round++) hash = (hash ^ hash >> 32) * 0x9e3779b97f4a7c15;
    return hash >> 32;
}

/* To any multiple of a power of two, with no bias. Zero stays zero. */
INLINE void round_at_random(float *values, int64_t width, double unit) {
    uint32_t chance = first_chance(values, width);
    for (int64_t k = 0; k < width; k++, chance += 0x9e3779b9u)
        values[k] = (float)(unit * rint(values[k] * (1 / unit) + (int32_t)(chance | 1) * 0x1p-32) + 0.0);
}

/* Likewise, to 16 bits. */
INLINE void shorten_at_random(float *values, int64_t width, double unit) {
    uint32_t first = first_chance(values, width);
    for (int64_t k = 0; k < width; k++) {
        int32_t chance = (uint32_t)(first + k * 0x9e3779b9u) >> 1;
        double exact = values[k] * (1 / unit), below = floor(exact);
        double multiple = below + (chance * 0x1p-31 < exact - below);
        values[k] = (float)(unit * short_multiple(multiple, 1));
    }
}

/* `least_unit` is a power of two, or 0. Minus infinity asks for the finest unit, and rounding at random. Minus a power
 * of two asks for rounding at random to that, however many bits it leaves.
 */
INLINE void shorten(float *values, int64_t width, double least_unit) {
    if (least_unit < 0 && isfinite(least_unit)) return round_at_random(values, width, -least_unit);
    double unit = short_unit(values, width);
    if (!unit) return;
    if (least_unit < 0) return shorten_at_random(values, width, unit);
    unit = least_unit > unit ? least_unit : unit;
    double inverse = 1 / unit;
    for (int64_t k = 0; k < width; k++) values[k] = (float)(unit * short_multiple(values[k], inverse));
}
