"""From the `block` column of a user's table, which holds numbers or times, to places in an unbroken run."""

import re
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import numpy as np

from switchback.analysis.table import Integers
from switchback.analysis_files.columns import Columns
from switchback.schedule.durations import format_duration

_EPOCH_RANGE_S = 1e9, 4e9
"""From 2001 to 2096. Such a number is a time in seconds, and a thousand times it one in milliseconds."""
_FREE_GAP = 100
"""This many blocks may always be absent from every cluster."""
_MOST_BLOCKS_PER_PRESENT = 10


class BlockNumbers(NamedTuple):
    places: Integers
    """By row, from 0."""
    first: int
    block_us: int | None
    """If the column holds times."""


def block_numbers(columns: Columns) -> BlockNumbers:
    times_us = _times_us(columns)
    values = columns.integers("block") if times_us is None else times_us
    distinct = np.unique(values)
    places, steps, block_us = values - distinct[0], np.diff(distinct), None
    if times_us is None:
        require_steps_of_one(columns, "block", values, distinct)
    elif len(steps):
        lengths, counts = np.unique(steps, return_counts=True)
        block_us = int(lengths[counts.argmax()])
        on_grid = distinct[(steps == block_us).argmax()]
        problem = f"falls between the other times, which are {format_duration(block_us)} apart"
        columns.refuse((values - on_grid) % block_us != 0, f"{problem}. Give its block's start", "block")
        places, steps = places // block_us, steps // block_us
    if len(steps):
        _require_few_gaps(columns, places, steps)
    return BlockNumbers(places, int(distinct[0]) if times_us is None else 0, block_us)


def require_steps_of_one(columns: Columns, name: str, values: Integers, distinct: Integers) -> None:
    """Those between would count as lost."""
    if len(distinct) > 2 and (step := int(np.gcd.reduce(np.diff(distinct)))) > 1:
        problem = f"follows {distinct[0]}, and all {name}s go in steps of {step:,}. Number them 0, 1, 2"
        columns.refuse(values == distinct[1], problem, name)


def _require_few_gaps(columns: Columns, places: Integers, steps: Integers) -> None:
    present, widest = len(steps) + 1, int(steps.argmax())
    if steps[widest] > present + _FREE_GAP or steps.sum() > _MOST_BLOCKS_PER_PRESENT * present + _FREE_GAP:
        later = places > steps[:widest].sum()
        columns.refuse(
            later if 2 * later.sum() <= len(later) else ~later,
            f"lies beyond a gap of {steps[widest] - 1:,} blocks, in a file that has rows for {present:,}. "
            "Correct it, or give one unbroken stretch",
            "block",
        )


def _times_us(columns: Columns) -> Integers | None:
    if re.search(r"\d[-/:]\d", columns.first("block")):
        texts, index = columns.labels("block")
        times = [_iso_time(text) for text in texts]
        example = "is not a block's number, or a time such as 2027-02-01T14:30:00Z"
        columns.refuse(np.array([time is None for time in times])[index], example, "block")
        zoned = np.array([bool(time and time.tzinfo) for time in times])[index]
        columns.refuse(~zoned & zoned.any(), "has no offset from UTC, and other times have one", "block")
        start, unit = datetime.fromtimestamp(0, UTC), timedelta(microseconds=1)
        times_us = [(time.replace(tzinfo=time.tzinfo or UTC) - start) // unit for time in times if time]
        return np.asarray(np.take(times_us, index), np.int64)
    [values] = columns.numbers("block")
    for per_second in (1, 1e3, 1e6, 1e9):
        if _EPOCH_RANGE_S[0] * per_second <= values.min() <= values.max() < _EPOCH_RANGE_S[1] * per_second:
            return np.asarray(np.rint(values * (1e3 / per_second)) * 1000, np.int64)
    return None


def _iso_time(text: str) -> datetime | None:
    try:
        return datetime.fromisoformat(text.replace(" UTC", "Z"))
    except ValueError:
        return None
