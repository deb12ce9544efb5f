/* How long a request took, in the last three digits of its row's time. Batches keep only microseconds.
 *
 * The digits are a small float with no sign, in units of about 2 ms, and 0 for a request that is not long.
 * They are read as a bound that is at most 1/32 too high. The largest stands for years.
 */
#define LONG_NS 100000000 /* timing.IN_FLIGHT_US */
#define UNIT_BITS 21
#define STEPS 32 /* For each doubling. */
#define CODES 1000

static inline int64_t with_duration(int64_t began_ns, int64_t ended_ns) {
    int64_t code = 0;
    if (ended_ns - began_ns > LONG_NS) {
        int64_t units = (ended_ns - began_ns) >> UNIT_BITS;
        for (; units >= 2 * STEPS; units >>= 1) {
            code += STEPS;
        }
        code = Py_MIN(code + units, CODES - 1);
    }
    return ended_ns - ended_ns % CODES + code;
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
            began_us = Py_MIN(began_us, time_ns / 1000 - took_us);
            longest_us = Py_MAX(longest_us, took_us);
        }
    }
    PyBuffer_Release(&rows);
    return longest_us ? Py_BuildValue("LL", (long long)began_us, (long long)longest_us) : Py_NewRef(Py_None);
}
