/* BLAKE3, written from its specification, for kernels that hash bytes while they have them in cache.
 *
 * The message's length is known beforehand. `hash_chunks` gives a value for each chunk, in any order and on
 * any thread, and `merge_values` joins them. The result is that of the blake3 package, as the tests check.
 */
#pragma once

#define CHUNK_BYTES 1024
#define BLOCK_BYTES 64
#define CHUNKS_AT_ONCE 32 /* give `hash_chunks` a multiple of this, or lanes stay empty */

enum { CHUNK_START = 1, CHUNK_END = 2, PARENT_NODE = 4, ROOT_NODE = 8, KEYED_HASH = 16 };

typedef struct {
    uint32_t words[8];
} Value;

typedef struct {
    Value key;
    uint32_t flags;
    size_t bytes; /* of the whole message */
} Hashing;

/* Nodes of one length that lie one after another. */
typedef struct {
    const uint8_t *data;
    const uint8_t *ahead; /* as many bytes to fetch meanwhile */
    size_t count, bytes;
    uint64_t counter; /* of the first, if they are chunks */
    uint32_t flags, first_flags, last_flags;
    uint8_t *copy; /* where to stream the bytes meanwhile, or null */
} Nodes;

#define BLAKE3_IV {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19}

#define KERNELS "blake3_kernels.h"
#include "each_isa.h"

/* `key` is 32 bytes, or null for a plain hash. */
static inline Hashing begin_hashing(size_t bytes, const uint8_t *key) {
    Hashing hashing = {{BLAKE3_IV}, key ? KEYED_HASH : 0, bytes};
    if (key) memcpy(&hashing.key, key, sizeof hashing.key);
    return hashing;
}

static inline size_t chunks_in(size_t bytes) { return bytes ? (bytes + CHUNK_BYTES - 1) / CHUNK_BYTES : 1; }

/* `data` holds the message's bytes from `offset`, a chunk's border, up to another or to the end. The hash is bound by
 * arithmetic, so it hides the time of a `copy`. Other threads see that only after a fence. */
static inline void copy_and_hash_chunks(const Hashing *hashing, const uint8_t *data, size_t offset, size_t bytes,
                                        const uint8_t *ahead, uint8_t *copy, Value *out) {
    if ((uintptr_t)copy % BLOCK_BYTES) memcpy(copy, data, bytes), copy = NULL;
    size_t whole = bytes / CHUNK_BYTES, rest = bytes % CHUNK_BYTES;
    uint32_t last_flags = CHUNK_END | (hashing->bytes <= CHUNK_BYTES ? ROOT_NODE : 0);
    Nodes nodes = {data, ahead, whole, CHUNK_BYTES, offset / CHUNK_BYTES, hashing->flags, CHUNK_START, last_flags, copy};
    DISPATCH(compress)(&hashing->key, &nodes, out);
    if (rest || !hashing->bytes) {
        uint8_t padded[CHUNK_BYTES] = {0};
        if (rest) memcpy(padded, data + whole * CHUNK_BYTES, rest);
        if (copy) memcpy(copy + whole * CHUNK_BYTES, padded, rest), nodes.copy = NULL;
        nodes.data = nodes.ahead = padded, nodes.count = 1, nodes.bytes = rest, nodes.counter += whole;
        DISPATCH(compress)(&hashing->key, &nodes, out + whole);
    }
}

static inline void hash_chunks(const Hashing *hashing, const uint8_t *data, size_t offset, size_t bytes,
                               const uint8_t *ahead, Value *out) {
    copy_and_hash_chunks(hashing, data, offset, bytes, ahead, NULL, out);
}

/* Leaves in values[0] the value of a subtree, or with `is_root` the digest of the message. */
static inline void merge_values(const Hashing *hashing, Value *values, size_t count, int is_root) {
    for (; count > 1; count = (count + 1) / 2) {
        uint32_t flags = hashing->flags | PARENT_NODE | (is_root && count == 2 ? ROOT_NODE : 0);
        Nodes nodes = {(uint8_t *)values, (uint8_t *)values, count / 2, BLOCK_BYTES, 0, flags, 0, 0};
        DISPATCH(compress)(&hashing->key, &nodes, values);
        if (count % 2) values[count / 2] = values[count - 1];
    }
}
