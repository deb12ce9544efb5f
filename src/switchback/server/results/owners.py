"""What only a shard's owner knows: its roster, and whom its unsealed blocks wait for. None of it is a metric.

`LocalShards` answers for this process. `Owners` answers for the install, by asking the server that knows,
which asks its worker if need be.
"""

import asyncio
import contextlib
import os
import secrets
import shutil
import ssl
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import groupby
from operator import attrgetter
from typing import TypeVar

import msgspec
import psutil

from switchback.api.blocks import Marked, MarkRequest, Node, WaitingBlock
from switchback.api.checks import CheckRequest, ClusterCheck
from switchback.api.status import WAITS_FOR_QUORUM, ServerStatus, Storage
from switchback.clock import boot_id
from switchback.errors import NotFoundError, UnavailableError
from switchback.http_client import NotSentError
from switchback.http_client.pooled import HttpClient
from switchback.ledger.shards import END, cluster_of, shard_name
from switchback.ledger.targets import CacheTrouble
from switchback.schedule.forecast import Traffic
from switchback.schedule.turnover import CacheTurnover
from switchback.segments.replicated.disks import DiskHealth
from switchback.segments.replicated.https import ROOT
from switchback.segments.replicated.local import reserve_bytes
from switchback.server.catalog.credentials import Denial
from switchback.server.core import Core
from switchback.server.halting.halt_status import HaltStatus, halt_status_of, is_leased
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.traffic import traffic_of
from switchback.server.ingest.views import ShardView
from switchback.server.placement.heartbeat import Member
from switchback.server.results.blindness import WatchHealth, watch_healths_of
from switchback.server.results.by_cluster import (
    NAMED_STREAMS,
    RosterSummary,
    ShardMarks,
    ask_every_shard,
    liveliest,
    one_marked,
    one_view,
)
from switchback.server.results.cluster_check import check_shard, one_check, turnovers_of
from switchback.server.results.outliving import outliving
from switchback.wire.vouch import CacheQuestion

T = TypeVar("T")

ASK_TIMEOUT_S = 1.5
WORKER_TIMEOUT_S = 1.0
MARK_TIMEOUT_S = 8
QUICK_PATIENCE_S = 0.75
"""For what `results` shows beside the verdict. What has not come by then is said to be lacking."""
_SHARED_FOR_S = 1.0
_STRETCH_STREAMS = 2000
"""Reported on between two turns of the event loop. A busy owner's turns are long, so it takes few."""


class SelfReport(msgspec.Struct, frozen=True):
    server: ServerStatus
    waiting: list[WaitingBlock] = []
    rosters: list[RosterSummary] = []
    caches: list[CacheTrouble] = []
    faults: list[str] = []
    """Of shards, as sentences."""
    traffic: list[Traffic] = []
    device: str = ""
    """The same for servers that share a disk."""
    room_bytes: int = 0
    """For raw measurements."""
    next_shards: list[str] = []
    """For each of its shards that is not a cluster's last, the one whose range comes next."""
    watch_healths: list[WatchHealth] = msgspec.field(default=[], name="sights")
    halt_statuses: list[HaltStatus] = msgspec.field(default=[], name="reaches")
    denials: list[Denial] = []
    turnovers: list[CacheTurnover] = []


def served_clusters(reports: Sequence[SelfReport]) -> set[str]:
    """Those whose every shard is in the reports."""
    served = {shard for report in reports for shard in report.server.shards}
    lacking = {shard for report in reports for shard in report.next_shards} - served
    return (served & set(map(cluster_of, served))) - set(map(cluster_of, lacking))


class LocalShards:
    def __init__(self, core: Core, identity: Member, health: Callable[[], DiskHealth] | None = None) -> None:
        self._core = core
        self.identity = identity
        self._health = health

    def view(self, name: str) -> ShardView:
        return self._shard(name).view()

    async def mark(self, name: str, request: MarkRequest, by: str) -> ShardMarks:
        return await mark_in(self._shard(name), request, by)

    async def check(self, name: str, request: CheckRequest) -> ClusterCheck:
        question = CacheQuestion(
            secrets.token_hex(8),
            request.control,
            request.treatment,
            request.rules,
            request.candidates,
            may_evict=request.may_evict,
        )
        return await check_shard(self._shard(name), question)

    async def report(self, explained: str = "") -> SelfReport:
        """`explained` names a stop, for which it says why each stream owes no receipt."""
        shards, waiting, streams, load = [], list[WaitingBlock](), 0, 0.0
        traffic, watch_healths, halt_statuses = list[Traffic](), list[WatchHealth](), list[HaltStatus]()
        rosters, caches, next_shards = list[RosterSummary](), list[CacheTrouble](), list[str]()
        turnovers, stretch, now = list[CacheTurnover](), 0, self._core.time.now()
        catalog = self._core.catalog
        halts = [each for each in catalog.records.values() if now and is_leased(each, now.low_us)]
        pauses = [
            (record, pause)
            for name, record in catalog.records.items()
            for pause in (*record.open_pauses, *catalog.unstored_pauses(name))
            if not record.loss and is_leased(record, now.low_us if now else 0, pause)
        ]
        for name, shard in sorted(self._core.shards.items()):
            with contextlib.suppress(UnavailableError):
                view = shard.view()
                shards.append(name)
                next_shards += [] if view.end == END else [shard_name(view.cluster, view.end)]
                waiting += _first_waiting(view)
                rosters += [_roster_summary(view)] if view.streams else []
                caches += shard.cache_troubles()
                turnovers += turnovers_of(shard.state)
                watch_healths += watch_healths_of(shard)
                halt_statuses.append(halt_status_of(shard, halts, pauses, explained))
                traffic.append(
                    traffic_of(view.cluster, [each.meter for each in shard.senders.by_stream.values()])
                )
                streams += sum(stream.connected for stream in view.streams)
                load += shard.load_bytes_per_s
                stretch += len(view.streams) * (1 + len(halt_statuses[-1].unheard))
            if stretch > _STRETCH_STREAMS:
                stretch = 0
                await asyncio.sleep(0)
        folder, pids = self.identity.data_dir, [self.identity.pid]
        if not self.identity.worker_of:
            folder, pids = await asyncio.to_thread(_footprint, folder)
        now, waits = self._core.time.now(), self._core.health.contact.heartbeat_us is None
        server = ServerStatus(
            name=self.identity.name,
            up=not waits,
            waits_for_quorum=waits,
            dir=folder,
            pids=pids,
            api=self.identity.api_url,
            zone=self.identity.zone,
            problem=WAITS_FOR_QUORUM if waits else self._core.problem,
            shards=shards,
            load_bytes_per_s=int(load),
            streams=streams,
            time_error_us=now and (now.high_us - now.low_us + 1) // 2,
            storage=msgspec.convert(self._health(), Storage, from_attributes=True) if self._health else None,
        )
        device, room_bytes = "", 0
        if server.storage and not server.storage.bucket:
            device, total_bytes = await asyncio.to_thread(_disk_of, self.identity.data_dir)
            room_bytes = max(0, server.storage.free_bytes - reserve_bytes(total_bytes))
        faults = self._core.faults()
        report = SelfReport(
            server, waiting, rosters, caches, faults, traffic, device, room_bytes, next_shards
        )
        denials = self._core.denials()
        return msgspec.structs.replace(
            report,
            watch_healths=watch_healths,
            halt_statuses=halt_statuses,
            denials=denials,
            turnovers=turnovers,
        )

    def _shard(self, name: str) -> OwnedShard:
        if name not in self._core.shards:
            raise UnavailableError(f"The shard of {name} is changing owners.")
        return self._core.shards[name]


class Owners:
    def __init__(self, core: Core, here: LocalShards, tls: ssl.SSLContext, server_token: str) -> None:
        self._core = core
        self._here = here
        self._http = HttpClient(tls, server_token)
        """Of its own, so that no call queues behind replication. It keeps its connections, since a handshake
        takes a busy owner several of its long turns."""
        self._shared: tuple[float, asyncio.Future[SelfReport]] | None = None
        """When it was begun, and the report."""

    async def close(self) -> None:
        await self._http.close()

    async def view(self, cluster: str) -> ShardView:
        return one_view(await ask_every_shard(cluster, self._shards_of(cluster), self.view_shard))

    async def mark(self, cluster: str, request: MarkRequest, by: str) -> Marked:
        ask = partial(self.mark_in_shard, request=request, by=by)
        return one_marked(request, await ask_every_shard(cluster, self._shards_of(cluster), ask))

    async def view_shard(self, shard: str, *, own: bool = False) -> ShardView:
        """With `own`, ask no other server: one has already been asked."""
        if (owner := self._other_owner(shard, own)) is None:
            return self._here.view(shard)
        return await self._call(owner, f"shards/{shard}", ShardView)

    async def mark_in_shard(
        self, shard: str, request: MarkRequest, by: str, *, own: bool = False
    ) -> ShardMarks:
        if (owner := self._other_owner(shard, own)) is not None:
            return await self._call(
                owner, f"shards/{shard}/marks", ShardMarks, request, MARK_TIMEOUT_S, by=by
            )
        try:
            async with asyncio.timeout(MARK_TIMEOUT_S):
                return await self._here.mark(shard, request, by)
        except TimeoutError:
            raise UnavailableError("The mark is not committed yet. It may still be.") from None

    async def check(self, cluster: str, request: CheckRequest) -> ClusterCheck:
        checks = (self.check_shard(shard, request) for shard in self._shards_of(cluster))
        return one_check(await asyncio.gather(*checks))

    async def check_shard(self, shard: str, request: CheckRequest, *, own: bool = False) -> ClusterCheck:
        if (owner := self._other_owner(shard, own)) is None:
            return await self._here.check(shard, request)
        return await self._call(owner, f"shards/{shard}/check", ClusterCheck, request, MARK_TIMEOUT_S)

    async def own_report(self, quick: bool = False, explained: str = "") -> SelfReport:
        """Those who want a `quick` one share it, so that no number of reads can keep the owners reporting."""
        if not quick:
            return await self._new_report(explained)
        now_s = asyncio.get_running_loop().time()
        if self._shared is None or now_s - self._shared[0] > _SHARED_FOR_S:
            self._shared = now_s, outliving(self._new_report())
        return await asyncio.shield(self._shared[1])

    async def _new_report(self, explained: str = "") -> SelfReport:
        """A worker that does not answer is left out, so its shards show as having no owner."""

        async def ask(worker: Member) -> SelfReport | None:
            with contextlib.suppress(UnavailableError):
                return await self._call(
                    worker, "status", SelfReport, timeout_s=WORKER_TIMEOUT_S, explained=explained
                )
            return None

        workers = [b for b in self._core.membership.live() if b.worker_of == self._here.identity.name]
        own, answers = await asyncio.gather(self._here.report(explained), asyncio.gather(*map(ask, workers)))
        parts = [own, *filter(None, answers)]
        server = msgspec.structs.replace(
            own.server,
            shards=sorted({shard for part in parts for shard in part.server.shards}),
            load_bytes_per_s=sum(part.server.load_bytes_per_s for part in parts),
            streams=sum(part.server.streams for part in parts),
        )
        return SelfReport(
            server,
            [block for part in parts for block in part.waiting],
            [roster for part in parts for roster in part.rosters],
            [cache for part in parts for cache in part.caches],
            [fault for part in parts for fault in part.faults],
            [shard for part in parts for shard in part.traffic],
            own.device,
            own.room_bytes,
            [shard for part in parts for shard in part.next_shards],
            watch_healths=[watch_health for part in parts for watch_health in part.watch_healths],
            halt_statuses=[halt_status for part in parts for halt_status in part.halt_statuses],
            denials=[denial for part in parts for denial in part.denials],
            turnovers=[each for part in parts for each in part.turnovers],
        )

    async def reports(self, quick: bool = False, explained: str = "") -> list[SelfReport]:
        """From every server. One that does not answer gets a report that says so."""

        async def ask(member: Member) -> SelfReport:
            try:
                async with asyncio.timeout(QUICK_PATIENCE_S if quick else None):
                    if member.name == self._here.identity.name:
                        return await self.own_report(quick, explained)
                    return await self._call(
                        member, "status", SelfReport, quick="yes" if quick else "", explained=explained
                    )
            except (UnavailableError, TimeoutError) as error:
                beats = self._core.healthy and member.name in (
                    each.name for each in self._core.membership.live()
                )
                return SelfReport(
                    ServerStatus(
                        name=member.name,
                        up=False,
                        dir=member.data_dir,
                        pids=[],
                        api=member.api_url,
                        zone=member.zone,
                        problem="it gives no answer",
                        busy=beats and not isinstance(error, NotSentError),
                    )
                )

        members = dict(self._core.membership.servers)
        if not self._here.identity.worker_of:
            members[self._here.identity.name] = self._here.identity
        return await asyncio.gather(*(ask(members[name]) for name in sorted(members)))

    def _shards_of(self, cluster: str) -> list[str]:
        return self._core.membership.assignment.shards_of(cluster)

    def _other_owner(self, shard: str, own: bool) -> Member | None:
        """Whom to ask. None if it is this process."""
        shards, name = self._core.shards, self._here.identity.name
        owner = None if shard in shards else self._core.membership.assignment.assigned_owner(shard)
        if owner and owner.worker_of == name:
            return owner
        if own or shard in shards or (owner and owner.name == name):
            return None
        if owner and (server := self._core.membership.servers.get(owner.server)):
            return server
        if (cluster := cluster_of(shard)) in self._core.catalog.clusters():
            raise UnavailableError(f"The shard of {shard} is changing owners.")
        raise NotFoundError(f"No experiment covers a cluster named {cluster[:160]!r}, and it has no nodes.")

    async def _call(
        self,
        server: Member,
        path: str,
        shape: type[T],
        body: object = None,
        timeout_s: float = ASK_TIMEOUT_S,
        **query: str,
    ) -> T:
        url = f"{server.api_url}{ROOT}/{path}"
        encoded = None if body is None else msgspec.json.encode(body)
        try:
            answer = await self._http.call(server.name, url, encoded, query=query, timeout_s=timeout_s)
            return msgspec.json.decode(answer, type=shape)
        except msgspec.DecodeError as error:
            raise UnavailableError(f"{server.name} sent a malformed answer: {error}") from error


def _disk_of(data_dir: str) -> tuple[str, int]:
    """A name for the disk that holds the segments, and its size."""
    try:
        folder = os.path.join(data_dir, "segments")
        return f"{boot_id() or data_dir} {os.stat(folder).st_dev}", shutil.disk_usage(folder).total
    except OSError:  # Its health shows that.
        return data_dir, 0


def _footprint(data_dir: str) -> tuple[str, list[int]]:
    """This server's folder and processes. Under a launcher they are the launcher's, which take in etcd."""
    root = psutil.Process()
    with contextlib.suppress(psutil.Error):
        match (parent := root.parent()) and parent.cmdline():
            case [_, "-m", "switchback.deploy", _, str(folder), *_] if parent:
                root, data_dir = parent, folder
    return data_dir, sorted(process.pid for process in (root, *root.children(recursive=True)))


async def mark_in(shard: OwnedShard, request: MarkRequest, by: str) -> ShardMarks:
    """Only a commit shows who is on the roster, since this process may have lost the shard unawares."""
    before, marked = nodes_of(shard.view()), set[str]()

    async def mark(stream: str) -> None:
        with contextlib.suppress(NotFoundError):
            await shard.mark(stream, request.gone, by)
            marked.add(stream)

    await asyncio.gather(*map(mark, dict.fromkeys([*request.streams, *request.ended])))
    after = shard.view()
    nodes = {node.stream: node for node in (*nodes_of(after), *before) if node.stream in marked}
    return ShardMarks(list(nodes.values()), after.end, [name for name in request.ended if name in marked])


def nodes_of(view: ShardView) -> list[Node]:
    return sorted(view.streams, key=attrgetter("node", "stream"))


def awaited(view: ShardView, streams: list[str]) -> list[Node]:
    """The longest silent come first."""
    wanted = set(streams)
    nodes = [node for node in nodes_of(view) if node.stream in wanted] if wanted else []
    return sorted(nodes, key=lambda node: -node.silent_us)


def _roster_summary(view: ShardView) -> RosterSummary:
    nodes = view.streams
    away = sorted((node for node in nodes if not node.connected), key=lambda node: -node.silent_us)
    slowest, longest_away = min(nodes, key=attrgetter("watermark_us")), away[:NAMED_STREAMS]
    return RosterSummary(view.cluster, len(view.streams), len(away), longest_away, slowest, liveliest(nodes))


def _first_waiting(view: ShardView) -> Iterator[WaitingBlock]:
    waiting = sorted(view.waiting, key=attrgetter("experiment", "block"))
    for experiment, (first, *later) in groupby(waiting, attrgetter("experiment")):
        nodes = awaited(view, first.streams)
        lags_us = [node.lag_us for node in nodes] or [max((node.lag_us for node in view.streams), default=0)]
        yield WaitingBlock(
            experiment,
            view.cluster,
            first.block,
            first.end_us,
            len(later),
            len(first.streams),
            nodes[:NAMED_STREAMS],
            lag_us=min(lags_us),
        )
