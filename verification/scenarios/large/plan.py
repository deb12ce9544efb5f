"""What every machine of a run knows in advance: the fleet, the experiment, and when each thing happens."""

import math
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.fleet import layout
from switchback.fleet.spec import TICK_S, FleetSpec, split_address
from switchback.schedule.experiment import DEFAULT_COIN, Experiment, Metric

CONTROL, TREATMENT = "allkeys-lru", "allkeys-lfu"
BLOCKS = 24
# These count blocks from the experiment's start in the default plan. `Plan.event_us` fits them to any other.
LOAD_FROM, STEP, JOIN, CUT, HEAL, POWER_CUT, RESTART, END = -1.5, 1, 4.5, 8.5, 12.5, 18.5, 20, BLOCKS
LOAD_TO = END + 0.2
MISSING_AFTER_S = 120
"""On top of the cut, which must make no node missing."""
WASHOUT_REQUESTS_PER_KEY = 30
"""A cache forgets the last policy within about 17 requests for each key that it holds."""
CACHE_BATCHES_PER_S = 1500
"""What the busiest cache node should get from its clients."""
MAX_BATCH_TICKS = 10


class Event(NamedTuple):
    at_us: int
    what: str


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    start_us: int
    block_us: int
    machines: tuple[str, ...]
    observer: str
    """`host:port` of the reference clock. The servers' samplers use the same port."""
    clusters: int
    nodes: int
    rate: float
    joiners: int
    nodes_per_process: int
    skew_s: float
    """Given to the nodes' own wall clocks, where the machines' cannot be stepped."""
    seed: int
    blocks: int = BLOCKS
    cut_blocks: float = HEAL - CUT
    declared: bool = False
    """The experiment says that clusters share nothing, and that the change settles within the washout."""

    def __post_init__(self) -> None:
        if not 2 <= len(self.machines) <= self.nodes or self.clusters < 2:
            raise InputError("A run needs 2 clusters, and from 2 machines up to one for each app node.")
        if self.nodes_per_process < 1 or self.block_us < SECOND_US:
            raise InputError("A process needs at least one node, and a block at least a second.")
        if self.blocks % 2 or not 0 < self.cut_blocks < self.blocks:
            raise InputError("A run needs an even number of blocks, and a cut that is shorter than the run.")
        split_address(self.observer)
        layout.cache_addresses(self.fleet)

    @property
    def name(self) -> str:
        """An experiment's name is never reused, and so a run can be repeated on the same servers."""
        return f"eviction-{self.start_us // SECOND_US}"

    def at_us(self, blocks: float) -> int:
        return self.start_us + round(blocks * self.block_us)

    def event_us(self, event: float) -> int:
        """The events keep their proportions in the time outside the cut."""
        stretch = (self.blocks - self.cut_blocks) / (END - HEAL + CUT)
        return self.at_us(event * stretch if event < HEAL else self.blocks + (event - END) * stretch)

    @property
    def fleet(self) -> FleetSpec:
        block_s, from_us = self.block_us / SECOND_US, self.event_us(LOAD_FROM)
        spec = FleetSpec(
            clusters=self.clusters,
            nodes=self.nodes,
            rate=self.rate,
            seed=self.seed,
            machines=self.machines,
            start_us=from_us,
            duration_s=(self.event_us(LOAD_TO) - from_us) / SECOND_US,
            autoscale_s=0,
            steady=True,
            clock_spread_s=self.skew_s,
            late_nodes=self.joiners,
            late_after_s=(self.event_us(JOIN) - from_us) / SECOND_US,
            late_apart=True,
            witness=True,
            flush_s=MISSING_AFTER_S,
        )
        busiest, *_, quietest = layout.clusters(spec)
        count = len(self.machines)
        apart = min(max(1, round(count * busiest.rate / self.rate)), count - 1, busiest.nodes)
        clients = max(apart, busiest.nodes / self.nodes_per_process)
        keys = quietest.rate / quietest.cache_nodes * block_s / 2 / WASHOUT_REQUESTS_PER_KEY
        return replace(
            spec,
            busiest_machines=apart,
            batch_ticks=min(max(2, math.ceil(clients / TICK_S / CACHE_BATCHES_PER_S)), MAX_BATCH_TICKS),
            cache_keys=min(max(50, round(keys)), spec.cache_keys),
        )

    def machine(self, index: int) -> FleetSpec:
        """That machine's part. Its witnesses look less often where there are many of them."""
        spec = replace(self.fleet, index=index)
        nodes = sum(len(group.weights) for group in layout.groups(spec))
        processes = max(1, math.ceil(nodes / self.nodes_per_process))
        spec = replace(spec, look_s=min(max(spec.look_s, processes / 1000), TICK_S))
        return (
            replace(spec, one_each=True)
            if self.nodes_per_process == 1
            else replace(spec, processes=processes)
        )

    @property
    def experiment(self) -> Experiment:
        return Experiment(
            name=self.name,
            weights={cluster.name: cluster.rate for cluster in layout.clusters(self.fleet)},
            start_us=self.start_us,
            block_us=self.block_us,
            washout_us=self.block_us // 2,
            blocks=self.blocks,
            seed=self.seed,
            primary="hit",
            metrics={"hit": Metric("higher"), "latency_ms": Metric("lower"), "error": Metric("lower")},
            control={"policy": CONTROL},
            treatment={"policy": TREATMENT},
            hold_us=0,
            coin="matched" if self.declared else DEFAULT_COIN,
            settles_within_us=self.block_us // 2 if self.declared else None,
            missing_after_us=self.event_us(HEAL) - self.event_us(CUT) + MISSING_AFTER_S * SECOND_US,
        )

    @property
    def timeline(self) -> list[Event]:
        events = {
            LOAD_FROM: "The load begins.",
            0: "The experiment begins.",
            STEP: "YOU: step the wall clocks of the fleet's machines.",
            JOIN: f"{self.joiners} nodes join, in new processes.",
            CUT: "YOU: cut the busiest cluster's machines off from the servers.",
            HEAL: "YOU: heal the cut.",
            POWER_CUT: "YOU: cut one server's power.",
            RESTART: "YOU: start that server and its sampler again.",
            LOAD_TO: "The load ends. The machines replay their caches' keys, and the observer audits.",
        }
        return [Event(self.event_us(event), what) for event, what in events.items()]


def read(file: Path) -> Plan:
    try:
        return msgspec.json.decode(file.read_text("utf-8-sig"), type=Plan)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"{file} is not a plan that `plan` wrote: {error}") from error
