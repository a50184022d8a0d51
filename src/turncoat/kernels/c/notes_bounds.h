/* What is required of a notebook (sums.h). */
#pragma once

static inline int notebook_fits(const struct notebook *book) {
    int64_t slices = book->slices, width = book->width;
    if (book->stripes < 1 || book->stripes > slices || slices > INT32_MAX || width < 0 || width % 64) return 0;
    if (book->scales_bytes < slices * (int64_t)sizeof(float) || book->input_bytes % sizeof(float) ||
        book->input_bytes != book->scales_bytes + (__int128)slices * width ||
        book->page_bytes != (int64_t)(sizeof(struct page) + slices * sizeof(int64_t[KEYS])))
        return 0;
    return (book->key_count == KEYS || book->key_count == SUM_KEYS) && HOLDS(book->keys, 1) &&
           (!book->point || (HOLDS(book->point, slices, width) && HOLDS(book->rounded, slices, width) &&
                             HOLDS(book->units, slices) && HOLDS(book->squares, slices)));
}

static inline int has_page(const struct notebook *book, int64_t slot) {
    return is_index(slot, INT64_MAX) && HOLDS(book->inputs, slot + 1, book->input_bytes) && HOLDS(book->pages, slot + 1, book->page_bytes);
}
