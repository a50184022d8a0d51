/* Encodes inputs. codec.py describes the encoding.
 *
 * A piece is formed in a small tile, where its peak is found, and rounded from there. So a gradient
 * that is given as two factors never exists in memory as float32, and the parent is read only once.
 * Parent and output pass the caches by, so that the model, which all workers share, stays in them.
 * If the digest is wanted, the pieces pass through a window, from which they are hashed and streamed out.
 */

#include <stdlib.h>

#include "blake3.h"
#include "scales.h"

#define LINE_BYTES 64
#define HASHED_AT_ONCE (CHUNKS_AT_ONCE * CHUNK_BYTES)
#define LEAST_MAGNITUDE 0x1p-100f /* decaying momentum stops here, well before slow subnormal numbers */

typedef enum { NO_PARENT, INT8_PARENT, FLOAT32_PARENT } ParentKind;

/* The piece being formed. */
typedef struct {
    float *tile;
    const void *parent;
    float parent_factor;
} Piece;

/* Terms that are added to a run of the tile: sum over k of factors[k] * sources[k][column]. */
typedef struct {
    size_t count;
    float factors[MAX_FACTOR_ROWS];
    const float *sources[MAX_FACTOR_ROWS];
} Terms;

/* The finalizer of SplitMix64. */
static uint64_t scramble(uint64_t z) {
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9u;
    z = (z ^ (z >> 27)) * 0x94d049bb133111ebu;
    return z ^ (z >> 31);
}

static uint64_t random_word(uint64_t key, uint64_t index) { return scramble(key + index * 0x9e3779b97f4a7c15u); }

/* A part's factors as the loops read them best. In the caller's arrays a vector may straddle two cache lines,
 * and rows that lie a multiple of 4 KiB apart evict each other. */
typedef struct {
    float *right;
    size_t stride;
    uint64_t *live; /* for each line, the rows whose left factor is not zero. Behind a ReLU most are */
} Factors;

static size_t stride_of(const Part *part) { return (part->columns + 255) / 256 * 256 + 128; }

static size_t bytes_of_factors(const Part *part) {
    if (!part->left || !part->size) return 0;
    return part->rows * stride_of(part) * sizeof(float) + (part->size / part->columns / 8 + 1) * LINE_BYTES;
}

INLINE void arrange_factors(Factors *factors, const Part *part) {
    size_t lines = part->size / part->columns, stride = factors->stride = stride_of(part);
    uint64_t *restrict live = factors->live = memset(factors->right + part->rows * stride, 0, lines * sizeof *live);
    for (size_t row = 0; row < part->rows; row++) {
        const float *left = part->left + row * lines;
        memcpy(factors->right + row * stride, part->right + row * part->columns, part->columns * sizeof(float));
        for (size_t line = 0; line < lines; line++) live[line] |= (uint64_t)(left[line] != 0) << row;
    }
}

/* Finds the terms of `part` from `offset` on, and returns for how many values they hold. */
INLINE size_t gather_terms(Terms *terms, const Part *part, Factors *factors, size_t offset, float share) {
    terms->count = 0;
    if (part->values) {
        terms->factors[0] = share;
        terms->sources[0] = part->values + offset;
        terms->count = 1;
    }
    if (!part->left) return part->size - offset;

    if (offset == 0) arrange_factors(factors, part);
    size_t line = offset / part->columns, column = offset % part->columns, lines = part->size / part->columns, count = 0;
    for (uint64_t live = factors->live[line]; live; live &= live - 1, count++) {
        size_t row = __builtin_ctzll(live);
        terms->factors[count] = share * part->left[row * lines + line];
        terms->sources[count] = factors->right + row * factors->stride + column;
    }
    terms->count = count;
    return part->columns - column;
}

/* The bytes of an input that have been made and not yet hashed. The chunks that hold scales, its head, come last. */
typedef struct {
    uint8_t *bytes;
    size_t offset, filled, head;
    Hashing hashing;
    Value *values;
} Window;

static void add_piece(Window *window, const Encoding *job, size_t bytes) {
    uint8_t *out = (uint8_t *)job->out.scales, *from = window->bytes;
    size_t at = window->offset, end = at + (window->filled += bytes);
    if (at < window->head) {
        bytes = (end < window->head ? end : window->head) - at;
        memcpy(out + at, from, bytes);
        at += bytes, from += bytes;
    }
    bytes = end == window->hashing.bytes ? end - at : (end - at) / HASHED_AT_ONCE * HASHED_AT_ONCE;
    if (bytes) {
        uint8_t *copy = job->is_dropped ? NULL : out + at;
        copy_and_hash_chunks(&window->hashing, from, at, bytes, from, copy, window->values + at / CHUNK_BYTES);
        at += bytes, from += bytes;
    }
    if (from != window->bytes) memmove(window->bytes, from, end - at);
    window->offset = at, window->filled = end - at;
}

#define KERNELS "codec_kernels.h"
#include "each_isa.h"

static int part_fits(const Part *part) {
    if (!IS_NULL_OR_HOLDS(part->values, part->size)) return 0;
    if (!part->left || !part->size) return 1;
    return part->rows <= MAX_FACTOR_ROWS && part->columns && part->size % part->columns == 0 &&
           HOLDS(part->left, part->rows, part->size / part->columns) && HOLDS(part->right, part->rows, part->columns);
}

static int encoded_fits(const Encoding *job, Encoded input) {
    return HOLDS(input.scales, job->slices) && HOLDS(input.pieces, job->width, job->is_float32 ? sizeof(float) : 1, job->slices);
}

static int job_fits(const Encoding *job) {
    const Encoded out = job->out;
    if (job->width % ROUNDED_AT_ONCE || !encoded_fits(job, out) || (job->parent.pieces && !encoded_fits(job, job->parent))) return 0;
    if (job->noise && !HOLDS(job->noise_starts, job->slices)) return 0;
    for (size_t slice = 0; job->noise && slice < job->slices; slice++)
        if (!HOLDS(job->noise, job->noise_starts[slice] + job->width)) return 0;
    int is_whole = job->slices && job->width && (End)out.scales_end == out.pieces;
    return IS_NULL_OR_HOLDS(job->squares, 1) && (!job->digest || (is_whole && HOLDS(job->digest, sizeof(Value))));
}

Status encode(const Encoding *job, const Part *parts, End parts_end, size_t count) {
    REQUIRE(job_fits(job) && HOLDS(parts, count));
    for (size_t at = 0, left = job->slices * job->width; at < count; left -= parts[at++].size)
        REQUIRE(parts[at].size <= left && part_fits(parts + at));
    const uint8_t *input = (uint8_t *)job->out.scales;
    size_t tile_bytes = (job->width / LANES + 1) * LINE_BYTES, window_bytes = 0, chunks = 0;
    Window window = {0};
    if (job->digest) {
        size_t piece_bytes = job->width * (job->is_float32 ? sizeof(float) : 1);
        window.offset = (uint8_t *)job->out.pieces - input;
        window.hashing = begin_hashing(window.offset + job->slices * piece_bytes, NULL);
        window.head = MIN(chunks_in(window.offset) * CHUNK_BYTES, window.hashing.bytes);
        window_bytes = HASHED_AT_ONCE + piece_bytes, chunks = chunks_in(window.hashing.bytes);
    }
    size_t factor_bytes = 0;
    for (const Part *part = parts; part < parts + count; part++)
        if (bytes_of_factors(part) > factor_bytes) factor_bytes = bytes_of_factors(part);
    uint8_t *room = aligned_alloc(LINE_BYTES, tile_bytes + factor_bytes + window_bytes + (chunks + chunks % 2) * sizeof(Value));
    if (!room) return NO_MEMORY;
    window.bytes = room + tile_bytes + factor_bytes, window.values = (Value *)(window.bytes + window_bytes);
    DISPATCH(encode)(job, parts, count, (float *)room, &(Factors){(float *)(room + tile_bytes)}, job->digest ? &window : NULL);
    if (job->digest) {
        hash_chunks(&window.hashing, input, 0, window.head, input, window.values);
        merge_values(&window.hashing, window.values, chunks, 1);
        memcpy(job->digest, window.values, sizeof(Value));
    }
    free(room);
    return DONE;
}
