"""Numbers and times as the pages say them."""

import math
from datetime import timedelta

from switchback.clock import SECOND_US
from switchback.schedule.durations import EPOCH, UNITS_US, format_duration

NOTHING = "\N{EN DASH}"


def number(value: float | None, sign: str = "") -> str:
    if value is None:
        return NOTHING
    text = f"{value:{sign},.0f}" if 1000 <= abs(value) < 1e12 else f"{value:{sign}.4g}"
    return text.replace("-", "\N{MINUS SIGN}")


def signed(value: float | None) -> str:
    return number(value, "+" if value else "")


def percent(share: float | None) -> str:
    return NOTHING if share is None else f"{share:+.2%}".replace("-", "\N{MINUS SIGN}")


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
