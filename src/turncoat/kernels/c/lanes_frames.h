/* A lane's frames, as bytes in one direction. Only the lane's own thread touches them.
 *
 * A frame is Sizes, a header and a tag, and then any payload and another tag. Each block of these bytes is
 * hashed with NH, which is ten times as fast as BLAKE3 without AVX-512, and the hashes are folded into a chain
 * by BLAKE3. Both are keyed for the connection. A tag is the chain so far, so no
 * frame can be forged, changed, replayed or dropped unnoticed.
 */
#pragma once

#include <sys/uio.h>

#include "blake3.h"

#define KERNELS "nh_kernels.h"
#include "each_isa.h"

#define HASHED_BYTES ((size_t)64 * CHUNK_BYTES) /* a block */
#define TURN_BYTES (4 * HASHED_BYTES) /* hashed and copied while in cache, before another lane's turn */
#define MAX_RANGES 64                 /* in one write */
#define TAG_BYTES sizeof(Value)
#define MAX_HEADER_BYTES ((size_t)1 << 28)
#define MAX_PAYLOAD_BYTES ((size_t)1 << 40) /* more than the largest state */

typedef struct __attribute__((packed)) {
    uint32_t header;
    uint64_t payload;
    uint8_t is_bulk;
} Sizes;

typedef enum {
    SEND, ATTACH, RESUME,            /* for a lane's thread */
    ARRIVED, WANTED, BROKEN, SPENT,  /* for Python. A wanted frame comes back to resume, with a buffer */
} Kind;

typedef struct Item {
    struct Item *next;
    Kind kind;
    int lane, machine, sockets[2];
    uint64_t connection;
    Value key;      /* to attach with, or a payload's tag */
    Py_ssize_t count;
    Py_buffer *views; /* the payload, if Python owns it. Only a thread with the GIL may release them */
    PyObject *target;
    Sizes sizes;
    uint8_t bytes[]; /* the header and its tag, and then the payload if Python does not own it */
} Item;

typedef struct {
    Item *first, *last;
} Queue;

typedef enum { AT_SIZES, AT_HEADER, AT_PAYLOAD, AT_TAG, PAUSED } Stage;

/* The bytes of one turn, which are kept until they are acknowledged. */
typedef struct Batch {
    struct Batch *next;
    uint64_t start, end;
    Queue items; /* that end in it */
    int range_count;
    struct iovec ranges[MAX_RANGES];
} Batch;

typedef struct {
    int lane, machine, is_large;
    uint64_t connection;
    Value key, chain, nh_key[NH_KEY_BYTES / sizeof(Value)];
    Stage stage;
    size_t hashed;     /* of the current payload */
    uint64_t position; /* how many bytes have been put in batches, or taken in */

    Queue unsent; /* the first is partly in batches at most */
    Py_ssize_t part;
    size_t part_offset;
    Batch *oldest, *newest;

    Item *item; /* being received */
    Sizes sizes;
    uint8_t *at; /* where the next bytes of this stage go */
    size_t needed;
} Frames;

static inline size_t most(size_t a, size_t b) { return a > b ? a : b; }
static inline size_t least(size_t a, size_t b) { return a < b ? a : b; }

static void push(Queue *queue, Item *item) {
    item->next = NULL;
    *(queue->first ? &queue->last->next : &queue->first) = item;
    queue->last = item;
}

static Item *pop(Queue *queue) {
    Item *item = queue->first;
    if (item) queue->first = item->next;
    return item;
}

static void *room_for(size_t bytes) {
    void *room = malloc(bytes);
    if (!room) abort(); /* the supervisor restarts the host */
    return room;
}

static Item *new_item(Kind kind, size_t bytes) {
    Item *item = room_for(sizeof(Item) + bytes);
    memset(item, 0, sizeof(Item));
    item->kind = kind;
    return item;
}

static void discard(Item *item, Queue *for_python) {
    if (item->views)
        item->kind = SPENT, push(for_python, item);
    else
        free(item);
}

static uint8_t *own_payload(Item *item) { return item->bytes + item->sizes.header + TAG_BYTES; }

/* Of at most a chunk. */
static Value keyed_digest(const Frames *frames, const void *data, size_t bytes) {
    Value digest;
    Hashing hashing = begin_hashing(bytes, (const uint8_t *)&frames->key);
    hash_chunks(&hashing, data, 0, bytes, data, &digest);
    return digest;
}

static void set_key(Frames *frames, Value key) {
    frames->key = key;
    for (uint64_t i = 0; i < NH_KEY_BYTES / sizeof(Value); i++) frames->nh_key[i] = keyed_digest(frames, &i, sizeof i);
}

static void absorb(Frames *frames, const uint8_t *data, size_t bytes) {
    for (size_t at = 0; at < bytes;) {
        struct {
            Value chain;
            uint64_t bytes, hashes[HASHED_BYTES / NH_BYTES][NH_PASSES];
        } link = {frames->chain, least(HASHED_BYTES, bytes - at)};
        size_t runs = 0;
        for (size_t end = at + link.bytes, run; at < end; at += run) {
            uint8_t padded[NH_BYTES];
            const uint8_t *from = data + at;
            size_t whole = ((run = least(NH_BYTES, end - at)) + NH_LINE - 1) / NH_LINE * NH_LINE;
            if (whole != run) memset(padded + run, 0, whole - run), from = memcpy(padded, from, run);
            DISPATCH(nh)(from, whole, (const uint8_t *)frames->nh_key, link.hashes[runs++]);
        }
        frames->chain = keyed_digest(frames, &link, (uint8_t *)(link.hashes + runs) - (uint8_t *)&link);
    }
}

static int is_authentic(const Frames *frames, const void *tag) {
    volatile uint8_t difference = 0;
    for (size_t i = 0; i < TAG_BYTES; i++) difference |= ((uint8_t *)&frames->chain)[i] ^ ((uint8_t *)tag)[i];
    return !difference;
}

/* Sending */

static void add_range(Batch *batch, void *data, size_t bytes) {
    batch->ranges[batch->range_count++] = (struct iovec){data, bytes};
    batch->end += bytes;
}

/* The payload's next bytes, where they lie, or in a copy if they span several of its parts. */
static uint8_t *next_block(Frames *frames, Item *item, size_t bytes) {
    Item *copy = NULL;
    for (size_t got = 0; got < bytes;) {
        Py_buffer *view = &item->views[frames->part];
        uint8_t *source = (uint8_t *)view->buf + frames->part_offset;
        size_t taken = least(bytes - got, view->len - frames->part_offset);
        if ((frames->part_offset += taken) == (size_t)view->len) frames->part++, frames->part_offset = 0;
        if (taken == bytes) return source;
        if (!copy) push(&frames->newest->items, copy = new_item(SEND, bytes));
        if (taken) memcpy(copy->bytes + got, source, taken);
        got += taken;
    }
    return copy->bytes;
}

static void add_batch(Frames *frames) {
    Batch *batch = room_for(sizeof(Batch));
    *batch = (Batch){.start = frames->position, .end = frames->position};
    *(frames->oldest ? &frames->newest->next : &frames->oldest) = batch;
    frames->newest = batch;
    for (Item *item; (item = frames->unsent.first);) {
        if (batch->end - batch->start >= TURN_BYTES || batch->range_count + 2 > MAX_RANGES) break;
        if (frames->stage == AT_SIZES) {
            size_t bytes = sizeof(Sizes) + item->sizes.header;
            absorb(frames, (uint8_t *)&item->sizes, bytes);
            memcpy(item->bytes + item->sizes.header, &frames->chain, TAG_BYTES);
            add_range(batch, &item->sizes, bytes + TAG_BYTES);
            frames->stage = AT_PAYLOAD, frames->hashed = frames->part = frames->part_offset = 0;
        } else {
            size_t bytes = least(HASHED_BYTES, item->sizes.payload - frames->hashed);
            uint8_t *block = next_block(frames, item, bytes);
            absorb(frames, block, bytes);
            add_range(batch, block, bytes), frames->hashed += bytes;
        }
        if (frames->hashed == item->sizes.payload) {
            item->key = frames->chain;
            if (frames->hashed) add_range(batch, &item->key, TAG_BYTES);
            frames->stage = AT_SIZES;
            push(&batch->items, pop(&frames->unsent));
        }
    }
    frames->position = batch->end;
}

/* The one with this byte, which is made if it is the next. */
static Batch *batch_at(Frames *frames, uint64_t offset) {
    if (offset == frames->position && frames->unsent.first) add_batch(frames);
    if (offset == frames->position) return NULL;
    Batch *batch = offset >= frames->newest->start ? frames->newest : frames->oldest;
    while (batch->end <= offset) batch = batch->next;
    return batch;
}

/* Up to the end of that byte's batch. Returns how many. */
static int ranges_from(Frames *frames, uint64_t offset, struct iovec *ranges) {
    Batch *batch = batch_at(frames, offset);
    size_t skipped = offset - batch->start, first = 0;
    while (skipped >= batch->ranges[first].iov_len) skipped -= batch->ranges[first++].iov_len;
    memcpy(ranges, batch->ranges + first, (batch->range_count - first) * sizeof *ranges);
    ranges->iov_base = (uint8_t *)ranges->iov_base + skipped, ranges->iov_len -= skipped;
    return batch->range_count - first;
}

static void drop_batches(Frames *frames, uint64_t before, Queue *for_python) {
    for (Batch *batch; (batch = frames->oldest) && batch->end <= before; free(batch)) {
        for (Item *item; (item = pop(&batch->items));) discard(item, for_python);
        frames->oldest = batch->next;
    }
}

/* Receiving */

static void expect(Frames *frames, Stage stage, void *at, size_t bytes) {
    frames->stage = stage, frames->at = at, frames->needed = bytes;
}

static void expect_payload(Frames *frames, Item *item) {
    frames->item = item, frames->hashed = 0;
    expect(frames, AT_PAYLOAD, item->views ? item->views->buf : own_payload(item), item->sizes.payload);
}

static void hand_over(Frames *frames, Kind kind, Queue *for_python) {
    frames->item->kind = kind;
    push(for_python, frames->item);
    frames->item = NULL;
    expect(frames, kind == WANTED ? PAUSED : AT_SIZES, &frames->sizes, sizeof(Sizes));
}

/* `bytes` more of the current stage are in place. False if the sender is not who it should be. */
static int advance(Frames *frames, size_t bytes, Queue *for_python) {
    Item *item = frames->item;
    frames->at += bytes, frames->needed -= bytes, frames->position += bytes;
    if (frames->stage == AT_PAYLOAD) {
        size_t unhashed = item->sizes.payload - frames->needed - frames->hashed;
        size_t whole = frames->needed ? unhashed - unhashed % HASHED_BYTES : unhashed;
        absorb(frames, frames->at - unhashed, whole);
        frames->hashed += whole;
    }
    if (frames->needed) return 1;
    if (frames->stage == AT_SIZES) {
        Sizes sizes = frames->sizes;
        if (sizes.header > MAX_HEADER_BYTES || sizes.payload > (frames->is_large ? MAX_PAYLOAD_BYTES : SMALL_BYTES))
            return 0;
        frames->item = item = new_item(ARRIVED, sizes.header + TAG_BYTES + (frames->is_large ? 0 : sizes.payload));
        item->sizes = sizes, item->lane = frames->lane;
        item->machine = frames->machine, item->connection = frames->connection;
        expect(frames, AT_HEADER, item->bytes, sizes.header + TAG_BYTES);
    } else if (frames->stage == AT_HEADER) {
        absorb(frames, (uint8_t *)&item->sizes, sizeof(Sizes) + item->sizes.header);
        if (!is_authentic(frames, item->bytes + item->sizes.header)) return 0;
        if (item->sizes.payload && !frames->is_large)
            expect_payload(frames, item);
        else
            hand_over(frames, item->sizes.payload ? WANTED : ARRIVED, for_python);
    } else if (frames->stage == AT_PAYLOAD) {
        expect(frames, AT_TAG, &item->key, TAG_BYTES);
    } else {
        if (!is_authentic(frames, &item->key)) return 0;
        hand_over(frames, ARRIVED, for_python);
    }
    return 1;
}

static int take_in(Frames *frames, const uint8_t *data, size_t bytes, Queue *for_python) {
    for (size_t at = 0, taken; at < bytes; at += taken) {
        memcpy(frames->at, data + at, taken = least(frames->needed, bytes - at));
        if (!advance(frames, taken, for_python)) return 0;
    }
    return 1;
}
