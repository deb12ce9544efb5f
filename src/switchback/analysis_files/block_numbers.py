"""From the `block` column of a user's table, which holds numbers or times, to places in an unbroken run."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from typing import NamedTuple
from zoneinfo import ZoneInfo, available_timezones

import numpy as np

from switchback.analysis.inputs.table import Integers
from switchback.analysis_files.columns import TIME_COLUMNS, Columns
from switchback.errors import InputError
from switchback.schedule.durations import UNITS_US, format_duration

_EPOCH_RANGE_S = 1e9, 4e9
"""From 2001 to 2096. Such a number is a time in seconds, and a thousand times it one in milliseconds."""
_FREE_GAP = 100
"""This many blocks may always be absent from every cluster."""
_MOST_BLOCKS_PER_PRESENT = 10
_JITTER = 0.02
"""Of a block. Times that were logged beside its number are not exact."""


class BlockNumbers(NamedTuple):
    places: Integers
    """By row, from 0."""
    first: int
    block_us: int | None
    """If the column holds times."""
    spacing_us: int | None
    """From one numbered block's start to the next, if another column has times. A block may be shorter."""


def block_numbers(columns: Columns) -> BlockNumbers:
    times_us = _times_us(columns, "block")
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
    spacing_us = None if block_us else _spacing_us(columns, places)
    return BlockNumbers(places, int(distinct[0]) if times_us is None else 0, block_us, spacing_us)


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


def _spacing_us(columns: Columns, places: Integers) -> int | None:
    """From a column of times beside the blocks' numbers. It may date slices, or be something else."""
    for name in filter(columns.__contains__, TIME_COLUMNS):
        with suppress(InputError):
            if (times_us := _times_us(columns, name)) is not None and places.any():
                starts_us = np.full(places.max() + 1, times_us.max())
                np.minimum.at(starts_us, places, times_us)
                present = np.unique(places)
                if (length_us := float(np.median(np.diff(starts_us[present]) / np.diff(present)))) >= 1000:
                    rounded = (round(length_us / UNITS_US[unit]) * UNITS_US[unit] for unit in ("m", "s"))
                    near = (each for each in rounded if abs(each - length_us) <= _JITTER * length_us)
                    return next(near, round(length_us / 1000) * 1000)
    return None


def _times_us(columns: Columns, name: str) -> Integers | None:
    first = columns.first(name)
    if re.search(r"\d[-/:]\d", first) or _compact_time(first):
        texts, index = columns.labels(name)
        times = [_compact_time(text) or _iso_time(text) for text in texts]
        if all(times) or not first.isdigit():
            return _read_times_us(columns, name, times, index)
    [values] = columns.numbers(name)
    for per_second in (1, 1e3, 1e6, 1e9):
        if _EPOCH_RANGE_S[0] * per_second <= values.min() <= values.max() < _EPOCH_RANGE_S[1] * per_second:
            return np.asarray(np.rint(values * (1e3 / per_second)) * 1000, np.int64)
    return None


def _read_times_us(columns: Columns, name: str, times: list[datetime | None], index: Integers) -> Integers:
    example = "is not a block's number, or a time such as 2027-02-01T14:30:00Z"
    columns.refuse(np.array([time is None for time in times])[index], example, name)
    known = [time for time in times if time]
    zoned = np.array([bool(time.tzinfo) for time in known])[index]
    columns.refuse(~zoned & zoned.any(), "has no offset from UTC, and other times have one", name)
    start, unit = datetime.fromtimestamp(0, UTC), timedelta(microseconds=1)
    times_us = np.array([(time.replace(tzinfo=time.tzinfo or UTC) - start) // unit for time in known])
    if name == "block" and not zoned.any() and (change := _change_of_clocks(sorted(set(known)))):
        after, zone = change
        problem = (
            f"follows a gap in which there was a change of clocks, as in {zone}. Give the times an offset "
            "from UTC, or Z if they are in UTC"
        )
        columns.refuse(np.array([time == after for time in known])[index], problem, name)
    return np.asarray(times_us[index], np.int64)


def _change_of_clocks(times: list[datetime]) -> tuple[datetime, str] | None:
    """The end of the first gap in which a zone's clocks moved by whole blocks, and that zone.

    Every later block would be shifted out of its pair. The times are local, distinct and in order.
    """
    if not (steps := [after - before for before, after in pairwise(times)]):
        return None
    block = min(steps)
    gaps = [(before, after) for before, after in pairwise(times) if after - before > block]
    zones = [ZoneInfo(key) for key in sorted(available_timezones())] if gaps else []
    for before, after in gaps:
        for zone in zones:
            moved = (zone.utcoffset(after) or timedelta()) - (zone.utcoffset(before) or timedelta())
            if moved and not moved % block and moved <= after - before - block:
                return after, zone.key
    return None


def _compact_time(text: str) -> datetime | None:
    """Such as 20270313, or 2027031314."""
    if not re.fullmatch(r"20\d{6}(\d\d){0,3}", text):
        return None
    return _iso_time(f"{text[:8]}T{text[8:] or '00'}")


def _iso_time(text: str) -> datetime | None:
    try:
        return datetime.fromisoformat(text.replace(" UTC", "Z"))
    except ValueError:
        return None
