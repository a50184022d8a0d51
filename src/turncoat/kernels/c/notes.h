/* Fills an input's page of a notebook (sums.h): a fingerprint of each piece for each key, and its distance.
 *
 * A fingerprint is the sum of the values, or of their squares, times a key for each column of a span and a factor
 * for each span, modulo a prime. So that of a weighted sum is the weighted sum of the pieces' own.
 */
#include "combine.h"
#include "block.h"
#include "notes_bounds.h"

#define PRIME ((1ll << 61) - 1)

typedef struct {
    const struct notebook *book;
    struct page *page;
    double in_stripe[2], distances[2]; /* so far */
    struct {
        __int128 prints[KEYS];
        int64_t squares[2], products[2];
    } piece;
} Noting;

INLINE struct page *page_of(const struct notebook *book, int64_t slot) {
    return (struct page *)(book->pages + slot * book->page_bytes);
}

INLINE uint32_t hash_of(uint64_t word) {
    UNROLLED(round, 3) word = (word ^ word >> 32) * 0x9e3779b97f4a7c15;
    return word >> 32;
}

INLINE __int128 span_factor(const struct keys *keys, int key, int64_t column) {
    return hash_of(keys->seed + column / SPAN * KEYS + key);
}

/* Distances are added slice by slice within a stripe, and then stripe by stripe. */
INLINE void close_piece(Noting *noting, int64_t slice, double scale) {
    const struct notebook *book = noting->book;
    for (int key = 0; key < book->key_count; key++)
        noting->page->prints[slice][key] = (noting->piece.prints[key] & PRIME) + (noting->piece.prints[key] >> 61);
    int64_t stripe = ((slice + 1) * book->stripes - 1) / book->slices;
    int ends_stripe = slice + 1 == (stripe + 1) * book->slices / book->stripes;
    for (int way = 0; book->point && way < 2; way++) {
        noting->in_stripe[way] += distance_of(scale, noting->piece.squares[way], book->units[slice],
                                              book->squares[slice], noting->piece.products[way]);
        if (ends_stripe) noting->distances[way] += noting->in_stripe[way], noting->in_stripe[way] = 0;
    }
    memset(&noting->piece, 0, sizeof noting->piece);
}

INLINE void close_page(const Noting *noting) {
    memcpy(noting->page->distances, noting->distances, sizeof noting->distances);
    __atomic_store_n(&noting->page->tag, noting->book->tag, __ATOMIC_RELEASE);
}

#define KERNELS "notes_kernels.h"
#include "each_isa.h"
