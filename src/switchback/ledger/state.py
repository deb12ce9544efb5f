"""All that a shard's ledger remembers."""

from operator import attrgetter

import msgspec

from switchback.ledger.by_end import ByEnd
from switchback.ledger.callbacks import Callbacks
from switchback.ledger.dedupe import DedupeMark
from switchback.ledger.late import SealedTime
from switchback.ledger.measured_apps import MeasuredApps
from switchback.ledger.merge import SealPart
from switchback.ledger.ports import Ports
from switchback.ledger.roster import Roster
from switchback.ledger.seal import Format
from switchback.ledger.shards import END, FIRST, place_of
from switchback.ledger.tally import Tally
from switchback.ledger.targets import Targets
from switchback.ledger.totals import Minutes
from switchback.schedule.plan import BlockPlan
from switchback.spans import Span, Spans
from switchback.wire.messages import LateAnswer


class State(msgspec.Struct, array_like=True, dict=True):
    """A checkpoint is this, encoded."""

    format: Format
    cluster: str
    at_us: int = 0
    worked_us: int = 0
    latest_us: int = 0
    """The latest time of any measurement."""
    held_until_worked_us: int = 0
    progress: dict[str, DedupeMark] = {}
    """Of every stream on the roster, and some that have left. The archive has the rest."""
    late: dict[str, list[LateAnswer]] = {}
    """Those that are not in the archive yet."""
    roster: Roster = msgspec.field(default_factory=Roster)
    opened: dict[str, int] = {}
    """The last block opened, by experiment."""
    tallies: list[Tally] = []
    sealed: SealedTime = msgspec.field(default_factory=SealedTime)
    targets: Targets = msgspec.field(default_factory=Targets)
    heard_us: int = 0
    """When any stream was last heard."""
    archived_marks: bytes | None = None
    archived_answers: bytes | None = None
    restored_us: int | None = None
    """When it was last restored from a backup, or else first lost blocks."""
    lost_from: dict[str, int] = {}
    """By experiment that a restore ended, the first block that will never be sealed."""
    start: str = FIRST
    end: str = END
    """The shard's range of stream ids."""
    parts: list[SealPart] = []
    """Of the blocks that this shard has closed, and the cluster's first shard has yet to seal."""
    totals: Minutes = {}
    """Of measurements outside every block. Only those that are not in the reports yet."""
    calls: dict[int, int] = {}
    """The stream that delivered each recent record call, oldest first; see `ledger.calls`."""
    last_call_us: int = 0
    callbacks: Callbacks = msgspec.field(default_factory=Callbacks)
    call_ids: dict[int, tuple[int, int, int]] = {}
    """Like `calls`, by the digest of the id: the stream, and the call's `contents` and `taken_s`."""
    served_apps_us: int | None = None
    """When an agent that takes record calls last reported."""
    forgotten_calls_s: int | None = None
    """The latest `taken_s` of a call that it no longer remembers."""
    ports: Ports = msgspec.field(default_factory=Ports)
    lost_blocks: dict[str, Spans] = {}
    """By experiment."""
    measured_apps: MeasuredApps = msgspec.field(default_factory=MeasuredApps)

    @property
    def is_split(self) -> bool:
        return (self.start, self.end) != (FIRST, END)

    @property
    def open_from_us(self) -> int:
        """No block that is open, or yet to be opened, starts sooner."""
        return min(map(attrgetter("plan.start_us"), self.tallies), default=self.at_us)

    @property
    def by_end(self) -> ByEnd:
        known: ByEnd | None = self.__dict__.get("_by_end")
        if known is None or not known.is_of(self.tallies):
            known = self.__dict__["_by_end"] = ByEnd(self.tallies)
        return known

    def open_plans(self) -> list[BlockPlan]:
        return [tally.plan for tally in self.tallies]

    def forget_block(self, plan: BlockPlan) -> None:
        self.targets.forget(plan)
        self.callbacks.forget(plan)
        self.measured_apps.forget(plan)

    def can_retire(self, name: str) -> bool:
        """Whether an operator can answer for a node of this name, which has left the roster."""
        return self.callbacks.can_retire(name) or self.measured_apps.can_retire(name)

    def unsealed(self) -> list[BlockPlan]:
        return [each.plan for some in (self.parts, self.tallies) for each in some]

    def blocks_us(self) -> list[Span]:
        """The time of every block that has begun."""
        sealed = (span for spans in self.sealed.spans.values() for span in spans)
        return [(span.start_us, span.end_us) for span in sealed] + [
            (p.start_us, p.end_us) for p in self.unsealed()
        ]

    def holds(self, stream: str, role: str) -> bool:
        return self.start <= place_of(stream, role) < self.end
