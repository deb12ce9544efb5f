"""One source's stream: whether this agent owns it, and what each reading or silence adds to it.

The watermark stands at the last reading, so a block waits for the reading that completes it.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import AsyncIterator, Sequence
from functools import lru_cache
from pathlib import Path

import msgspec

from switchback.agent.cache.observer import Observations
from switchback.agent.series.increases import Increases
from switchback.agent.series.points import Reading, Rules
from switchback.agent.series.rows import Columns, row_count, to_rows
from switchback.agent.series.stamps import blocks_at, granted_rules, running_rules, stamped
from switchback.agent.stream import CLOSE_TIMEOUT_S, AgentStream, new_spool
from switchback.clock import drift_us
from switchback.errors import UnavailableError
from switchback.node.link.config import LinkConfig
from switchback.node.spool.orphans import new_folder
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US
from switchback.spans import Span, union
from switchback.wire.batch import Dropped, Rows
from switchback.wire.messages import Grant, Role
from switchback.wire.series import SourceReport
from switchback.wire.stamp import Status
from switchback.wire.vouch import CacheReport

MAX_SOURCES = 1000
"""For one agent."""
MAX_ROWS = 8_000_000
"""From one reading. More are declared as dropped."""
NOT_OWNER = "Another agent owns it. This one will take over when that one stops."
_NO_INTERVAL = SourceReport()

log = logging.getLogger("switchback")


@lru_cache(256)
def warn_once(message: str) -> None:
    log.warning("%s", message)


class Source(AgentStream):
    def __init__(self, link_config: LinkConfig, spool: Spool) -> None:
        super().__init__(link_config, spool)
        self.name = spool.origin.node
        self.problem = ""
        self.listed_us = 0
        """It was not among the agent's targets before this."""
        self.moving = False
        """Whether the last reading had any increase."""
        self._increases: Increases | None = None
        """None unless it owns the source."""
        self._ever_owned = False
        self._columns = Columns()
        self._owned_until_us = self._watermark_us = self._named_until_us = self._cut_us = 0

    @property
    def rules(self) -> Rules:
        return granted_rules(self.grant_state)

    @property
    def owns(self) -> bool:
        return self._increases is not None and self._clock.monotonic_us() < self._owned_until_us

    @property
    def is_anothers(self) -> bool:
        return self.ready and self._increases is None

    def on_grant(self, grant: Grant) -> None:
        lapsed = not self.owns
        super().on_grant(grant)
        lease_us = min((each.lease_us for each in grant.experiments), default=FOREVER_US)
        self._owned_until_us = self.link.granted_us + lease_us - drift_us(lease_us)
        if self.spool.origin.role == "reader":
            self._increases = self._increases or Increases(0)
        elif grant.uncounted_from_us is None:
            self._increases = None
        elif lapsed:  # Another agent may have owned it in between.
            self._begin(max(grant.uncounted_from_us, self._watermark_us if self._ever_owned else 0))
            self._ever_owned = True

    def _begin(self, uncounted_from_us: int) -> None:
        self._increases, self._columns = Increases(uncounted_from_us, self.listed_us), Columns()

    async def until_ready(self, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not self.ready:
                    self.news.clear()
                    await self.news.wait()

    def say(self, problem: str) -> None:
        if problem != self.problem:
            log.warning("%s: %s", self.name, problem or "It is being read again.")
        self.problem = problem

    def see(self, reading: Reading, rules: Rules, longest_us: int) -> None:
        """It was read for `rules`. An interval over `longest_us` has missed a reading, and is excluded."""
        if not (self.owns and self._increases and self.ready):
            raise UnavailableError(NOT_OWNER if self.is_anothers else "No server answers.")
        if not self.has_room:
            raise UnavailableError("The agent's spool is full.")
        if self._increases.is_full:
            self._begin(self._increases.read_us or reading.low_us)
        to_us = max(reading.high_us, self._watermark_us)
        running = running_rules(self.grant_state, to_us)
        interval = self._increases.take(reading, rules, running)
        columns = self._columns.take(interval.increases, running)
        for problem in self._columns.problems:
            warn_once(problem)
        sound = not interval.partial and to_us - interval.from_us <= longest_us
        now_us, count = self._clock.monotonic_us(), row_count(columns)
        span = interval.from_us, to_us
        stamps, time_us = stamped(self.grant_state, now_us, span, self._watermark_us, sound)
        rows = to_rows(columns, stamps, time_us) if count <= MAX_ROWS else []
        dropped = Dropped(interval.from_us, to_us, min(count, 1 << 52)) if count > MAX_ROWS else None
        confirmed = rows and any(stamp.status is Status.CONFIRMED for stamp in stamps)
        self.moving = bool(interval.increases)
        length_us = max(time_us - interval.from_us, 0) if confirmed else 0
        self._report(reading.low_us, interval.unread, rows, SourceReport(length_us, time_us), dropped)

    def rest(self, *, expected: bool) -> None:
        """There is no reading just now. If one was `expected`, no block waits for it, but names the span."""
        if not (self.ready and self.has_room and (now := self.now())):
            return
        monotonic_us = self._clock.monotonic_us()
        if not self._increases:  # As of its last grant, the source was another's.
            self._watermark_us = now.low_us - (monotonic_us - self.link.granted_us)
            if self.link.caught_up:
                self.cut([], Observations(), self._watermark_us)
                self.link.renew()
        elif not self.rules.rules:
            self._begin(now.high_us)
            if self._is_due(now.low_us):
                self._report(now.low_us)
        elif expected and self._has_ended_block(now.low_us):
            self._report(now.low_us, [(self._unread_from_us, now.low_us)])
        elif monotonic_us - self._cut_us >= self.link.interval_us and self.link.caught_up:
            self._report(self._watermark_us)

    def vouch(self, *, was_unread: bool) -> None:
        """For a stream that has no series: it has been read just now."""
        if self._increases and (now := self.now()):
            unread = [(self._unread_from_us, now.low_us)] if was_unread and self.rules.rules else []
            if unread or self._is_due(now.low_us):
                self._report(now.low_us, unread)
            self._increases.read_us = now.low_us

    def name_unread(self, from_us: int) -> None:
        if now := self.now():
            self._report(self._watermark_us, [(from_us or self._born_us, now.high_us)])

    def end(self, *, lost: bool, handing_over: bool = False) -> None:
        """With `lost`, name the time since the last reading. `handing_over` also names the time to come."""
        if self._increases and (now := self.now()):
            ahead_us = max((each.lease_us for each in self.grant_state.experiments), default=0)
            unread = self._unread_from_us, now.high_us + ahead_us * handing_over
            self._report(now.high_us, [unread] if lost and self.rules.rules else [])

    @property
    def _unread_from_us(self) -> int:
        assert self._increases
        return (
            self._increases.read_us or max(self._increases.uncounted_from_us, self.listed_us) or self._born_us
        )

    @property
    def _born_us(self) -> int:
        return self.spool.origin.born_us + (self.spool.progress.offset_us or 0)

    def _has_ended_block(self, now_us: int) -> bool:
        since_us = self._watermark_us or self._born_us
        return blocks_at(self.grant_state, since_us) != blocks_at(self.grant_state, now_us)

    def _is_due(self, now_us: int) -> bool:
        quiet_us = self._clock.monotonic_us() - self._cut_us
        return self._has_ended_block(now_us) or (quiet_us >= self.link.interval_us and self.link.caught_up)

    def _report(
        self,
        watermark_us: int,
        unread: Sequence[Span] = (),
        rows: Sequence[Rows] = (),
        report: SourceReport = _NO_INTERVAL,
        dropped: Dropped | None = None,
    ) -> None:
        spans = union((max(from_us, self._named_until_us), to_us) for from_us, to_us in unread)
        self._named_until_us = spans[-1][1] if spans else self._named_until_us
        self._watermark_us, self._cut_us = max(self._watermark_us, watermark_us), self._clock.monotonic_us()
        report = msgspec.structs.replace(report, unread=spans)
        seen = Observations(CacheReport(source=report), (), (dropped,) if dropped else ())
        self.cut(rows, seen, self._watermark_us)


class Sources:
    """An agent's open sources."""

    def __init__(self, link_config: LinkConfig, spools: Path) -> None:
        self.link_config = link_config
        self.open: set[Source] = set()
        self._spools = spools
        self._turn = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """For work on a reading. However many arrive at once, the cache is polled between any two."""
        async with self._turn:
            await asyncio.sleep(0)
            yield

    @contextlib.asynccontextmanager
    async def opened(self, name: str, role: Role = "source") -> AsyncIterator[Source]:
        stream = os.urandom(16).hex()
        spool = new_spool(self.link_config, new_folder(self._spools, stream), stream, name, role)
        source = Source(self.link_config, spool)
        sending = asyncio.create_task(source.link.run())
        self.open.add(source)
        try:
            yield source
        finally:
            self.open.remove(source)
            await source.close(sending, CLOSE_TIMEOUT_S)
