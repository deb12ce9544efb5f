"""A stream's connections, one after another: the sockets and the timer around the rules in session.py."""

import asyncio
import hashlib
import logging

from switchback.clock import SECOND_US, Clock
from switchback.errors import FormatError
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import Connection, Dialer, hang_up
from switchback.node.link.session import Ending, Session
from switchback.node.link.state import LinkState, Listener, Sender
from switchback.node.spool.spool import Spool
from switchback.wire import messages as wire
from switchback.wire.calling import Caller, tag_of
from switchback.wire.frames import FROM_SERVER, FrameReader, encode_frame
from switchback.wire.limits import MAX_GRANT_BYTES

REFUSED_PAUSE_S = 2.0
_WITH_HELLO_BYTES = 4096
"""A door can read only whole TLS records, and waits for Hello less long than a crowded link takes for one."""

_log = logging.getLogger("switchback")


class _Cuts:
    """When a stream's batches were cut, as far as its place in a door's queue needs."""

    def __init__(self, now_us: int) -> None:
        self._next_seq = self._gap_us = 0
        self._latest_us = now_us
        self._oldest: tuple[int, int] | None = None
        """The oldest batch that has no answer, and since when it has been that."""

    def note(self, unanswered_seq: int, next_seq: int, clock: Clock) -> bool:
        """Return whether there has been a cut since the last call."""
        if cut := next_seq != self._next_seq:
            now_us = clock.monotonic_us()
            self._next_seq, self._latest_us, self._gap_us = next_seq, now_us, now_us - self._latest_us
        if unanswered_seq == next_seq:
            self._oldest = None
        elif self._oldest is None or self._oldest[0] != unanswered_seq:
            self._oldest = unanswered_seq, self._latest_us
        return cut

    def waiting_from_us(self, interval_us: int) -> int:
        """If every batch has its answer, that is a guess at the next cut."""
        return self._oldest[1] if self._oldest else self._latest_us + min(self._gap_us, interval_us)


class Link(LinkState):
    def __init__(
        self,
        config: LinkConfig,
        spool: Spool,
        listener: Listener,
        born_us: int,
        sender: Sender = Sender.OWNER,
    ) -> None:
        super().__init__(spool, listener, config.random, sender)
        self.cluster, self._token, self._clock = config.cluster, config.token, config.clock
        self._read_token, self._place = config.read_token, config.place
        self.born_us = born_us
        self.dialer = Dialer(
            config.addresses, config.open_connection, config.random, self._caller, config.regions
        )
        self.introduced = False
        """Whether a server may have heard of this stream."""
        self.stays = False
        """A forwarder that has passed all on stays connected, and so greets any server that restarts."""
        self._open: tuple[Session, Connection] | None = None
        self._replacement: asyncio.Task[Connection] | None = None
        """The calls for a new connection, while the open one is silent or far away."""
        self._timer: asyncio.TimerHandle | None = None
        self._wake_us = 0
        self._warned = ""
        self._cuts = _Cuts(self._clock.monotonic_us())

    @property
    def connected(self) -> bool:
        opened = self._open
        return opened is not None and opened[0].acked and not self._replacement

    @property
    def caught_up(self) -> bool:
        opened = self._open
        return opened is not None and opened[0].acked and opened[0].next_seq == self.spool.progress.next_seq

    def poke(self, *, hurry: bool = False) -> None:
        """Send what has been cut. `hurry` asks the server not to wait for its commit tick."""
        if hurry:
            self.hurried_seq = self.awaited_seq = self.spool.progress.next_seq
        self.dialer.set_redial(self.redial_us / SECOND_US)
        if self._cuts.note(self.spool.unanswered_seq, self.spool.progress.next_seq, self._clock):
            self.dialer.stop_scattering()
        if self._open and not self._replacement:
            session, connection = self._open
            if messages := session.to_send(self._clock.monotonic_us()):
                connection.write(b"".join(map(encode_frame, messages)))
            if self._timer is None or session.wake_us != self._wake_us:
                self._stop_timer()
                self._wake_us = session.wake_us
                wait_s = (self._wake_us - self._clock.monotonic_us() + 1) / SECOND_US
                self._timer = asyncio.get_running_loop().call_later(wait_s, self._ring, session, connection)

    def renew(self) -> None:
        """Ask for a grant now."""
        if self._open:
            self._open[0].renew_within(0, self._clock.monotonic_us())
            self.poke()

    def _caller(self) -> Caller:
        waited_us = self._clock.monotonic_us() - self._cuts.waiting_from_us(self.interval_us)
        # An adopter has no grant, but a seal may be waiting for the stream that it finishes.
        return Caller(
            self.sender is Sender.OWNER and not self.on_roster, waited_us // 1000, tag_of(self.cluster)
        )

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None

    def _ring(self, session: Session, connection: Connection) -> None:
        self._timer, patience, now_us = None, session.patience, self._clock.monotonic_us()
        silent = now_us >= session.silent_us
        if silent or (patience.delivery_due_us and now_us >= patience.delivery_due_us):
            if connection.has_unread() or connection.is_moving():  # The stall is our own, or the link's.
                patience.hear(now_us)
            elif patience.delivered or connection.has_undelivered():
                session.give_up()
                return self._replace(connection)
            else:
                patience.delivered, patience.delivery_due_us = silent, None
        self.poke()

    def _replace(self, connection: Connection) -> None:
        """It is kept until another has connected, since the other servers may be just as busy."""

        def end(call: asyncio.Task[Connection]) -> None:
            if not call.cancelled():
                connection.abort()

        self.dialer.problem = "the server has fallen silent"
        self._replacement = asyncio.create_task(self.dialer.connect(at_once=True))
        self._replacement.add_done_callback(end)

    def _move(self, call: asyncio.Task[Connection]) -> bool:
        """Take a call that has connected in place of the open connection, unless that is being replaced."""
        if self._replacement or not self._open:
            return False
        self._replacement = call
        self._open[1].abort()
        return True

    async def run(self) -> None:
        """Return once the spool has ended and its Close is committed, or a forwarder can do no more."""
        try:
            await self._keep_talking()
        except Exception:  # Nobody awaits it until the stream closes.
            _log.exception("Node %r of %s has stopped sending.", self.spool.origin.node, self.cluster)
            raise
        finally:
            if self._replacement:
                hang_up(self._replacement)
            self._replacement = None

    async def _keep_talking(self) -> None:
        while True:
            connection = await (self._replacement or self.dialer.connect())
            self._replacement = None
            try:
                last = await self._talk(connection)
            except (OSError, FormatError) as error:
                self.dialer.problem = f"the connection failed: {error}"
                continue
            if isinstance(last, wire.Closed):
                return
            if last.code != "forked":
                await self._refused(last)
            elif self.sender is Sender.FORWARDER:
                while entry := self.spool.backlog.first():
                    self.spool.discard(entry)
                return
            else:
                self._restart()

    async def _talk(self, connection: Connection) -> Ending:
        origin, now_us = self.spool.origin, self._clock.monotonic_us()
        session, frames = Session(self, now_us), FrameReader(FROM_SERVER, MAX_GRANT_BYTES)
        who = wire.PROTOCOL, self._token, self.cluster, origin.stream, origin.node, origin.role
        age_us, is_forwarder = max(0, now_us - self.born_us), self.sender is Sender.FORWARDER
        fleet_us = self.time_bounds and self.time_bounds.at(now_us).middle_us
        # A reboot has shown that the process is dead. A source is in the same place as its agent.
        place = self._place() if self.same_clock and not is_forwarder and origin.role != "source" else ""
        progress, seq = self.spool.progress, self.spool.unanswered_seq
        answered = None
        if progress.granted:
            answered = wire.Answered(progress.answered_seq, *progress.granted, progress.ack_signature)
        hello = wire.Hello(
            *who, age_us, seq, is_forwarder=is_forwarder, fleet_us=fleet_us, place=place, answered=answered
        )
        self._open, self.introduced = (session, connection), True
        looking: asyncio.Task[None] | None = None
        try:
            greeting, rest = encode_frame(hello), b"".join(map(encode_frame, session.to_send(now_us)))
            for data in [greeting, rest] if len(rest) > _WITH_HELLO_BYTES else [greeting + rest]:
                connection.write(data)
            self.poke()
            while data := await connection.read():
                session.patience.hear(now_us := self._clock.monotonic_us())
                if self._replacement and self._replacement.cancel():
                    self._replacement = None
                last: Ending | None = None
                for message in frames.feed(data):
                    if isinstance(message, wire.Welcome):
                        self.dialer.welcomed(message.servers, message.regions)
                        if not looking and self.dialer.may_be_far:
                            looking = asyncio.create_task(self.dialer.find_nearer(self._move))
                    elif isinstance(message, wire.Pong):
                        self.dialer.measured(now_us - message.sent_us - message.held_us)
                        self.dialer.scatter_s = message.scatter_us / SECOND_US or self.dialer.scatter_s
                    if last is None or isinstance(message, wire.Grant | wire.Halted):  # They tell of a halt.
                        last = session.receive(message, now_us) or last
                if last:
                    return last
                self.poke()
                if is_forwarder and session.passed_on and not self.stays:
                    return wire.Closed()
            raise ConnectionError("the server hung up, or fell silent")
        except ConnectionError:
            # An end that answers our own write has not come to the whole fleet at once.
            if session.patience.asking or session.patience.delivery_due_us:
                self.dialer.call_soon()
            elif self.spool.unanswered_seq < self.spool.progress.next_seq:
                self.dialer.scatter_briefly()
            raise
        finally:
            if looking:
                looking.cancel()
            self._open = None
            self._stop_timer()
            connection.abort()

    def _restart(self) -> None:
        # Clones share the state of every random source, so the clocks go into the new id too.
        old, now_us = self.spool.origin, self._clock.monotonic_us()
        seed = f"{old.stream} {self.random.getrandbits(128)} {now_us} {self._clock.wall_us()}"
        stream = old.stream[:2] + hashlib.sha256(seed.encode()).hexdigest()[:30]  # In the same shard.
        news = (
            "A clone of node %r has continued stream %s. What has no answer is dropped, and this is now %s."
        )
        _log.warning(news, old.node, old.stream, stream)
        self.spool.restart(stream, now_us if self.same_clock else old.born_us)
        if self.same_clock:
            self.born_us = self.spool.origin.born_us
        self.acked_seq, self.checked_seq, self.awaited_seq = None, 0, 0
        self.dialer.set_redial(0)

    async def _pause(self) -> None:
        await asyncio.sleep(REFUSED_PAUSE_S * self.random.uniform(0.5, 1.5))

    async def _refused(self, refusal: wire.Refuse) -> None:
        self.take_halts(refusal.halted, self._clock.monotonic_us())
        self.dialer.problem = f"refused ({refusal.code}): {refusal.message!r}"
        self.dialer.call_soon()
        self.wary = True
        if refusal.code == "unavailable":
            if refusal.contested:
                await self._pause()
            return
        self.acked_seq = None
        token = self._read_token() if refusal.code == "denied" and self._read_token else ""
        if token and token != self._token:
            self._token = token
            return
        if self._warned != self.dialer.problem:
            self._warned = self.dialer.problem
            _log.warning("Node %r of %s was %s", self.spool.origin.node, self.cluster, self._warned)
        if refusal.code != "bad_batch":
            await self._pause()
        elif refusal.seq is not None and (entry := self.spool.backlog.entries.get(refusal.seq)):
            self.spool.discard(entry)
