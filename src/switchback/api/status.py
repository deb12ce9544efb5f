"""The JSON of `status` and `retention`."""

import msgspec

from switchback.api.blocks import WaitingBlock
from switchback.ledger.caches import CacheTrouble


class Storage(msgspec.Struct, frozen=True):
    stored_bytes: int
    free_bytes: int
    packs: int
    short_packs: int | None
    lost_bytes: int
    full: bool
    failure: str
    bucket: str = ""


class ServerStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    up: bool
    """It answered."""
    dir: str
    pids: list[int]
    api: str = ""
    problem: str = ""
    shards: list[str] = []
    load_bytes_per_s: int = 0
    streams: int = 0
    """Connected to it."""
    time_error_us: int | None = None
    storage: Storage | None = None


class ExperimentStatus(msgspec.Struct, frozen=True):
    name: str
    state: str
    clusters: int
    blocks: int
    ended_blocks: int


class Status(msgspec.Struct, frozen=True, kw_only=True):
    servers: list[ServerStatus]
    now_us: int | None = None
    experiments: list[ExperimentStatus] = []
    waiting: list[WaitingBlock] = []
    caches: list[CacheTrouble] = []
    """Those that need attention, worst first. `problems` and `notes` have them in words."""
    problems: list[str] = []
    notes: list[str] = []
    """Experiments' clusters that have no node, and then any nodes that no experiment covers."""


class RetentionView(msgspec.Struct, frozen=True):
    keep_us: int | None
    expired_before_us: int | None
    """Raw measurements that were stored earlier may be gone."""
    problem: str
    limits_keep_raw: bool = False
