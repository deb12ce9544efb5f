/* Writing to mapped memory, which outlives a process that is killed at any instant. _request.pyi documents it. */
#include "_appender.h"

static PyObject *appender_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    Appender *self = (Appender *)PyType_GenericAlloc(type, 0);
    long long owner = 0;
    if (self && !PyArg_ParseTuple(args, "w*|L", &self->memory, &owner)) {
        Py_CLEAR(self);
    }
    if (self && (uintptr_t)self->memory.buf % sizeof(Word)) {
        PyErr_SetString(PyExc_ValueError, "the memory is not aligned to a word");
        Py_CLEAR(self);
    }
    if (self) {
        self->stop_bytes = self->memory.len;
        self->owner = owner;
        self->written_bytes = owner ? WORD_BYTES : 0;
    }
    return (PyObject *)self;
}

static void appender_dealloc(Appender *self) {
    PyBuffer_Release(&self->memory);
    free_object((PyObject *)self);
}

static PyObject *appender_write(Appender *self, PyObject *words) {
    if (!PyBytes_Check(words) || Py_SIZE(words) % WORD_BYTES) {
        return PyErr_Format(PyExc_TypeError, "expected bytes, in whole words");
    }
    if (!append(self, PyBytes_AsString(words), Py_SIZE(words))) {
        return PyErr_Format(PyExc_ValueError, "the page is full or sealed");
    }
    Py_RETURN_NONE;
}

static PyObject *appender_begin_check(Appender *self, PyObject *Py_UNUSED(nothing)) {
    if (!append(self, &(uint64_t){0}, WORD_BYTES)) {
        return PyErr_Format(PyExc_ValueError, "the page is full or sealed");
    }
    self->check = (uint64_t *)((char *)self->memory.buf + self->written_bytes) - 1;
    self->checked = 0;
    Py_RETURN_NONE;
}

static PyObject *appender_stop_at(Appender *self, PyObject *offset) {
    Py_ssize_t at = PyLong_AsSsize_t(offset);
    if (at == -1 && PyErr_Occurred()) {
        return NULL;
    }
    self->stop_bytes = Py_MAX(0, Py_MIN(at, self->memory.len));
    Py_RETURN_NONE;
}

static PyObject *appender_seal(Appender *self, PyObject *Py_UNUSED(nothing)) {
    Py_buffer memory = self->memory;
    self->memory.obj = NULL;
    PyBuffer_Release(&memory);
    Py_RETURN_NONE;
}

static PyObject *appender_written(Appender *self, void *Py_UNUSED(closure)) {
    return PyLong_FromSsize_t(self->written_bytes);
}

static PyObject *appender_writes(Appender *self, void *Py_UNUSED(closure)) {
    return PyLong_FromSsize_t(self->writes);
}

LOCK_2(appender_writes, Appender, void)
LOCK_2(appender_write, Appender, PyObject)
LOCK_2(appender_begin_check, Appender, PyObject)
LOCK_2(appender_stop_at, Appender, PyObject)
LOCK_2(appender_seal, Appender, PyObject)
LOCK_2(appender_written, Appender, void)

static PyMethodDef appender_methods[] = {
    {"write", (PyCFunction)LOCKED(appender_write), METH_O, NULL},
    {"begin_check", (PyCFunction)LOCKED(appender_begin_check), METH_NOARGS, NULL},
    {"stop_at", (PyCFunction)LOCKED(appender_stop_at), METH_O, NULL},
    {"seal", (PyCFunction)LOCKED(appender_seal), METH_NOARGS, NULL},
    {0},
};

static PyGetSetDef appender_getset[] = {
    {.name = "writes", .get = (getter)LOCKED(appender_writes)},
    {.name = "written_bytes", .get = (getter)LOCKED(appender_written)},
    {0},
};

PyType_Spec appender_spec = {
    .name = "switchback.node._request.Appender",
    .basicsize = sizeof(Appender),
    .flags = Py_TPFLAGS_IMMUTABLETYPE,
    .slots = (PyType_Slot[]){
        {Py_tp_new, appender_new},
        {Py_tp_dealloc, appender_dealloc},
        {Py_tp_methods, appender_methods},
        {Py_tp_getset, appender_getset},
        {0},
    },
};

PyObject *compare_and_swap(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer memory;
    Py_ssize_t at;
    long long expected, next;
    if (!PyArg_ParseTuple(args, "w*nLL", &memory, &at, &expected, &next)) {
        return NULL;
    }
    bool inside = at >= 0 && at <= memory.len - WORD_BYTES && ((uintptr_t)memory.buf + (uintptr_t)at) % sizeof(Word) == 0;
    bool swapped = inside && __atomic_compare_exchange_n((long long *)((char *)memory.buf + at), &expected, next, false,
                                                         __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    PyBuffer_Release(&memory);
    return inside ? PyBool_FromLong(swapped) : PyErr_Format(PyExc_ValueError, "no aligned word is at %zd", at);
}

PyObject *extend_check(PyObject *Py_UNUSED(module), PyObject *args) {
    unsigned long long check;
    Py_buffer words;
    if (!PyArg_ParseTuple(args, "Ky*", &check, &words)) {
        return NULL;
    }
    for (Py_ssize_t at = 0; at + WORD_BYTES <= words.len; at += WORD_BYTES) {
        uint64_t word;
        memcpy(&word, (const char *)words.buf + at, sizeof word);
        check = extended(check, word);
    }
    PyBuffer_Release(&words);
    return PyLong_FromUnsignedLongLong(check);
}

PyObject *slot_checksum(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer entries;
    if (!PyArg_ParseTuple(args, "y*", &entries)) {
        return NULL;
    }
    uint64_t hash = hash_on(0, entries.buf, entries.len);
    PyBuffer_Release(&entries);
    return PyLong_FromLongLong(checksum_bits(hash) >> 32);
}
