"""The messages on a node's connection. One connection carries one stream.

    node                               server
    Hello                        ->
                                 <-    Refuse, and the connection ends; or else,
                                 <-    once the stream is on the roster: Welcome, Ack, Grant
    Ping (any time after Hello)  ->    Pong, at once (unless the server does not know fleet time yet)
    Send, in order, within credit ->   Ack, after the commit
    Renew                        ->    Grant; one also comes unasked when the schedule changes
    Close                        ->    Closed, after the commit
                                 <-    Halted, at any time

Any server takes any stream. Welcome, Ack and Grant come again whenever the stream's shard has a new owner.
A server may send Refuse at any time, and then ends the connection. Fields may be added at
the end of a message, with a default, without a new protocol number. A reserved field keeps the later ones in
their places, and nothing here reads it. Unless Hello's second and third are true, a server of the last
release sends no Halted and no large Grant.
"""

from typing import Annotated, Any, Literal

import msgspec

from switchback import formats
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.limits import MAX_EXPERIMENTS, Count, Instant, Label, Name, StreamId
from switchback.wire.rounding import Rounding
from switchback.wire.series import SeriesRule
from switchback.wire.vouch import CacheQuestion, CacheReport, CacheState

PROTOCOL = formats.NODE_PROTOCOL
Role = Literal["app", "cache", "agent", "source", "reader"]
"""An agent opens a `source` for each process whose series it reads. A `reader` serves no requests itself."""


class Message(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class Answered(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What servers have told the stream is stored. Servers that lack some of it have been rolled back."""

    next_seq: Count
    """From an Ack. A batch that the sender has lost or given up does not move it."""
    install_epoch: int
    revision: int
    """These two are from its latest grant."""
    signature: Annotated[bytes, msgspec.Meta(max_length=32)]
    """That Ack's."""


class Hello(Message, frozen=True, tag=1):
    protocol: int
    token: str
    cluster: Name
    stream: StreamId
    node: Label
    role: Role
    age_us: Count
    """How long ago the stream began. It is on the roster from then."""
    unanswered_seq: Count
    """The first batch whose answer the sender lacks. The first Ack repeats late answers from here on."""
    reserved_1: str = ""
    is_forwarder: bool = False
    """The sender has a spool of this stream, but no proof that the stream's own process is dead.

    It may only pass on batches that were already cut. It gets no grant, may not Close, is no sign of life,
    and does not displace the stream's own connection."""
    reserved_2: bool = True
    fleet_us: Count | None = None
    """Fleet time as the sender last measured it, carried on to now. Servers that have rebooted need it."""
    place: Annotated[str, msgspec.Meta(max_length=16)] = ""
    """Differs between a machine and its clone. Empty if the sender does not say."""
    reserved_3: bool = True
    answered: Answered | None = None
    """None before the first grant, and from 0.7.0 or earlier."""


class Ping(Message, frozen=True, tag=2):
    sent_us: Count
    """The sender's monotonic clock. The Pong repeats it."""
    can_wait: bool = False
    """A batch follows, and the Pong may come with its Ack. If another Ping comes first, this gets no Pong."""
    vague: bool = False
    """The node's first round trips were slow, as if the server had been paused. It should check its time."""


class Send(Message, frozen=True, tag=3):
    batch: bytes
    """From `encode_batch`. The same bytes on every try, whoever sends them."""
    shift_us: Annotated[int, msgspec.Meta(gt=-(1 << 53), lt=1 << 53)] = 0
    """Fleet time minus the batch's clock, for a batch that was cut before its node knew fleet time."""
    after_gap: bool = False
    """Batches before this one that the server lacks are lost for good. Their span is shown as missing."""
    follows: int | None = None
    """The CRC-32 of the batch before this one. If the server stored another, it refuses with `forked`."""
    clock_in_doubt: bool = False
    """The sender could not show that the batch's clock was right. Its confirmed measurements are excluded."""
    deadline_us: Instant | None = None
    """If it arrives after this, the server refuses with `unavailable`, and the sender checks its clock."""
    can_wait: bool = False
    """Nobody is waiting for the answer, so it may come with the next commit tick. Or else, commit soon."""
    watermark_at_most_us: Instant | None = None
    """The batch's own counts only up to this, since the clock that gave it may have been ahead."""
    only_for: Annotated[tuple[Name, ...], msgspec.Meta(max_length=MAX_EXPERIMENTS)] = ()
    """The experiments that `clock_in_doubt` holds for. Empty means all."""
    is_closing: bool = False
    """Its stream has ended, and its process may not stay long. A shard that is far behind takes it sooner."""


class Renew(Message, frozen=True, tag=4):
    can_wait: bool = False
    """A batch follows, and the Grant may come with its Ack."""
    report: CacheReport | None = None
    """Its receipts, and its target's state, while no batch can be sent. They are not stored."""


class Close(Message, frozen=True, tag=5):
    """The stream has ended. Sent after its last batch."""

    lost_until_us: Instant | None = None
    """Set if measurements after the last watermark may be lost. That span is shown as missing."""
    next_seq: int | None = None
    follows: int | None = None
    """As if it were a batch of that number, when nothing is lost. If the server has stored others, it refuses
    with `forked`."""


class Welcome(Message, frozen=True, tag=16):
    servers: tuple[str, ...]
    """`host:port` of every server, to try when this connection fails."""
    interval_us: Annotated[int, msgspec.Meta(ge=100_000, le=60_000_000)] = BATCH_INTERVAL_US
    """Send a batch at least this often."""
    regions: tuple[str, ...] = ()
    """One for each of `servers`. Empty if they have none."""


class Pong(Message, frozen=True, tag=17):
    sent_us: int
    low_us: int
    high_us: int
    behind_us: Count = 0
    """How long the server's answers are taking now. A node that is told so waits, and pings less often."""
    held_us: Count = 0
    """How long the server had the Ping before it took those bounds."""
    scatter_us: Count = 0
    """If the door dies, its nodes may all call again within this time. They may be owed a halt."""


class LateAnswer(msgspec.Struct, frozen=True, array_like=True):
    """Part of a batch came after its block was sealed. The rest of that batch is acknowledged."""

    seq: int
    count: int
    """Measurements that were late for at least one experiment."""
    by_experiment: dict[str, int]
    spans_us: tuple[tuple[int, int], ...] = ()
    """If only some are late: the times that are, on the batch's own clock."""


class Ack(Message, frozen=True, tag=18):
    next_seq: int
    """Every batch before this one is stored and committed. A stream's first batch is 0."""
    credit_bytes: int
    """Send only while the unanswered batches add up to less than this. The last may overshoot."""
    late: tuple[LateAnswer, ...] = ()
    checksum: int | None = None
    """The CRC-32 of the batch before `next_seq`. A sender that cut another one is not being answered."""
    unbroken_from: int = 0
    """Every batch from this one to `next_seq` is stored. A sender skipped the one before."""
    signature: bytes = b""
    """For `Answered`. Empty from 0.7.0 or earlier."""


class GrantedRun(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Consecutive blocks under one version."""

    version: int
    first_block: int
    arms: bytes
    """One byte a block: an `Arm`."""
    settings: tuple[dict[str, Any], ...]
    """Each arm's, from the experiment file."""
    rules: tuple[SeriesRule, ...] = ()
    washout_us: int = 0
    """Given only with `rules`."""
    missing_after_us: int = 0
    """Given only with `rules`. An agent waits so long for a central store."""
    holds: tuple[tuple[int, int], ...] = ()
    """The first block and the length of each of the cluster's long holds, in rounds that touch these."""
    names: tuple[str, ...] = ()
    """Each arm's, in an experiment with candidates. Such a run travels in `Grant.replacements`."""
    withdrawn: tuple[int, ...] = ()
    """The arms that are suspended, while the others go on."""
    may_evict: bool = False
    """An agent may apply an arm that could evict what control keeps."""
    waits_us: tuple[int, int] = (0, 0)
    """The washout, and the time to settle. An agent holds a cache's turnover to them."""

    def cancelled(self, earlier: tuple[dict[str, Any], ...]) -> "GrantedRun":
        """With the settings of the version that was in force at a halt, which may have had other arms."""
        settings = earlier + self.settings[len(earlier) :]
        return msgspec.structs.replace(self, settings=settings[: len(self.settings)])


class Threshold(msgspec.Struct, frozen=True, array_like=True):
    """A node that is cut off leaves `arm` when its own mean of `metric` is plainly worse than `limit`."""

    arm: int
    metric: str
    better: Literal["lower", "higher"]
    limit: float
    fewest: int
    """Measurements, to judge by."""
    per: str = ""
    """For a ratio, the metric by whose sum to divide. That sum then stands for the count."""


class ExperimentGrant(msgspec.Struct, frozen=True, array_like=True):
    """Block b is [start_us + b * block_us, start_us + (b + 1) * block_us).

    Until `expires_us`, the cluster is outside the experiment at any time that no run covers.
    """

    name: str
    start_us: int
    block_us: int
    lease_us: int
    expires_us: int
    halted: bool
    """If so, the runs confirm nothing. They only say which version and block to stamp as halted."""
    runs: tuple[GrantedRun, ...]
    suspended: bool = False
    """Until a later grant. `expires_us` is then 0, so a node that ignores this field runs control too."""
    thresholds: tuple[Threshold, ...] = ()
    unreported_us: int = 0
    """When it was suspended, if that is only because reports stopped: see `node.after_cut`."""
    pauses: tuple[str, ...] = ()
    """The names of those in force, as in `wire.stops`. With any, it is suspended."""
    lifted: tuple[str, ...] = ()
    """Those of the last pauses that have ended. Only this, or a lease without word of it, ends a pause."""


class OwedControl(msgspec.Struct, frozen=True, array_like=True):
    """`stream` has missed a halt, and may have gone on to other settings than these."""

    experiment: str
    control: dict[str, Any]
    stream: str


class Grant(Message, frozen=True, tag=19):
    """Replaces the node's last grant, unless that had a higher revision and was not of another opening."""

    stream: str
    revision: int
    experiments: tuple[ExperimentGrant, ...]
    cache: CacheState | None = None
    """What the ledger holds on the cache that has this stream's node name, if there is one."""
    rounding: Rounding | None = None
    """With this, batches on this connection may be sent in format 2."""
    question: CacheQuestion | None = None
    """For an agent."""
    uncounted_from_us: int | None = None
    """Set if the stream owns the source with its name. No other stream has counted an increase after this."""
    reserved_1: int | None = None
    redial_us: Count = 0
    """How far apart the node's calls should be while no server takes them. It grows with the fleet."""
    signing_key: bytes = b""
    """The same for all the cluster's nodes, whatever their credentials. They sign stamps with it."""
    owed: tuple[OwedControl, ...] = ()
    """For a node with `on_flip`."""
    name_is_shared: bool = False
    """Another agent of its name is connected. A grant comes whenever that changes."""
    away_from_us: int | None = None
    """For a reader that comes after another of its name, when that one ended."""
    install_epoch: int | None = None
    """Names the `init` or restore that opened the install. An operator can go back to an earlier one.
    A restore's is the fleet time at which it began, and any other is 0 or less."""
    caller_keys: tuple[bytes, ...] = ()
    """One for each of the cluster's credentials, if it has several. See caller_keys.py."""
    replacements: tuple[bytes, ...] = ()
    """See `wire.replacements`."""
    gather_us: Count = 0
    """Take turns just before the multiples of this, unless it is 0. See `timing.next_turn_us`."""


class Closed(Message, frozen=True, tag=20):
    pass


class Refuse(Message, frozen=True, tag=22):
    code: Literal["unavailable", "denied", "protocol", "limit", "bad_batch", "forked"]
    """After `bad_batch`, drop batch `seq` and go on with `after_gap`. After `forked`, another process has
    continued this stream, so go on under a new id. After the rest, keep all and retry."""
    message: str
    seq: int | None = None
    halted: tuple[str, ...] = ()
    """The cluster's halted experiments. A server with no quorum gives no grants, and tells of halts here.
    A halt is final, so it outranks every grant, earlier or later. Pauses are named too: see `wire.stops`."""
    contested: bool = False
    """Another connection speaks for the stream. Wait a while, or the two may put each other off for ever."""


class Halted(Message, frozen=True, tag=23):
    """The cluster's halted experiments, as in Refuse, but the connection goes on."""

    names: tuple[str, ...]


NodeMessage = Hello | Ping | Send | Renew | Close
ServerMessage = Welcome | Pong | Ack | Grant | Closed | Refuse | Halted
