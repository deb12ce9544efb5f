/* What _middleware.c, _visit.c, _asgi.c, _wsgi.c and _bodies.c need. They make the module of _middleware.pyi.
 *
 * Nothing that an app or a server hands over is trusted to have the right type. What cannot be read is left to the
 * server, and raises nothing here.
 *
 * There is no lock. C sets each reference once, before other threads can see it, and uses those that
 * change as attributes. Threads that race for a flag get no worse than they would in Python.
 */
#include "../_stable_abi.h"

#include <strings.h>
#include <structmember.h>

/* Counts a response's bytes against its `Content-Length`. */
typedef struct {
    int64_t declared_bytes, sent_bytes;
    bool is_declared, has_begun, has_no_body, is_spoiled;
    bool is_head, takes_only_bytes;
} Length;

typedef struct {
    PyObject_HEAD
    PyObject *node, *carrier, *outer, *request, *token, *baggage, *metrics;
    PyObject *server; /* One that says in `disconnected` whether the client has gone, or NULL. */
    int64_t began_ns;
    unsigned long open_in; /* The process in which it is open, by its count of forks, or 0. */
    int status;
    bool client_left, abandoned, sees_client, is_closed;
    Length length;
} Visit;

typedef struct {
    Visit visit;
    PyObject *environ, *start, *write;
    int64_t looked_ns;
    bool is_taken, may_be_longer;
} WsgiVisit;

typedef struct {
    PyObject_HEAD
    PyObject *app, *node, *carrier;
    PyObject *skip;   /* NULL until the rest is set. */
    PyObject *judged; /* What its subclass has said of modules and types. */
    PyTypeObject *visit_type;
} Middleware;

#define NAMES(X)                                                                                                 \
    X(abandoned) X(begin) X(body) X(close) X(disconnected) X(error) X(f_back) X(f_globals) X(get) X(headers)     \
    X(flow) X(read_paused)                                                                                       \
    X(latency_ms) X(method) X(metrics) X(more_body) X(more_trailers) X(path) X(record) X(root_path) X(status)    \
    X(token) X(trailers) X(type) X(__name__) X(__self__) X(_compare) X(_has_hung_up) X(_hold) X(_is_server)      \
    X(_note_server_error) X(_split) X(_takes_only_bytes) X(_tells_of_hang_ups) X(_watch_write) X(_wrap) X(_write) \
    X(HTTP_BAGGAGE) X(PATH_INFO) X(REQUEST_METHOD) X(SCRIPT_NAME)
#define DECLARE(each) PyObject *each;
typedef struct {
    NAMES(DECLARE)
    PyObject *uwsgi_version, *file_wrapper, *root;
} Names;

/* Not for other libraries, which may well have the same names. */
#pragma GCC visibility push(hidden)
extern Names name;
extern PyObject *get_running, *set_running, *reset_running;
extern PyTypeObject *visit_type, *asgi_type, *wsgi_type, *chunks_type, *body_type, *list_body_type;
extern PyType_Spec visit_spec, asgi_spec, wsgi_spec, chunks_spec, body_spec, list_body_spec;

PyObject *open_visit(PyObject *node);
PyObject *outer_if_measured(Middleware *self, PyTypeObject *kind, PyObject *prefix, PyObject *path);

bool prepare_visits(void);
int64_t monotonic_ns(void);
bool has_ended(Visit *self);
Visit *new_visit(Middleware *middleware, PyObject *outer, PyObject *baggage);
int visit_traverse(Visit *self, visitproc visit, void *arg);
int visit_clear(Visit *self);
void visit_dealloc(PyObject *self);
void note_closed(Visit *self);
/* Whether a server has stopped reading from its client, so that it cannot see it go. It raises nothing. */
bool has_paused(PyObject *server);
void ask_server(Visit *self);
bool finish(Visit *self, bool failed);
void declare(Length *length, long status, PyObject *headers);
void add_chunk(Length *length, PyObject *chunk);

PyObject *open_asgi(Middleware *self, PyObject *const *args, Py_ssize_t count);

PyObject *serve_wsgi(Middleware *self, PyObject *const *args, Py_ssize_t count);
bool look_for_client(WsgiVisit *self);
PyObject *enter(WsgiVisit *self);
bool leave(WsgiVisit *self, PyObject *outer);
PyObject *within(WsgiVisit *self, PyObject *call, PyObject *first, PyObject *second);

bool prepare_bodies(void);
PyObject *new_list_body(WsgiVisit *visit, PyObject *chunks);
#pragma GCC visibility pop

static inline bool is_complete(const Length *length) { /* A client can tell that it has it all. */
    return length->is_declared && length->sent_bytes >= length->declared_bytes;
}

static inline bool is_broken(const Length *length) {
    return !length->has_no_body &&
           (length->is_spoiled || (length->is_declared && length->declared_bytes != length->sent_bytes));
}

static inline void expect_no_body(Length *length) {
    length->declared_bytes = 0;
    length->is_declared = length->has_no_body = true;
}

/* Borrowed from its object, and ended by a zero. */
typedef struct {
    const char *start;
    Py_ssize_t size;
} Text;

/* Empty for what is neither bytes nor text. */
static inline Text text_of(PyObject *object) {
    Text text = {NULL, 0};
    if (object && PyBytes_Check(object)) {
        text = (Text){PyBytes_AsString(object), Py_SIZE(object)};
    } else if (object && PyUnicode_Check(object) && !(text.start = PyUnicode_AsUTF8AndSize(object, &text.size))) {
        PyErr_Clear();
    }
    return text.start ? text : (Text){"", 0};
}

#define IS(text, literal) ((text).size == sizeof literal - 1 && !memcmp((text).start, literal, sizeof literal - 1))
#define IS_NAMED(text, literal) ((text).size == sizeof literal - 1 && !strcasecmp((text).start, literal))

/* `mapping.get(key)`, as a new reference or NULL. It raises nothing. */
static inline PyObject *look_up(PyObject *mapping, PyObject *key) {
    PyObject *value = NULL;
    if (!PyDict_CheckExact(mapping)) {
        value = PyObject_CallMethodObjArgs(mapping, name.get, key, NULL);
    } else {
#ifdef Py_GIL_DISABLED
        PyDict_GetItemRef(mapping, key, &value);
#else
        value = Py_XNewRef(PyDict_GetItemWithError(mapping, key));
#endif
    }
    if (!value) {
        PyErr_Clear();
    }
    return value;
}

/* It takes the reference, which may be NULL, and raises nothing. */
static inline bool take_truth(PyObject *value) {
    int truth = value ? PyObject_IsTrue(value) : -1;
    Py_XDECREF(value);
    if (truth < 0) {
        PyErr_Clear();
    }
    return truth > 0;
}

static inline bool is_listed(PyObject *items) { return items && (PyList_Check(items) || PyTuple_Check(items)); }

/* Of a list or a tuple: a new reference, or NULL past its end. It raises nothing. */
static inline PyObject *item_at(PyObject *items, Py_ssize_t index) {
    if (!is_listed(items) || index >= Py_SIZE(items)) {
        return NULL;
    }
    if (PyTuple_Check(items)) {
        return Py_XNewRef(PyTuple_GetItem(items, index));
    }
#ifdef Py_GIL_DISABLED
    PyObject *item = PyList_GetItemRef(items, index);
    if (!item) {
        PyErr_Clear();
    }
    return item;
#else
    return Py_XNewRef(PyList_GetItem(items, index));
#endif
}

static inline bool is_head(PyObject *mapping, PyObject *key) {
    PyObject *method = look_up(mapping, key);
    Text text = text_of(method);
    bool found = IS(text, "HEAD");
    Py_XDECREF(method);
    return found;
}

/* It takes the result of a call that gives nothing, and says whether that succeeded. */
static inline bool went_well(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

static inline PyObject *none_if(bool succeeded) { return succeeded ? Py_NewRef(Py_None) : NULL; }

static inline bool has_count(Py_ssize_t count, Py_ssize_t least, Py_ssize_t most) {
    return (count >= least && count <= most) || PyErr_Format(PyExc_TypeError, "wrong number of arguments");
}

/* Each instance owns a reference to its type. */
static inline void free_tracked(PyObject *self) {
    PyTypeObject *type = Py_TYPE(self);
    PyObject_GC_Del(self);
    Py_DECREF((PyObject *)type);
}

#define METHOD(label, function, flags) {label, (PyCFunction)(void (*)(void))function, flags, NULL}
#define BASE_FLAGS (Py_TPFLAGS_IMMUTABLETYPE | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC)
