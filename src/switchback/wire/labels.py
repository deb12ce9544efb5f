"""Labels on a measurement, such as its route.

A label travels as one more column of its group, whose name holds the label and its value, and whose rows are
all 1. So rows with other labels fall into other groups, and the wire needs no field for them. To a server
that knows nothing of labels, such a column is a metric that no experiment uses.
"""

import contextlib
import logging
import operator
import re
from array import array
from collections.abc import Iterable, Mapping
from functools import cache
from itertools import islice
from typing import Any

from switchback.errors import InputError
from switchback.wire.limits import MAX_METRICS

MARK = "\x1f"
"""Begins the name of a label's column, which goes on as `label=value`."""
NAME_PATTERN = r"\A[A-Za-z_][A-Za-z0-9_.-]{0,31}\Z"
MAX_VALUE_CHARACTERS = 90
NAME_RULE = "A label's name is up to 32 letters, digits and _ . - and begins with a letter or _."
VALUE_RULE = f"A value is text of 1 to {MAX_VALUE_CHARACTERS} printable characters."
MAX_LABELS = 4
"""On one measurement."""
MAX_VALUES = 200
"""Of one label, under one set of stamps on one node."""
MAX_COMBINATIONS = 500
"""The same, of all labels together. Each is a group of its own in every batch that has it."""
LEFT_OUT = f"{MARK}="
"""Stands for labels that were left out whole. One that lost only its value has an empty one."""

Columns = tuple[str, ...]
"""The names of a measurement's label columns, sorted."""

_log = logging.getLogger("switchback")


def column_name(label: str, value: str) -> str:
    return "".join((MARK, label, "=", value))


def labels_in(names: Iterable[str]) -> dict[str, str]:
    """From the names of a group's columns."""
    return dict(name[1:].partition("=")[::2] for name in names if name.startswith(MARK))


def is_name(label: object) -> bool:
    return isinstance(label, str) and re.match(NAME_PATTERN, label) is not None


def is_value(value: object) -> bool:
    return isinstance(value, str) and 0 < len(value) <= MAX_VALUE_CHARACTERS and value.isprintable()


def _text(value: Any) -> object:
    """A whole number of any type becomes its digits."""
    if not isinstance(value, str):
        with contextlib.suppress(Exception):  # A value may be anything.
            if (number := operator.index(value)).bit_length() <= 64:
                return int.__repr__(number)
    return value


def check_labels(labels: Mapping[str, object]) -> None:
    if len(labels) > MAX_LABELS or not all(
        is_name(name) and is_value(_text(v)) for name, v in labels.items()
    ):
        raise InputError(
            f"Give up to {MAX_LABELS} labels. {NAME_RULE} {VALUE_RULE} It may be a whole number."
        )


class LabelLimit:
    """Admits the first values that it meets. A measurement loses only the labels that are past a limit."""

    def __init__(self) -> None:
        self._values: dict[str, set[str]] = {}
        self._combinations: set[Columns] = set()
        self.cached_steps = 0
        """For a caller that remembers what `combine` gave."""

    def columns(self, labels: Mapping[str, object], held: Columns = ()) -> Columns:
        return self.admit(self.combine(labels, held))

    def combine(self, labels: Mapping[str, object], held: Columns) -> Columns:
        """`labels` are added to those `held`, or replace them. None removes one. It never raises."""
        chosen = {name[1:].partition("=")[0]: name for name in held}
        for label, value in labels.items():
            if value is None or (isinstance(value, str) and not value):
                chosen.pop(label, None)
            elif is_name(label) and len(chosen.keys() - {"", label}) < MAX_LABELS:
                chosen[label] = self._admitted(label, value)
            else:
                chosen[""] = LEFT_OUT
        return tuple(sorted(set(chosen.values())))

    def admit(self, columns: Columns) -> Columns:
        """For a measurement's final labels, so that the steps towards them use up no combinations."""
        if columns not in self._combinations and len(self._combinations) >= MAX_COMBINATIONS:
            return (LEFT_OUT,)
        self._combinations.add(columns)
        return columns

    def _admitted(self, label: str, value: object) -> str:
        if label not in self._values and len(self._values) >= MAX_COMBINATIONS:
            return LEFT_OUT
        value = _text(value)
        values = self._values.setdefault(label, set())
        if isinstance(value, str) and is_value(value):
            name = column_name(label, value)
            if name in values or len(values) < MAX_VALUES:
                values.add(name)
                return name
        return column_name(label, "")


def with_labels(columns: Mapping[str, Any], labels: Columns, rows: int) -> Mapping[str, Any]:
    """A group's columns, and as many of its labels as fit. It may log, so no request calls it."""
    if not labels:
        return columns
    if any(not name.partition("=")[2] for name in labels):
        _warn_once()
    ones = array("B", b"\1" * rows)
    return {**columns, **dict.fromkeys(islice(labels, max(MAX_METRICS - len(columns), 0)), ones)}


@cache
def _warn_once() -> None:
    _log.warning(
        "Some measurements lost a label, and count among its other values. A measurement may have %d labels. "
        "A value is a whole number or up to %d printable characters. In a block, a node takes %d values of a "
        "label and %d combinations, so give a route's pattern, not its path.",
        MAX_LABELS,
        MAX_VALUE_CHARACTERS,
        MAX_VALUES,
        MAX_COMBINATIONS,
    )
