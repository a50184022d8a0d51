/* How a kernel proves that it stays within its buffers.
 *
 * Each pointer NAME that comes from Python has a NAME_end beside it, and one with strides also a NAME_start.
 * A kernel begins by requiring all that its loops rely on, so the loops themselves check nothing.
 */
#pragma once

#include <stdint.h>

#include "status.h"

#define REQUIRE(condition) do { if (!(condition)) return MISFIT; } while (0)

/* Whether the buffer has as many items as the product of up to four counts, none of them negative. */
#define HOLDS(buffer, ...) holds(buffer, buffer##_end, sizeof *(buffer), (const int64_t[]){__VA_ARGS__, 1, 1, 1})
#define IS_NULL_OR_HOLDS(buffer, ...) (!(buffer) || HOLDS(buffer, __VA_ARGS__))
/* Whether it has `bytes` at every offset that two axes can add up to. */
#define REACHES(buffer, one, other, bytes) reaches(buffer, buffer##_start, buffer##_end, one, other, bytes)

static inline int holds(const void *buffer, End end, int64_t bytes, const int64_t counts[4]) {
    for (int k = 0; k < 4; k++)
        if (counts[k] < 0 || __builtin_mul_overflow(bytes, counts[k], &bytes)) return 0;
    return bytes <= (intptr_t)end - (intptr_t)buffer;
}

static inline int is_index(int64_t index, int64_t count) { return 0 <= index && index < count; }
static inline int is_range(int64_t first, int64_t end, int64_t count) { return 0 <= first && first <= end && end <= count; }

static inline int are_indexes(const int64_t *indexes, int64_t length, int64_t count) {
    int are_all = 1;
    for (int64_t k = 0; k < length; k++) are_all &= is_index(indexes[k], count);
    return are_all;
}

/* The lowest and the highest index in use, and the bytes from one to the next. */
typedef struct {
    int64_t lowest, highest, stride;
} Axis;

static inline Axis along(int64_t first, int64_t end, int64_t stride) {
    return first < end ? (Axis){first, end - 1, stride} : (Axis){0, -1};
}

static inline Axis picked(const int64_t *indexes, int64_t length, int64_t stride) {
    Axis axis = {INT64_MAX, -1, stride};
    for (int64_t k = 0; k < length; k++) {
        axis.lowest = indexes[k] < axis.lowest ? indexes[k] : axis.lowest;
        axis.highest = indexes[k] > axis.highest ? indexes[k] : axis.highest;
    }
    return axis;
}

static inline int reaches(const void *buffer, const void *start, End end, Axis one, Axis other, __int128 bytes) {
    if (one.lowest > one.highest || other.lowest > other.highest || !bytes) return 1;
    if (one.lowest < 0 || other.lowest < 0 || bytes < 0) return 0;
    for (int corner = 0; corner < 4; corner++) {
        __int128 offset = (__int128)(corner & 1 ? one.highest : one.lowest) * one.stride +
                          (__int128)(corner & 2 ? other.highest : other.lowest) * other.stride;
        if (offset < (intptr_t)start - (intptr_t)buffer || offset > (intptr_t)end - (intptr_t)buffer - bytes) return 0;
    }
    return 1;
}
