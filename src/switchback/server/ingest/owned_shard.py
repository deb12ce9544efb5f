"""A shard that this process owns: its connections, and its state machine once the log is replayed."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import NotFoundError, UnavailableError
from switchback.ledger.caches import CacheTrouble
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Mark
from switchback.ledger.state import State
from switchback.log.chain import LogWriter
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.ingest.connection import Connection
from switchback.server.ingest.handover import Handover
from switchback.server.ingest.pace import Pace
from switchback.server.ingest.senders import Sender, Senders
from switchback.server.ingest.shard import Ready, Shard, ShardView
from switchback.server.ingest.step import MOVED
from switchback.wire.messages import Close, Grant, Redirect, Refuse, Send, Welcome
from switchback.wire.vouch import CacheQuestion

_LOAD_MEMORY_US = 10 * SECOND_US
_STOPPED = Refuse("unavailable", "the cluster's shard has a fault, which `switchback status` shows")


class Fault(NamedTuple):
    error: str
    at_us: int
    """On the monotonic clock."""


class OwnedShard:
    def __init__(
        self,
        cluster: str,
        catalog: Catalog,
        meta: MetaStore,
        segments: SegmentStore,
        pace: Pace,
        handover: Handover,
        redial_us: Callable[[], int],
    ) -> None:
        self.cluster = cluster
        self.held: Shard | None = None
        """None while the shard is being claimed and replayed, and once it is given up."""
        self.epoch = 0
        self.fault: Fault | None = None
        """The latest."""
        self.stopped = False
        """It has not been replayed since that fault."""
        self.load_bytes_per_s = 0.0
        self.measurements = 0
        """Committed since this process opened it."""
        self.senders = Senders()
        self._noted_us = 0
        self._question: CacheQuestion | None = None
        self._asking = asyncio.Lock()
        self._restored_us: int | None = None
        """The last restore that the nodes with `on_flip` were told of."""
        self._catalog = catalog
        self._handover = handover
        self._redial_us = redial_us
        self._meta = meta
        self._segments = segments
        self._wake, self._hurry = partial(pace.wake, self), partial(pace.hurry, self)
        self._connections: dict[Sender, Connection] = {}
        self._marks: list[tuple[Mark, asyncio.Future[bool]]] = []

    @property
    def marks(self) -> list[Mark]:
        """Operators' marks that are not committed yet."""
        return [mark for mark, _ in self._marks]

    def claimed(self, epoch: int) -> None:
        self.epoch = epoch

    def hold(self, log: LogWriter, ledger: Ledger) -> None:
        self.held = Shard(
            log, ledger, self.senders, self._catalog, self._meta, self._segments, self._wake, self._hurry
        )
        self.stopped = False
        self._wake()

    def fail(self, error: str, now_us: int) -> None:
        """The ledger may be half changed, so it is thrown away. The log has all that was answered."""
        self.fault, self.stopped = Fault(error, now_us), True
        self.give_up(_STOPPED)

    def give_up(self, why: Redirect | Refuse | None) -> None:
        """Without a `why`, its nodes are handed over gradually."""
        if self.held:
            self.held.stop()
        self.held = None
        self.dismiss(why)
        marks, self._marks = self._marks, []
        for _, done in marks:
            if not done.done():
                done.set_exception(
                    UnavailableError("The shard changed owners before the mark was confirmed.")
                )

    def dismiss(self, why: Redirect | Refuse | None) -> None:
        for connection in list(self._connections.values()):
            connection.finish(why) if why else self._handover.take(connection)

    def attach(self, connection: Connection) -> None:
        sender = connection.sender
        if self.stopped:
            return connection.finish(_STOPPED)
        if not sender.hello.courier and (earlier := self.senders.by_stream.get(sender.hello.stream)):
            self._connections[earlier].refuse("unavailable", "the stream has connected again")
        self._connections[sender] = connection
        self.senders.add(sender)
        connection.taken_by(self)
        if self.held:
            self.held.arrived(sender)
            self._wake()

    def detach(self, sender: Sender) -> None:
        del self._connections[sender]
        self.senders.remove(sender)
        if self.held:
            self.held.left(sender)

    def receive(self, sender: Sender, message: Send | Close) -> None:
        self.senders.put(sender, message)
        if not (isinstance(message, Send) and message.can_wait):
            self._wake()

    def grant(self, sender: Sender) -> Grant | None:
        grant = self.held.grant(sender, self._question) if self.held else None
        return grant and replace(grant, redial_us=self._redial_us())

    def send_grants(self) -> None:
        for sender in list(self.senders.by_stream.values()):
            self._send_grant(sender)

    def answer(self, ready: Ready, welcome: Welcome) -> None:
        """Call only after the step is committed."""
        self.measurements += ready.delivered
        for sender, answer in ready.answers:
            if (connection := self._connections.get(sender)) is None:
                continue
            sender.note_answer(answer.welcome, answer.ack.credit_bytes if answer.ack else None)
            if answer.welcome:
                connection.send(welcome, answer.ack, self.grant(sender))
            else:
                connection.send(answer.ack)
            if answer.last == Refuse("unavailable", MOVED):
                self._handover.take(connection)
            elif answer.last:
                connection.finish(answer.last)
            if sender.queued_bytes < sender.credit_bytes:
                connection.read_on(True)
        for (_, done), marked in zip(self._marks, ready.marks, strict=False):
            if not done.done():
                done.set_result(marked)
        del self._marks[: len(ready.marks)]
        if self.held and (restores := self.state.caches.restores).latest_us != self._restored_us:
            self._restored_us = restores.latest_us
            self._send_grants_to(restores.nodes)

    async def mark(self, stream: str, gone: bool, by: str) -> None:
        """Return once the mark is committed. The stream may close first, or leave in a split."""
        if self._shard().ledger.state.roster.active(stream):
            done = asyncio.get_running_loop().create_future()
            self._marks.append((Mark(stream, gone, by), done))
            self._wake()
            if await done:
                return
        raise NotFoundError(f"Stream {stream} is not on the roster of {self.cluster}.")

    @contextlib.asynccontextmanager
    async def asking(self, question: CacheQuestion) -> AsyncIterator[None]:
        """Agents' grants carry the question meanwhile."""
        async with self._asking:
            try:
                self._ask(question)
                yield
            finally:
                self._ask(None)

    def _ask(self, question: CacheQuestion | None) -> None:
        self._question = question
        streams = self.state.roster.streams if self.held else {}
        self._send_grants_to([key for key, entry in streams.items() if entry.takes_questions])

    def _send_grants_to(self, streams: Iterable[str]) -> None:
        for stream in streams:
            if sender := self.senders.by_stream.get(stream):
                self._send_grant(sender)

    @property
    def state(self) -> State:
        return self._shard().ledger.state

    def view(self) -> ShardView:
        return self._shard().view()

    def cache_troubles(self) -> list[CacheTrouble]:
        return self._shard().cache_troubles()

    def note_load(self, cost_bytes: int, process_worked_us: int) -> None:
        worked_us, self._noted_us = process_worked_us - self._noted_us, process_worked_us
        weight = min(1.0, worked_us / _LOAD_MEMORY_US)
        self.load_bytes_per_s += cost_bytes * SECOND_US / _LOAD_MEMORY_US - weight * self.load_bytes_per_s

    def _send_grant(self, sender: Sender) -> None:
        if connection := self._connections.get(sender):
            connection.send(self.grant(sender))

    def _shard(self) -> Shard:
        if self.held is None:
            raise UnavailableError(f"The shard of {self.cluster} is changing owners.")
        return self.held
