"""What a shard's log holds. The ledger's state is a function of these records and nothing else."""

import msgspec

from switchback.ledger.dedupe import DedupeMark
from switchback.ledger.seal import Format
from switchback.ledger.tally import MetricTally
from switchback.ledger.totals import Minutes
from switchback.schedule.plan import BlockPlan


class _Record(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    pass


class Open(_Record, frozen=True, tag=1):
    """A block has begun. It comes before every measurement that can fall in the block."""

    plan: BlockPlan


class Resume(_Record, frozen=True, tag=2):
    """The shard has a working owner again, so nodes may be about to register."""


class Join(_Record, frozen=True, tag=3):
    stream: str
    node: str
    role: str
    born_us: int
    is_forwarder: bool = False
    """A copy of its spool has batches to deliver. The stream is listed as ended, and is not waited for."""
    recalled: DedupeMark | None = None
    """Its mark, if that had moved to the archive."""
    again: bool = False
    """It keeps registering and sends no batch, so this does not end its silence, or a mark."""
    must_vouch: bool = False
    """It is a cache that has sent no batch yet, and may be cut off before it does."""


class Deliver(_Record, frozen=True, tag=4):
    """A new batch, as its node sent it or with no rows. The fields are those of `Send`."""

    batch: bytes
    shift_us: int
    after_gap: bool
    is_forwarder: bool = False
    """It came from a copy of the stream's spool, so it is no sign of life."""
    clock_in_doubt: bool = False
    held_back_us: int = 0
    """For how long its owner had it and would not take it, in worked time."""
    watermark_at_most_us: int | None = None
    """Only if that is before the batch's own."""
    place: str = ""
    """Its sender's, if the roster has another for the stream."""
    only_for: tuple[str, ...] = ()
    """If any are named, the clock is in doubt for these experiments alone."""
    may_repeat: bool = False
    """Its call may be a retry of one that the shard has forgotten, so its rows are excluded."""

    def trusts_clock(self, experiment: str) -> bool:
        return not self.clock_in_doubt or (bool(self.only_for) and experiment not in self.only_for)


class Leave(_Record, frozen=True, tag=5):
    stream: str
    lost_until_us: int | None


RESTORE = "restore"
"""Who makes the marks of a restore. Unlike an operator, it answers for no node."""


class Mark(_Record, frozen=True, tag=6):
    """Stop waiting for a stream until it is heard again. If it is gone, it also leaves the roster."""

    stream: str
    gone: bool
    by: str | None
    """The operator's credential. None if the stream's silence has outlasted its grant and `missing_after`."""
    holds: bool = False
    """The blocks that it owes wait a moment, in which a healthy node registers again."""


class Sealed(_Record, frozen=True, tag=7):
    """Only a cluster's first shard seals. If there are others, it has closed its own part before."""

    experiment: str
    block: int
    digest: str


class Withdraw(_Record, frozen=True, tag=8):
    """The fold of the confirmed measurements that finished in a block's doubts. The block closes next."""

    experiment: str
    block: int
    counts: list[int]
    metrics: dict[str, MetricTally]


class Upgrade(_Record, frozen=True, tag=9):
    """The ledger follows this format from here on, and so do the seals of the blocks that it then opens."""

    format: Format = 2
    """Its first release stored none."""


class Unlist(_Record, frozen=True, tag=10):
    """The roster is full, so the streams that have closed in order are only counted."""


class Rewind(_Record, frozen=True, tag=11):
    """Fleet time has been set back, so no time that the ledger holds may be later than this step."""


class MarksArchived(_Record, frozen=True, tag=12):
    root: bytes
    streams: list[str]
    """Those whose marks leave the ledger."""


class AnswersArchived(_Record, frozen=True, tag=13):
    page: bytes
    counts: dict[str, int]
    """By stream: how many of its oldest late answers leave the ledger."""


class Split(_Record, frozen=True, tag=14):
    """The shard holds only the streams in this range from here on. A new shard has taken the rest."""

    start: str
    end: str


class PartClosed(_Record, frozen=True, tag=15):
    """One of several shards has made its part of a seal. What it gets for the block from here on is late."""

    experiment: str
    block: int


class PartMerged(_Record, frozen=True, tag=16):
    """The first shard has sealed the block, so this one need not keep its part."""

    experiment: str
    block: int


class Dropped(_Record, frozen=True, tag=17):
    """A halt has taken this block out of the schedule after the shard opened it, so it will never seal."""

    experiment: str
    block: int


class CloneCutOff(_Record, frozen=True, tag=18):
    """A process at that place may still serve as this stream, until its grant ends. Seals name it."""

    stream: str
    place: str
    from_us: int
    until_us: int


class CloneHeard(_Record, frozen=True, tag=19):
    """It has called again, so it answers for itself from here on."""

    stream: str
    place: str


class Lost(_Record, frozen=True, tag=20):
    """These blocks will never seal, and what is confirmed for them is late. The experiment goes on."""

    experiment: str
    first_block: int
    end_block: int


class TallyPacked(_Record, frozen=True, tag=21):
    """See `ledger.packed_tallies` for this and the next two."""

    experiment: str
    block: int


class TallyArchived(_Record, frozen=True, tag=22):
    experiment: str
    block: int
    count: int
    """How many of its oldest packed tallies leave the ledger."""
    page: bytes


class TallyRecalled(_Record, frozen=True, tag=23):
    """The block closes in the same step."""

    experiment: str
    block: int
    packed: bytes
    """All that the archive had of it, if anything."""


class Totalled(_Record, frozen=True, tag=30):
    """What this step's batches had outside every block. Those with nothing else are logged with no rows."""

    minutes: Minutes
    latest_us: int


class TotalsReported(_Record, frozen=True, tag=31):
    """The ledger's totals have moved to this step's link of reports."""


Record = (
    Open
    | Resume
    | Join
    | Deliver
    | Leave
    | Mark
    | Sealed
    | Withdraw
    | Upgrade
    | Unlist
    | Rewind
    | MarksArchived
    | AnswersArchived
    | Split
    | PartClosed
    | PartMerged
    | Dropped
    | CloneCutOff
    | CloneHeard
    | Lost
    | TallyPacked
    | TallyArchived
    | TallyRecalled
    | Totalled
    | TotalsReported
)


class Step(msgspec.Struct, frozen=True, array_like=True):
    """The records of one commit."""

    at_us: int
    """An upper bound on fleet time. No measurement in this step can have finished later."""
    worked_us: int
    """For how long, in all, the shard has had a working owner. Silence is measured on this clock."""
    records: list[Record]
