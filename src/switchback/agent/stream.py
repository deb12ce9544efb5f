"""The agent's stream. It has the SDK's link and spool, but its rows come with their own times and stamps."""

import asyncio
from collections.abc import Callable, Sequence
from copy import copy
from functools import partial
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from switchback.agent.targets.observer import Observations
from switchback.clock import SystemClock, TimeBounds
from switchback.config import ClientConfig, token_reader
from switchback.errors import InputError
from switchback.node.grant_holder import GrantHolder
from switchback.node.link import tls
from switchback.node.link.config import LinkConfig
from switchback.node.spool.boot import this_boot
from switchback.node.spool.folder import Folder
from switchback.node.spool.hardware import place
from switchback.node.spool.records import Origin, SpooledBatch
from switchback.node.spool.spool import Spool
from switchback.spans import Span
from switchback.timing import RECORD_WINDOW_US
from switchback.wire.batch import Rows
from switchback.wire.messages import Grant, Role
from switchback.wire.node_report import NodeReport
from switchback.wire.vouch import CacheQuestion, CacheReport, CacheState, CallId

CLOSE_TIMEOUT_S = 5.0
ROOM_NEEDED_BYTES = 128 << 20
"""More than the largest cut."""


class CallRows(NamedTuple):
    """Rows that came from no record call have neither a digest nor an id."""

    digest: int | None
    id: CallId | None
    rows: list[Rows]
    unwatched_us: Span | None = None
    asked: tuple[str, ...] | None = None


class AgentStream(GrantHolder):
    def __init__(self, link_config: LinkConfig, spool: Spool) -> None:
        super().__init__(link_config, spool)
        self.news = asyncio.Event()
        """Set when a grant or the first fix arrives, and when a new pending restore is committed."""
        self.cut_wanted = asyncio.Event()
        self.first_state: CacheState | None = None
        """What the ledger held on the target when the first grant was sent."""
        self.pending, self._pending_seq = b"", 0
        self._members: tuple[str, ...] = ()
        """The pending restore and members in the last report, and the batch since which all have had them."""
        self.question: CacheQuestion | None = None
        self.questioned = asyncio.Event()
        """Set when that changes."""
        self.describe: Callable[[], NodeReport | None] = lambda: None
        self._committed_seq = 0

    @property
    def has_room(self) -> bool:
        return self.spool.backlog.room_bytes >= ROOM_NEEDED_BYTES

    def is_stored_before(self, seq: int) -> bool:
        return self._committed_seq >= seq

    def has_committed(self, pending: bytes = b"", members: tuple[str, ...] = ()) -> bool:
        return (self.pending, self._members) == (pending, members) and self._committed_seq > self._pending_seq

    def forget_pending(self) -> None:
        """The next report's pending restore is then new, and has yet to be committed."""
        self.pending = b""

    def cut(
        self, rows: Sequence[Rows], seen: Observations, watermark_us: int, unwatched_us: Span | None = None
    ) -> None:
        """What the disk refuses waits in memory."""
        own = CallRows(None, None, [*rows, *seen.rows], unwatched_us)
        self.spool.log(self._batches_of([own], seen, watermark_us))
        self._ship(seen)

    def cut_calls(self, calls: Sequence[CallRows], seen: Observations, watermark_us: int) -> bool:
        """Each call gets batches that hold no other rows. Unless the disk takes them all, nothing is cut."""
        spool, before, dropped = self.spool, copy(self.spool.progress), self.spool.dropped
        parts = [*calls, CallRows(None, None, list(seen.rows))] if seen.rows else calls
        batches = self._batches_of(parts, seen, watermark_us)
        if spool.dropped == dropped and spool.log(batches):
            self._ship(seen)
            return True
        for batch in batches:
            if entry := spool.backlog.entries.get(batch.seq):
                spool.backlog.remove(entry)
        spool.progress, spool.dropped = before, dropped
        return False

    def _batches_of(
        self, parts: Sequence[CallRows], seen: Observations, watermark_us: int
    ) -> list[SpooledBatch]:
        (*first, last), node, batches = parts, self.describe(), []
        if halts := self.halts():
            node = replace(node or NodeReport(), halts=halts)
        for each in first:
            own = CacheReport(
                node=node,
                call=each.digest,
                call_id=each.id,
                unwatched_us=each.unwatched_us,
                rows_asked=each.asked,
            )
            batches += self.spool.batches_of(each.rows, None, False, (), own)
        report = seen.report
        if node:
            report = replace(
                report or CacheReport(), node=node, call=last.digest, call_id=last.id, rows_asked=last.asked
            )
        if last.unwatched_us:
            report = replace(report or CacheReport(), unwatched_us=last.unwatched_us)
        return batches + self.spool.batches_of(last.rows, watermark_us, True, seen.dropped, report)

    def _ship(self, seen: Observations) -> None:
        """Treatment waits until its pending restore is committed, so that does not wait for the tick."""
        state = seen.report.state if seen.report else None
        if state and (state.pending_restore, state.members) != (self.pending, self._members):
            self.pending, self._members, self._pending_seq = (
                state.pending_restore,
                state.members,
                self.spool.progress.next_seq - 1,
            )
        halts = self.halts()
        self.link.receipts = CacheReport(state=state, node=NodeReport(halts=halts)) if halts else None
        self.link.poke(hurry=self._committed_seq <= self._pending_seq or bool(self.question))

    def on_time_bounds(self, time_bounds: TimeBounds) -> None:
        if self.grant_state.time_bounds is None:
            self.news.set()
        super().on_time_bounds(time_bounds)

    def on_grant(self, grant: Grant) -> None:
        if not self.grant_state.granted_us:
            self.first_state = grant.cache
        if grant.question != self.question:
            self.question = grant.question
            self.questioned.set()
        super().on_grant(grant)

    def _learn_grant(self) -> None:
        super()._learn_grant()
        self.news.set()

    def on_ack(self, next_seq: int) -> None:
        super().on_ack(next_seq)
        if self._committed_seq <= self._pending_seq < next_seq:
            self.news.set()
        self._committed_seq = next_seq

    async def close(self, sending: "asyncio.Task[None]", timeout_s: float) -> bool:
        """`sending` runs the link. True if a server has everything; or else the next agent sends it."""
        self.spool.progress.ended = True
        self.spool.log([])
        self.link.poke()
        return await self._deliver([sending], timeout_s)


def link_config_of(config: ClientConfig, cluster: str) -> LinkConfig:
    if not config.ingest or not config.node_token:
        raise InputError("An agent needs `ingest` and `node_token` in its client configuration.")
    opener = partial(tls.open_tls, config.tls())
    return LinkConfig(
        cluster,
        config.node_token,
        config.ingest,
        opener,
        SystemClock(),
        Random(),
        token_reader(),
        place,
        config.regions_by_address,
    )


def open_stream(
    link_config: LinkConfig, folder: Folder, stream: str, name: str, role: Role, *, takes_calls: bool = False
) -> AgentStream:
    """Record calls can be about the time before it began, so it then answers for that too."""
    age_us = RECORD_WINDOW_US if takes_calls else 0
    return AgentStream(link_config, new_spool(link_config, folder, stream, name, role, age_us))


def new_spool(
    link_config: LinkConfig, folder: Folder, stream: str, name: str, role: Role, age_us: int = 0
) -> Spool:
    now_us = link_config.clock.monotonic_us()
    origin = Origin(
        stream, name, role, this_boot(), max(0, now_us - age_us), link_config.clock.wall_us() - now_us
    )
    spool = Spool(folder, origin)
    spool.log([])
    return spool
