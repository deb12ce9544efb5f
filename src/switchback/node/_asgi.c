/* What an ASGI request's headers and messages tell. integrations/asgi.py does the waiting.
 *
 * The visit ends before its last message goes to the server, which may start the connection's next request before it
 * returns. It is recorded once that message has gone.
 */
#include "_visit.h"

#define SHORT_BODY_DIGITS 4

typedef struct {
    Visit visit;
    PyObject *receive, *send, *held;
    bool expects_continue, has_trailers;
} AsgiVisit;

/* What `_before_send` found. */
enum { IS_START = 1, IS_LAST = 2, IS_EMPTY = 4, HAD_IT_ALL = 8 };

/* It takes `baggage`, which may be NULL. */
static PyObject *with_more(PyObject *baggage, Text value) {
    PyObject *more = PyUnicode_DecodeLatin1(value.start, value.size, NULL);
    if (baggage && more) {
        REPLACE(more, PyUnicode_FromFormat("%U,%U", baggage, more));
    }
    Py_XDECREF(baggage);
    return more;
}

/* The answer of that method, which is asked once for each `key`. If it raises, the answer is False. */
static PyObject *judged(Middleware *self, PyObject *method, PyObject *key) {
    PyObject *answer = look_up(self->judged, key);
    if (!answer && !((answer = PyObject_CallMethodObjArgs((PyObject *)self, method, key, NULL)) &&
                     PyDict_SetItem(self->judged, key, answer) == 0)) {
        PyErr_Clear();
        REPLACE(answer, Py_NewRef(Py_False));
    }
    return answer;
}

/* A message cannot be put back, so nothing is read ahead beneath a layer that may want it. */
static bool is_called_by_server(Middleware *self) {
    PyObject *frame = Py_XNewRef((PyObject *)PyEval_GetFrame()), *answer = Py_NewRef(Py_None);
    while (frame && answer == Py_None) {
        REPLACE(frame, PyObject_GetAttr(frame, name.f_back));
        PyObject *globals = frame && frame != Py_None ? PyObject_GetAttr(frame, name.f_globals) : NULL;
        PyObject *module = globals ? look_up(globals, name.__name__) : NULL;
        REPLACE(answer, module ? judged(self, name._is_server, module) : Py_NewRef(Py_False));
        Py_XDECREF(module);
        Py_XDECREF(globals);
    }
    PyErr_Clear();
    Py_XDECREF(frame);
    return take_truth(answer);
}

/* What `receive` is a method of, if that tells of hang-ups. It raises nothing. */
static PyObject *telling_server(Middleware *self, PyObject *receive) {
    PyObject *server = PyObject_GetAttr(receive, name.__self__);
    if (!server || !take_truth(judged(self, name._tells_of_hang_ups, (PyObject *)Py_TYPE(server))) ||
        !PyObject_HasAttr(server, name.disconnected) || has_paused(server)) {
        PyErr_Clear();
        Py_CLEAR(server);
    }
    return server;
}

static PyObject *outer_of(Middleware *self, PyObject *scope) {
    PyObject *type = look_up(scope, name.type);
    Text kind = text_of(type);
    bool is_http = IS(kind, "http");
    Py_XDECREF(type);
    if (!is_http) {
        return NULL;
    }
    PyObject *prefix = look_up(scope, name.root_path), *path = look_up(scope, name.path);
    if (text_of(prefix).size && path) {
        PyObject *both = PyObject_CallMethodObjArgs((PyObject *)self, name._split, prefix, path, NULL);
        PyErr_Clear();
        REPLACE(prefix, item_at(both, 0));
        REPLACE(path, item_at(both, 1));
        Py_XDECREF(both);
    }
    return outer_if_measured(self, asgi_type, prefix, path);
}

PyObject *open_asgi(Middleware *middleware, PyObject *const *args, Py_ssize_t count) {
    PyObject *outer = has_count(count, 3, 3) ? outer_of(middleware, args[0]) : NULL;
    if (!outer) {
        return none_if(!PyErr_Occurred());
    }
    PyObject *scope = args[0], *receive = args[1], *pair, *baggage = NULL;
    PyObject *headers = look_up(scope, name.headers);
    if (headers && !is_listed(headers)) {
        REPLACE(headers, PySequence_List(headers));
        PyErr_Clear();
    }
    bool expects_continue = false, may_pause = false;
    for (Py_ssize_t index = 0; (pair = item_at(headers, index)); index++) {
        PyObject *key = item_at(pair, 0), *value = NULL;
        Text header = text_of(key);
        if (IS_NAMED(header, "baggage") && !(baggage = with_more(baggage, text_of(value = item_at(pair, 1))))) {
            PyErr_Clear();
        }
        expects_continue |= IS_NAMED(header, "expect");
        may_pause |= IS_NAMED(header, "transfer-encoding") || IS_NAMED(header, "upgrade") ||
                     (IS_NAMED(header, "content-length") &&
                      text_of(value = item_at(pair, 1)).size > SHORT_BODY_DIGITS);
        Py_XDECREF(value);
        Py_XDECREF(key);
        Py_DECREF(pair);
    }
    Py_XDECREF(headers);
    AsgiVisit *self = (AsgiVisit *)new_visit(middleware, outer, baggage);
    if (!self) {
        return NULL;
    }
    self->receive = Py_NewRef(receive);
    self->send = Py_NewRef(args[2]);
    self->expects_continue = expects_continue;
    self->visit.length.is_head = is_head(scope, name.method);
    self->visit.sees_client = is_called_by_server(middleware);
    /* A server stops reading at a long body that nobody takes, or after an offer of another protocol. */
    self->visit.server = self->visit.sees_client && !may_pause ? telling_server(middleware, receive) : NULL;
    if (!went_well(PyObject_CallFunctionObjArgs(set_running, self, NULL))) {
        Py_CLEAR(self);
    }
    return (PyObject *)self;
}

static PyObject *asgi_close(Visit *self, PyObject *Py_UNUSED(nothing)) {
    return none_if(went_well(PyObject_CallFunctionObjArgs(set_running, self->outer, NULL)) &&
                   (has_ended(self) || finish(self, true)));
}

static PyObject *asgi_note_closed(AsgiVisit *self, PyObject *Py_UNUSED(nothing)) {
    note_closed(&self->visit);
    Py_RETURN_NONE;
}

static PyObject *asgi_before_send(AsgiVisit *self, PyObject *message) {
    Visit *visit = &self->visit;
    ask_server(visit);
    long found = visit->length.has_begun && is_complete(&visit->length) ? HAD_IT_ALL : 0;
    PyObject *type = look_up(message, name.type), *chunk = NULL;
    Text kind = text_of(type);
    bool is_body = IS(kind, "http.response.body"), is_last = false;
    if (is_body || IS(kind, "http.response.zerocopysend") || IS(kind, "http.response.pathsend")) {
        is_last = !take_truth(look_up(message, name.more_body)) && !self->has_trailers;
        if (is_body) {
            add_chunk(&visit->length, chunk = look_up(message, name.body));
        } else { /* The server reads a file, whose length is not known here. */
            expect_no_body(&visit->length);
        }
    } else if (IS(kind, "http.response.trailers")) {
        is_last = !take_truth(look_up(message, name.more_trailers));
    } else if (IS(kind, "http.response.start")) {
        found |= IS_START;
    }
    Py_XDECREF(type);
    found |= take_truth(chunk) ? 0 : IS_EMPTY;
    if (is_last) {
        visit->open_in = 0;
        found |= IS_LAST;
    }
    return PyLong_FromLong(found);
}

static void note_start(AsgiVisit *self, PyObject *message) {
    PyObject *given = look_up(message, name.status), *headers = look_up(message, name.headers);
    PyObject *number = given ? PyNumber_Long(given) : NULL;
    long status = number ? PyLong_AsLong(number) : 0;
    PyErr_Clear();
    ask_server(&self->visit);
    declare(&self->visit.length, status, headers);
    self->has_trailers = take_truth(look_up(message, name.trailers));
    if (!self->visit.client_left) {
        self->visit.status = (int)status;
    }
    Py_XDECREF(number);
    Py_XDECREF(headers);
    Py_XDECREF(given);
}

static PyObject *asgi_after_send(AsgiVisit *self, PyObject *const *args, Py_ssize_t count) {
    long found = has_count(count, 2, 2) ? PyLong_AsLong(args[0]) : -1;
    if (found == -1 && PyErr_Occurred()) {
        return NULL;
    }
    Visit *visit = &self->visit;
    if (found & IS_START) {
        note_start(self, args[1]);
    }
    if (!(found & IS_LAST)) {
        Py_RETURN_NONE;
    }
    bool failed = is_broken(&visit->length);
    bool may_be_cut_short = !visit->length.is_declared && visit->length.sent_bytes && found & IS_EMPTY;
    if (may_be_cut_short && !failed && !visit->client_left) {
        return PyObject_CallMethodObjArgs((PyObject *)self, name._hold, NULL);
    }
    return none_if(finish(visit, failed));
}

static PyObject *asgi_after_failed_send(AsgiVisit *self, PyObject *args) {
    int found, is_hang_up;
    if (!PyArg_ParseTuple(args, "ip", &found, &is_hang_up)) {
        return NULL;
    }
    Visit *visit = &self->visit;
    ask_server(visit);
    if (is_hang_up) {
        visit->client_left = true;
        visit->abandoned |= !(found & HAD_IT_ALL);
    }
    if (!(found & IS_LAST)) {
        Py_RETURN_NONE;
    }
    visit->client_left |= visit->is_closed; /* The app gave up the send because of it. */
    return none_if(finish(visit, true));
}

static int asgi_traverse(AsgiVisit *self, visitproc visit, void *arg) {
    Py_VISIT(self->receive);
    Py_VISIT(self->send);
    Py_VISIT(self->held);
    return visit_traverse(&self->visit, visit, arg);
}

static int asgi_clear(AsgiVisit *self) {
    Py_CLEAR(self->receive);
    Py_CLEAR(self->send);
    Py_CLEAR(self->held);
    return visit_clear(&self->visit);
}

static void asgi_dealloc(AsgiVisit *self) {
    PyObject_GC_UnTrack(self);
    asgi_clear(self);
    visit_dealloc((PyObject *)self);
}

static PyMethodDef methods[] = {
    METHOD("_close", asgi_close, METH_NOARGS),
    METHOD("_note_closed", asgi_note_closed, METH_NOARGS),
    METHOD("_before_send", asgi_before_send, METH_O),
    METHOD("_after_send", asgi_after_send, METH_FASTCALL),
    METHOD("_after_failed_send", asgi_after_failed_send, METH_VARARGS),
    {0},
};

static PyMemberDef members[] = {
    {"_receive", T_OBJECT_EX, offsetof(AsgiVisit, receive), READONLY, NULL},
    {"_send", T_OBJECT_EX, offsetof(AsgiVisit, send), READONLY, NULL},
    {"_held", T_OBJECT, offsetof(AsgiVisit, held), 0, NULL},
    {"_server", T_OBJECT, offsetof(Visit, server), READONLY, NULL},
    {"_expects_continue", T_BOOL, offsetof(AsgiVisit, expects_continue), READONLY, NULL},
    {0},
};

PyType_Spec asgi_spec = {
    .name = "switchback.node._middleware.AsgiVisitBase",
    .basicsize = sizeof(AsgiVisit),
    .flags = BASE_FLAGS | Py_TPFLAGS_DISALLOW_INSTANTIATION,
    .slots = (PyType_Slot[]){
        {Py_tp_traverse, asgi_traverse},
        {Py_tp_clear, asgi_clear},
        {Py_tp_dealloc, asgi_dealloc},
        {Py_tp_methods, methods},
        {Py_tp_members, members},
        {0},
    },
};
