"""The agent's stream. It has the SDK's link and spool, but its rows come with their own times and stamps."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial
from random import Random
from typing import Literal

import msgspec

from switchback.agent.cache.observer import Observations
from switchback.clock import Fix, Interval, SystemClock
from switchback.config import ClientConfig
from switchback.errors import InputError
from switchback.node.halt_file import halted
from switchback.node.link import tls
from switchback.node.link.config import LinkConfig
from switchback.node.link.link import Link
from switchback.node.spool.batching import split
from switchback.node.spool.folder import Folder
from switchback.node.spool.orphans import boot_id
from switchback.node.spool.records import Origin, SpooledBatch
from switchback.node.spool.spool import BATCH_BYTES, Spool
from switchback.node.stamper import GrantState
from switchback.wire.batch import Rows, decode_batch, encode_batch
from switchback.wire.messages import ExperimentGrant, Grant
from switchback.wire.vouch import CacheState

ROOM_NEEDED_BYTES = 128 << 20
"""More than the largest cut."""


class AgentSpool(Spool):
    debt = b""
    debt_seq = 0
    """The debt in the last report, and the first batch since which every report has had it."""

    @property
    def has_room(self) -> bool:
        return self.backlog.room_bytes >= ROOM_NEEDED_BYTES

    def cut_rows(self, rows: Sequence[Rows], observations: Observations, watermark_us: int) -> None:
        """All in one record of the log. The last batch has the observations, and moves the watermark."""
        stream, progress = self.origin.stream, self.progress
        held_us = progress.watermark_us or 0
        *parts, last = list(split([*rows, *observations.rows], BATCH_BYTES)) or [[]]
        batches = []
        for part in parts:
            batches.append(self._batch(part, encode_batch(stream, progress.next_seq, held_us, part), held_us))
        watermark_us = max(held_us, watermark_us)
        batch = decode_batch(
            encode_batch(stream, progress.next_seq, watermark_us, last, observations.dropped)
        )
        data = msgspec.msgpack.encode(msgspec.structs.replace(batch, cache=observations.report))
        if observations.report and (state := observations.report.state) and state.debt != self.debt:
            self.debt, self.debt_seq = state.debt, progress.next_seq
        self.log([*batches, self._batch(last, data, watermark_us)])

    def _batch(self, part: list[Rows], data: bytes, watermark_us: int) -> SpooledBatch:
        count = sum(len(rows.times_us) for rows in part)
        return self.numbered(SpooledBatch(self.progress.next_seq, count, False, data), watermark_us)


class AgentStream:
    def __init__(self, link_config: LinkConfig, spool: AgentSpool) -> None:
        self._clock = link_config.clock
        self.spool = spool
        self.grant_state = GrantState()
        self.news = asyncio.Event()
        """Set when a grant or the first fix arrives, and when a new debt is committed."""
        self.cut_wanted = asyncio.Event()
        self.first_state: CacheState | None = None
        """What the ledger held on the cache when the first grant was sent."""
        self.halted_here = False
        self._granted: tuple[ExperimentGrant, ...] | None = None
        self._committed_seq = 0
        self.link = Link(link_config, spool, self, spool.origin.born_us)

    @property
    def ready(self) -> bool:
        return bool(self.link.grant and self.grant_state.fix)

    def now(self) -> Interval | None:
        fix = self.grant_state.fix
        return fix.at(self._clock.monotonic_us()) if fix else None

    def has_committed(self, debt: bytes) -> bool:
        return self.spool.debt == debt and self._committed_seq > self.spool.debt_seq

    def on_fix(self, fix: Fix) -> None:
        if self.grant_state.fix is None:
            self.news.set()
        self.spool.progress.offset_us = fix.offset_us
        self.grant_state = self.grant_state._replace(fix=fix)

    def on_grant(self, grant: Grant) -> None:
        if self._granted is None:
            self.first_state = grant.cache
        self._granted = grant.experiments
        self.grant_state = self.grant_state._replace(granted_us=self._clock.monotonic_us())
        self.on_halt_file(self.halted_here)

    def on_halt_file(self, present: bool) -> None:
        self.halted_here, granted = present, self._granted or ()
        self.grant_state = self.grant_state._replace(experiments=halted(granted) if present else granted)
        self.news.set()

    def on_ack(self, next_seq: int) -> None:
        if self._committed_seq <= self.spool.debt_seq < next_seq:
            self.news.set()
        self._committed_seq = next_seq

    async def close(self, sending: "asyncio.Task[None]", timeout_s: float) -> bool:
        """`sending` runs the link. True if a server has everything; or else the next agent sends it."""
        self.spool.progress.ended = True
        self.spool.log([])
        self.link.poke()
        if self.link.introduced:
            await asyncio.wait([sending], timeout=timeout_s)
        finished = sending.done() or not self.link.introduced
        sending.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await sending
        if finished:
            self.spool.folder.destroy()
        else:
            self.spool.folder.release()
        return finished


def link_config_of(config: ClientConfig, cluster: str) -> LinkConfig:
    if not config.ingest or not config.node_token:
        raise InputError("An agent needs `ingest` and `node_token` in its client configuration.")
    opener = partial(tls.open_tls, config.tls())
    return LinkConfig(cluster, config.node_token, config.ingest, opener, SystemClock(), Random())


def open_stream(
    link_config: LinkConfig, folder: Folder, stream: str, name: str, role: Literal["app", "agent"]
) -> AgentStream:
    now_us = link_config.clock.monotonic_us()
    origin = Origin(stream, name, role, boot_id(), now_us, link_config.clock.wall_us() - now_us)
    spool = AgentSpool(folder, origin)
    spool.log([])
    return AgentStream(link_config, spool)
