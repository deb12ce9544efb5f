"""The running totals of a block that is not sealed yet."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from operator import add, attrgetter

import msgspec

from switchback.ledger.columns import RetriedStamp
from switchback.ledger.seal import (
    Clients,
    Death,
    Deaths,
    ExcludedSummary,
    Format,
    Gone,
    Member,
    MetricSummary,
    Missing,
    Outlasting,
    OutlastingSummary,
    Requests,
    Seal,
    Vanished,
)
from switchback.ledger.values import Summary, add_parts
from switchback.schedule.plan import KEPT, SLICES, BlockPlan
from switchback.wire.stamp import Arm, Stamp, Status

MAX_LISTED_DEATHS = 256
MAX_LISTED_CLIENTS = 2000
_VERSIONS_AHEAD = 64
"""A stamp from further beyond the block's version is nonsense, and must not be able to swell the seal."""


def _zeros() -> list[int]:
    return [0] * SLICES


def exclusion(stamp: Stamp | None, plan: BlockPlan) -> str | None:
    """Why a measurement with this stamp, finishing in this block, is excluded. None if it is not."""
    if stamp is None:
        return "no_stamp"
    if stamp.status != Status.CONFIRMED:
        return stamp.status.label
    if isinstance(stamp, RetriedStamp):
        return "retry"
    if stamp.block != plan.block:
        return Status.MIXED.label
    if (stamp.version, stamp.arm) != (plan.version, plan.arm):
        return "wrong_stamp"
    return None


def outlasted_its_block(stamp: Stamp, plan: BlockPlan) -> bool:
    return stamp.block < plan.block and exclusion(stamp, plan) == Status.MIXED.label


class MetricTally(msgspec.Struct, array_like=True):
    counts: list[int] = msgspec.field(default_factory=_zeros)
    invalid: list[int] = msgspec.field(default_factory=_zeros)
    parts: list[list[float]] = msgspec.field(default_factory=lambda: [[] for _ in range(SLICES)])
    buckets: dict[int, int] = {}

    def add(self, slice_index: int, summary: Summary) -> None:
        self.counts[slice_index] += summary.valid
        self.invalid[slice_index] += summary.invalid
        self.parts[slice_index] = add_parts(self.parts[slice_index], summary.parts)
        if KEPT.start <= slice_index < KEPT.stop:
            buckets = self.buckets
            for key, count in summary.buckets.items():
                buckets[key] = buckets.get(key, 0) + count

    def copy(self) -> "MetricTally":
        return MetricTally(self.counts[:], self.invalid[:], list(map(list, self.parts)), self.buckets.copy())

    def absorb(self, other: "MetricTally") -> None:
        for index in range(SLICES):
            if other.counts[index] or other.invalid[index]:
                self.add(index, Summary(other.counts[index], other.invalid[index], other.parts[index], {}))
        for key, count in other.buckets.items():
            self.buckets[key] = self.buckets.get(key, 0) + count

    def finish(self) -> MetricSummary:
        keys = sorted(self.buckets)
        return MetricSummary(
            count=sum(self.counts[KEPT]),
            sum=math.fsum(chain.from_iterable(self.parts[KEPT])),
            buckets=tuple(keys),
            bucket_counts=tuple(self.buckets[key] for key in keys),
            slice_counts=tuple(self.counts),
            slice_sums=tuple(map(math.fsum, self.parts)),
            slice_invalid=tuple(self.invalid),
        )


class ExcludedTally(msgspec.Struct, array_like=True):
    counts: list[int] = msgspec.field(default_factory=_zeros)
    parts: list[list[float]] = msgspec.field(default_factory=lambda: [[] for _ in range(SLICES)])

    def add(self, slice_index: int, summary: Summary) -> None:
        self.counts[slice_index] += summary.valid
        self.parts[slice_index] = add_parts(self.parts[slice_index], summary.parts)

    def copy(self) -> "ExcludedTally":
        return ExcludedTally(self.counts[:], list(map(list, self.parts)))

    def absorb(self, other: "ExcludedTally") -> None:
        for index in range(SLICES):
            self.add(index, Summary(other.counts[index], 0, other.parts[index], {}))

    def finish(self) -> ExcludedSummary:
        return ExcludedSummary(tuple(self.counts), tuple(map(math.fsum, self.parts)))


class OutlastingMetric(msgspec.Struct, array_like=True):
    count: int = 0
    parts: list[float] = []
    buckets: dict[int, int] = {}

    def add(self, slice_index: int, summary: Summary) -> None:
        self.count += summary.valid
        self.parts = add_parts(self.parts, summary.parts)
        for key, count in summary.buckets.items():
            self.buckets[key] = self.buckets.get(key, 0) + count

    def finish(self) -> OutlastingSummary:
        keys = tuple(sorted(self.buckets))
        return OutlastingSummary(
            self.count, math.fsum(self.parts), keys, tuple(self.buckets[k] for k in keys)
        )


class OutlastingTally(msgspec.Struct, array_like=True):
    count: int = 0
    metrics: dict[str, OutlastingMetric] = {}

    def metric(self, name: str) -> OutlastingMetric:
        return self.metrics.setdefault(name, OutlastingMetric())

    def absorb(self, other: "OutlastingTally") -> None:
        self.count += other.count
        for name, metric in other.metrics.items():
            self.metric(name).add(0, Summary(metric.count, 0, metric.parts, metric.buckets))

    def finish(self, arm: Arm) -> Outlasting:
        return Outlasting(
            arm, self.count, {name: each.finish() for name, each in sorted(self.metrics.items())}
        )


class Reach(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Of some long requests: the earliest start, the longest duration, and the latest end."""

    began_us: int
    longest_us: int
    ended_us: int


class Tally(msgspec.Struct, array_like=True):
    plan: BlockPlan
    held_until_worked_us: int
    """Nodes born during an outage have until then to register."""
    metrics: dict[str, MetricTally] = {}
    """Each is made by its first value, so that a block with no measurements takes almost no room.
    Those by label are here too, under their `label_key`."""
    unscheduled: Missing | None = None
    versions: set[int] = set()
    confirmed: list[int] = msgspec.field(default_factory=_zeros)
    excluded: dict[str, list[int]] = {}
    format: Format = 1
    """Of the seal: the ledger's when the block was opened."""
    excluded_metrics: dict[str, ExcludedTally] = {}
    unlisted: int = 0
    long_requests: dict[int, Reach] = {}
    """Of this shard's own rows; see `ledger.long_requests`."""
    outlasting: dict[Arm, OutlastingTally] = {}
    recorded: int = 0
    unrecorded: int = 0
    """One shard's may be below zero, since a request can end in another stream than it began in."""
    counts_requests: bool = False
    deaths: list[Death] = []
    death_count: int = 0
    has_watched: bool = False
    unwatched: int = 0
    with_unwatched_clients: dict[str, None] = {}
    """See `ledger.deaths` for these."""
    asked: dict[str, int] = {}
    unasked: dict[str, int] = {}
    """By metric, the confirmed rows in the kept window from streams that had asked for the arm, or not."""
    has_asking_cache: bool = False
    driven: tuple[str, ...] | None = ()
    """See `ledger.appliers` for these."""
    own_suspensions: int = 0
    clients: list[str] = []
    """In order."""
    unlisted_clients: int = 0
    vanished: Vanished | None = None
    central: int = 0
    packed: tuple[bytes, ...] = ()
    archived: bytes | None = None
    """See `ledger.packed_tallies` for these."""

    def add_clients(self, names: Iterable[str]) -> None:
        listed = self.clients
        for name in names:
            if listed[(at := bisect_left(listed, name)) : at + 1] != [name]:
                listed.insert(at, name)
        self.unlisted_clients += max(0, len(listed) - MAX_LISTED_CLIENTS)
        del listed[MAX_LISTED_CLIENTS:]

    def add_deaths(self, deaths: Sequence[Death], unlisted: int = 0) -> None:
        self.deaths = sorted([*self.deaths, *deaths], key=lambda each: (each.alive_us, each))[
            :MAX_LISTED_DEATHS
        ]
        self.death_count += len(deaths) + unlisted

    def outlasting_under(self, arm: Arm) -> OutlastingTally:
        return self.outlasting.setdefault(arm, OutlastingTally())

    def metric(self, name: str) -> MetricTally:
        return self.metrics.get(name) or self.metrics.setdefault(name, MetricTally())

    def excluded_metric(self, name: str) -> ExcludedTally:
        return self.excluded_metrics.get(name) or self.excluded_metrics.setdefault(name, ExcludedTally())

    def read_metrics(self) -> set[str]:
        """Those that have a valid value, excluded or not."""
        either = self.metrics.items(), self.excluded_metrics.items()
        return {name for some in either for name, tally in some if any(tally.counts)}

    def count(self, slice_index: int, stamp: Stamp | None, measurements: int) -> bool:
        """Put measurements in exactly one tally. Return whether they are confirmed."""
        if stamp is not None and stamp.version <= self.plan.version + _VERSIONS_AHEAD:
            self.versions.add(stamp.version)
        reason = exclusion(stamp, self.plan)
        counts = self.confirmed if reason is None else self.excluded.setdefault(reason, _zeros())
        counts[slice_index] += measurements
        return reason is None

    def count_asks(self, metrics: Sequence[str], asked: Sequence[str] | bool, measurements: int) -> None:
        """`asked` is as in `Run`."""
        if asked is False:
            return
        counts = self.asked if asked is True or self.plan.experiment in asked else self.unasked
        for metric in metrics:
            counts[metric] = counts.get(metric, 0) + measurements

    def add_driven(self, settings: Sequence[str] | None) -> None:
        known = self.driven
        self.driven = None if known is None or settings is None else tuple(sorted({*known, *settings}))

    def absorb(self, other: "Tally") -> None:
        """Add another tally of the same block, such as another shard's."""
        self.versions |= other.versions
        self.unlisted += other.unlisted
        self.confirmed = list(map(add, self.confirmed, other.confirmed))
        for reason, counts in other.excluded.items():
            self.excluded[reason] = list(map(add, self.excluded.get(reason, _zeros()), counts))
        for name, metric in other.metrics.items():
            if name in self.metrics:
                self.metrics[name].absorb(metric)
            else:
                self.metrics[name] = metric.copy()
        for name, excluded in other.excluded_metrics.items():
            if name in self.excluded_metrics:
                self.excluded_metrics[name].absorb(excluded)
            else:
                self.excluded_metrics[name] = excluded.copy()
        for arm, outlasting in other.outlasting.items():
            self.outlasting_under(arm).absorb(outlasting)
        self.recorded += other.recorded
        self.unrecorded += other.unrecorded
        self.counts_requests |= other.counts_requests
        self.add_deaths(other.deaths, other.death_count - len(other.deaths))
        self.has_watched |= other.has_watched
        self.unwatched += other.unwatched
        self.asked = dict(Counter(self.asked) + Counter(other.asked))
        self.unasked = dict(Counter(self.unasked) + Counter(other.unasked))
        self.has_asking_cache |= other.has_asking_cache
        self.add_driven(other.driven)
        self.add_clients(other.clients)
        self.unlisted_clients += other.unlisted_clients
        self.own_suspensions += other.own_suspensions
        self.vanished = other.vanished.plus(self.vanished) if other.vanished else self.vanished
        self.central += other.central
        unscheduled = filter(None, (self.unscheduled, other.unscheduled))
        self.unscheduled = max(unscheduled, key=attrgetter("to_us"), default=None)

    def finish(
        self, cluster: str, sealed_us: int, roster: list[Member], missing: list[Missing], gone: list[Gone]
    ) -> Seal:
        """With every field of today's format, whatever its own."""
        excluded = sorted(self.excluded_metrics.items())
        deaths = Deaths(self.death_count, tuple(self.deaths), self.unwatched)
        counted = self.counts_requests or (self.recorded > 0 and self.format > 5)
        unasked = max((self.unasked.get(metric, 0) for metric in self.asked), default=0)
        clients = Clients(len(self.clients) + self.unlisted_clients, tuple(self.clients))
        return Seal(
            cluster=cluster,
            plan=self.plan,
            sealed_us=sealed_us,
            versions=tuple(sorted(self.versions)),
            roster=tuple(roster),
            missing=(*missing, self.unscheduled) if self.unscheduled else tuple(missing),
            confirmed=tuple(self.confirmed),
            excluded={reason: tuple(counts) for reason, counts in sorted(self.excluded.items())},
            metrics={name: self.metric(name).finish() for name in self.plan.metrics},
            format=self.format,
            excluded_metrics={name: tally.finish() for name, tally in excluded if any(tally.counts)},
            gone=tuple(gone),
            unlisted=self.unlisted,
            by_label={
                key: tally.finish()
                for key, tally in sorted(self.metrics.items())
                if key not in self.plan.metrics and any(tally.counts + tally.invalid)
            },
            deaths=deaths if self.has_watched or self.death_count else None,
            requests=Requests(self.recorded, max(self.unrecorded, 0)) if counted else None,
            outlasting=tuple(each.finish(arm) for arm, each in sorted(self.outlasting.items())),
            driven=self.driven,
            unasked=0 if self.has_asking_cache else unasked,
            own_suspensions=self.own_suspensions,
            vanished=self.vanished,
            central=self.central,
            clients=clients if clients.count else None,
        )
