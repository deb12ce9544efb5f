"""What a stream has learned from its servers, which outlasts any one connection. No I/O."""

from collections.abc import Collection
from dataclasses import dataclass, field
from enum import Enum, auto
from random import Random
from typing import Protocol

from msgspec.structs import replace

from switchback.clock import TimeBounds
from switchback.errors import FormatError
from switchback.node.dating import TimeBoundsKeeper
from switchback.node.spool.spool import Spool
from switchback.node.stamper import halted_at
from switchback.timing import BATCH_INTERVAL_US, batch_interval_us
from switchback.wire.limits import MAX_CANDIDATES, MAX_EXPERIMENTS
from switchback.wire.messages import Grant, GrantedRun
from switchback.wire.replacements import as_meant
from switchback.wire.stops import is_pause, paused, pauses_by_experiment, stops_in
from switchback.wire.vouch import CacheReport


class Sender(Enum):
    OWNER = auto()
    """The stream's own process."""
    ADOPTER = auto()
    """It knows that the stream has ended, and closes it."""
    FORWARDER = auto()
    """The stream may be alive elsewhere. It passes on batches up to the first that it lacks, and leaves."""


class Listener(Protocol):
    def on_time_bounds(self, time_bounds: TimeBounds) -> None: ...

    def on_grant(self, grant: Grant) -> None: ...

    def on_ack(self, next_seq: int) -> None: ...


@dataclass(eq=False)
class LinkState:
    spool: Spool
    listener: Listener
    random: Random
    sender: Sender
    time_bounds_keeper: TimeBoundsKeeper = field(default_factory=TimeBoundsKeeper)
    grant: Grant | None = None
    granted_us: int = 0
    longest_interval_us: int = BATCH_INTERVAL_US
    """The longest that the last server lets the stream be silent."""
    same_clock: bool = True
    """Whether the batches were dated on this monotonic clock, so that a round trip can check them."""
    wary: bool = False
    """A server has refused since the last round trip, perhaps because a batch missed its deadline."""
    checked_seq: int = 0
    """Batches before this one were cut before the round trip of the present fix began."""
    hurried_seq: int = 0
    """Somebody is waiting for the answer to the batches before this one."""
    awaited_seq: int = 0
    """The same, but not counting a new connection's own wish to catch up."""
    slowness: int = 1
    """How many times longer than usual an upload may take."""
    acked_seq: int | None = None
    """What the last Ack said comes next. None if a server has refused a message since."""
    receipts: CacheReport | None = None
    """The latest, for a server that takes no batch."""
    _pauses_heard_us: dict[str, int] = field(default_factory=dict)
    """When a server last told of each."""

    @property
    def time_bounds(self) -> TimeBounds | None:
        return self.time_bounds_keeper.time_bounds

    @property
    def awaited(self) -> bool:
        """Whether a `flush` or a `close` is waiting for an answer."""
        return self.awaited_seq > self.spool.unanswered_seq or self.spool.progress.ended

    @property
    def on_roster(self) -> bool:
        return self.grant is not None and self.grant.stream == self.spool.origin.stream

    @property
    def redial_us(self) -> int:
        """Seals wait for a stream that is on the roster, so only such a one may take its time."""
        return self.grant.redial_us if self.grant and self.on_roster and not self.awaited else 0

    @property
    def interval_us(self) -> int:
        """Between batches. Without a grant, its blocks may be of any length."""
        blocks_us = {each.block_us for each in self.grant.experiments} if self.grant else [0]
        return batch_interval_us(self.longest_interval_us, blocks_us)

    def take_grant(self, grant: Grant, now_us: int) -> bool:
        """False if it is stale. A halt is final, so one that any server has told of outlasts every grant.

        A pause may not be stored yet, so a grant that lacks it proves nothing. It holds until one says that
        it was lifted, or no server has told of it for a lease.

        None of that holds across openings: what followed a restore is undone if that is given up.
        """
        grant = as_meant(grant)
        if len(grant.experiments) > MAX_EXPERIMENTS or any(
            experiment.block_us <= 0 or not all(map(_is_possible, experiment.runs))
            for experiment in grant.experiments
        ):  # The request path works from the grant, and must never raise.
            raise FormatError("a grant has an impossible schedule")
        if grant.stream != self.spool.origin.stream:
            return False
        held = (
            self.grant
            if self.grant and len({grant.install_epoch, self.grant.install_epoch} - {None}) < 2
            else None
        )
        if held and grant.revision < held.revision:
            self.take_halts(_stops(grant), now_us)
            return False
        heard = self._pauses_heard(grant)
        lease_us = {each: one.lease_us for one in grant.experiments for each in heard.get(one.name, ())}
        self._pauses_heard_us = {
            name: heard_us
            for name, heard_us in self._pauses_heard_us.items()
            if held and now_us < heard_us + lease_us.get(name, 0)
        } | {name: now_us for one in grant.experiments for name in one.pauses}
        self._hold(self._with_halts(grant, _halted(held), now_us) if held else grant, now_us)
        return True

    def take_halts(self, names: Collection[str], now_us: int) -> None:
        """The listener hears of them as a grant, whose leases end when the last one's did."""
        self._pauses_heard_us |= dict.fromkeys(filter(is_pause, names), now_us)
        if self.grant and (halted := self._with_halts(self.grant, names, now_us)) != self.grant:
            age_us = now_us - self.granted_us
            aged = (replace(one, lease_us=max(0, one.lease_us - age_us)) for one in halted.experiments)
            self._hold(replace(halted, experiments=tuple(aged)), now_us)

    def _with_halts(self, grant: Grant, names: Collection[str], now_us: int) -> Grant:
        known = {one.name: one for one in self.grant.experiments if one.halted} if self.grant else {}
        instant_us = self.time_bounds.at(now_us).low_us if self.time_bounds else 0
        experiments = (
            known.get(one.name) or halted_at(one, instant_us) if one.name in names and not one.halted else one
            for one in grant.experiments
        )
        heard = self._pauses_heard(grant)
        return replace(grant, experiments=tuple(paused(one, heard.get(one.name, ())) for one in experiments))

    def _pauses_heard(self, grant: Grant) -> dict[str, list[str]]:
        return pauses_by_experiment((one.name for one in grant.experiments), self._pauses_heard_us)

    def _hold(self, grant: Grant, now_us: int) -> None:
        self.grant, self.granted_us = grant, now_us
        self.spool.progress.granted = (
            None if grant.install_epoch is None else (grant.install_epoch, grant.revision)
        )
        self.listener.on_grant(grant)


def _is_possible(run: GrantedRun) -> bool:
    count = len(run.settings)
    return (
        min(run.first_block, run.version) >= 0
        and 2 <= count <= MAX_CANDIDATES + 1
        and len(run.names) in (0, count)
        and not run.arms.strip(bytes(range(count)))
    )


def _stops(grant: Grant) -> set[str]:
    return {name for experiment in grant.experiments for name in stops_in(experiment)}


def _halted(grant: Grant) -> set[str]:
    return {experiment.name for experiment in grant.experiments if experiment.halted}
