"""Reading Prometheus's text format, with the official client's parser.

That takes many microseconds a line, so it sees only the lines of wanted metrics, and only until each one's
name and labels are known. After that a line costs a look-up, and the reading of its number.
"""

import math
import re
from functools import lru_cache
from typing import NamedTuple

from prometheus_client.parser import text_string_to_metric_families

from switchback.agent.series.points import MAX_SERIES, Bucket, Point, Series
from switchback.errors import InputError

ACCEPT = "text/plain;version=0.0.4,*/*;q=0.1"
START = "process_start_time_seconds"
_NUMBER = re.compile(rb"[-+.0-9A-Za-z]+")
_MOST = 1e100
_SUFFIXES = "_bucket", "_count", "_sum", "_created"


class Exposition(NamedTuple):
    points: list[tuple[Series, Point]]
    started_us: int


class _Line(NamedTuple):
    series: Series
    suffix: str
    upper: float


_series = lru_cache(MAX_SERIES)(Series)
"""A histogram's lines share one object, which a dictionary can then find without comparing labels."""


class _Lines:
    """For one set of wanted names. Targets run the same program, so they share it."""

    def __init__(self, names: frozenset[str]) -> None:
        self._names = names
        stems = sorted({name.removesuffix("_total") for name in names} | {START})
        self.pattern = re.compile(rf"\n[ \t]*((?:# TYPE )?(?:{'|'.join(stems)})[^\n]*)".encode())
        self.known: dict[bytes, _Line | None] = {}
        """By the text before a line's value. None for a metric that is not wanted."""

    def parse(self, text: bytes) -> tuple[_Line | None, float]:
        if text.startswith(b"#"):
            name, kind = [*text.decode(errors="replace").split()[2:], ""][:2]
            if name in self._names and kind in ("gauge", "gaugehistogram"):
                raise InputError(f"{name} is a gauge. Only counters, histograms and summaries can be counted")
            return None, 0.0
        try:
            (family,) = text_string_to_metric_families(text.decode())
            (sample,) = family.samples
            labels, name, suffix = dict(sample.labels), sample.name, ""
            for each in _SUFFIXES:
                stem = name.removesuffix(each)
                wanted = next((n for n in (stem, f"{stem}_total") if n in self._names), None)
                if stem != name and wanted and (wanted == stem or each == "_created"):
                    name, suffix = wanted, each
                    break
            upper = float(labels.pop("le")) if suffix == "_bucket" else math.inf
            value = float(sample.value)
        except (ValueError, KeyError, IndexError, OverflowError) as error:
            raise InputError(f"this is not a line of Prometheus's text format: {text[:200]!r}") from error
        line = None
        if name == START or (name in self._names and "quantile" not in labels):
            line = _Line(_series(name, frozenset(each for each in labels.items() if each[1])), suffix, upper)
        head, *numbers = text.rsplit(b" ", 1 if sample.timestamp is None else 2)
        if len(numbers) == 1 + (sample.timestamp is not None) and all(map(_NUMBER.fullmatch, numbers)):
            if len(self.known) >= 4 * MAX_SERIES:
                self.known.clear()
            self.known[head] = line
        return line, value


_lines_for = lru_cache(4)(_Lines)


def parse_exposition(body: bytes, names: frozenset[str], openmetrics: bool = False) -> Exposition:
    lines = _lines_for(names)
    known, started_us = lines.known, 0
    counters: dict[Series, Point] = {}
    totals: dict[Series, float] = {}
    created: dict[Series, float] = {}
    below: dict[Series, dict[float, float]] = {}
    for text in lines.pattern.findall(b"\n" + body.removeprefix(b"\xef\xbb\xbf")):
        if openmetrics:
            text = text.rpartition(b" # {")[0] or text
        head, _, number = text.rpartition(b" ")
        if head not in known:  # The line may end with a timestamp, which nothing here uses.
            head, _, number = head.rpartition(b" ")
        try:
            line, value = known[head], float(number)
        except (KeyError, ValueError):
            line, value = lines.parse(text.strip())
        if line is None:
            continue
        series, suffix, upper = line
        if suffix == "_sum":
            totals[series] = value
        elif not 0 <= value < _MOST:
            raise InputError(f"a counter cannot have this value: {text[:200]!r}")
        elif suffix == "_bucket":
            below.setdefault(series, {})[upper] = value
        elif suffix == "_count":
            below.setdefault(series, {}).setdefault(upper, value)
        elif suffix:
            created[series] = value
        elif series.name == START:
            started_us = max(started_us, int(value * 1e6))
        else:
            counters[series] = Point(value)
    for series, counts in below.items():
        counters[series] = Point(totals.get(series, math.nan), _buckets(series, counts))
    for series, time_s in created.items():
        if series in counters:
            counters[series].start_us = int(time_s * 1e6)
    if len(counters) > MAX_SERIES:
        raise InputError(f"it has over {MAX_SERIES:,} series of the metrics that are wanted, the limit")
    return Exposition(list(counters.items()), started_us)


def _buckets(series: Series, below: dict[float, float]) -> dict[Bucket, int]:
    buckets, lower, before = {}, -math.inf, 0
    for upper, count in sorted(below.items()):
        if (more := int(count) - before) > 0:
            buckets[lower, upper] = more
        elif more or upper != upper:
            raise InputError(f"the buckets of {series.name} are not cumulative")
        lower, before = upper, int(count)
    return buckets
