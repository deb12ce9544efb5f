"""The JSON of `blocks`, `nodes` and `mark`."""

from typing import Annotated, Any, Literal

import msgspec

from switchback.wire.limits import MAX_STREAMS, Label, StreamId
from switchback.wire.source_names import without_secrets


class Counts(msgspec.Struct, frozen=True, gc=False):
    included: int
    washout: int
    excluded: int


class Totals(msgspec.Struct, frozen=True, gc=False):
    count: int
    sum: float
    """`count` and `sum` cover the included measurements. The next two cover washout too."""
    confirmed_count: int
    confirmed_sum: float
    invalid: int


class _Named(msgspec.Struct, frozen=True):
    stream: str
    node: str

    def __post_init__(self) -> None:
        """Release 0.3 named a scraped source by its whole URL. Its seals are kept as they are."""
        if "?" in self.node:
            msgspec.structs.force_setattr(self, "node", without_secrets(self.node))


class Gap(_Named, frozen=True):
    from_us: int
    to_us: int
    reason: str
    count: int | None


class DeathCount(msgspec.Struct, frozen=True, gc=False):
    count: int
    unwatched: int
    """How many of the block's apps, caches and sources would not have reported a death."""


class RequestCounts(msgspec.Struct, frozen=True, gc=False):
    """Of the nodes that count their requests as they begin."""

    begun: int
    recorded: int
    unrecorded: int


class SealedBlock(msgspec.Struct, frozen=True, gc=False):
    cluster: str
    block: int
    arm: str
    digest: str
    missing: list[Gap]
    counts: Counts
    version: int
    start_us: int
    end_us: int
    sealed_us: int
    excluded: dict[str, int]
    metrics: dict[str, Totals]
    roster_size: int
    late: int
    """Beside the seal: it is not in the digest, and can grow."""
    gone: int = 0
    """How many streams left the roster without closing, in the day before the block."""
    deaths: DeathCount | None = None
    requests: RequestCounts | None = None
    outlasting: dict[str, int] | None = None
    """The `mixed` measurements that began in an earlier block, by the arm that they began under.

    These three are null if they were not measured."""
    vanished: int = 0
    """How many times a process lost series in a central store."""


class BlockPage(msgspec.Struct, frozen=True):
    blocks: list[SealedBlock]
    next: str | None
    """Pass it as `after` for the rest."""


class Reporter(_Named, frozen=True):
    role: str


class LateStream(_Named, frozen=True):
    count: int


class MetricDetail(msgspec.Struct, frozen=True):
    slice_counts: tuple[int, ...]
    slice_sums: tuple[float, ...]
    slice_invalid: tuple[int, ...]
    histogram: list[tuple[float, float, int]]
    """Lower edge, upper edge and count, over the included measurements."""


class LabelDetail(MetricDetail, frozen=True):
    """One metric, over the measurements with one value of a label."""

    metric: str
    label: str
    value: str | None
    """Null for every value that the experiment does not list, and for none."""
    count: int
    sum: float


class Unconfirmed(msgspec.Struct, frozen=True):
    """A span for which no agent vouched for a cache, until the requests that were under way had ended."""

    cache: str
    from_us: int
    to_us: int
    shard: str | None = None
    """Set if it holds only for the measurements that this shard of a split cluster took."""


class GoneStream(_Named, frozen=True):
    """It left the roster before the block began, without having closed."""

    since_us: int


class Died(_Named, frozen=True):
    alive_us: int
    dead_us: int


class VanishedSeries(msgspec.Struct, frozen=True):
    """Series of one process that ended, or began again, after a sample at `last_us`."""

    last_us: int
    selector: str
    series: int


class Explained(msgspec.Struct, frozen=True):
    """Why a target's agent did not vouch for a span."""

    target: str
    from_us: int
    to_us: int
    cause: str


class SealDetail(msgspec.Struct, frozen=True):
    """What a seal holds beyond its line in the list."""

    versions_seen: tuple[int, ...]
    roster: list[Reporter]
    slice_edges_us: list[int]
    slice_confirmed: tuple[int, ...]
    slice_excluded: dict[str, tuple[int, ...]]
    metrics: dict[str, MetricDetail]
    doubts: list[Unconfirmed] = []
    gone: list[GoneStream] = []
    unlisted: int = 0
    """How many more streams reported and closed in order, for which `roster` had no room."""
    by_label: list[LabelDetail] = []
    unlisted_gone: int = 0
    """How many more streams were gone, for which `gone` had no room."""
    died: list[Died] = []
    """The earliest of the block's deaths."""
    causes: list[Explained] = []
    clients: list[str] = []
    """The processes that reported through relays."""
    unlisted_clients: int = 0
    """How many more there were, for which `clients` had no room."""
    vanishings: list[VanishedSeries] = []
    """The earliest of those that `vanished` counts."""


class Node(_Named, frozen=True):
    """A stream on a cluster's roster."""

    role: str
    connected: bool
    watermark_us: int
    silent_us: int
    marked: bool
    lag_us: int = 0
    """How far behind a source may be with nothing wrong."""


class WaitingBlock(msgspec.Struct, frozen=True):
    """A cluster's first block that has ended and is not sealed."""

    experiment: str
    cluster: str
    block: int
    end_us: int
    later: int
    """How many more have ended, and wait behind it."""
    awaited: int
    """How many streams it waits for. With none, it is giving new nodes time to register."""
    waiting_for: list[Node]
    """The first few of them."""
    overdue: bool = False
    """It has waited for longer than a seal may take. Only `status` says so."""
    lag_us: int = 0
    """So much longer a seal may take here with nothing wrong, since sources are behind by design."""


class Waits(msgspec.Struct, frozen=True):
    blocks: list[WaitingBlock]
    unknown: list[str]
    """Clusters for which no working owner answered."""


class Story(msgspec.Struct, frozen=True, kw_only=True):
    experiment: str
    cluster: str
    block: int
    state: Literal["future", "running", "waiting", "sealed", "lost"]
    start_us: int
    end_us: int
    waiting_for: list[Node] = []
    seal: SealedBlock | None = None
    detail: SealDetail | None = None
    late: list[LateStream] = []
    after_halt: bool = False
    withdrawn: Literal["suspended", "paused"] | None = None
    """If it was scheduled for treatment, and that was withdrawn for some of its time so far."""
    lost_to: Literal["exclusions", "no_nodes"] | None = None
    """Why the analysis counts a sealed block as lost."""


class Arms(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    control: dict[str, Any]
    treatment: dict[str, Any]


class MarkRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    streams: Annotated[list[StreamId], msgspec.Meta(max_length=MAX_STREAMS)]
    gone: bool = False
    ended: Annotated[list[Label], msgspec.Meta(max_length=MAX_STREAMS)] = []
    """With `gone`, the names of nodes with `on_flip` that have ended, and are still missed or owe control."""

    def __post_init__(self) -> None:
        if not (self.streams or self.ended):
            raise ValueError("Give at least one of `streams`")


class Marked(msgspec.Struct, frozen=True):
    marked: list[Node]
    absent: list[str]
    """Streams that are not on the roster. That is no error, so a request can be repeated."""
    gone: bool
    retired: list[str] = []
    """Those of `ended` that were known."""
