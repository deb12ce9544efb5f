"""A shard that this process owns: the stages of its life, and the lines of its nodes.

    WAITING -> CLAIMING -> REPLAYING -> SERVING
       ^           |                       |       a claim failed, or a commit found the head moved
       +-----------+-----------------------+
       +------ FAULTED <- any stage                an error in the shard's own code; it pauses first
               RELEASED <- any stage               the shard has another owner, for good

A claim fences the last owner, so two processes that both claimed on old news would take a shard from each
other for ever. So a shard waits until a fresh heartbeat, sent since it last lost its ledger, finds it ours.

Lines are taken in every stage, and their messages wait for SERVING. Whenever the ledger is thrown away, the
doors attach their nodes again, with all that has no answer.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from enum import Enum, auto
from typing import Any, NamedTuple, Protocol

from blake3 import blake3
from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock
from switchback.errors import NotFoundError, UnavailableError
from switchback.ledger.records import Mark
from switchback.ledger.shards import cluster_of
from switchback.ledger.state import State
from switchback.ledger.targets import CacheTrouble
from switchback.log.chain import LogWriter
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.edition import only_stops
from switchback.server.feed_messages import AckSummary, AttachAgain
from switchback.server.ingest import errands
from switchback.server.ingest.clones import Clones
from switchback.server.ingest.errands import Errand, Stores
from switchback.server.ingest.feeds import Line
from switchback.server.ingest.owed import owed_controls
from switchback.server.ingest.pace import Pace
from switchback.server.ingest.senders import Sender, Senders
from switchback.server.ingest.shard import Ready, Shard
from switchback.server.ingest.views import ShardView, view_of
from switchback.server.placement.load import LoadMeter
from switchback.wire.messages import Close, ExperimentGrant, Grant, Hello, Refuse, Renew, Send, Welcome
from switchback.wire.vouch import CacheQuestion

_LOAD_MEMORY_US = 10 * SECOND_US
_AFTER_FAULT_S = 5
_FAULT_SHOWN_US = 60 * SECOND_US
_RETRY_REPLAY_S = 0.5
_CALLED_AGAIN = Refuse("unavailable", "the stream has connected again", contested=True)
_Grants = tuple[ExperimentGrant, ...]

log = logging.getLogger(__name__)


class Stage(Enum):
    WAITING = auto()
    CLAIMING = auto()
    REPLAYING = auto()
    SERVING = auto()
    FAULTED = auto()
    RELEASED = auto()


class Fault(NamedTuple):
    error: str
    at_us: int
    """On the monotonic clock."""


class Withheld(NamedTuple):
    """Experiments whose grants are expired on a shard, because nothing would see their harm."""

    names: frozenset[str]
    why: str


class Owner(Protocol):
    """The process, as each of its shards sees it."""

    name: str
    server_token: str
    gather_us: int
    catalog: Catalog
    meta: MetaStore
    segments: SegmentStore
    clock: Clock
    pace: Pace
    claims: asyncio.Semaphore
    replays: asyncio.Semaphore
    before_claim: list[Callable[["OwnedShard"], Awaitable[None]]]

    @property
    def redial_us(self) -> int: ...

    async def confirm(self, shard: str, after_us: int) -> None:
        """Return once a fresh heartbeat, sent after that time, has found the shard ours."""


class OwnedShard:
    def __init__(self, name: str, owner: Owner) -> None:
        self.name = name
        self.stage = Stage.WAITING
        self.held: Shard | None = None
        """While it is SERVING."""
        self.epoch = 0
        self._fault: Fault | None = None
        """The latest."""
        self.load_bytes_per_s = 0.0
        self.measurements = 0
        """Committed since this process opened it."""
        self.meter = LoadMeter(owner.clock.monotonic_us())
        self.senders = Senders()
        self.withheld: Withheld | None = None
        self.halts_known_us: dict[str, int] = {}
        """For each halt and pause, the ledger's time when this owner's grants began to tell of it."""
        self._owner = owner
        self._clones = Clones()
        self._about = {"cluster": name}
        self._lost_ledger = asyncio.Event()
        self._edition = owner.catalog.edition(cluster_of(name))
        self._noted_us = 0
        self._question: CacheQuestion | None = None
        self._expired: tuple[_Grants, frozenset[str], _Grants] = (), frozenset(), ()
        """The last grants that it withheld some of, those names, and the result, which all nodes share."""
        self._asking = asyncio.Lock()
        secret = f"{cluster_of(name)} {owner.server_token}".encode()
        self._signing_key = blake3(secret, derive_key_context="switchback signing key").digest(16)
        self._errands: dict[asyncio.Task[None], None] = {}
        self._lines: dict[Sender, Line] = {}
        self._marks: list[tuple[Mark, asyncio.Future[bool]]] = []

    @property
    def marks(self) -> list[Mark]:
        """Operators' marks that are not committed yet."""
        return [mark for mark, _ in self._marks]

    async def live(self) -> None:
        """Run until cancelled."""
        lost_us = 0
        while True:
            self._lost_ledger.clear()
            with self.containing_faults():
                if writer := await self._claim(lost_us):
                    await self._replay(writer)
                    await self._lost_ledger.wait()
            if self.stage is Stage.FAULTED:
                await asyncio.sleep(_AFTER_FAULT_S)
            lost_us = self._owner.clock.monotonic_us()

    def drop_ledger(self, stage: Stage = Stage.WAITING) -> None:
        """The log has all that was answered."""
        for errand in list(self._errands):
            errand.cancel()
        self.held, self.stage = None, stage
        self._lost_ledger.set()
        for line in list(self._lines.values()):
            line.reply(last=AttachAgain())
        marks, self._marks = self._marks, []
        for _, done in marks:
            if not done.done():
                done.set_exception(
                    UnavailableError("The shard changed owners before the mark was confirmed.")
                )

    @contextlib.contextmanager
    def containing_faults(self) -> Iterator[None]:
        """An error stops only this shard. Its ledger may be half changed."""
        try:
            yield
        except Exception as error:
            log.exception("the shard of %s has stopped", self.name, extra=self._about)
            self._fault = Fault(f"{type(error).__name__}: {error}", self._owner.clock.monotonic_us())
            self.drop_ledger(Stage.FAULTED)

    def recent_fault(self) -> str | None:
        """A shard that keeps failing works for a moment after each replay, so a fault stays shown."""
        if self._fault and self._owner.clock.monotonic_us() - self._fault.at_us < _FAULT_SHOWN_US:
            return f"The shard of {self.name} had a fault, and restarts by itself: {self._fault.error}"
        if self.withheld:
            names = ", ".join(sorted(self.withheld.names))
            return f"Nodes of {self.name} run control in {names}, for as long as {self.withheld.why}."
        return None

    async def _claim(self, lost_us: int) -> LogWriter | None:
        owner, self.stage = self._owner, Stage.WAITING
        await owner.confirm(self.name, lost_us)
        self.stage = Stage.CLAIMING
        async with owner.claims:
            await owner.confirm(self.name, lost_us)  # The turn may have been long in coming.
            try:
                for prepare in owner.before_claim:
                    await prepare(self)
                return await LogWriter.claim(owner.meta, self.name, owner.name)
            except UnavailableError as error:
                log.warning("cannot claim the shard of %s: %s", self.name, error, extra=self._about)
                return None

    async def _replay(self, writer: LogWriter) -> None:
        owner, self.stage, self.epoch = self._owner, Stage.REPLAYING, writer.head.epoch
        began_us, ledger = owner.clock.monotonic_us(), None
        while ledger is None:
            try:
                async with owner.replays:
                    ledger = await writer.load(owner.segments)
            except UnavailableError as error:
                log.warning("the shard of %s waits for its log: %s", self.name, error, extra=self._about)
                await asyncio.sleep(_RETRY_REPLAY_S)
                with contextlib.suppress(UnavailableError):  # An operator may give up what it waits for.
                    if (await owner.meta.transact(read=[writer.key])).revision_of(
                        writer.key
                    ) != writer.revision:
                        return self.drop_ledger()
        self.held = Shard(writer, ledger, self.senders, owner.catalog, self._clones, owner.server_token)
        self.stage, self.halts_known_us = Stage.SERVING, {}
        self._note_halts()
        self._owner.pace.ask(self)
        log.info(
            "owning the shard of %s, epoch %d, after %d ms to replay it",
            self.name,
            self.epoch,
            (owner.clock.monotonic_us() - began_us) // 1000,
            extra=self._about | {"epoch": self.epoch},
        )

    def begin(self, errand: Errand[Any]) -> None:
        task = asyncio.create_task(self._run(errand))
        self._errands[task] = None
        task.add_done_callback(self._errands.pop)

    async def _run(self, errand: Errand[Any]) -> None:
        with self.containing_faults():
            await errands.run(errand, Stores(self._owner.meta, self._owner.segments), self.name)
            self._owner.pace.ask(self, at_once=errand.urgent)

    def may_hold(self, hello: Hello) -> bool:
        """False if a split has given the stream to a shard that the assignment does not name yet."""
        return self.held is None or self.held.ledger.state.holds(hello.stream, hello.role)

    def attach(self, line: Line) -> None:
        sender = line.sender
        if not sender.hello.is_forwarder and (other := self.senders.by_stream.get(sender.hello.stream)):
            if self._lines[other].called_us > line.called_us:
                self._clones.displaced(sender, by=other)
                line.reply(last=_CALLED_AGAIN)
                line.host = self  # Its door has yet to say how it ended.
                return
            self._clones.displaced(other, by=sender)
            self._lines[other].reply(last=_CALLED_AGAIN)
        if not sender.hello.is_forwarder:
            self._clones.called(sender)
        line.host.detach(line)
        line.host, self._lines[sender] = self, line
        self.senders.add(sender)
        self._owner.pace.streams += 1
        sender.has_waited = self.held is None or sender.hello.stream in self.state.roster.streams
        if self.held:
            self._hurry_for(sender)

    def detach(self, line: Line) -> None:
        del self._lines[line.sender]
        self.senders.remove(line.sender)
        self._owner.pace.streams -= 1
        if self.held:
            self.held.left(line.sender)
            self._tell_duplicates_of(line.sender)

    def fell_silent(self, line: Line) -> None:
        self._clones.fell_silent(line.sender)
        if self.held and self._clones.has_news:
            self._owner.pace.ask(self)

    def receive(self, line: Line, message: Send | Renew | Close) -> None:
        if isinstance(message, Renew):
            line.sender.wants_grant = message.can_wait
            line.sender.receipts = message.report or line.sender.receipts
            return None if message.can_wait else line.reply(self._grant(line.sender))
        self.senders.put(line.sender, message)
        if not (isinstance(message, Send) and message.can_wait):
            self._hurry_for(line.sender)

    def _hurry_for(self, sender: Sender) -> None:
        pace = self._owner.pace
        pace.ask(self) if sender.has_waited or sender.lacks_credit else pace.ask_if_quiet(self)

    def follow_catalog(self) -> bool:
        """Return whether the cluster's experiments have changed. Every node then gets a new grant.

        That of a mere halt or pause waits for the next Ack, since the node's door tells it in fewer packets.
        """
        last, self._edition = self._edition, self._owner.catalog.edition(cluster_of(self.name))
        if last == self._edition:
            return False
        self._note_halts()
        halts = only_stops(last, self._edition)
        for sender in self.senders.by_stream.values():
            if halts:
                sender.wants_grant = True
            else:
                self._send_grant(sender)
        for feed in dict.fromkeys(line.feed for line in self._lines.values() if halts):
            feed.tell_of_halts(cluster_of(self.name), halts)
        return True

    def renew_grants(self) -> None:
        for sender in self.senders.by_stream.values():
            self._send_grant(sender)

    def _note_halts(self) -> None:
        if self.held:
            known_us, at_us = self.halts_known_us, self.state.at_us
            halted = [name for name, edit in self._edition.items() if edit.halted]
            halted += (name for edit in self._edition.values() for name in edit.pauses)
            self.halts_known_us = {name: known_us.get(name, at_us) for name in halted}

    def answer(self, ready: Ready, welcome: Welcome) -> None:
        """Call only after the step is committed."""
        self.measurements += ready.delivered
        for sender, answer in ready.answers:
            if line := self._lines.get(sender):
                ack, last = answer.ack, answer.last
                sender.welcomed |= answer.welcome
                sender.taken_bytes = 0
                sender.has_waited &= not answer.batches
                is_shared = self.held is not None and self.state.callbacks.is_shared(sender.hello.stream)
                grant = self._grant(sender) if answer.welcome or sender.wants_grant or is_shared else None
                sender.wants_grant, sender.last_ack = False, ack or sender.last_ack
                summary = AckSummary(answer.batches, ack.next_seq, ack.credit_bytes) if ack else None
                line.reply(welcome if answer.welcome else None, ack, grant, ack=summary, last=last)
                if answer.welcome:
                    self._tell_duplicates_of(sender)
        for (_, done), marked in zip(self._marks, ready.marks, strict=False):
            if not done.done():
                done.set_result(marked)
        del self._marks[: len(ready.marks)]

    def withhold(self, withheld: Withheld | None) -> None:
        if withheld != self.withheld:
            self.withheld = withheld
            self._send_grants_to(list(self.senders.by_stream))

    def give_credit(self, sender: Sender, credit_bytes: int) -> bool:
        """By repeating its last Ack, so that it goes on sending. Return whether it has credit left."""
        if (ack := sender.last_ack) and ack.credit_bytes < credit_bytes:
            ack = sender.last_ack = replace(ack, credit_bytes=credit_bytes, late=())
            self._lines[sender].reply(ack, ack=AckSummary(0, ack.next_seq, credit_bytes))
        return ack is not None and not sender.lacks_credit

    async def mark(self, stream: str, gone: bool, by: str) -> None:
        """Return once the mark is committed. The stream may close first, or leave in a split."""
        self._shard()  # There must be one to take it.
        done = asyncio.get_running_loop().create_future()
        self._marks.append((Mark(stream, gone, by, holds=gone), done))
        self._owner.pace.ask(self)
        if not await done:
            raise NotFoundError(f"Stream {stream} is not on the roster of {self.name}.")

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

    def _tell_duplicates_of(self, sender: Sender) -> None:
        for other in self.senders.duplicates_of(sender):
            self._send_grant(other)

    def _send_grants_to(self, streams: Iterable[str]) -> None:
        for stream in streams:
            if sender := self.senders.by_stream.get(stream):
                self._send_grant(sender)

    @property
    def state(self) -> State:
        return self._shard().ledger.state

    def view(self) -> ShardView:
        return view_of(self.state, self.epoch, self.senders.by_stream, self._shard().awaited_back())

    def cache_troubles(self) -> list[CacheTrouble]:
        return self._shard().cache_troubles()

    def note_load(self, cost_bytes: int, process_worked_us: int) -> None:
        worked_us, self._noted_us = process_worked_us - self._noted_us, process_worked_us
        weight = min(1.0, worked_us / _LOAD_MEMORY_US)
        self.load_bytes_per_s += cost_bytes * SECOND_US / _LOAD_MEMORY_US - weight * self.load_bytes_per_s

    def _grant(self, sender: Sender) -> Grant | None:
        grant = self.held.grant(sender, self._question, self._owner.redial_us) if self.held else None
        if grant is None:
            return None
        owed = owed_controls(self.state, self._owner.catalog.records, sender.hello.stream)
        name_is_shared = bool(self.senders.duplicates_of(sender))
        grant = replace(
            grant,
            signing_key=self._signing_key,
            owed=owed,
            name_is_shared=name_is_shared,
            gather_us=self._owner.gather_us,
        )
        if self.state.callbacks.is_shared(sender.hello.stream):
            names = frozenset(one.name for one in grant.experiments)
        elif self.withheld:
            names = self.withheld.names
        else:
            return grant
        if self._expired[0] is not grant.experiments or self._expired[1] != names:
            expired = (replace(one, expires_us=0) if one.name in names else one for one in grant.experiments)
            self._expired = grant.experiments, names, tuple(expired)
        return replace(grant, experiments=self._expired[2])

    def _send_grant(self, sender: Sender) -> None:
        self._lines[sender].reply(self._grant(sender))

    def _shard(self) -> Shard:
        if self.held is None:
            raise UnavailableError(f"The shard of {self.name} is changing owners.")
        return self.held
