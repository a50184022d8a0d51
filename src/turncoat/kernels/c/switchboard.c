/* A host's lines to its child processes: sends requests, and reads and checks the answers. See _switchboard.pyi. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <signal.h>

#include "switchboard_lines.h"

static int as_board(PyObject *capsule, Board **board) { return !!(*board = PyCapsule_GetPointer(capsule, "switchboard")); }

static int as_pointer(PyObject *number, void **pointer) { return (*pointer = PyLong_AsVoidPtr(number)) || !PyErr_Occurred(); }

static Line *line_at(Board *board, int index) {
    if (index >= 0 && index < board->count) return board->lines + index;
    PyErr_Format(PyExc_IndexError, "there is no line %d", index);
    return NULL;
}

/* The memory of an array, which stays where it is while the array lives. None gives null. */
static int find_memory(PyObject *array, int flags, void *pointer, void *end) {
    Py_buffer view;
    if (array == Py_None) return 1;
    if (PyObject_GetBuffer(array, &view, flags)) return 0;
    *(char **)pointer = view.buf, *(char **)end = (char *)view.buf + view.len;
    PyBuffer_Release(&view);
    return 1;
}

static void release(Call *call) {
    Py_XDECREF(call->arguments);
    free(call->answer);
    free(call);
}

static PyObject *board_start(PyObject *module, PyObject *arguments) {
    Board given = {.lock = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP, .period = 1, .most_awake = INT_MAX};
    Py_ssize_t key_bytes;
    int threads;
    if (!PyArg_ParseTuple(arguments, "y#iO&O&", &given.keys, &key_bytes, &threads, as_pointer, &given.open_signed, as_pointer,
                          &given.examine))
        return NULL;
    given.count = key_bytes / HASH_BYTES, given.epoll_count = Py_MAX(1, Py_MIN(threads / THREADS_AN_EPOLL, MOST_EPOLLS));
    Board *board = malloc(sizeof given + given.count * sizeof(Line));
    if (!board) return PyErr_NoMemory();
    *board = given, board->asked_end = &board->asked, board->due_end = &board->due, board->news_end = &board->news;
    board->keys = copy_of(given.keys, key_bytes);
    for (int i = 0; i < board->count; i++) board->lines[i] = (Line){PTHREAD_MUTEX_INITIALIZER, .socket = -1, .timer = -1};
    if ((board->work_bell = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0 ||
        (board->now_bell = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) < 0 ||
        (board->soon_bell = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) < 0 ||
        (board->pace_bell = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) < 0 || open_epolls(board))
        return PyErr_SetFromErrno(PyExc_OSError);
    sigset_t all, before; /* signals are for the threads of Python */
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = 0;
    for (pthread_t thread; threads-- > 0 && !(error = pthread_create(&thread, NULL, serve, board));)
        pthread_setname_np(thread, "switchboard"), pthread_detach(thread);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if ((errno = error)) return PyErr_SetFromErrno(PyExc_OSError);
    return Py_BuildValue("N(ii)", PyCapsule_New(board, "switchboard", NULL), board->now_bell, board->soon_bell);
}

static PyObject *board_attach(PyObject *module, PyObject *arguments) {
    Board *board;
    Line *line;
    int index, socket, was_owing = 0, error = 0;
    if (!PyArg_ParseTuple(arguments, "O&ii", as_board, &board, &index, &socket) || !(line = line_at(board, index))) return NULL;
    pthread_mutex_lock(&line->lock);
    disconnect(board, line);
    for (Call *call = line->calls; call; call = call->next) was_owing |= call->claim && call->state == SENT, call->state = UNSENT;
    line->socket = socket, line->events = EPOLLET | EPOLLIN | EPOLLOUT, line->muted_until = 0;
    line->allowed_junk = JUNK_PER_REQUEST;
    if (socket >= 0 && watch(board, EPOLL_CTL_ADD, socket, line->events, line)) error = errno;
    pthread_mutex_unlock(&line->lock);
    return (errno = error) ? PyErr_SetFromErrno(PyExc_OSError) : PyBool_FromLong(was_owing);
}

static PyObject *board_ask(PyObject *module, PyObject *arguments) {
    Board *board;
    Line *line;
    Call given = {.state = UNSENT, .check.norm = NAN};
    PyObject *token, *shape = Py_None, *source = Py_None, *copy = Py_None;
    if (!PyArg_ParseTuple(arguments, "O&OiKy#|iy#OOOy#", as_board, &board, &token, &given.line, &given.number, &given.frame,
                          &given.frame_bytes, &given.kind, &given.claim, &given.claim_bytes, &shape, &source, &copy,
                          &given.known, &given.known_bytes) ||
        !(line = line_at(board, given.line)))
        return NULL;
    if (given.claim && (given.claim_bytes < HASH_BYTES || given.claim_bytes > MAX_CLAIM_BYTES || (unsigned)given.kind >= KINDS))
        return PyErr_Format(PyExc_ValueError, "not a claim");
    Check *check = &given.check;
    End shape_end = NULL;
    if (!find_memory(shape, PyBUF_SIMPLE, &check->shape, &shape_end) ||
        !find_memory(source, PyBUF_SIMPLE, &check->source, &check->source_end) ||
        !find_memory(copy, PyBUF_WRITABLE, &check->copy, &check->copy_end))
        return NULL;
    if (check->source && !(check->shape && check->shape + 1 == shape_end && check_fits(check)))
        return PyErr_Format(PyExc_ValueError, "an input's bytes, or those for its copy, are not what its shape needs");
    given.arguments = Py_NewRef(arguments);
    pthread_mutex_lock(&line->lock);
    Call **end = &line->calls;
    while (*end) end = &(*end)->next;
    *end = copy_of(&given, sizeof given);
    pthread_mutex_lock(&board->lock);
    if (given.claim) board->open[given.kind]++, line->goes_first |= given.kind == AUDIT;
    if (!line->is_due) line->is_due = 1, line->next_due = NULL, *board->asked_end = line, board->asked_end = &line->next_due;
    pthread_mutex_unlock(&board->lock);
    pthread_mutex_unlock(&line->lock);
    Py_RETURN_NONE;
}

static PyObject *board_flush(PyObject *module, PyObject *capsule) {
    Board *board;
    if (!as_board(capsule, &board)) return NULL;
    if (!board->asked) Py_RETURN_NONE;
    pthread_mutex_lock(&board->lock);
    *board->due_end = board->asked, board->due_end = board->asked_end;
    board->asked = NULL, board->asked_end = &board->asked;
    sort_due(board);
    pthread_mutex_unlock(&board->lock);
    Py_BEGIN_ALLOW_THREADS /* the thread that it wakes may take this core */
    eventfd_write(board->work_bell, 1);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *board_slow_floods(PyObject *module, PyObject *arguments) {
    Board *board;
    double frame_s;
    if (!PyArg_ParseTuple(arguments, "O&d", as_board, &board, &frame_s)) return NULL;
    board->flood_frame_ns = 1e9 * frame_s;
    Py_RETURN_NONE;
}

static PyObject *board_pace(PyObject *module, PyObject *arguments) {
    Board *board;
    int most_awake;
    if (!PyArg_ParseTuple(arguments, "O&i", as_board, &board, &most_awake)) return NULL;
    pthread_mutex_lock(&board->lock);
    board->most_awake = Py_MAX(1, most_awake);
    pthread_mutex_unlock(&board->lock);
    Py_RETURN_NONE;
}

static PyObject *board_is_queued(PyObject *module, PyObject *arguments) {
    Board *board;
    Line *line;
    int index;
    if (!PyArg_ParseTuple(arguments, "O&i", as_board, &board, &index) || !(line = line_at(board, index))) return NULL;
    pthread_mutex_lock(&line->lock);
    pthread_mutex_lock(&board->lock);
    int is_queued = line->is_due && line->socket >= 0 && line->calls && line->calls->state == UNSENT;
    pthread_mutex_unlock(&board->lock);
    pthread_mutex_unlock(&line->lock);
    return PyBool_FromLong(is_queued);
}

static PyObject *find_call(PyObject *arguments, int withdraws) {
    Board *board;
    Line *line;
    int index;
    unsigned long long number;
    if (!PyArg_ParseTuple(arguments, "O&iK", as_board, &board, &index, &number) || !(line = line_at(board, index))) return NULL;
    pthread_mutex_lock(&line->lock);
    Call **place = place_of(line, number), *call = *place;
    int state = call ? call->state : ANSWERED;
    if (call && withdraws) *place = call->next;
    pthread_mutex_unlock(&line->lock);
    if (call && withdraws) {
        pthread_mutex_lock(&board->lock);
        if (call->claim) board->open[call->kind]--;
        pthread_mutex_unlock(&board->lock);
        release(call);
    }
    return PyLong_FromLong(state);
}

static PyObject *board_state(PyObject *module, PyObject *arguments) { return find_call(arguments, 0); }

static PyObject *board_withdraw(PyObject *module, PyObject *arguments) { return find_call(arguments, 1); }

static PyObject *as_news(const Call *call, PyObject *answer_type) {
    const Answer *said = call->answer;
    PyObject *token = call->arguments ? Py_NewRef(PyTuple_GET_ITEM(call->arguments, 1)) : PyLong_FromLong(call->state);
    PyObject *answer = !said ? Py_NewRef(Py_None)
                             : PyObject_CallFunction(answer_type, "Ky#y#dNNNd", said->number, said->result, (Py_ssize_t)HASH_BYTES,
                                                     said->signature, (Py_ssize_t)SIGNATURE_BYTES, said->loss,
                                                     PyBool_FromLong(said->is_finite),
                                                     PyUnicode_DecodeUTF8(said->error, said->error_bytes, "replace"),
                                                     PyBool_FromLong(call->is_authentic), call->check.norm);
    return Py_BuildValue("iNN", call->line, token, answer);
}

static PyObject *board_collect(PyObject *module, PyObject *arguments) {
    Board *board;
    PyObject *answer_type;
    int bell;
    if (!PyArg_ParseTuple(arguments, "O&iO", as_board, &board, &bell, &answer_type)) return NULL;
    eventfd_read(bell, &(eventfd_t){0});
    pthread_mutex_lock(&board->lock);
    Call *calls = board->news;
    board->news = NULL, board->news_end = &board->news;
    memset(board->ended, 0, sizeof board->ended);
    pthread_mutex_unlock(&board->lock);
    PyObject *all = PyList_New(0);
    for (Call *call; (call = calls); calls = call->next, release(call)) {
        PyObject *news = all ? as_news(call, answer_type) : NULL;
        if (!news || PyList_Append(all, news)) Py_CLEAR(all);
        Py_XDECREF(news);
    }
    return all;
}

static PyObject *address_of(PyObject *module, PyObject *array) {
    void *address = NULL, *end;
    return find_memory(array, PyBUF_SIMPLE, &address, &end) ? PyLong_FromVoidPtr(address) : NULL;
}

static PyObject *pack_answer(PyObject *module, PyObject *arguments) {
    unsigned long long number;
    const char *result, *signature, *error;
    Py_ssize_t result_bytes, signature_bytes, error_bytes;
    double loss;
    int is_finite;
    if (!PyArg_ParseTuple(arguments, "Ky#y#dpy#", &number, &result, &result_bytes, &signature, &signature_bytes, &loss,
                          &is_finite, &error, &error_bytes))
        return NULL;
    if (sizeof(Answer) + error_bytes > MAX_ANSWER_BYTES) return PyErr_Format(PyExc_ValueError, "an answer's error is too long");
    Answer head = {number, .loss = loss, .is_finite = is_finite, .error_bytes = error_bytes};
    memcpy(head.result, result, Py_MIN(result_bytes, HASH_BYTES));
    memcpy(head.signature, signature, Py_MIN(signature_bytes, SIGNATURE_BYTES));
    char frame[MAX_ANSWER_BYTES];
    memcpy(mempcpy(frame, &head, sizeof head), error, error_bytes);
    return PyBytes_FromStringAndSize(frame, sizeof head + error_bytes);
}

static PyMethodDef functions[] = {
    {"start", board_start, METH_VARARGS},
    {"attach", board_attach, METH_VARARGS},
    {"ask", board_ask, METH_VARARGS},
    {"flush", board_flush, METH_O},
    {"slow_floods", board_slow_floods, METH_VARARGS},
    {"pace", board_pace, METH_VARARGS},
    {"is_queued", board_is_queued, METH_VARARGS},
    {"state", board_state, METH_VARARGS},
    {"withdraw", board_withdraw, METH_VARARGS},
    {"collect", board_collect, METH_VARARGS},
    {"address_of", address_of, METH_O},
    {"pack_answer", pack_answer, METH_VARARGS},
    {NULL},
};

PyMODINIT_FUNC PyInit__switchboard(void) {
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_switchboard", NULL, -1, functions};
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, UNSENT) || PyModule_AddIntMacro(module, SENT) ||
                   PyModule_AddIntMacro(module, ANSWERED) || PyModule_AddIntMacro(module, UNASKED) ||
                   PyModule_AddIntMacro(module, FLOODS) || PyModule_AddIntMacro(module, CLOSED) ||
                   PyModule_AddIntMacro(module, MAX_ANSWER_BYTES) || PyModule_AddIntMacro(module, JUNK_PER_REQUEST)))
        Py_CLEAR(module);
    return module;
}
