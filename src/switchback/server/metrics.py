"""A server's metrics for Prometheus: what ingest counts as it works, and state that is read at each scrape.

Only servers, workers, clusters and caches in trouble are labels, and no counter has a cluster or an arm.
Nothing here reads a tally, so nothing can show an open block.
"""

import asyncio
import collections
import math
import time
from collections.abc import Collection, Iterable, Mapping
from typing import Protocol, get_args

from prometheus_client import CollectorRegistry, Counter, Histogram, Summary

from switchback.clock import SECOND_US
from switchback.ledger.ledger import Ledger
from switchback.ledger.seal import Seal
from switchback.ledger.shards import FIRST
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import State
from switchback.segments.replicated.disks import DiskHealth
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time.keeper import FleetTime
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.shard import Ready
from switchback.server.placement.briefing import Report
from switchback.server.placement.health import HealthMonitor
from switchback.server.placement.membership import Membership
from switchback.service.exposition import Scrape
from switchback.wire.batch import Group
from switchback.wire.messages import Refuse
from switchback.wire.stamp import Status

_COMMIT_BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10)


class Meters:
    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        answers = self._counter(
            "measurements", "Measurements that were committed, by the node's answer.", "answer"
        )
        self._acknowledged, self._late = answers.labels("acknowledged"), answers.labels("late")
        self._commit_s = Histogram(
            "switchback_commit_duration_seconds",
            "From storing a cycle's segments to moving its heads, retries included.",
            buckets=_COMMIT_BUCKETS_S,
            registry=self.registry,
        )
        phases = Summary(
            "switchback_commit_phase_seconds",
            "An owner's time in each phase of its commits.",
            ["phase"],
            registry=self.registry,
        )
        self.stepping, self.storing, self.moving = map(phases.labels, ("step", "segments", "metadata"))
        self.retries = self._counter("commit_retries", "Commits that found the metadata changed.")
        failures = self._counter("commit_failures", "Attempts that failed and were repeated.", "store")
        self.segment_failures, self.metadata_failures = map(failures.labels, ("segments", "metadata"))
        self._seals = self._counter("seals", "Blocks that were sealed.")
        self._missing = self._counter("missing_streams", "Streams named missing, once for each seal.")
        self._sealed = self._counter(
            "sealed_measurements", "Measurements in those seals, once for each experiment.", "tally"
        )
        for tally in "included", "washout", "excluded":
            self._sealed.labels(tally)

    def committed(self, steps: Iterable[Ready], took_us: int) -> None:
        delivered = late = 0
        for step in steps:
            delivered += step.delivered
            late += step.late
            for report in step.reports:
                if isinstance(report, Seal):
                    self._count_seal(report)
        self._acknowledged.inc(delivered - late)
        self._late.inc(late)
        self._commit_s.observe(took_us / SECOND_US)

    def _count_seal(self, seal: Seal) -> None:
        self._seals.inc()
        self._missing.inc(len({gap.stream for gap in seal.missing if gap.stream}))
        for tally, count in seal.counts.items():
            self._sealed.labels(tally).inc(count)

    def _counter(self, name: str, meaning: str, *labels: str) -> Counter:
        return Counter(f"switchback_{name}_total", meaning, labels, registry=self.registry)


class Parts(Protocol):
    """Of a server's core."""

    meters: Meters
    membership: Membership
    health: HealthMonitor
    time: FleetTime
    catalog: Catalog
    shards: Mapping[str, OwnedShard]

    def faults(self) -> list[str]: ...

    @property
    def healthy(self) -> bool: ...


async def of_process(core: Parts) -> Scrape:
    """What a server's own process and each of its workers have."""
    scrape = Scrape()
    scrape.include_process()
    scrape.include(core.meters.registry.collect())
    is_spare = bool(core.membership.identity.worker_of) and not core.shards
    # A spare owner hears of few heartbeats, but of each that fails.
    could_work = not core.health.contact.heartbeat_failed and bool(core.time.now() and core.catalog.revision)
    scrape.gauge(
        "ready", "1 if it has the metadata store and fleet time.", core.healthy or (is_spare and could_work)
    )
    if not is_spare:
        silent_s = core.health.silent_us() / SECOND_US
        scrape.gauge(
            "heartbeat_age_seconds",
            "Since it last wrote to the metadata store.",
            silent_s if math.isfinite(silent_s) else None,
        )
    shards = list(core.shards.values())
    for state, held in ("serving", True), ("replaying", False):
        count = sum(bool(shard.held) is held for shard in shards)
        scrape.gauge("shards", "Shards that it owns.", count, state=state)
    scrape.gauge("shard_faults", "Shards that have had a fault lately.", len(core.faults()))
    if now := core.time.now():
        error_s = (now.high_us - now.low_us) / 2 / SECOND_US
        scrape.gauge("clock_error_seconds", "The most that its fleet time can be off.", error_s)
        halted = {name for name, record in core.catalog.records.items() if record.halted_us is not None}
        for shard in shards:
            if shard.held:
                _add_cluster(scrape, shard, shard.held.ledger, now.low_us, halted)
                await asyncio.sleep(0)
    return scrape


def _add_cluster(
    scrape: Scrape, shard: OwnedShard, ledger: Ledger, now_us: int, halted: Collection[str]
) -> None:
    state = ledger.state
    place = {"cluster": state.cluster} | ({} if state.start == FIRST else {"shard": state.start})

    def gauge(name: str, meaning: str, value: float, **labels: str) -> None:
        scrape.gauge(f"cluster_{name}", meaning, value, **place, **labels)

    plans = state.unsealed()
    roster = {key: stream for key, stream in ledger.state.roster.streams.items() if stream.ended_us is None}
    connected = roster.keys() & shard.senders.by_stream.keys()
    gauge("streams", "Streams on the roster.", len(connected), state="connected")
    gauge("streams", "Streams on the roster.", len(roster) - len(connected), state="away")
    for each in shard.cache_troubles():
        gauge(
            "cache_trouble",
            "1 for each cache that needs attention.",
            1,
            cache=each.cache,
            trouble=each.trouble,
        )
    running = [plan for plan in plans if plan.experiment not in halted and plan.end_us > now_us]
    gauge(
        "unconfirmed_streams",
        "Connected streams whose latest batch had measurements, but none with a confirmed arm.",
        sum(_unconfirmed(shard.senders.by_stream[key].groups, running) for key in connected),
    )
    gauge(
        "backlog_seconds",
        "How far the slowest connected stream's watermark is behind.",
        _age_s((roster[key].watermark_us for key in connected), now_us),
    )
    gauge(
        "seal_lag_seconds",
        "How long ago its oldest unsealed block ended, or 0.",
        _age_s((plan.end_us for plan in plans), now_us),
    )


def _age_s(times_us: Iterable[int], now_us: int) -> float:
    return (now_us - min([now_us, *times_us])) / SECOND_US


def _unconfirmed(groups: tuple[Group, ...], running: list[BlockPlan]) -> bool:
    if not (groups and running):
        return False
    confirmed = {s.experiment for group in groups for s in group.stamps if s.status is Status.CONFIRMED}
    return any(plan.experiment not in confirmed and plan.start_us <= groups[0].first_us for plan in running)


def add_install(scrape: Scrape, core: Parts) -> None:
    """The whole install, as this server last saw it."""
    for name, member in core.membership.servers.items():
        scrape.gauge("server_up", "1 if that server's heartbeat is moving.", member.live, server=name)
    assignment = core.membership.assignment
    unowned = [
        c for c in core.catalog.clusters() if not all(map(assignment.assigned_owner, assignment.shards_of(c)))
    ]
    scrape.gauge("unowned_clusters", "Clusters of experiments that no live server owns.", len(unowned))
    scrape.gauge(
        "broken_records", "Experiments and credentials that it cannot use.", len(core.catalog.broken)
    )
    if now := core.time.now():
        offset_s = time.time() - now.middle_us / SECOND_US
        scrape.gauge("wall_clock_offset_seconds", "This machine's wall clock minus fleet time.", offset_s)
        states = collections.Counter(record.state(now.middle_us) for record in core.catalog.records.values())
        for state in get_args(State):
            scrape.gauge("experiments", "Experiments, by state.", states[state], state=state)


def add_door(scrape: Scrape, report: Report, worker: str) -> None:
    scrape.gauge("connections", "Nodes that are connected to it.", report.connections, worker=worker)
    for code in get_args(Refuse.__annotations__["code"]):
        count, meaning = report.refusals.get(code, 0), "Nodes' connections that were ended by a refusal."
        scrape.counter("refusals", meaning, count, code=code, worker=worker)


def add_storage(scrape: Scrape, health: DiskHealth) -> None:
    failing = health.full or bool(health.failure)
    scrape.gauge("storage_failing", "1 if its disk is full, or its disk or bucket refuses writes.", failing)
    if not health.bucket:
        scrape.gauge("storage_stored_bytes", "Segments on its disk.", health.stored_bytes)
        scrape.gauge("storage_free_bytes", "Room on its disk.", health.free_bytes)
        scrape.gauge("storage_short_packs", "Packs of this server that lack a copy.", health.short_packs)
        lost_bytes = health.lost_bytes or (0 if health.logs_checked else None)
        scrape.gauge("storage_lost_bytes", "Named by the logs, with no good copy that answers.", lost_bytes)
