"""Halts experiments that do harm. One server looks at every running experiment every few seconds.

It takes sealed blocks from its reader, and asks every server for the open ones. A server asks its
workers. Those answers pass only between the servers, and nothing is made of them but a halt. A server that
takes over starts afresh, and needs four looks before a limit can trip.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Mapping

import msgspec
from aiohttp import web

from switchback.analysis.halting.recent import BlockTotals, RecentBlocks, by_cluster
from switchback.errors import UnavailableError
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.store import Peer
from switchback.server.core import Core
from switchback.server.halting.halts import AskedHalt
from switchback.server.placement.heartbeat import Member
from switchback.server.results.reader import Reader

LOOK_EVERY_S = 5
_WORKER_TIMEOUT_S = 2
_TIMEOUT_S = 3
_PATH = "open-blocks"

ByExperiment = dict[str, list[BlockTotals]]

log = logging.getLogger(__name__)


class OpenBlocks:
    """Each call takes the first block that is wanted, by experiment."""

    def __init__(self, core: Core, transport: HttpsTransport) -> None:
        self._core = core
        self._transport = transport

    def routes(self) -> list[web.RouteDef]:
        async def answer(request: web.Request) -> web.Response:
            wanted = msgspec.msgpack.decode(await request.read(), type=dict[str, int])
            return web.Response(body=msgspec.msgpack.encode(await self._of_server(wanted)))

        return [web.post(f"{ROOT}/{_PATH}", answer)]

    async def of_install(self, wanted: Mapping[str, int]) -> ByExperiment:
        """Without those of any process that does not answer."""
        membership = self._core.membership
        others = [
            member for member in membership.live() if not member.worker_of and member.name != membership.name
        ]
        asks = (self._ask(member, wanted, _TIMEOUT_S) for member in others)
        return _merged(await asyncio.gather(self._of_server(wanted), *asks))

    async def _of_server(self, wanted: Mapping[str, int]) -> ByExperiment:
        membership = self._core.membership
        workers = [member for member in membership.live() if member.worker_of == membership.name]
        asks = (self._ask(member, wanted, _WORKER_TIMEOUT_S) for member in workers)
        return _merged(await asyncio.gather(self._of_process(wanted), *asks))

    async def _of_process(self, wanted: Mapping[str, int]) -> ByExperiment:
        found: ByExperiment = {name: [] for name in wanted}
        for shard in list(self._core.placement.shards.values()):
            if shard.held:
                ledger = shard.held.ledger
                for plan in [tally.plan for tally in ledger.state.tallies]:
                    if plan.experiment in wanted and plan.block >= wanted[plan.experiment]:
                        tally = ledger.tally(plan.experiment, plan.block)
                        found[plan.experiment].append(BlockTotals.of_tally(shard.cluster, tally))
            await asyncio.sleep(0)
        return found

    async def _ask(self, member: Member, wanted: Mapping[str, int], timeout_s: float) -> ByExperiment:
        peer = Peer(member.name, member.api_url, True)
        try:
            async with asyncio.timeout(timeout_s):
                answer = await self._transport.call(peer, "POST", _PATH, msgspec.msgpack.encode(wanted))
        except (UnavailableError, TimeoutError) as error:
            log.warning("cannot watch the clusters of %s for harm: %r", member.name, error)
            return {}
        return msgspec.msgpack.decode(answer, type=ByExperiment)


def _merged(answers: Iterable[ByExperiment]) -> ByExperiment:
    merged: ByExperiment = {}
    for answer in answers:
        for name, blocks in answer.items():
            merged.setdefault(name, []).extend(blocks)
    return merged


class HarmWatch:
    def __init__(self, core: Core, open_blocks: OpenBlocks, reader: Reader) -> None:
        self._core = core
        self._open_blocks = open_blocks
        self._reader = reader
        self._watched: dict[str, tuple[RecentBlocks, dict[str, int]]] = {}
        """With each, by cluster, the first block whose seal it has not had."""

    async def run(self) -> None:
        while True:
            await asyncio.gather(asyncio.sleep(LOOK_EVERY_S), self._look_at_all())

    async def _look_at_all(self) -> None:
        now, before, self._watched = self._core.time.now(), self._watched, {}
        if now is None or not self._core.is_senior:
            return
        for name, history in self._core.catalog.histories.items():
            if history.state(now.low_us) == "running":
                version = history.version_at(history.experiment.block_at(now.low_us))
                same = name in before and before[name][0].version.digest == version.digest
                self._watched[name] = before[name] if same else (RecentBlocks(version), {})
        wanted = {
            name: one.first_block(now.low_us) for name, (one, _) in self._watched.items() if one.has_rules
        }
        if wanted:
            open_blocks = asyncio.create_task(self._open_blocks.of_install(wanted))
            await asyncio.gather(*(self._look(name, open_blocks, now.low_us) for name in wanted))

    async def _look(self, name: str, open_blocks: "asyncio.Task[ByExperiment]", now_us: int) -> None:
        recent, unread = self._watched[name]
        try:
            blocks = [*by_cluster((await open_blocks)[name]), *await self._new_seals(recent, unread, now_us)]
            if trip := await asyncio.to_thread(recent.look, blocks, now_us):
                log.warning("halting %s: %s", name, trip)
                self._core.halts.ask(name, AskedHalt(now_us, "", trip))
        except Exception:  # A fault here must take down neither ingest nor the watch over other experiments.
            log.exception("Failed to watch %s for harm", name)

    async def _new_seals(
        self, recent: RecentBlocks, unread: dict[str, int], now_us: int
    ) -> list[BlockTotals]:
        """As many as can be had in time. A limit must not wait for a reader that is catching up."""
        experiment, first, found = recent.version.experiment, recent.first_block(now_us), []
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                seals = await self._reader.seals(experiment.name, experiment.weights)
                wanted = {
                    cluster: blocks
                    for cluster in experiment.weights
                    if (blocks := range(max(first, unread.get(cluster, 0)), seals.sealed_until(cluster)))
                }
                async for line in seals.lines(wanted):
                    if recent.needs_slices(line.seal.plan.block, now_us):
                        found.append(BlockTotals.of_seal(await seals.whole(line)))
                    else:
                        found.append(BlockTotals.of_kept(line.seal, line.totals, line.excluded_totals))
                    unread[line.seal.cluster] = line.seal.plan.block + 1
        return found
