/* The checksum of a frame. Written against Python's own API, so that a small one does not give the GIL up.
 * _checksum.pyi describes the functions.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdatomic.h>

#include "isa.h"

#include "checksum_of.h"

#define RUNS_AT_ONCE 256 /* of NH, for one thread. Up to so many keep the GIL */

static void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

typedef struct {
    const Py_buffer *views;
    int64_t bytes;
    _Atomic uint64_t sum;
} Work;

/* A run that spans several parts, or is the short last one, is put together first. */
static void add_runs(void *given, int64_t first, int64_t end) {
    Work *work = given;
    const Py_buffer *view = work->views;
    uint64_t sum = 0;
    for (int64_t run = first, offset = first * NH_BYTES; run < end; run++) {
        uint8_t joined[NH_BYTES];
        const uint8_t *data = joined;
        int64_t bytes = Py_MIN(NH_BYTES, work->bytes - run * NH_BYTES), whole = (bytes + NH_LINE - 1) / NH_LINE * NH_LINE;
        for (int64_t got = 0, taken; got < bytes; got += taken, offset += taken) {
            while (offset >= view->len) offset -= view++->len;
            if ((taken = Py_MIN(bytes - got, view->len - offset)) == NH_BYTES) data = (const uint8_t *)view->buf + offset;
            else memcpy(joined + got, (const uint8_t *)view->buf + offset, taken);
        }
        memset(joined + bytes, 0, whole - bytes);
        sum += checksum_of_runs(data, whole, run);
    }
    work->sum += sum;
}

static PyObject *checksum_of(PyObject *module, PyObject *given) {
    PyObject *parts = PySequence_Fast(given, "parts come in a sequence"), *result = NULL;
    if (!parts) return NULL;
    Py_ssize_t count = PySequence_Fast_GET_SIZE(parts), held = 0;
    Py_buffer *views = PyMem_New(Py_buffer, count + 1);
    Work work = {views};
    while (views && held < count && !PyObject_GetBuffer(PySequence_Fast_GET_ITEM(parts, held), views + held, PyBUF_SIMPLE))
        work.bytes += views[held++].len;
    if (!views) {
        PyErr_NoMemory();
    } else if (held == count) {
        int64_t runs = (work.bytes + NH_BYTES - 1) / NH_BYTES;
        if (runs <= RUNS_AT_ONCE || !spread) {
            add_runs(&work, 0, runs);
        } else {
            Py_BEGIN_ALLOW_THREADS
            spread(add_runs, &work, runs, RUNS_AT_ONCE);
            Py_END_ALLOW_THREADS
        }
        result = PyLong_FromUnsignedLongLong(work.sum + mixed(work.bytes));
    }
    while (held) PyBuffer_Release(views + --held);
    PyMem_Free(views);
    Py_DECREF(parts);
    return result;
}

static PyObject *use_threads(PyObject *module, PyObject *address) {
    spread = PyLong_AsVoidPtr(address);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {{"checksum_of", checksum_of, METH_O}, {"use_threads", use_threads, METH_O}, {NULL}};

PyMODINIT_FUNC PyInit__checksum(void) {
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_checksum", NULL, -1, functions};
    return PyModule_Create(&definition);
}
