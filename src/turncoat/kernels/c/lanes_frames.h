/* One lane: frames in one direction over one socket that never blocks. Only its own thread touches it.
 *
 * A frame is Sizes, a header and a tag, and then any payload and another tag. Each block of these bytes is
 * hashed with NH, which is ten times as fast as BLAKE3 without AVX-512, and the hashes are folded into a chain
 * by BLAKE3. Both are keyed for the connection. A tag is the chain so far, so no
 * frame can be forged, changed, replayed or dropped unnoticed.
 */
#pragma once

#include <errno.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "blake3.h"
#include "lanes_link.h"

#define KERNELS "nh_kernels.h"
#include "each_isa.h"

#define HASHED_BYTES ((size_t)64 * CHUNK_BYTES) /* a block */
#define TURN_BYTES (4 * HASHED_BYTES) /* hashed and copied while in cache, before another lane's turn */
#define MAX_RANGES 64                 /* in one write */
#define TAG_BYTES sizeof(Value)
#define STUCK_US 50000 /* without an acknowledgement, after which a lane's bytes no longer keep the link busy */
#define MAX_HEADER_BYTES ((size_t)1 << 28)
#define MAX_PAYLOAD_BYTES ((size_t)1 << 32)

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
    int lane, machine, socket;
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

typedef struct {
    int socket, machine, is_incoming, is_large, is_background;
    uint32_t events;
    uint64_t connection;
    Value key, chain, nh_key[NH_KEY_BYTES / sizeof(Value)];
    Stage stage;
    size_t hashed; /* of the current payload */

    Queue unsent, sending; /* the first is partly in `ranges` at most; those wholly are released after it */
    Py_ssize_t part;
    size_t part_offset;
    struct iovec ranges[MAX_RANGES];
    int written, range_count;
    int is_held;                     /* in the background, while the link is busy */
    int64_t unacknowledged, counted; /* bytes, as last seen; and those of them in `step_bytes_under_way` */
    int64_t moved_at_us;             /* the last write, or sight of an acknowledgement */

    Item *item; /* being received */
    Sizes sizes;
    uint8_t *at; /* where the next bytes of this stage go */
    size_t needed;
} Lane;

static inline size_t least(size_t a, size_t b) { return a < b ? a : b; }

static int64_t now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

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

static Item *new_item(Kind kind, size_t bytes) {
    Item *item = malloc(sizeof(Item) + bytes);
    if (!item) abort(); /* the supervisor restarts the host */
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
static Value keyed_digest(const Lane *lane, const void *data, size_t bytes) {
    Value digest;
    Hashing hashing = begin_hashing(bytes, (const uint8_t *)&lane->key);
    hash_chunks(&hashing, data, 0, bytes, data, &digest);
    return digest;
}

static void set_key(Lane *lane, Value key) {
    lane->key = key;
    for (uint64_t i = 0; i < NH_KEY_BYTES / sizeof(Value); i++) lane->nh_key[i] = keyed_digest(lane, &i, sizeof i);
}

static void absorb(Lane *lane, const uint8_t *data, size_t bytes) {
    for (size_t at = 0; at < bytes;) {
        struct {
            Value chain;
            uint64_t bytes, hashes[HASHED_BYTES / NH_BYTES][NH_PASSES];
        } link = {lane->chain, least(HASHED_BYTES, bytes - at)};
        size_t runs = 0;
        for (size_t end = at + link.bytes, run; at < end; at += run) {
            uint8_t padded[NH_BYTES];
            const uint8_t *from = data + at;
            size_t whole = ((run = least(NH_BYTES, end - at)) + NH_LINE - 1) / NH_LINE * NH_LINE;
            if (whole != run) memset(padded + run, 0, whole - run), from = memcpy(padded, from, run);
            DISPATCH(nh)(from, whole, (const uint8_t *)lane->nh_key, link.hashes[runs++]);
        }
        lane->chain = keyed_digest(lane, &link, (uint8_t *)(link.hashes + runs) - (uint8_t *)&link);
    }
}

static int is_authentic(const Lane *lane, const void *tag) {
    volatile uint8_t difference = 0;
    for (size_t i = 0; i < TAG_BYTES; i++) difference |= ((uint8_t *)&lane->chain)[i] ^ ((uint8_t *)tag)[i];
    return !difference;
}

static int would_block(void) { return errno == EAGAIN || errno == EINTR; }

/* Sending */

static size_t add_range(Lane *lane, void *data, size_t bytes) {
    lane->ranges[lane->range_count++] = (struct iovec){data, bytes};
    return bytes;
}

/* The payload's next bytes, where they lie, or in a copy if they span several of its parts. */
static uint8_t *next_block(Lane *lane, Item *item, size_t bytes) {
    Item *copy = NULL;
    for (size_t got = 0; got < bytes;) {
        Py_buffer *view = &item->views[lane->part];
        uint8_t *source = (uint8_t *)view->buf + lane->part_offset;
        size_t taken = least(bytes - got, view->len - lane->part_offset);
        if ((lane->part_offset += taken) == (size_t)view->len) lane->part++, lane->part_offset = 0;
        if (taken == bytes) return source;
        if (!copy) push(&lane->sending, copy = new_item(SEND, bytes));
        if (taken) memcpy(copy->bytes + got, source, taken);
        got += taken;
    }
    return copy->bytes;
}

static void fill_ranges(Lane *lane) {
    size_t total = 0;
    lane->written = lane->range_count = 0;
    for (Item *item; (item = lane->unsent.first) && total < TURN_BYTES && lane->range_count + 2 <= MAX_RANGES;) {
        if (lane->stage == AT_SIZES) {
            size_t bytes = sizeof(Sizes) + item->sizes.header;
            absorb(lane, (uint8_t *)&item->sizes, bytes);
            memcpy(item->bytes + item->sizes.header, &lane->chain, TAG_BYTES);
            total += add_range(lane, &item->sizes, bytes + TAG_BYTES);
            lane->stage = AT_PAYLOAD, lane->hashed = lane->part = lane->part_offset = 0;
        } else {
            size_t bytes = least(HASHED_BYTES, item->sizes.payload - lane->hashed);
            uint8_t *block = next_block(lane, item, bytes);
            absorb(lane, block, bytes);
            total += add_range(lane, block, bytes), lane->hashed += bytes;
        }
        if (lane->hashed == item->sizes.payload) {
            item->key = lane->chain;
            if (lane->hashed) add_range(lane, &item->key, TAG_BYTES);
            lane->stage = AT_SIZES;
            push(&lane->sending, pop(&lane->unsent));
        }
    }
}

static void count_as_under_way(Lane *lane, int64_t bytes) {
    if (!lane->is_background) step_bytes_under_way += bytes - lane->counted;
    lane->counted = bytes;
}

static int has_unwritten(const Lane *lane) { return lane->unsent.first || lane->written < lane->range_count; }

/* One turn. False if the connection has broken. */
static int write_some(Lane *lane, Queue *for_python) {
    if ((lane->is_held = lane->is_background && is_background_held())) return 1;
    if (lane->written == lane->range_count) fill_ranges(lane);
    struct msghdr message = {.msg_iov = lane->ranges + lane->written, .msg_iovlen = lane->range_count - lane->written};
    ssize_t sent = sendmsg(lane->socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) return would_block();
    (lane->is_background ? on_background_wrote : on_step_wrote)(sent);
    count_as_under_way(lane, lane->unacknowledged += sent);
    lane->moved_at_us = now_us();
    while (sent) {
        struct iovec *range = &lane->ranges[lane->written];
        size_t taken = least(sent, range->iov_len);
        range->iov_base = (uint8_t *)range->iov_base + taken, sent -= taken;
        lane->written += !(range->iov_len -= taken);
    }
    if (lane->written == lane->range_count)
        for (Item *item; (item = pop(&lane->sending));) discard(item, for_python);
    return 1;
}

static void look_at_acknowledgements(Lane *lane, int64_t now) {
    int bytes = 0;
    ioctl(lane->socket, SIOCOUTQ, &bytes);
    if (bytes < lane->unacknowledged) lane->moved_at_us = now;
    lane->unacknowledged = bytes;
    count_as_under_way(lane, now - lane->moved_at_us < STUCK_US ? bytes : 0);
}

/* Receiving */

static void expect(Lane *lane, Stage stage, void *at, size_t bytes) {
    lane->stage = stage, lane->at = at, lane->needed = bytes;
}

static void expect_payload(Lane *lane, Item *item) {
    lane->item = item, lane->hashed = 0;
    expect(lane, AT_PAYLOAD, item->views ? item->views->buf : own_payload(item), item->sizes.payload);
}

static void hand_over(Lane *lane, Kind kind, Queue *for_python) {
    lane->item->kind = kind;
    push(for_python, lane->item);
    lane->item = NULL;
    expect(lane, kind == WANTED ? PAUSED : AT_SIZES, &lane->sizes, sizeof(Sizes));
}

/* `bytes` more of the current stage are in place. False if the sender is not who it should be. */
static int advance(Lane *lane, int index, size_t bytes, Queue *for_python) {
    Item *item = lane->item;
    lane->at += bytes, lane->needed -= bytes;
    if (lane->stage == AT_PAYLOAD) {
        size_t unhashed = item->sizes.payload - lane->needed - lane->hashed;
        size_t whole = lane->needed ? unhashed - unhashed % HASHED_BYTES : unhashed;
        absorb(lane, lane->at - unhashed, whole);
        lane->hashed += whole;
    }
    if (lane->needed) return 1;
    if (lane->stage == AT_SIZES) {
        Sizes sizes = lane->sizes;
        if (sizes.header > MAX_HEADER_BYTES || sizes.payload > (lane->is_large ? MAX_PAYLOAD_BYTES : SMALL_BYTES))
            return 0;
        lane->item = item = new_item(ARRIVED, sizes.header + TAG_BYTES + (lane->is_large ? 0 : sizes.payload));
        item->sizes = sizes, item->lane = index, item->machine = lane->machine, item->connection = lane->connection;
        expect(lane, AT_HEADER, item->bytes, sizes.header + TAG_BYTES);
    } else if (lane->stage == AT_HEADER) {
        absorb(lane, (uint8_t *)&item->sizes, sizeof(Sizes) + item->sizes.header);
        if (!is_authentic(lane, item->bytes + item->sizes.header)) return 0;
        if (item->sizes.payload && !lane->is_large)
            expect_payload(lane, item);
        else
            hand_over(lane, item->sizes.payload ? WANTED : ARRIVED, for_python);
    } else if (lane->stage == AT_PAYLOAD) {
        expect(lane, AT_TAG, &item->key, TAG_BYTES);
    } else {
        if (!is_authentic(lane, &item->key)) return 0;
        hand_over(lane, ARRIVED, for_python);
    }
    return 1;
}

/* One turn. Small frames come several to a call. A large lane reads no further than it has a place for. */
static int read_some(Lane *lane, int index, Queue *for_python) {
    uint8_t ahead[HASHED_BYTES];
    for (size_t total = 0; total < TURN_BYTES && lane->stage != PAUSED;) {
        struct iovec ranges[2] = {{lane->at, least(lane->needed, TURN_BYTES)}, {ahead, sizeof ahead}};
        if (lane->is_large || lane->needed > TURN_BYTES) ranges[1].iov_len = 0;
        struct msghdr message = {.msg_iov = ranges, .msg_iovlen = 2};
        ssize_t got = recvmsg(lane->socket, &message, MSG_DONTWAIT);
        if (got <= 0) return got < 0 && would_block();
        size_t direct = least(got, ranges[0].iov_len);
        if (!advance(lane, index, direct, for_python)) return 0;
        for (size_t at = 0, taken; at < got - direct; at += taken) {
            memcpy(lane->at, ahead + at, taken = least(lane->needed, got - direct - at));
            if (!advance(lane, index, taken, for_python)) return 0;
        }
        if ((size_t)got < ranges[0].iov_len + ranges[1].iov_len) break;
        total += got;
    }
    return 1;
}
