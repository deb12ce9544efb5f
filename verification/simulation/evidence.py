"""What the clients did and were told, and what readers saw. With the raw log, it is all a checker may use."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from switchback.api.blocks import Marked
from switchback.clock import SECOND_US, Interval, TimeBounds
from switchback.ledger.seal import Seal
from switchback.node.stream import Stats
from switchback.schedule.changes import Change
from switchback.schedule.experiment import Experiment
from switchback.segments.store import Ref
from switchback.wire.messages import Ack, Grant
from switchback.wire.stamp import Stamp
from verification.simulation.clocks import EPOCH_US, true_us
from verification.simulation.disk import SimulatedDisk

_SLACK_US = 2000
_SLACK_PPM = 500


@dataclass(slots=True)
class Served:
    """One request. Its place in `Evidence.requests` is its metric `n`. Times are true time."""

    client: "Client"
    began_us: int
    grants_seen: int
    arms: dict[str, str]
    """What `arm()` returned, for every experiment that anyone has tried to create."""
    settings: dict[str, dict[str, Any]]
    in_force: dict[str, Any] | None
    """The settings that a cache really had."""
    first_stamps: tuple[Stamp, ...]
    stamps: tuple[Stamp, ...] = ()
    """After any merge."""
    value: float = 0.0
    finished_us: int | None = None
    knew_time: bool = False
    """Whether its node had fleet time when it finished."""
    clock_was_true: bool = True
    """When it began, its node's clock had never been frozen or slewed."""


@dataclass(eq=False)
class Client:
    """One stream, whoever sends it."""

    stream: str
    name: str
    cluster: str
    born_us: int
    grants: list[Grant] = field(default_factory=list)
    sent: dict[int, bytes] = field(default_factory=dict)
    answered: dict[int, tuple[int, bytes]] = field(default_factory=dict)
    """By batch: when it was first answered, and the bytes that had been sent."""
    acks: list[tuple[Ack, list[int]]] = field(default_factory=list)
    """Each with the batches that it answers on its connection."""
    clock_error_us: int | None = None
    """The widest bound on fleet time that the node or an adopter has held. None if it never had one."""
    widths_us: list[tuple[int, int]] = field(default_factory=list)
    """When each of those bounds came, and how wide it was."""
    announced_us: int = 0
    """Its birth as a server can know it: late by the time that its slowest Hello took."""
    rebooted: bool = False
    last_stats: Stats | None = None
    """After a clean close."""
    marked: bool = False
    """An operator has asked to mark it."""
    abandoned: bool = False
    """Its process and its spool are both gone."""
    replays: int = 0
    """How often a copy of its connection has called again."""
    copied_away: bool = False
    """Another machine has had a copy of its spool."""
    clock_lied: bool = False
    """Its monotonic clock has been frozen or slewed."""
    lowered_watermarks_us: dict[int, int] = field(default_factory=dict)
    """By the batch before which it found its watermark ahead of fleet time."""
    lies: list[list[int]] = field(default_factory=list)
    """When each freeze or slew began, and ended."""
    fixes_us: list[int] = field(default_factory=list)
    """When its own process finished each round trip for fleet time."""
    lineage: set[str] = field(default_factory=set)
    """If its process was cloned, or is a clone: every stream id that it has had."""
    acknowledged: list[bytes] = field(default_factory=list)
    """The batches that its own process took to be stored."""

    def owns(self, stream: str) -> bool:
        return stream == self.stream or stream in self.lineage

    def has_recovered(self, at_us: int) -> bool:
        """Whether it has made a whole round trip since the end of every lie so far."""
        ends_us = [lie[1] if lie[1:] else at_us for lie in self.lies if lie[0] <= at_us]
        if self.lineage or not ends_us:
            return False
        return sum(max(ends_us) < fix_us < at_us for fix_us in self.fixes_us) >= 2

    def see_time_bounds(self, time_bounds: TimeBounds) -> None:
        self.widths_us.append((true_us(), time_bounds.then.high_us - time_bounds.then.low_us))
        self.clock_error_us = max(self.clock_error_us or 0, self.widths_us[-1][1])

    def widest_us(self, from_us: int, to_us: int) -> int:
        """Of the bounds on fleet time that it held in that span."""
        before = [width_us for at_us, width_us in self.widths_us if at_us <= from_us]
        during = (width_us for at_us, width_us in self.widths_us if from_us < at_us <= to_us)
        return max([*before[-1:], *during], default=0)


class Asked(NamedTuple):
    """A create or an edit. With neither a change nor a refusal, nobody answered."""

    request: str
    experiment: Experiment
    asked_us: int
    change: Change | None
    refused: bool


class AskedMarks(NamedTuple):
    cluster: str
    asked_us: int
    answered_us: int
    answer: Marked


class Evidence:
    def __init__(self) -> None:
        self.requests: list[Served] = []
        self.clients: dict[str, Client] = {}
        self.sent: list[bytes] = []
        """Every batch, as it was cut and as it went to a server."""
        self.asked: list[Asked] = []
        self.halts: list[tuple[int, str]] = []
        """Those that were answered, and when."""
        self.pauses: list[tuple[str, str]] = []
        """The experiment and the id of each that was answered as committed."""
        self.confirmed_pauses: list[tuple[int, str, str]] = []
        """The same, with when no receipt was lacking."""
        self.marks: list[AskedMarks] = []
        self.seen: list[tuple[int, Seal]] = []
        self.syncs: dict[Ref, int] = {}
        """On how many disks each segment had been synced when its put returned."""
        self.zone_syncs: dict[Ref, int] = {}
        """And in how many zones, if there are any."""
        self.deleted: list[SimulatedDisk] = []
        """What retention has deleted from each disk."""
        self.counts: Counter[str] = Counter()
        self.trace: list[tuple[int, str]] = []
        self._error: Interval | None = None

    def note(self, text: str) -> None:
        self.trace.append((true_us(), text))

    def see_fleet_time(self, now: Interval | None) -> None:
        if now:
            low_us, high_us = now.low_us - true_us(), now.high_us - true_us()
            old = self._error or Interval(low_us, high_us)
            self._error = Interval(min(old.low_us, low_us), max(old.high_us, high_us))

    def fleet_time(self, at_us: int) -> Interval:
        """What any server of this run could have called that true instant."""
        low_us, high_us = self._error or (0, 0)
        slack_us = _SLACK_US + (at_us - EPOCH_US) * _SLACK_PPM // 1_000_000
        return Interval(at_us + low_us - slack_us, at_us + high_us + slack_us)

    def finished(self, served: Served) -> Interval | None:
        """Bounds on the time that its node may give a measurement. None if only a wall clock can date it."""
        if served.finished_us is None or (error_us := served.client.clock_error_us) is None:
            return None
        if served.client.clock_lied or served.client.lineage:  # A clone may date it, by its own clock.
            return None
        if not served.knew_time:
            if served.client.rebooted or served.client.copied_away:
                return None
            error_us += (true_us() - served.finished_us) * _SLACK_PPM // 1_000_000  # It was dated later.
        low_us, high_us = self.fleet_time(served.finished_us)
        return Interval(low_us - error_us, high_us + error_us)

    @property
    def time_spread_us(self) -> int:
        return self._error.high_us - self._error.low_us if self._error else 0

    @property
    def time_was_steady(self) -> bool:
        return self.time_spread_us < SECOND_US // 2
