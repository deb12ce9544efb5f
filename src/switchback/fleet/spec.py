"""What a run of the stand-in fleet should look like."""

import math
import re

import msgspec

from switchback.clock import SystemClock
from switchback.errors import InputError
from switchback.fleet.cache import Cache
from switchback.fleet.traffic import Traffic

TICK_S = 0.05
"""Requests that arrive within one tick go to a cache as one batch."""
DAILY_SWING = 0.3
"""The day's peak is this much above the mean rate, and its trough as much below."""
CASE_A_KEYS = 5000
CASE_A_HALF_LIFE_REQUESTS = 19_000
MAX_MACHINES = 100_000

_CLOCK = SystemClock()
_RANGE = re.compile(r"(.*)\{([0-9]{1,9})\.\.([0-9]{1,9})\}(.*)")
_LIMITS = {
    "clusters": (1, 10_000),
    "nodes": (1, 1_000_000),
    "rate": (0.001, 1e9),
    "duration_s": (TICK_S, 1e8),
    "seed": (0, 2**63),
    "day_s": (1, 1e8),
    "autoscale_s": (0, 1e8),
    "database_autoscale_s": (0, 1e8),
    "deploys": (0, 100_000),
    "vanish": (0, 1),
    "cache_keys": (50, 1_000_000),
    "processes": (1, 4096),
    "clock_spread_s": (0, 1e8),
    "clock_step_s": (0.001, 1e8),
    "late_nodes": (0, 1_000_000),
    "late_after_s": (0, 1e8),
    "slow_s": (0, 1e4),
    "flush_s": (0, 1e6),
    "batch_ticks": (1, 100),
    "look_s": (0.0001, 1),
}


class FleetSpec(msgspec.Struct, frozen=True, kw_only=True):
    """Sizes and rates are those of the whole fleet, also when it is split over machines."""

    clusters: int = 4
    nodes: int = 40
    """App nodes at `rate`. Cache nodes come on top."""
    rate: float = 20_000
    """Requests a second: the day's mean, at which a run begins."""
    duration_s: float = 60
    seed: int = 0
    day_s: float = 86_400
    autoscale_s: float = 10
    """How far back the autoscaler looks. 0 turns it off."""
    database_autoscale_s: float = 0
    """The same for the shared database, which is then sized by the cost of its queries."""
    deploys: int | None = None
    """How many times every app node is replaced in the run. None is a real fleet's pace: see `turnover`."""
    vanish: float | None = None
    """The share of `nodes` that vanishes with its disks in the run. None is a real fleet's pace."""
    steady: bool = False
    """No node is deployed or vanishes, and one that is scaled in first waits for all its answers."""
    cache_keys: int = CASE_A_KEYS
    """In each cache node. The traffic's working set and the fading of counts scale with it."""
    processes: int | None = None
    """On this machine. None chooses by the rate and the cores."""
    one_each: bool = False
    """Give every node a process of its own."""
    machines: tuple[str, ...] = ()
    """`host:port` of each machine. Its cache nodes listen there and on the ports that follow."""
    index: int = 0
    """This machine's place in `machines`."""
    busiest_machines: int = 0
    """The first this many machines run the busiest cluster and nothing else. With 0, all run all."""
    start_us: int | None = None
    """The load begins at this true time, whether or not all is ready. None begins once it is."""
    true_offset_us: int | None = None
    """True time less this machine's monotonic clock. None trusts its wall clock, which then must not step."""
    batch_ticks: int = 1
    """A quiet lane gathers its requests for this many ticks, which spares a cache with many clients."""
    keys_dir: str | None = None
    """Each cache node writes the keys that it serves to a file here, for `replay.served_hits`."""
    clock_spread_s: float = 0
    """The nodes' wall clocks are spread evenly over this span, around the true time."""
    clock_step_s: float | None = None
    """Each wall clock jumps to another point of the spread this often."""
    late_nodes: int = 0
    """App nodes that join all at once, on top of `nodes`, and serve without waiting for a grant."""
    late_after_s: float | None = None
    """None leaves the moment to `Fleet.join_late`."""
    late_apart: bool = False
    """Nodes that join after the start do so in a new process, also when the others are packed."""
    only: tuple[int, ...] = ()
    """Run only the clusters with these numbers, each at the size that it has in the whole fleet."""
    slow_s: float = 0
    """One batch of requests in twenty takes this much longer to finish."""
    witness: bool = False
    """Keep a diary of each node's stamps and answers: see `witness`."""
    look_s: float = 0.002
    """How often the witness looks."""
    hold_at_edges: bool = True
    """Keep the clients' record exact, by never recording within clock error of a window's edge."""
    spool_dir: str | None = None
    """None for a temporary folder, which is kept only if it holds measurements that were not answered."""
    flush_s: float = 60
    """How long the nodes wait at the end for their last answers."""

    def __post_init__(self) -> None:
        for name, (low, high) in _LIMITS.items():
            if (value := getattr(self, name)) is not None and not low <= value <= high:
                raise InputError(f"The fleet's {name} must be from {low:,} to {high:,.0f}, not {value}.")
        if self.nodes < self.clusters:
            raise InputError(f"{self.clusters} clusters need at least as many nodes, not {self.nodes}.")
        if self.steady and (self.deploys or self.vanish):
            raise InputError("A steady fleet has no deploys and loses no machines. Give one or the other.")
        if self.one_each and self.processes is not None:
            raise InputError("Give either a number of processes or one process for each node, not both.")
        if not 0 <= self.index < max(1, len(self.machines)):
            raise InputError(
                f"The index counts from 0 in the list of machines. That has {len(self.machines)} "
                f"addresses, so {self.index} is not in it."
            )
        if len({split_address(machine) for machine in self.machines}) < len(self.machines):
            raise InputError("The list of machines has one address twice. Give each machine its own.")
        if self.busiest_machines and not 0 < self.busiest_machines < len(self.machines):
            raise InputError(
                f"The busiest cluster cannot have {self.busiest_machines} of {len(self.machines)} machines "
                "to itself. Leave at least one for the others."
            )

    def true_us(self) -> int:
        if self.true_offset_us is None:
            return _CLOCK.wall_us()
        return _CLOCK.monotonic_us() + self.true_offset_us

    @property
    def ticks(self) -> int:
        return round(self.duration_s / TICK_S)

    def arrived(self, rate: float, tick: int) -> int:
        """How many requests arrive before a tick, at that mean rate. The integral of the daily cycle."""
        seconds, turn = tick * TICK_S, 2 * math.pi / self.day_s
        return round(rate * (seconds + DAILY_SWING * (1 - math.cos(turn * seconds)) / turn))

    def traffic(self, cluster_number: int, cache_nodes: int) -> Traffic:
        seed = self.seed * 100_003 + cluster_number
        return Traffic(seed=seed).scaled(cache_nodes * self.cache_keys / CASE_A_KEYS)

    def cache(self) -> Cache:
        half_life_requests = CASE_A_HALF_LIFE_REQUESTS * self.cache_keys / CASE_A_KEYS
        return Cache(self.cache_keys, half_life_requests, seed=self.seed)


def expand_addresses(text: str) -> tuple[str, ...]:
    """Commas or spaces part them. As in a shell, `app-{08..10}:7400` stands for three."""
    addresses: list[str] = []
    for entry in text.replace(",", " ").split():
        if not (match := _RANGE.fullmatch(entry)):
            addresses.append(entry)
            continue
        before, first, last, after = match.groups()
        numbers = range(int(first), int(last) + 1)
        if not 0 < len(numbers) <= MAX_MACHINES - len(addresses):
            raise InputError(
                f"The range in {entry!r} must count upwards, to {MAX_MACHINES:,} machines at most."
            )
        addresses += (f"{before}{number:0{len(first)}}{after}" for number in numbers)
    return tuple(addresses)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.strip().rpartition(":")
    if not (host and port.isascii() and port.isdigit() and len(port) <= 5 and 0 < int(port) < 65536):
        raise InputError(f"{address!r} is not a machine's address. Write host:port, such as app-3:7400.")
    return host.strip("[]"), int(port)
