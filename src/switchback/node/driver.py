"""What a stream tells the servers about its flip callback, and what it does with their answers."""

from collections import deque
from typing import NamedTuple

from switchback.clock import Fix
from switchback.node.asks import Asks
from switchback.node.flipper import Flipper
from switchback.wire.messages import Grant
from switchback.wire.node_report import NodeReport
from switchback.wire.vouch import CacheReport, DriverReport, Launch


class Reach(NamedTuple):
    """How far the callback's settings may reach beyond its own process."""

    machine: int = 0
    shared: bool = False
    """Other machines may drive the same thing."""
    is_cache: bool = False
    named: bool = False
    launch: Launch | None = None


class Driver:
    def __init__(self, flipper: Flipper, reach: Reach) -> None:
        self._flipper = flipper
        self._reach = reach
        flipper.may_be_missed = reach.shared or reach.is_cache
        self.is_over = False
        """A batch has said that its last call is over, which ends it as a driver."""
        self.asked: tuple[str, ...] | None = None
        self._granted_us: int | None = None
        """When its first grant came, on the monotonic clock."""
        self._reported_us: int | None = None
        self._declaring: deque[tuple[int, frozenset[str]]] = deque()
        """Each change in what it owes, with the number of the batch after the one that has it."""

    def on_grant(self, grant: Grant, granted_us: int) -> None:
        if self._granted_us is None:  # The servers may have a dead node's debt for it to pay.
            self._granted_us, self._flipper.has_news = granted_us, True
        self._flipper.take_over(grant.owed, grant.stream)
        self._flipper.granted = grant.experiments
        if self._reach.shared:
            self._flipper.hear_of_restore(grant.restored_us or 0)

    def report(self, fix: Fix, now_us: int, interval_us: int, gives_tokens: bool, asks: Asks) -> CacheReport:
        flipper, (machine, shared, is_cache, named, launch) = self._flipper, self._reach
        granted = [grant.name for grant in flipper.granted]
        unapplied = flipper.ignored.keys() | {name for name, ever in flipper.treated.items() if not ever}
        asks.names = {*asks.names, *granted} - unapplied
        asked = asks.so_far(granted, now_us)
        self.asked = asked if unapplied else None
        node = NodeReport(self.asked, flips=flipper.report(machine, fix, interval_us) if shared else None)
        serves_others = shared or (is_cache and not gives_tokens)
        if self._granted_us is None:
            return CacheReport(node=node)
        flipper.review(now_us)
        driver = DriverReport(
            machine,
            shared,
            serves_others,
            from_us=self._reported_us or fix.at(flipper.idle_until_us or self._granted_us).low_us,
            to_us=fix.at(max(flipper.sure_us, self._granted_us)).low_us,
            vouches=flipper.vouching.vouches(fix) if serves_others else (),
            duties=flipper.duties(fix),
            failure=flipper.failure,
            finished=flipper.finished,
            named=named,
            ignores=tuple(flipper.ignored),
            stands_alone=is_cache and not (named or gives_tokens),
            launch=launch,
        )
        return CacheReport(node=node, driver=driver)

    def on_cut(self, report: DriverReport, next_seq: int) -> None:
        self._reported_us, self.is_over = report.to_us, report.finished
        self._flipper.note_reported()
        owed = frozenset(duty.experiment for duty in report.duties if duty.owed)
        if self._declaring and self._declaring[-1][0] >= next_seq:  # The stream has begun again.
            self._declaring.clear()
        if owed != (self._declaring[-1][1] if self._declaring else self._flipper.declared):
            self._declaring.append((next_seq, owed))

    def on_ack(self, next_seq: int) -> None:
        while self._declaring and self._declaring[0][0] <= next_seq:
            self._flipper.declared = self._declaring.popleft()[1]
            self._flipper.poke()
