/* The threads of switchboard.c. They never take the GIL, and touch no Python object.
 *
 * A few share each epoll, since all of them would spin on its mutex. Whichever is woken for an answer also
 * checks it, so an answer costs one wake-up.
 * Only a few processes for each core are woken at a time: among hundreds, the host's own threads would starve.
 * A line's lock is taken before the board's, and neither is held during a check.
 */

#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include "bounds.h"
#include "examine.h"
#include "sums.h"
#include "examine_bounds.h"

#define HASH_BYTES 32
#define SIGNATURE_BYTES 64
#define MAX_CLAIM_BYTES 192
#define MAX_ANSWER_BYTES 4096
#define KINDS 3                /* of statement */
#define AUDIT 1                /* the kind whose lines go first, since a referee may have to follow */
#define LINES_ALONE 8          /* that a thread serves in a row before it calls for another */
#define GATHER_NS 4000000      /* the longest that an answer waits for others, before Python is told */
#define PACE_NS 6000000        /* after which a process that has not answered holds up no other */
#define THREADS_AN_EPOLL 6
#define MOST_EPOLLS 64
#define FRAMES_AT_ONCE 32      /* in one system call */
#define FRAMES_IN_A_TURN 512   /* which is more than a socket holds */
#define JUNK_PER_REQUEST 256   /* unasked frames that do not yet make a flood */
#define SAVED_REQUESTS 3       /* whose share of them can be saved up, beside that of the open ones */
#define JUNK_PAUSE_NS 1000000  /* so that junk is read in bulk */

/* A frame from a child process, which makes it with `pack_answer`. */
typedef struct __attribute__((packed)) {
    uint64_t number;
    uint8_t result[HASH_BYTES], signature[SIGNATURE_BYTES];
    double loss;
    uint8_t is_finite;
    uint16_t error_bytes;
    char error[];
} Answer;

enum { UNSENT, SENT, ANSWERED, UNASKED, FLOODS, CLOSED };

/* A request, or in one of the last three states a notice about a line. */
typedef struct Call {
    struct Call *next;
    int line, state, kind;
    uint64_t number;
    const char *frame, *claim, *known; /* without a claim, the answer is not checked */
    Py_ssize_t frame_bytes, claim_bytes, known_bytes;
    PyObject *arguments; /* of `ask`, which keep all this memory */
    Check check;
    int is_authentic;
    Answer *answer;
} Call;

typedef struct Line {
    pthread_mutex_t lock;
    int socket, timer; /* or -1 */
    uint32_t events;   /* for which the socket is polled */
    Call *calls;       /* unanswered, in the order of asking */
    int allowed_junk;
    int64_t muted_until;   /* 0 while frames are read as they come. After it, only if an answer is owed */
    struct Line *next_due; /* the rest is under the board's lock */
    int is_due;            /* or among the asked */
    int goes_first;
    uint64_t woken_in;     /* a period of the board's, or 0 if it has answered */
} Line;

typedef struct {
    int epolls[MOST_EPOLLS], epoll_count;
    _Atomic int threads;
    int work_bell, pace_bell, now_bell, soon_bell; /* the last two are for Python */
    _Atomic int64_t flood_frame_ns;
    const uint8_t *keys; /* one for each line */
    int (*open_signed)(uint8_t *, unsigned long long *, const uint8_t *, unsigned long long, const uint8_t *);
    Status (*examine)(Check *);

    pthread_mutex_t lock;
    Line *asked, **asked_end; /* lines with something to send, until the next flush */
    Line *due, **due_end;     /* and after it */
    Call *news, **news_end;
    int open[KINDS], ended[KINDS]; /* calls with a claim that are not yet among the news, and that are */
    uint64_t period;
    int64_t period_ends;
    int awake, most_awake; /* of the lines that were woken in this period */

    int count;
    Line lines[];
} Board;

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000ll + now.tv_nsec;
}

static void set_timer(int timer, int64_t at_ns) {
    struct itimerspec once = {.it_value = {at_ns / 1000000000, at_ns % 1000000000}};
    timerfd_settime(timer, TFD_TIMER_ABSTIME, &once, NULL);
}

static int watch(Board *board, int operation, int descriptor, uint32_t events, Line *line) {
    int epoll = board->epolls[(line - board->lines) % board->epoll_count];
    return epoll_ctl(epoll, operation, descriptor, &(struct epoll_event){events, {.ptr = line}});
}

/* Each ring wakes one thread, of whichever epoll has one that waits. */
static int open_epolls(Board *board) {
    struct epoll_event ring = {EPOLLIN | EPOLLET | EPOLLEXCLUSIVE};
    for (int *epoll = board->epolls; epoll < board->epolls + board->epoll_count; epoll++)
        if ((*epoll = epoll_create1(EPOLL_CLOEXEC)) < 0 || epoll_ctl(*epoll, EPOLL_CTL_ADD, board->work_bell, &ring) ||
            epoll_ctl(*epoll, EPOLL_CTL_ADD, board->pace_bell, &ring))
            return -1;
    return 0;
}

/* Python is woken once half of a kind's open calls have ended. So it wakes seldom, and the last finds it idle. */
static void announce(Board *board, Call *call) {
    pthread_mutex_lock(&board->lock);
    int is_first = !board->news, is_urgent = call->state != FLOODS;
    if (call->claim) is_urgent = ++board->ended[call->kind] >= --board->open[call->kind];
    call->next = NULL, *board->news_end = call, board->news_end = &call->next;
    pthread_mutex_unlock(&board->lock);
    if (is_urgent)
        eventfd_write(board->now_bell, 1);
    else if (is_first)
        set_timer(board->soon_bell, now_ns() + GATHER_NS);
}

static void *copy_of(const void *data, size_t bytes) {
    void *copy = malloc(bytes);
    if (!copy) abort(); /* the supervisor starts the host again */
    return memcpy(copy, data, bytes);
}

static void notify(Board *board, Line *line, int state, Answer *answer) {
    announce(board, copy_of(&(Call){.line = line - board->lines, .state = state, .answer = answer}, sizeof(Call)));
}

static Call **place_of(Line *line, uint64_t number) {
    Call **place = &line->calls;
    while (*place && (*place)->number != number) place = &(*place)->next;
    return place;
}

/* Whether it owes an answer without a claim, as to a roll call. Then its late errors are heard. */
static int is_called(const Line *line) {
    const Call *call = line->calls;
    while (call && call->claim) call = call->next;
    return call != NULL;
}

/* The only code that reads what a worker has sent. `bytes` is the frame's size before it was cut to its buffer. */
static Call *match(Board *board, Line *line, const Answer *answer, size_t bytes) {
    if (bytes < sizeof *answer || bytes > MAX_ANSWER_BYTES || bytes != sizeof *answer + answer->error_bytes) return NULL;
    Call **place = place_of(line, answer->number), *call = *place;
    if (call && call->state == SENT) {
        *place = call->next;
        call->next = NULL, call->state = ANSWERED, call->answer = copy_of(answer, bytes);
        return call;
    }
    if (answer->error_bytes && is_called(line)) notify(board, line, UNASKED, copy_of(answer, bytes));
    return NULL;
}

static void disconnect(Board *board, Line *line) {
    if (line->socket >= 0) watch(board, EPOLL_CTL_DEL, line->socket, 0, line);
    line->socket = -1;
}

/* Moves the calls that are answered to a list. Returns how many frames were junk, or -1 if the process has gone. */
static int read_frames(Board *board, Line *line, Call **answered) {
    uint8_t frames[FRAMES_AT_ONCE][MAX_ANSWER_BYTES];
    struct iovec buffers[FRAMES_AT_ONCE];
    struct mmsghdr headers[FRAMES_AT_ONCE];
    for (int i = 0; i < FRAMES_AT_ONCE; i++) {
        buffers[i] = (struct iovec){frames[i], MAX_ANSWER_BYTES};
        headers[i] = (struct mmsghdr){{.msg_iov = buffers + i, .msg_iovlen = 1}};
    }
    int junk = 0;
    for (int read = 0, count = FRAMES_AT_ONCE; count == FRAMES_AT_ONCE && read < FRAMES_IN_A_TURN; read += count) {
        count = recvmmsg(line->socket, headers, FRAMES_AT_ONCE, MSG_DONTWAIT | MSG_TRUNC, NULL);
        if (count < 0 && errno != EAGAIN) return -1;
        for (int i = 0; i < count; i++) {
            if ((*answered = match(board, line, (const Answer *)frames[i], headers[i].msg_len)))
                answered = &(*answered)->next;
            else
                junk++;
        }
        /* A closed socket reads as empty frames without end, but a worker can send those too. */
        if (count > 0 && !headers[count - 1].msg_len && poll(&(struct pollfd){line->socket, POLLRDHUP}, 1, 0) > 0)
            return -1;
    }
    return junk;
}

static void listen_to(Board *board, Line *line, Call **answered, int has_hung_up) {
    int junk = read_frames(board, line, answered);
    if (junk < 0 || has_hung_up) {
        disconnect(board, line);
        return notify(board, line, CLOSED, NULL);
    }
    line->muted_until = junk ? now_ns() + JUNK_PAUSE_NS : 0;
    if ((line->allowed_junk -= junk) >= 0) return;
    line->allowed_junk = 0;
    line->muted_until += junk * board->flood_frame_ns;
    notify(board, line, FLOODS, NULL);
}

/* Returns whether some are left over. If that is because the process has gone, listening will tell. */
static int send_frames(Line *line) {
    int most_junk = SAVED_REQUESTS * JUNK_PER_REQUEST;
    for (Call *call = line->calls; call; call = call->next) {
        most_junk += JUNK_PER_REQUEST;
        if (call->state == SENT) continue;
        if (send(line->socket, call->frame, call->frame_bytes, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return 1;
        call->state = SENT;
        line->allowed_junk = Py_MIN(line->allowed_junk + JUNK_PER_REQUEST, most_junk);
    }
    return 0;
}

static void come_back_to(Board *board, Line *line) {
    if (line->timer < 0) {
        line->timer = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
        if (watch(board, EPOLL_CTL_ADD, line->timer, EPOLLIN | EPOLLET, line)) abort();
    }
    set_timer(line->timer, line->muted_until);
}

/* The statement is the host's own claim, which ends with the result. So a signature can be about nothing else. */
static void check_answer(Board *board, Call *call) {
    const Answer *answer = call->answer;
    uint8_t message[SIGNATURE_BYTES + MAX_CLAIM_BYTES];
    size_t bytes = SIGNATURE_BYTES + call->claim_bytes;
    memcpy(message, answer->signature, SIGNATURE_BYTES);
    memcpy(message + SIGNATURE_BYTES, call->claim, call->claim_bytes);
    memcpy(message + bytes - HASH_BYTES, answer->result, HASH_BYTES);
    const uint8_t *key = board->keys + call->line * HASH_BYTES;
    call->is_authentic = !answer->error_bytes && board->open_signed(NULL, NULL, message, bytes, key) == 0;
    if (!call->is_authentic || !call->check.source) return;
    for (Py_ssize_t at = 0; at + HASH_BYTES <= call->known_bytes; at += HASH_BYTES)
        if (!memcmp(call->known + at, answer->result, HASH_BYTES)) return;
    if (board->examine(&call->check) || memcmp(call->check.digest, answer->result, HASH_BYTES)) call->check.norm = NAN;
}

/* Does all that can be done for a line now. `events` are those that woke the thread for it, if any. */
static void serve_line(Board *board, Line *line, uint32_t events) {
    Call *answered = NULL;
    pthread_mutex_lock(&line->lock);
    int has_hung_up = events & EPOLLHUP && poll(&(struct pollfd){line->socket}, 1, 0) > 0; /* or it is a new socket */
    int may_read = line->muted_until ? line->calls && now_ns() >= line->muted_until : events & EPOLLIN;
    if (line->socket >= 0 && (may_read || has_hung_up)) listen_to(board, line, &answered, has_hung_up);
    if (line->socket >= 0) {
        uint32_t wanted = EPOLLET | (send_frames(line) ? EPOLLOUT : 0) | (line->muted_until ? 0 : EPOLLIN);
        if (wanted != line->events) watch(board, EPOLL_CTL_MOD, line->socket, line->events = wanted, line);
        if (line->muted_until && line->calls) come_back_to(board, line);
    }
    int is_done = !line->calls || line->socket < 0 || line->muted_until;
    pthread_mutex_unlock(&line->lock);
    for (Call *call; (call = answered);) {
        answered = call->next;
        if (call->claim) check_answer(board, call);
        announce(board, call);
    }
    if (!is_done) return;
    pthread_mutex_lock(&board->lock);
    board->awake -= line->woken_in == board->period, line->woken_in = 0;
    pthread_mutex_unlock(&board->lock);
}

/* Moves the lines that go first to the front, and keeps the order of all others. */
static void sort_due(Board *board) {
    Line *first = NULL, **first_end = &first, **place = &board->due;
    for (Line *line; (line = *place);)
        if (line->goes_first)
            *place = line->next_due, *first_end = line, first_end = &line->next_due;
        else
            place = &line->next_due;
    board->due_end = board->due ? place : first_end;
    *first_end = board->due, board->due = first;
}

static Line *next_due(Board *board) {
    pthread_mutex_lock(&board->lock);
    if (board->due && now_ns() >= board->period_ends) {
        board->period++, board->awake = 0;
        set_timer(board->pace_bell, board->period_ends = now_ns() + PACE_NS);
    }
    Line *line = board->awake < board->most_awake ? board->due : NULL;
    if (line) {
        line->is_due = line->goes_first = 0, board->due = line->next_due;
        board->awake += line->woken_in != board->period, line->woken_in = board->period;
    }
    if (!board->due) board->due_end = &board->due;
    pthread_mutex_unlock(&board->lock);
    return line;
}

static void *serve(void *argument) {
    Board *board = argument;
    int epoll = board->epolls[board->threads++ % board->epoll_count];
    for (struct epoll_event event;;) {
        if (epoll_wait(epoll, &event, 1, -1) < 1) continue;
        if (event.data.ptr) serve_line(board, event.data.ptr, event.events);
        int served = 0;
        for (Line *line; (line = next_due(board)); serve_line(board, line, 0))
            if (++served % LINES_ALONE == 0) eventfd_write(board->work_bell, 1);
    }
    return NULL;
}
