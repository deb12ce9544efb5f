/* The calls that requests make: begin, arm, merge, label, record and discard. _request.pyi documents them.
 *
 * Only the usual case is here. Whatever happens once a second or less (new stamps, a new shape, a full page,
 * a token that differs) is a call back into request.py.
 *
 * The GIL, or what _appender.h puts in its place, is the only lock.
 * Any call into Python may let another thread run, and so may dropping a reference.
 * So `append` makes no such call between its check and its copy, and whatever is used across one is owned.
 */
#include "_appender.h"
#include "_duration.h"

#include <errno.h>
#include <math.h>
#include <pthread.h>
#include <structmember.h>
#include <time.h>

#define MAX_ARMS 128    /* Names in a pin, known or not. */
#define STACK_WORDS 128 /* A longer row is built on the heap. */

static PyObject *control, *stamps_name, *settings_name, *merged_name, *labelled_name, *slowly_name, *overruling_name;
static PyObject *note_token_name, *note_asked_name;
static PyTypeObject *appender_type, *pin_type, *request_type, *source_type;

#ifdef Py_GIL_DISABLED
PyObject *lock_holder;
#endif
#define LOCK_4(function) \
    LOCK(function, (Request *self, PyObject *const *args, Py_ssize_t count, PyObject *names), (self, args, count, names))

/* `clock` is the id of a system clock, or a function that returns nanoseconds. */
static bool read_ns(PyObject *clock, int64_t *now_ns) {
    if (PyLong_CheckExact(clock)) {
        struct timespec now;
        if (clock_gettime((clockid_t)PyLong_AsLong(clock), &now) != 0) {
            PyErr_SetFromErrno(PyExc_OSError);
            return false;
        }
        *now_ns = (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
        return true;
    }
    Py_INCREF(clock);
    PyObject *now = PyObject_CallNoArgs(clock);
    Py_DECREF(clock);
    *now_ns = now ? PyLong_AsLongLong(now) : -1;
    Py_XDECREF(now);
    return !PyErr_Occurred();
}

/* A new reference, or NULL. Python code changes these dictionaries, and does not take our lock. */
static inline PyObject *get_item(PyObject *dict, PyObject *key) {
#ifdef Py_GIL_DISABLED
    PyObject *value;
    PyDict_GetItemRef(dict, key, &value);
    return value;
#else
    return Py_XNewRef(PyDict_GetItemWithError(dict, key));
#endif
}

/* A child that was forked from C has run none of Python's hooks, and still has its parent's page and pins. */
static bool forked;
static PyObject *after_fork;

static void mark_forked(void) {
    forked = true;
#ifdef Py_GIL_DISABLED
    /* A fork stops the other threads, but one that was waiting may have been handed the lock already. */
    PyObject *fresh = calloc(1, sizeof(PyObject)); /* Only its mutex is used. */
    lock_holder = fresh ? fresh : lock_holder;
#endif
}

static bool notice_fork(void) {
    if (!forked || !after_fork) {
        return true;
    }
    PyObject *result = PyObject_CallNoArgs(after_fork);
    forked = !result;
    Py_XDECREF(result);
    return result != NULL;
}

static PyObject *call_after_fork(PyObject *Py_UNUSED(module), PyObject *callback) {
    if (!after_fork && (errno = pthread_atfork(NULL, NULL, mark_forked))) {
        return PyErr_SetFromErrno(PyExc_OSError);
    }
    REPLACE(after_fork, Py_NewRef(callback));
    Py_RETURN_NONE;
}

static bool get_word(PyObject *memory, Py_buffer *word) {
    if (PyObject_GetBuffer(memory, word, PyBUF_WRITABLE) < 0) {
        return false;
    }
    if (word->len == WORD_BYTES && (uintptr_t)word->buf % sizeof(Word) == 0) {
        return true;
    }
    PyBuffer_Release(word);
    PyErr_SetString(PyExc_ValueError, "expected one aligned word");
    return false;
}

static PyObject *take_word(PyObject *Py_UNUSED(module), PyObject *memory) {
    Py_buffer word;
    if (!get_word(memory, &word)) {
        return NULL;
    }
    int64_t value = *(int64_t *)word.buf;
    *(int64_t *)word.buf = 0;
    PyBuffer_Release(&word);
    return PyLong_FromLongLong(value);
}

LOCK_2(take_word, PyObject, PyObject)

/* StampSetBase. Its fields are set when it is made and never change, so whoever owns a pin may borrow them. */

typedef struct {
    PyObject_HEAD
    PyObject *arms;
    PyObject *asked;
    PyObject *token;
    PyObject *writers;
    PyObject *clock;
    PyObject *on_count;
    Py_buffer open_requests; /* One word. */
    Py_buffer freed_requests; /* One word: of those, the ones that the app no longer holds. */
    bool token_noted; /* It only spares a call, so threads may race to set it. */
} StampSet;

static int pin_init(StampSet *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *arms, *asked, *token, *writers, *clock, *word, *freed, *on_count;
    PyTypeObject *dict = &PyDict_Type;
    if (!PyArg_ParseTuple(args, "O!O!SO!OOOO", dict, &arms, dict, &asked, &token, dict, &writers, &clock, &word,
                          &freed, &on_count)) {
        return -1;
    }
    if (self->arms) {
        PyErr_SetString(PyExc_RuntimeError, "a pin cannot be changed");
        return -1;
    }
    if (!get_word(word, &self->open_requests)) {
        return -1;
    }
    if (!get_word(freed, &self->freed_requests)) {
        PyBuffer_Release(&self->open_requests);
        return -1;
    }
    self->on_count = Py_NewRef(on_count);
    self->arms = Py_NewRef(arms);
    self->asked = Py_NewRef(asked);
    self->token = Py_NewRef(token);
    self->writers = Py_NewRef(writers);
    self->clock = Py_NewRef(clock);
    return 0;
}

static int pin_traverse(StampSet *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->arms);
    Py_VISIT(self->asked);
    Py_VISIT(self->token);
    Py_VISIT(self->writers);
    Py_VISIT(self->clock);
    Py_VISIT(self->on_count);
    return 0;
}

static void pin_dealloc(StampSet *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(self->arms);
    Py_XDECREF(self->asked);
    Py_XDECREF(self->token);
    Py_XDECREF(self->writers);
    Py_XDECREF(self->clock);
    Py_XDECREF(self->on_count);
    PyBuffer_Release(&self->open_requests);
    PyBuffer_Release(&self->freed_requests);
    free_object((PyObject *)self);
}

static PyMemberDef pin_members[] = {
    {"writers", T_OBJECT_EX, offsetof(StampSet, writers), READONLY, NULL},
    {"clock", T_OBJECT_EX, offsetof(StampSet, clock), READONLY, NULL},
    {"on_count", T_OBJECT_EX, offsetof(StampSet, on_count), READONLY, NULL},
    {0},
};

static PyType_Spec pin_spec = {
    .name = "switchback.node._request.StampSetBase",
    .basicsize = sizeof(StampSet),
    .flags = Py_TPFLAGS_IMMUTABLETYPE | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC,
    .slots = (PyType_Slot[]){
        {Py_tp_new, PyType_GenericNew},
        {Py_tp_init, pin_init},
        {Py_tp_traverse, pin_traverse},
        {Py_tp_dealloc, pin_dealloc},
        {Py_tp_members, pin_members},
        {0},
    },
};

static bool check_pin(PyObject *pin) {
    if (PyObject_TypeCheck(pin, pin_type) && ((StampSet *)pin)->arms) {
        return true;
    }
    PyErr_SetString(PyExc_TypeError, "expected an initialized pin");
    return false;
}

static bool tell_count(StampSet *pin) {
    if (pin->on_count == Py_None) {
        return true;
    }
    PyObject *on_count = Py_NewRef(pin->on_count), *result = PyObject_CallNoArgs(on_count);
    Py_DECREF(on_count);
    Py_XDECREF(result);
    return result != NULL;
}

static bool tell_asked(StampSet *pin) {
    PyObject *result = PyObject_CallMethodObjArgs((PyObject *)pin, note_asked_name, NULL);
    Py_XDECREF(result);
    return result != NULL;
}

/* Request */

typedef struct {
    PyObject_HEAD
    StampSet *pin; /* Never NULL, but `merge` or `label` on another thread may replace it. */
    int64_t began_ns;
    bool counted;
    bool ended;
} Request;

/* False if it had ended already. Every pin that a request can have shares the word of its first. */
static bool end(Request *self) {
    if (self->ended) {
        return false;
    }
    self->ended = true;
    *(int64_t *)self->pin->open_requests.buf -= self->counted;
    return true;
}

static int request_traverse(Request *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->pin);
    return 0;
}

static void request_dealloc(Request *self) {
    PyObject_GC_UnTrack(self);
    if (self->counted && !self->ended) {
        __atomic_fetch_add((int64_t *)self->pin->freed_requests.buf, 1, __ATOMIC_RELAXED);
    }
    Py_DECREF(self->pin);
    free_object((PyObject *)self);
}

/* Whether the call has exactly one argument, by position or as `name`. Either way it is then `args[0]`. */
static bool check_argument(const char *name, Py_ssize_t positional, PyObject *names) {
    Py_ssize_t named = names ? Py_SIZE(names) : 0;
    if (positional + named == 1 &&
        (!named || PyUnicode_CompareWithASCIIString(PyTuple_GetItem(names, 0), name) == 0)) {
        return true;
    }
    PyErr_Format(PyExc_TypeError, "this call takes one argument, %s", name);
    return false;
}

static PyObject *call_pin(Request *self, PyObject *method, PyObject *argument) {
    PyObject *pin = Py_NewRef((PyObject *)self->pin);
    PyObject *result = PyObject_CallMethodObjArgs(pin, method, argument, NULL);
    Py_DECREF(pin);
    return result;
}

static PyObject *pinned_arm(Request *self, PyObject *const *args, Py_ssize_t positional, PyObject *names) {
    if (!check_argument("experiment", positional, names)) {
        return NULL;
    }
    if (!PyUnicode_Check(args[0])) {
        return Py_NewRef(control);
    }
    StampSet *pin = (StampSet *)Py_NewRef((PyObject *)self->pin);
    PyObject *arm = get_item(pin->asked, args[0]);
    /* A name is kept when it is first asked for, so that the background thread can report it or warn of it. */
    if (!arm && !PyErr_Occurred()) {
        arm = get_item(pin->arms, args[0]);
        bool kept = arm || (!PyErr_Occurred() && PyUnicode_CheckExact(args[0]) && PyDict_Size(pin->asked) < MAX_ARMS);
        if (kept && (PyDict_SetItem(pin->asked, args[0], arm ? arm : control) < 0 || !tell_asked(pin))) {
            Py_CLEAR(arm);
        }
    }
    Py_DECREF((PyObject *)pin);
    return arm || PyErr_Occurred() ? arm : Py_NewRef(control);
}

/* The request that answers for this one, which is another only once this has ended and its treatment has stopped. */
static Request *answering(Request *self, PyObject *experiment, PyObject *arm) {
    if (!self->ended || arm == control) {
        return (Request *)Py_NewRef((PyObject *)self);
    }
    PyObject *other = call_pin(self, overruling_name, experiment);
    if (other && !Py_IS_TYPE(other, request_type)) {
        REPLACE(other, Py_NewRef((PyObject *)self));
    }
    return (Request *)other;
}

static PyObject *request_arm(Request *self, PyObject *const *args, Py_ssize_t positional, PyObject *names) {
    PyObject *arm = pinned_arm(self, args, positional, names);
    if (arm && self->ended) {
        Request *other = answering(self, args[0], arm);
        REPLACE(arm, other ? Py_NewRef(other == self ? arm : control) : NULL);
        Py_XDECREF((PyObject *)other);
    }
    return arm;
}

static PyObject *request_settings(Request *self, PyObject *const *args, Py_ssize_t positional, PyObject *names) {
    PyObject *arm = pinned_arm(self, args, positional, names); /* Checks the argument, and keeps an unknown name. */
    Request *other = arm ? answering(self, args[0], arm) : NULL;
    PyObject *settings = other ? call_pin(other, settings_name, args[0]) : NULL;
    Py_XDECREF((PyObject *)other);
    Py_XDECREF(arm);
    return settings;
}

static PyObject *request_merge(Request *self, PyObject *const *args, Py_ssize_t positional, PyObject *names) {
    if (!check_argument("token", positional, names)) {
        return NULL;
    }
    PyObject *ours = self->pin->token, *theirs = args[0];
    if (PyBytes_CheckExact(theirs) && Py_SIZE(theirs) == Py_SIZE(ours) &&
        memcmp(PyBytes_AsString(theirs), PyBytes_AsString(ours), (size_t)Py_SIZE(ours)) == 0) {
        Py_RETURN_NONE;
    }
    PyObject *merged = call_pin(self, merged_name, theirs);
    if (!merged || !check_pin(merged)) {
        Py_XDECREF(merged);
        return NULL;
    }
    REPLACE(self->pin, (StampSet *)merged);
    Py_RETURN_NONE;
}

static PyObject *request_label(Request *self, PyObject *const *args, Py_ssize_t positional, PyObject *names) {
    if (positional) {
        return PyErr_Format(PyExc_TypeError, "label takes labels by name, as in label(route=\"search\")");
    }
    if (!names) {
        Py_RETURN_NONE;
    }
    PyObject *key = PyTuple_New(1 + Py_SIZE(names));
    if (!key) {
        return NULL;
    }
    for (Py_ssize_t index = 0; index <= Py_SIZE(names); index++) {
        PyTuple_SetItem(key, index, Py_NewRef(index ? args[index - 1] : names));
    }
    PyObject *labelled = call_pin(self, labelled_name, key);
    Py_DECREF(key);
    if (!labelled || !check_pin(labelled)) {
        Py_XDECREF(labelled);
        return NULL;
    }
    REPLACE(self->pin, (StampSet *)labelled);
    Py_RETURN_NONE;
}

/* What is not a number becomes NaN, which the ledger counts as invalid. Only an interrupt gets out. */
static bool read_number(StampSet *pin, PyObject *names, Py_ssize_t index, PyObject *value, double *number) {
    bool whole = PyLong_CheckExact(value) || PyBool_Check(value);
    *number = whole ? PyLong_AsDouble(value) : PyFloat_AsDouble(value);
    if (*number == -1.0 && PyErr_Occurred()) {
        if (!PyErr_ExceptionMatches(PyExc_Exception)) {
            return false;
        }
        PyErr_Clear();
        *number = NAN;
        if (value != Py_None) { /* None is how a caller says that there is no value. */
            PyObject *result = PyObject_CallMethod((PyObject *)pin, "note_non_number", "O", PyTuple_GetItem(names, index));
            Py_XDECREF(result);
            return result != NULL;
        }
    }
    return true;
}

/* `row` has room for the tag, a value for each of `names`, and the time. */
static PyObject *store(StampSet *pin, int64_t began_ns, PyObject *names, PyObject *const *values, Word *row) {
    Py_ssize_t count = Py_SIZE(names);
    for (Py_ssize_t index = 0; index < count; index++) {
        if (!read_number(pin, names, index, values[index], &row[1 + index].real)) {
            return NULL;
        }
    }
    int64_t ended_ns;
    if (!read_ns(pin->clock, &ended_ns)) {
        return NULL;
    }
    row[1 + count].integer = with_duration(began_ns, ended_ns);
    PyObject *writer = get_item(pin->writers, names);
    bool appended = false;
    if (writer && PyTuple_Check(writer) && Py_SIZE(writer) == 2) {
        PyObject *appender = PyTuple_GetItem(writer, 0), *tag = PyTuple_GetItem(writer, 1);
        if (Py_IS_TYPE(appender, appender_type) && PyBytes_Check(tag) && Py_SIZE(tag) == WORD_BYTES) {
            memcpy(row, PyBytes_AsString(tag), sizeof(Word));
            appended = append((Appender *)appender, row, (count + 2) * WORD_BYTES);
        }
    }
    Py_XDECREF(writer);
    if (appended) {
        Py_RETURN_NONE;
    }
    PyObject *rest = PyErr_Occurred() ? NULL : PyBytes_FromStringAndSize((char *)(row + 1), (count + 1) * WORD_BYTES);
    PyObject *result = rest ? PyObject_CallMethodObjArgs((PyObject *)pin, slowly_name, names, rest, NULL) : NULL;
    Py_XDECREF(rest);
    return result;
}

static PyObject *request_record(Request *self, PyObject *const *args, Py_ssize_t positional, PyObject *names) {
    if (positional) {
        return PyErr_Format(PyExc_TypeError, "record takes metrics by name, as in record(latency_ms=12.5)");
    }
    if (!notice_fork()) {
        return NULL;
    }
    if (!end(self)) {
        Py_RETURN_NONE;
    }
    names = names ? Py_NewRef(names) : PyTuple_New(0);
    if (!names) {
        return NULL;
    }
    StampSet *pin = (StampSet *)Py_NewRef((PyObject *)self->pin);
    size_t words = (size_t)Py_SIZE(names) + 2;
    Word short_row[STACK_WORDS];
    Word *row = words <= STACK_WORDS ? short_row : PyMem_Malloc(words * sizeof(Word));
    PyObject *result = row ? store(pin, self->began_ns, names, args, row) : PyErr_NoMemory();
    if (row != short_row) {
        PyMem_Free(row);
    }
    Py_DECREF(pin);
    Py_DECREF(names);
    return result;
}

static PyObject *request_discard(Request *self, PyObject *Py_UNUSED(nothing)) {
    if (!notice_fork() || (end(self) && !tell_count(self->pin))) {
        return NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *request_stamps(Request *self, void *Py_UNUSED(closure)) {
    StampSet *pin = (StampSet *)Py_NewRef((PyObject *)self->pin);
    /* The stamps give away every arm. */
    Py_ssize_t before = PyDict_Size(pin->asked);
    bool noted = PyDict_Merge(pin->asked, pin->arms, 0) == 0 && (PyDict_Size(pin->asked) == before || tell_asked(pin));
    PyObject *stamps = noted ? PyObject_GetAttr((PyObject *)pin, stamps_name) : NULL;
    Py_DECREF((PyObject *)pin);
    return stamps;
}

static PyObject *request_pin(Request *self, void *Py_UNUSED(closure)) { return Py_NewRef((PyObject *)self->pin); }

static PyObject *request_experiments(Request *self, void *Py_UNUSED(closure)) {
    PyObject *pin = Py_NewRef((PyObject *)self->pin);
    PyObject *experiments = PyObject_GetAttrString(pin, "experiments");
    Py_DECREF(pin);
    return experiments;
}

static PyObject *request_ended(Request *self, void *Py_UNUSED(closure)) {
    return PyBool_FromLong(self->ended);
}

static PyObject *request_token(Request *self, void *Py_UNUSED(closure)) {
    StampSet *pin = (StampSet *)Py_NewRef((PyObject *)self->pin);
    PyObject *token = Py_NewRef(pin->token);
    if (!__atomic_load_n(&pin->token_noted, __ATOMIC_RELAXED)) {
        __atomic_store_n(&pin->token_noted, true, __ATOMIC_RELAXED);
        PyObject *noted = PyObject_CallMethodObjArgs((PyObject *)pin, note_token_name, NULL);
        if (!noted) {
            Py_CLEAR(token);
        }
        Py_XDECREF(noted);
    }
    Py_DECREF(pin);
    return token;
}

LOCK_4(request_arm)
LOCK_4(request_settings)
LOCK_4(request_merge)
LOCK_4(request_label)
LOCK_4(request_record)
LOCK_2(request_discard, Request, PyObject)
LOCK_2(request_ended, Request, void)
LOCK_2(request_stamps, Request, void)
LOCK_2(request_experiments, Request, void)
LOCK_2(request_pin, Request, void)
LOCK_2(request_token, Request, void)

#define FAST_METHOD(name, function) {name, (PyCFunction)(void (*)(void))function, METH_FASTCALL | METH_KEYWORDS, NULL}

static PyMethodDef request_methods[] = {
    FAST_METHOD("arm", LOCKED(request_arm)),
    FAST_METHOD("settings", LOCKED(request_settings)),
    FAST_METHOD("merge", LOCKED(request_merge)),
    FAST_METHOD("label", LOCKED(request_label)),
    FAST_METHOD("record", LOCKED(request_record)),
    {"discard", (PyCFunction)LOCKED(request_discard), METH_NOARGS, NULL},
    {0},
};

static PyGetSetDef request_getset[] = {
    {.name = "stamps", .get = (getter)LOCKED(request_stamps)},
    {.name = "experiments", .get = (getter)LOCKED(request_experiments)},
    {.name = "_pin", .get = (getter)LOCKED(request_pin)},
    {.name = "ended", .get = (getter)LOCKED(request_ended)},
    {.name = "token", .get = (getter)LOCKED(request_token)},
    {0},
};

static PyType_Spec request_spec = {
    .name = "switchback.Request",
    .basicsize = sizeof(Request),
    .flags = Py_TPFLAGS_IMMUTABLETYPE | Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_DISALLOW_INSTANTIATION,
    .slots = (PyType_Slot[]){
        {Py_tp_doc, "One request, under the stamps that held when it began. Node.begin makes it."},
        {Py_tp_traverse, request_traverse},
        {Py_tp_dealloc, request_dealloc},
        {Py_tp_methods, request_methods},
        {Py_tp_getset, request_getset},
        {0},
    },
};

/* RequestSourceBase */

typedef struct {
    PyObject_HEAD
    PyObject *clock;
    PyObject *repin;
    StampSet *pin; /* The last that `repin` gave, or NULL. */
    int64_t until_ns;
} RequestSource;

static int source_traverse(RequestSource *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->clock);
    Py_VISIT(self->repin);
    Py_VISIT(self->pin);
    return 0;
}

static int source_clear(RequestSource *self) {
    Py_CLEAR(self->clock);
    Py_CLEAR(self->repin);
    Py_CLEAR(self->pin);
    return 0;
}

static void source_dealloc(RequestSource *self) {
    PyObject_GC_UnTrack(self);
    source_clear(self);
    free_object((PyObject *)self);
}

static PyObject *source_follow(RequestSource *self, PyObject *repin) {
    self->until_ns = INT64_MIN;
    REPLACE(self->repin, Py_NewRef(repin));
    Py_RETURN_NONE;
}

/* A thread that was preempted while it worked out a pin must not keep it, if there is newer knowledge now. */
static StampSet *new_pin(RequestSource *self) {
    PyObject *repin = Py_NewRef(self->repin), *pin = NULL;
    PyObject *answer = PyObject_CallNoArgs(repin);
    long long until_ns;
    if (answer && PyArg_ParseTuple(answer, "LO", &until_ns, &pin) && check_pin(pin)) {
        Py_INCREF(pin);
        if (self->repin == repin) {
            self->until_ns = until_ns;
            REPLACE(self->pin, (StampSet *)Py_NewRef(pin));
        }
    } else {
        pin = NULL;
    }
    Py_XDECREF(answer);
    Py_DECREF(repin);
    return (StampSet *)pin;
}

static inline PyObject *new_request(RequestSource *self, bool counted) {
    int64_t now_ns;
    if (!self->clock || !self->repin) {
        return PyErr_Format(PyExc_RuntimeError, "this source has no stream yet");
    }
    if (!notice_fork() || !read_ns(self->clock, &now_ns)) {
        return NULL;
    }
    StampSet *pin = self->pin && now_ns < self->until_ns ? (StampSet *)Py_NewRef((PyObject *)self->pin) : new_pin(self);
    Request *request = pin ? PyObject_GC_New(Request, request_type) : NULL;
    if (!request) {
        Py_XDECREF((PyObject *)pin);
        return NULL;
    }
    request->pin = pin;
    request->began_ns = now_ns;
    request->counted = counted;
    request->ended = false;
    PyObject_GC_Track(request);
    *(int64_t *)pin->open_requests.buf += counted;
    if (!tell_count(pin)) {
        Py_CLEAR(request);
    }
    return (PyObject *)request;
}

static PyObject *source_begin(RequestSource *self, PyObject *Py_UNUSED(nothing)) { return new_request(self, true); }

static PyObject *source_peek(RequestSource *self, PyObject *Py_UNUSED(nothing)) { return new_request(self, false); }

LOCK_2(source_begin, RequestSource, PyObject)
LOCK_2(source_peek, RequestSource, PyObject)
LOCK_2(source_follow, RequestSource, PyObject)

static PyMethodDef source_methods[] = {
    {"begin", (PyCFunction)LOCKED(source_begin), METH_NOARGS, "Start a request, and pin its stamps."},
    {"peek", (PyCFunction)LOCKED(source_peek), METH_NOARGS, "Like begin, but nobody expects it to be recorded."},
    {"_follow", (PyCFunction)LOCKED(source_follow), METH_O, NULL},
    {0},
};

static PyMemberDef source_members[] = {
    {"_clock", T_OBJECT_EX, offsetof(RequestSource, clock), 0, NULL},
    {"_repin", T_OBJECT_EX, offsetof(RequestSource, repin), READONLY, NULL},
    {0},
};

static PyType_Spec source_spec = {
    .name = "switchback.node._request.RequestSourceBase",
    .basicsize = sizeof(RequestSource),
    .flags = Py_TPFLAGS_IMMUTABLETYPE | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC,
    .slots = (PyType_Slot[]){
        {Py_tp_new, PyType_GenericNew},
        {Py_tp_traverse, source_traverse},
        {Py_tp_clear, source_clear},
        {Py_tp_dealloc, source_dealloc},
        {Py_tp_methods, source_methods},
        {Py_tp_members, source_members},
        {0},
    },
};

LOCK_2(long_requests_in, PyObject, PyObject)

static bool add_type(PyObject *module, PyType_Spec *spec, PyTypeObject **type) {
    return (*type = (PyTypeObject *)PyType_FromSpec(spec)) && PyModule_AddType(module, *type) == 0;
}

PyMODINIT_FUNC PyInit__request(void) {
    static PyMethodDef methods[] = {
        {"call_after_fork", call_after_fork, METH_O, NULL},
        {"compare_and_swap", compare_and_swap, METH_VARARGS, NULL},
        {"extend_check", extend_check, METH_VARARGS, NULL},
        {"slot_checksum", slot_checksum, METH_VARARGS, NULL},
        {"long_requests_in", LOCKED(long_requests_in), METH_VARARGS, NULL},
        {"take_word", LOCKED(take_word), METH_O, NULL},
        {0},
    };
    static PyModuleDef definition = {
        PyModuleDef_HEAD_INIT, .m_name = "switchback.node._request", .m_size = -1, .m_methods = methods};
    PyObject *module = new_module(&definition);
    if (!module || !(control = PyUnicode_InternFromString("control")) ||
        !(stamps_name = PyUnicode_InternFromString("stamps")) ||
        !(settings_name = PyUnicode_InternFromString("settings_of")) ||
        !(note_token_name = PyUnicode_InternFromString("note_token")) ||
        !(note_asked_name = PyUnicode_InternFromString("note_asked")) ||
        !(merged_name = PyUnicode_InternFromString("merged")) ||
        !(labelled_name = PyUnicode_InternFromString("labelled")) ||
        !(overruling_name = PyUnicode_InternFromString("overruling")) ||
        !(slowly_name = PyUnicode_InternFromString("record_slowly")) ||
        !add_type(module, &appender_spec, &appender_type) || !add_type(module, &pin_spec, &pin_type) ||
        !add_type(module, &request_spec, &request_type) || !add_type(module, &source_spec, &source_type)) {
        Py_CLEAR(module);
    }
#ifdef Py_GIL_DISABLED
    if (module && !(lock_holder = PyList_New(0))) {
        Py_CLEAR(module);
    }
#endif
    return module;
}
