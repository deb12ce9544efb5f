"""The rules of one connection: messages and the time in, messages out. No socket, timer or clock.

1. Batches go in order, within credit, and only once their clock has been checked (dating.py).
2. A Ping or a Renew that would fall due before the next batch rides with this one. Its answer may ride
   with the Ack, since a packet can cost a server more than all else.
3. Nothing follows any other Ping until the server is heard. patience.py says how long it may take.
"""

import logging
from collections import deque
from typing import NamedTuple

from switchback.clock import SECOND_US, Interval, TimeBounds, drift_us
from switchback.errors import FormatError
from switchback.node.dating import SET_BACK_US, Dating, is_exact
from switchback.node.link.patience import Patience
from switchback.node.link.state import LinkState, Sender
from switchback.node.spool.backlog import Entry
from switchback.node.stamper import FOREVER_US
from switchback.timing import BATCH_INTERVAL_US, COMMIT_TICK_US
from switchback.wire import messages as wire
from switchback.wire.packing import smaller_copy
from switchback.wire.rounding import Rounding
from switchback.wire.vouch import CacheReport

QUICK_PINGS = 4
"""A first fix takes this many round trips. After as many slow ones in a row, slow is the best there is."""
PING_GAP_US = 20_000
"""Between Pings that batches wait for. A server takes a hundred a second."""
RENEW_INTERVAL_US = 55 * SECOND_US
UPLOAD_US_PER_BYTE = 8
"""A Ping queues behind a batch. Allow for a link as slow as a megabit a second, until one proves slower."""
MOST_SLOWNESS = 64
FIRST_CREDIT_BYTES = 32 << 10

Ending = wire.Closed | wire.Refuse

_log = logging.getLogger("switchback")


class _ClockTerms(NamedTuple):
    """As in Send."""

    clock_in_doubt: bool
    deadline_us: int | None = None
    only_for: tuple[str, ...] = ()


class Session:
    def __init__(self, link: LinkState, now_us: int) -> None:
        """Hello has been sent."""
        self.next_seq: int | None = None
        """The next batch to send, once that is known."""
        self.acked = self._gap = self._closing = self._lease_is_long = False
        self.patience = Patience(now_us)
        self._link = link
        self._flying: deque[tuple[int, int]] = deque()
        self._flying_bytes, self._credit_bytes = 0, FIRST_CREDIT_BYTES
        self._rounding: Rounding | None = None
        """From this connection's own grants, since another server may not read format 2."""
        self._ping_us = self._idle_from_us = now_us
        self._renew_us = self._ride_renew_us = FOREVER_US
        self._renew_wait_us = 0
        """Before a Renew that has no answer is repeated."""
        self._receipts: CacheReport | None = None
        """The last that went in a Renew."""
        self._pongs = QUICK_PINGS - 1 if link.time_bounds else 0
        self._pinged_us = self._vague_pongs = 0
        self._pinged_seq: int | None = None
        """The next batch to be cut when the last Ping was sent, until that is answered."""
        self._last_trip = 0, 0
        """The same for the last Ping that was answered, and how long that took."""
        link.hurried_seq = link.spool.progress.next_seq
        if link.acked_seq is not None:
            self._start_from(link.acked_seq)

    def receive(self, message: wire.ServerMessage, now_us: int) -> Ending | None:
        """Returns whatever ends the connection."""
        match message:
            case wire.Ack():
                return self._on_ack(message, now_us)
            case wire.Pong():
                self._on_pong(message, now_us)
            case wire.Grant():
                self._on_grant(message, now_us)
            case wire.Halted():
                self._link.take_halts(message.names, now_us)
            case wire.Welcome():
                self._link.longest_interval_us = message.interval_us
            case wire.Closed() if not self._closing:
                raise FormatError("the server closed a stream that has not ended")
            case _:
                return message
        return None

    def _on_ack(self, ack: wire.Ack, now_us: int) -> Ending | None:
        link, spool = self._link, self._link.spool
        spool.backlog.settle_answered(ack.next_seq)
        ahead = ack.next_seq > spool.progress.next_seq  # Only the stream's own process knows every batch.
        if (ahead and link.sender is Sender.OWNER) or spool.contradicts(ack):
            return wire.Refuse("forked", "the server has a batch that was not cut here")
        spool.answer(ack)
        self._credit_bytes = ack.credit_bytes
        before_bytes = self._flying_bytes
        while self._flying and self._flying[0][0] < ack.next_seq:
            self._flying_bytes -= self._flying.popleft()[1]
        if link.slowness > 1 and (sent_bytes := before_bytes - self._flying_bytes) >= FIRST_CREDIT_BYTES:
            took_us = now_us - self.patience.owed_us - COMMIT_TICK_US
            link.slowness = min(link.slowness, max(1, 1 + 2 * took_us // (sent_bytes * UPLOAD_US_PER_BYTE)))
        self.patience.owed_us = now_us if self._flying or self._closing else FOREVER_US
        if not self.acked and link.sender is not Sender.FORWARDER:
            self._renew_us = min(self._renew_us, now_us + self.patience.answer_within_us)
        if self.next_seq is None or self.next_seq <= ack.next_seq:
            self._start_from(ack.next_seq)
        self.acked, link.acked_seq = True, ack.next_seq
        if link.slowness > 1 and not spool.backlog.entries:
            link.slowness = 1
        link.listener.on_ack(ack.next_seq)
        return None

    def give_up(self) -> None:
        """The link may be too slow for a large batch, which would then never arrive. The next gets longer."""
        if any(size_bytes >= FIRST_CREDIT_BYTES for _, size_bytes in self._flying):
            self._link.slowness = min(4 * self._link.slowness, MOST_SLOWNESS)

    @property
    def _upload_us_per_byte(self) -> int:
        return UPLOAD_US_PER_BYTE * self._link.slowness

    @property
    def _slower_us(self) -> int:
        """An Ack follows the first batch, so only that needs the allowance for a slow link."""
        return self._flying[0][1] * (self._upload_us_per_byte - UPLOAD_US_PER_BYTE) if self._flying else 0

    def _start_from(self, expected_seq: int) -> None:
        self.next_seq = max(expected_seq, self._link.spool.unanswered_seq)
        self._gap = self.next_seq > expected_seq

    def _on_pong(self, pong: wire.Pong, now_us: int) -> None:
        link = self._link
        if pong.sent_us > now_us or not 0 <= pong.low_us <= pong.high_us < FOREVER_US // 2:
            raise FormatError("a Pong has impossible times")
        sent_us = min(pong.sent_us + max(0, pong.held_us - drift_us(pong.held_us)), now_us)
        time_bounds = link.time_bounds_keeper.observe(sent_us, Interval(pong.low_us, pong.high_us), now_us)
        link.spool.see_time_bounds(time_bounds)
        trip_us = now_us - sent_us
        self.patience.measure(pong.behind_us, trip_us)
        if pong.sent_us == self._pinged_us and self._pinged_seq is not None:
            self._vague_pongs = 0 if is_exact(trip_us, time_bounds) else self._vague_pongs + 1
            if not 0 < self._vague_pongs < QUICK_PINGS:
                link.checked_seq = self._pinged_seq
            self._last_trip, self._pinged_seq = (self._pinged_seq, trip_us), None
            self._plan_ping()
        self._pongs, link.wary = self._pongs + 1, False
        if self._pongs < QUICK_PINGS:
            self._ping_us = now_us
        if (
            link.time_bounds_keeper.may_lag_us
        ):  # Its grants may count as expired until a later Pong ends that.
            self._ping_us = min(self._ping_us, link.time_bounds_keeper.settled_us)
        link.listener.on_time_bounds(time_bounds)

    def _on_grant(self, grant: wire.Grant, now_us: int) -> None:
        link, wait_us = self._link, RENEW_INTERVAL_US
        if link.take_grant(grant, now_us):
            self._rounding, self._renew_wait_us = grant.rounding, 0
            for experiment in grant.experiments:
                wait_us = min(wait_us, experiment.lease_us // 3)  # Its blocks reach only a lease ahead.
                if experiment.suspended:  # The grant that lifts it comes unasked.
                    continue
                left_us = (
                    experiment.expires_us - link.time_bounds.at(now_us).high_us if link.time_bounds else 0
                )
                # A whole fleet may get grants that have expired, and each Renew costs a server another.
                again_us = max(SECOND_US, 2 * link.redial_us if link.time_bounds else 0)
                wait_us = min(wait_us, left_us // 2 if left_us > 0 else again_us)
            self._lease_is_long = wait_us >= BATCH_INTERVAL_US
            self.renew_within(max(wait_us, 50_000), now_us)

    def renew_within(self, wait_us: int, now_us: int) -> None:
        self._renew_us = now_us + int(wait_us * self._link.random.uniform(0.5, 1))
        self._ride_renew_us = max(self._renew_us - self._link.interval_us, now_us + wait_us // 4)

    @property
    def passed_on(self) -> bool:
        """Whether a forwarder has done all that it can."""
        return self.acked and not self._flying and (self._gap or not self._link.spool.backlog.entries)

    @property
    def wake_us(self) -> int:
        """When `to_send` next has something to say, or a silence must be judged."""
        patience = self.patience
        wake_us = self.silent_us if patience.asking else min(self._next_ping_us, self._renew_us)
        return min(wake_us, patience.delivery_due_us or FOREVER_US)

    @property
    def silent_us(self) -> int:
        return self.patience.silent_us(self._link.awaited)

    @property
    def _next_ping_us(self) -> int:
        return min(self._ping_us, self.patience.overdue_us(self._link.redial_us))

    def to_send(self, now_us: int) -> list[wire.Message]:
        link, patience, messages = self._link, self.patience, list[wire.Message]()
        if patience.asking:
            return messages
        upload_us = (
            self._flying[0][1] * self._upload_us_per_byte - (now_us - patience.owed_us) if self._flying else 0
        )
        try:
            self._add_batches(messages, now_us)
        except OSError as error:
            _log.warning("Cannot read the spool just now: %s", error)
        if link.slowness > 1 and self._flying:  # A Ping that goes first may share a TLS record with a batch.
            upload_us = self._flying[0][1] * self._upload_us_per_byte
        # In short blocks most batches are near an edge, and must wait for a Pong anyway.
        can_wait = link.interval_us == BATCH_INTERVAL_US and patience.owed_us == FOREVER_US
        can_wait &= bool(messages) and all(isinstance(each, wire.Send) and each.can_wait for each in messages)
        if messages:
            patience.owed_us = min(patience.owed_us, now_us)
        if now_us >= (self._ride_renew_us if messages else self._renew_us):
            messages.insert(0, self._renew(now_us, can_wait))
        if link.receipts and link.receipts is not self._receipts and self._is_held_up:
            self._receipts = link.receipts
            messages.append(wire.Renew(can_wait=True, report=link.receipts))
        rides = messages and now_us + link.interval_us >= self._ping_us
        if rides or now_us >= self._next_ping_us:
            messages.insert(0, wire.Ping(now_us, can_wait, self._is_vague))
            self._pinged_us, self._pinged_seq = now_us, None if can_wait else link.spool.progress.next_seq
            self._plan_ping()
            if not can_wait:
                patience.ask(now_us, max(0, upload_us))
        if messages:
            patience.wrote(now_us + self._flying_bytes * UPLOAD_US_PER_BYTE + self._slower_us)
        return messages

    @property
    def _is_held_up(self) -> bool:
        """No batch can be sent, as while the servers have no room or no quorum."""
        return not self._closing and (not self.acked or self._flying_bytes >= self._credit_bytes)

    @property
    def _is_vague(self) -> bool:
        """A time that is behind would not contradict so wide a fix."""
        time_bounds = self._link.time_bounds
        return bool(
            time_bounds
            and self._pongs < QUICK_PINGS
            and time_bounds.then.high_us - time_bounds.then.low_us > SET_BACK_US
        )

    def _renew(self, now_us: int, can_wait: bool) -> wire.Renew:
        """It also plans the next, in case this one has no answer."""
        if can_wait and self._lease_is_long:
            self._renew_us = self._ride_renew_us = max(self._renew_us, now_us + BATCH_INTERVAL_US // 2)
            return wire.Renew(can_wait=True)
        wait_us = max(self.patience.answer_within_us, 2 * self._renew_wait_us)
        self._renew_wait_us = min(wait_us, BATCH_INTERVAL_US)
        self.renew_within(self._renew_wait_us, now_us)
        return wire.Renew()

    def _plan_ping(self) -> None:
        """An idle node has no rows whose clock needs a check, so it pings rarely, at a random time."""
        self._ping_us = self._usual_ping_us
        if self._pinged_us > self._idle_from_us and self._link.interval_us < BATCH_INTERVAL_US:
            self._ping_us += self._link.random.randrange(BATCH_INTERVAL_US - self._link.interval_us)

    @property
    def _usual_ping_us(self) -> int:
        """Just after the next batch is due, so that it rides with that. A slow server gets fewer."""
        every_us = max(self._link.interval_us, min(2 * self.patience.slow_us, BATCH_INTERVAL_US))
        return self._pinged_us + every_us + SECOND_US // 2

    def _add_batches(self, messages: list[wire.Message], now_us: int) -> None:
        link, spool = self._link, self._link.spool
        if self.next_seq is None or link.time_bounds is None or self._closing:
            return
        while self.next_seq < spool.progress.next_seq:
            if self._flying_bytes >= self._credit_bytes:
                return
            entry = spool.backlog.entries.get(self.next_seq)
            if entry and entry.own_time and self._pongs < QUICK_PINGS:
                return  # The shift is for good, and a first round trip can be slow by seconds.
            if self._gap and (self._flying or link.sender is Sender.FORWARDER):
                return  # An Ack from beyond a gap says nothing of the batches before it.
            if (terms := self._clock_terms(entry, link.time_bounds, now_us)) is None:
                if self._pinged_seq is None:
                    soonest_us = max(self._pinged_us + PING_GAP_US, link.time_bounds_keeper.settled_us)
                    self._ping_us = min(self._ping_us, soonest_us)
                return
            data = spool.backlog.read(entry) if entry else None
            self.next_seq += 1
            if entry and data:
                if entry.count:
                    self._idle_from_us = now_us + BATCH_INTERVAL_US
                    self._ping_us = min(self._ping_us, self._usual_ping_us)
                data = smaller_copy(data, self._rounding, entry.floor_us, link.time_bounds.at(now_us).low_us)
                self._flying.append((entry.seq, len(data)))
                self._flying_bytes += len(data)
                blocks = self._flying_bytes >= self._credit_bytes and self.next_seq < spool.progress.next_seq
                can_wait = entry.seq >= link.hurried_seq and not (blocks or spool.progress.ended)
                shift_us = spool.shift_us if entry.own_time else 0
                most_us = spool.watermark_at_most_us(entry.seq)
                messages.append(
                    wire.Send(
                        data,
                        shift_us,
                        self._gap,
                        entry.follows,
                        *terms[:2],
                        can_wait,
                        most_us,
                        terms.only_for,
                        spool.progress.ended,
                    )
                )
            elif entry:
                spool.discard(entry)
            self._gap = not data
        if spool.progress.ended and self.acked and link.sender is not Sender.FORWARDER:
            if spool.progress.lost or self._gap:
                messages.append(wire.Close(link.time_bounds.at(now_us).high_us))
            else:
                messages.append(wire.Close(None, spool.progress.next_seq, spool.progress.checksum))
            self._closing = True

    def _clock_terms(self, entry: Entry | None, time_bounds: TimeBounds, now_us: int) -> _ClockTerms | None:
        """None if the batch must wait for a round trip."""
        link = self._link
        if entry is None or entry.dating is None:
            return _ClockTerms(False)
        latest_us = time_bounds.at(now_us).high_us

        def fails(dating: Dating) -> bool:
            if link.same_clock:
                return dating.contradicted_by(time_bounds)
            return dating.deadline_us - latest_us <= self.patience.answer_within_us

        failed, dating = entry.dating.parted(fails)
        if dating is None:
            return _ClockTerms(True)
        by_deadline = _ClockTerms(bool(failed), dating.deadline_us, failed)
        if not link.same_clock:
            return by_deadline
        if time_bounds.monotonic_us < link.time_bounds_keeper.settled_us:
            return None
        cut_before_seq, trip_us = self._last_trip
        # A slow round trip can hide an error as long as itself, which is harmless far from a block's edge.
        roughly_checked = entry.seq < cut_before_seq and 2 * trip_us < dating.margin_us
        if entry.seq < link.checked_seq or roughly_checked:
            return _ClockTerms(bool(failed), None, failed)
        # A batch that misses its deadline costs a new connection.
        in_time = dating.deadline_us - latest_us > self.patience.read_within_us
        return by_deadline if in_time and not link.wary else None
