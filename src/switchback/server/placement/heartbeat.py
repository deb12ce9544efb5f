"""What a server writes about itself, and about its owners, once a second."""

import msgspec

from switchback import formats
from switchback.wire.frames import decode

SERVERS = "servers/"


class Member(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A server, or one of its owners."""

    name: str
    api_url: str
    ingest_address: str
    """A server's is for nodes, and an owner's for doors."""
    pid: int
    data_dir: str
    worker_of: str | None = None
    """An owner's server."""
    live: bool = True
    able: bool = False
    """An owner has fleet time and can store segments, so it may be given shards. A server has such an
    owner."""
    zone: str = ""
    """A server's, if it has declared one."""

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
    process: str = ""
    unused: bool = False
    """No node has needed it for a long time."""
    sealed: bool = False
    """So is every block that has begun."""
    lags: bool = False
    """Its owner has long had more to take than it could."""


class Bookmark(msgspec.Struct, frozen=True, array_like=True):
    """Fleet time at one reading of a server's monotonic clock, to carry on from after a restart."""

    boot: str
    monotonic_us: int
    fleet_us: int
    error_us: int = 0
    ahead_of_wall_us: int = 0
    set_back_us: int | None = None
    """How far operators had set fleet time back in all. None from a release that cannot follow that."""


class Heartbeat(msgspec.Struct, frozen=True, kw_only=True):
    format: formats.Heartbeat = 1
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
    loads: dict[str, ShardLoad] = {}
    """Of its owners' shards."""
    at_us: int | None = None
    """Fleet time when it was made."""
    bookmark: Bookmark | None = None
    owners: tuple[Member, ...] = ()
    """Those that are alive."""
    reader_fails: bool = False
    """Then it cannot watch for harm, so any other server is senior to it."""
    cannot_call: tuple[str, ...] = ()
    """The servers that live, and take no calls from this one or its doors."""
    kept_out: tuple[int, ...] = ()
    """The tags of the clusters whose nodes wait in vain at its doors, which cannot reach their owners."""
    door_lag_s: int = 0
    """For how long one of its doors has not answered it, if that is overdue."""
    takes_nodes: bool = True
    """It has a door, and its certificate has not expired."""
    reads_format: int = 3
    """The newest ledger format that its release knows."""
    writes_format: int = 0
    """The one to which its owners move their shards. 0 while it waits for the others' upgrade, or if it is of
    a release that does not say."""

    zone: str = ""

    def member(self) -> Member:
        return Member(
            name=self.name,
            api_url=self.api_url,
            ingest_address=self.ingest_address,
            pid=self.pid,
            data_dir=self.data_dir,
            able=self.able,
            zone=self.zone,
        )


_decoder = msgspec.msgpack.Decoder(Heartbeat)


def decode_heartbeat(data: bytes) -> Heartbeat:
    return decode(_decoder, data, "heartbeat")
