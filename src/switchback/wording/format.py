"""Numbers and times as people read them."""

import math
import re
from collections.abc import Iterable
from datetime import timedelta
from decimal import Decimal

from switchback.clock import SECOND_US
from switchback.schedule.durations import EPOCH, UNITS_US, format_duration

NOTHING = "-"
NAMED = 5
UNSAFE_IN_JSON = "\x7f-\x9f\u2028\u2029\u202a-\u202e\u2066-\u2069"
_UNSAFE = re.compile(f"[\x00-\x1f\ud800-\udfff{UNSAFE_IN_JSON}]")


def clean(text: object) -> str:
    """One line, with control characters spelled out."""
    return _UNSAFE.sub(lambda match: match[0].encode("unicode_escape").decode(), str(text))


def number(value: float | None, unit: str = "", sign: str = "") -> str:
    if value is None:
        return NOTHING
    text = f"{value + 0:{sign}.4g}"
    if 1e-9 < abs(value) < 1e12:
        text = f"{value:{sign},.0f}" if abs(value) >= 1000 else f"{Decimal(text):{sign},f}"
    return f"{text} {unit}".rstrip()


def signed(value: float | None, unit: str = "") -> str:
    return number(value, unit, "+" if value else "")


def percent(share: float | None) -> str:
    if share is None:
        return NOTHING
    if abs(share) < 0.01:
        return f"{signed(float(f'{100 * share:.2g}'))}%"
    return f"{share:+,.{1 if abs(share) < 1 else 0}%}"


def listed(names: Iterable[str]) -> str:
    ordered = sorted(names)
    more = len(ordered) - NAMED
    return ", ".join(ordered[:NAMED]) + (f" and {more:,} more" if more > 0 else "")


def count(value: int, noun: str = "") -> str:
    return f"{value:,} {noun}{'s' if noun and value != 1 else ''}".rstrip()


def span(duration_us: float) -> str:
    """Rounded to what a reader can use."""
    if duration_us < SECOND_US:
        return f"{duration_us / 1000:.3g}ms"
    if duration_us < UNITS_US["m"]:
        return f"{duration_us / SECOND_US:.3g}s"
    unit_us = UNITS_US["s" if duration_us < UNITS_US["h"] else "m" if duration_us < UNITS_US["d"] else "h"]
    return format_duration(round(duration_us / unit_us) * unit_us)


def instant(at_us: int) -> str:
    return f"{EPOCH + timedelta(microseconds=at_us):%Y-%m-%d %H:%M:%S} UTC"


def period(start_us: int, end_us: int) -> str:
    start, end = instant(start_us), instant(end_us)
    day = start.partition(" ")[0]
    return f"{start.removesuffix(' UTC')} to {end.removeprefix(f'{day} ')}"


def size(size_bytes: float) -> str:
    power = min(int(math.log10(max(size_bytes, 1))) // 3, 5)
    return f"{size_bytes / 1000**power:.3g} {('B', 'kB', 'MB', 'GB', 'TB', 'PB')[power]}"


def label(name: str) -> str:
    """One of our own identifiers, as words."""
    return name.replace("_", " ").capitalize()
