"""What the supervisor and a worker tell each other, pickled over a socket pair that only they hold.

The supervisor sends `Setup`. From then on the worker sends `Status`, and gets `Orders` in return, so
neither can flood the other. Its last word is `Outcome`.
"""

from collections import Counter

import msgspec

from switchback.config import ClientConfig
from switchback.fleet.latency import DatabaseUse
from switchback.fleet.layout import CachePlan, ProcessPlan
from switchback.fleet.recorder import Diary
from switchback.fleet.report import LostNode
from switchback.fleet.spec import FleetSpec
from switchback.fleet.tally import Tally
from switchback.schedule.versions import ExperimentRecord

STATUS_EVERY_S = 0.25
NOTICE_TICKS = 10
"""Orders take effect this far ahead, so that every process acts on them at the same tick."""


class Staffing(msgspec.Struct, frozen=True):
    nodes: int
    from_tick: int
    utilization: float


class Orders(msgspec.Struct, frozen=True):
    start_s: float | None
    """Tick 0, on the machine's monotonic clock. None until the load begins."""
    end_tick: int
    staffing: dict[str, Staffing]
    """By cluster."""
    records: list[ExperimentRecord] | None = msgspec.field(name="histories")
    """None if they have not changed."""
    backend_ms: float
    """How long the shared database takes now."""


class Setup(msgspec.Struct, frozen=True):
    spec: FleetSpec
    plan: ProcessPlan
    configs: dict[str, ClientConfig]
    """By cluster."""
    spool_dir: str
    addresses: dict[CachePlan, tuple[str, int]]
    listeners: list[int]
    """A bound socket's descriptor for each cache node of the plan."""
    orders: Orders


class Status(msgspec.Struct, frozen=True):
    counts: Counter[str] = msgspec.field(default_factory=Counter)
    """Running totals: those of the SDK, of requests, and of nodes. `report` names them all."""
    database_uses: list[DatabaseUse] = []
    loads: dict[str, float] = {}
    """By cluster, a second: see `autoscaler.load`."""
    node_problems: list[str] = []
    """Before the load begins: one for each node that has no grant."""
    unreached_caches: frozenset[tuple[str, int]] = frozenset()
    slowest_join_s: float = 0.0
    cpu_s: float = 0.0
    """Since the load began."""
    loaded_until_s: float = 0.0
    """When it last recorded a request, on the monotonic clock."""
    settled_us: int = 0
    """With a witness: all that was recorded before this instant has been answered."""


class Outcome(msgspec.Struct, frozen=True):
    status: Status
    tally: Tally
    diaries: list[Diary]
    lost_nodes: list[LostNode]
