"""Production servers on simulated machines, with traps all through a commit, seal, split and takeover."""

import asyncio
import contextvars
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from random import Random
from typing import Any, TypeVar, cast

import msgspec

from switchback.api.credentials import token_hash
from switchback.errors import WentBackError
from switchback.ledger.seal import Seal
from switchback.ledger.shards import shard_for
from switchback.log.chain import HEADS, Chapter, Reports, SealParts
from switchback.log.loss_check import LossCheck
from switchback.log.parts import parts_in
from switchback.metadata.transaction import Transaction
from switchback.segments.layout import region_of
from switchback.segments.pack import home_of
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.replicated.transport import Replica
from switchback.segments.store import FIRST_GROUP, PackGroup, Peer, Ref, SegmentKind, SegmentStore
from switchback.server.core import OwnerCore, ServerCore
from switchback.server.fleet_time.keeper import Reading
from switchback.server.ingest.feeds import Line
from switchback.server.ingest.owned_shard import OwnedShard, Stage
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.membership import Membership
from switchback.server.placement.workers import Slot, owner_name
from verification.simulation.clocks import SimulatedClock, true_us
from verification.simulation.disk import SimulatedDisk
from verification.simulation.evidence import Client, Evidence
from verification.simulation.loop import Process
from verification.simulation.meta import MetaClient, Metadata
from verification.simulation.network import Network
from verification.simulation.workers import SERVER_TOKEN, SimulatedDoor, SimulatedWorker

T = TypeVar("T")

TOKEN = "node-token"
_WRITE_STEPS = ("drafted", "one_sync", "stored", "sent", "applied", "answered", "answering")
STEPS = (
    *(
        f"{kind}.{step}"
        for kind in ("commit", "seal", "checkpoint", "split", "part")
        for step in _WRITE_STEPS
    ),
    *(
        f"{kind}.{step}"
        for kind in ("claim", "catalog", "assignment")
        for step in ("sent", "applied", "answered")
    ),
    "claim.replaying",
)
SERVER_DRIFT_PPM = 40


class Install:
    owners = 1
    """Of each server."""

    def __init__(
        self, servers: int, random: Random, network: Network, evidence: Evidence, zones: Sequence[str] = ""
    ) -> None:
        """`zones` has one for each server. With zones, the servers also check their logs for losses."""
        self.zones = zones
        self.random = random
        self.network = network
        self.evidence = evidence
        self.metadata = Metadata()
        self.copies_needed = min(2, servers)
        self.traps: dict[str, Callable[[Machine], None]] = {}
        """By step: what befalls the first server to reach it."""
        self.oversized: list[int] = []
        """The sizes of what had to be stored in parts."""
        self.damages = 0
        self.puts: dict[object, tuple[Process, int]] = {}
        """In progress, each with the count of damages when it began."""
        self.stored: dict[Ref, int] = {}
        """The same count, for those that have returned."""
        self.machines = {
            f"s{n}": Machine(self, f"s{n}", zones[n - 1] if zones else "") for n in range(1, servers + 1)
        }
        self.addresses = [machine.address for machine in self.machines.values()]
        self.regions = {machine.address: region_of(machine.zone) for machine in self.machines.values()}

    def copies(self, ref: Ref) -> int:
        return sum(machine.disk.holds(ref) for machine in self.machines.values())

    def zones_with(self, ref: Ref) -> int:
        return len({machine.zone for machine in self.machines.values() if machine.disk.holds(ref)})

    def spread_of(self, ref: Ref) -> int:
        """Over how many regions its copies are. Or how many zones, if it has a home, or there are none."""
        regions = {region_of(machine.zone) for machine in self.machines.values() if machine.disk.holds(ref)}
        return len(regions) if any(regions) and not home_of(ref.pack) else self.zones_with(ref)

    def assigner(self) -> "Machine | None":
        entry = self.metadata.entries.get(ASSIGNMENT)
        return self.machines[decode_assignment(entry.value).assigner] if entry else None

    def shards_of(self, cluster: str) -> list[str]:
        return [cluster, *(key.removeprefix(HEADS) for key in self.metadata.read(f"{HEADS}{cluster}/"))]

    def shard_of(self, client: Client) -> str:
        return shard_for(client.cluster, self.shards_of(client.cluster), client.stream, "app")

    def owner(self, name: str) -> "Machine | None":
        for machine in self.machines.values():
            shard = machine.server.shards.get(name)
            if shard and shard.held and machine.server.process.running:
                return machine
        return None


class Machine:
    def __init__(self, install: Install, name: str, zone: str) -> None:
        random = install.random
        self.install = install
        self.name, self.zone = name, zone
        self.address = f"{name}:7400"
        self.disk = SimulatedDisk(random)
        self.clock = SimulatedClock(
            random.randint(-5000, 5000),
            random.randint(-SERVER_DRIFT_PPM, SERVER_DRIFT_PPM),
            random.randrange(1 << 40),
        )
        self.server = Server(self)

    def start(self) -> None:
        if self.server.process.dead:
            self.server = Server(self)


class Server:
    """One start of a server, wired as `server.app` does it. It stands between its owners and their stores."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._install = install = machine.install
        self._kinds: list[str] = []
        """What the commit in progress is."""
        self._answering = False
        name, clock, needed = machine.name, machine.clock, install.copies_needed
        self.process = Process(name)
        self.meta = MetaClient(install.metadata, install.network, self.process, self._transacting)
        identity = Member(
            name=name, api_url=name, ingest_address=machine.address, pid=0, data_dir="", zone=machine.zone
        )
        membership = Membership(identity)
        random = Random(install.random.getrandbits(64))
        self.store = DiskSegments(name, machine.disk, membership.peers, needed, self, random)
        self.hears_time = True
        self.workers: dict[Slot, SimulatedWorker] = {}
        self.owners: dict[Slot, OwnerCore] = {}
        slots = [Slot("door", 1), *(Slot("owner", n + 1) for n in range(install.owners))]
        tokens = {"node": token_hash(TOKEN)}
        self.core = ServerCore(
            membership,
            self.meta,
            self.store,
            clock,
            needed,
            tokens,
            self._ask_time,
            slots,
            self._start_worker,
        )
        self.core.attach_disks(self.store)
        machine.disk.on_sync = self._synced
        self._tasks = [self.process.spawn(self._run_core()), self.process.spawn(self.store.run())]
        if install.zones:
            check = LossCheck(
                self.meta, self.store, membership.peers, lambda: self.core.catalog.restoration.is_restored
            )
            self._tasks.append(self.process.spawn(check.run()))
        for task in self._tasks:
            self.process.watch(task)

    async def _run_core(self) -> None:
        """Its launcher starts it again if it ends."""
        try:
            await self.core.run()
        except* WentBackError:
            asyncio.get_running_loop().call_later(1, self._machine.start, context=contextvars.Context())
            self.process.kill()

    @property
    def shards(self) -> dict[str, OwnedShard]:
        """Of its owners that run."""
        owners = (core for slot, core in self.owners.items() if self.workers[slot].process.running)
        return {name: shard for core in owners for name, shard in core.shards.items()}

    def terminate(self) -> asyncio.Task[None]:
        """As on SIGTERM."""

        async def leave() -> None:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks)
            await self.core.leave()
            await self.store.close()
            self.process.kill()

        return self.process.spawn(leave())

    async def _start_worker(self, slot: Slot) -> SimulatedWorker:
        install, machine = self._install, self._machine
        process = Process(machine.name, self.process)
        if slot.role == "door":
            process.after_write = self._after_write
            door = SimulatedDoor(
                process, machine.address, install.network, machine.clock, install.copies_needed
            )
            self.workers[slot] = door
        else:
            core = self.owners[slot] = process.run(partial(self._owner, process, slot.number))
            self.workers[slot] = SimulatedWorker(process, core.work)
        return self.workers[slot]

    def _owner(self, process: Process, number: int) -> OwnerCore:
        install, home = self._install, self._machine.name
        name, address = owner_name(home, number), f"{home}:{7404 + number}"
        membership = Membership(
            Member(name=name, api_url=name, ingest_address=address, pid=0, data_dir="", worker_of=home)
        )
        meta = MetaClient(install.metadata, install.network, process, self._transacting)
        random = Random(install.random.getrandbits(64))
        segments = _Trapped(self, RemoteSegments(home, membership.peers, install.copies_needed, self, random))
        core = OwnerCore(membership, meta, segments, self._machine.clock, install.copies_needed, SERVER_TOKEN)
        install.network.listeners[address] = process, core.feeds.protocol
        route = core.feeds.route

        def route_and_note(line: Line) -> None:
            """Only a Hello that a shard has taken announces a birth. One that waits for a shard may never
            be."""
            route(line)
            sender = line.sender
            if isinstance(line.host, OwnedShard) and (
                client := install.evidence.clients.get(sender.hello.stream)
            ):
                now = core.time.now()
                born_us = sender.born_us + (true_us() - now.low_us if now else 0)
                client.announced_us = max(client.announced_us, born_us)

        core.feeds.route = core.owned.route = route_and_note  # type: ignore[method-assign]
        return core

    def to(self, peer: Peer) -> Replica:
        return cast(Replica, _Remote(partial(self._call, peer)))

    async def _ask_time(self, peer: Peer) -> Reading:
        async def read(server: Server) -> Reading:
            return server.core.time.reading()

        if not self.hears_time:
            await asyncio.Event().wait()
        return await self._call(peer, read)

    async def _call(self, peer: Peer, work: Callable[["Server"], Coroutine[Any, Any, T]]) -> T:
        other = self._install.machines[peer.name].server
        return await self._install.network.call(self.process, other.process, partial(work, other))

    async def put(
        self,
        kind: SegmentKind,
        segments: Sequence[bytes],
        group: PackGroup = FIRST_GROUP,
        *,
        store: SegmentStore | None = None,
    ) -> list[Ref]:
        install, key = self._install, object()
        install.oversized += (sum(ref.size for ref in parts) for s in segments if (parts := parts_in(s)))
        if kind == "raw":
            self._kinds = ["commit"]
            if install.traps:
                self._kinds += dict.fromkeys(filter(None, map(_kind_of, segments)))
        elif install.traps and any(map(_has_seal, segments)):
            self._kinds.append("seal")
        self._reach("drafted", self._kinds)
        install.puts[key] = self.process, install.damages
        try:
            refs = await (store or self.store).put(kind, segments, group)
        finally:
            _, damages = install.puts.pop(key)
        for ref in refs:
            install.stored[ref] = damages
            install.evidence.syncs[ref] = install.copies(ref) + install.damages - damages
            if install.zones:
                install.evidence.zone_syncs[ref] = install.spread_of(ref) + install.damages - damages
        return refs

    async def get(self, ref: Ref, *, store: SegmentStore | None = None) -> bytes:
        segment = await (store or self.store).get(ref)
        if any(shard.stage is Stage.REPLAYING for shard in self.shards.values()):
            self._reach("replaying", ["claim"])
        return segment

    def _synced(self) -> None:
        if any(process is self.process for process, _ in self._install.puts.values()):
            self._reach("one_sync", self._kinds)

    def _transacting(self, step: str, it: Transaction) -> None:
        if step == "asked" and not self.process.dead:
            self._install.evidence.see_fleet_time(self.core.time.now())
        if not (self._install.traps and it.put):
            return
        if "catalog" in it.put:
            self._reach(step, ["catalog"])
        elif ASSIGNMENT in it.put:
            self._reach(step, ["assignment"])
        elif "catalog" in it.expect:
            self._reach("stored" if step == "asked" else step, self._kinds)
            self._answering = step == "answered"
        elif next(iter(it.put)).startswith(HEADS):
            self._reach(step, ["claim"])

    def _after_write(self) -> None:
        if self._answering:
            self._answering = False
            self._reach("answering", self._kinds)

    def _reach(self, step: str, kinds: list[str]) -> None:
        for kind in kinds:
            if self.process.running and (spring := self._install.traps.pop(f"{kind}.{step}", None)):
                spring(self._machine)


class _Trapped:
    """An owner's segments, by way of its server's traps."""

    def __init__(self, server: Server, store: SegmentStore) -> None:
        self._server = server
        self._store = store

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        return await self._server.put(kind, segments, group, store=self._store)

    async def get(self, ref: Ref) -> bytes:
        return await self._server.get(ref, store=self._store)


class _Remote:
    def __init__(self, call: Callable[[Callable[[Server], Any]], Any]) -> None:
        self._call = call

    def __getattr__(self, method: str) -> Callable[..., Any]:
        return lambda *arguments: self._call(lambda server: getattr(server.store.local, method)(*arguments))


def _kind_of(segment: bytes) -> str | None:
    with suppress(msgspec.DecodeError):
        return "checkpoint" if msgspec.msgpack.decode(segment, type=Chapter).segments else "split"
    with suppress(msgspec.DecodeError):
        return "part" if msgspec.msgpack.decode(segment, type=SealParts).parts else None
    return None


def _has_seal(segment: bytes) -> bool:
    try:
        reports = msgspec.msgpack.decode(segment, type=Reports).reports
    except msgspec.DecodeError:  # Also a part of something oversized, or the list of its parts.
        return False
    return any(isinstance(report, Seal) for report in reports)
