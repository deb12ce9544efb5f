/* Which requests a middleware measures, and the module that holds all of its native parts.
 *
 * It measures a request unless its path is skipped, with or without the prefix of its app. An app that is mounted in
 * another may have the middleware too. Then the outer one measures.
 */
#include "_visit.h"

Names name;
PyObject *get_running, *set_running, *reset_running;
PyTypeObject *visit_type, *asgi_type, *wsgi_type, *chunks_type, *body_type, *list_body_type;

/* A new reference to the innermost visit whose response has not ended, of `node` unless that is None. Or to None. */
PyObject *open_visit(PyObject *node) {
    PyObject *innermost = PyObject_CallNoArgs(get_running), *found = Py_None;
    for (PyObject *each = innermost; each && each != Py_None && PyObject_TypeCheck(each, visit_type);) {
        if (node == Py_None || ((Visit *)each)->node == node) {
            found = has_ended((Visit *)each) ? Py_None : each;
            break;
        }
        each = ((Visit *)each)->outer;
    }
    REPLACE(innermost, innermost ? Py_NewRef(found) : NULL);
    return innermost;
}

static bool is_skipped(Middleware *self, PyObject *prefix, PyObject *path) {
    PyObject *whole = path && text_of(prefix).size ? PyUnicode_Concat(prefix, path) : NULL;
    bool found = (whole && PySet_Contains(self->skip, whole) > 0) ||
                 (path && !PyErr_Occurred() && PySet_Contains(self->skip, path) > 0);
    PyErr_Clear();
    Py_XDECREF(whole);
    return found;
}

/* It takes `prefix` and `path`, which may be NULL. For a request to measure, it gives the visit around it, or None. */
PyObject *outer_if_measured(Middleware *self, PyTypeObject *kind, PyObject *prefix, PyObject *path) {
    bool is_ready = self->skip && PyType_IsSubtype(self->visit_type, kind);
    PyObject *outer = is_ready && !is_skipped(self, prefix, path) ? open_visit(Py_None) : NULL;
    Py_XDECREF(prefix);
    Py_XDECREF(path);
    if (!is_ready) {
        PyErr_SetString(PyExc_TypeError, "this middleware has no app of that kind");
    }
    PyObject *own = outer && outer != Py_None ? open_visit(self->node) : Py_NewRef(Py_None);
    if (own != Py_None) {
        Py_CLEAR(outer);
    }
    Py_XDECREF(own);
    return outer;
}

static int middleware_init(Middleware *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *app, *node, *carrier, *skip, *type;
    if (!PyArg_ParseTuple(args, "OOOO!O!", &app, &node, &carrier, &PyFrozenSet_Type, &skip, &PyType_Type, &type)) {
        return -1;
    }
    if (self->app) {
        PyErr_SetString(PyExc_RuntimeError, "a middleware cannot be changed");
        return -1;
    }
    self->app = Py_NewRef(app);
    self->node = Py_NewRef(node);
    self->carrier = Py_NewRef(carrier);
    self->visit_type = (PyTypeObject *)Py_NewRef(type);
    self->skip = (self->judged = PyDict_New()) ? Py_NewRef(skip) : NULL;
    return self->skip ? 0 : -1;
}

#define EACH_REFERENCE(X) \
    X(self->skip); X(self->app); X(self->node); X(self->carrier); X(self->judged); X(self->visit_type)

static int middleware_traverse(Middleware *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    EACH_REFERENCE(Py_VISIT);
    return 0;
}

static void middleware_dealloc(Middleware *self) {
    PyObject_GC_UnTrack(self);
    EACH_REFERENCE(Py_CLEAR);
    free_tracked((PyObject *)self);
}

static PyMethodDef middleware_methods[] = {
    METHOD("_open_asgi", open_asgi, METH_FASTCALL),
    METHOD("_serve_wsgi", serve_wsgi, METH_FASTCALL),
    {0},
};

static PyMemberDef middleware_members[] = {
    {"_app", T_OBJECT_EX, offsetof(Middleware, app), READONLY, NULL},
    {0},
};

static PyType_Spec middleware_spec = {
    .name = "switchback.node._middleware.MiddlewareBase",
    .basicsize = sizeof(Middleware),
    .flags = BASE_FLAGS,
    .slots = (PyType_Slot[]){
        {Py_tp_new, PyType_GenericNew},
        {Py_tp_init, middleware_init},
        {Py_tp_traverse, middleware_traverse},
        {Py_tp_dealloc, middleware_dealloc},
        {Py_tp_methods, middleware_methods},
        {Py_tp_members, middleware_members},
        {0},
    },
};

/* The module */

static PyObject *find_open_visit(PyObject *Py_UNUSED(module), PyObject *const *args, Py_ssize_t count) {
    return has_count(count, 0, 1) ? open_visit(count ? args[0] : Py_None) : NULL;
}

static PyTypeObject *add_type(PyObject *module, PyType_Spec *spec, PyTypeObject *base) {
    PyTypeObject *type = (PyTypeObject *)PyType_FromSpecWithBases(spec, (PyObject *)base);
    return type && PyModule_AddType(module, type) == 0 ? type : NULL;
}

static bool add_running(PyObject *module) {
    PyObject *library = PyImport_ImportModule("contextvars");
    PyObject *type = library ? PyObject_GetAttrString(library, "ContextVar") : NULL;
    PyObject *args = type ? Py_BuildValue("(s)", "switchback") : NULL;
    PyObject *keywords = args ? Py_BuildValue("{sO}", "default", Py_None) : NULL;
    PyObject *running = keywords ? PyObject_Call(type, args, keywords) : NULL;
    bool added = running && (get_running = PyObject_GetAttrString(running, "get")) &&
                 (set_running = PyObject_GetAttrString(running, "set")) &&
                 (reset_running = PyObject_GetAttrString(running, "reset")) &&
                 PyModule_AddObjectRef(module, "running", running) == 0;
    Py_XDECREF(running);
    Py_XDECREF(keywords);
    Py_XDECREF(args);
    Py_XDECREF(type);
    Py_XDECREF(library);
    return added;
}

#define INTERN(each) (name.each = PyUnicode_InternFromString(#each)) &&

PyMODINIT_FUNC PyInit__middleware(void) {
    static PyMethodDef methods[] = {METHOD("open_visit", find_open_visit, METH_FASTCALL), {0}};
    static PyModuleDef definition = {
        PyModuleDef_HEAD_INIT, .m_name = "switchback.node._middleware", .m_size = -1, .m_methods = methods};
    PyObject *module = new_module(&definition);
    if (!(module && NAMES(INTERN)(name.uwsgi_version = PyUnicode_InternFromString("uwsgi.version")) &&
          (name.file_wrapper = PyUnicode_InternFromString("wsgi.file_wrapper")) &&
          (name.root = PyUnicode_InternFromString("/")) && prepare_visits() && prepare_bodies() &&
          add_running(module) && add_type(module, &middleware_spec, NULL) &&
          (visit_type = add_type(module, &visit_spec, NULL)) &&
          (asgi_type = add_type(module, &asgi_spec, visit_type)) &&
          (wsgi_type = add_type(module, &wsgi_spec, visit_type)) &&
          (chunks_type = add_type(module, &chunks_spec, NULL)) && (body_type = add_type(module, &body_spec, NULL)) &&
          (list_body_type = add_type(module, &list_body_spec, &PyList_Type)))) {
        Py_CLEAR(module);
    }
    return module;
}
