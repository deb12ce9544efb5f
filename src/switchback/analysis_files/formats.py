"""Finds the named columns in a user's CSV or Parquet file."""

import csv
import io
import re
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.csv

from switchback.analysis_files.columns import TIME_COLUMNS, Columns
from switchback.errors import InputError

COLUMNS = ("cluster", "block", "slice", "arm", "count", "sum")
MAX_ROWS = 50_000_000
MAX_FILE_BYTES = 4 << 30
HEADER_BYTES = 1 << 16
"""The header must lie within this much of the file."""
SHEET_ROWS = 1 << 20
"""The most that a spreadsheet holds. It drops the rest of a longer file."""
OTHER_FORMATS = {
    rb"\x1f\x8b|\x28\xb5\x2f\xfd|\xfd7zXZ|BZh\d1AY": "is compressed. Unpack it first",
    rb"PK\x03\x04": "is a workbook or a zip archive. Save it as CSV UTF-8, or unpack it",
    rb'(\xef\xbb\xbf)?\s*(\[\s*\[|(\[\s*)?\{)\s*"': "is JSON. Export it as CSV or Parquet",
}
"""By how they begin, so that the error names the cause."""


def read_columns(path: Path, required: tuple[str, ...]) -> Columns:
    try:
        with path.open("rb") as file:
            if path.stat().st_size > MAX_FILE_BYTES:
                raise InputError(
                    f"{path.name} is over the limit of {MAX_FILE_BYTES >> 30} GiB. Use fewer slices."
                )
            data = file.read()
        if data.startswith(b"PAR1"):
            return _read_parquet(path.name, data, required)
        return _read_csv(path.name, data, required)
    except OSError as error:
        raise InputError(f"Cannot read {path}: {error.strerror or error}.") from error
    except pa.ArrowException as error:
        raise InputError(f"Cannot read {path.name}: {str(error)[:300]}") from error


def _read_parquet(source: str, data: bytes, required: tuple[str, ...]) -> Columns:
    # Imported here: it would add a tenth to the start-up of every CSV.
    from pyarrow.parquet import ParquetFile

    file = ParquetFile(pa.BufferReader(_copy_for_arrow(data)))
    if file.metadata.num_rows > MAX_ROWS:
        raise InputError(f"{source} has {file.metadata.num_rows:,} rows, and the limit is {MAX_ROWS:,}.")
    header = file.schema_arrow.names
    found = _positions(source, header, required)
    table = file.read([header[at] for at in found.values()])
    return Columns(source, {name: table[header[at]] for name, at in found.items()}, "row", 1)


def _read_csv(source: str, data: bytes, required: tuple[str, ...]) -> Columns:
    for start, problem in OTHER_FORMATS.items():
        if re.match(start, data):
            raise InputError(f"{source} {problem}.")
    line, delimiter, header = _find_header(source, data)
    found = _positions(source, header, required)
    numbered = {name: str(at) for name, at in found.items()}
    buffer = _copy_for_arrow(data)
    ragged: list[Any] = []

    def on_ragged(row: Any) -> str:
        if row.text.strip(f"{delimiter} \t\x1a"):
            ragged.append(row)
            return "error"
        return "skip"

    def read(handler: Any) -> Any:
        return pyarrow.csv.read_csv(
            pa.BufferReader(buffer),
            pyarrow.csv.ReadOptions(
                use_threads=handler is None,  # They must hold no Python object: see `_copy_for_arrow`.
                skip_rows=line,
                column_names=[str(at) for at in range(len(header))],
            ),
            pyarrow.csv.ParseOptions(
                delimiter=delimiter,
                newlines_in_values=b'"' in data,
                ignore_empty_lines=False,
                invalid_row_handler=handler,
            ),
            pyarrow.csv.ConvertOptions(
                include_columns=list(numbered.values()),
                column_types=dict.fromkeys(numbered.values(), pa.string()),
            ),
        )

    try:
        try:
            table = read(None)
        except pa.ArrowInvalid:
            _check_quotes(source, data, delimiter, len(header))
            table = read(on_ragged)
    except pa.ArrowInvalid as error:
        if ragged:
            raise InputError(
                f"{source}: the row {ragged[0].text[:80]!r} has {ragged[0].actual_columns} fields, and the "
                f"header has {len(header)}. Mend or remove it, and quote any value that holds {delimiter!r}."
            ) from error
        if "UTF8" in str(error):
            raise InputError(f"{source} is not UTF-8 text. Save it as CSV UTF-8.") from error
        raise
    if b'"' in data and line + len(table) < _lines(data):
        _check_quotes(source, data, delimiter, len(header))
    if line + len(table) == SHEET_ROWS:
        raise InputError(
            f"{source} has exactly {SHEET_ROWS:,} lines, which is where a spreadsheet cuts a file off. "
            "Export it again without one. If it is whole, add an empty line."
        )
    columns = {name: table[at] for name, at in numbered.items()}
    last = next((name for name, at in found.items() if at == len(header) - 1), None)
    unended = None if data.endswith((b"\n", b"\r")) else last
    return Columns(source, columns, "line", line + 1, delimiter, unended)


def _copy_for_arrow(data: bytes) -> Any:
    """Arrow's threads let go of their input after a call has returned. If it were Python's, they would need
    the GIL for that, and a thread that asks for it while Python exits aborts the process."""
    buffer = pa.allocate_buffer(len(data))
    memoryview(buffer).cast("B")[:] = data
    return buffer


def _lines(data: bytes) -> int:
    return max(data.count(b"\n"), data.count(b"\r")) + (not data.endswith((b"\n", b"\r")))


def _check_quotes(source: str, data: bytes, delimiter: str, fields: int) -> None:
    """A quoted value may span lines. One that was never meant to takes in whole rows, with no error."""
    mark = delimiter.encode()
    ends = re.escape(mark) + rb"\r\n"
    for value in re.finditer(rb'"(?<![^%b]")((?:[^"]++|"")*+)(" *(?![^%b]))?' % (ends, ends), data):
        if later := value[1].splitlines()[1:]:
            rows = (text.split(mark) for text in later)
            if not value[2] or any(len(row) == fields and sum(map(_is_number, row)) > 1 for row in rows):
                raise InputError(
                    f"{source}, line {_lines(data[: value.start() + 1])}: a quotation mark opens "
                    f"{value[1].splitlines()[0][:40].decode(errors='replace')!r} and is not closed, so the "
                    "rows after it would be lost. Close it, or remove it."
                )


def _is_number(field: bytes) -> bool:
    return field.strip().lstrip(b"-")[:1].isdigit()


def _find_header(source: str, data: bytes) -> tuple[int, str, list[str]]:
    """The line that names the most columns, counted from 1, with its delimiter and fields."""
    text = data[:HEADER_BYTES].decode("utf-8-sig", errors="replace")
    if "\0" in text:
        raise InputError(f"{source} is not CSV in UTF-8, or Parquet. In a spreadsheet, save it as CSV UTF-8.")
    best: tuple[int, str, list[str]] = 1, ",", []
    for number, line in enumerate(io.StringIO(text, newline=None), 1):
        for delimiter in ",;\t|" if re.search("cluster|block|count", line, re.IGNORECASE) else ",":
            fields = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            if not best[2] or _named(fields) > _named(best[2]):
                best = number, delimiter, fields
        if number == 50:
            break
    if not best[2]:
        raise InputError(f"{source} is empty.")
    return best


def _named(fields: list[str]) -> int:
    return len({field.strip().lower() for field in fields}.intersection(COLUMNS))


def _positions(source: str, header: list[str], required: tuple[str, ...]) -> dict[str, int]:
    names = [field.strip().lower() for field in header]
    if "block" not in names and (other := next((n for n in TIME_COLUMNS if n in names), None)):
        names[names.index(other)] = "block"
    if lacking := [name for name in required if name not in names]:
        raise InputError(
            f"{source} has no column named {' or '.join(f'`{name}`' for name in lacking)}. It needs "
            f"{', '.join(required)}, and its header has: {', '.join(header)[:200]}"
        )
    if twice := [name for name in (*COLUMNS, *required) if names.count(name) > 1]:
        raise InputError(f"{source} has two columns named `{twice[0]}`. Remove one.")
    return {name: names.index(name) for name in (*COLUMNS, *required, *TIME_COLUMNS) if name in names}
