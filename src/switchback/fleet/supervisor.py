"""Runs this machine's part of the stand-in fleet: its worker processes, and the autoscaler over them.

with Fleet(FleetSpec(clusters=40, nodes=3000, rate=2e6), load_config()) as fleet:
    report = fleet.run()
"""

import contextlib
import math
import resource
import shutil
import socket
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple, Self

from switchback.clock import SECOND_US
from switchback.config import ClientConfig
from switchback.errors import InputError, SwitchbackError, UnavailableError
from switchback.fleet import layout, report
from switchback.fleet.autoscaler import Autoscaler
from switchback.fleet.child import Child
from switchback.fleet.latency import database_ms, mean_query_cost
from switchback.fleet.messages import NOTICE_TICKS, Orders, Setup, Staffing, Status
from switchback.fleet.recorder import Diary
from switchback.fleet.spec import TICK_S, FleetSpec
from switchback.fleet.tally import Tally
from switchback.schedule.versions import ExperimentRecord

STEP_S = 1.0
READY_TIMEOUT_S = 60.0
SILENCE_S = 120.0
"""A worker that says nothing for this long is taken for hung."""
CLOSING_S = 30.0
"""For the requests in flight and the lingering cache nodes, before the flush."""
POLL_S = 0.05


class Progress(NamedTuple):
    elapsed_s: float
    nodes: int
    recorded: int
    acknowledged: int
    shed: int


class Fleet:
    """Entering starts the nodes, and waits for their grants unless the spec has a start. Leaving ends them.

    `read_histories` gives the experiments to account for, and is called once a second. `cluster_configs`
    gives some clusters their own token or addresses.
    """

    def __init__(
        self,
        spec: FleetSpec,
        config: ClientConfig,
        read_histories: Callable[[], list[ExperimentRecord]] = list,
        cluster_configs: Mapping[str, ClientConfig] | None = None,
    ) -> None:
        self.spec = spec
        self.tally = Tally()
        """Filled when the run ends. `report.rows` lists it."""
        self.diaries: list[Diary] = []
        """Filled then too, if the spec asks for a witness."""
        self._configs = {each.name: config for each in layout.clusters(spec)} | dict(cluster_configs or {})
        self._read_histories = read_histories
        self.records: list[ExperimentRecord] = []
        self._plans = layout.processes(spec)
        self._groups = {group.cluster.name: group for group in layout.groups(spec)}
        self._scalers = {
            name: Autoscaler(len(group.weights), group.rate, spec.autoscale_s)
            for name, group in self._groups.items()
        }
        self._staffing = {name: Staffing(s.nodes, 0, s.utilization) for name, s in self._scalers.items()}
        self._database_size = 1.0
        self._sizes = [self._size()] * 3
        """The first, the least and the most."""
        self._addresses = layout.cache_addresses(spec)
        self._children: dict[int, Child] = {}
        self._start_s: float | None = None
        self._end_tick = spec.ticks
        self._late_joined = False
        self.late_join_s: float | None = None
        """When the late nodes start, on the monotonic clock, once that is settled."""
        self.late_spawn_us: int | None = None
        """The true time at which their processes were started, if they need new ones."""
        self._abandoned = False
        """Interrupted while already stopping: kill the workers, and leave the rest to their spools."""
        self._closed = threading.Event()
        self._cleanup = contextlib.ExitStack()

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as cleanup:
            _allow_many_files()
            self.records = self._read_histories()
            self._spool_dir = self.spec.spool_dir or tempfile.mkdtemp(prefix="switchback-fleet-")
            cleanup.callback(self._close)
            with contextlib.ExitStack() as sockets:
                caches = [cache for plan in self._plans for cache in plan.caches]
                bound = {cache: sockets.enter_context(_bind(self._addresses[cache])) for cache in caches}
                self._addresses |= {cache: each.getsockname()[:2] for cache, each in bound.items()}
                self._spawn({cache: each.fileno() for cache, each in bound.items()})
            threading.Thread(target=self._follow_histories, daemon=True).start()
            if self.spec.start_us is None:
                self._wait_ready()
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self._abandoned = kind is KeyboardInterrupt and self._end_tick < self.spec.ticks
        self._cleanup.close()

    @property
    def pids(self) -> list[int]:
        return [child.process.pid for child in list(self._children.values())]

    @property
    def settled_us(self) -> int:
        """With a witness: all that was recorded before this instant has been answered."""
        return min((status.settled_us for status in self._statuses()), default=0)

    def run(self, on_progress: Callable[[Progress], None] = lambda _: None) -> report.FleetReport:
        """Offer the load from the spec's start or in half a second, then flush and close every node."""
        start_s = self._start_s = time.monotonic() + self._until_start_s()
        stepped_s = start_s
        while not self._all_ended():
            time.sleep(POLL_S)
            if (elapsed_s := time.monotonic() - stepped_s) >= STEP_S:
                stepped_s += elapsed_s
                self._scale(elapsed_s)
                counts = self._counts()
                totals = counts["recorded"], counts["acknowledged"], counts["shed"]
                on_progress(Progress(stepped_s - start_s, self._size(), *totals))
        for child in self._children.values():
            if child.outcome:
                self.tally.merge(child.outcome.tally)
                self.diaries += child.outcome.diaries
        return self._report(start_s)

    def stop(self) -> None:
        """End the load early. Safe in a signal handler and from any thread."""
        self._end_tick = min(self._end_tick, self._notice_tick())

    def join_late(self) -> None:
        """Start the spec's late nodes, within two seconds. Safe from any thread."""
        self._late_joined = True

    def _until_start_s(self) -> float:
        if self.spec.start_us is None:
            return NOTICE_TICKS * TICK_S
        return (self.spec.start_us - self.spec.true_us()) / SECOND_US

    def _notice_tick(self) -> int:
        if self._start_s is None:
            return 0
        return max(0, int((time.monotonic() - self._start_s) / TICK_S) + NOTICE_TICKS)

    def _orders(self) -> Orders:
        backend_ms = database_ms(self._query_cost(), self._database_size)
        return Orders(self._start_s, self._end_tick, self._staffing, self.records, backend_ms)

    def _query_cost(self) -> float:
        return mean_query_cost([use for status in self._statuses() for use in status.database_uses])

    def _spawn(self, listeners: Mapping[layout.CachePlan, int]) -> None:
        """Start every process that has a node to run."""
        for number, plan in enumerate(self._plans):
            needed = plan.caches or any(
                lane.nodes(self._staffing[lane.group.cluster.name].nodes) for lane in plan.lanes
            )
            if needed and number not in self._children:
                mine = [listeners[cache] for cache in plan.caches]
                orders = self._orders()
                setup = Setup(self.spec, plan, self._configs, self._spool_dir, self._addresses, mine, orders)
                self._children[number] = Child(setup, self._orders)

    def _wait_ready(self) -> None:
        deadline_s = time.monotonic() + READY_TIMEOUT_S
        while not self._all_ended() and self._end_tick:
            statuses = self._statuses()
            unready = [problem for status in statuses for problem in status.node_problems]
            unreached = {address for status in statuses for address in status.unreached_caches}
            if len(statuses) == len(self._children):
                if not unready and not unreached:
                    return
                if time.monotonic() > deadline_s:
                    raise _not_ready(unready, unreached)
            time.sleep(POLL_S)

    def _all_ended(self) -> bool:
        """Raises if a worker has died or hangs."""
        ended = [child for child in self._children.values() if child.ended]
        for child in self._children.values():
            pid = child.process.pid
            if child in ended and child.outcome is None:
                raise SwitchbackError(
                    f"A process of the fleet (pid {pid}) died, with status {child.process.returncode}. "
                    f"To deliver what it recorded, run the fleet again with --spool-dir {self._spool_dir}"
                )
            if child not in ended and time.monotonic() - child.heard_s > SILENCE_S:
                raise SwitchbackError(f"A process of the fleet (pid {pid}) is silent after {SILENCE_S:g} s.")
        if ended:
            self.stop()
        return len(ended) == len(self._children)

    def _scale(self, elapsed_s: float) -> None:
        if (from_tick := self._notice_tick()) >= self._end_tick:
            return
        if self.spec.late_after_s is not None and from_tick * TICK_S >= self.spec.late_after_s:
            self.join_late()
        if self._late_joined and self.late_join_s is None and self._start_s is not None:
            self.late_join_s = self._start_s + from_tick * TICK_S
            self.late_spawn_us = self.spec.true_us()
        if window_s := self.spec.database_autoscale_s:
            self._database_size -= (self._query_cost() - self._database_size) * math.expm1(
                -elapsed_s / window_s
            )
        statuses, staffing = self._statuses(), {}
        for name, scaler in self._scalers.items():
            if len(statuses) == len(self._children):
                scaler.observe(sum(status.loads.get(name, 0) for status in statuses), elapsed_s)
            nodes = scaler.nodes + bool(self.late_join_s) * self._groups[name].late_nodes
            old = self._staffing[name]
            utilization = scaler.utilization * scaler.nodes / nodes
            staffing[name] = Staffing(nodes, old.from_tick if nodes == old.nodes else from_tick, utilization)
        self._staffing = staffing
        first, least, most = self._sizes
        self._sizes = [first, min(least, self._size()), max(most, self._size())]
        self._spawn({})

    def _follow_histories(self) -> None:
        while not self._closed.wait(STEP_S):
            with contextlib.suppress(SwitchbackError):
                if (records := self._read_histories()) != self.records:
                    self.records = records

    def _size(self) -> int:
        return sum(staffing.nodes for staffing in self._staffing.values())

    def _statuses(self) -> list[Status]:
        return [child.status for child in list(self._children.values()) if child.status]

    def _counts(self) -> Counter[str]:
        return sum((status.counts for status in self._statuses()), Counter())

    def _close(self) -> None:
        self.stop()
        self._closed.set()
        deadline_s = time.monotonic() + (0 if self._abandoned else self.spec.flush_s + CLOSING_S)
        try:
            while not all(child.ended for child in self._children.values()) and time.monotonic() < deadline_s:
                time.sleep(POLL_S)
        finally:
            for child in self._children.values():
                child.kill()
        spooled = (path.is_file() for path in Path(self._spool_dir).rglob("[!.]*"))
        if self.spec.spool_dir is None and not any(spooled):
            shutil.rmtree(self._spool_dir)

    def _report(self, start_s: float) -> report.FleetReport:
        counts, statuses = self._counts(), self._statuses()
        duration_s = max(1, self._end_tick) * TICK_S
        taken_s = max(duration_s, *(status.loaded_until_s - start_s for status in statuses), 0)
        cpu_s = sum(status.cpu_s for status in statuses)
        first, least, most = self._sizes
        outcomes = [child.outcome for child in self._children.values() if child.outcome]
        lost_nodes = [node for outcome in outcomes for node in outcome.lost_nodes]
        left = counts["scale_in"] + counts["deploy"] + counts["vanished"] + counts["crashed"]
        return report.FleetReport(
            recorded=counts["recorded"],
            acknowledged=counts["acknowledged"],
            late=counts["late"],
            dropped=counts["dropped"],
            lost=counts["lost"],
            unanswered=_unanswered(counts),
            offered=counts["offered"],
            shed=counts["shed"],
            unserved=counts["unserved"],
            untimed=counts["untimed"],
            duration_s=round(duration_s, 3),
            offered_rate=counts["offered"] / duration_s,
            achieved_rate=(counts["offered"] - counts["shed"]) / taken_s,
            interrupted=self._end_tick < self.spec.ticks,
            nodes=report.NodeCounts(
                start=first,
                least=least,
                most=most,
                end=counts["opened"] - left,
                opened=counts["opened"],
                retired=counts["scale_in"],
                deployed=counts["deploy"],
                vanished=counts["vanished"],
                crashed=counts["crashed"],
                cache=sum(len(plan.caches) for plan in self._plans),
            ),
            slowest_join_s=max((status.slowest_join_s for status in statuses), default=0.0),
            processes=len(self._children),
            cpu_s=cpu_s,
            cores=cpu_s / taken_s,
            spool_dir=self._spool_dir if _unanswered(counts) else None,
            lost_nodes=sorted(lost_nodes, key=lambda node: node.at_us),
            by_cluster=dict(sorted(self.tally.by_cluster.items())),
            accounts=report.accounts(self.tally, self.records),
        )


def _unanswered(counts: Counter[str]) -> int:
    return counts["recorded"] - sum(counts[fate] for fate in ("acknowledged", "late", "dropped", "lost"))


def _allow_many_files() -> None:
    """Workers inherit the limit, and every node has a socket and a spool."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (10_240 if most == resource.RLIM_INFINITY else most, most))


def _bind(address: tuple[str, int]) -> socket.socket:
    try:
        family, *_, place = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)[0]
        return socket.create_server(place, family=family, backlog=4096)
    except (OSError, UnicodeError) as error:
        raise InputError(
            f"A cache node cannot listen on {address[0]}:{address[1]}: {error}. "
            "Is the index this machine's, and are the ports free?"
        ) from error


def _not_ready(problems: list[str], caches: set[tuple[str, int]]) -> UnavailableError:
    if problems:
        return UnavailableError(
            f"{len(problems)} nodes had no grant after {READY_TIMEOUT_S:g} s. {max(problems)}\n"
            "Check `switchback status`, and that `node_token` covers the fleet's clusters."
        )
    host, port = min(caches)
    return UnavailableError(
        f"{len(caches)} cache nodes, such as {host}:{port}, did not answer in {READY_TIMEOUT_S:g} s. "
        "Start the fleet on every machine, with the same options and the same `node_token`."
    )
