"""What a server writes about itself, and about its workers, once a second.

The servers of release 0.2 read every heartbeat, and decide for themselves. A heartbeat has all the fields
that they need, so the two kinds can run side by side during an upgrade.
"""

from typing import Literal

import msgspec

from switchback.wire.frames import decode

SERVERS = "servers/"


class Member(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A process that can own shards: a server's own, or one of its workers."""

    name: str
    api_url: str
    ingest_address: str
    pid: int
    data_dir: str
    worker_of: str | None = None
    """A worker has no disk, no heartbeat of its own, and no say in fleet time."""
    live: bool = True
    able: bool = False
    """It has fleet time and can store segments, so it may be given shards."""
    self_assigning: bool = False
    """It runs release 0.2, which takes no notice of the assignment."""

    @property
    def server(self) -> str:
        return self.worker_of or self.name


class ShardLoad(msgspec.Struct, frozen=True, array_like=True):
    epoch: int
    """0 until the claim has gone through."""
    work_us: int
    """Each second."""
    streams: int
    unsettled: bool = False
    """It has not been here for long enough to tell its work."""
    offered_to: str | None = None
    """Only release 0.2 offers shards."""
    process: str = ""
    unused: bool = False
    """No node has needed it for a long time."""


class Bookmark(msgspec.Struct, frozen=True, array_like=True):
    """Fleet time at one reading of a server's monotonic clock, to carry on from after a restart."""

    boot: str
    monotonic_us: int
    fleet_us: int
    error_us: int = 0


class Heartbeat(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    name: str
    api_url: str
    ingest_address: str
    pid: int
    data_dir: str
    since_revision: int = 0
    """When this unbroken run of heartbeats began. The lowest keeps fleet time."""
    has_time: bool = False
    able: bool = False
    stopped: bool = False
    shards: dict[str, ShardLoad] = {}
    """Its workers' too."""
    at_us: int | None = None
    """Fleet time when it was made."""
    bookmark: Bookmark | None = None
    workers: tuple[Member, ...] | None = None
    """Those that answer. None from release 0.2, whose workers have heartbeats of their own."""
    most_processes: int = 1
    worker_of: str | None = None
    """Only from release 0.2."""
    full: bool = False
    """Only from release 0.2: it wants no more shards."""
    grace_us: int = 0
    """How much later than usual the next may come, since its loop is slow."""

    def member(self) -> Member:
        return Member(
            name=self.name,
            api_url=self.api_url,
            ingest_address=self.ingest_address,
            pid=self.pid,
            data_dir=self.data_dir,
            worker_of=self.worker_of,
            able=self.able and not self.full,
            self_assigning=self.workers is None,
        )


_decoder = msgspec.msgpack.Decoder(Heartbeat)


def decode_heartbeat(data: bytes) -> Heartbeat:
    return decode(_decoder, data, "heartbeat")
