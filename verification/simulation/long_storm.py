"""A larger fleet that lives for minutes, is redeployed, loses machines and has long outages.

Segments are small here, and every bound on a shard is scaled to match. So whatever grows with time, nodes
or lateness soon outgrows a segment, as it would in hours on a real fleet.
"""

import asyncio
from typing import Any

from switchback.clock import SECOND_US
from switchback.log import archive, chain
from switchback.segments import pack
from switchback.server.ingest import limits
from verification.simulation.clocks import true_us
from verification.simulation.faults import Faults
from verification.simulation.network import LONGEST_DELAY_S
from verification.simulation.nodes import EXPERIMENTS, Node
from verification.simulation.world import World

LASTS_S = 200
SMALL_LIMITS: list[tuple[Any, str, float]] = [
    (pack, "MAX_SEGMENT_BYTES", 48 << 10),
    (chain, "CHAPTER_SEGMENTS", 20),
    (chain, "PACK_REPORTS_FROM_BYTES", 1 << 40),  # A bound must hold for seals that do not compress.
    (limits, "BUDGET_BYTES", 128 << 10),
    (limits, "STEP_OPENS", 8),
    (limits, "STEP_SEAL_BYTES", 4 << 10),
    (limits, "OPEN_SUMMARIES", 12),
    (limits, "MOST_PACKED_BYTES", 3 << 10),
    (limits, "ARCHIVE_MARKS", 8),
    (limits, "ARCHIVE_ANSWERS_BYTES", 2 << 10),
    (limits, "ANSWER_PAGE_BYTES", 8 << 10),
    (limits, "MOST_ANSWERS_BYTES", 16 << 10),
    (archive, "PAGE_MARKS", 4),
]
_CLUSTER = "cache-01"
_REQUESTS_PER_S = 1.0


async def long_storm(world: World) -> None:
    random = world.random
    for _ in range(random.randint(20, 40)):
        world.node(_CLUSTER, rate=_REQUESTS_PER_S)
    await world.started()
    end_us = true_us() + LASTS_S * SECOND_US
    missing_after_us = random.choice([5, 5, 90]) * SECOND_US
    for name in EXPERIMENTS[: random.randint(1, len(EXPERIMENTS))]:
        block_s = random.choice([2, 5, 10])
        experiment = world.experiment(
            name,
            [_CLUSTER],
            block_us=block_s * SECOND_US,
            blocks=LASTS_S // block_s,
            lease_us=random.choice([6, 30]) * SECOND_US,
            missing_after_us=missing_after_us,
        )
        await world.users.write("create", experiment)
    async with asyncio.TaskGroup() as tasks:
        faults = Faults(world, [_CLUSTER], tasks)
        short = [faults.server, faults.trap, faults.partition, faults.replay, faults.node_dies]
        for event in random.sample([_cut_off, _servers_down, _vanish, _redeploy, _redeploy], 3):
            tasks.create_task(event(world, random.uniform(0, LASTS_S / 4)))
        if random.random() < 0.5:
            tasks.create_task(_cut_often(world, end_us))
        while true_us() < end_us:
            tasks.create_task(random.choice(short)())
            await asyncio.sleep(random.uniform(0, 30))
            await world.users.read()
        world.install.traps.clear()
        faults.healed.set()
        world.evidence.note("HEALING")
    await asyncio.sleep(LONGEST_DELAY_S + 1)


async def _cut_often(world: World, end_us: int) -> None:
    """As apps do that flush each second. Late answers grow with batches, and not with measurements."""
    while true_us() < end_us:
        for node in world.nodes:
            if node.serving and node.process.running:
                node.process.soon(node.stream.cut)
        await asyncio.sleep(1)


async def _begin(world: World, wait_s: float, name: str) -> list[Node]:
    await asyncio.sleep(wait_s)
    world.evidence.counts[name] += 1
    world.evidence.note(f"FAULT {name}")
    return [node for node in world.nodes if node.serving and node.process.running]


async def _cut_off(world: World, wait_s: float) -> None:
    await _begin(world, wait_s, "long.cut_off")
    heal = world.network.cut((_CLUSTER,), ("s",))
    await asyncio.sleep(world.random.uniform(LASTS_S / 4, LASTS_S * 3 / 4))
    heal()


async def _servers_down(world: World, wait_s: float) -> None:
    await _begin(world, wait_s, "long.servers_down")
    machines = world.install.machines.values()
    for machine in machines:
        machine.server.process.kill()
    await asyncio.sleep(world.random.uniform(LASTS_S / 8, LASTS_S / 2))
    for machine in machines:
        machine.start()


async def _vanish(world: World, wait_s: float) -> None:
    nodes = await _begin(world, wait_s, "long.vanish")
    for node in world.random.sample(nodes, world.random.choice([1, len(nodes) // 2])):
        node.crash()
        node.client.abandoned = True


async def _redeploy(world: World, wait_s: float) -> None:
    for node in await _begin(world, wait_s, "long.redeploy"):
        if node.serving:
            world.node(_CLUSTER, rate=_REQUESTS_PER_S)
            node.close(None)
        await asyncio.sleep(world.random.uniform(0, 1))
