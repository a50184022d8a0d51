/* A host's connections to the other hosts, served by a few threads that never need the GIL.
 *
 * Python queues what is to be sent without giving the GIL up, and one Python thread takes whatever has
 * arrived, a batch at a time. Written against Python's own API, because a call through cffi drops the GIL.
 * _lanes.pyi describes the functions.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#define SMALL_BYTES (3 << 17) /* such a frame costs less to copy than to ask Python for its place */

#include "isa.h"
#include "lanes_twins.h"

enum { MAIN, LARGE, BACKGROUND, INCOMING, LANES_PER_PEER = 2 * INCOMING }; /* parts of a lane's index */
#define MAIN_THREADS 2 /* one for each direction, so that nothing small waits for what is large */
#define MAX_PEERS (INT_MAX / (2 * LANES_PER_PEER)) /* so that an int can number their sockets */
#define MAX_EVENTS 64
#define LOOK_US 2000 /* between looks at the lanes whose bytes are unacknowledged or held */
#define CALM_LOOK_US 15000 /* likewise, while neither a repeat nor the background waits for the next */
#define BELL UINT32_MAX

typedef struct {
    pthread_mutex_t lock;
    Queue items;
    int bell; /* an eventfd */
} Mailbox;

typedef struct {
    struct Lanes *lanes;
    Mailbox mailbox;
    int epoll;
    int64_t look_at_us; /* or 0 */
} Thread;

typedef struct Lanes {
    Mailbox for_python;
    int lane_count, large_threads;
    uint64_t connections;
    _Atomic int patience_us;
    Lane *each;
    Thread *threads;
} Lanes;

static Queue take_all(Mailbox *mailbox) {
    pthread_mutex_lock(&mailbox->lock);
    Queue items = mailbox->items;
    mailbox->items.first = NULL;
    pthread_mutex_unlock(&mailbox->lock);
    return items;
}

static Thread *thread_of(Lanes *lanes, int index) {
    int turn = index / INCOMING;
    return &lanes->threads[index % INCOMING == MAIN ? turn % MAIN_THREADS : MAIN_THREADS + turn % lanes->large_threads];
}

static void post(Lanes *lanes, Item *item) {
    Mailbox *mailbox = &thread_of(lanes, item->lane)->mailbox;
    pthread_mutex_lock(&mailbox->lock);
    int is_first = !mailbox->items.first;
    push(&mailbox->items, item);
    pthread_mutex_unlock(&mailbox->lock);
    if (is_first) eventfd_write(mailbox->bell, 1);
}

/* The lanes' threads */

/* Buffers that are merely spent wake nobody. They are released with the next frame, a ping at the latest. */
static void tell_python(Lanes *lanes, Queue *items) {
    Mailbox *mailbox = &lanes->for_python;
    int has_news = 0;
    if (!items->first) return;
    pthread_mutex_lock(&mailbox->lock);
    for (Item *item; (item = pop(items));) has_news |= item->kind != SPENT, push(&mailbox->items, item);
    pthread_mutex_unlock(&mailbox->lock);
    if (has_news) eventfd_write(mailbox->bell, 1);
}

/* Nothing is ever sent back on a lane, so to its sender anything readable is its end. */
static void watch(Thread *thread, Lane *lane, int operation) {
    for (int which = 0; which < 2; which++) {
        Twin *twin = &lane->twins[which];
        uint32_t events = lane->is_incoming ? EPOLLIN * may_read(lane, twin)
                                            : EPOLLIN | EPOLLOUT * (has_unwritten(lane, twin) && !lane->is_held);
        struct epoll_event event = {events, {.u32 = 2 * lane->frames.lane + which}};
        if (operation == EPOLL_CTL_MOD && events == twin->events) continue;
        if (epoll_ctl(thread->epoll, operation, twin->socket, &event)) abort();
        twin->events = events;
    }
}

static void close_lane(Thread *thread, Lane *lane, Queue *for_python) {
    if (!lane->is_open) return;
    watch(thread, lane, EPOLL_CTL_DEL); /* a child that is being started may hold the sockets too */
    for (Twin *twin = lane->twins; twin < lane->twins + 2; twin++) {
        setsockopt(twin->socket, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
        close(twin->socket);
    }
    for (Item *item; (item = pop(&lane->frames.unsent));) discard(item, for_python);
    drop_batches(&lane->frames, UINT64_MAX, for_python);
    if (lane->frames.item) discard(lane->frames.item, for_python);
    count_as_under_way(lane, 0);
    *lane = (Lane){0};
}

static void open_lane(Thread *thread, Lane *lane, const Item *order) {
    Frames *frames = &lane->frames;
    lane->is_open = 1, lane->is_incoming = order->lane % LANES_PER_PEER >= INCOMING;
    lane->is_background = order->lane % INCOMING == BACKGROUND;
    *frames = (Frames){order->lane, order->machine, order->lane % INCOMING != MAIN, order->connection};
    set_key(frames, order->key);
    expect(frames, AT_SIZES, &frames->sizes, sizeof(Sizes));
    for (int which = 0; which < 2; which++)
        lane->twins[which] = (Twin){order->sockets[which], .prefix_left = lane->is_incoming * sizeof(Stretch)};
    watch(thread, lane, EPOLL_CTL_ADD);
}

static void look_later(Thread *thread) {
    int64_t now = now_us();
    int is_calm = thread->lanes->patience_us > CALM_LOOK_US && now - background_held_at_us > CALM_LOOK_US;
    thread->look_at_us = least(thread->look_at_us ?: INT64_MAX, now + (is_calm ? CALM_LOOK_US : LOOK_US));
}

static void after_turn(Thread *thread, Lane *lane, int is_well, Queue *for_python) {
    if (is_well) {
        if (!lane->is_incoming) look_later(thread);
        watch(thread, lane, EPOLL_CTL_MOD);
        return;
    }
    if (!lane->is_incoming) {
        Item *item = new_item(BROKEN, 0);
        item->machine = lane->frames.machine, item->connection = lane->frames.connection;
        push(for_python, item);
    }
    close_lane(thread, lane, for_python);
}

static void take_turn(Thread *thread, Lane *lane, int which, uint32_t events, Queue *for_python) {
    Twin *twin = &lane->twins[which];
    if (!lane->is_open) return;
    int is_well = !lane->is_incoming     ? events == EPOLLOUT && (!has_unwritten(lane, twin) || write_some(lane, twin))
                  : may_read(lane, twin) ? read_some(lane, twin, for_python)
                                         : events == EPOLLIN;
    after_turn(thread, lane, is_well, for_python);
}

static void obey(Thread *thread, Queue orders, Queue *for_python) {
    for (Item *item; (item = pop(&orders));) {
        Lane *lane = &thread->lanes->each[item->lane];
        if (item->kind == ATTACH) {
            close_lane(thread, lane, for_python);
            if (item->sockets[0] >= 0) open_lane(thread, lane, item);
            free(item);
        } else if (!lane->is_open || (item->kind == RESUME && item->connection != lane->frames.connection)) {
            discard(item, for_python);
        } else if (item->kind == RESUME) {
            expect_payload(&lane->frames, item);
            watch(thread, lane, EPOLL_CTL_MOD);
        } else {
            push(&lane->frames.unsent, item);
            int goes_on = orders.first && orders.first->kind == SEND && orders.first->lane == item->lane;
            if (!goes_on && !(lane->twins[lane->in_use].events & EPOLLOUT))
                take_turn(thread, lane, lane->in_use, EPOLLOUT, for_python);
        }
    }
}

static void look_around(Thread *thread, Queue *for_python) {
    Lanes *lanes = thread->lanes;
    int64_t now = now_us();
    thread->look_at_us = 0;
    for (int index = 0; index < lanes->lane_count; index++) {
        Lane *lane = &lanes->each[index];
        if (thread_of(lanes, index) != thread || !(lane->frames.oldest || lane->is_held)) continue;
        look_at_acknowledgements(lane, now, for_python);
        if (tries_again(lane, now, lanes->patience_us) || lane->is_held)
            after_turn(thread, lane, write_some(lane, &lane->twins[lane->in_use]), for_python);
        if (lane->frames.oldest) look_later(thread);
    }
}

static int ms_until(int64_t time_us) {
    int64_t left_us = time_us - now_us();
    return left_us > 0 ? (left_us + 999) / 1000 : 0;
}

static void *serve(void *argument) {
    Thread *thread = argument;
    struct epoll_event events[MAX_EVENTS];
    pthread_setname_np(pthread_self(), "lanes");
    for (;;) {
        Queue for_python = {0};
        int timeout_ms = thread->look_at_us ? ms_until(thread->look_at_us) : -1;
        int count = epoll_wait(thread->epoll, events, MAX_EVENTS, timeout_ms), is_rung = 0;
        for (int i = 0; i < count; i++) {
            uint32_t twin = events[i].data.u32;
            if (twin == BELL)
                is_rung = 1;
            else
                take_turn(thread, &thread->lanes->each[twin / 2], twin % 2, events[i].events, &for_python);
        }
        if (is_rung) { /* last, since the events above are those of the sockets before these orders */
            eventfd_read(thread->mailbox.bell, &(eventfd_t){0});
            obey(thread, take_all(&thread->mailbox), &for_python);
        }
        if (thread->look_at_us && !ms_until(thread->look_at_us)) look_around(thread, &for_python);
        tell_python(thread->lanes, &for_python);
    }
    return NULL;
}

/* Python's side */

static int open_mailbox(Mailbox *mailbox) {
    pthread_mutex_init(&mailbox->lock, NULL);
    return (mailbox->bell = eventfd(0, EFD_CLOEXEC)) >= 0;
}

static int start_thread(Lanes *lanes, Thread *thread) {
    struct epoll_event event = {EPOLLIN, {.u32 = BELL}};
    sigset_t all, before;
    pthread_t id;
    thread->lanes = lanes;
    if (!open_mailbox(&thread->mailbox) || (thread->epoll = epoll_create1(EPOLL_CLOEXEC)) < 0) return 0;
    if (epoll_ctl(thread->epoll, EPOLL_CTL_ADD, thread->mailbox.bell, &event)) return 0;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&id, NULL, serve, thread);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return !(errno = error);
}

static PyObject *lanes_start(PyObject *module, PyObject *arguments) {
    int peers, large_threads;
    if (!PyArg_ParseTuple(arguments, "ii", &peers, &large_threads)) return NULL;
    if (peers < 0 || peers > MAX_PEERS || large_threads < 1 || large_threads > MAX_PEERS)
        return PyErr_Format(PyExc_ValueError, "too few or too many peers or threads");
    Lanes *lanes = calloc(1, sizeof(Lanes));
    if (!lanes || !(lanes->each = calloc(peers * LANES_PER_PEER + 1, sizeof(Lane))) ||
        !(lanes->threads = calloc(MAIN_THREADS + large_threads, sizeof(Thread))))
        return PyErr_NoMemory();
    lanes->lane_count = peers * LANES_PER_PEER, lanes->large_threads = large_threads;
    int is_started = open_mailbox(&lanes->for_python);
    for (int i = 0; is_started && peers && i < MAIN_THREADS + large_threads; i++)
        is_started = start_thread(lanes, &lanes->threads[i]);
    return is_started ? PyCapsule_New(lanes, "lanes", NULL) : PyErr_SetFromErrno(PyExc_OSError);
}

static Lanes *lanes_with(PyObject *capsule, int lane) {
    Lanes *lanes = PyCapsule_GetPointer(capsule, "lanes");
    if (!lanes || (lane >= 0 && lane < lanes->lane_count)) return lanes;
    PyErr_Format(PyExc_ValueError, "there is no lane %d", lane);
    return NULL;
}

static PyObject *lanes_attach(PyObject *module, PyObject *arguments) {
    PyObject *capsule;
    Lanes *lanes;
    int lane, machine = 0, socket = -1, twin = -1;
    const char *key = "";
    Py_ssize_t key_bytes = 0;
    if (!PyArg_ParseTuple(arguments, "Oi|i(ii)y#", &capsule, &lane, &machine, &socket, &twin, &key, &key_bytes))
        return NULL;
    if (!(lanes = lanes_with(capsule, lane))) return NULL;
    if (socket >= 0 && (twin < 0 || key_bytes != sizeof(Value)))
        return PyErr_Format(PyExc_ValueError, "a lane has two sockets and a key of 32 bytes");
    Item *item = new_item(ATTACH, 0);
    item->lane = lane, item->machine = machine, item->connection = ++lanes->connections;
    item->sockets[0] = socket, item->sockets[1] = twin;
    memcpy(&item->key, key, least(key_bytes, sizeof(Value)));
    post(lanes, item);
    return PyLong_FromUnsignedLongLong(lanes->connections);
}

static PyObject *lanes_set_patience(PyObject *module, PyObject *arguments) {
    PyObject *capsule;
    Lanes *lanes;
    int patience_us;
    if (!PyArg_ParseTuple(arguments, "Oi", &capsule, &patience_us)) return NULL;
    if (!(lanes = PyCapsule_GetPointer(capsule, "lanes"))) return NULL;
    lanes->patience_us = patience_us;
    Py_RETURN_NONE;
}

static void release(Item *item) {
    for (Py_ssize_t i = 0; i < item->count; i++) PyBuffer_Release(&item->views[i]);
    Py_XDECREF(item->target);
    free(item->views);
    free(item);
}

static int hold(Item *item, PyObject **buffers, Py_ssize_t count, int flags) {
    if (count && !(item->views = malloc(count * sizeof(Py_buffer)))) return PyErr_NoMemory(), 0;
    for (; item->count < count; item->count++)
        if (PyObject_GetBuffer(buffers[item->count], &item->views[item->count], flags)) return 0;
    return 1;
}

static PyObject *lanes_send(PyObject *module, PyObject *arguments) {
    PyObject *capsule, *parts;
    Lanes *lanes;
    int lane, is_bulk;
    const char *header;
    Py_ssize_t header_bytes;
    if (!PyArg_ParseTuple(arguments, "Oipy#O", &capsule, &lane, &is_bulk, &header, &header_bytes, &parts)) return NULL;
    if (!(lanes = lanes_with(capsule, lane)) || !(parts = PySequence_Fast(parts, "parts come in a sequence")))
        return NULL;
    Item *item = new_item(SEND, header_bytes + TAG_BYTES);
    int is_held = hold(item, PySequence_Fast_ITEMS(parts), PySequence_Fast_GET_SIZE(parts), PyBUF_SIMPLE);
    Py_DECREF(parts);
    size_t bytes = 0;
    for (Py_ssize_t i = 0; i < item->count; i++) bytes += item->views[i].len;
    if (is_held && ((size_t)header_bytes > MAX_HEADER_BYTES || bytes > MAX_PAYLOAD_BYTES))
        PyErr_Format(PyExc_ValueError, "a frame of %zd + %zu bytes is over the limit", header_bytes, bytes);
    if (PyErr_Occurred()) return release(item), NULL;
    item->lane = lane + (lane % INCOMING == MAIN && is_bulk && header_bytes + bytes > SMALL_BYTES ? LARGE : 0);
    item->sizes = (Sizes){header_bytes, bytes, is_bulk};
    memcpy(item->bytes, header, header_bytes);
    post(lanes, item);
    return PyLong_FromSize_t(header_bytes + bytes);
}

static PyObject *lanes_await_link(PyObject *module, PyObject *arguments) {
    Py_ssize_t bytes;
    if (!PyArg_ParseTuple(arguments, "n", &bytes)) return NULL;
    on_background_wrote(bytes);
    if (is_background_held()) {
        Py_BEGIN_ALLOW_THREADS
        while (is_background_held()) usleep(LOOK_US);
        Py_END_ALLOW_THREADS
    }
    Py_RETURN_NONE;
}

static int succeeds(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

static int find_place(Item *item, PyObject *receiver) {
    Py_ssize_t header_bytes = item->sizes.header, bytes = item->sizes.payload;
    item->target = PyObject_CallMethod(receiver, "allocate", "iy#n", item->machine, item->bytes, header_bytes, bytes);
    if (!item->target || !hold(item, &item->target, 1, PyBUF_WRITABLE)) return 0;
    if (item->views->len < bytes) PyErr_Format(PyExc_ValueError, "no room for a payload of %zd bytes", bytes);
    return !PyErr_Occurred();
}

static int deliver(Item *item, PyObject *receiver) {
    Py_ssize_t header_bytes = item->sizes.header;
    if (!item->sizes.is_bulk)
        return succeeds(PyObject_CallMethod(receiver, "on_control", "iy#", item->machine, item->bytes, header_bytes));
    if (!item->sizes.payload) {
        if (!(item->target = PyBytes_FromString(""))) return 0;
    } else if (!item->target) {
        if (!find_place(item, receiver)) return 0;
        memcpy(item->views->buf, own_payload(item), item->sizes.payload);
    }
    return succeeds(
        PyObject_CallMethod(receiver, "on_bulk", "iy#O", item->machine, item->bytes, header_bytes, item->target));
}

static PyObject *lanes_deliver(PyObject *module, PyObject *arguments) {
    PyObject *capsule, *receiver, *on_broken;
    Lanes *lanes;
    if (!PyArg_ParseTuple(arguments, "OOO", &capsule, &receiver, &on_broken)) return NULL;
    if (!(lanes = PyCapsule_GetPointer(capsule, "lanes"))) return NULL;
    Py_BEGIN_ALLOW_THREADS
    eventfd_read(lanes->for_python.bell, &(eventfd_t){0});
    Py_END_ALLOW_THREADS
    Queue items = take_all(&lanes->for_python); /* with all that came while this thread waited for the GIL */
    int is_well = 1;
    for (Item *item; (item = pop(&items));) {
        if (is_well && item->kind == WANTED && (is_well = find_place(item, receiver))) {
            item->kind = RESUME;
            post(lanes, item);
            continue;
        }
        if (is_well && item->kind == ARRIVED) is_well = deliver(item, receiver);
        if (is_well && item->kind == BROKEN)
            is_well = succeeds(PyObject_CallFunction(on_broken, "iK", item->machine, item->connection));
        release(item);
    }
    return is_well ? Py_NewRef(Py_None) : NULL;
}

static PyObject *lanes_tag(PyObject *module, PyObject *arguments) {
    const char *key, *data;
    Py_ssize_t key_bytes, bytes;
    int before = isa_limit;
    if (!PyArg_ParseTuple(arguments, "y#y#i", &key, &key_bytes, &data, &bytes, &isa_limit)) return NULL;
    Frames frames = {0};
    memcpy(&frames.key, key, least(key_bytes, sizeof(Value)));
    set_key(&frames, frames.key);
    absorb(&frames, (const uint8_t *)data, bytes);
    isa_limit = before;
    return PyBytes_FromStringAndSize((const char *)&frames.chain, TAG_BYTES);
}

static PyMethodDef functions[] = {
    {"start", lanes_start, METH_VARARGS},
    {"attach", lanes_attach, METH_VARARGS},
    {"set_patience", lanes_set_patience, METH_VARARGS},
    {"send", lanes_send, METH_VARARGS},
    {"await_link", lanes_await_link, METH_VARARGS},
    {"deliver", lanes_deliver, METH_VARARGS},
    {"tag", lanes_tag, METH_VARARGS},
    {NULL},
};

PyMODINIT_FUNC PyInit__lanes(void) {
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_lanes", NULL, -1, functions};
    _Static_assert(offsetof(Item, bytes) == offsetof(Item, sizes) + sizeof(Sizes), "they are hashed as one");
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, MAIN) || PyModule_AddIntMacro(module, LARGE) ||
                   PyModule_AddIntMacro(module, BACKGROUND) || PyModule_AddIntMacro(module, INCOMING) ||
                   PyModule_AddIntMacro(module, LANES_PER_PEER) || PyModule_AddIntMacro(module, SMALL_BYTES)))
        Py_CLEAR(module);
    return module;
}
