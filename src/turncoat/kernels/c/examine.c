/* What a host does with each input of a worker: copy, measure and hash it.
 *
 * An input is read from memory once. It passes through a small window, from which it is measured, hashed
 * and streamed to its copy.
 */

#include <stdlib.h>

#include "blake3.h"
#include "scales.h"
#include "sums.h"
#include "notes.h"
#include "examine_bounds.h"

#define RUN_BYTES 4096 /* its int8 squares fit 32 bits */
#define TILE_BYTES (CHUNKS_AT_ONCE * CHUNK_BYTES)
#define SPAN_BYTES (256 * CHUNK_BYTES) /* a whole subtree, and one thread's share of a long message */
/* An encoder always uses the int8 range. A huge scale on tiny values would pass for a near piece, and
 * then crowd every other weight out of a defense's fixed-point sum. */
#define LEAST_SQUARES (64 * 64)

void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

/* The bytes of an input that have been read and not yet hashed. */
typedef struct {
    _Alignas(64) uint8_t bytes[TILE_BYTES + RUN_BYTES];
    size_t offset, filled;
    Hashing hashing;
    Value *values;
} Window;

static void hash_window(Window *window, const Check *check, size_t bytes) {
    const uint8_t *ahead = check->source + window->offset + TILE_BYTES + RUN_BYTES;
    uint8_t *copy = check->copy ? check->copy + window->offset : NULL;
    copy_and_hash_chunks(&window->hashing, window->bytes, window->offset, bytes, ahead, copy,
                         window->values + window->offset / CHUNK_BYTES);
    window->offset += bytes, window->filled -= bytes;
    memcpy(window->bytes, window->bytes + bytes, window->filled);
}

#define KERNELS "examine_kernels.h"
#include "each_isa.h"

Status examine(Check *check) {
    REQUIRE(check_fits(check));
    const Shape *shape = check->shape;
    size_t bytes = shape->scales_bytes + shape->slices * shape->piece_bytes, chunks = chunks_in(bytes);
    Window window;
    window.offset = window.filled = 0, window.hashing = begin_hashing(bytes, NULL);
    window.values = malloc(chunks * sizeof(Value) + shape->scales_bytes);
    if (!window.values) return NO_MEMORY;
    check->norm = DISPATCH(judge)(&window, check, shape, (float *)(window.values + chunks));
    hash_window(&window, check, window.filled);
    merge_values(&window.hashing, window.values, chunks, 1);
    memcpy(check->digest, window.values, sizeof check->digest);
    free(window.values);
    return DONE;
}

typedef struct {
    const uint8_t *data;
    Hashing hashing;
    size_t spans; /* of each row */
    Value *values;
} Rows;

static void hash_spans(void *job, int64_t first, int64_t end) {
    const Rows *rows = job;
    Value values[SPAN_BYTES / CHUNK_BYTES];
    for (int64_t span = first; span < end; span++) {
        size_t offset = span % rows->spans * SPAN_BYTES, bytes = MIN(rows->hashing.bytes - offset, SPAN_BYTES);
        const uint8_t *data = rows->data + span / rows->spans * rows->hashing.bytes + offset;
        hash_chunks(&rows->hashing, data, offset, bytes, data + TILE_BYTES, values);
        merge_values(&rows->hashing, values, chunks_in(bytes), rows->spans == 1);
        rows->values[span] = values[0];
    }
}

Status hash_rows(const uint8_t *data, End data_end, size_t count, size_t bytes, uint8_t *digests, End digests_end) {
    REQUIRE(HOLDS(data, count, bytes) && HOLDS(digests, count, sizeof(Value)));
    Rows rows = {data, begin_hashing(bytes, NULL), bytes ? (bytes + SPAN_BYTES - 1) / SPAN_BYTES : 1, NULL};
    if (!(rows.values = malloc((count * rows.spans + 1) * sizeof(Value)))) return NO_MEMORY;
    spread(hash_spans, &rows, count * rows.spans, 2 + SPAN_BYTES / (bytes + 1));
    for (size_t row = 0; row < count; row++) {
        merge_values(&rows.hashing, rows.values + row * rows.spans, rows.spans, 1);
        memcpy(digests + row * sizeof(Value), rows.values + row * rows.spans, sizeof(Value));
    }
    free(rows.values);
    return DONE;
}
