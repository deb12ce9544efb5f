/* What a process does that Python cannot watch: a fatal signal, its exit status, and C's exit.
 * Also what mapped files need and Python lacks.
 * _process.pyi documents the calls, and exits.py says how they fit together.
 */
#include "../_stable_abi.h"

#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#ifdef __linux__
#include <sys/vfs.h>
#endif

static volatile sig_atomic_t watched_pid; /* A forked child inherits all of this, and must not act on it. */
static volatile sig_atomic_t wake_descriptor, deadline_s, received;
static PyObject *stop_main_thread, *before_exit;

/* SIGABRT and SIGTERM. A handler may catch one and then exit with any status, so it is noted on its way there. */

static volatile sig_atomic_t signalled_pids[NSIG];
static void (*watched_handlers[NSIG])(int);

static bool has_had(int number) { return signalled_pids[number] == getpid(); }

static void on_watched(int number) {
    signalled_pids[number] = getpid();
    watched_handlers[number](number);
}

static PyObject *watch_handler(PyObject *Py_UNUSED(module), PyObject *args) {
    int number;
    struct sigaction action;
    if (!PyArg_ParseTuple(args, "i", &number)) {
        return NULL;
    }
    if (sigaction(number, NULL, &action) == 0 && !(action.sa_flags & SA_SIGINFO) && action.sa_handler != SIG_DFL &&
        action.sa_handler != SIG_IGN && action.sa_handler != on_watched) {
        watched_handlers[number] = action.sa_handler;
        action.sa_handler = on_watched;
        sigaction(number, &action, NULL);
    }
    Py_RETURN_NONE;
}

/* The exit status. By the time that C's exit has it, Python is gone, and nothing can be sent. But the interpreter
 * takes it from SystemExit's `code` before any exit handler runs, and nothing else reads that with no frame. */

static volatile sig_atomic_t failing_pid;
static bool is_orderly[256] = {true};
static PyObject *plain_code;

static bool is_failing(void) { return failing_pid == getpid() || has_had(SIGABRT); }

static void set_status(long status) {
    status &= 0xff;
    failing_pid = is_orderly[status] || (has_had(SIGTERM) && status != 1) ? 0 : getpid();
}

static PyObject *get_code(PyObject *error, void *Py_UNUSED(nothing)) {
    PyObject *code = PyObject_CallMethod(plain_code, "__get__", "(O)", error);
    if (code && !PyEval_GetFrame()) {
        int overflow;
        set_status(code == Py_None ? 0 : PyLong_Check(code) ? PyLong_AsLongAndOverflow(code, &overflow) : 1);
    }
    return code;
}

static int set_code(PyObject *error, PyObject *code, void *Py_UNUSED(nothing)) {
    PyObject *result = code ? PyObject_CallMethod(plain_code, "__set__", "(OO)", error, code)
                            : PyObject_CallMethod(plain_code, "__delete__", "(O)", error);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static PyObject *watch_status(PyObject *Py_UNUSED(module), PyObject *args) {
    static PyGetSetDef definition = {"code", get_code, set_code, "exception code", NULL};
    PyObject *attributes, *orderly;
    if (!PyArg_ParseTuple(args, "O!S", &PyDict_Type, &attributes, &orderly)) {
        return NULL;
    }
    for (Py_ssize_t index = 0; index < PyBytes_Size(orderly); index++) {
        is_orderly[(unsigned char)PyBytes_AsString(orderly)[index]] = true;
    }
    if (plain_code) { /* Another interpreter of this process came first. */
        Py_RETURN_NONE;
    }
    if (!(plain_code = PyMapping_GetItemString(attributes, "code"))) {
        return NULL;
    }
    PyObject *watched = PyDescr_NewGetSet((PyTypeObject *)PyExc_SystemExit, &definition);
    bool is_set = watched && PyDict_SetItemString(attributes, "code", watched) == 0;
    Py_XDECREF(watched);
    PyType_Modified((PyTypeObject *)PyExc_SystemExit);
    return is_set ? Py_NewRef(Py_None) : NULL;
}

/* Python 3.11's sys.exit makes its exception only once something catches it, so there may be no `code` to read.
 * The function is changed in place, since `sys.exit(main())` has looked it up before `main` connects. */

typedef PyObject *(*FastFunction)(PyObject *, PyObject *const *, Py_ssize_t);
static FastFunction lazy_exit;

static PyObject *eager_exit(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    PyObject *type, *value, *trace;
    lazy_exit(module, args, count);
    PyErr_Fetch(&type, &value, &trace);
    if (!(value && PyTuple_Check(value) && PyTuple_Size(value) < 2)) { /* That would change such a one's status. */
        PyErr_NormalizeException(&type, &value, &trace);
    }
    PyErr_Restore(type, value, trace);
    return NULL;
}

static PyObject *make_eager(PyObject *Py_UNUSED(module), PyObject *function) {
    static PyMethodDef definition;
    struct {
        PyObject_HEAD
        PyMethodDef *definition;
    } *in_3_11 = (void *)function;
    if (Py_Version < 0x030c0000 && !lazy_exit && PyCFunction_Check(function) &&
        PyCFunction_GetFlags(function) == METH_FASTCALL && strcmp(in_3_11->definition->ml_name, "exit") == 0) {
        definition = *in_3_11->definition;
        lazy_exit = (FastFunction)(void (*)(void))definition.ml_meth;
        definition.ml_meth = (PyCFunction)(void (*)(void))eager_exit;
        in_3_11->definition = &definition;
    }
    Py_RETURN_NONE;
}

static PyObject *note_status(PyObject *Py_UNUSED(module), PyObject *args) {
    int status;
    if (!PyArg_ParseTuple(args, "i", &status)) {
        return NULL;
    }
    set_status(status);
    Py_RETURN_NONE;
}

static PyObject *has_failed(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    return PyBool_FromLong(is_failing());
}

/* Words in shared memory that hold this process's pid until it ends in order. */

#define MAX_WORDS 64
static int64_t *pid_words[MAX_WORDS];
static volatile sig_atomic_t words_pid, word_count;

static void clear_words(void) {
    for (int index = 0; words_pid == getpid() && !is_failing() && index < word_count; index++) {
        int64_t pid = words_pid;
        __atomic_compare_exchange_n(pid_words[index], &pid, 0, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    }
}

static bool add_word(int64_t *word) {
    if (words_pid != getpid()) {
        word_count = 0;
        words_pid = getpid();
    }
    if (word_count == MAX_WORDS) {
        return false;
    }
    pid_words[word_count] = word;
    word_count++;
    return true;
}

static PyObject *clear_at_end(PyObject *module, PyObject *args) {
    Py_buffer memory; /* Not released once added, so it stays mapped. */
    bool added;
    if (!PyArg_ParseTuple(args, "w*", &memory)) {
        return NULL;
    }
    Py_BEGIN_CRITICAL_SECTION(module);
    added = memory.len >= (Py_ssize_t)sizeof(int64_t) && add_word(memory.buf);
    Py_END_CRITICAL_SECTION();
    if (!added) {
        PyBuffer_Release(&memory);
    }
    return PyBool_FromLong(added);
}

static PyObject *end_in_order(PyObject *Py_UNUSED(module), PyObject *args) {
    int in_order;
    if (!PyArg_ParseTuple(args, "p", &in_order)) {
        return NULL;
    }
    if (in_order) {
        clear_words();
    } else {
        word_count = 0;
    }
    Py_RETURN_NONE;
}

/* Signals */

static void die_of(int number) {
    sigset_t only;
    clear_words();
    sigemptyset(&only);
    sigaddset(&only, number);
    signal(number, SIG_DFL);
    pthread_sigmask(SIG_UNBLOCK, &only, NULL);
    raise(number);
}

static void on_deadline(int Py_UNUSED(number)) { die_of(received); }

/* Every release exports this, though the stable ABI does not list it. Nothing that it lists is safe in a handler. */
PyAPI_FUNC(int) PyGILState_Check(void);

static bool is_dying(void) { return received && watched_pid == getpid(); }

static int call_stop_main_thread(void *Py_UNUSED(nothing)) {
    PyObject *result = PyObject_CallNoArgs(stop_main_thread);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static void on_signal(int number) {
    int saved_errno = errno;
    struct sigaction current;
    sigaction(number, NULL, &current);
    if (current.sa_handler != on_signal) {
        /* A later handler passes its signals on to the one before, where it would have left out the default. */
    } else if (watched_pid != getpid()) {
        die_of(number);
    } else if (!__atomic_exchange_n(&received, number, __ATOMIC_SEQ_CST)) {
        signal(SIGALRM, on_deadline);
        alarm((unsigned)deadline_s);
        if (write(wake_descriptor, "", 1) != 1) {
            die_of(number);
        }
        /* This takes a lock that the interrupted code may hold, for a few instructions. The alarm covers that. */
        Py_AddPendingCall(call_stop_main_thread, NULL);
    }
    errno = saved_errno;
}

static PyObject *delay_default(PyObject *Py_UNUSED(module), PyObject *args) {
    int number;
    struct sigaction action;
    if (!PyArg_ParseTuple(args, "i", &number)) {
        return NULL;
    }
    if (sigaction(number, NULL, &action) == 0 && action.sa_handler == SIG_DFL) {
        action.sa_handler = on_signal;
        action.sa_flags = SA_RESTART | SA_ONSTACK;
        sigemptyset(&action.sa_mask);
        sigaction(number, &action, NULL);
    }
    Py_RETURN_NONE;
}

static PyObject *dying(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    return PyBool_FromLong(is_dying());
}

static PyObject *stop_if_dying(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if (is_dying()) {
        PyEval_SaveThread();
        for (;;) {
            pause();
        }
    }
    Py_RETURN_NONE;
}

/* C's exit. uWSGI calls it from a signal handler, and skips Python's hooks if a request is running. With the GIL
 * held, the interpreter may have been interrupted anywhere, and then no Python code can safely run. So such a
 * signal is handed to uWSGI a moment later, between two instructions and without the GIL. */
static void (*server_handlers[NSIG])(int);
static volatile sig_atomic_t deferred;

static void run_deferred(int Py_UNUSED(alarm_number)) {
    int number = __atomic_exchange_n(&deferred, 0, __ATOMIC_SEQ_CST);
    if (number) {
        server_handlers[number](number);
    }
}

static int call_server_handler(void *Py_UNUSED(nothing)) {
    Py_BEGIN_ALLOW_THREADS
    run_deferred(0);
    Py_END_ALLOW_THREADS
    return 0;
}

static void on_server_signal(int number) {
    int saved_errno = errno;
    if (!deferred && watched_pid == getpid() && PyGILState_Check()) {
        deferred = number;
        signal(SIGALRM, run_deferred); /* The main thread may never reach another instruction. */
        alarm(1);
        Py_AddPendingCall(call_server_handler, NULL);
    } else {
        server_handlers[number](number);
    }
    errno = saved_errno;
}

static PyObject *defer_handler(PyObject *Py_UNUSED(module), PyObject *args) {
    int number;
    struct sigaction action;
    if (!PyArg_ParseTuple(args, "i", &number)) {
        return NULL;
    }
    if (sigaction(number, NULL, &action) == 0 && !(action.sa_flags & SA_SIGINFO) && action.sa_handler != SIG_DFL &&
        action.sa_handler != SIG_IGN && action.sa_handler != on_signal && action.sa_handler != on_server_signal) {
        server_handlers[number] = action.sa_handler;
        action.sa_handler = on_server_signal;
        sigaction(number, &action, NULL);
    }
    Py_RETURN_NONE;
}

static void at_c_exit(void) {
    clear_words();
    if (watched_pid == getpid() && Py_IsInitialized() && !PyGILState_Check()) {
        PyGILState_STATE state = PyGILState_Ensure();
        Py_XDECREF(PyObject_CallNoArgs(before_exit));
        PyErr_Clear();
        PyGILState_Release(state);
    }
}

#ifdef __GLIBC__
static void at_c_exit_with(int status, void *Py_UNUSED(nothing)) {
    set_status(status);
    at_c_exit();
}

static void watch_c_exit(void) { on_exit(at_c_exit_with, NULL); }
#else
static void watch_c_exit(void) { atexit(at_c_exit); }
#endif

static PyObject *watch(PyObject *Py_UNUSED(module), PyObject *args) {
    int descriptor, seconds;
    PyObject *stop, *exiting;
    if (!PyArg_ParseTuple(args, "iiOO", &descriptor, &seconds, &stop, &exiting)) {
        return NULL;
    }
    if (!before_exit) {
        watch_c_exit();
    }
    REPLACE(stop_main_thread, Py_NewRef(stop));
    REPLACE(before_exit, Py_NewRef(exiting));
    if (watched_pid != getpid()) {
        received = 0;
    }
    wake_descriptor = descriptor;
    deadline_s = seconds;
    watched_pid = getpid();
    Py_RETURN_NONE;
}

static PyObject *unwatch(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if (is_dying()) {
        die_of(received);
    }
    watched_pid = 0;
    Py_RETURN_NONE;
}

/* File systems */

static PyObject *copies_on_write(PyObject *Py_UNUSED(module), PyObject *args) {
    int descriptor;
    if (!PyArg_ParseTuple(args, "i", &descriptor)) {
        return NULL;
    }
#ifdef __linux__
    static const uint32_t btrfs = 0x9123683e, zfs = 0x2fc12fc1, bcachefs = 0xca451a4e;
    struct statfs found;
    if (fstatfs(descriptor, &found) != 0) {
        return PyErr_SetFromErrno(PyExc_OSError);
    }
    uint32_t type = (uint32_t)found.f_type;
    return PyBool_FromLong(type == btrfs || type == zfs || type == bcachefs);
#else
    return Py_NewRef(Py_False);
#endif
}

/* A handler may be walking this list at any time, so an entry is reused but never freed. */
static struct guarded {
    char *volatile start; /* NULL while the entry is unused. */
    size_t size_bytes;
    volatile bool has_faulted;
    char *path;
    struct guarded *next;
} *guarded_files;
static struct sigaction earlier_bus_action;

static void on_bus_error(int number, siginfo_t *fault, void *context) {
    struct guarded *each = __atomic_load_n(&guarded_files, __ATOMIC_SEQ_CST);
    for (; each && fault->si_code == BUS_ADRERR; each = each->next) {
        char *start = each->start;
        size_t size_bytes = each->size_bytes;
        if (start && (uintptr_t)fault->si_addr - (uintptr_t)start < size_bytes &&
            mmap(start, size_bytes, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == start) {
            int earlier_errno = errno;
            each->has_faulted = true;
            unlink(each->path);
            errno = earlier_errno;
            return;
        }
    }
    if (earlier_bus_action.sa_handler == SIG_DFL || earlier_bus_action.sa_handler == SIG_IGN) {
        sigaction(number, &earlier_bus_action, NULL);
        raise(number);
    } else if (earlier_bus_action.sa_flags & SA_SIGINFO) {
        earlier_bus_action.sa_sigaction(number, fault, context);
    } else {
        earlier_bus_action.sa_handler(number);
    }
}

static void stop_guarding(PyObject *capsule) {
    struct guarded *entry = PyCapsule_GetPointer(capsule, NULL);
    char *path = entry->path;
    entry->start = NULL;
    free(path);
}

static struct guarded *unused_entry(void) {
    struct guarded *entry = guarded_files;
    while (entry && entry->start) {
        entry = entry->next;
    }
    if (!entry && (entry = calloc(1, sizeof *entry))) {
        if (!(entry->next = guarded_files)) {
            struct sigaction action = {.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO | SA_ONSTACK};
            sigaction(SIGBUS, &action, &earlier_bus_action);
        }
        __atomic_store_n(&guarded_files, entry, __ATOMIC_SEQ_CST);
    }
    return entry;
}

static PyObject *guard(PyObject *module, PyObject *args) {
    Py_buffer memory;
    const char *given;
    struct guarded *entry = NULL;
    if (!PyArg_ParseTuple(args, "w*y", &memory, &given)) {
        return NULL;
    }
    char *path = strdup(given);
    Py_BEGIN_CRITICAL_SECTION(module);
    if (path && (entry = unused_entry())) {
        entry->size_bytes = (size_t)memory.len;
        entry->has_faulted = false;
        entry->path = path;
        entry->start = memory.buf;
    }
    Py_END_CRITICAL_SECTION();
    PyBuffer_Release(&memory);
    if (!entry) {
        free(path);
        return PyErr_NoMemory();
    }
    return PyCapsule_New(entry, NULL, stop_guarding);
}

static PyObject *has_faulted(PyObject *Py_UNUSED(module), PyObject *capsule) {
    struct guarded *entry = PyCapsule_GetPointer(capsule, NULL);
    return entry ? PyBool_FromLong(entry->has_faulted) : NULL;
}

static PyMethodDef methods[] = {
    {"guard", guard, METH_VARARGS, NULL},
    {"has_faulted", has_faulted, METH_O, NULL},
    {"clear_at_end", clear_at_end, METH_VARARGS, NULL},
    {"end", end_in_order, METH_VARARGS, NULL},
    {"copies_on_write", copies_on_write, METH_VARARGS, NULL},
    {"delay_default", delay_default, METH_VARARGS, NULL},
    {"defer_handler", defer_handler, METH_VARARGS, NULL},
    {"watch_handler", watch_handler, METH_VARARGS, NULL},
    {"watch_status", watch_status, METH_VARARGS, NULL},
    {"make_eager", make_eager, METH_O, NULL},
    {"note_status", note_status, METH_VARARGS, NULL},
    {"has_failed", has_failed, METH_NOARGS, NULL},
    {"is_dying", dying, METH_NOARGS, NULL},
    {"stop_if_dying", stop_if_dying, METH_NOARGS, NULL},
    {"watch", watch, METH_VARARGS, NULL},
    {"unwatch", unwatch, METH_NOARGS, NULL},
    {0},
};

PyMODINIT_FUNC PyInit__process(void) {
    static PyModuleDef definition = {
        PyModuleDef_HEAD_INIT, .m_name = "switchback.node._process", .m_size = -1, .m_methods = methods};
    return new_module(&definition);
}
