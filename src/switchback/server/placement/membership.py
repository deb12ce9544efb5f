"""Which servers are alive, and what each says that it owns.

Each server rewrites its key a few times a second, and reads all the others in the same transaction. One
whose key stands still while ours keeps moving is taken for dead. That verdict may be wrong, and nothing
but speed depends on it: a shard's log is guarded by its head.

While etcd chooses a leader no key can move, so that time counts only against a server that does not answer
a direct call either. Its last beat is dated, so the first look after the election can already find it dead.
"""

import logging
from dataclasses import dataclass
from typing import Literal

import msgspec

from switchback.clock import SECOND_US, Interval, ServerClock
from switchback.log.chain import FORMAT
from switchback.metadata.coalescer import Carpool
from switchback.metadata.store import MetaStore
from switchback.segments.store import Peer
from switchback.wire.frames import decode

SERVERS = "servers/"
TIME = "time"
ACCEPTED_JUMP = "accepted-jump"
BEAT_US = 500_000
"""The longest that a beat waits for a commit to ride with."""
DEAD_AFTER_US = 1_500_000
FULL_US = 600_000
"""Of work each second."""

log = logging.getLogger(__name__)


class Holding(msgspec.Struct, frozen=True, array_like=True):
    epoch: int
    """0 until the claim has gone through."""
    work_us: int
    """Each second, as `demand` estimates it."""
    streams: int
    catching_up: bool = False
    offered_to: str | None = None


class Bookmark(msgspec.Struct, frozen=True, array_like=True):
    """Fleet time at one reading of a server's monotonic clock, to carry on from after a restart."""

    boot: str
    monotonic_us: int
    fleet_us: int


class Jump(msgspec.Struct, frozen=True):
    """Of fleet time."""

    from_us: int
    by_us: int


class Beat(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    name: str
    api_url: str
    ingest_address: str
    pid: int
    data_dir: str
    worker_of: str | None = None
    """A worker owns shards for this server. It has no disk and no say in fleet time."""
    since_revision: int = 0
    """When this unbroken run of beats began. The lowest keeps fleet time."""
    has_time: bool = False
    able: bool = False
    """It can store segments, so it may be given shards."""
    full: bool = False
    """It should inherit no more shards, if another can."""
    stopped: bool = False
    shards: dict[str, Holding] = {}
    at_us: int | None = None
    """Fleet time when it was made."""
    bookmark: Bookmark | None = None
    log_format: int = 1
    """The newest format of a shard's log that it can read."""


@dataclass
class Member:
    beat: Beat
    revision: int
    still_us: int = 0
    """For how long we have watched its key stand still."""

    @property
    def live(self) -> bool:
        return self.still_us < DEAD_AFTER_US and not self.beat.stopped


_decoder = msgspec.msgpack.Decoder(Beat)


def decode_beat(data: bytes) -> Beat:
    return decode(_decoder, data, "heartbeat")


class Membership:
    def __init__(self, identity: Beat, meta: MetaStore, clock: ServerClock) -> None:
        self.name = identity.name
        self.worker_of = identity.worker_of
        self.members: dict[str, Member] = {}
        """Servers and workers."""
        self.servers: dict[str, Member] = {}
        self.unanswering: set[str] = set()
        """Servers that did not answer when last asked for the time, or said that they were cut off."""
        self.reached_us = 0
        """Fleet time at the last beat of any server that knew it."""
        self.bookmark: Bookmark | None = None
        """This server's latest, perhaps from before it restarted."""
        self.accepted_jump: Jump | None = None
        """The last that an operator accepted."""
        self._identity = identity
        self.carpool = Carpool(meta, BEAT_US / SECOND_US)
        self._clock = clock
        self._beat_us: int | None = None
        self._since_revision = 0

    @property
    def boot(self) -> str:
        return self._clock.boot()

    def silent_us(self) -> float:
        """How long ago our last beat was sent."""
        return float("inf") if self._beat_us is None else self._clock.monotonic_us() - self._beat_us

    @property
    def fresh(self) -> bool:
        """If not, the others may think us dead, and what we know of them is old."""
        return self.silent_us() < DEAD_AFTER_US

    def doubts(self, beat: Beat) -> bool:
        """Whether a member is probably lost, and soon to be taken for dead."""
        overdue = self.members[beat.name].still_us > 2 * BEAT_US or not self.fresh
        return overdue and self._is_unanswering(beat)

    def live(self) -> list[Beat]:
        return [member.beat for member in self.members.values() if member.live]

    def peers(self) -> list[Peer]:
        return [Peer(name, member.beat.api_url, member.live) for name, member in self.servers.items()]

    async def beat(
        self,
        shards: dict[str, Holding],
        now: Interval | None,
        able: bool,
        *,
        hurry: bool,
        stopped: bool = False,
    ) -> None:
        if not self.fresh:
            self._since_revision = 0
        if now is not None:
            self.bookmark = Bookmark(self.boot, self._clock.monotonic_us(), now.middle_us)
        elif self._beat_us is None:
            key = SERVERS + self.name
            last = (await self.carpool.ride({}, [key], hurry=True)).entries.get(key)
            self.bookmark = decode_beat(last.value).bookmark if last else None
        beat = msgspec.structs.replace(
            self._identity,
            since_revision=self._since_revision,
            has_time=now is not None and self._since_revision > 0,
            able=able,
            full=sum(holding.work_us for holding in shards.values()) > FULL_US,
            stopped=stopped,
            shards=shards,
            at_us=now.middle_us if now else None,
            bookmark=self.bookmark,
            log_format=FORMAT,
        )
        sent_us = self._clock.monotonic_us()
        gap_us = int(min(self.silent_us(), DEAD_AFTER_US))
        put = {SERVERS + self.name: msgspec.msgpack.encode(beat)}
        if now is not None:
            put[TIME] = str(now.middle_us).encode()
        outcome = await self.carpool.ride(put, [SERVERS, TIME, ACCEPTED_JUMP], hurry=hurry or not self.fresh)
        self.reached_us = int(outcome.entries[TIME].value) if TIME in outcome.entries else 0
        if accepted := outcome.entries.get(ACCEPTED_JUMP):
            self.accepted_jump = msgspec.json.decode(accepted.value, type=Jump)
        self._beat_us = sent_us
        self._since_revision = self._since_revision or outcome.revision
        members = {}
        for key, entry in outcome.entries.items():
            if not key.startswith(SERVERS):
                continue
            name = key.removeprefix(SERVERS)
            old = self.members.get(name)
            if old is not None and old.revision == entry.revision:
                watched_us = gap_us if self._is_unanswering(old.beat) else min(gap_us, BEAT_US * 3 // 2)
                member = Member(old.beat, old.revision, old.still_us + watched_us)
            else:
                member = Member(decode_beat(entry.value), entry.revision)
            if now and member.beat.at_us and self._is_unanswering(member.beat):
                member.still_us = max(member.still_us, now.low_us - member.beat.at_us)
            if old is not None and old.live != member.live and not member.beat.worker_of:
                log.warning("server %s is %s", name, "back" if member.live else "down")
            members[name] = member
        self.members = members
        self.servers = {name: member for name, member in members.items() if not member.beat.worker_of}

    async def accept(self, jump: Jump) -> None:
        await self.carpool.ride({ACCEPTED_JUMP: msgspec.json.encode(jump)}, [], hurry=True)

    def _is_unanswering(self, beat: Beat) -> bool:
        return (beat.worker_of or beat.name) in self.unanswering
