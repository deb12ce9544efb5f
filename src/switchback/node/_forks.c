/* Forks that C code makes without Python's hooks. _forks.pyi documents the calls.
 *
 * Such a child gets the GIL as it stood. If another thread held it, or had asked for it, the child waits for
 * that thread for ever. An app with one thread is safe from this, and the SDK's threads must not change that.
 * So each of them counts as awake whenever it may touch the GIL, and such a fork waits until none is.
 */
#include "../_stable_abi.h"

#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <time.h>
#include <unistd.h>

/* A thread that stays awake for longer is waiting for a disk or a name server, and so not for the GIL.
 * The wait is counted in turns, so that a pause of the whole process uses only one of them. */
#define TURNS 200
#define TURN_NS 10000000

/* Every release exports this, though the stable ABI does not list it. */
PyAPI_FUNC(int) PyGILState_Check(void);

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static int awake_threads, waiting_forks;
static pthread_key_t counted;
static _Atomic bool gil_check_is_off; /* Python turns it off once there is a subinterpreter, and it is then always true. */

static void add(int *counter, int change) {
    pthread_mutex_lock(&mutex);
    *counter += change;
    pthread_cond_broadcast(&changed);
    pthread_mutex_unlock(&mutex);
}

/* The SDK's threads */

static PyObject *count_thread(PyObject *Py_UNUSED(module), PyObject *args) {
    int change;
    if (!PyArg_ParseTuple(args, "i", &change)) {
        return NULL;
    }
    add(&awake_threads, change);
    Py_RETURN_NONE;
}

static void on_thread_end(void *Py_UNUSED(nothing)) { add(&awake_threads, -1); }

static PyObject *uncount_at_end(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if ((errno = pthread_setspecific(counted, &counted))) {
        return PyErr_SetFromErrno(PyExc_OSError);
    }
    Py_RETURN_NONE;
}

static void wake(void) {
    pthread_mutex_lock(&mutex);
    while (waiting_forks) {
        pthread_cond_wait(&changed, &mutex);
    }
    awake_threads++;
    pthread_mutex_unlock(&mutex);
}

static PyObject *sleep_until_readable(PyObject *Py_UNUSED(module), PyObject *args) {
    struct pollfd wanted = {.events = POLLIN};
    int timeout_ms, ready;
    if (!PyArg_ParseTuple(args, "ii", &wanted.fd, &timeout_ms)) {
        return NULL;
    }
    Py_BEGIN_ALLOW_THREADS
    gil_check_is_off = PyGILState_Check();
    add(&awake_threads, -1);
    ready = poll(&wanted, 1, timeout_ms);
    wake();
    Py_END_ALLOW_THREADS
    return PyBool_FromLong(ready);
}

/* The thread that forks */

static pid_t hooked_pid;
static pthread_t hooked_thread;
static _Thread_local bool python_is_forking, running_hooks, waited;
static _Thread_local PyGILState_STATE state_before_fork;

static void wait_for_sleep(void) {
    int own = pthread_getspecific(counted) != NULL; /* A log's handler may fork on one of our threads. */
    pthread_mutex_lock(&mutex);
    waiting_forks++;
    bool needed = awake_threads > own && !gil_check_is_off;
    pthread_mutex_unlock(&mutex);
    if (!needed) {
        return;
    }
    PyThreadState *state = Py_IsInitialized() && PyGILState_Check() ? PyEval_SaveThread() : NULL;
    pthread_mutex_lock(&mutex);
    for (int turns = 0; awake_threads > own && turns < TURNS;) {
        struct timespec deadline;
        clock_gettime(CLOCK_REALTIME, &deadline);
        deadline.tv_nsec += TURN_NS;
        deadline.tv_sec += deadline.tv_nsec / 1000000000;
        deadline.tv_nsec %= 1000000000;
        turns += pthread_cond_timedwait(&changed, &mutex, &deadline) != 0;
    }
    pthread_mutex_unlock(&mutex);
    if (state) {
        PyEval_RestoreThread(state);
    }
}

static void before_fork(void) {
    running_hooks = hooked_pid == getpid() && pthread_equal(hooked_thread, pthread_self()) && !python_is_forking &&
                    Py_IsInitialized();
    waited = !running_hooks && !python_is_forking;
    if (running_hooks) {
        state_before_fork = PyGILState_Ensure();
        PyOS_BeforeFork();
    } else if (waited) {
        wait_for_sleep();
    }
    python_is_forking = false;
}

static void after_fork_in_parent(void) {
    if (running_hooks) {
        PyOS_AfterFork_Parent();
        PyGILState_Release(state_before_fork);
    } else if (waited) {
        add(&waiting_forks, -1);
    }
}

static void after_fork_in_child(void) {
    pthread_mutex_init(&mutex, NULL);
    pthread_cond_init(&changed, NULL);
    awake_threads = pthread_getspecific(counted) != NULL;
    waiting_forks = 0;
    if (running_hooks) {
        PyOS_AfterFork_Child();
        PyGILState_Release(state_before_fork);
    }
}

static PyObject *hook_c_forks(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    hooked_pid = getpid();
    hooked_thread = pthread_self();
    python_is_forking = false;
    Py_RETURN_NONE;
}

static PyObject *note_python_fork(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    python_is_forking = true;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"count_thread", count_thread, METH_VARARGS, NULL},
    {"uncount_at_end", uncount_at_end, METH_NOARGS, NULL},
    {"sleep_until_readable", sleep_until_readable, METH_VARARGS, NULL},
    {"hook_c_forks", hook_c_forks, METH_NOARGS, NULL},
    {"note_python_fork", note_python_fork, METH_NOARGS, NULL},
    {0},
};

PyMODINIT_FUNC PyInit__forks(void) {
    static PyModuleDef definition = {
        PyModuleDef_HEAD_INIT, .m_name = "switchback.node._forks", .m_size = -1, .m_methods = methods};
    static bool registered; /* A later interpreter of this process imports the module again. */
    if (!registered && ((errno = pthread_key_create(&counted, on_thread_end)) ||
                        (errno = pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child)))) {
        return PyErr_SetFromErrno(PyExc_OSError);
    }
    registered = true;
    return new_module(&definition);
}
