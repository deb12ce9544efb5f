"""The reconnect grace: a cluster is cut off across a boundary, under default settings, and gains nodes."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.ledger.seal import Seal
from verification.simulation import checkers, meta
from verification.simulation.clocks import true_us
from verification.simulation.rawlog import Stored
from verification.simulation.world import World

CUT_OFF, SPARED = "cache-01", "cache-02"
KINDS = ("partition", "one_way", "metadata", "crash", "pause")
"""The first two spare the other cluster. The rest befall every server."""


class Outage(NamedTuple):
    failures: dict[str, list[str]]
    left_out: int
    """Nodes born during the outage, before the boundary, that are not in the seal."""
    late: int
    healed_us: int
    slowest_return_us: int
    """From the heal until the last node was connected."""
    seals: dict[str, Seal]
    """Of the block before the boundary, by cluster."""


async def outage(seed: int, kind: str, lasts_s: float, servers: int = 3, newborns: int = 8) -> Outage:
    """There is one old node, so the grace that its return starts is all that the new ones get."""
    world = World(seed, servers)
    random = world.random
    world.network.latency_s = random.choice([0.002, 0.02])
    await world.started()
    before_s = lasts_s * random.uniform(0.1, 0.9)
    experiment = world.experiment(
        "alpha", [CUT_OFF, SPARED], block_us=round((before_s + 5) * SECOND_US), blocks=2
    )
    await world.users.write("create", experiment)
    world.node(SPARED, rate=0.5)
    nodes = [world.node(CUT_OFF, rate=0.5)]
    await asyncio.sleep((experiment.start_of(1) - true_us()) / SECOND_US - before_s)
    heal = _begin(world, kind)
    for _ in range(newborns):
        nodes.append(world.node(CUT_OFF, rate=0.5))
        await asyncio.sleep(before_s / newborns)
    await asyncio.sleep(lasts_s - before_s)
    heal()
    healed_us = true_us()
    await world.until("all connect", lambda: all(node.stream.stats().connected for node in nodes), 30, 0.05)
    slowest_us = true_us() - healed_us
    await world.settle()
    stored = Stored(world.install)
    seals = {cluster: log.seals[0] for cluster, log in stored.logs.items()}
    left_out = {node.client.stream for node in nodes} - {member.stream for member in seals[CUT_OFF].roster}
    late = sum(note.count for note in stored.logs[CUT_OFF].late)
    failures = checkers.broken_promises(world.evidence, stored)
    return Outage(failures, len(left_out), late, healed_us, slowest_us, seals)


def _begin(world: World, kind: str) -> Callable[[], object]:
    if kind == "metadata":
        return world.network.cut(("s",), (meta.PLACE,))
    if kind in ("partition", "one_way"):
        return world.network.cut((CUT_OFF,), ("s",), one_way=kind == "one_way")
    machines = world.install.machines.values()
    for machine in machines:
        machine.server.process.kill() if kind == "crash" else machine.server.process.pause()

    def heal() -> None:
        for machine in machines:
            machine.server.process.resume()
            machine.start()

    return heal
