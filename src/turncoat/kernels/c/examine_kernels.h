/* The pass of examine.c over one input, compiled once per instruction set. */

#include "vector.h"

INLINE double PER_ISA(int8_squares)(const int8_t *values, size_t count) {
    int32_t sum = 0;
    for (size_t i = 0; i < count; i++) sum += values[i] * values[i];
    return sum;
}

INLINE double PER_ISA(float32_squares)(const float *values, size_t count) {
    double sums[2 * LANES] = {0}, sum = 0;
    for (size_t at = 0; at < count; at += 2 * LANES)
        for (size_t i = 0; i < 2 * LANES; i++) sums[i] += (double)values[at + i] * values[at + i];
    for (size_t i = 0; i < 2 * LANES; i++) sum += sums[i];
    return sum;
}

/* Brings a run of the input into the window. It goes to the copy as it is hashed. */
INLINE const uint8_t *PER_ISA(take_run)(Window *window, const Check *check, size_t bytes) {
    if (window->filled >= TILE_BYTES) hash_window(window, check, TILE_BYTES);
    uint8_t *run = window->bytes + window->filled;
    const uint8_t *source = check->source + window->offset + window->filled;
    for (size_t line = 0; line < bytes; line += VECTOR_BYTES) {
        v_store((float *)(run + line), v_load((const float *)(source + line), LANES), LANES);
        __asm__ volatile("" ::: "memory"); /* or the compiler might read the source again */
    }
    window->filled += bytes;
    return run;
}

/* The sender may still be writing the source, so each byte is read once and judged in the window. */
static double PER_ISA(judge)(Window *window, const Check *check, const Shape *shape, float *scales) {
    for (size_t at = 0, bytes; at < shape->scales_bytes; at += bytes) {
        bytes = MIN(shape->scales_bytes - at, RUN_BYTES);
        memcpy((uint8_t *)scales + at, PER_ISA(take_run)(window, check, bytes), bytes);
    }
    double total = 0;
    Noting noting = {check->copy ? shape->notebook : NULL};
    if (noting.book) noting.page = page_of(noting.book, (check->copy - noting.book->inputs) / noting.book->input_bytes);
    for (size_t slice = 0; slice < shape->slices; slice++) {
        double squares = 0;
        for (size_t at = 0, bytes; at < shape->piece_bytes; at += bytes) {
            bytes = MIN(shape->piece_bytes - at, RUN_BYTES);
            const uint8_t *run = PER_ISA(take_run)(window, check, bytes);
            squares += shape->is_float32 ? PER_ISA(float32_squares)((const float *)run, bytes / sizeof(float))
                       : noting.book     ? PER_ISA(note_run)(&noting, (const int8_t *)run, slice, at, bytes)
                                         : PER_ISA(int8_squares)((const int8_t *)run, bytes);
        }
        float scale = scales[slice];
        if (noting.book) close_piece(&noting, slice, scale);
        int is_valid = shape->is_float32 ? scale == 1 : is_valid_scale(scale) && (scale == 0 || squares >= LEAST_SQUARES);
        total += is_valid ? (double)scale * scale * squares : NAN;
    }
    if (noting.book) close_page(&noting);
    v_end_streams();
    return isfinite(total) ? sqrt(total) : NAN;
}
