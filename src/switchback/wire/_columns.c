/* The loops over every row between a page and a batch. _columns.pyi documents them.
 *
 * Each is a pure function of buffers, and checks its own bounds: a dead process's page may hold anything.
 * Words are moved with memcpy, so no buffer has to be aligned.
 */
#include "../_stable_abi.h"

#if PY_BIG_ENDIAN
#error "Pages and batches are little-endian, and are written without swapping."
#endif

#define WORD_BYTES 8
#define STEP_BYTES 4
#define TICK_US 1000

static int64_t integer_at(const char *words, Py_ssize_t index) {
    int64_t integer;
    memcpy(&integer, words + index * WORD_BYTES, sizeof integer);
    return integer;
}

static double real_at(const char *words, Py_ssize_t index) {
    double real;
    memcpy(&real, words + index * WORD_BYTES, sizeof real);
    return real;
}

/* New bytes for the caller to fill through `*to`. */
static PyObject *blank(Py_ssize_t size_bytes, char **to) {
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, size_bytes);
    *to = bytes ? PyBytes_AsString(bytes) : NULL;
    return bytes;
}

/* -1, with an error set, unless `rows` holds whole rows that have a word at `index`. */
static Py_ssize_t count_rows(const Py_buffer *rows, Py_ssize_t width, Py_ssize_t index) {
    if (index < 0 || index >= width || rows->len % WORD_BYTES || rows->len / WORD_BYTES % width) {
        PyErr_SetString(PyExc_ValueError, "not whole rows of that width");
        return -1;
    }
    return rows->len / WORD_BYTES / width;
}

/* 1 if `run` was added to `found[tag]`, 0 if there is no such entry, -1 on an error. */
static int add_run(PyObject *found, int64_t tag, const char *run, Py_ssize_t size_bytes) {
    PyObject *key = PyLong_FromLongLong(tag);
    PyObject *rows = key ? PyDict_GetItemWithError(found, key) : NULL;
    Py_XDECREF(key);
    if (!rows || !PyByteArray_CheckExact(rows)) {
        return PyErr_Occurred() ? -1 : 0;
    }
    Py_ssize_t had_bytes = PyByteArray_Size(rows);
    if (PyByteArray_Resize(rows, had_bytes + size_bytes) < 0) {
        return -1;
    }
    memcpy(PyByteArray_AsString(rows) + had_bytes, run, (size_t)size_bytes);
    return 1;
}

static PyObject *gather(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer page;
    Py_ssize_t at;
    PyObject *found;
    if (!PyArg_ParseTuple(args, "y*nO!", &page, &at, &PyDict_Type, &found)) {
        return NULL;
    }
    const char *words = page.buf;
    Py_ssize_t end = page.len / WORD_BYTES;
    int added = 1;
    while (added > 0 && 0 <= at && at < end) {
        int64_t tag = integer_at(words, at), width = tag & UINT32_MAX;
        Py_ssize_t next = at;
        while (width && width <= end - next && integer_at(words, next) == tag) {
            next += (Py_ssize_t)width;
        }
        added = next > at ? add_run(found, tag, words + at * WORD_BYTES, (next - at) * WORD_BYTES) : 0;
        if (added > 0) {
            at = next;
        }
    }
    PyBuffer_Release(&page);
    return added < 0 ? NULL : PyLong_FromSsize_t(at);
}

static PyObject *times(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer rows;
    Py_ssize_t width;
    long long offset_us, floor_us;
    if (!PyArg_ParseTuple(args, "y*nLL", &rows, &width, &offset_us, &floor_us)) {
        return NULL;
    }
    char *to = NULL;
    Py_ssize_t count = count_rows(&rows, width, 0);
    PyObject *column = count < 0 ? NULL : blank(count * WORD_BYTES, &to);
    bool in_order = true;
    int64_t last_us = INT64_MIN;
    for (Py_ssize_t row = 0; column && row < count; row++) {
        int64_t monotonic_us = integer_at(rows.buf, (row + 1) * width - 1) / 1000;
        int64_t time_us = (int64_t)((uint64_t)monotonic_us + (uint64_t)offset_us);
        time_us = Py_MAX(time_us, floor_us);
        memcpy(to + row * WORD_BYTES, &time_us, sizeof time_us);
        in_order &= time_us >= last_us;
        last_us = time_us;
    }
    PyBuffer_Release(&rows);
    return column ? Py_BuildValue("NO", column, in_order ? Py_True : Py_False) : NULL;
}

#define DIGIT_BITS 8
#define DIGITS (1 << DIGIT_BITS)

typedef struct {
    uint64_t key;
    Py_ssize_t row;
} Place;

/* A radix sort, since many writers' rows interleave, and span too few microseconds to need many passes. */
static bool sort(char *rows, Py_ssize_t count, Py_ssize_t width, int64_t least_us, uint64_t range_us) {
    size_t row_bytes = (size_t)width * WORD_BYTES, size_bytes = (size_t)count * row_bytes;
    Place *both = PyMem_Malloc(2 * (size_t)count * sizeof(Place) + size_bytes);
    if (!both) {
        return false;
    }
    Place *from = both, *to = both + count;
    char *copy = memcpy(both + 2 * count, rows, size_bytes);
    for (Py_ssize_t row = 0; row < count; row++) {
        from[row] = (Place){(uint64_t)(integer_at(rows, (row + 1) * width - 1) / 1000 - least_us), row};
    }
    for (int shift = 0; range_us >> shift; shift += DIGIT_BITS) {
        Py_ssize_t starts[DIGITS + 1] = {0};
        for (Py_ssize_t row = 0; row < count; row++) {
            starts[(from[row].key >> shift) % DIGITS + 1]++;
        }
        for (int digit = 1; digit < DIGITS; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (Py_ssize_t row = 0; row < count; row++) {
            to[starts[(from[row].key >> shift) % DIGITS]++] = from[row];
        }
        Place *sorted = to;
        to = from, from = sorted;
    }
    for (size_t row = 0; row < (size_t)count; row++) {
        memcpy(rows + row * row_bytes, copy + (size_t)from[row].row * row_bytes, row_bytes);
    }
    PyMem_Free(both);
    return true;
}

static PyObject *sort_rows(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer rows;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "w*n", &rows, &width)) {
        return NULL;
    }
    Py_ssize_t count = count_rows(&rows, width, 0);
    int64_t least_us = INT64_MAX, most_us = INT64_MIN;
    bool in_order = true;
    for (Py_ssize_t row = 0; row < count; row++) {
        int64_t time_us = integer_at(rows.buf, (row + 1) * width - 1) / 1000;
        in_order &= time_us >= most_us;
        least_us = Py_MIN(least_us, time_us);
        most_us = Py_MAX(most_us, time_us);
    }
    bool sorted = in_order || sort(rows.buf, count, width, least_us, (uint64_t)(most_us - least_us));
    PyBuffer_Release(&rows);
    return count < 0 ? NULL : sorted ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static bool same_bits(double one, double other) {
    return memcmp(&one, &other, sizeof one) == 0;
}

static char narrowest(const char *words, Py_ssize_t count, Py_ssize_t width) {
    char letter = 'B';
    for (Py_ssize_t row = 0; row < count; row++) {
        double value = real_at(words, row * width);
        if (letter == 'B' && value >= 0 && value <= UINT8_MAX && same_bits(value, (uint8_t)value)) {
            continue;
        }
        if (!same_bits(value, (float)value)) {
            return 'd';
        }
        letter = 'f';
    }
    return letter;
}

static PyObject *values(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer rows;
    Py_ssize_t width, index;
    int rounded;
    if (!PyArg_ParseTuple(args, "y*nnp", &rows, &width, &index, &rounded)) {
        return NULL;
    }
    Py_ssize_t count = count_rows(&rows, width, index);
    const char *words = count > 0 ? (const char *)rows.buf + index * WORD_BYTES : NULL;
    char letter = rounded ? 'f' : narrowest(words, count, width), *to = NULL;
    PyObject *column = count < 0 ? NULL : blank(count * (letter == 'B' ? 1 : letter == 'f' ? 4 : 8), &to);
    for (Py_ssize_t row = 0; column && row < count; row++) {
        double value = real_at(words, row * width);
        if (letter == 'B') {
            ((uint8_t *)to)[row] = (uint8_t)value;
        } else if (letter == 'f') {
            float single = (float)value; /* IEEE 754: what is too large becomes infinite. */
            memcpy(to + row * 4, &single, sizeof single);
        } else {
            memcpy(to + row * 8, &value, sizeof value);
        }
    }
    PyBuffer_Release(&rows);
    return column ? Py_BuildValue("CN", letter, column) : NULL;
}

static PyObject *steps(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer times_us;
    if (!PyArg_ParseTuple(args, "y*", &times_us)) {
        return NULL;
    }
    char *to = NULL;
    Py_ssize_t count = count_rows(&times_us, 1, 0);
    PyObject *column = count < 0 ? NULL : blank(count * STEP_BYTES, &to);
    for (Py_ssize_t row = 0; column && row < count; row++) {
        int64_t before_us = integer_at(times_us.buf, row ? row - 1 : 0);
        uint64_t step_us = (uint64_t)integer_at(times_us.buf, row) - (uint64_t)before_us;
        memcpy(to + row * STEP_BYTES, &step_us, STEP_BYTES);
        if (step_us > UINT32_MAX) {
            PyErr_SetString(PyExc_OverflowError, "times must be in order, and less than 2**32 apart");
            Py_CLEAR(column);
        }
    }
    PyBuffer_Release(&times_us);
    return column;
}

static PyObject *planes(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer column;
    Py_ssize_t width_bytes;
    if (!PyArg_ParseTuple(args, "y*n", &column, &width_bytes)) {
        return NULL;
    }
    char *to = NULL;
    PyObject *result = width_bytes < 1 || width_bytes > WORD_BYTES || column.len % width_bytes
                           ? PyErr_Format(PyExc_ValueError, "not whole values of that width")
                           : blank(column.len, &to);
    const char *from = column.buf;
    for (Py_ssize_t plane = 0, size_bytes = column.len; result && plane < width_bytes; plane++) {
        for (Py_ssize_t at = plane; at < size_bytes; at += width_bytes) {
            *to++ = from[at];
        }
    }
    PyBuffer_Release(&column);
    return result;
}

/* A column of `count` values in `width` planes, as integers that the caller frees. NULL on an error. */
static uint64_t *read_planes(PyObject *data, Py_ssize_t offset, Py_ssize_t count, Py_ssize_t width) {
    Py_ssize_t size_bytes = Py_SIZE(data);
    if (offset < 0 || offset > size_bytes || count < 1 || width < 1 || width > WORD_BYTES ||
        (size_bytes - offset) / count < width) {
        PyErr_SetString(PyExc_ValueError, "the column is not inside its planes");
        return NULL;
    }
    uint64_t *words = PyMem_Calloc((size_t)count, sizeof *words);
    const uint8_t *from = (const uint8_t *)PyBytes_AsString(data) + offset;
    for (Py_ssize_t plane = 0; words && plane < width; plane++, from += count) {
        for (Py_ssize_t row = 0; row < count; row++) {
            words[row] |= (uint64_t)from[row] << 8 * plane;
        }
    }
    return words ? words : (uint64_t *)PyErr_NoMemory();
}

/* Keeps only the bits in which the words differ, and frees them. */
static PyObject *packed(uint64_t *words, Py_ssize_t count) {
    uint64_t any = 0, least = UINT64_MAX, most = 0;
    for (Py_ssize_t row = 0; row < count; row++) {
        any |= words[row];
        least = Py_MIN(least, words[row]);
        most = Py_MAX(most, words[row]);
    }
    int shift = any ? __builtin_ctzll(any) : 0;
    uint64_t range = (most - least) >> shift;
    int code_bits = range < 2 ? (int)range : (71 - __builtin_clzll(range)) / 8 * 8;
    char *to;
    PyObject *codes = blank((count * code_bits + 7) / 8, &to);
    for (Py_ssize_t row = 0; codes && code_bits == 1 && row < count; row += 8) {
        unsigned eight = 0;
        for (Py_ssize_t bit = Py_MIN(8, count - row); bit--;) {
            eight = eight << 1 | (words[row + bit] != least);
        }
        to[row / 8] = (char)eight;
    }
    for (int plane = 0; codes && plane < code_bits / 8; plane++, to += count) {
        for (Py_ssize_t row = 0; row < count; row++) {
            to[row] = (char)((words[row] - least) >> (shift + 8 * plane));
        }
    }
    PyMem_Free(words);
    return codes ? Py_BuildValue("iiKN", code_bits, shift, least >> shift, codes) : NULL;
}

static PyObject *pack_times(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *data;
    Py_ssize_t offset, count;
    unsigned past_tick_us, tick_us;
    if (!PyArg_ParseTuple(args, "SnnII", &data, &offset, &count, &past_tick_us, &tick_us)) {
        return NULL;
    }
    uint64_t *words = read_planes(data, offset, count, STEP_BYTES);
    uint64_t time_us = past_tick_us, ticks = 0;
    if (words) {
        words[0] = 0; /* The rows may have been cut from a longer column. */
    }
    for (Py_ssize_t row = 1; words && tick_us == TICK_US && row < count; row++) {
        time_us += words[row];
        words[row] = time_us / TICK_US - ticks;
        ticks += words[row];
    }
    return words ? packed(words, count) : NULL;
}

/* Adding a random fraction of the last kept bit, and then cutting, rounds up with just the right chance. */
static void round_at_random(uint64_t *words, Py_ssize_t count, bool wide, int kept_bits, uint64_t state) {
    int mantissa_bits = wide ? 52 : 23, cut_bits = mantissa_bits - kept_bits;
    /* Subnormal values have too few bits already, and the largest must not become invalid. */
    uint64_t exponents = wide ? 0x7ff : 0xff, too_large = wide ? 1023 + 332 : 254;
    for (Py_ssize_t row = 0; cut_bits > 0 && row < count; row++) {
        uint64_t random = state += UINT64_C(0x9e3779b97f4a7c15); /* SplitMix64 */
        random = (random ^ random >> 30) * UINT64_C(0xbf58476d1ce4e5b9);
        random = (random ^ random >> 27) * UINT64_C(0x94d049bb133111eb);
        uint64_t exponent = words[row] >> mantissa_bits & exponents;
        if (exponent && exponent < too_large) {
            words[row] = (words[row] + (random >> (64 - cut_bits))) >> cut_bits << cut_bits;
        }
    }
}

static PyObject *pack_values(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *data;
    Py_ssize_t offset, count, width;
    int kept_bits;
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "SnnniK", &data, &offset, &count, &width, &kept_bits, &seed)) {
        return NULL;
    }
    uint64_t *words = read_planes(data, offset, count, width);
    if (words && width > 1) {
        round_at_random(words, count, width == WORD_BYTES, Py_MAX(kept_bits, 0), seed);
    }
    return words ? packed(words, count) : NULL;
}

PyMODINIT_FUNC PyInit__columns(void) {
    static PyMethodDef functions[] = {
        {"gather", gather, METH_VARARGS, NULL},
        {"sort_rows", sort_rows, METH_VARARGS, NULL},
        {"times", times, METH_VARARGS, NULL},
        {"values", values, METH_VARARGS, NULL},
        {"steps", steps, METH_VARARGS, NULL},
        {"planes", planes, METH_VARARGS, NULL},
        {"pack_times", pack_times, METH_VARARGS, NULL},
        {"pack_values", pack_values, METH_VARARGS, NULL},
        {0},
    };
    static PyModuleDef definition = {
        PyModuleDef_HEAD_INIT,
        .m_name = "switchback.wire._columns",
        .m_methods = functions,
    };
    return new_module(&definition);
}
