/* The wrappers of a WSGI body. A response ends when the server has taken its last chunk, or closes it, or drops it.
 *
 * Servers know a body by its type. Granian sends a list in one piece, so the wrapper of a list is one.
 */
#include "_visit.h"

typedef struct {
    WsgiVisit *visit;
    PyObject *body;
} Wrapped;

typedef struct {
    PyObject_HEAD
    Wrapped wrapped;
} Body;

static size_t list_bytes; /* The stable ABI does not show a list's fields. Ours follow them. */

static Wrapped *wrapped_in(PyObject *self) {
    return PyList_Check(self) ? (Wrapped *)((char *)self + list_bytes) : &((Body *)self)->wrapped;
}

static bool end_body(WsgiVisit *self) {
    Visit *visit = &self->visit;
    if (has_ended(visit)) {
        return true;
    }
    bool is_whole = is_complete(&visit->length);
    if (!self->is_taken && !is_whole) {
        visit->abandoned = true;
        return finish(visit, false);
    }
    return finish(visit, !visit->status || (is_broken(&visit->length) && !(self->may_be_longer && is_whole)));
}

/* Chunks */

typedef struct {
    PyObject_HEAD
    PyObject *wrapper; /* Dropping that would end the response. */
    PyObject *source;  /* The app's iterator, from the first chunk on. A list needs none, and is counted already. */
    Py_ssize_t index;
    bool is_running, is_over;
} Chunks;

static PyObject *next_of_app(Chunks *self, Wrapped *wrapped) {
    PyObject *outer = enter(wrapped->visit);
    if (!outer) {
        return NULL;
    }
    self->source = self->source ? self->source : PyObject_GetIter(wrapped->body);
    PyObject *chunk = self->source ? PyIter_Next(self->source) : NULL;
    if (!leave(wrapped->visit, outer) || !look_for_client(wrapped->visit)) {
        Py_CLEAR(chunk);
    } else if (chunk) {
        add_chunk(&wrapped->visit->visit.length, chunk);
    }
    return chunk;
}

static PyObject *chunks_next(Chunks *self) {
    if (self->is_over) {
        return NULL;
    }
    if (__atomic_exchange_n(&self->is_running, true, __ATOMIC_ACQUIRE)) {
        return PyErr_Format(PyExc_ValueError, "this body is being read already");
    }
    Wrapped *wrapped = wrapped_in(self->wrapper);
    PyObject *chunk = PyList_Check(self->wrapper) ? item_at(self->wrapper, self->index++) : next_of_app(self, wrapped);
    self->is_over = !chunk;
    __atomic_store_n(&self->is_running, false, __ATOMIC_RELEASE);
    if (!chunk && !PyErr_Occurred()) {
        wrapped->visit->is_taken = true;
        /* Of an empty body, the server has yet to send the headers, which it may refuse. */
        if (wrapped->visit->visit.length.has_begun) {
            end_body(wrapped->visit);
        }
    }
    return chunk;
}

static int chunks_traverse(Chunks *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->wrapper);
    Py_VISIT(self->source);
    return 0;
}

static void chunks_dealloc(Chunks *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(self->source);
    Py_DECREF(self->wrapper);
    free_tracked((PyObject *)self);
}

PyType_Spec chunks_spec = {
    .name = "switchback.node._middleware.Chunks",
    .basicsize = sizeof(Chunks),
    .flags = Py_TPFLAGS_IMMUTABLETYPE | Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_DISALLOW_INSTANTIATION,
    .slots = (PyType_Slot[]){
        {Py_tp_iter, PyObject_SelfIter},
        {Py_tp_iternext, chunks_next},
        {Py_tp_traverse, chunks_traverse},
        {Py_tp_dealloc, chunks_dealloc},
        {0},
    },
};

/* Body and ListBody */

static PyObject *wrap(PyTypeObject *type, WsgiVisit *visit, PyObject *body) {
    PyObject *self = PyType_GenericAlloc(type, 0);
    if (self) {
        *wrapped_in(self) = (Wrapped){(WsgiVisit *)Py_NewRef((PyObject *)visit), Py_NewRef(body)};
    }
    return self;
}

static PyObject *body_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *visit, *body;
    return PyArg_ParseTuple(args, "O!O", wsgi_type, &visit, &body) ? wrap(type, (WsgiVisit *)visit, body) : NULL;
}

PyObject *new_list_body(WsgiVisit *visit, PyObject *chunks) {
    PyObject *self = wrap(list_body_type, visit, chunks), *chunk;
    if (self && PyList_SetSlice(self, 0, 0, chunks) < 0) {
        Py_CLEAR(self);
    }
    for (Py_ssize_t index = 0; (chunk = item_at(self, index)); index++) {
        add_chunk(&visit->visit.length, chunk);
        Py_DECREF(chunk);
    }
    visit->is_taken = true;
    return self;
}

static PyObject *body_iter(PyObject *self) {
    Chunks *chunks = (Chunks *)PyType_GenericAlloc(chunks_type, 0);
    if (chunks) {
        chunks->wrapper = Py_NewRef(self);
    }
    return (PyObject *)chunks;
}

static PyObject *body_close(PyObject *self, PyObject *Py_UNUSED(nothing)) {
    Wrapped *wrapped = wrapped_in(self);
    if (!has_ended(&wrapped->visit->visit) &&
        !(went_well(PyObject_CallMethodObjArgs((PyObject *)wrapped->visit, name._note_server_error, NULL)) &&
          end_body(wrapped->visit))) {
        return NULL;
    }
    PyObject *close = PyList_CheckExact(wrapped->body) ? NULL : PyObject_GetAttr(wrapped->body, name.close);
    if (!close && PyErr_Occurred() && PyErr_ExceptionMatches(PyExc_AttributeError)) {
        PyErr_Clear();
    }
    if (close && close != Py_None) {
        went_well(within(wrapped->visit, close, NULL, NULL));
    }
    Py_XDECREF(close);
    return none_if(!PyErr_Occurred());
}

static void body_finalize(PyObject *self) {
    WsgiVisit *visit = wrapped_in(self)->visit;
    if (!has_ended(&visit->visit)) {
        PyObject *type, *error, *traceback;
        PyErr_Fetch(&type, &error, &traceback);
        if (!end_body(visit)) {
            PyErr_WriteUnraisable((PyObject *)visit);
        }
        PyErr_Restore(type, error, traceback);
    }
}

static int body_traverse(PyObject *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE(self));
    Py_VISIT(wrapped_in(self)->visit);
    Py_VISIT(wrapped_in(self)->body);
    return PyList_Check(self) ? ((traverseproc)PyType_GetSlot(&PyList_Type, Py_tp_traverse))(self, visit, arg) : 0;
}

static void body_dealloc(PyObject *self) {
    PyObject_GC_UnTrack(self);
    body_finalize(self);
    Py_DECREF((PyObject *)wrapped_in(self)->visit);
    Py_DECREF(wrapped_in(self)->body);
    if (PyList_Check(self)) {
        ((inquiry)PyType_GetSlot(&PyList_Type, Py_tp_clear))(self);
    }
    free_tracked(self);
}

static PyMethodDef methods[] = {METHOD("close", body_close, METH_NOARGS), {0}};

static PyMemberDef members[] = {{"_body", T_OBJECT_EX, offsetof(Body, wrapped.body), READONLY, NULL}, {0}};

#define SHARED_SLOTS                                                                                 \
    {Py_tp_iter, body_iter}, {Py_tp_finalize, body_finalize}, {Py_tp_traverse, body_traverse},       \
        {Py_tp_dealloc, body_dealloc}, {Py_tp_methods, methods}

PyType_Spec body_spec = {
    .name = "switchback.node._middleware.Body",
    .basicsize = sizeof(Body),
    .flags = BASE_FLAGS,
    .slots = (PyType_Slot[]){SHARED_SLOTS, {Py_tp_new, body_new}, {Py_tp_members, members}, {0}},
};

PyType_Spec list_body_spec = {
    .name = "switchback.node._middleware.ListBody",
    .flags = Py_TPFLAGS_IMMUTABLETYPE | Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_DISALLOW_INSTANTIATION,
    .slots = (PyType_Slot[]){SHARED_SLOTS, {0}},
};

bool prepare_bodies(void) {
    PyObject *size = PyObject_GetAttrString((PyObject *)&PyList_Type, "__basicsize__");
    list_bytes = size ? PyLong_AsSize_t(size) : 0;
    list_body_spec.basicsize = (int)(list_bytes + sizeof(Wrapped));
    return went_well(size);
}
