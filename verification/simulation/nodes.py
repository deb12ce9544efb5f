"""Production streams with an application on top, which writes down all that it does and is told."""

import asyncio
import copy
import errno
from random import Random
from typing import Any

from switchback.clock import SECOND_US, TimeBounds
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import Call
from switchback.node.request import Request, RequestSource
from switchback.node.spool.adoption import Orphan
from switchback.node.spool.folder import MemoryFolder
from switchback.node.spool.page import Table
from switchback.node.spool.proof import Proof
from switchback.node.spool.records import Origin, SpooledBatch
from switchback.node.spool.spool import DEFAULT_SPOOL_BYTES, Spool
from switchback.node.stream import Stream
from switchback.wire.batch import decode_batch
from switchback.wire.frames import FROM_NODE, FROM_SERVER, FrameReader, encode_frame
from switchback.wire.limits import MAX_GRANT_BYTES
from switchback.wire.messages import Ack, Grant, Hello, Send
from verification.simulation.clocks import SimulatedClock, true_us
from verification.simulation.evidence import Client, Evidence, Served
from verification.simulation.loop import Process
from verification.simulation.network import Socket
from verification.simulation.servers import TOKEN, Install

EXPERIMENTS = ("alpha", "beta", "gamma")
NODE_DRIFT_PPM = 200
"""With a server's drift and the keeper's steering, this is just within `clock.DRIFT_PPM`."""


class Recorder:
    """A connection that records what passes. It can also repeat old batches and grants."""

    def __init__(self, socket: Socket, node: "Node") -> None:
        self._socket = socket
        self._node = node
        self._client = node.client
        self._network = node.install.network
        self._written = FrameReader(FROM_NODE)
        self._read = FrameReader(FROM_SERVER, MAX_GRANT_BYTES)
        self._said: list[Hello | Send] = []
        self.hears_grants = True
        self._unanswered: list[int] = []

    def write(self, data: bytes) -> None:
        client, frames = self._client, []
        for message in self._written.feed(data):
            frames.append(encode_frame(message))
            if isinstance(message, Hello):
                self._node.conversation = self._said = [message]
                self._unanswered = [seq for seq in client.sent if seq in self._node.spool.backlog.entries]
            elif isinstance(message, Send):
                seq = decode_batch(message.batch).seq
                client.sent[seq] = message.batch
                self._node.install.evidence.sent.append(message.batch)
                self._unanswered.append(seq)
                self._said.append(message)
                if self._network.echoes():
                    self._network.counts["batch.duplicated"] += 1
                    frames.append(encode_frame(self._network.random.choice(self._said[1:])))
        self._socket.write(b"".join(frames))

    async def read(self) -> bytes:
        """Whole messages, so that a stale grant can follow them."""
        client, network = self._client, self._network
        messages: list[Any] = []
        while not messages:
            if not (data := await self._socket.read()):
                return b""
            messages += self._read.feed(data)
        if network.echoes() and (grants := network.random.choice([self._node.peer(), self._node]).grants):
            network.counts["grant.replayed"] += 1
            messages.insert(0, network.random.choice(grants))
        for message in messages:
            if isinstance(message, Grant) and self.hears_grants:
                if message.stream == client.stream or not client.owns(message.stream):
                    client.grants.append(message)
            elif isinstance(message, Ack):
                answered = [seq for seq in self._unanswered if seq < message.next_seq]
                self._unanswered = [seq for seq in self._unanswered if seq >= message.next_seq]
                client.acks.append((message, answered))
                for seq in answered:
                    client.answered.setdefault(seq, (true_us(), client.sent[seq]))
        return b"".join(map(encode_frame, messages))

    def has_unread(self) -> bool:
        return self._socket.has_unread()

    def has_undelivered(self) -> bool:
        return self._socket.has_undelivered()

    def is_moving(self) -> bool:
        return False

    def abort(self) -> None:
        self._socket.abort()


class FailingFolder(MemoryFolder):
    full = False

    def append(self, name: str, data: bytes) -> None:
        super().append(name, data[: len(data) // 2] if self.full else data)
        if self.full:
            raise OSError(errno.ENOSPC, "No space left on device")


class _Spool(Spool):
    client: Client
    evidence: Evidence

    def _append(self, batch: SpooledBatch, watermark_us: int | None) -> SpooledBatch:
        batch = super()._append(batch, watermark_us)
        self.evidence.sent.append(batch.data)  # A copy of the spool may send it, with no witness.
        return batch

    def see_time_bounds(self, time_bounds: TimeBounds) -> None:
        stated_us = self.progress.watermark_us
        super().see_time_bounds(time_bounds)
        if self.progress.watermark_us != stated_us:
            self.client.lowered_watermarks_us[self.progress.next_seq] = self.progress.watermark_us or 0

    def answer(self, ack: Ack) -> None:
        entries = [
            entry for entry in self.backlog.entries.values() if entry.seq < ack.next_seq and entry.count
        ]
        batches, dropped = [self.backlog.read(entry) for entry in entries], self.dropped
        super().answer(ack)
        if self.dropped == dropped:
            self.client.acknowledged += filter(None, batches)

    def restart(self, stream: str, now_us: int) -> None:
        super().restart(stream, now_us)
        _renamed(self.client, stream, self.evidence)


def _renamed(client: Client, stream: str, evidence: Evidence) -> None:
    assert client.lineage, f"{client.name} gave up its stream, and has no clone"
    evidence.counts["node.restarted_stream"] += 1
    evidence.note(f"{client.name} goes on as stream {stream[:8]}")
    client.stream = stream
    client.lineage.add(stream)
    _share(client, evidence)


def _share(client: Client, evidence: Evidence) -> None:
    """Nobody may be left to close a stream that has had two processes, so an operator may mark it gone."""
    evidence.clients = {**evidence.clients, client.name: client}  # Others may be going through the old one.
    evidence.clients[client.stream] = Client(
        client.stream, client.name, client.cluster, client.born_us, abandoned=True, lineage={client.stream}
    )


def _copy_of(folder: MemoryFolder) -> FailingFolder:
    copied = FailingFolder()
    copied.files = {name: bytearray(file) for name, file in folder.files.items()}
    return copied


class _Stream(Stream):
    client: Client

    def on_time_bounds(self, time_bounds: TimeBounds) -> None:
        self.client.fixes_us.append(true_us())
        self.client.see_time_bounds(time_bounds)
        super().on_time_bounds(time_bounds)


class _Orphan(Orphan):
    client: Client

    def on_time_bounds(self, time_bounds: TimeBounds) -> None:
        self.client.see_time_bounds(time_bounds)
        super().on_time_bounds(time_bounds)


class Node:
    def __init__(
        self,
        install: Install,
        fleet: list["Node"],
        cluster: str,
        *,
        cache: bool = False,
        spool_bytes: int = DEFAULT_SPOOL_BYTES,
        rate: float = 5.0,
        clone_of: "Node | None" = None,
    ) -> None:
        self.install = install
        self.random = random = Random(install.random.getrandbits(64))
        name = f"n{len(fleet) + 1:03}"
        self.client = Client(random.randbytes(16).hex(), name, cluster, true_us())
        self.grants = self.client.grants
        self.conversation: list[Hello | Send] = []
        """What it sent on its last connection."""
        self.place = f"{cluster}/{name}"
        self.process = Process(self.place)
        self.clock: SimulatedClock = copy.copy(clone_of.clock) if clone_of else self._boot()
        self.folder = FailingFolder()
        self.in_force: dict[str, Any] | None = {} if cache else None
        self.flips_fail = False
        self.is_stuck = False
        """Its flips fail before they change anything."""
        self.serving = True
        self.finished = False
        """Its stream has been closed, by itself or by an adopter."""
        self._fleet = fleet
        self._source = RequestSource(self.clock)
        now_us = self.clock.monotonic_us()
        role: Any = "cache" if cache else "app"
        origin = Origin(self.client.stream, name, role, "boot-1", now_us, self.clock.wall_us() - now_us)
        spool = _Spool(self.folder, origin, spool_bytes)
        spool.client, spool.evidence = self.client, install.evidence
        self.spool: Spool = spool
        self._rate = rate
        self.stream = _Stream(
            self._link_config(),
            self.spool,
            self._source,
            self.process.soon,
            self._apply if cache else None,
        )
        self.stream.client = install.evidence.clients[self.client.stream] = self.client
        if clone_of:
            self._take_memory_of(clone_of)
        self.process.run(self.stream.start)
        for task in self.stream._tasks:
            self.process.watch(task)
        if rate:
            self.process.start(self._serve(rate))
        fleet.append(self)
        install.evidence.note(f"{self.place} starts stream {self.client.stream[:8]} as {role}")

    def clone(self) -> "Node":
        """A snapshot of its machine is resumed beside it."""
        return Node(self.install, self._fleet, self.client.cluster, rate=self._rate, clone_of=self)

    def _take_memory_of(self, other: "Node") -> None:
        spool, link, evidence = self.spool, self.stream.link, self.install.evidence
        page = spool.progress.page, spool.progress.read_bytes
        self.folder.files = {
            name: file for name, file in self.folder.files.items() if name.startswith("page")
        }
        self.folder.files |= {
            name: file for name, file in _copy_of(other.folder).files.items() if "cuts" in name
        }
        spool.backlog = copy.deepcopy(other.spool.backlog, {id(other.folder): self.folder})
        spool.origin, spool.progress = other.spool.origin, copy.copy(other.spool.progress)
        spool.progress.page, spool.progress.read_bytes = page
        link.born_us, link.acked_seq = other.stream.link.born_us, other.stream.link.acked_seq
        link.grant, link.introduced = other.stream.link.grant, True
        if time_bounds := other.stream.link.time_bounds:
            link.time_bounds_keeper.time_bounds = time_bounds
            spool.see_time_bounds(time_bounds)
        self.stream._learn(other.stream.grant_state._replace(applied=None))
        uncut = Table()
        for each in other.stream.recorder._pages():
            each.read_into(uncut, consume=False)
        for shape, rows in uncut.items():
            for at in range(0, len(rows), shape.words * 8):
                self.stream.recorder.append(shape, bytes(rows[at + 8 : at + shape.words * 8]))
        spool.log([])
        del evidence.clients[self.client.stream]
        other.client.lineage.add(other.client.stream)
        self.grants += other.grants
        self.client.stream, self.client.lineage = other.client.stream, set(other.client.lineage)
        self.client.clock_error_us, self.client.clock_lied = (
            other.client.clock_error_us,
            other.client.clock_lied,
        )
        _share(other.client, evidence)
        _share(self.client, evidence)

    async def pass_on_copy(self, elsewhere: bool) -> None:
        """A node starts on a copy of its spool, on this machine or another."""
        process = Process(f"{self.client.cluster}/copy")
        self.client.copied_away |= elsewhere

        async def connect(address: str, call: Call) -> Socket:
            return await self.install.network.connect(process, address)

        async def finish() -> None:
            link_config = self._link_config()._replace(open_connection=connect, clock=clock)
            orphan = _Orphan(
                link_config, folder, self.client.stream, "other" if elsewhere else "boot-1", Proof.NONE
            )
            orphan.client = self.client
            await orphan.finish()

        folder, clock = _copy_of(self.folder), self._boot() if elsewhere else copy.copy(self.clock)
        process.watch(task := process.spawn(finish()))
        await asyncio.wait([task], timeout=20)
        process.kill()

    def peer(self) -> "Node":
        return self.random.choice(self._fleet)

    def _boot(self) -> SimulatedClock:
        random = self.random
        error_us = random.choice([SECOND_US, SECOND_US, 3600 * SECOND_US])
        drift_ppm = random.choice([-NODE_DRIFT_PPM, 0, NODE_DRIFT_PPM])
        return SimulatedClock(random.randint(-error_us, error_us), drift_ppm, random.randrange(1 << 40))

    def _link_config(self) -> LinkConfig:
        process = self.process

        async def connect(address: str, call: Call) -> Recorder:
            return Recorder(await self.install.network.connect(process, address), self)

        random = Random(self.random.getrandbits(64))
        cluster, name = self.client.cluster, self.client.name
        return LinkConfig(
            cluster,
            TOKEN,
            self.install.addresses,
            connect,
            self.clock,
            random,
            place=lambda: name,
            regions=self.install.regions,
        )

    async def _apply(self, experiment: str, arm: str, settings: dict[str, Any]) -> None:
        assert self.in_force is not None
        await asyncio.sleep(self.random.uniform(0, 0.1))
        if self.is_stuck:
            raise ConnectionError("the cache did not answer")
        self.in_force.update(dict.fromkeys(settings, "half applied") if self.flips_fail else settings)
        await asyncio.sleep(self.random.uniform(0, 0.1))
        if "half applied" in [self.in_force[name] for name in settings]:
            raise ConnectionError("the cache did not answer")

    async def _serve(self, rate: float) -> None:
        loop, random = asyncio.get_running_loop(), self.random
        while self.serving:
            request, n = self._begin()
            if (peer := self.peer()).in_force is not None and peer.serving and peer.process.running:
                request.merge(peer._source.begin().token)
            if random.random() < 0.1:
                loop.call_later(random.uniform(0, 3), self._finish, request, n)
            else:
                self._finish(request, n)
            await asyncio.sleep(random.expovariate(rate))

    def record(self, count: int = 1, padding: int = 0) -> None:
        """With `padding` more metrics, that do not compress."""
        for _ in range(count):
            request, n = self._begin()
            self._finish(request, n, **{f"pad{i}": self.random.random() for i in range(padding)})

    def _begin(self) -> tuple[Request, int]:
        request, requests = self._source.begin(), self.install.evidence.requests
        arms = {name: request.arm(name) for name in EXPERIMENTS}
        settings = {stamp.experiment: request.settings(stamp.experiment) for stamp in request.stamps}
        in_force = None if self.in_force is None else dict(self.in_force)
        served = Served(self.client, true_us(), len(self.grants), arms, settings, in_force, request.stamps)
        served.clock_was_true = not self.client.clock_lied
        requests.append(served)
        return request, len(requests) - 1

    def _finish(self, request: Request, n: int, **padding: float) -> None:
        if self.serving:
            served = self.install.evidence.requests[n]
            served.stamps, served.finished_us = request.stamps, true_us()
            served.knew_time = self.stream.now() is not None
            served.value = self.random.lognormvariate(0, 4)
            request.record(n=n, value=served.value, **padding)

    def close(self, timeout_s: float | None) -> None:
        """Exit. If that takes too long, the spool is left for `adopt`."""

        async def close() -> None:
            if await self.stream.close(timeout_s):
                self.finished, self.client.last_stats = True, self.stream.stats()
            self.crash()

        self.serving = False
        self.process.start(close())

    def crash(self) -> None:
        self.serving = False
        self.process.kill()

    def lose_power(self) -> None:
        """The spool is not synced, so any file may lose its end."""
        self.crash()
        for name, file in self.folder.files.items():
            self.folder.files[name] = bytearray(
                file[: self.random.randint(len(file) // 2, len(file) * 3 // 2)]
            )
        self.client.rebooted = True
        self.clock = self._boot()

    def adopt(self) -> None:
        """Another process on the machine finishes the stream."""

        async def finish() -> None:
            boot = "boot-2" if self.client.rebooted else "boot-1"
            proof = Proof.REBOOTED if self.client.rebooted else Proof.DIED
            orphan = _Orphan(self._link_config(), folder, self.client.stream, boot, proof)
            self.spool, orphan.client = orphan.spool, self.client
            restart = orphan.spool.restart

            def restarted(stream: str, now_us: int) -> None:
                restart(stream, now_us)
                _renamed(self.client, stream, self.install.evidence)

            orphan.spool.restart = restarted  # type: ignore[method-assign]
            await orphan.finish()
            self.finished = True
            self.process.kill()

        folder = _copy_of(self.folder)
        self.folder, self.process = folder, Process(self.place)
        self.process.start(finish())

    async def replay(self) -> None:
        """Its last connection happens again, as if a proxy had kept a copy."""
        frames = b"".join(map(encode_frame, self.conversation))
        if owner := self.install.owner(self.install.shard_of(self.client)):
            witness = Recorder(await self.install.network.connect(Process(self.place), owner.address), self)
            witness.hears_grants = False
            self.client.replays += 1
            try:
                witness.write(frames)
                async with asyncio.timeout(1):
                    while await witness.read():
                        pass
            finally:
                witness.abort()
