/* A lane's bytes on its two sockets, which never block.
 *
 * Linux waits 200 ms to repeat a lone last packet, or a repeat that was lost too. So when the socket in use
 * has gone without an acknowledgement for a while, its twin takes over from the first byte that lacks one.
 * Each stretch of bytes says where it lies in the lane, and the receiver takes whichever copy comes first.
 * journal/packet-loss.md has the figures.
 */
#pragma once

#include <errno.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "lanes_frames.h"
#include "lanes_link.h"

#define STUCK_US 50000      /* without an acknowledgement, after which a lane no longer keeps the link busy */
#define LINK_BYTES_A_US 100 /* at which a lane expects the bytes ahead of its own to leave */
#define CHEAP_BYTES 4096    /* to repeat. More are a debt, which holds repeats to a share of a slow link */
#define DOUBLING_DEBT_BYTES (1 << 17)
#define BYTES_A_REPAID_BYTE 32
#define MAX_DOUBLINGS 12

typedef struct {
    uint64_t offset;
    uint32_t bytes, check;
} Stretch;

typedef struct {
    int socket;
    uint32_t events;
    Stretch stretch;
    size_t prefix_left; /* of `stretch` itself, to be written or read */
    uint64_t at, end;   /* in the lane: the next byte on this socket, and the end of its stretch */
} Twin;

typedef struct {
    int is_open, is_incoming, is_background;
    Frames frames;
    Twin twins[2];

    int in_use, is_held; /* which twin; whether it is in the background while the link is busy */
    uint64_t acknowledged;
    int64_t counted;     /* in `step_bytes_under_way` */
    int64_t moved_at_us; /* since when it has awaited the next acknowledgement */
    int tries;           /* since then */
    int64_t tried_at_us, debt;
} Lane;

static int would_block(void) { return errno == EAGAIN || errno == EINTR; }

/* The frames' tags protect the bytes. This only keeps a damaged offset from being awaited for ever. */
static uint32_t check_of(const Lane *lane, const Stretch *stretch) {
    Value digest = keyed_digest(&lane->frames, stretch, offsetof(Stretch, check));
    return *(uint32_t *)&digest;
}

/* Sending */

static int64_t unacknowledged(const Lane *lane) {
    return most(lane->twins[0].at, lane->twins[1].at) - lane->acknowledged;
}

static void count_as_under_way(Lane *lane, int64_t bytes) {
    if (!lane->is_background) step_bytes_under_way += bytes - lane->counted;
    lane->counted = bytes;
}

static int is_in_stretch(const Twin *twin) { return twin->prefix_left || twin->at < twin->end; }

static int has_unwritten(const Lane *lane, const Twin *twin) {
    int has_more = lane->frames.unsent.first || most(twin->at, lane->acknowledged) < lane->frames.position;
    return is_in_stretch(twin) || (twin == &lane->twins[lane->in_use] && has_more);
}

/* It is empty if the twin has had all bytes. Its acknowledgement then shows the kernel which were lost. */
static void begin_stretch(Lane *lane, Twin *twin) {
    twin->at = most(twin->at, lane->acknowledged);
    Batch *batch = batch_at(&lane->frames, twin->at);
    twin->end = batch ? batch->end : twin->at;
    twin->stretch = (Stretch){twin->at, twin->end - twin->at};
    twin->stretch.check = check_of(lane, &twin->stretch);
    twin->prefix_left = sizeof(Stretch);
}

/* One turn. False if the connection has broken. */
static int write_some(Lane *lane, Twin *twin) {
    if ((lane->is_held = lane->is_background && is_background_held())) return 1;
    if (!unacknowledged(lane)) lane->moved_at_us = now_us();
    if (!is_in_stretch(twin)) begin_stretch(lane, twin);
    struct iovec ranges[1 + MAX_RANGES];
    ranges[0] = (struct iovec){(uint8_t *)(&twin->stretch + 1) - twin->prefix_left, twin->prefix_left};
    struct msghdr message = {.msg_iov = ranges, .msg_iovlen = 1};
    if (twin->at < twin->end) message.msg_iovlen += ranges_from(&lane->frames, twin->at, ranges + 1);
    ssize_t sent = sendmsg(twin->socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) return would_block();
    size_t of_prefix = least(sent, twin->prefix_left);
    twin->prefix_left -= of_prefix, twin->at += sent - of_prefix;
    lane->debt -= least(lane->debt, sent / BYTES_A_REPAID_BYTE);
    (lane->is_background ? on_background_wrote : on_step_wrote)(sent);
    count_as_under_way(lane, unacknowledged(lane));
    return 1;
}

static void look_at_acknowledgements(Lane *lane, int64_t now, Queue *for_python) {
    uint64_t needed = UINT64_MAX;
    for (Twin *twin = lane->twins; twin < lane->twins + 2; twin++) {
        int held; /* with the prefixes, so the estimate is on the safe side */
        if (twin->at < twin->end) needed = least(needed, twin->at);
        if (twin->at <= lane->acknowledged || ioctl(twin->socket, SIOCOUTQ, &held)) continue;
        if (twin->at <= lane->acknowledged + held) continue;
        lane->acknowledged = twin->at - held, lane->moved_at_us = now, lane->tries = 0;
        lane->in_use = twin - lane->twins; /* the one that is ahead, which may only have been slow */
    }
    drop_batches(&lane->frames, least(needed, lane->acknowledged), for_python);
    count_as_under_way(lane, now - lane->moved_at_us < STUCK_US ? unacknowledged(lane) : 0);
}

/* Whether to write on the twin that is then in use. Before many bytes are repeated, an empty stretch is tried. */
static int tries_again(Lane *lane, int64_t now, int64_t patience_us) {
    int64_t bytes = unacknowledged(lane), is_dear = bytes > CHEAP_BYTES, changes_twin = !is_dear || lane->tries;
    int64_t wait_us = patience_us + changes_twin * most(bytes, step_bytes_under_way) / LINK_BYTES_A_US;
    int64_t doublings = 2 * lane->tries + (is_dear && changes_twin ? lane->debt / DOUBLING_DEBT_BYTES : 0);
    if (!bytes || doublings > MAX_DOUBLINGS) return 0;
    if (now - (lane->tries ? lane->tried_at_us : lane->moved_at_us) < wait_us << doublings) return 0;
    if (is_dear && lane->tries == 1) lane->debt += bytes;
    lane->in_use ^= changes_twin, lane->tries++, lane->tried_at_us = now;
    return 1;
}

/* Receiving */

/* Whether the bytes before its own have yet to be read from the other twin. */
static int is_early(const Lane *lane, const Twin *twin) {
    return twin->at < twin->end && twin->at > lane->frames.position;
}

static int may_read(const Lane *lane, const Twin *twin) { return lane->frames.stage != PAUSED && !is_early(lane, twin); }

/* One turn. Small frames come several to a call. A large lane reads no further than it has a place for. */
static int read_some(Lane *lane, Twin *twin, Queue *for_python) {
    Frames *frames = &lane->frames;
    uint8_t ahead[HASHED_BYTES];
    for (size_t total = 0; total < TURN_BYTES && may_read(lane, twin);) {
        size_t left = twin->end - twin->at, known = left ? least(left, frames->position - twin->at) : 0;
        size_t direct = known ? 0 : least(left, frames->needed);
        size_t copied = least(sizeof ahead, known ? known : frames->is_large ? 0 : left - direct);
        size_t prefix = direct + copied == left ? twin->prefix_left : 0, asked = direct + copied + prefix;
        struct iovec ranges[] = {{frames->at, direct}, {ahead, copied}, {(uint8_t *)(&twin->stretch + 1) - prefix, prefix}};
        ssize_t got = recvmsg(twin->socket, &(struct msghdr){.msg_iov = ranges, .msg_iovlen = 3}, MSG_DONTWAIT);
        if (got <= 0) return got < 0 && would_block();
        direct = least(direct, got), copied = least(copied, got - direct);
        twin->at += direct + copied, twin->prefix_left -= got - direct - copied;
        if (direct && !advance(frames, direct, for_python)) return 0;
        if (!known && !take_in(frames, ahead, copied, for_python)) return 0;
        if (!twin->prefix_left) {
            if (twin->stretch.check != check_of(lane, &twin->stretch)) return 0;
            twin->at = twin->stretch.offset, twin->end = twin->at + twin->stretch.bytes;
            twin->prefix_left = sizeof(Stretch);
        }
        if ((size_t)got < asked) break;
        total += got;
    }
    /* Linux may hold an acknowledgement back for 40 ms, which the sender would take for a loss. */
    if (twin->at == twin->end) setsockopt(twin->socket, IPPROTO_TCP, TCP_QUICKACK, &(int){1}, sizeof(int));
    return 1;
}
