/* How long a request took, in the last three digits of its row's time. Batches keep only microseconds.
 *
 * The digits are a small float with no sign, in units of about 2 ms, and 0 for a request that is not long.
 * They are read as a bound that is at most 1/32 too high. The largest stands for years.
 *
 * That is seconds for a very long request, so the process also remembers when its latest such requests began.
 * A row that it does not find there, as in another's spool, has the bound. The GIL guards the table.
 */
#define LONG_NS 100000000 /* timing.IN_FLIGHT_US */
#define UNIT_BITS 21
#define STEPS 32 /* For each doubling. */
#define CODES 1000
#define VERY_LONG_NS 2000000000LL
#define REMEMBERED 4093

typedef struct {
    int64_t time_ns, began_ns;
} Start;

static Start starts[REMEMBERED];

/* Rows of one microsecond share a place, so none can displace another and then be taken for it. */
static inline Start *start_of(int64_t time_ns) {
    return &starts[(uint64_t)time_ns / CODES % REMEMBERED];
}

static inline int64_t with_duration(int64_t began_ns, int64_t ended_ns) {
    int64_t code = 0;
    if (ended_ns - began_ns > LONG_NS) {
        int64_t units = (ended_ns - began_ns) >> UNIT_BITS;
        for (; units >= 2 * STEPS; units >>= 1) {
            code += STEPS;
        }
        code = Py_MIN(code + units, CODES - 1);
    }
    int64_t time_ns = ended_ns - ended_ns % CODES + code;
    if (code) {
        Start *start = start_of(time_ns);
        if (start->time_ns == time_ns) {
            start->began_ns = Py_MIN(start->began_ns, began_ns);
        } else if (start->time_ns / CODES != time_ns / CODES && ended_ns - began_ns > VERY_LONG_NS) {
            *start = (Start){time_ns, began_ns};
        }
    }
    return time_ns;
}

static PyObject *long_requests_in(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer rows;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "y*n", &rows, &width)) {
        return NULL;
    }
    int64_t began_us = INT64_MAX, longest_us = 0;
    for (Py_ssize_t end = width; width > 0 && end <= rows.len / WORD_BYTES; end += width) {
        int64_t time_ns;
        memcpy(&time_ns, (const char *)rows.buf + (end - 1) * WORD_BYTES, sizeof time_ns);
        int64_t code = time_ns % CODES;
        if (code >= STEPS) {
            int64_t took_us = ((STEPS + code % STEPS + 1) << (code / STEPS - 1 + UNIT_BITS)) / 1000 + 1;
            const Start *start = start_of(time_ns);
            if (start->time_ns == time_ns) {
                took_us = Py_MIN(took_us, (time_ns - code - start->began_ns) / 1000 + 1);
            }
            began_us = Py_MIN(began_us, time_ns / 1000 - took_us);
            longest_us = Py_MAX(longest_us, took_us);
        }
    }
    PyBuffer_Release(&rows);
    return longest_us ? Py_BuildValue("LL", (long long)began_us, (long long)longest_us) : Py_NewRef(Py_None);
}
