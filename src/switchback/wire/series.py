"""What is said about sources: processes whose own counters and histograms an agent reads for them."""

from collections.abc import Iterable
from operator import attrgetter
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from switchback.wire.limits import MAX_GROUPS, MAX_LABEL_CHARACTERS, MAX_METRICS, Count, Instant, Label

MAX_PROBLEMS = 24
MAX_NAME_USES = 1024
MAX_OTHER_NAMES = 32
MAX_UNCERTAIN = 1 << 40
MAX_PROBLEM_CHARACTERS = 300
MAX_SELECTOR_CHARACTERS = 512
UNTIL_READ_US = (1 << 53) - 1


class SeriesRule(msgspec.Struct, frozen=True, array_like=True):
    """How an agent makes a metric from series. The fields are those of the experiment file."""

    metric: str
    series: str
    per: str
    scale: float
    edges: tuple[str, str] | None
    """The metrics that hold the lower and the upper edge of each measurement's bucket, for quantiles."""
    labels: tuple[tuple[str, tuple[str, ...]], ...] = ()
    """Those by which the effect is broken down, each with its listed values."""
    tick_us: int = 0
    """Set for a gauge, which has a measurement from each source at every multiple of this."""
    unmatched: str = ""
    """The metric that marks measurements made while one of the selectors had no series at all."""
    counter: str = ""
    """`added` or `observed`, as the file declares it. Empty if it declares neither."""
    unit: str = ""
    """The metric's, to which every agent converts. Empty if the file declares none."""
    spread_us: int = 0
    """Set for the count by which a gauge is divided. It has `per` and no `series`, and its measurements are
    what `per` counted in pieces of time no longer than this."""
    is_mean: bool = False
    """Of a gauge: each series has its own measurement, where a sum has one for each source."""

    @property
    def companions(self) -> tuple[str, ...]:
        """The metrics that are recorded beside its own, and that no file names."""
        return (*(self.edges or ()), self.unmatched)


class SourceProblem(msgspec.Struct, frozen=True, array_like=True, gc=False):
    kind: Literal["unread", "blind", "absent", "uncertain"]
    """unread: nothing is read. blind: the metric cannot be made from this source's series. absent: it has no
    such series, which other sources may have. uncertain: some increases were lately left out."""
    text: Annotated[str, Meta(max_length=MAX_PROBLEM_CHARACTERS)]
    metric: Annotated[str, Meta(max_length=MAX_LABEL_CHARACTERS)] = ""


class NameUse(msgspec.Struct, frozen=True, array_like=True, gc=False, order=True):
    """How many processes of one kind stand in each way to one of a metric's names. Seals hold it, so append
    nothing. `agent.series.name_use` has the four ways."""

    metric: Label
    key: Count
    """Stands for the name and the kind of process."""
    is_in_every_request: bool = False
    """It is about requests, and not readings. A process is then `steady` if it counts nearly all of them in
    the name, and `without` if it has served many. It is `waiting` if that rests on `instead`."""
    steady: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    quiet: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    without: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    waiting: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    dropped: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    """Those of the last two that once had it."""
    also: Annotated[tuple[Count, ...], Meta(max_length=MAX_OTHER_NAMES)] = ()
    instead: Annotated[tuple[Count, ...], Meta(max_length=MAX_OTHER_NAMES)] = ()
    """The unread names that keep step with the requests of the `steady`, and of the `waiting`, as hashes."""

    @property
    def counts(self) -> tuple[int, ...]:
        return self.steady, self.quiet, self.without, self.waiting, self.dropped


def added_up(uses: Iterable[NameUse]) -> tuple[NameUse, ...]:
    """One for each name and kind, in order."""
    alike: dict[tuple[str, int, bool], list[NameUse]] = {}
    for use in uses:
        alike.setdefault((use.metric, use.key, use.is_in_every_request), []).append(use)
    return tuple(_sum_of(its) for _, its in sorted(alike.items())[:MAX_NAME_USES])


def _sum_of(uses: list[NameUse]) -> NameUse:
    first = uses[0]
    counts = (min(sum(each), (1 << 32) - 1) for each in zip(*(use.counts for use in uses), strict=True))
    return msgspec.structs.replace(
        NameUse(first.metric, first.key, first.is_in_every_request, *counts),  # type: ignore[arg-type]
        also=tuple(sorted({name for use in uses for name in use.also})[:MAX_OTHER_NAMES]),
        instead=tuple(sorted({name for use in uses for name in use.instead})[:MAX_OTHER_NAMES]),
    )


class SourceState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    problems: Annotated[tuple[SourceProblem, ...], Meta(max_length=MAX_PROBLEMS)] = ()
    server: Annotated[str, Meta(max_length=MAX_LABEL_CHARACTERS)] = ""
    """The run id of the server behind an exporter, which the stream claims as it does its own name."""
    left_by: Annotated[str, Meta(max_length=MAX_LABEL_CHARACTERS)] = ""
    """The agent that stopped reading it while it lived. Spans that end at `UNTIL_READ_US` stay open."""
    started_us: Count = 0
    """When the process that answers this stream began, by its own clock, if it says."""
    takes_deltas_for: Annotated[str, Meta(max_length=MAX_LABEL_CHARACTERS)] = ""
    """From an OTLP port that has taken a delta: its agent's name. Deltas sent while it is away are lost."""
    units: Annotated[tuple[tuple[Label, Label], ...], Meta(max_length=MAX_METRICS)] = ()
    """Metrics, each with the unit in which this source's values are sent."""
    lacks: Annotated[tuple[tuple[Label, Count], ...], Meta(max_length=MAX_METRICS)] = ()
    """Metrics that are sums, each with a bit for every term that none of the agent's sources has shown."""
    central: bool = False
    """It is a store of many processes' series, such as a Prometheus."""
    names: Annotated[tuple[NameUse, ...], Meta(max_length=MAX_NAME_USES)] = ()
    due_us: Count = 0
    """So long may pass between two of its readings with nothing wrong. The harm watch waits for that."""
    lag_us: Count = 0
    """So far may its watermark be behind with nothing wrong. `status` waits for that."""
    is_empty_list: bool = False
    """It is a list of targets that was read without fault, and has none."""


def is_same_start(one_us: int, other_us: int) -> bool:
    """Linux dates a process to 10 ms, from a boot time in whole seconds that moves as the clock is set."""
    apart_us = abs(one_us - other_us)
    return min(apart_us, abs(apart_us - 1_000_000)) <= 5000


class Uncertain(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A span in which a source lived, or left in order, and a metric may still not all be counted."""

    metric: Label
    from_us: Instant
    to_us: Instant
    most: Count | None = None
    """How many measurements can be lacking, if that is known."""

    def joined(self, other: "Uncertain") -> "Uncertain":
        most = None if self.most is None or other.most is None else min(self.most + other.most, MAX_UNCERTAIN)
        return Uncertain(self.metric, min(self.from_us, other.from_us), max(self.to_us, other.to_us), most)


def merged(spans: Iterable[Uncertain]) -> list[Uncertain]:
    """In order, with those that touch made one."""
    found: list[Uncertain] = []
    for each in sorted(spans, key=attrgetter("from_us")):
        if found and each.from_us <= found[-1].to_us:
            found[-1] = found[-1].joined(each)
        elif each.from_us < each.to_us:
            found.append(each)
    return found


class Vanishing(msgspec.Struct, frozen=True, array_like=True, gc=False, order=True):
    """Series of one process ended, or began again, in a central store. Seals hold it, so append nothing."""

    last_us: Instant
    """Of their last sample."""
    selector: Annotated[str, Meta(max_length=MAX_SELECTOR_CHARACTERS)]
    """The name and the labels that they share."""
    series: Annotated[int, Meta(ge=0, lt=1 << 32)]


class SourceReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a source's stream says in a batch. The source is the one with the stream's node name."""

    interval_us: Count = 0
    """How long before `time_us` a confirmed measurement of this batch may have finished."""
    time_us: Instant = 0
    unread: Annotated[tuple[tuple[Instant, Instant], ...], Meta(max_length=MAX_GROUPS)] = ()
    """Spans in which it did not answer, or died. One that reaches into the future is cut short when the
    source has an owner again."""
    uncertain: Annotated[tuple[Uncertain, ...], Meta(max_length=MAX_GROUPS)] = ()
    state: SourceState | None = None
    """None if it has not changed."""
    stood_by: Annotated[tuple[Uncertain, ...], Meta(max_length=MAX_GROUPS)] = ()
    """From a stream that is not the owner. They are named if the owner reads another process than it does."""
    ticks: tuple[Instant, Instant, Count] | None = None
    """The first and the last confirmed tick of a gauge, and how far from any of them its sample may lie."""
    vanished: Annotated[tuple[Vanishing, ...], Meta(max_length=MAX_GROUPS)] = ()
    """Each is told once, before the watermark passes it."""
