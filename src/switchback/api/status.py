"""The JSON of `status` and `retention`."""

from typing import Literal

import msgspec

from switchback.api.blocks import WaitingBlock
from switchback.clock import SECOND_US
from switchback.ledger.targets import CacheTrouble
from switchback.schedule.forecast import DiskForecast

WAITS_FOR_QUORUM = "This server waits for a quorum of etcd. Until then it only takes halts."
EMPTY = (
    "This install is empty, so it admits no node and takes no change. If it had data, stop the servers and "
    "mount their disks, or run `switchback rebuild` or `switchback restore`. If it is new, run "
    "`switchback init`."
)
"""Among the problems of an install that has not been initialized or restored."""
JUMP_US = SECOND_US
"""Wall clocks that are this close to fleet time agree with it."""

Phase = Literal["not_started", "running", "suspended", "paused", "sealing", "finished", "halted", "restored"]
"""`suspended`: it runs, but treatment is withdrawn for now from some or all of its clusters.
`paused`: somebody has done that. `restored`: a restore has, and `resume` can lift it.
`sealing`: its time is up, and some of its blocks are not sealed."""


class Concern(msgspec.Struct, frozen=True):
    kind: Literal["server", "install", "wait", "nodes", "blind", "denied", "cache", "exclusions", "verdict"]
    text: str
    command: str = ""
    """That mends it."""
    urgent: bool = False
    experiments: list[str] = []
    """Those that it holds up or harms, if it is not about them all."""

    @property
    def holds_up_all(self) -> bool:
        """A cache's trouble is its own cluster's, even if no experiment runs there."""
        return self.urgent and not self.experiments and self.kind != "cache"


class Standing(msgspec.Struct, frozen=True):
    """Where an experiment stands."""

    phase: Phase
    text: str
    attention: list[Concern] = []


class Storage(msgspec.Struct, frozen=True):
    stored_bytes: int
    free_bytes: int
    packs: int
    short_packs: int | None
    lost_bytes: int | None
    """None unless some are lost, or the logs have been checked."""
    full: bool
    failure: str
    bucket: str = ""
    logs_checked: bool = True
    """An earlier release does not say, and its `lost_bytes` is shown as it is."""
    exposed_packs: int = 0


class Tolerance(msgspec.Struct, frozen=True):
    """The largest loss after which the install would still have all its data, and carry on."""

    loss: Literal["region", "zone", "server", "nothing"] | None
    """Any one of those. None while it is not known."""
    text: str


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
    waits_for_quorum: bool = False
    """It was started while etcd had no quorum, and only takes halts until there is one."""
    busy: bool = False
    """It did not answer in time, but its heartbeats go on."""
    etcd_problem: str = ""
    """What keeps its etcd member from voting."""
    zone: str = ""

    @property
    def works(self) -> bool:
        return self.up and not self.problem


class ExperimentStatus(msgspec.Struct, frozen=True):
    name: str
    state: str
    clusters: int
    blocks: int
    ended_blocks: int
    phase: Phase | None = None
    progress: str = ""
    receipts: str = ""
    """While it is paused, and for a day after a halt: which of its clusters are back on control."""
    unconfirmed: list[str] = []
    """Those that are not known to be."""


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
    attention: list[Concern] = []
    """All that needs someone, urgent ones first: the problems and the notes, servers, nodes and verdicts."""
    disk: DiskForecast | None = None
    can_bear: Tolerance | None = None


class RetentionView(msgspec.Struct, frozen=True):
    keep_us: int | None
    expired_before_us: int | None
    """Raw measurements that were stored earlier may be gone."""
    problem: str
    limits_keep_raw: bool = False


class Jump(msgspec.Struct, frozen=True):
    """Of fleet time."""

    from_us: int
    by_us: int


class Clocks(Jump, frozen=True):
    """The jump that would take fleet time to most servers' wall clocks."""

    strays_us: dict[str, int] = {}
    """By server whose wall clock is over a second from those, how far it is ahead of them."""
