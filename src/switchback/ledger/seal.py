"""What a shard publishes: seals, and notes on what came after them."""

from typing import Literal, TypeAlias

import msgspec
from blake3 import blake3

from switchback import formats
from switchback.schedule.plan import KEPT, BlockPlan
from switchback.wire.series import NameUse, Vanishing
from switchback.wire.stamp import Arm

Format: TypeAlias = formats.Ledger
"""Which rules a ledger follows, and which fields its seals have."""
LATEST_FORMAT: Format = formats.LEDGER


class MetricSummary(msgspec.Struct, frozen=True, array_like=True):
    """Over confirmed measurements with a valid value. Each sum is the exact sum, rounded once."""

    count: int
    """`count`, `sum` and the histogram cover the included measurements only."""
    sum: float
    buckets: tuple[int, ...]
    """Ascending keys of the non-empty buckets; see `ledger.histogram`."""
    bucket_counts: tuple[int, ...]
    slice_counts: tuple[int, ...]
    """By slice of the block, washout included."""
    slice_sums: tuple[float, ...]
    slice_invalid: tuple[int, ...]
    """NaN, infinite or past `ledger.values.MAX_MAGNITUDE`. These reach no sum."""


class ExcludedSummary(msgspec.Struct, frozen=True, array_like=True):
    """Over excluded measurements with a valid value, by slice. It can show harm, and enters no estimate."""

    slice_counts: tuple[int, ...]
    slice_sums: tuple[float, ...]


MAX_LISTED_VANISHINGS = 256
SERVING_ROLES = ("app", "source")


class Member(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stream: str
    node: str
    role: str


MissingReason = Literal["silent", "operator", "dropped", "lost", "unscheduled", "unread", "uncertain"]


class Missing(msgspec.Struct, frozen=True, array_like=True):
    """A span of the block that a stream did not fully report."""

    stream: str
    node: str
    from_us: int
    to_us: int
    reason: MissingReason
    """silent: past `missing_after`. operator: marked by one. dropped: declared by the node. lost: in the
    node's crash. unscheduled: the block reached the log only after this span (no stream is named).
    unread: an agent could not tell all that a source counted. uncertain: a source lived, or left in order,
    but part of what it counted cannot be placed in time or added up; or a port for deltas was away; or a
    record call may have been stored twice."""
    count: int | None = None
    """How many measurements a node dropped, or the most that an uncertain span lacks. They may include some
    from the blocks on either side."""


class Gone(msgspec.Struct, frozen=True, array_like=True):
    """A stream that left the roster before the block began, without having closed."""

    stream: str
    node: str
    since_us: int
    role: str = "app"


CACHE_UNCONFIRMED = "cache_unconfirmed"
_SEAL_TAG = 1
_FORMAT_1_FIELDS = 10
_FORMAT_2_FIELDS = 16
_FORMAT_4_FIELDS = 19


class UnconfirmedSpan(msgspec.Struct, frozen=True, array_like=True):
    """A span of the block in which a cache that cannot stamp its replies was not confirmed on its arm."""

    cache: str
    from_us: int
    to_us: int


class ShardUnconfirmedSpan(UnconfirmedSpan, frozen=True):
    """A doubt as one shard of a split cluster lengthened it. It holds only for that shard's measurements."""

    shard: str
    """The start of its range."""


class Explained(msgspec.Struct, frozen=True, array_like=True):
    """Why a target's agent did not vouch for a span of the block, as `wire.vouch.Cause` has it."""

    target: str
    from_us: int
    to_us: int
    cause: str


class Death(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A process ended without closing, or a target failed, between these two times."""

    stream: str
    """That reported it. If `node` is this stream's own name, `missing` may name the same death."""
    node: str
    alive_us: int
    dead_us: int


class Deaths(msgspec.Struct, frozen=True, array_like=True):
    """Those whose last sign of life is in the block. A stream that only fell silent is in `missing`."""

    count: int
    listed: tuple[Death, ...]
    """The earliest of them."""
    unwatched: int
    """How many of the block's apps, caches and sources would not have reported a death."""


class Clients(msgspec.Struct, frozen=True, array_like=True):
    """The processes that reported through relays in the block."""

    count: int
    """A name that is not listed counts once for each time that it joined a relay."""
    listed: tuple[str, ...]


class Vanished(msgspec.Struct, frozen=True, array_like=True):
    """The processes that left a central store, with their last sample in the block."""

    count: int
    listed: tuple[Vanishing, ...]
    """The earliest of them."""

    def plus(self, other: "Vanished | None") -> "Vanished":
        other = other or Vanished(0, ())
        listed = sorted(self.listed + other.listed)[:MAX_LISTED_VANISHINGS]
        return Vanished(self.count + other.count, tuple(listed))


class Requests(msgspec.Struct, frozen=True, array_like=True):
    """Of the streams that count their requests as they begin."""

    recorded: int
    """Their measurements that finished in the block, in any tally."""
    unrecorded: int
    """Their requests that began in the block, and were neither recorded nor discarded when it sealed."""

    @property
    def begun(self) -> int:
        """Except that one which was recorded in a later block counts there."""
        return self.recorded + self.unrecorded


class OutlastingSummary(msgspec.Struct, frozen=True, array_like=True):
    """As in `MetricSummary`, but over the whole block."""

    count: int
    sum: float
    buckets: tuple[int, ...]
    bucket_counts: tuple[int, ...]


class Outlasting(msgspec.Struct, frozen=True, array_like=True):
    """The `mixed` measurements whose requests began in an earlier block, under one arm."""

    arm: Arm
    count: int
    metrics: dict[str, OutlastingSummary]


class Seal(msgspec.Struct, frozen=True, array_like=True, tag=_SEAL_TAG):
    cluster: str
    plan: BlockPlan
    sealed_us: int
    versions: tuple[int, ...]
    """Seen in the stamps."""
    roster: tuple[Member, ...]
    missing: tuple[Missing, ...]
    confirmed: tuple[int, ...]
    """Measurements by slice. Those in the kept window are included, and the rest are washout."""
    excluded: dict[str, tuple[int, ...]]
    """Measurements by reason, then by slice. The reasons are the labels of `Status`, `no_stamp`, `retry`, and
    `wrong_stamp` for a stamp that claims confirmation but disagrees with the schedule."""
    metrics: dict[str, MetricSummary]
    doubts: tuple[UnconfirmedSpan, ...] = ()
    """A measurement that finished in one, and has no other reason, is excluded as `cache_unconfirmed`."""
    format: Format = 1
    """Format 1 has none of the fields from here on."""
    excluded_metrics: dict[str, ExcludedSummary] = {}
    """Only the metrics that an excluded measurement had."""
    gone: tuple[Gone, ...] = ()
    unlisted: int = 0
    """How many more streams there were, for which `roster` had no room. They reported everything."""
    unlisted_serving: int = 0
    """How many of those a large seal left out, and would otherwise be among `serving`."""
    by_label: dict[str, MetricSummary] = {}
    """By `label_key`, for the values that a confirmed measurement had. Digested if the plan has labels."""
    unlisted_gone: int = 0
    """How many more streams were gone, for which `gone` had no room. Format 2 did not count them."""
    applied: tuple[str, ...] | None = None
    """The only settings that anything applied, or None if it may be any. No part of the digest."""
    shard_doubts: tuple[ShardUnconfirmedSpan, ...] = ()
    """Digested if there are any."""
    deaths: Deaths | None = None
    """None if they were not measured. Format 4 has none of the fields from here on.

    Each is digested by name, unless it has its default. So one more changes no stored digest."""
    requests: Requests | None = None
    """None if they were not counted."""
    outlasting: tuple[Outlasting, ...] | None = None
    """In order of arm. None before format 5."""
    causes: tuple[Explained, ...] = ()
    units: tuple[tuple[str, str], ...] = ()
    """Its metrics, each with every unit in which one of its sources sent that, in order."""
    driven: tuple[str, ...] | None = None
    """The settings that its agents drive, or None if that is not known. Format 5 ends before this."""
    unasked: int = 0
    """Confirmed measurements in the kept window that lacked the arm; see `ledger.appliers`."""
    own_suspensions: int = 0
    """How often a stream that was cut off left treatment by itself. Format 6 ends before this."""
    clients: Clients | None = None
    """None if it had no relay, or only idle ones."""
    vanished: Vanished | None = None
    central: int = 0
    """How many of its streams read a central store, whose requests have no stamps of their own.
    Format 7 ends here."""
    names: tuple[NameUse, ...] = ()
    """What its sources said of the names that its metrics are made of."""

    def doubts_in(self, shard: str) -> tuple[UnconfirmedSpan, ...]:
        return (*self.doubts, *(each for each in self.shard_doubts if each.shard == shard))

    @property
    def gone_count(self) -> int:
        return len(self.gone) + self.unlisted_gone

    def serving(self) -> set[str]:
        """The listed streams that share the cluster's requests: its apps and sources, or else all."""
        apps = {member.stream for member in self.roster if member.role in SERVING_ROLES}
        return apps or {member.stream for member in self.roster}

    @property
    def counts(self) -> dict[str, int]:
        included = sum(self.confirmed[KEPT])
        excluded = sum(map(sum, self.excluded.values()))
        return {"included": included, "washout": sum(self.confirmed) - included, "excluded": excluded}

    def digest(self) -> str:
        fields = msgspec.structs.astuple(self)[:_FORMAT_2_FIELDS]
        if not self.plan.labels:
            fields = (self.cluster, msgspec.structs.astuple(self.plan)[:-1], *fields[2:-1])
        if self.format == 1:
            fields = fields[:_FORMAT_1_FIELDS]
        elif self.format > 2:
            fields = (*fields, self.unlisted_gone)
        if self.shard_doubts:
            fields = (*fields, self.shard_doubts)
        if self.format > 4:
            later = ((name, getattr(self, name), default) for name, default in _LATER_DEFAULTS.items())
            fields = (*fields, {name: value for name, value, default in later if value != default})
        return blake3(msgspec.msgpack.encode((_SEAL_TAG, *fields), order="deterministic")).hexdigest()


_LATER_DEFAULTS = {field.name: field.default for field in msgspec.structs.fields(Seal)[_FORMAT_4_FIELDS:]}


def without_later_fields(seal: Seal) -> Seal:
    """Those that came after format 4."""
    return msgspec.structs.replace(seal, **_LATER_DEFAULTS)


class LateNote(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """Measurements that were stored after their block was sealed. Notes for one block add up."""

    cluster: str
    experiment: str
    block: int
    stream: str
    node: str
    count: int


Report = Seal | LateNote
