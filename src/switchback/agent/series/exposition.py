"""Reading Prometheus's text formats, with the official client's parser.

That takes many microseconds a line, so it sees only the lines of wanted metrics, and only until each one's
name and labels are known. After that a line costs a look-up, and the reading of its number.
"""

import contextlib
import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from functools import lru_cache
from itertools import chain, compress, islice, pairwise
from operator import sub
from typing import Any, NamedTuple

from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from switchback.agent.series.points import (
    MAX_SERIES,
    TOO_MANY,
    UP,
    Bucket,
    Page,
    Point,
    Series,
    process_of,
    target_of,
)
from switchback.agent.series.rules import Rules
from switchback.agent.series.units import word_of
from switchback.errors import InputError
from switchback.schedule.selectors import plain_name

ACCEPT = "application/openmetrics-text;version=1.0.0,text/plain;version=0.0.4;q=0.5,*/*;q=0.1"
"""Some clients say when a series began only in OpenMetrics."""
START, CRASHES = "process_start_time_seconds", "process_crashes_total"
_UPTIMES = (
    "process_uptime_seconds",
    "envoy_server_uptime",
    "rabbitmq_erlang_uptime_seconds",
    "ClickHouseAsyncMetrics_Uptime",
)
_OWN_AGE = re.compile(rf"\n(\w+_{START}|{'|'.join(_UPTIMES)})(?:\{{[^\n]*\}})?[ \t]+(\S+)".encode())
"""HAProxy gives its start a prefix, as does a client that is told to. Some servers give only an uptime."""
_LINE = re.compile(
    rb'([\w:]+(?:[ \t]*\{(?:[^"}]|"(?:[^"\\]|\\.)*")*\}|(?=[ \t])))[ \t]*(\S+)(?:[ \t]+([^#\s]+))?\s*(?:#.*)?'
)
"""The series, its value and its time. An exemplar may follow."""
_QUOTED = rb'"((?:[^"\\\n]|\\.)*)"'
_QUOTED_FAMILY = re.compile(rb"\n(#[ \t]+(?:TYPE|UNIT)[ \t]+)" + _QUOTED)
_QUOTED_SAMPLE = re.compile(
    rb'\n[ \t]*\{((?:[ \t]*(?:\w+|"(?:[^"\\\n]|\\.)*")[ \t]*=[ \t]*"(?:[^"\\\n]|\\.)*"[ \t]*,)*)[ \t]*'
    + _QUOTED
    + rb"[ \t]*(?:,|(?=\}))"
)
"""Since Prometheus 3, a metric's name may stand in quotes among its labels."""
_COMMENT = re.compile(rb"#[ \t]+(?!HELP|TYPE|UNIT)\S+[ \t]")
"""It announces no series. Node.js's OpenTelemetry exporter ends an empty page with one, and no line feed."""
_EDGE = re.compile(r'(?<=[{,])le="([-+.\w]+)"(?:,|(?=\}))')
_NAME = re.compile(rb"\A[\w:]*")
_SLICE_BYTES = 1 << 20
_INFO = re.compile(rb"_instance_info\{[^\n]*")
_RUN_ID = re.compile(rb'run_id="([0-9a-f]{40})"')
_UP = re.compile(rb"\n[ \t]*+((?:[A-Za-z0-9]++_)?up[ \t{][^\n]*)")
_MOST = 1e100
_MOST_SECONDS = 1e11
_PARTS = "_bucket", "_count", "_sum", "_created"
_TOTAL = "_total"
_BOM = b"\xef\xbb\xbf"


class _Line(NamedTuple):
    series: Series | None
    """The counter or histogram that it is a part of, if that may be wanted."""
    part: str
    edge: float | Bucket
    """The upper edge of a cumulative bucket, or both edges of one that stands alone."""
    gauge: Series | None


_series = lru_cache(MAX_SERIES)(Series)
"""A histogram's lines share one object, which a dictionary can then find without comparing labels."""


def _name_and_labels(head: str) -> tuple[str, dict[str, str]]:
    """The lines of one histogram differ only in their name and `le`, so the parser sees the rest once."""
    name, brace, rest = head.partition("{")
    edge = _EDGE.search(rest := brace + rest)
    labels = dict(_labels(rest[: edge.start()] + rest[edge.end() :] if edge else rest))
    return name.strip(), labels | ({"le": edge[1]} if edge else {})


@lru_cache(MAX_SERIES)
def _labels(text: str) -> tuple[tuple[str, str], ...]:
    (family,) = text_string_to_metric_families(f"a{text} 0")
    (sample,) = family.samples
    return tuple((plain_name(label), value) for label, value in sample.labels.items() if value)


class _Lines:
    """For one set of wanted names. Targets run the same program, so they share it."""

    def __init__(self, counters: frozenset[str], gauges: frozenset[str]) -> None:
        self.stems = {name.removesuffix(_TOTAL) for name in counters}
        self._gauges = gauges | {START, CRASHES}
        names = "|".join(sorted(self.stems | self._gauges))
        self.pattern = re.compile(rf"\n[ \t]*((?:# (?:TYPE|UNIT) )?(?:{names})[^\n]*)".encode())
        self.known: dict[bytes, _Line] = {}
        """By the text before a line's value."""

    def parse(self, text: bytes) -> tuple[_Line, float, float]:
        """With its value and its time."""
        if not (found := _LINE.fullmatch(text.strip())):
            raise ValueError(text)
        head, value, time = found.groups()
        if (line := self.known.get(head)) is None:
            if len(self.known) >= 4 * MAX_SERIES:
                self.known.clear()
            line = self.known[head] = self._line(*_name_and_labels(head.decode()))
        return line, float(value), float(time or 0)

    def family_of(self, name: str) -> tuple[str, str]:
        """The family, if it may be wanted, and which part of it this name is."""
        for part in _PARTS:
            if name.endswith(part) and (stem := name.removesuffix(part)).removesuffix(_TOTAL) in self.stems:
                return stem, part
        return name if name.removesuffix(_TOTAL) in self.stems else "", ""

    def _line(self, name: str, labels: dict[str, str]) -> _Line:
        gauge = _series(name, frozenset(labels.items())) if name in self._gauges else None
        family, part = self.family_of(name)
        edge: float | Bucket = math.inf
        if part == "_bucket" and "vmrange" in labels:
            low, high = labels.pop("vmrange").split("...")
            edge = float(low), float(high)
        elif part == "_bucket":
            edge = float(labels.pop("le"))
        wanted = family and (part or "quantile" not in labels)
        return _Line(_series(family, frozenset(labels.items())) if wanted else None, part, edge, gauge)


_lines_for = lru_cache(8)(_Lines)


class _Samples:
    """One page's numbers, by the series that they belong to."""

    def __init__(self) -> None:
        self.parts: dict[str, dict[Series, float]] = {part: {} for part in ("", *_PARTS)}
        self.buckets: dict[Series, dict[float | Bucket, float]] = defaultdict(dict)
        self.times_us: dict[Series, int] = {}
        self.declared: dict[str, dict[str, str]] = {"TYPE": {}, "UNIT": {}}
        """Each by family."""


def check_whole(body: bytes, openmetrics: bool) -> None:
    """Each format says how a page ends, so that a number which was cut short is not believed."""
    if openmetrics and not (b"\n" + body[-64:]).rstrip().endswith(b"\n# EOF"):
        raise InputError("its page was cut short: OpenMetrics must end with the line # EOF")
    last = body.rpartition(b"\n")[2].removeprefix(_BOM).strip()
    if not (openmetrics or last in (b"", b"# EOF") or _COMMENT.match(last)):
        raise InputError("its page was cut short: the last line must end with a line feed")


def parse_exposition(body: bytes, rules: Rules, openmetrics: bool = False) -> Page:
    lines, samples, page = _lines_for(rules.counters, rules.gauges), _Samples(), Page()
    known, parts, buckets, unit_us = lines.known, samples.parts, samples.buckets, 1e6 if openmetrics else 1e3
    levels: dict[Series, Point] = {}
    broken: dict[str, str] = {}
    body = page.body = b"\n" + body.removeprefix(_BOM)
    for text in chain.from_iterable(_slices(body, lines, samples, levels, broken)):
        head, _, number = text.rpartition(b" ")
        line, time = known.get(head), b""
        if line is None:
            if text.startswith(b"#"):
                what, name, said = [*text.decode(errors="replace").split()[1:], ""][:3]
                samples.declared[what][name] = said
                continue
            (head, _, number), time = head.rpartition(b" "), number
        try:
            try:
                line, value, at = line or known[head], float(number), float(time) if time else 0.0
            except (KeyError, ValueError):
                line, value, at = lines.parse(text)
            at_us = at and max(int(at * unit_us), 1)
        except (ValueError, KeyError, IndexError, OverflowError):
            name = re.split(r"[^\w:]", text.decode(errors="replace"))[0]
            for each in name, lines.family_of(name)[0]:
                broken[each] = "has a line that is not in Prometheus's text format"
            continue
        series, part, edge, gauge = line
        if gauge:
            levels.setdefault(gauge, Point(value, end_us=int(at_us)))
        if series is None:
            continue
        if part == "_bucket":
            first = buckets[series].setdefault(edge, value)
        else:
            first = parts[part].setdefault(series, value)
        if first != value and value == value:
            page.refused[series] = "has two series with the same labels"
        if at_us and part != "_created":
            samples.times_us[series] = int(at_us)
    starts_us = {series: time_us_of(point.total) for series, point in levels.items() if series.name == START}
    page.started_us = max(starts_us.values(), default=0)
    for each, at_us in starts_us.items():
        if process_of(each, end_us := levels[each].end_us):
            page.starts_us[target_of(each)], page.sampled_us[target_of(each)] = at_us, end_us
    if not (starts_us or samples.times_us):
        _read_age(body, page)
    page.crashes = {series: point.total for series, point in levels.items() if series.name == CRASHES}
    page.levels = [each for each in levels.items() if each[0].name in rules.gauges]
    if UP.name in rules.gauges and not any(series.name == UP.name for series in levels):
        page.levels.append((UP, Point(1.0)))
    _assemble(samples, page)
    for name, why in broken.items():
        page.refuse_all(name, why)
    _as_wanted(page, samples.declared["TYPE"], rules)
    _with_units(page, samples.declared["UNIT"])
    _read_server(body, page)
    page.is_anonymous = not (page.started_us or page.server)
    page.keep_within_limit()
    return page


def _slices(
    body: bytes, lines: _Lines, samples: _Samples, levels: dict[Series, Point], broken: dict[str, str]
) -> Iterator[list[bytes]]:
    """The wanted lines, a part at a time. A name with too many series is `broken`, and read no further."""
    start, crowded = 0, set[bytes]()
    while start < len(body):
        end = found if (found := body.find(b"\n", start + _SLICE_BYTES)) > 0 else len(body)
        texts, start = lines.pattern.findall(_unquoted(body[start:end])), end
        yield [each for each in texts if _NAME.findall(each)[0] not in crowded] if crowded else texts
        for each in list[Collection[Series]]([levels, samples.buckets, *samples.parts.values()]):
            if len(each) > MAX_SERIES * (1 + len(broken)):
                for name, count in Counter(series.name for series in each).items():
                    if count > MAX_SERIES:
                        broken[name] = TOO_MANY
                        crowded |= {(name + part).encode() for part in ("", *_PARTS)}


def _unquoted(text: bytes) -> bytes:
    """With each metric's name in its plain form, and before its labels."""

    def plain(name: bytes) -> bytes:
        return plain_name(re.sub(r"\\.", "_", name.decode(errors="replace"))).encode()

    text = _QUOTED_FAMILY.sub(lambda found: b"\n" + found[1] + plain(found[2]), text)
    return _QUOTED_SAMPLE.sub(lambda found: b"\n" + plain(found[2]) + b"{" + found[1], text)


def _with_units(page: Page, units: dict[str, str]) -> None:
    """Only where the name does not end with it, as in an OTLP metric that is exposed untranslated."""
    unsaid = {name: word_of(unit) for name, unit in units.items() if not name.endswith(f"_{unit}")}
    if not unsaid:
        return

    def its(series: Series) -> Series:
        unit = unsaid.get(series.name) or unsaid.get(series.name.removesuffix(_TOTAL))
        return replace(series, unit=unit) if unit else series

    page.points = [(its(series), point) for series, point in page.points]
    page.levels = [(its(series), point) for series, point in page.levels]
    page.refused |= {its(series): why for series, why in page.refused.items()}


def _read_age(body: bytes, page: Page) -> None:
    """A name with several series is of other processes."""
    found = _OWN_AGE.findall(body)
    counts = Counter(name for name, _ in found)
    for name, number in (each for each in found if counts[each[0]] == 1):
        with contextlib.suppress(ValueError):
            if name.endswith(START.encode()):
                page.started_us = max(page.started_us, time_us_of(float(number)))
            else:
                page.uptime_s = float(number)


def _read_server(body: bytes, page: Page) -> None:
    ids = [each for line in _INFO.findall(body) for each in _RUN_ID.findall(line)]
    page.server = ids[0].decode() if len(ids) == 1 else ""
    for found in islice(_UP.finditer(body), MAX_SERIES):
        with contextlib.suppress(ValueError, IndexError):
            if (line := _LINE.fullmatch(found[1].strip())) and float(line[2]) in (0, 1):
                name, labels = _name_and_labels(line[1].decode())
                if name != UP.name or "instance" in labels:  # Prometheus's has one. Any other is the app's.
                    page.ups[_series(name, frozenset(labels.items()))] = bool(float(line[2]))


def _assemble(samples: _Samples, page: Page) -> None:
    counts, sums, created = (samples.parts[part] for part in ("_count", "_sum", "_created"))
    points = {series: Point(value) for series, value in samples.parts[""].items()}
    for series in dict.fromkeys((*samples.buckets, *(each for each in counts if each in sums))):
        try:
            buckets = counts_by_bucket(samples.buckets.get(series, {}), counts.pop(series, None))
            points[series] = Point(sums.pop(series, math.nan), buckets)
        except (ValueError, OverflowError, TypeError):
            page.refused[series] = "has buckets or a count that are not cumulative counts"
    for series, time_us in samples.times_us.items():
        if series in points:
            points[series].end_us = time_us
    for part in "_count", "_sum":  # One without the other is a counter with such a name.
        for series, value in samples.parts[part].items():
            end_us = samples.times_us.get(series, 0)
            points[_series(series.name + part, series.labels)] = Point(value, end_us=end_us)
    for series, time_s in created.items():
        for each in series, _series(series.name + _TOTAL, series.labels):
            if each in points:
                points[each].start_us = time_us_of(time_s)
    for series, point in points.items():
        if point.buckets is None and not 0 <= point.total < _MOST:
            page.refused[series] = "has a value that no counter can have"
    page.points = [each for each in points.items() if each[0] not in page.refused]


def counts_by_bucket(given: dict[Any, float], count: float | None) -> dict[Bucket, int]:
    if isinstance(next(iter(given), None), tuple):
        buckets = {(low, high): int(each) for (low, high), each in given.items() if each}
        if not all(0 < each < _MOST and low <= high for (low, high), each in buckets.items()):
            raise ValueError(given)
        return buckets
    if count is not None:
        given.setdefault(math.inf, count)
    uppers, ranges = _in_order(tuple(given))
    below = [0, *map(int, map(given.__getitem__, uppers))]
    counts = list(map(sub, below[1:], below))
    if min(counts, default=0) < 0 or below[-1] >= _MOST:
        raise ValueError(given)
    return dict(compress(zip(ranges, counts, strict=True), counts))


@lru_cache(256)
def _in_order(edges: tuple[float, ...]) -> tuple[list[float], list[Bucket]]:
    """Histograms share these. New ones for each would be most of the agent's objects."""
    uppers = sorted(edges)
    buckets = list(pairwise([-math.inf, *uppers]))
    if not all(low <= high for low, high in buckets):
        raise ValueError(edges)
    return uppers, buckets


def _as_wanted(page: Page, types: dict[str, str], rules: Rules) -> None:
    """A counter answers to its name with or without `_total`, unless another metric has the other name."""
    present = {series.name for series, _ in page.points} | {series.name for series in page.refused}
    present |= {name for name, kind in types.items() if kind != "counter"}
    histograms = {series.name for series, point in page.points if point.buckets is not None}
    counters = {series.name for series, point in page.points if point.buckets is None}
    present |= {name + part for name in histograms for part in _PARTS}
    answers_to: dict[str, list[str]] = {}
    for name in rules.counters:
        other = name.removesuffix(_TOTAL) if name.endswith(_TOTAL) else name + _TOTAL
        exposed = name if name in present or types.get(other) not in ("counter", None) else other
        kind = types.get(exposed) or types.get(name)
        if name in rules.histograms and (kind == "counter" or (not kind and exposed in counters)):
            continue
        if kind not in (None, "untyped", "unknown"):
            page.is_gauge[name] = kind in ("gauge", "gaugehistogram", "stateset", "info")
        if not page.is_gauge.get(name):
            answers_to.setdefault(exposed, []).append(name)
    for name in rules.gauges:
        if types.get(name, types.get(name.removesuffix(_TOTAL))) == "counter":
            page.is_gauge[name] = False

    def renamed(series: Series) -> list[Series]:
        names = answers_to.get(series.name, ())
        return [series if name == series.name else _series(name, series.labels) for name in names]

    page.points = [(each, point) for series, point in page.points for each in renamed(series)]
    page.refused |= {each: why for series, why in page.refused.items() for each in renamed(series)}


def time_us_of(seconds: float) -> int:
    return int(seconds * 1e6) if 0 < seconds < _MOST_SECONDS else 0
