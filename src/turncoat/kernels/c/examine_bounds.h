/* What is required of a check (examine.h). A switchboard asks early, while it can still raise an error. */
#pragma once

#include "notes_bounds.h"

static inline int check_fits(const Check *check) {
    const Shape *shape = check->shape;
    const struct notebook *book = shape->notebook;
    if ((shape->scales_bytes | shape->piece_bytes) % 64 || shape->scales_bytes / sizeof(float) < shape->slices) return 0;
    if (!HOLDS(check->source, shape->scales_bytes) || !HOLDS(check->source, shape->slices, shape->piece_bytes)) return 0;
    int64_t bytes = shape->scales_bytes + shape->slices * shape->piece_bytes;
    if (!HOLDS(check->source, bytes) || !IS_NULL_OR_HOLDS(check->copy, bytes)) return 0;
    if (!book || !check->copy) return 1;
    int64_t offset = (intptr_t)check->copy - (intptr_t)book->inputs;
    return notebook_fits(book) && !shape->is_float32 && book->input_bytes == bytes && (size_t)book->slices == shape->slices &&
           (size_t)book->width == shape->piece_bytes && offset % bytes == 0 && has_page(book, offset / bytes);
}
