"""The one form that a scrape and an OTLP export both take."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Hashable
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache
from itertools import compress
from operator import sub
from typing import NamedTuple, Protocol

import msgspec

from switchback.clock import SECOND_US
from switchback.spans import Span

MAX_AGE_US, MAX_AHEAD_US = 3600 * SECOND_US, 60 * SECOND_US
"""How far a sample's own time may be from the agent's."""
UNTIMELY = "has a sample that is over an hour old, or over a minute ahead of the agent's clock"
MAX_SERIES = 100_000
"""Of one source, among those that some rule reads."""
TOO_MANY = f"has too many series. A source may have {MAX_SERIES:,} in all"
CLOCK_SLACK_US = 2 * SECOND_US
"""How far a scraped account of when something began may be off, by rounding or by the clock."""
MEMORY = 64
"""For this many readings, a series that has vanished or fallen is remembered."""

Bucket = tuple[float, float]
"""Its lower and its upper edge."""
NO_BUCKETS: Bucket = float("-inf"), float("inf")
"""All that is known of a summary's observations."""
Labels = frozenset[tuple[str, str]]


def is_timely(time_us: int, wall_us: int) -> bool:
    return -MAX_AGE_US <= time_us - wall_us <= MAX_AHEAD_US


class Series(msgspec.Struct, frozen=True, cache_hash=True, gc=False):
    name: str
    labels: Labels
    shared: Labels = frozenset()
    """Those of an OTLP resource and scope."""
    instrument: int = 0
    """Tells apart the deltas or the gauges of two instruments that have one name in one scope."""
    unit: str = ""
    """As `units.word_of` gives it."""


def identity_of(series: Series) -> Hashable:
    """Without its resource's attributes, which are only labels. A Collector may change them."""
    if not series.shared:
        return series
    return series.name, series.labels, series.unit, _scope_of(series.shared), series.instrument


@lru_cache(4096)
def _scope_of(shared: Labels) -> Labels:
    return frozenset(pair for pair in shared if pair[0].startswith("otel_scope_"))


UP = Series("up", frozenset())
"""As in Prometheus, a gauge that is 1 for each source that is read."""


class Point(msgspec.Struct, gc=False):
    """The value of a counter, histogram or gauge. Times are by the source's clock, and 0 if it gave none."""

    total: float = 0.0
    buckets: dict[Bucket, int] | None = None
    """Those that are not empty. None unless it is a histogram."""
    start_us: int = 0
    end_us: int = 0
    delta: bool = False
    is_first: bool = False
    """Of an increase: it is from the start of its series, and not from an earlier value. See `counters`."""
    start_rest_ns: int = 0
    """Of its start, beyond `start_us`."""

    def __bool__(self) -> bool:
        """Whether it has counted anything."""
        return bool(self.total if self.buckets is None else self.buckets)

    @property
    def start_ns(self) -> int:
        """It says whose a point is. Workers that are forked together often start in one microsecond."""
        return 1000 * self.start_us + self.start_rest_ns

    @property
    def count(self) -> float:
        """What never falls. A histogram's sum may, since it may observe negative values."""
        return self.total if self.buckets is None else sum(self.buckets.values())

    @property
    def sum_bounds(self) -> tuple[float, float]:
        """The least and the most that its buckets allow. A sum of 0 is of no values that cancel."""
        least = most = 0.0
        for (low, high), count in (self.buckets or {NO_BUCKETS: 1}).items():
            least += count * (low if self.total or low > -math.inf else min(high, 0.0))
            most += count * high
        return least, most

    def plus(self, other: "Point") -> "Point":
        buckets = None if self.buckets is None else dict(Counter(self.buckets) + Counter(other.buckets))
        return msgspec.structs.replace(self, total=self.total + other.total, buckets=buckets)

    def minus(self, old: "Point") -> "Point | None":
        """None if it cannot have grown from `old`. An exponential histogram merges buckets as it grows."""
        if self.buckets is None or old.buckets is None:
            grew = self.buckets is old.buckets and self.total >= old.total
            return Point(self.total - old.total) if grew else None
        if list(self.buckets) == list(old.buckets):  # As nearly always, once it has run for a while.
            counts = list(map(sub, self.buckets.values(), old.buckets.values()))
            grown = dict(compress(zip(self.buckets, counts, strict=True), counts))
            return None if min(counts, default=0) < 0 else Point(self.total - old.total, grown)
        left = dict(self.buckets)
        for bucket, count in old.buckets.items():
            if bucket not in left:
                ordered = sorted(left)
                at = bisect_left(ordered, bucket[1], key=lambda each: each[1])
                # A page may leave out its lowest edges until something falls below them.
                if at == len(ordered) or (
                    ordered[at][0] > bucket[0] and bucket != (-math.inf, ordered[at][1])
                ):
                    return None
                bucket = ordered[at]
            left[bucket] -= count
        if min(left.values(), default=0) < 0:
            return None
        return Point(self.total - old.total, {bucket: count for bucket, count in left.items() if count})


def process_of(series: Series, time_us: int) -> str:
    """A page that passes on others' samples, as `/federate` does, gives each a time and an `instance`."""
    return dict(series.labels).get("instance", "") if time_us and not series.shared else ""


def target_of(series: Series) -> tuple[str, str]:
    """The instance and job of a series on such a page."""
    labels = dict(series.labels)
    return labels.get("instance", ""), labels.get("job", "")


@dataclass
class Page:
    """What a source said at once, of the metrics that are wanted."""

    points: list[tuple[Series, Point]] = field(default_factory=list)
    """Of counters, histograms and summaries."""
    levels: list[tuple[Series, Point]] = field(default_factory=list)
    """Of gauges."""
    refused: dict[Series, str] = field(default_factory=dict)
    """Each with what is wrong with it."""
    is_gauge: dict[str, bool] = field(default_factory=dict)
    """For the names whose type it declares."""
    kinds: frozenset[tuple[str, str, str]] = frozenset()
    """The name, type and unit of each wanted metric in an export."""
    distances: dict[str, set[int]] = field(default_factory=dict)
    """By wanted name, how far off the spelling is of each metric of deltas that answers to it."""
    started_us: int = 0
    """When the process began, by its own clock, if it says."""
    starts_us: dict[tuple[str, str], int] = field(default_factory=dict)
    """The same for each process whose samples it passes on, by `target_of`."""
    sampled_us: dict[tuple[str, str], int] = field(default_factory=dict)
    """When each of those last answered, by the page's clock."""
    uptime_s: float | None = None
    """For how long the process has run, if it says that and not when it began."""
    crashes: dict[Series, float] = field(default_factory=dict)
    """How many of the workers behind it have crashed, as their supervisor counts them."""
    server: str = ""
    """What names this run of the server behind an exporter, if it says."""
    ups: dict[Series, bool] = field(default_factory=dict)
    """Whether the servers behind it can be reached, wanted or not. See `servers`."""
    is_anonymous: bool = False
    """It has no start time or run id, or no OTLP instance id."""
    unidentified: dict[str, str] = field(default_factory=dict)
    """The metrics that cannot be counted from it, each with what to change. See `identity`."""
    may_be_cut: bool = False
    """Neither its format nor its answer says where it ends, so a series that it lacks may still exist."""
    unwanted: list[tuple[Series, Point]] = field(default_factory=list)
    """The times of a few counters that no rule reads, which may show that several processes export."""
    body: bytes | None = field(default=None, repr=False, compare=False)
    """The text of a scrape, from a line feed on. See `other_counts`."""

    @cached_property
    def exported(self) -> tuple[str, ...]:
        """How the names begin of the series that an exporter has from a server."""
        return tuple({series.name.removesuffix(UP.name) for series in self.ups})

    @property
    def is_down(self) -> bool:
        """Some exporter on it can reach none of its servers."""
        return len({series.name for series, is_up in self.ups.items() if is_up}) < len(self.exported)

    def keep_within_limit(self) -> None:
        """By refusing the names that have the most series, so that the others are still read."""
        while len(self.points) + len(self.levels) > MAX_SERIES:
            ((name, _),) = Counter(series.name for series, _ in self.points + self.levels).most_common(1)
            self.refuse_all(name, TOO_MANY)

    def keep_timely(self, wall_us: int) -> None:
        """`wall_us` is the time by the source's clock. Blocks would wait for ever for a much older sample."""
        for each in self.points, self.levels:
            if untimely := {
                one for one, point in each if point.end_us and not is_timely(point.end_us, wall_us)
            }:
                self.refused |= dict.fromkeys(untimely, UNTIMELY)
                each[:] = [pair for pair in each if pair[0] not in untimely]

    def without(self, names: set[str]) -> "Page":
        return replace(
            self,
            points=[each for each in self.points if each[0].name not in names],
            levels=[each for each in self.levels if each[0].name not in names],
            refused={series: why for series, why in self.refused.items() if series.name not in names},
        )

    def refuse_all(self, name: str, why: str) -> None:
        named = (series for series, _ in self.points + self.levels if series.name == name)
        self.refused |= dict.fromkeys((Series(name, frozenset()), *named), why)
        self.points = [each for each in self.points if each[0].name != name]
        self.levels = [each for each in self.levels if each[0].name != name]


class Line(Protocol):
    """A connection straight from a process's SDK."""

    is_kept: bool
    """Or else it is closed after each request, which says nothing of its process."""

    def is_beside(self, other: "Line") -> bool:
        """The other is a second connection, still open, and neither has carried another source."""


class Reading(NamedTuple):
    page: Page
    low_us: int
    high_us: int
    """The source took it between these, in fleet time."""
    shifts_us: tuple[int, int]
    """The least and the most that turns a time by the source's clock into fleet time."""
    whole: bool
    """A scrape has every series. An export may not."""
    line: Line | None = None
    """The connection of an export that came straight from an SDK, since it last had one refused."""

    def span_of(self, point: Point) -> Span:
        """When it was taken."""
        if not point.end_us:
            return self.low_us, self.high_us
        least_us, most_us = self.shifts_us
        return min(point.end_us + least_us, self.low_us), min(point.end_us + most_us, self.high_us)
