"""One source's stream: whether this agent owns it, and what each reading or silence adds to it.

The watermark stands at the last reading, so a block waits for the reading that completes it.
"""

import asyncio
import contextlib
import logging
import os
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from functools import lru_cache, reduce
from pathlib import Path
from typing import Literal

from switchback.agent.cache.observer import Observations
from switchback.agent.series.meter import Meter, Part
from switchback.agent.series.points import Reading
from switchback.agent.series.rules import UNLISTED, Rules
from switchback.agent.series.stamps import Past, Stamps, blocks_at
from switchback.agent.stream import CLOSE_TIMEOUT_S, AgentStream, new_spool
from switchback.clock import drift_us
from switchback.errors import UnavailableError
from switchback.node.link.config import LinkConfig
from switchback.node.spool.orphans import new_folder
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US
from switchback.schedule.selectors import Selector
from switchback.spans import Span, union
from switchback.wire.batch import Rows
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.messages import Grant, Role
from switchback.wire.series import (
    MAX_PROBLEM_CHARACTERS,
    MAX_PROBLEMS,
    SourceProblem,
    SourceReport,
    SourceState,
    Uncertain,
)
from switchback.wire.vouch import CacheReport

MAX_SOURCES = 1000
"""For one agent."""
NOT_OWNER = "Another agent owns it, or its server. This one will take over when that one stops."
Ending = Literal["complete", "uncertain", "unread", "handed_over"]
"""What is named of the time since the last reading. The last names the time to come as well."""

_NO_ROWS = Part([], 0, 0)

log = logging.getLogger("switchback")


@lru_cache(256)
def warn_once(message: str) -> None:
    log.warning("%s", message)


class Source(AgentStream):
    def __init__(self, sources: "Sources", spool: Spool) -> None:
        super().__init__(sources.link_config, spool)
        self.name = spool.origin.node
        self.problem = ""
        self.listed_us = 0
        """It was not among the agent's targets before this."""
        self.listings = UNLISTED
        self.meter: Meter | None = None
        """None unless it owns the source."""
        self.server = ""
        """The run id of the server that it claims."""
        self._unsent: list[tuple[list[Rows], SourceReport, int]] | None = None
        """Until a grant answers that claim: each report, with its rows and its watermark."""
        self._claim_seq = self._claimed_us = 0
        self._sources = sources
        self._ever_owned = False
        self._told = SourceState()
        self._owned_until_us = self._watermark_us = self._named_until_us = self._cut_us = 0

    @property
    def rules(self) -> Rules:
        wanted = self._sources.past.wanted(self.grant_state, self._watermark_us or self._born_us)
        return wanted.under(self.listings)

    @property
    def owns(self) -> bool:
        return self.meter is not None and self._clock.monotonic_us() < self._owned_until_us

    @property
    def is_anothers(self) -> bool:
        return self.ready and self.meter is None

    def on_grant(self, grant: Grant) -> None:
        lapsed = not self.owns
        if self._committed_seq > self._claim_seq:
            self._send_unsent(with_rows=grant.uncounted_from_us is not None)
        super().on_grant(grant)
        lease_us = min((each.lease_us for each in grant.experiments), default=FOREVER_US)
        self._owned_until_us = self.link.granted_us + lease_us - drift_us(lease_us)
        if self.spool.origin.role == "reader":
            self.meter = self.meter or Meter(0, 0, set(), 0)
        elif grant.uncounted_from_us is None:
            self.meter = None
        elif lapsed:  # Another agent may have owned it in between.
            self._begin(max(grant.uncounted_from_us, self._watermark_us if self._ever_owned else 0))
            self._ever_owned = True

    def on_ack(self, next_seq: int) -> None:
        super().on_ack(next_seq)
        if self._unsent is not None and next_seq > self._claim_seq:
            self.link.renew()

    def claim(self, server: str) -> None:
        """Of all the agents' streams that claim one server, the first counts it."""
        if server != self.server:
            self._give_up_claim()
            self.server = server
            self._report(self._watermark_us)
            self._unsent = [] if server else None
            self._claim_seq, self._claimed_us = self.spool.progress.next_seq - 1, self._watermark_us
            self.link.poke(hurry=True)

    def _give_up_claim(self) -> None:
        had_rows = any(rows for rows, *_ in self._unsent or ())
        self._send_unsent(with_rows=False)
        if had_rows and (now := self.now()):
            self.doubt((self._claimed_us, now.high_us), "")

    def _send_unsent(self, *, with_rows: bool) -> None:
        unsent, self._unsent = self._unsent or [], None
        for rows, report, watermark_us in unsent:
            seen = Observations(CacheReport(source=report))
            self.cut(rows if with_rows else [], seen, watermark_us if with_rows else self._claimed_us)

    def _begin(self, uncounted_from_us: int) -> None:
        if self.meter:  # A series may have been counted past the watermark, which waits for the slowest.
            uncounted_from_us = max(uncounted_from_us, self.meter.increases.read_us or 0)
            if span := self.meter.withheld:
                self.doubt(span, "")
        self.meter = Meter(uncounted_from_us, self.listed_us, self._sources.possible, self._born_us)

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
        """It was read for `rules`. Nothing is sent until `settle`."""
        if not (self.owns and self.meter and self.ready):
            raise UnavailableError(NOT_OWNER if self.is_anothers else "No server answers.")
        if not self.has_room:
            raise UnavailableError("The agent's spool is full.")
        if self.meter.increases.is_full and self.meter.is_settled:
            self._begin(0)
        self.meter.see(reading, rules, longest_us)

    def settle(self, *, final: bool = False) -> None:
        """The readings since the last call make a whole."""
        if not (meter := self.meter) or (meter.is_settled and not final) or not self.owns:
            return
        earliest_us = max(self._watermark_us, self._born_us, meter.increases.uncounted_from_us)
        settled = meter.settle(self._stamps(), earliest_us, final)
        *earlier, last = settled.parts or [_NO_ROWS]
        for part in earlier:
            self._report(self._watermark_us, part=part)
        self._report(settled.watermark_us, settled.unread, settled.uncertain, last)

    def doubt(self, span: Span, why: str) -> None:
        if self.meter:
            self._report(self._watermark_us, uncertain=self.meter.doubt_all(span, why, self._stamps()))

    def stand_aside(self) -> None:
        """Nothing so far is this stream's to count."""
        if self.meter and (now := self.now()):
            self._begin(now.high_us)
            if self._is_due(now.low_us):
                self._report(now.low_us)

    def rest(self, *, patience_us: int | None) -> None:
        """There is no reading just now. After `patience_us` of that, no block waits, but names the span."""
        if not (self.ready and self.has_room and (now := self.now())):
            return
        monotonic_us = self._clock.monotonic_us()
        if not self.meter:  # As of its last grant, the source was another's.
            self._watermark_us = now.low_us - (monotonic_us - self.link.granted_us)
            if self.link.caught_up and self._unsent is None:
                self.cut([], Observations(), self._watermark_us)
                self.link.renew()
        elif not self.rules.rules:
            self.settle(final=self.meter.withheld is not None or not self.meter.is_settled)
            self.stand_aside()
        elif patience_us is not None and self.silent_us >= patience_us and self._has_ended_block(now.low_us):
            self._report(now.low_us, [(self._unread_from_us, now.low_us)])
        elif monotonic_us - self._cut_us >= self.link.interval_us and self.link.caught_up:
            self._report(self._watermark_us)

    def vouch(self, *, was_unread: bool) -> None:
        """For a stream that has no series: it has been read just now."""
        if self.meter and (now := self.now()):
            unread = [(self._unread_from_us, now.low_us)] if was_unread and self.rules.rules else []
            if unread or self._is_due(now.low_us):
                self._report(now.low_us, unread)
            self.meter.complete_us = self.meter.increases.read_us = now.low_us

    def idle(self, lag_us: int) -> None:
        """It is known to have had nothing to count, until so long ago."""
        if self.owns and self.meter and self.meter.is_settled and (now := self.now()):
            self.meter.complete_us = max(self.meter.complete_us, now.low_us - lag_us)
            if self._is_due(self.meter.complete_us):
                self._report(self.meter.complete_us)

    def name_unread(self, from_us: int) -> None:
        if now := self.now():
            self._report(self._watermark_us, [(from_us or self._born_us, now.high_us)])

    def end(self, ending: Ending) -> None:
        if self.spool.origin.role == "source":
            self.settle(final=True)
            self._give_up_claim()
        if not (self.meter and (now := self.now())):
            return
        from_us, unread, uncertain = self._unread_from_us, [], []
        if ending in ("complete", "uncertain"):
            # Series that lag behind the readings have not told of the time since.
            to_us = now.high_us if ending == "uncertain" else self.meter.increases.read_us or 0
            uncertain = self.meter.doubt_all((from_us, to_us), "", self._stamps()) if from_us < to_us else []
        elif self.rules.rules:
            ahead_us = max((each.lease_us for each in self.grant_state.experiments), default=0)
            unread = [(from_us, now.high_us + ahead_us * (ending == "handed_over"))]
        self._report(now.high_us, unread, uncertain)

    @property
    def silent_us(self) -> int:
        now = self.now()
        return (
            now.low_us - (self.meter.increases.read_us or self._unread_from_us) if now and self.meter else 0
        )

    @property
    def _unread_from_us(self) -> int:
        assert self.meter
        uncounted_from_us = self.meter.increases.uncounted_from_us
        return self.meter.complete_us or max(uncounted_from_us, self.listed_us) or self._born_us

    @property
    def _born_us(self) -> int:
        return self.spool.origin.born_us + (self.spool.progress.offset_us or 0)

    def _stamps(self) -> Stamps:
        return Stamps(self.grant_state, self._clock.monotonic_us(), self._sources.past, self.listings)

    def _has_ended_block(self, now_us: int) -> bool:
        since_us = self._watermark_us or self._born_us
        return blocks_at(self.grant_state, since_us) != blocks_at(self.grant_state, now_us)

    def _is_due(self, now_us: int) -> bool:
        quiet_us = self._clock.monotonic_us() - self._cut_us
        return self._has_ended_block(now_us) or (quiet_us >= self.link.interval_us and self.link.caught_up)

    def _new_state(self) -> SourceState | None:
        problems = [SourceProblem("unread", self.problem[:MAX_PROBLEM_CHARACTERS])] if self.problem else []
        problems += self.meter.problems() if self.meter else ()
        told, self._told = self._told, SourceState(tuple(problems[:MAX_PROBLEMS]), self.server)
        for each in set(self._told.problems) - set(told.problems):
            if each.metric:
                warn_once(f"The metric {each.metric}, at one source or more: {each.text}.")
        return None if self._told == told else self._told

    def _report(
        self,
        watermark_us: int,
        unread: Sequence[Span] = (),
        uncertain: Sequence[Uncertain] = (),
        part: Part = _NO_ROWS,
    ) -> None:
        spans = union((max(from_us, self._named_until_us), to_us) for from_us, to_us in unread)
        self._named_until_us = spans[-1][1] if spans else self._named_until_us
        self._watermark_us, self._cut_us = max(self._watermark_us, watermark_us), self._clock.monotonic_us()
        by_metric: dict[str, list[Uncertain]] = defaultdict(list)
        for each in uncertain:
            by_metric[each.metric].append(each)
        named = tuple(reduce(Uncertain.joined, each) for each in by_metric.values())[:MAX_GROUPS]
        report = SourceReport(part.interval_us, part.time_us, spans, named, self._new_state())
        if self._unsent is None:
            self.cut(part.rows, Observations(CacheReport(source=report)), self._watermark_us)
        else:
            self._unsent.append((part.rows, report, self._watermark_us))


class Sources:
    """An agent's open sources, and what they share."""

    def __init__(self, link_config: LinkConfig, spools: Path) -> None:
        self.link_config = link_config
        self.open: set[Source] = set()
        self.past = Past()
        self.possible: set[Selector] = set()
        """Those that some source has shown it could match."""
        self._spools = spools
        self._turn = asyncio.Lock()

    @property
    def owns_any(self) -> bool:
        return any(each.owns and each.spool.origin.role == "source" for each in self.open)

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
        source = Source(self, spool)
        sending = asyncio.create_task(source.link.run())
        self.open.add(source)
        try:
            yield source
        finally:
            self.open.remove(source)
            await source.close(sending, CLOSE_TIMEOUT_S)
