"""Stand-in servers that a test can break, and that check the rules which a real one relies on."""

import asyncio
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.ledger.payload import unpack_payload
from switchback.timing import BATCH_INTERVAL_US, COMMIT_TICK_US
from switchback.wire import messages as wire
from switchback.wire.batch import WIDTH_BYTES, Batch, Dropped, decode_batch
from switchback.wire.frames import FROM_NODE, FrameReader, encode_frame
from switchback.wire.stamp import Stamp

CONTROL, TREATMENT = {"policy": "lru"}, {"policy": "lfu"}


class Row(NamedTuple):
    time_us: int
    stamps: tuple[Stamp, ...]
    values: dict[str, float]


def rows_of(batch: Batch, shift_us: int = 0) -> list[Row]:
    """Read from the format's description, and not with the ledger's code."""
    planes, at, rows = unpack_payload(batch), 0, []
    for group in batch.groups:
        columns = []
        for letter in ("I", *group.types):
            width = WIDTH_BYTES.get(letter, 4)
            raw = bytearray(group.count * width)
            for byte in range(width):
                raw[byte::width] = planes[at : at + group.count]
                at += group.count
            columns.append(struct.unpack(f"<{group.count}{letter}", raw))
        for since_us, *values in zip(accumulate(columns[0]), *columns[1:], strict=True):
            named = dict(zip(group.metrics, values, strict=True))
            rows.append(Row(group.first_us + shift_us + since_us, group.stamps, named))
    return rows


@dataclass
class Received:
    hello: wire.Hello
    next_seq: int = 0
    watermark_us: int = 0
    batches: dict[int, bytes] = field(default_factory=dict)
    rows: list[Row] = field(default_factory=list)
    dropped: list[Dropped] = field(default_factory=list)
    late: list[wire.LateAnswer] = field(default_factory=list)
    gaps: int = 0
    close: wire.Close | None = None


class Platform:
    """One experiment, `eviction`, whose arms repeat `pattern`."""

    def __init__(self, now_us: Callable[[], int], block_us: int = 10 * SECOND_US) -> None:
        self.now_us = now_us
        self.start_us = now_us() // block_us * block_us
        self.block_us = block_us
        self.pattern = b"\1\0"
        self.blocks = 10_000
        self.lease_us = 60 * SECOND_US
        self.halted = False
        self.revision = 1
        self.interval_us = BATCH_INTERVAL_US
        self.commit_s = 0.1
        self.tick_s = COMMIT_TICK_US / SECOND_US
        """How long a batch that can wait does wait."""
        self.credit_bytes = 32 << 10
        self.late_before_us = 0
        self.refuse_seq: int | None = None
        self.lose_answers = False
        self.refuses = False
        self.redial_us = self.gather_us = 0
        self.has_owner: Callable[[], bool] = lambda: True
        """Without one, Pings are answered and all else waits."""
        self.tells_behind = True
        self.servers: tuple[str, ...] = ()
        self.streams: dict[str, Received] = {}
        self.sessions: list[Session] = []
        self.heard: list[tuple[int, wire.NodeMessage]] = []
        self.violations: list[str] = []

    def rows(self) -> list[Row]:
        return [row for stream in list(self.streams.values()) for row in stream.rows]

    def values(self, metric: str = "n") -> list[float]:
        return sorted(row.values[metric] for row in self.rows())

    def arm_at(self, time_us: int) -> int:
        return self.pattern[(time_us - self.start_us) // self.block_us % len(self.pattern)]

    def grant(self, stream: str) -> wire.Grant:
        expires_us = self.now_us() + self.lease_us
        first = max(0, (self.now_us() - self.start_us) // self.block_us - 1)
        end = min(self.blocks, (expires_us - self.start_us) // self.block_us + 1)
        arms = bytes(self.pattern[block % len(self.pattern)] for block in range(first, end))
        runs = (wire.GrantedRun(1, first, arms, (CONTROL, TREATMENT)),) if arms else ()
        experiment = wire.ExperimentGrant(
            "eviction", self.start_us, self.block_us, self.lease_us, expires_us, self.halted, runs
        )
        return wire.Grant(
            stream, self.revision, (experiment,), redial_us=self.redial_us, gather_us=self.gather_us
        )

    def announce(self) -> None:
        self.revision += 1
        for session in self.sessions:
            session.send(self.grant(session.stream.hello.stream))

    def store(self, stream: Received, send: wire.Send) -> None:
        batch = decode_batch(send.batch)
        if batch.seq < stream.next_seq:
            if stream.batches.get(batch.seq, send.batch) != send.batch:
                self.violations.append(f"batch {batch.seq} came again with other bytes")
            return
        if batch.seq > stream.next_seq and not send.after_gap:
            self.violations.append(f"batch {batch.seq} came before {stream.next_seq}")
        rows = rows_of(batch, send.shift_us)
        if any(row.time_us < stream.watermark_us for row in rows) or any(
            span.from_us < stream.watermark_us for span in batch.dropped
        ):
            self.violations.append(f"batch {batch.seq} reaches behind the watermark")
        if not stream.watermark_us <= (batch.watermark_us or 0) <= self.now_us():
            self.violations.append(f"batch {batch.seq} has a watermark that went back, or is in the future")
        if late := sum(row.time_us < self.late_before_us for row in rows):
            stream.late.append(
                wire.LateAnswer(batch.seq, late, {"eviction": late}, ((0, self.late_before_us),))
            )
        stream.gaps += batch.seq > stream.next_seq
        stream.next_seq, stream.watermark_us = batch.seq + 1, batch.watermark_us or 0
        stream.batches[batch.seq] = send.batch
        stream.rows += rows
        stream.dropped += batch.dropped


class Session:
    """The server's end of a connection."""

    stream: Received
    hung_up = False

    def __init__(self, platform: Platform, write: Callable[[bytes], None]) -> None:
        self._platform = platform
        self._write = write
        self._frames = FrameReader(FROM_NODE)
        self._ended = False
        self._answers: list[bytes] = []
        self._answered = 0
        self._held_ping: tuple[wire.Ping, int] | None = None
        self._owes_grant = False

    def send(self, message: wire.ServerMessage) -> None:
        self._write(encode_frame(message))

    def _commit(self, *messages: wire.ServerMessage, can_wait: bool = False) -> None:
        self._answers.append(b"".join(map(encode_frame, messages)))
        wait_s = self._platform.commit_s + can_wait * self._platform.tick_s
        asyncio.get_running_loop().call_later(wait_s, self._answer, len(self._answers))

    def _answer(self, count: int) -> None:
        """A commit answers all that came before it too."""
        if not self._platform.has_owner():
            asyncio.get_running_loop().call_later(0.1, self._answer, count)
        elif count > self._answered:
            grant = encode_frame(self._platform.grant(self.stream.hello.stream)) if self._owes_grant else b""
            self._write(self._pong() + grant + b"".join(self._answers[self._answered : count]))
            self._answered, self._owes_grant = count, False

    def _pong(self) -> bytes:
        platform, held, self._held_ping = self._platform, self._held_ping, None
        if held is None:
            return b""
        now_us, behind_us = platform.now_us(), round(platform.commit_s * SECOND_US) * platform.tells_behind
        return encode_frame(wire.Pong(held[0].sent_us, now_us, now_us, behind_us, now_us - held[1]))

    def _ack(self, from_seq: int) -> wire.Ack:
        late = tuple(answer for answer in self.stream.late if answer.seq >= from_seq)
        return wire.Ack(self.stream.next_seq, self._platform.credit_bytes, late)

    def feed(self, data: bytes) -> None:
        for message in self._frames.feed(data):
            if not self._ended:
                self._platform.heard.append((self._platform.now_us(), message))
                self._receive(message)

    def _receive(self, message: wire.NodeMessage) -> None:
        platform = self._platform
        match message:
            case wire.Hello() if platform.refuses:
                self._ended = True
                self.send(wire.Refuse("unavailable", "this server is cut off"))
            case wire.Hello():
                self.stream = platform.streams.setdefault(message.stream, Received(message))
                platform.sessions.append(self)
                self._answered_seq = message.unanswered_seq
                welcome = wire.Welcome(platform.servers, platform.interval_us)
                self._commit(welcome, self._ack(self._answered_seq), platform.grant(message.stream))
            case wire.Ping():
                self._held_ping = message, platform.now_us()
                if not message.can_wait:
                    self._write(self._pong())
            case wire.Renew() if message.can_wait:
                self._owes_grant = True
            case wire.Renew() if platform.has_owner():
                self.send(platform.grant(self.stream.hello.stream))
            case wire.Send() if decode_batch(message.batch).seq == platform.refuse_seq:
                self._ended = True
                self._commit(wire.Refuse("bad_batch", "no", platform.refuse_seq))
            case wire.Send():
                platform.store(self.stream, message)
                if not platform.lose_answers:
                    self._commit(self._ack(self._answered_seq), can_wait=message.can_wait)
            case wire.Close():
                assert message.lost_until_us or message.next_seq == self.stream.next_seq
                self.stream.close = wire.Close(message.lost_until_us)
                self._commit(self._ack(self._answered_seq), wire.Closed())
