"""The cells of a user's table as labels and numbers, with errors that name the line and the value."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from switchback.analysis.inputs.table import Flags, Floats, Integers, ratio
from switchback.errors import InputError

TIME_COLUMNS = "time", "timestamp"
"""Each stands for `block`, or dates it if the table has both."""
_SPACES = " '\u2019\u00a0\u202f"
_FEW_BURSTS = 5
"""So many values could all end in a zero by chance."""
_FAR_LARGER = 30
"""Halfway to a thousand times."""
_STYLES = {
    # decimal mark: (a whole cell, the marks between thousands)
    ".": (rf"^[+-]?(\d*|[1-9]\d{{0,2}}([,{_SPACES}]\d{{3}})+)(\.\d*)?([eE][+-]?\d+)?$", f"[,{_SPACES}]"),
    ",": (rf"^[+-]?(\d*|[1-9]\d{{0,2}}([.{_SPACES}]\d{{3}})+)(,\d*)?([eE][+-]?\d+)?$", f"[.{_SPACES}]"),
}


class Columns:
    def __init__(
        self,
        source: str,
        columns: dict[str, Any],
        unit: str,
        first: int,
        delimiter: str = ",",
        unended: str | None = None,
    ) -> None:
        """`first` is the number of the first row, as a `unit` of the file. Blank rows are dropped.

        `unended` is the column in which the file stops, if no line break follows.
        """
        self._unended = unended
        self._source, self._unit, self._delimiter = source, unit, delimiter
        self._columns = {name: _plain(column) for name, column in columns.items()}
        blank = np.logical_and.reduce(
            [_blank(column) for name, column in self._columns.items() if name not in TIME_COLUMNS]
        )
        self._rows = np.flatnonzero(~blank) + first
        if not len(self._rows):
            raise InputError(f"{source} has a header but no rows.")
        if blank.any():
            keep = pa.Array.from_buffers(
                pa.bool_(), len(blank), [None, pa.py_buffer(np.packbits(~blank, bitorder="little"))]
            )
            self._columns = {name: column.filter(keep) for name, column in self._columns.items()}

    def __contains__(self, name: str) -> bool:
        return name in self._columns

    def first(self, name: str) -> str:
        return str(self._columns[name][0].as_py())

    def refuse(self, rows: Flags, problem: str, name: str | None = None) -> None:
        """Raise for the first of these rows, if there is one."""
        if rows.any():
            row = int(rows.argmax())
            subject = "it"
            if name:
                value = self._columns[name][row].as_py()
                subject = f"the empty `{name}`" if value in (None, "") else f"`{name}` {str(value)[:60]!r}"
            others = f" ({rows.sum() - 1:,} more like it.)" if rows.sum() > 1 else ""
            raise InputError(f"{self._source}, {self._unit} {self._rows[row]}: {subject} {problem}.{others}")

    def labels(self, name: str) -> tuple[list[str], Integers]:
        """The distinct values in order, and each row's place among them."""
        self.refuse(
            _blank(self._columns[name]),
            "is not allowed. Fill it in, or remove the row if it is a total or a note",
            name,
        )
        encoded = self._columns[name].cast(pa.string()).dictionary_encode().combine_chunks()
        values = np.array([each.strip() for each in encoded.dictionary.to_pylist()], object)
        names, places = np.unique(values, return_inverse=True)
        return names.tolist(), places[_numpy(encoded.indices, pa.int64(), np.int64)]

    def integers(self, name: str) -> Integers:
        [values] = self.numbers(name)
        self.refuse(~((np.abs(values) < 2**53) & (values == np.floor(values))), "is not a whole number", name)
        return values.astype(np.int64)

    def numbers(self, whole: str, *others: str) -> list[Floats]:
        """Columns that are written in one style, of which the first is likely whole. Blanks are NaN."""
        names = whole, *others
        # A point in a column of whole numbers may be a mark between thousands.
        pointed = _has_a_point(self._columns[whole]) or any(_in_thousands(self._columns[n]) for n in others)
        if self._delimiter == "," and not (pointed and self._fit(names, ",")):
            try:
                return [_floats(self._columns[name]) for name in names]
            except pa.ArrowInvalid:
                pass
        texts = [self._columns[name].cast(pa.string()) for name in names]
        misfits = {mark: [_misfits(text, mark) for text in texts] for mark in _STYLES}
        readings = {
            mark: [_styled(text, mark) for text in texts] for mark in _STYLES if not np.any(misfits[mark])
        }
        if not readings:
            for name, rows in zip(
                names, min(misfits.values(), key=lambda rows: int(np.sum(rows))), strict=True
            ):
                self.refuse(rows, "is not a number, or not written like the others", name)
        # 1,234 and 1.234 fit both styles. The whole numbers may say which is meant, but between commas they
        # may as well be plain fractions, as estimated counts are.
        if not (pointed and self._delimiter == ","):
            readings = {
                mark: each for mark, each in readings.items() if not (each[0] % 1 > 0).any()
            } or readings
        if len(readings) > 1:
            for name, point, comma in zip(names, *readings.values(), strict=True):
                problem = (
                    "could be a decimal or thousands. Export plain numbers such as 1234.5, between commas"
                )
                self.refuse(np.nan_to_num(point) != np.nan_to_num(comma), problem, name)
        return next(iter(readings.values()))

    def refuse_cut(self, name: str, values: Floats, cluster: Integers) -> None:
        """Many programs end a file with no line break, and so does a cut. If the last number is in the range
        of its cluster's others, a cut could move the result no more than noise does."""
        if name != self._unended:
            return
        sizes = np.abs(np.nan_to_num(values))
        others = sizes[:-1][(cluster[:-1] == cluster[-1]) & (sizes[:-1] > 0)]
        if sizes[-1] and len(others) and not others.min() / 2 <= sizes[-1] <= others.max() * 2:
            problem = (
                "is unlike the rest of its cluster, and no line break follows it, so the file may be cut "
                "short. Export it again. If it is whole, add an empty line"
            )
            self.refuse(np.arange(len(sizes)) == len(sizes) - 1, problem, name)

    def refuse_thousands(self, name: str, values: Floats, per: Floats | float = 1.0) -> None:
        """A program that read 923, 1.009 and 1.010 as decimals saves them as 923, 1.009 and 1.01.

        Among real decimals, whole numbers are few, and of the same size as the rest for each of `per`.
        """
        sizes, text = np.abs(np.nan_to_num(values)), self._columns[name]
        marked = sizes % 1 > 0
        whole = (sizes > 0) & ~marked
        if not (marked.any() and whole.any() and pa.types.is_string(text.type)):
            return
        if sizes.max() >= 1000 or sizes[marked].min() < 1 or _has(text, r"[.,]\d{4}|[eE]"):
            return
        if marked.sum() > _FEW_BURSTS and sizes[marked].min() >= 10 and not _has(text, r"[.,]\d\d[1-9]"):
            return  # Each would have to be ten thousand or more, and happen to end in a zero.
        logs = np.log(np.where(sizes * per > 0, ratio(sizes, np.asarray(per)), 1))
        gap, noise = logs[whole].mean() - logs[marked].mean(), logs[marked].std() / np.sqrt(whole.sum())
        stands_out = logs[whole].max() > logs[marked].max() + np.log(_FAR_LARGER)
        if 2 * whole.sum() > marked.sum() or gap > max(np.log(2), 3 * noise) or stands_out:
            problem = (
                "could be a decimal or thousands, beside this column's whole numbers. Write thousands with "
                "no mark, or decimals with four places"
            )
            self.refuse(marked, problem, name)

    def _fit(self, names: tuple[str, ...], mark: str) -> bool:
        return not any(_misfits(self._columns[name].cast(pa.string()), mark).any() for name in names)


def _plain(column: Any) -> Any:
    """Numbers, or trimmed text."""
    if pa.types.is_integer(column.type) or pa.types.is_floating(column.type):
        return column
    if pa.types.is_decimal(column.type) and column.type.scale > 0:
        return column.cast(pa.string()).cast(pa.float64())  # Through text, each is the nearest float.
    return pc.ascii_trim_whitespace(column.cast(pa.string()))


def _blank(column: Any) -> Flags:
    if pa.types.is_string(column.type):
        return ~_flags(pc.binary_length(column).cast(pa.bool_()))
    return _flags(column.is_null())


def _has_a_point(column: Any) -> bool:
    return bool(pa.types.is_string(column.type) and _flags(pc.match_substring(column, ".")).any())


def _has(column: Any, pattern: str) -> bool:
    return bool(_flags(pc.match_substring_regex(column, pattern)).any())


def _in_thousands(column: Any) -> bool:
    """As in 923 beside 1.009. Decimals with three places would give 923.000, or now and then 1.01."""
    return _has_a_point(column) and _has(column, r"^[+-]?[1-9]\d{0,2}$")


def _misfits(text: Any, mark: str) -> Flags:
    return ~_flags(pc.match_substring_regex(text, _STYLES[mark][0])) & ~_blank(text) | _digitless(text)


def _digitless(text: Any) -> Flags:
    return ~_flags(pc.match_substring_regex(text, r"^[^eE]*\d")) & ~_blank(text)


def _styled(text: Any, mark: str) -> Floats:
    plain = pc.replace_substring(pc.replace_substring_regex(text, _STYLES[mark][1], ""), mark, ".")
    return _floats(pc.replace_substring_regex(plain, "^$", "nan"))


def _floats(column: Any) -> Floats:
    values = _numpy(column, pa.float64(), np.float64)
    return np.where(_flags(column.is_null()), np.nan, values) if column.null_count else values


def _flags(column: Any) -> Flags:
    """Null is false."""
    return np.asarray(_numpy(pc.and_kleene(column, column.is_valid()), pa.uint8(), np.bool_))


def _numpy(column: Any, kind: Any, dtype: type[Any]) -> NDArray[Any]:
    """Through the buffer, because `to_numpy` imports pandas wherever that is installed, at half a second."""
    array = column.cast(kind, safe=False)
    array = array.combine_chunks() if isinstance(array, pa.ChunkedArray) else array
    return np.frombuffer(array.buffers()[1], dtype)[array.offset : array.offset + len(array)]
