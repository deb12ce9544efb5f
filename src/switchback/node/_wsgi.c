/* What a WSGI request's status and headers tell. _bodies.c has the wrappers of its body.
 *
 * The app's code runs only `within` the visit, since a thread's context lasts from one request to the next.
 */
#include "_visit.h"

/* A request pays a system call this often at most, to learn whether its client is still there. */
#define PATIENT_NS 50000000

static WsgiVisit *open_wsgi(Middleware *middleware, PyObject *outer, PyObject *environ, PyObject *start) {
    PyObject *baggage = look_up(environ, name.HTTP_BAGGAGE);
    if (baggage && !PyUnicode_Check(baggage)) {
        Py_CLEAR(baggage);
    }
    WsgiVisit *self = (WsgiVisit *)new_visit(middleware, outer, baggage);
    if (self) {
        self->environ = Py_NewRef(environ);
        self->start = Py_NewRef(start);
        self->looked_ns = self->visit.began_ns;
        self->visit.length.is_head = is_head(environ, name.REQUEST_METHOD);
        self->visit.length.takes_only_bytes =
            take_truth(look_up(environ, name.uwsgi_version)) &&
            take_truth(PyObject_CallMethodObjArgs((PyObject *)self, name._takes_only_bytes, NULL));
    }
    return self;
}

static PyObject *wsgi_note_hang_up(WsgiVisit *self, PyObject *Py_UNUSED(nothing)) {
    self->visit.client_left = self->visit.abandoned = true;
    Py_RETURN_NONE;
}

/* Call it whenever the app hands over. The first write to a client that has gone does not fail. */
bool look_for_client(WsgiVisit *self) {
    int64_t now_ns = monotonic_ns();
    if (now_ns <= self->looked_ns + PATIENT_NS) {
        return true;
    }
    self->looked_ns = now_ns;
    if (self->visit.length.has_begun && is_complete(&self->visit.length)) {
        return true;
    }
    PyObject *has_hung_up = PyObject_CallMethodObjArgs((PyObject *)self, name._has_hung_up, NULL);
    if (has_hung_up == Py_True) {
        self->visit.client_left = self->visit.abandoned = true;
    }
    return went_well(has_hung_up);
}

/* It takes `outer`, the token for leaving the visit. An exception that is on its way fails the request. */
bool leave(WsgiVisit *self, PyObject *outer) {
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    if (type && !finish(&self->visit, true)) {
        PyErr_Clear();
    }
    bool has_left = went_well(PyObject_CallFunctionObjArgs(reset_running, outer, NULL));
    Py_DECREF(outer);
    if (type) {
        PyErr_Restore(type, error, traceback);
    }
    return has_left && !type;
}

PyObject *enter(WsgiVisit *self) { return PyObject_CallFunctionObjArgs(set_running, self, NULL); }

/* The arguments end at the first that is NULL. */
PyObject *within(WsgiVisit *self, PyObject *call, PyObject *first, PyObject *second) {
    PyObject *outer = enter(self), *result = outer ? PyObject_CallFunctionObjArgs(call, first, second, NULL) : NULL;
    if (outer && !leave(self, outer)) {
        Py_CLEAR(result);
    }
    return result;
}

static PyObject *wsgi_within(WsgiVisit *self, PyObject *call) { return within(self, call, NULL, NULL); }

static int status_in(Text line) {
    int status = 0;
    for (int at = 0; at < 3 && line.start[at] >= '0' && line.start[at] <= '9'; at++) {
        status = 10 * status + line.start[at] - '0';
    }
    return status;
}

static PyObject *argument(PyObject *args, PyObject *keywords, Py_ssize_t index, PyObject *key) {
    return index < Py_SIZE(args) || !keywords ? item_at(args, index) : look_up(keywords, key);
}

static PyObject *wsgi_start_response(WsgiVisit *self, PyObject *args, PyObject *keywords) {
    PyObject *write = PyObject_Call(self->start ? self->start : Py_None, args, keywords);
    if (!write) {
        return NULL;
    }
    int failed = PyObject_SetAttr((PyObject *)self, name._write, write);
    Py_DECREF(write);
    if (failed) {
        return NULL;
    }
    PyObject *line = argument(args, keywords, 0, name.status), *headers = argument(args, keywords, 1, name.headers);
    int status = status_in(text_of(line));
    declare(&self->visit.length, status, headers);
    Py_XDECREF(headers);
    Py_XDECREF(line);
    if (!look_for_client(self)) {
        return NULL;
    }
    if (!self->visit.client_left) {
        self->visit.status = status;
    }
    return PyObject_GetAttr((PyObject *)self, name._watch_write);
}

static PyObject *run(WsgiVisit *self, PyObject *app) {
    static PyMethodDef definition = METHOD("start_response", wsgi_start_response, METH_VARARGS | METH_KEYWORDS);
    PyObject *start = PyCFunction_NewEx(&definition, (PyObject *)self, NULL);
    PyObject *body = start ? within(self, app, self->environ, start) : NULL;
    Py_XDECREF(start);
    if (body && !look_for_client(self)) {
        Py_CLEAR(body);
    }
    return body;
}

PyObject *serve_wsgi(Middleware *middleware, PyObject *const *args, Py_ssize_t count) {
    if (!has_count(count, 2, 2)) {
        return NULL;
    }
    PyObject *environ = args[0], *path = look_up(environ, name.PATH_INFO);
    if (!text_of(path).size) {
        REPLACE(path, Py_NewRef(name.root));
    }
    PyObject *outer = outer_if_measured(middleware, wsgi_type, look_up(environ, name.SCRIPT_NAME), path);
    if (!outer) {
        return PyErr_Occurred() ? NULL : PyObject_CallFunctionObjArgs(middleware->app, environ, args[1], NULL);
    }
    WsgiVisit *self = open_wsgi(middleware, outer, environ, args[1]);
    if (!self) {
        return NULL;
    }
    PyObject *file_wrapper = look_up(environ, name.file_wrapper), *body = run(self, middleware->app);
    if (body) {
        REPLACE(body, PyList_Check(body)
                          ? new_list_body(self, body)
                          : PyObject_CallMethodObjArgs((PyObject *)self, name._wrap, body, file_wrapper, NULL));
    }
    Py_XDECREF(file_wrapper);
    Py_DECREF((PyObject *)self);
    return body;
}

static PyObject *wsgi_add(WsgiVisit *self, PyObject *chunk) {
    if (!look_for_client(self)) {
        return NULL;
    }
    add_chunk(&self->visit.length, chunk);
    Py_RETURN_NONE;
}

static PyObject *wsgi_is_broken(WsgiVisit *self, void *Py_UNUSED(closure)) {
    return PyBool_FromLong(is_broken(&self->visit.length));
}

static PyObject *wsgi_declared_bytes(WsgiVisit *self, void *Py_UNUSED(closure)) {
    Length *length = &self->visit.length;
    return length->is_declared ? PyLong_FromLongLong(length->declared_bytes) : Py_NewRef(Py_None);
}

static int wsgi_traverse(WsgiVisit *self, visitproc visit, void *arg) {
    Py_VISIT(self->environ);
    Py_VISIT(self->start);
    Py_VISIT(self->write);
    return visit_traverse(&self->visit, visit, arg);
}

static int wsgi_clear(WsgiVisit *self) {
    Py_CLEAR(self->environ);
    Py_CLEAR(self->start);
    Py_CLEAR(self->write);
    return visit_clear(&self->visit);
}

static void wsgi_dealloc(WsgiVisit *self) {
    PyObject_GC_UnTrack(self);
    wsgi_clear(self);
    visit_dealloc((PyObject *)self);
}

static PyMethodDef methods[] = {
    METHOD("_within", wsgi_within, METH_O),
    METHOD("_add", wsgi_add, METH_O),
    METHOD("_note_hang_up", wsgi_note_hang_up, METH_NOARGS),
    {0},
};

static PyGetSetDef getset[] = {
    {.name = "_is_broken", .get = (getter)wsgi_is_broken},
    {.name = "_declared_bytes", .get = (getter)wsgi_declared_bytes},
    {0},
};

static PyMemberDef members[] = {
    {"_environ", T_OBJECT_EX, offsetof(WsgiVisit, environ), READONLY, NULL},
    {"_write", T_OBJECT_EX, offsetof(WsgiVisit, write), 0, NULL},
    {"_may_be_longer", T_BOOL, offsetof(WsgiVisit, may_be_longer), 0, NULL},
    {0},
};

PyType_Spec wsgi_spec = {
    .name = "switchback.node._middleware.WsgiVisitBase",
    .basicsize = sizeof(WsgiVisit),
    .flags = BASE_FLAGS | Py_TPFLAGS_DISALLOW_INSTANTIATION,
    .slots = (PyType_Slot[]){
        {Py_tp_traverse, wsgi_traverse},
        {Py_tp_clear, wsgi_clear},
        {Py_tp_dealloc, wsgi_dealloc},
        {Py_tp_methods, methods},
        {Py_tp_getset, getset},
        {Py_tp_members, members},
        {0},
    },
};
