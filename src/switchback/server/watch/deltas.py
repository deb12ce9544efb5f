"""What each cluster has reported since the last look, from the running totals of its shards.

The totals pass only between the servers, and nothing is made of them but a suspension or a halt.
"""

import asyncio
import contextlib
import logging
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from functools import partial
from http import HTTPStatus
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

import msgspec
from aiohttp import web

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.hedge import first_answer
from switchback.ledger.fold import Kinds, RunningTotals, add_total
from switchback.ledger.shards import cluster_of
from switchback.ledger.totals import HeldTotals
from switchback.schedule.versions import ExperimentRecord, Suspension
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.store import Peer
from switchback.server.core import Core
from switchback.server.placement.heartbeat import Member
from switchback.server.watch.gathered_calls import GatheredCalls
from switchback.server.watch.reporters import Reporters
from switchback.service.standing_calls import take_over
from switchback.wire.batch import OwnSuspension
from switchback.wire.frames import decode

_WORKER_TIMEOUT_S, _WORKER_CALL_LASTS_S = 1.5, 10
_TIMEOUT_S = 2
_RELAY_AFTER_S = 0.5
_HELD_WITHIN_S, _ASK_AGAIN_S = 10, 1
_PATH, _OWNER_PATH = "running-totals", "own-running-totals"
SEEN_PATH, _SEEN_TIMEOUT_S = "findings/seen", 10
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
    openings: dict[int, RunningTotals] = {}
    """See `Ledger.openings`."""
    kinds: Kinds = frozenset()
    own_suspensions: tuple[OwnSuspension, ...] = ()
    """For each experiment, the latest that a node has told of."""
    watermarks_us: tuple[int, int] = (0, 0)
    """The latest of the streams that measure: of apps, and of sources. It is 0 if there are none."""
    held: HeldTotals | None = None
    """If they were asked for. An owner of 0.7.0 gives none."""
    reporters: Reporters = Reporters()


def own_suspensions(answers: Iterable[ShardTotals]) -> dict[str, dict[str, OwnSuspension]]:
    """By experiment and cluster, the latest."""
    found: defaultdict[str, dict[str, OwnSuspension]] = defaultdict(dict)
    told = ((own, each.shard) for each in answers for own in each.own_suspensions)
    for own, shard in sorted(told, key=lambda pair: pair[0].from_us):
        found[own.experiment][cluster_of(shard)] = own
    return found


class Watching(msgspec.Struct, frozen=True):
    """What the watch tells each owner that it asks. To be asked is not enough to be watched."""

    unseen: frozenset[str] = frozenset()
    """The shards that its last look lacked."""
    failing: frozenset[str] = frozenset()
    """The experiments that it has long failed to judge."""
    unstored: dict[str, tuple[Suspension, ...]] = {}
    """By experiment, those that it has begun and could not store."""
    age_s: float = math.inf
    """For how long it has been looking."""
    unsettled_s: dict[int, int] = {}
    """By each age that it has yet to reach: for how long no watch has been so old."""
    ages_s: dict[str, float] | None = None
    unsettled_by_name: dict[str, dict[int, int]] = {}
    """Those two for each experiment that it watches. A watch of 0.7.0 names none, and has them all."""
    wants_all: bool = True
    """Shards, and not only those of its experiments."""
    wants_held: bool = False

    def age_s_of(self, experiment: str) -> float | None:
        """None if it is another's."""
        return self.age_s if self.ages_s is None else self.ages_s.get(experiment)

    def unsettled_s_of(self, experiment: str) -> dict[int, int]:
        return self.unsettled_s if self.ages_s is None else self.unsettled_by_name.get(experiment, {})


_WATCHING, _TOTALS = msgspec.msgpack.Decoder(Watching), msgspec.msgpack.Decoder(list[ShardTotals])
_WATCHINGS, _ALL_TOTALS = (
    msgspec.msgpack.Decoder(list[Watching]),
    msgspec.msgpack.Decoder(list[list[ShardTotals]]),
)


def not_in(
    record: ExperimentRecord, unstored: Mapping[str, tuple[Suspension, ...]]
) -> tuple[Suspension, ...]:
    """A write that timed out may have landed, and another server may have suspended since."""
    stored_us = max((one.from_us for one in record.suspensions), default=0)
    return tuple(one for one in unstored.get(record.name, ()) if one.from_us > stored_us)


class Deltas(NamedTuple):
    totals: dict[str, tuple[float, float]]
    """By metric, a count and a sum."""
    seconds: float
    stalled: tuple[bool, bool] = (False, False)
    """Of apps, and of sources: it has some, and none has reported on any more time."""
    reporters: Reporters = Reporters()


class Differences:
    def __init__(self) -> None:
        self._last: dict[str, ShardTotals] = {}
        self._kinds: defaultdict[str, set[tuple[str, ...]]] = defaultdict(set)

    def companions(self, cluster: str, metric: str) -> set[str]:
        """The metrics that the cluster has recorded together with that one."""
        return {name for kind in self._kinds[cluster] if metric in kind for name in kind}

    def opening(self, start_us: int) -> dict[str, Deltas]:
        """By cluster, the first moment of the experiments that began then."""
        found: defaultdict[str, RunningTotals] = defaultdict(dict)
        for shard, last in self._last.items():
            for name, total in last.openings.get(start_us, {}).items():
                add_total(found[cluster_of(shard)], name, *total)
        return {
            cluster: Deltas({name: (count, math.fsum(parts)) for name, (count, parts) in totals.items()}, 0)
            for cluster, totals in found.items()
        }

    def take(self, answers: Iterable[ShardTotals]) -> dict[str, Deltas]:
        """By cluster. A replayed ledger counts from a new zero, so its first answer is skipped."""
        totals: defaultdict[str, dict[str, tuple[float, float]]] = defaultdict(dict)
        worked_us: Counter[str] = Counter()
        stalled: dict[tuple[str, int], bool] = {}
        for new in answers:
            old = self._last.get(new.shard)
            if old and new.epoch < old.epoch:
                continue
            self._last[new.shard], cluster = new, cluster_of(new.shard)
            self._kinds[cluster] |= new.kinds
            if old and _continues(old, new):
                worked_us[cluster] += (new.worked_us - old.worked_us) // (
                    _SLOWER_WHEN_BEHIND if new.is_behind else 1
                )
                for kind, watermark_us in enumerate(new.watermarks_us):
                    if watermark_us and stalled.get((cluster, kind), True):
                        stalled[cluster, kind] = watermark_us <= old.watermarks_us[kind]
                for name, (count, parts) in new.totals.items():
                    old_count, old_parts = old.totals.get(name, (0, []))
                    others = totals[cluster].get(name, (0, 0))
                    grown = math.fsum([*parts, *(-part for part in old_parts)])
                    totals[cluster][name] = others[0] + count - old_count, others[1] + grown
        shards, reporters = Counter(map(cluster_of, self._last)), dict[str, Reporters]()
        for shard, last in self._last.items():
            cluster = cluster_of(shard)
            reporters[cluster] = last.reporters.beside(reporters.get(cluster, last.reporters))
        return {
            name: Deltas(
                totals[name],
                us / shards[name] / SECOND_US,
                (stalled.get((name, 0), False), stalled.get((name, 1), False)),
                reporters[name],
            )
            for name, us in worked_us.items()
        }


def _continues(old: ShardTotals, new: ShardTotals) -> bool:
    counts_on = all(new.totals.get(name, (0,))[0] >= count for name, (count, _) in old.totals.items())
    return counts_on and new.epoch == old.epoch and new.worked_us >= old.worked_us


class TotalsSource:
    def __init__(self, core: Core, transport: HttpsTransport) -> None:
        self._core = core
        self._transport = transport
        self._owners: dict[str, GatheredCalls[Watching, list[ShardTotals]]] = {}
        """Of this server, by URL."""
        self.silent: frozenset[str] = frozenset()
        """The other servers that did not answer its last look."""

    def routes(self) -> list[web.RouteDef]:
        async def answer(request: web.Request) -> web.Response:
            body = await request.read()
            watching = decode(_WATCHING, body, "question") if body else Watching()
            if (name := request.query.get("of")) is None:
                return web.Response(body=msgspec.msgpack.encode(await self._of_server(watching)))
            if (server := self._core.membership.assignment.servers.get(name)) is None:
                raise UnavailableError(f"{name} is not known here")
            return web.Response(body=msgspec.msgpack.encode(await self._ask(server, watching, _TIMEOUT_S)))

        async def answer_again(question: bytes) -> bytes:
            return msgspec.msgpack.encode(await self._of_server(decode(_WATCHING, question, "question")))

        async def stand(request: web.Request) -> web.Response:
            return take_over(request, answer_again) or web.Response(status=HTTPStatus.UPGRADE_REQUIRED)

        return [web.post(f"{ROOT}/{_PATH}", answer), web.get(f"{ROOT}/{_PATH}", stand)]

    async def of_install(self, watching: Watching) -> list[ShardTotals]:
        """Without those of any process that does not answer, even through another server."""
        answers = await self._of_servers(watching, silent := set[str]())
        self.silent = frozenset(silent)
        return answers

    async def _of_servers(self, watching: Watching, silent: set[str]) -> list[ShardTotals]:
        """The other servers that do not answer are added to `silent`."""
        membership = self._core.membership
        servers = [member for member in membership.live() if not member.worker_of]
        silent |= {server.name for server in servers} - {membership.identity.server}

        async def of_server(server: Member) -> list[ShardTotals]:
            others = [each for each in servers if each.name not in (server.name, membership.identity.server)]
            if (
                server.name in self._core.health.contact.slow
            ):  # The way is open, so relays would only add load.
                others = []
            asks = [partial(self._ask, server, watching, _TIMEOUT_S)]
            asks += [partial(self._ask, other, watching, _TIMEOUT_S, of=server.name) for other in others[:2]]
            _, answer = await first_answer(asks, _RELAY_AFTER_S, _TIMEOUT_S + _RELAY_AFTER_S)
            silent.discard(server.name)
            return answer

        return await _of_all({server.name: of_server(server) for server in servers})

    async def held_totals(self) -> dict[str, HeldTotals]:
        """By shard. The question names no experiment, so no owner takes it for a look.

        A watch moves when a server dies, so some owners are still replaying. They are given time: each moved
        experiment would otherwise read those shards' raw tails, from the servers that are catching up.
        """
        membership, time = self._core.membership, asyncio.get_running_loop().time
        told, until_s = dict[str, ShardTotals](), time() + _HELD_WITHIN_S
        while True:
            answers = await self._of_servers(Watching(age_s=0, ages_s={}, wants_held=True), set())
            told |= {each.shard: each for each in sorted(answers, key=attrgetter("epoch"))}
            live = {member.name for member in membership.live()}
            owned = {shard for shard, owner in membership.assignment.owners.items() if owner in live}
            if owned <= told.keys() or time() >= until_s:
                return {shard: each.held for shard, each in told.items() if each.held}
            await asyncio.sleep(_ASK_AGAIN_S)

    async def seen_before(self, experiment: str) -> bytes:
        """From the time keeper's reader: see `HarmWatch.routes`."""
        membership = self._core.membership
        if (peer := membership.peer(membership.assignment.time_keeper)) is None:
            raise UnavailableError("no server keeps time")
        async with asyncio.timeout(_SEEN_TIMEOUT_S):
            return await self._transport.call(peer, "POST", SEEN_PATH, experiment.encode())

    async def _of_server(self, watching: Watching) -> list[ShardTotals]:
        membership = self._core.membership
        workers = [member for member in membership.live() if member.worker_of == membership.name]
        if not (membership.assignment.overflows or watching.failing or watching.unstored):
            owning = set(membership.assignment.owners.values())  # A spare has nothing to show or to learn.
            workers = [worker for worker in workers if worker.name in owning]
        return await _of_all({worker.name: self._ask_owner(worker, watching) for worker in workers})

    async def _ask_owner(self, owner: Member, watching: Watching) -> list[ShardTotals]:
        async def call(questions: list[Watching]) -> list[list[ShardTotals]]:
            peer, body = Peer(owner.name, owner.api_url, True), msgspec.msgpack.encode(questions)
            async with _within(_WORKER_CALL_LASTS_S, owner):
                return _ALL_TOTALS.decode(await self._transport.ask(peer, _OWNER_PATH, body))

        if owner.api_url not in self._owners:
            urls = {member.api_url for member in self._core.membership.live()}
            self._owners = {url: calls for url, calls in self._owners.items() if url in urls}
            self._owners[owner.api_url] = GatheredCalls(call)
        async with _within(_WORKER_TIMEOUT_S, owner):
            return await self._owners[owner.api_url].ask(watching)

    async def _ask(
        self, member: Member, watching: Watching, timeout_s: float, **query: str
    ) -> list[ShardTotals]:
        peer, body = Peer(member.name, member.api_url, True), msgspec.msgpack.encode(watching)
        async with _within(timeout_s, member):
            if query:
                return _TOTALS.decode(await self._transport.call(peer, "POST", _PATH, body, **query))
            return _TOTALS.decode(await self._transport.ask(peer, _PATH, body))


def owner_routes(totals: Callable[[Watching], list[ShardTotals]]) -> list[web.RouteDef]:
    async def answer(questions: bytes) -> bytes:
        return msgspec.msgpack.encode(list(map(totals, decode(_WATCHINGS, questions, "questions"))))

    async def stand(request: web.Request) -> web.Response:
        return take_over(request, answer) or web.Response(status=HTTPStatus.UPGRADE_REQUIRED)

    return [web.get(f"{ROOT}/{_OWNER_PATH}", stand)]


@contextlib.asynccontextmanager
async def _within(timeout_s: float, member: Member) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise UnavailableError(f"{member.name} did not answer within {timeout_s:g} s") from None


async def _of_all(asks: Mapping[str, Awaitable[list[ShardTotals]]]) -> list[ShardTotals]:
    async def of_one(name: str) -> list[ShardTotals]:
        try:
            return await asks[name]
        except UnavailableError as error:
            log.warning("cannot watch the clusters of %s for harm: %s", name, error)
            return []

    return list(chain(*await asyncio.gather(*map(of_one, asks))))
