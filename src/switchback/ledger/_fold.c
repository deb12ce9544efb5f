/* The loops over every row between a batch's byte planes and a tally. _fold.pyi documents them.
 *
 * Sums are exact because each sign and exponent has its own. A value is split into its top 27 bits and its
 * low 26. Halves of one exponent lie on one grid, where 2**26 of them add up in a double without rounding.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <float.h>
#include <math.h>
#include <stdbool.h>
#include <stdint.h>

#define LOW_BITS 26
#define MOST_ROWS (1 << LOW_BITS)
#define MANTISSA_BITS 52
#define BUCKET_BITS 5
#define BUCKETS (1 << BUCKET_BITS)
#define NEGATIVE (1L << (63 - MANTISSA_BITS + BUCKET_BITS))
#define CHAINS 16
#define MOST_COLUMNS 256
#define TABLE_BUCKETS 2048
#define TABLE_FROM_ROWS 256
#define COUNT_SHIFT 37
#define STRIDE_ROWS 256
#define EACH_BYTE UINT64_C(0x0101010101010101)

/* The values of one sign and exponent. */
typedef struct Octave {
    struct Octave *next;
    uint64_t top_bits;
    double sums[2];
    uint32_t counts[BUCKETS];
} Octave;

typedef struct {
    Octave *chains[CHAINS];
    Py_ssize_t past_limit;
} Column;

typedef struct {
    Py_ssize_t rows;
    Column columns[];
} Piece;

/* Where a group has one of its columns, and how that is packed: see `Packing` in wire/batch.py. */
typedef struct {
    const uint8_t *planes;
    Py_ssize_t count;
    int code_bits, shift;
    uint64_t base;
} Codes;

typedef struct {
    PyObject_HEAD
    PyObject *widths, *cuts;
    double limit;
    Py_ssize_t rows, size_bytes;
    Piece **pieces;
} Sums;

static void *allocate(Sums *self, size_t size_bytes) {
    self->size_bytes += (Py_ssize_t)size_bytes;
    void *memory = PyMem_Calloc(1, size_bytes);
    return memory ? memory : PyErr_NoMemory();
}

static Py_ssize_t cut_count(const Sums *self) {
    return PyBytes_GET_SIZE(self->cuts) / (Py_ssize_t)sizeof(int64_t);
}

static int64_t cut_at(const Sums *self, Py_ssize_t index) {
    int64_t cut_us;
    memcpy(&cut_us, PyBytes_AS_STRING(self->cuts) + index * (Py_ssize_t)sizeof cut_us, sizeof cut_us);
    return cut_us;
}

static Py_ssize_t piece_at(const Sums *self, int64_t time_us) {
    Py_ssize_t low = 0;
    for (Py_ssize_t high = cut_count(self); low < high;) {
        Py_ssize_t middle = (low + high) / 2;
        if (cut_at(self, middle) <= time_us) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    return low;
}

static Piece *piece_of(Sums *self, Py_ssize_t index) {
    if (!self->pieces[index]) {
        self->pieces[index] = allocate(self, sizeof(Piece) + (size_t)PyBytes_GET_SIZE(self->widths) * sizeof(Column));
    }
    return self->pieces[index];
}

static inline Octave *octave_with(Sums *self, Column *column, uint64_t top_bits) {
    Octave **link = &column->chains[top_bits % CHAINS];
    while (*link && (*link)->top_bits != top_bits) {
        link = &(*link)->next;
    }
    if (!*link && (*link = allocate(self, sizeof **link))) {
        (*link)->top_bits = top_bits;
    }
    return *link;
}

static inline Octave *octave_of(Sums *self, Column *column, double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return octave_with(self, column, bits >> MANTISSA_BITS);
}

static inline bool add_value(Sums *self, Column *column, double value, uint32_t times) {
    Octave *octave = octave_of(self, column, value);
    if (!octave) {
        return false;
    }
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    octave->counts[(bits >> (MANTISSA_BITS - BUCKET_BITS)) % BUCKETS] += times;
    double high;
    bits = bits >> LOW_BITS << LOW_BITS;
    memcpy(&high, &bits, sizeof high);
    octave->sums[0] += high * times;
    octave->sums[1] += (value - high) * times;
    return true;
}

/* `code_bits` is the column's own. Where it is a constant, the compiler unrolls the loop. */
static inline uint64_t bits_at(const Codes *codes, Py_ssize_t row, int code_bits) {
    uint64_t code = code_bits == 1 ? codes->planes[row / 8] >> row % 8 & 1 : 0;
    for (int plane = 0; plane < code_bits / 8; plane++) {
        code |= (uint64_t)codes->planes[plane * codes->count + row] << 8 * plane;
    }
    return (codes->base + code) << codes->shift;
}

/* A column's type takes the low `width` bytes. */
static inline double value_of(uint64_t bits, int width) {
    double value = (uint8_t)bits;
    if (width == 8) {
        memcpy(&value, &bits, sizeof value);
    } else if (width == 4) {
        float single;
        memcpy(&single, &bits, sizeof single);
        value = single;
    }
    return value;
}

static inline bool add_bits(Sums *self, Column *column, uint64_t bits, int width, uint32_t times) {
    double value = value_of(bits, width);
    if (fabs(value) <= self->limit) {
        return add_value(self, column, value, times);
    }
    column->past_limit += isnan(value) ? 0 : times;
    return true;
}

/* Most byte columns are flags, which are counted eight at a time. */
static bool add_bytes(Sums *self, Column *column, const uint8_t *at, const uint8_t *end) {
    uint32_t flags = 0, ones = 0;
    for (uint64_t eight; end - at >= 8; at += 8, flags += 8) {
        memcpy(&eight, at, sizeof eight);
        if (eight & ~EACH_BYTE) {
            break;
        }
        ones += (uint32_t)(eight * EACH_BYTE >> 56);
    }
    bool sound = add_value(self, column, 0, flags - ones) && add_value(self, column, 1, ones);
    while (sound && at < end) {
        sound = add_value(self, column, *at++, 1);
    }
    return sound;
}

static uint32_t count_ones(const uint8_t *bits, Py_ssize_t from, Py_ssize_t to) {
    uint32_t ones = 0;
    while (from < to) {
        Py_ssize_t taken = from % 8 == 0 && to - from >= 64 ? 64 : Py_MIN(8 - from % 8, to - from);
        uint64_t word;
        if (taken == 64) {
            memcpy(&word, bits + from / 8, sizeof word);
        } else {
            word = bits[from / 8] >> from % 8 & ((1u << taken) - 1);
        }
        ones += (uint32_t)__builtin_popcountll(word);
        from += taken;
    }
    return ones;
}

static inline bool add_each(Sums *self, Column *column, Codes codes, Py_ssize_t from, Py_ssize_t to, int width,
                            int code_bits) {
    for (Py_ssize_t row = from; row < to; row++) {
        if (!add_bits(self, column, bits_at(&codes, row, code_bits), width, 1)) {
            return false;
        }
    }
    return true;
}

/* How many of a rounded float's 16 bits lie below its bucket, if `add_by_table` can take the column. Else -1.
 *
 * Every value up to the end of the last bucket must be positive, normal and within the limit, and have no low half.
 */
static int bits_below_bucket(const Sums *self, Codes codes, int width, uint32_t highest_code) {
    int mantissa_bits = width == 4 ? FLT_MANT_DIG - 1 : MANTISSA_BITS;
    int kept_bits = mantissa_bits - codes.shift, below = kept_bits - BUCKET_BITS;
    if (width == 1 || below < 0 || below + LOW_BITS > COUNT_SHIFT || (highest_code >> below) + 1 >= TABLE_BUCKETS) {
        return -1;
    }
    uint64_t negative = UINT64_C(1) << (8 * width - 1 - codes.shift), end = codes.base + highest_code + (1u << below);
    bool is_plain = codes.base >> kept_bits && codes.base < negative && end < negative;
    return is_plain && value_of(end << codes.shift, width) <= fmin(self->limit, FLT_MAX) ? below : -1;
}

/* For each bucket, one integer gets both the count and the sum of how far the codes are past its first. */
static bool add_by_table(Sums *self, Column *column, Codes codes, Py_ssize_t from, Py_ssize_t to, int width,
                         uint32_t highest_code, int below) {
    const uint8_t *low = codes.planes, *high = low + codes.count;
    uint32_t mask = (1u << below) - 1, start = (uint32_t)codes.base & mask;
    uint32_t buckets = ((start + highest_code) >> below) + 1;
    uint64_t table[TABLE_BUCKETS];
    memset(table, 0, buckets * sizeof *table);
    for (Py_ssize_t row = from; row < to; row++) {
        uint32_t code = start + ((uint32_t)high[row] << 8 | low[row]);
        table[code >> below] += UINT64_C(1) << COUNT_SHIFT | (code & mask);
    }
    for (uint32_t bucket = 0, taken; bucket < buckets; bucket += taken) { /* An octave at a time. */
        uint64_t number = (codes.base >> below) + bucket, step = number % BUCKETS, rows = 0, units = 0;
        taken = Py_MIN(BUCKETS - (uint32_t)step, buckets - bucket);
        for (uint32_t at = 0; at < taken; at++) {
            uint64_t count = table[bucket + at] >> COUNT_SHIFT;
            rows += count;
            units += (count * (step + at) << below) + table[bucket + at] % (UINT64_C(1) << COUNT_SHIFT);
        }
        if (rows) {
            uint64_t lowest = (number - step) << below;
            double value = value_of(lowest << codes.shift, width);
            double unit = value_of((lowest + 1) << codes.shift, width) - value;
            Octave *octave = octave_of(self, column, value);
            if (!octave) {
                return false;
            }
            for (uint32_t at = 0; at < taken; at++) {
                octave->counts[step + at] += (uint32_t)(table[bucket + at] >> COUNT_SHIFT);
            }
            octave->sums[0] += value * (double)rows + unit * (double)units;
        }
    }
    return true;
}

static bool add_column(Sums *self, Column *column, Codes codes, Py_ssize_t from, Py_ssize_t to, int width) {
    if (codes.code_bits < 8) {
        uint32_t ones = codes.code_bits ? count_ones(codes.planes, from, to) : 0;
        return add_bits(self, column, codes.base << codes.shift, width, (uint32_t)(to - from) - ones) &&
               add_bits(self, column, (codes.base + 1) << codes.shift, width, ones);
    }
    if (width == 1 && codes.code_bits == 8 && !codes.base && !codes.shift) {
        return add_bytes(self, column, codes.planes + from, codes.planes + to);
    }
    if (codes.code_bits == 16 && to - from >= TABLE_FROM_ROWS) {
        uint8_t top = 0;
        for (const uint8_t *high = codes.planes + codes.count, *at = high + from; at < high + to; at++) {
            top = *at > top ? *at : top;
        }
        uint32_t highest_code = (uint32_t)top << 8 | 0xff;
        int below = bits_below_bucket(self, codes, width, highest_code);
        if (below >= 0) {
            return add_by_table(self, column, codes, from, to, width, highest_code, below);
        }
    }
    switch (codes.code_bits) {
    case 16:
        return add_each(self, column, codes, from, to, width, 16);
    case 32:
        return add_each(self, column, codes, from, to, width, 32);
    case 56:
        return add_each(self, column, codes, from, to, width, 56);
    case 64:
        return add_each(self, column, codes, from, to, width, 64);
    default:
        return add_each(self, column, codes, from, to, width, codes.code_bits);
    }
}

/* Rows [from, to) of a group. */
static bool add_rows(Sums *self, Py_ssize_t index, const Codes *metrics, Py_ssize_t from, Py_ssize_t to) {
    if (from == to) {
        return true;
    }
    Py_ssize_t columns = PyBytes_GET_SIZE(self->widths);
    Piece *piece = piece_of(self, index);
    if (!piece) {
        return false;
    }
    piece->rows += to - from;
    for (Py_ssize_t number = 0; number < columns; number++) {
        int width = (int8_t)PyBytes_AS_STRING(self->widths)[number];
        if (width > 0 && !add_column(self, &piece->columns[number], metrics[number], from, to, width)) {
            return false;
        }
    }
    return true;
}

static bool find_columns(PyObject *data, Py_ssize_t offset, Py_ssize_t count, PyObject *packing, Codes *found) {
    for (Py_ssize_t number = 0; number < PyTuple_GET_SIZE(packing); number++, found++) {
        PyObject *fields = PyTuple_GET_ITEM(packing, number);
        if (!PyTuple_Check(fields) || PyTuple_GET_SIZE(fields) < 3) {
            return !!PyErr_Format(PyExc_ValueError, "not a packing");
        }
        uint64_t code_bits = PyLong_AsUnsignedLongLongMask(PyTuple_GET_ITEM(fields, 0));
        uint64_t shift = PyLong_AsUnsignedLongLongMask(PyTuple_GET_ITEM(fields, 1));
        uint64_t base = PyLong_AsUnsignedLongLongMask(PyTuple_GET_ITEM(fields, 2));
        Py_ssize_t size_bytes = (count * (Py_ssize_t)(code_bits % 128) + 7) / 8;
        if (PyErr_Occurred() || code_bits > 64 || (code_bits > 1 && code_bits % 8) || shift > 63 || offset < 0 ||
            size_bytes > PyBytes_GET_SIZE(data) - offset) {
            return !!PyErr_Format(PyExc_ValueError, "the group is not inside its planes");
        }
        *found = (Codes){(const uint8_t *)PyBytes_AS_STRING(data) + offset, count, (int)code_bits, (int)shift, base};
        offset += size_bytes;
    }
    return true;
}

/* Whether no step between times can wrap around, so that their codes may be added up first. */
static bool can_stride(const Codes *times) {
    return times->code_bits <= 32 && times->base <= UINT32_MAX &&
           times->base + (UINT64_C(1) << times->code_bits) - 1 <= (uint64_t)UINT32_MAX >> times->shift;
}

/* The sum of STRIDE_ROWS steps. */
static uint64_t stride_at(const Codes *times, Py_ssize_t from) {
    uint64_t codes = times->code_bits == 1 ? count_ones(times->planes, from, from + STRIDE_ROWS) : 0;
    for (int plane = 0; plane < times->code_bits / 8; plane++) {
        const uint8_t *bytes = times->planes + plane * times->count + from;
        uint16_t sum = 0;
        for (int row = 0; row < STRIDE_ROWS; row++) {
            sum += bytes[row];
        }
        codes += (uint64_t)sum << 8 * plane;
    }
    return (times->base * STRIDE_ROWS + codes) << times->shift;
}

/* A group's times never decrease, so its rows in a piece are adjacent. They are read only if it is cut. */
static PyObject *Sums_add(Sums *self, PyObject *args) {
    PyObject *data, *packing;
    Py_ssize_t offset, count;
    long long origin_us, last_us;
    unsigned short tick_us;
    if (!PyArg_ParseTuple(args, "SnnLLO!H", &data, &offset, &count, &origin_us, &last_us, &PyTuple_Type, &packing,
                          &tick_us)) {
        return NULL;
    }
    if (count > MOST_ROWS - self->rows) {
        return PyErr_Format(PyExc_ValueError, "too many rows to sum exactly");
    }
    if (count < 1 || !tick_us || PyTuple_GET_SIZE(packing) != 1 + PyBytes_GET_SIZE(self->widths)) {
        return PyErr_Format(PyExc_ValueError, "not a group with these columns");
    }
    Codes columns[1 + MOST_COLUMNS];
    if (!find_columns(data, offset, count, packing, columns)) {
        return NULL;
    }
    self->rows += count;
    Py_ssize_t row = 0, last = piece_at(self, last_us), size_before_bytes = self->size_bytes;
    uint64_t since_tick_us = 0, tick_at_us = (uint64_t)origin_us - (uint64_t)origin_us % tick_us;
    for (Py_ssize_t piece = piece_at(self, origin_us); piece < last; piece++) {
        uint64_t cut_us = (uint64_t)cut_at(self, piece) - tick_at_us;
        Py_ssize_t from = row;
        while (count - row > STRIDE_ROWS && can_stride(columns)) {
            uint64_t later_us = since_tick_us + tick_us * stride_at(columns, row + 1);
            if (later_us >= cut_us) {
                break;
            }
            since_tick_us = later_us;
            row += STRIDE_ROWS;
        }
        while (since_tick_us < cut_us && row < count && ++row < count) {
            since_tick_us += (uint64_t)tick_us * (uint32_t)bits_at(columns, row, columns->code_bits);
        }
        if (!add_rows(self, piece, columns + 1, from, row)) {
            return NULL;
        }
    }
    if (!add_rows(self, last, columns + 1, row, count)) {
        return NULL;
    }
    return PyLong_FromSsize_t(self->size_bytes - size_before_bytes);
}

/* These two take over the references that they are given, which may be NULL. */
static bool append(PyObject *list, PyObject *item) {
    bool done = item && PyList_Append(list, item) == 0;
    Py_XDECREF(item);
    return done;
}

static bool add_count(PyObject *counts, PyObject *key, long long count) {
    PyObject *before = key ? PyDict_GetItemWithError(counts, key) : NULL;
    long long known = before ? PyLong_AsLongLong(before) : 0;
    PyObject *sum = PyErr_Occurred() ? NULL : PyLong_FromUnsignedLongLong((uint64_t)known + (uint64_t)count);
    bool done = sum && PyDict_SetItem(counts, key, sum) == 0;
    Py_XDECREF(key);
    Py_XDECREF(sum);
    return done;
}

static bool append_sums(PyObject *parts, const Octave *octave) {
    bool sound = true;
    for (int half = 0; half < 2; half++) {
        sound = sound && (!octave->sums[half] || append(parts, PyFloat_FromDouble(octave->sums[half])));
    }
    return sound;
}

/* The histogram is added to `buckets`, unless that is None. */
static PyObject *summary_of(const Column *column, Py_ssize_t rows, PyObject *buckets) {
    PyObject *parts = PyList_New(0);
    bool sound = parts;
    Py_ssize_t valid = 0;
    for (int chain = 0; chain < CHAINS; chain++) {
        for (const Octave *octave = column->chains[chain]; octave; octave = octave->next) {
            sound = sound && append_sums(parts, octave);
            for (long step = 0; sound && step < BUCKETS; step++) {
                long bucket = (long)octave->top_bits * BUCKETS + step;
                long key = bucket < NEGATIVE ? bucket : NEGATIVE - bucket; /* Both signs have key 0. */
                Py_ssize_t count = octave->counts[step];
                valid += count;
                sound = !count || buckets == Py_None || add_count(buckets, PyLong_FromLong(key), count);
            }
        }
    }
    PyObject *summary = sound ? Py_BuildValue("nnO", valid, rows - valid, parts) : NULL;
    Py_XDECREF(parts);
    return summary;
}

static PyObject *Sums_pieces(Sums *self, PyObject *Py_UNUSED(args)) {
    PyObject *found = PyList_New(0);
    for (Py_ssize_t index = 0; found && index <= cut_count(self); index++) {
        if (self->pieces[index] && !append(found, Py_BuildValue("nn", index, self->pieces[index]->rows))) {
            Py_CLEAR(found);
        }
    }
    return found;
}

static PyObject *Sums_summary(Sums *self, PyObject *args) {
    Py_ssize_t index, column;
    PyObject *buckets;
    if (!PyArg_ParseTuple(args, "nnO", &index, &column, &buckets)) {
        return NULL;
    }
    if (buckets != Py_None && !PyDict_CheckExact(buckets)) {
        return PyErr_Format(PyExc_TypeError, "a histogram is a dict");
    }
    if (index < 0 || index > cut_count(self) || !self->pieces[index] || column < 0 ||
        column >= PyBytes_GET_SIZE(self->widths) || (int8_t)PyBytes_AS_STRING(self->widths)[column] < 0) {
        return PyErr_Format(PyExc_ValueError, "that piece and column were not summed");
    }
    return summary_of(&self->pieces[index]->columns[column], self->pieces[index]->rows, buckets);
}

static bool add_octaves(Sums *self, Column *into, const Column *column) {
    for (int chain = 0; chain < CHAINS; chain++) {
        for (const Octave *octave = column->chains[chain]; octave; octave = octave->next) {
            Octave *sum = octave_with(self, into, octave->top_bits);
            if (!sum) {
                return false;
            }
            sum->sums[0] += octave->sums[0];
            sum->sums[1] += octave->sums[1];
            for (int step = 0; step < BUCKETS; step++) {
                sum->counts[step] += octave->counts[step];
            }
        }
    }
    return true;
}

/* The pieces of `other` that begin in [from_us, to_us) go into the only piece of `self`. */
static PyObject *Sums_gather(Sums *self, PyObject *args) {
    Sums *other;
    long long from_us, to_us;
    if (!PyArg_ParseTuple(args, "O!LL", Py_TYPE(self), &other, &from_us, &to_us)) {
        return NULL;
    }
    Py_ssize_t columns = PyBytes_GET_SIZE(self->widths);
    if (other == self || cut_count(self) || columns != PyBytes_GET_SIZE(other->widths) || from_us < -LLONG_MAX ||
        to_us < from_us) {
        return PyErr_Format(PyExc_ValueError, "those sums cannot be gathered here");
    }
    for (Py_ssize_t index = piece_at(other, from_us - 1) + 1, last = piece_at(other, to_us - 1); index <= last; index++) {
        const Piece *piece = other->pieces[index];
        if (!piece) {
            continue;
        }
        if (piece->rows > MOST_ROWS - self->rows) {
            return PyErr_Format(PyExc_ValueError, "too many rows to sum exactly");
        }
        Piece *into = piece_of(self, 0);
        if (!into) {
            return NULL;
        }
        into->rows = self->rows += piece->rows;
        for (Py_ssize_t number = 0; number < columns; number++) {
            if ((int8_t)PyBytes_AS_STRING(self->widths)[number] > 0 &&
                !add_octaves(self, &into->columns[number], &piece->columns[number])) {
                return NULL;
            }
        }
    }
    return PyLong_FromSsize_t(self->rows);
}

/* Each value counts as its bucket's edge. That has so few bits that the sum is exact. */
static double squares_of(const Octave *octave) {
    uint64_t steps = 0, bits = octave->top_bits << MANTISSA_BITS;
    for (uint64_t step = 0; step < BUCKETS; step++) {
        steps += octave->counts[step] * (BUCKETS + step) * (BUCKETS + step);
    }
    double first;
    memcpy(&first, &bits, sizeof first);
    return (double)steps * (first / BUCKETS) * (first / BUCKETS);
}

static PyObject *Sums_total(Sums *self, PyObject *argument) {
    Py_ssize_t column = PyLong_AsSsize_t(argument), valid = 0, past_limit = 0;
    if (column < 0 || column >= PyBytes_GET_SIZE(self->widths)) {
        return PyErr_Format(PyExc_ValueError, "there is no such column");
    }
    PyObject *parts = PyList_New(0), *squares = PyList_New(0);
    bool sound = parts && squares;
    for (Py_ssize_t index = 1; index <= cut_count(self); index++) {
        past_limit += self->pieces[index] ? self->pieces[index]->columns[column].past_limit : 0;
        for (int chain = 0; self->pieces[index] && chain < CHAINS; chain++) {
            const Octave *octave = self->pieces[index]->columns[column].chains[chain];
            for (; octave; octave = octave->next) {
                sound = sound && append_sums(parts, octave) && append(squares, PyFloat_FromDouble(squares_of(octave)));
                for (int step = 0; step < BUCKETS; step++) {
                    valid += octave->counts[step];
                }
            }
        }
    }
    PyObject *total = sound ? Py_BuildValue("nOnO", valid, parts, past_limit, squares) : NULL;
    Py_XDECREF(squares);
    Py_XDECREF(parts);
    return total;
}

static PyObject *Sums_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *widths, *cuts;
    double limit;
    if (!PyArg_ParseTuple(args, "SSd", &widths, &cuts, &limit)) {
        return NULL;
    }
    if (PyBytes_GET_SIZE(widths) > MOST_COLUMNS) {
        return PyErr_Format(PyExc_ValueError, "too many columns");
    }
    for (Py_ssize_t number = 0; number < PyBytes_GET_SIZE(widths); number++) {
        int width = abs((int8_t)PyBytes_AS_STRING(widths)[number]);
        if (width != 1 && width != 4 && width != 8) {
            return PyErr_Format(PyExc_ValueError, "no column is %d bytes wide", width);
        }
    }
    Sums *self = (Sums *)type->tp_alloc(type, 0);
    if (self) {
        self->widths = Py_NewRef(widths);
        self->cuts = Py_NewRef(cuts);
        self->limit = limit;
        if (!(self->pieces = allocate(self, (size_t)(cut_count(self) + 1) * sizeof(Piece *)))) {
            Py_CLEAR(self);
        }
    }
    return (PyObject *)self;
}

static void free_piece(Piece *piece, Py_ssize_t columns) {
    for (Py_ssize_t number = 0; piece && number < columns; number++) {
        for (int chain = 0; chain < CHAINS; chain++) {
            for (Octave *octave = piece->columns[number].chains[chain], *next; octave; octave = next) {
                next = octave->next;
                PyMem_Free(octave);
            }
        }
    }
    PyMem_Free(piece);
}

static void Sums_dealloc(Sums *self) {
    for (Py_ssize_t index = 0; self->pieces && index <= cut_count(self); index++) {
        free_piece(self->pieces[index], PyBytes_GET_SIZE(self->widths));
    }
    PyMem_Free(self->pieces);
    Py_DECREF(self->widths);
    Py_DECREF(self->cuts);
    Py_TYPE(self)->tp_free(self);
}

PyMODINIT_FUNC PyInit__fold(void) {
    static PyMethodDef methods[] = {
        {"add", (PyCFunction)Sums_add, METH_VARARGS, NULL},
        {"gather", (PyCFunction)Sums_gather, METH_VARARGS, NULL},
        {"pieces", (PyCFunction)Sums_pieces, METH_NOARGS, NULL},
        {"summary", (PyCFunction)Sums_summary, METH_VARARGS, NULL},
        {"total", (PyCFunction)Sums_total, METH_O, NULL},
        {0},
    };
    static PyTypeObject type = {
        PyVarObject_HEAD_INIT(NULL, 0).tp_name = "switchback.ledger._fold.Sums",
        .tp_basicsize = sizeof(Sums),
        .tp_new = Sums_new,
        .tp_dealloc = (destructor)Sums_dealloc,
        .tp_methods = methods,
    };
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "switchback.ledger._fold"};
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &type) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
