/* What the middleware knows of a request under either standard, and the measurement that follows from it.
 *
 * - It is an error if its status is 408, 429 or from 500 on, or if it failed while its client was still there.
 * - It has failed if its app raised, or if the server cannot send its body as it is: not bytes, or not of its length.
 * - It is abandoned if its client left before it had the whole answer. After that the client may leave.
 */
#include "_visit.h"

#include <errno.h>
#include <math.h>
#include <pthread.h>
#include <time.h>

static PyObject *own_metrics;
#define OWN_METRICS 3

static unsigned long this_process = 1;

static void count_fork(void) { this_process++; }

bool prepare_visits(void) {
    if ((errno = pthread_atfork(NULL, NULL, count_fork))) {
        return PyErr_SetFromErrno(PyExc_OSError);
    }
    return (own_metrics = PyTuple_Pack(OWN_METRICS, name.latency_ms, name.error, name.abandoned));
}

bool has_ended(Visit *self) { return self->open_in != this_process; }

int64_t monotonic_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}

/* The body */

/* With one of these headers, the proxy in front of the app supplies the body. */
static bool is_sent_by_proxy(Text header) {
    return (header.start[0] | ' ') == 'x' &&
           (IS_NAMED(header, "x-sendfile") || IS_NAMED(header, "x-sendfile2") || IS_NAMED(header, "x-accel-redirect") ||
            IS_NAMED(header, "x-lighttpd-send-file") || IS_NAMED(header, "x-litespeed-location"));
}

static void declare_bytes(Length *length, PyObject *value) {
    if (value && PyLong_Check(value)) {
        length->declared_bytes = PyLong_AsLongLongAndOverflow(value, &(int){0});
        length->is_declared = true;
        return;
    }
    char *end;
    Text text = text_of(value);
    long long count = strtoll(text.start, &end, 10);
    if (end != text.start && (!*end || !end[strspn(end, " \t")])) {
        length->declared_bytes = count;
        length->is_declared = true;
    }
}

/* Headers that can be read only once are left to the server. */
void declare(Length *length, long status, PyObject *headers) {
    length->is_declared = length->has_no_body = false;
    length->declared_bytes = 0;
    if (length->is_head || status < 200 || status == 204 || status == 304) {
        expect_no_body(length);
    }
    PyObject *pair;
    for (Py_ssize_t index = 0; !length->has_no_body && (pair = item_at(headers, index)); index++) {
        PyObject *key = item_at(pair, 0);
        Text header = text_of(key);
        if (IS_NAMED(header, "content-length")) {
            PyObject *value = item_at(pair, 1);
            declare_bytes(length, value);
            Py_XDECREF(value);
        } else if (is_sent_by_proxy(header)) {
            expect_no_body(length);
        }
        Py_XDECREF(key);
        Py_DECREF(pair);
    }
}

void add_chunk(Length *length, PyObject *chunk) {
    length->has_begun = true;
    if (!chunk || chunk == Py_None || (PyUnicode_Check(chunk) && !PyUnicode_GetLength(chunk))) {
        return;
    }
    bool is_sent = PyBytes_Check(chunk) ||
                   (!length->takes_only_bytes && (PyByteArray_Check(chunk) || PyMemoryView_Check(chunk)));
    Py_ssize_t size = is_sent ? PyObject_Size(chunk) : -1;
    if (size < 0 || __builtin_add_overflow(length->sent_bytes, size, &length->sent_bytes)) {
        PyErr_Clear();
        length->is_spoiled = true; /* Some servers leave it out without a word. */
    }
}

/* The client */

void note_closed(Visit *self) {
    self->is_closed = true;
    if (!has_ended(self)) { /* Later, it may be the server's own close. */
        self->client_left = true;
        self->abandoned |= !is_complete(&self->length);
    }
}

/* Call it before the length changes, and before anything follows from where the client is. */
bool has_paused(PyObject *server) {
    PyObject *paused = PyObject_GetAttr(server, name.flow);
    if (paused) {
        REPLACE(paused, PyObject_GetAttr(paused, name.read_paused));
    }
    PyErr_Clear();
    bool answer = paused == Py_True;
    Py_XDECREF(paused);
    return answer;
}

void ask_server(Visit *self) {
    if (self->server && !self->is_closed && take_truth(PyObject_GetAttr(self->server, name.disconnected))) {
        note_closed(self);
    }
}

/* The measurement */

static bool end_with(Visit *self, bool failed, PyObject *values[OWN_METRICS]) {
    if (!has_ended(self)) {
        ask_server(self);
    }
    self->open_in = 0;
    bool error = self->status >= 500 || self->status == 408 || self->status == 429 || (failed && !self->client_left);
    values[0] = PyFloat_FromDouble((double)(monotonic_ns() - self->began_ns) / 1e6);
    values[1] = PyBool_FromLong(error || (self->abandoned && !self->sees_client));
    values[2] = self->sees_client ? PyBool_FromLong(self->abandoned) : PyFloat_FromDouble(NAN);
    return values[0] && values[2];
}

static void drop(PyObject *values[OWN_METRICS]) {
    for (int index = 0; index < OWN_METRICS; index++) {
        Py_XDECREF(values[index]);
    }
}

/* With the app's metrics, which replace ours. */
static PyObject *by_name(Visit *self, PyObject *values[OWN_METRICS]) {
    PyObject *given = PyObject_GetAttr((PyObject *)self, name.metrics), *all = given ? PyDict_New() : NULL;
    bool ok = all;
    for (int index = 0; ok && index < OWN_METRICS; index++) {
        ok = PyDict_SetItem(all, PyTuple_GetItem(own_metrics, index), values[index]) == 0;
    }
    ok = ok && PyDict_Merge(all, given, 1) == 0;
    Py_XDECREF(given);
    PyObject *key, *value;
    for (Py_ssize_t at = 0; ok && PyDict_Next(all, &at, &key, &value);) {
        if (!PyUnicode_Check(key)) {
            Py_INCREF(key);
            PyObject *text = PyObject_Str(key);
            ok = text && PyDict_SetItem(all, text, value) == 0 && PyDict_DelItem(all, key) == 0;
            Py_XDECREF(text);
            Py_DECREF(key);
            at = 0;
        }
    }
    if (!ok) {
        Py_CLEAR(all);
    }
    return all;
}

static bool has_metrics(Visit *self) {
    PyObject *given = PyObject_GetAttr((PyObject *)self, name.metrics);
    return take_truth(given);
}

/* The stable ABI of 3.11 can pass names only in a dictionary, unless we call a native function ourselves. */
static PyObject *record_with(Visit *self, PyObject *record, PyObject *values[OWN_METRICS]) {
    typedef PyObject *Function(PyObject *, PyObject *const *, Py_ssize_t, PyObject *);
    if (!has_metrics(self) && PyCFunction_Check(record) &&
        PyCFunction_GetFlags(record) == (METH_FASTCALL | METH_KEYWORDS)) {
        Function *function = (Function *)(void (*)(void))PyCFunction_GetFunction(record);
        return function(PyCFunction_GetSelf(record), values, 0, own_metrics);
    }
    PyObject *metrics = by_name(self, values), *nothing = metrics ? PyTuple_New(0) : NULL;
    PyObject *result = nothing ? PyObject_Call(record, nothing, metrics) : NULL;
    Py_XDECREF(nothing);
    Py_XDECREF(metrics);
    return result;
}

bool finish(Visit *self, bool failed) {
    PyObject *values[OWN_METRICS];
    PyObject *record = end_with(self, failed, values) ? PyObject_GetAttr(self->request, name.record) : NULL;
    bool recorded = record && went_well(record_with(self, record, values));
    Py_XDECREF(record);
    drop(values);
    return recorded;
}

/* VisitBase */

/* It takes `outer`, and `baggage`, which is NULL if there is none. */
Visit *new_visit(Middleware *middleware, PyObject *outer, PyObject *baggage) {
    Visit *self = (Visit *)PyType_GenericAlloc(middleware->visit_type, 0);
    if (!self) {
        Py_DECREF(outer);
        Py_XDECREF(baggage);
        return NULL;
    }
    PyObject *node = self->node = Py_NewRef(middleware->node);
    self->carrier = Py_NewRef(middleware->carrier);
    self->outer = outer;
    self->baggage = baggage;
    self->sees_client = true;
    if (!(self->metrics = PyDict_New()) || !(self->request = PyObject_CallMethodObjArgs(node, name.begin, NULL)) ||
        !(self->token = PyObject_GetAttr(self->request, name.token))) {
        Py_DECREF((PyObject *)self);
        return NULL;
    }
    self->open_in = this_process;
    self->began_ns = monotonic_ns();
    if (baggage && !went_well(PyObject_CallMethodObjArgs((PyObject *)self, name._compare, baggage, NULL))) {
        Py_CLEAR(self);
    }
    return self;
}

#define EACH_REFERENCE(X) \
    X(self->node); X(self->carrier); X(self->outer); X(self->token); X(self->baggage); X(self->metrics); X(self->server)

int visit_traverse(Visit *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->request);
    EACH_REFERENCE(Py_VISIT);
    return 0;
}

/* It keeps the request, so that `finish` is safe at any time. */
int visit_clear(Visit *self) {
    EACH_REFERENCE(Py_CLEAR);
    return 0;
}

/* The caller has cleared it. */
void visit_dealloc(PyObject *self) {
    Py_XDECREF(((Visit *)self)->request);
    free_tracked(self);
}

static PyObject *visit_finish(Visit *self, PyObject *args, PyObject *keywords) {
    int failed;
    return none_if(PyArg_ParseTupleAndKeywords(args, keywords, "p", (char *[]){"failed", NULL}, &failed) &&
                   finish(self, failed));
}

static PyObject *visit_outcome(Visit *self, PyObject *Py_UNUSED(nothing)) {
    PyObject *values[OWN_METRICS], *metrics = end_with(self, false, values) ? by_name(self, values) : NULL;
    drop(values);
    return metrics;
}

static PyObject *visit_ended(Visit *self, void *Py_UNUSED(closure)) { return PyBool_FromLong(has_ended(self)); }

static PyObject *visit_asking(Visit *self, void *offset) {
    ask_server(self);
    return PyBool_FromLong(*(bool *)((char *)self + (size_t)offset));
}

static PyMethodDef methods[] = {
    METHOD("finish", visit_finish, METH_VARARGS | METH_KEYWORDS),
    METHOD("_outcome", visit_outcome, METH_NOARGS),
    {0},
};

static PyGetSetDef getset[] = {
    {.name = "ended", .get = (getter)visit_ended},
    {.name = "client_left", .get = (getter)visit_asking, .closure = (void *)offsetof(Visit, client_left)},
    {.name = "abandoned", .get = (getter)visit_asking, .closure = (void *)offsetof(Visit, abandoned)},
    {0},
};

static PyMemberDef members[] = {
    {"node", T_OBJECT_EX, offsetof(Visit, node), READONLY, NULL},
    {"outer", T_OBJECT_EX, offsetof(Visit, outer), READONLY, NULL},
    {"request", T_OBJECT_EX, offsetof(Visit, request), READONLY, NULL},
    {"metrics", T_OBJECT_EX, offsetof(Visit, metrics), 0, NULL},
    {"status", T_INT, offsetof(Visit, status), READONLY, NULL},
    {"sees_client", T_BOOL, offsetof(Visit, sees_client), 0, NULL},
    {"_carrier", T_OBJECT_EX, offsetof(Visit, carrier), READONLY, NULL},
    {"_token", T_OBJECT_EX, offsetof(Visit, token), READONLY, NULL},
    {"_baggage", T_OBJECT, offsetof(Visit, baggage), READONLY, NULL},
    {0},
};

PyType_Spec visit_spec = {
    .name = "switchback.node._middleware.VisitBase",
    .basicsize = sizeof(Visit),
    .flags = BASE_FLAGS | Py_TPFLAGS_DISALLOW_INSTANTIATION,
    .slots = (PyType_Slot[]){
        {Py_tp_traverse, visit_traverse},
        {Py_tp_methods, methods},
        {Py_tp_getset, getset},
        {Py_tp_members, members},
        {0},
    },
};
