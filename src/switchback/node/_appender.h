/* What _request.c and _appender.c, which make one module, both need. */
#include "../_stable_abi.h"

typedef union {
    int64_t integer;
    double real;
} Word;

#define WORD_BYTES ((Py_ssize_t)sizeof(Word))

/* Where Python runs without the GIL, one critical section around every call takes its place. Like the GIL, it is
 * let go only when the thread blocks. LOCKED(f) is the function to register, and LOCK_N defines it for N arguments. */
#ifdef Py_GIL_DISABLED
extern PyObject *lock_holder;
#define LOCKED(function) function##_locked
#define LOCK(function, parameters, arguments)       \
    static PyObject *LOCKED(function) parameters { \
        PyObject *result;                          \
        Py_BEGIN_CRITICAL_SECTION(lock_holder);    \
        result = function arguments;               \
        Py_END_CRITICAL_SECTION();                 \
        return result;                             \
    }
#else
#define LOCKED(function) function
#define LOCK(function, parameters, arguments)
#endif
#define LOCK_2(function, Self, Other) LOCK(function, (Self *self, Other *other), (self, other))

typedef struct {
    PyObject_HEAD
    Py_buffer memory; /* Released once sealed, which sets `memory.obj` to NULL. */
    Py_ssize_t written_bytes;
    Py_ssize_t stop_bytes; /* Never beyond the memory. */
    volatile uint64_t *check; /* In the memory, or NULL. */
    uint64_t checked;         /* Its value. */
    Py_ssize_t writes;
    int64_t owner; /* Not 0 if the memory is a client's slot, whose first word is its state: see spool/slots.py. */
    uint64_t hash; /* Of a slot's words. */
} Appender;

/* A check word has a length in bytes above a checksum of 32 bits. This extends it by one word.
 * Both factors are odd, so any change within one half of one word changes every later checksum. */
static inline uint64_t extended(uint64_t check, uint64_t word) {
    uint32_t folded = (uint32_t)word + (uint32_t)(word >> 32) * 0x85EBCA77u + 1;
    return ((check >> 32) + WORD_BYTES) << 32 | (uint32_t)(((uint32_t)check + folded) * 0x9E3779B1u);
}

#define SLOT_BUSY ((int64_t)1 << 12)

static inline uint64_t hash_on(uint64_t hash, const void *data, Py_ssize_t size_bytes) {
    for (Py_ssize_t at = 0; at + WORD_BYTES <= size_bytes; at += WORD_BYTES) {
        uint64_t word;
        memcpy(&word, (const char *)data + at, sizeof word);
        hash = ((hash << 32 | hash >> 32) ^ word) * 0x9E3779B97F4A7C15u;
    }
    return hash;
}

static inline int64_t checksum_bits(uint64_t hash) { return (int64_t)(hash >> 33 << 32); }

static inline bool swap_state(Appender *self, int64_t expected, int64_t next) {
    return __atomic_compare_exchange_n((int64_t *)self->memory.buf, &expected, next, false, __ATOMIC_SEQ_CST,
                                       __ATOMIC_SEQ_CST);
}

/* A page's check word, or a slot's state, is stored last. So a row that it covers is whole, whenever a kill came. */
static inline bool append(Appender *self, const void *data, Py_ssize_t size_bytes) {
    if (!self->memory.obj || size_bytes > self->stop_bytes - self->written_bytes) {
        return false;
    }
    int64_t unchecked = self->owner + self->written_bytes / WORD_BYTES - 1, state = unchecked + checksum_bits(self->hash);
    if (self->owner && !swap_state(self, state, state | SLOT_BUSY)) {
        return false;
    }
    volatile int64_t *to = (int64_t *)((char *)self->memory.buf + self->written_bytes);
    uint64_t checked = self->checked;
    for (Py_ssize_t at = 0; at < size_bytes; at += WORD_BYTES) {
        int64_t word;
        memcpy(&word, (const char *)data + at, sizeof word);
        *to++ = word;
        checked = extended(checked, (uint64_t)word);
    }
    if (self->check) {
        *self->check = self->checked = checked;
    }
    if (self->owner) {
        uint64_t hash = hash_on(self->hash, data, size_bytes);
        if (!swap_state(self, state | SLOT_BUSY, unchecked + size_bytes / WORD_BYTES + checksum_bits(hash))) {
            __atomic_fetch_and((int64_t *)self->memory.buf, ~SLOT_BUSY, __ATOMIC_SEQ_CST);
            return false;
        }
        self->hash = hash;
    }
    self->written_bytes += size_bytes;
    self->writes++;
    return true;
}

/* Each instance owns a reference to its type. */
static inline void free_object(PyObject *self) {
    PyTypeObject *type = Py_TYPE(self);
    ((freefunc)PyType_GetSlot(type, Py_tp_free))(self);
    Py_DECREF((PyObject *)type);
}

extern PyType_Spec appender_spec;
PyObject *compare_and_swap(PyObject *module, PyObject *args);
PyObject *extend_check(PyObject *module, PyObject *args);
PyObject *slot_checksum(PyObject *module, PyObject *args);
