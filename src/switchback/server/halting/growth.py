"""What each cluster has reported since the last look, from the running totals of its shards.

The totals pass only between the servers, and nothing is made of them but a suspension or a halt.
"""

import asyncio
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import msgspec
from aiohttp import web

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.fold import RunningTotals
from switchback.ledger.shards import cluster_of
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.store import Peer
from switchback.server.core import Core
from switchback.server.placement.heartbeat import Member

_WORKER_TIMEOUT_S = 1.5
_TIMEOUT_S = 2
_PATH = "running-totals"
_SLOWER_WHEN_BEHIND = 3

log = logging.getLogger(__name__)


class ShardTotals(msgspec.Struct, frozen=True, array_like=True):
    shard: str
    epoch: int
    worked_us: int
    """It stands still while the shard cannot take batches, so an outage of ours is no silence of theirs."""
    totals: RunningTotals
    is_behind: bool = False
    """Most of its nodes are waiting for it. Their traffic is only late, so its time counts less."""


class Growth(NamedTuple):
    totals: dict[str, tuple[float, float]]
    """By metric, a count and a sum."""
    seconds: float


class Differences:
    def __init__(self) -> None:
        self._last: dict[str, ShardTotals] = {}
        self._first: dict[str, RunningTotals] = {}

    def missed(self) -> dict[str, Growth]:
        """By cluster, what was in each shard's first answer."""
        found: defaultdict[str, Growth] = defaultdict(lambda: Growth({}, 0))
        for shard, first in self._first.items():
            totals = found[cluster_of(shard)].totals
            for name, (count, parts) in first.items():
                others = totals.get(name, (0, 0))
                totals[name] = others[0] + count, others[1] + math.fsum(parts)
        return dict(found)

    def take(self, answers: Iterable[ShardTotals]) -> dict[str, Growth]:
        """By cluster. A replayed ledger counts from a new zero, so its first answer is skipped."""
        totals: defaultdict[str, dict[str, tuple[float, float]]] = defaultdict(dict)
        worked_us: Counter[str] = Counter()
        for new in answers:
            old = self._last.get(new.shard)
            if old and new.epoch < old.epoch:
                continue
            self._last[new.shard], cluster = new, cluster_of(new.shard)
            self._first.setdefault(new.shard, new.totals)
            if old and _continues(old, new):
                worked_us[cluster] += (new.worked_us - old.worked_us) // (
                    _SLOWER_WHEN_BEHIND if new.is_behind else 1
                )
                for name, (count, parts) in new.totals.items():
                    old_count, old_parts = old.totals.get(name, (0, []))
                    others = totals[cluster].get(name, (0, 0))
                    grown = math.fsum([*parts, *(-part for part in old_parts)])
                    totals[cluster][name] = others[0] + count - old_count, others[1] + grown
        shards = Counter(map(cluster_of, self._last))
        return {name: Growth(totals[name], us / shards[name] / SECOND_US) for name, us in worked_us.items()}


def _continues(old: ShardTotals, new: ShardTotals) -> bool:
    counts_on = all(new.totals.get(name, (0,))[0] >= count for name, (count, _) in old.totals.items())
    return counts_on and new.epoch == old.epoch and new.worked_us >= old.worked_us


class TotalsSource:
    def __init__(self, core: Core, transport: HttpsTransport) -> None:
        self._core = core
        self._transport = transport

    def routes(self) -> list[web.RouteDef]:
        async def answer(_: web.Request) -> web.Response:
            return web.Response(body=msgspec.msgpack.encode(await self._of_server()))

        return [web.post(f"{ROOT}/{_PATH}", answer)]

    async def of_install(self) -> list[ShardTotals]:
        """Without those of any process that does not answer."""
        membership = self._core.membership
        others = [
            member for member in membership.live() if not member.worker_of and member.name != membership.name
        ]
        asks = (self._ask(member, _TIMEOUT_S) for member in others)
        return list(chain(*await asyncio.gather(self._of_server(), *asks)))

    async def _of_server(self) -> list[ShardTotals]:
        membership = self._core.membership
        workers = [member for member in membership.live() if member.worker_of == membership.name]
        asks = (self._ask(member, _WORKER_TIMEOUT_S) for member in workers)
        return list(chain(self._of_process(), *await asyncio.gather(*asks)))

    def _of_process(self) -> list[ShardTotals]:
        return [
            ShardTotals(
                name,
                shard.epoch,
                held.ledger.state.worked_us,
                held.ledger.running_totals(),
                len(shard.senders.waiting()) > len(shard.senders.by_stream) / 2,
            )
            for name, shard in self._core.shards.items()
            if (held := shard.held)
        ]

    async def _ask(self, member: Member, timeout_s: float) -> list[ShardTotals]:
        try:
            async with asyncio.timeout(timeout_s):
                answer = await self._transport.call(
                    Peer(member.name, member.api_url, True), "POST", _PATH, b""
                )
        except (UnavailableError, TimeoutError) as error:
            log.warning("cannot watch the clusters of %s for harm: %r", member.name, error)
            return []
        return msgspec.msgpack.decode(answer, type=list[ShardTotals])
