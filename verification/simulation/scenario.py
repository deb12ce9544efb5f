"""One seed: a fleet, experiments and faults drawn from it; then healing; then the checkers."""

import asyncio
import contextlib
import gc
import logging
import traceback
from collections import Counter
from collections.abc import Iterator
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec
from blake3 import blake3

from switchback.clock import SECOND_US
from switchback.log import archive, chain
from switchback.schedule.experiment import DEFAULT_LEASE_US, DEFAULT_MISSING_AFTER_US, Experiment, Metric
from switchback.segments.replicated import repair, writer
from switchback.server.catalog import copies
from switchback.server.ingest import limits
from verification.simulation import audits, checkers, races, rebuilds, regions, zones
from verification.simulation.clocks import EPOCH_US, true_us
from verification.simulation.evidence import Evidence
from verification.simulation.faults import Faults
from verification.simulation.long_storm import SMALL_LIMITS, long_storm
from verification.simulation.loop import running_process, simulate, virtual_loop
from verification.simulation.network import LONGEST_DELAY_S
from verification.simulation.nodes import EXPERIMENTS
from verification.simulation.pausing import keep_pausing
from verification.simulation.rawlog import Stored
from verification.simulation.repairs import Repairs
from verification.simulation.story import story
from verification.simulation.world import SEALS_WITHIN_S, StuckError, World

FAULTS_LAST_S = 22

PRECISIONS_PERCENT = {"alpha": 1.0, "gamma": 0.1}
"""The other experiment keeps exact values."""


class Result(NamedTuple):
    seed: int
    failures: dict[str, list[str]]
    """By promise, or `progress`, `bounds`, `audit`, or `crash` for an exception in the production code."""
    counts: Counter[str]
    fingerprint: str
    """Of the whole history."""
    trace: list[str]


def run_seed(
    seed: int,
    *,
    trace: bool = False,
    crash_at: str | None = None,
    long: bool = False,
    racing: bool = False,
    zoned: bool = False,
    rebuilding: bool = False,
    regional: bool = False,
    pausing: bool = False,
) -> Result:
    """`crash_at` is a step at which servers keep dying, on top of the seed's own faults."""
    gc.collect()
    with patch.object(logging, "lastResort", logging.NullHandler()):  # Nodes warn while the loop unwinds.
        return simulate(_run(seed, trace, crash_at, long, racing, zoned, rebuilding, regional, pausing))


def run_repairs(seed: int, *, trace: bool = False) -> Result:
    """Repairs may lose what they say, so these seeds have an oracle of their own."""
    gc.collect()
    with patch.object(logging, "lastResort", logging.NullHandler()):
        return simulate(_run_repairs(seed, trace))


async def _run_repairs(seed: int, trace: bool) -> Result:
    world = World(seed, 3 if seed % 5 == 0 else 1)
    small: list[tuple[Any, str, float]] = [
        (chain, "CHAPTER_SEGMENTS", world.random.choice([5, 20, chain.CHAPTER_SEGMENTS])),
        (writer, "PACK_BYTES", 16 << 10),
        (limits, "SPLIT_STREAMS", 2 if seed % 3 == 0 else 100),
        (copies, "HEADS_EVERY_S", world.random.choice([5, copies.HEADS_EVERY_S])),
    ]
    repairs, evidence = Repairs(world), world.evidence
    failures = repairs.record.failures
    with _patched(world, small), _logs(evidence, trace):
        try:
            await repairs.run()
        except* StuckError as stuck:
            failures["progress"] += map(str, stuck.exceptions)
        except* Exception as crashes:
            virtual_loop().errors += crashes.exceptions
    if errors := virtual_loop().errors:
        failures["crash"] = ["".join(traceback.format_exception(error)) for error in errors]
        errors.clear()
    evidence.counts["seconds"] = (true_us() - EPOCH_US) // SECOND_US
    evidence.counts["measurements.recorded"], evidence.counts["seals"] = (
        len(evidence.requests),
        len(evidence.seen),
    )
    notes = [f"{(at_us - EPOCH_US) / SECOND_US:9.3f} {text}" for at_us, text in evidence.trace if trace]
    return Result(seed, dict(failures), evidence.counts, "", notes)


async def _run(
    seed: int,
    trace: bool,
    crash_at: str | None,
    long: bool,
    racing: bool,
    zoned: bool,
    rebuilding: bool,
    regional: bool,
    pausing: bool,
) -> Result:
    layout = regions.ZONES if regional else zones.LAYOUTS[seed % len(zones.LAYOUTS)] if zoned else ""
    servers = (3, 1)[seed % 4 == 0] if racing else (3, 3, 3, 1, 3, 3, 3, 3, 3, 5)[seed % 10]
    world = World(seed, len(layout) or servers, layout)
    evidence, failures = world.evidence, {}
    small = races.SMALL_LIMITS if racing else _long_limits(seed) if long else _small_limits(world)
    if rebuilding:
        small = [*small, (copies, "HEADS_EVERY_S", world.random.choice([2, 7, copies.HEADS_EVERY_S]))]
    with _patched(world, small), _logs(evidence, trace):
        try:
            if zoned and seed % 4:  # The rest of its seeds are ordinary storms, in zones.
                await zones.lose_a_zone(world)
            elif regional:
                await regions.lose_a_region(world, with_homes=seed % 2 == 0)
            elif rebuilding:
                await rebuilds.lose_etcd(world)
            else:
                await (
                    races.races(world)
                    if racing
                    else long_storm(world)
                    if long
                    else _storm(world, crash_at, pausing)
                )
            await world.all_seal()
            if not world.install.oversized:
                await world.settle()
                await _nothing_stays_open(world)
            if racing and (
                problems := await audits.problems(world.install, Stored(world.install), world.random)
            ):
                failures["audit"] = problems
        except* StuckError as stuck:
            failures["progress"] = list(map(str, stuck.exceptions))
    if errors := virtual_loop().errors:
        failures["crash"] = ["".join(traceback.format_exception(error)) for error in errors]
        errors.clear()
    if sizes := world.install.oversized:
        failures["bounds"] = [f"{size:,} bytes did not fit in a segment" for size in sizes]
        return Result(seed, failures, evidence.counts, "", [])
    stored = Stored(world.install)
    failures.update(checkers.broken_promises(evidence, stored))
    _count(evidence, stored)
    record = evidence.trace if not trace else [note for note in evidence.trace if note[1][0] != " "]
    fingerprint = blake3(msgspec.msgpack.encode([record, world.install.metadata.writes])).hexdigest(8)
    return Result(seed, failures, evidence.counts, fingerprint, story(evidence, stored) if trace else [])


async def _nothing_stays_open(world: World) -> None:
    """Not even a block that a halt has taken out of the schedule."""

    def settled() -> bool:
        return not any(log.left_open() for log in Stored(world.install).logs.values())

    await world.until("every block that was opened is sealed or dropped", settled, SEALS_WITHIN_S, 5)


def _long_limits(seed: int) -> list[tuple[Any, str, float]]:
    """Every third seed splits its cluster."""
    splits: list[tuple[Any, str, float]] = [(limits, "SPLIT_STREAMS", 12), (limits, "PARTS_AHEAD", 2)]
    return SMALL_LIMITS + splits * (seed % 3 == 0)


def _small_limits(world: World) -> list[tuple[Any, str, float]]:
    """So that half a minute of light traffic reaches checkpoints, packs, full steps, scrubs and splits."""
    choices: list[tuple[Any, str, list[float]]] = [
        (chain, "CHAPTER_SEGMENTS", [3, 8, 20]),
        (writer, "PACK_BYTES", [32 << 10]),
        (limits, "BUDGET_BYTES", [8 << 10]),
        (repair, "MIN_SCRUB_REST_S", [5, 10, 10]),
        (limits, "STEP_OPENS", [2]),
        (limits, "STEP_SEALS", [1]),
        (limits, "OPEN_SUMMARIES", [3]),
        (limits, "ARCHIVE_MARKS", [1, 2]),
        (limits, "ARCHIVE_ANSWERS_BYTES", [1, 100]),
        (archive, "PAGE_MARKS", [1]),
        (limits, "SPLIT_STREAMS", [1, 2, 3]),
        (limits, "SPLIT_VALUES_PER_S", [20]),
        (limits, "PARTS_AHEAD", [1, 2]),
    ]
    return [
        (module, name, world.random.choice([*small, getattr(module, name)]))
        for module, name, small in choices
    ]


@contextlib.contextmanager
def _patched(world: World, values: list[tuple[Any, str, float]]) -> Iterator[None]:
    with contextlib.ExitStack() as patches:
        for module, name, value in values:
            patches.enter_context(patch.object(module, name, value))
            world.evidence.note(f"{name} = {value}")
        yield


@contextlib.contextmanager
def _logs(evidence: Evidence, wanted: bool) -> Iterator[None]:
    class Notes(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            error = record.exc_info and record.exc_info[1]
            if error and record.name.startswith("switchback.server"):  # It was contained, but is a bug.
                virtual_loop().errors.append(error)
            if wanted:
                process = running_process()
                evidence.note(f"  {process.place if process else ''}: {record.getMessage()}")

    logger = logging.getLogger("switchback")
    level = logger.level
    logger.setLevel(logging.INFO if wanted else logging.ERROR)
    try:
        with patch.object(logger, "handlers", [Notes()]), patch.object(logger, "propagate", False):
            yield
    finally:
        logger.setLevel(level)


async def _storm(world: World, crash_at: str | None, pausing: bool = False) -> None:
    """Each seed has only some kinds of fault, so that a rare kind is not always drowned by the others."""
    random = world.random
    clusters = [f"cache-{n:02}" for n in range(1, random.randint(1, 3) + 1)]
    world.network.latency_s = random.choice([0.001, 0.005, 0.04])
    for cluster in clusters:
        for _ in range(random.randint(1, 3)):
            world.node(cluster, cache=random.random() < 0.3)
    await asyncio.sleep(random.choice([0, 2, 2, 2]))
    end_us = true_us() + FAULTS_LAST_S * SECOND_US
    async with asyncio.TaskGroup() as tasks:
        faults = Faults(world, clusters, tasks)
        kinds = random.sample(faults.all(), random.randint(3, len(faults.all())))
        gap_s = random.choice([0.8, 1.5, 3])
        for order, name in enumerate(EXPERIMENTS[: random.randint(1, len(EXPERIMENTS))]):
            tasks.create_task(_operate(world, faults, name, clusters, random.uniform(0, 5 * order), end_us))
        tasks.create_task(_read(world, end_us))
        if pausing:
            tasks.create_task(keep_pausing(world, clusters, end_us))
        while true_us() < end_us:
            tasks.create_task(random.choice(kinds)())
            if crash_at and random.random() < gap_s / 4:
                tasks.create_task(faults.trap_at(crash_at, random.choice(["crash", "power_loss"])))
            await asyncio.sleep(min(random.expovariate(1 / gap_s), (end_us + 1 - true_us()) / SECOND_US))
        world.install.traps.clear()
        faults.healed.set()
        world.evidence.note("HEALING")
    await asyncio.sleep(LONGEST_DELAY_S + 1)  # A create may still land.


async def _read(world: World, end_us: int) -> None:
    while true_us() < end_us:
        await asyncio.sleep(world.random.uniform(0, 3))
        await world.users.read()


async def _operate(
    world: World, faults: Faults, name: str, clusters: list[str], wait_s: float, end_us: int
) -> None:
    random = world.random
    block_us = random.choice([700_000, 1_500_000, 2_000_000, 3_300_000, 5_000_000])

    def draw(start_us: int) -> Experiment:
        pairs = max(1, (end_us - start_us) // (2 * block_us) + random.randint(0, 1))
        return world.experiment(
            name,
            random.sample(clusters, max(random.randint(1, len(clusters)) for _ in range(2))),
            start_us=start_us,
            block_us=block_us,
            washout_us=random.choice([0, block_us // 4]),
            blocks=2 * pairs,
            metrics={"value": Metric("lower", precision_percent=PRECISIONS_PERCENT.get(name))},
            treatment={name: f"new-{random.randrange(3)}"},
            lease_us=random.choice(
                [SECOND_US, 3 * SECOND_US, 3 * SECOND_US, 6 * SECOND_US, DEFAULT_LEASE_US]
            ),
            missing_after_us=random.choice(
                [SECOND_US, 4 * SECOND_US, 8 * SECOND_US, DEFAULT_MISSING_AFTER_US]
            ),
            coin=random.choice(["matched", "fleet", "independent"]),
        )

    await asyncio.sleep(wait_s)
    while true_us() < end_us and name not in (known := {h.name: h for h in world.records()}):
        await world.users.write("create", draw(true_us() + random.randint(550_000, 2 * SECOND_US)))
        await asyncio.sleep(0.3)
    while true_us() + (wait_s := random.expovariate(1 / 4)) * SECOND_US < end_us:
        await asyncio.sleep(wait_s)
        if random.random() < 0.08:
            await world.users.halt(name)
            await faults.echo()  # An old grant can do most harm now.
        else:
            await world.users.write("edit", draw(known[name].experiment.start_us))


def _count(evidence: Evidence, stored: Stored) -> None:
    """What happened, so that a run can show that it tested something."""
    counts = evidence.counts
    counts["seconds"] = (true_us() - EPOCH_US) // SECOND_US
    counts["measurements.recorded"] = sum(served.finished_us is not None for served in evidence.requests)
    counts["fleet_time.unsteady"] += not evidence.time_was_steady
    for one in stored.logs.values():
        counts["measurements.stored"] += len(one.rows)
        counts["measurements.late"] += sum(note.count for note in one.late)
        counts["seals"] += len(one.seals)
        counts["seals.merged"] += sum(len(parts) > 1 for parts in one.closed.values())
        counts["blocks.dropped"] += len(one.dropped)
        counts["gone.unlisted"] += sum(seal.unlisted_gone for seal in one.seals)
        counts["splits"] += len(one.born_us) - 1
        for seal in one.seals:
            counts.update({f"tally.{name}": count for name, count in seal.counts.items()})
            counts.update({f"excluded.{reason}": sum(slices) for reason, slices in seal.excluded.items()})
            counts.update(f"missing.{missing.reason}" for missing in seal.missing)
