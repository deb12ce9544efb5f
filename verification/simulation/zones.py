"""A zone is destroyed, cut off or paused under load, at some step of a commit by an owner in it.

The other zones' disks are slow, so the two syncs that come first are its own whenever it has two copies.
"""

import asyncio
from collections.abc import Callable

from switchback.clock import SECOND_US
from verification.simulation import meta
from verification.simulation.clocks import true_us
from verification.simulation.nodes import Node
from verification.simulation.servers import STEPS, Machine
from verification.simulation.world import REPAIRS_WITHIN_S, StuckError, World

LAYOUTS = ("aaabbbccc", "abcabc", "aaabbbccc", "aaaabc", "aabbccdd")
"""The zone of each server, by seed."""
LONGEST_WAIT_S = 15
_KINDS = ("destroyed", "destroyed", "cut_off", "cut_one_way", "paused")
_CLUSTERS = ["cache-01", "cache-02", "cache-03"]


async def lose_a_zone(world: World) -> None:
    random, install = world.random, world.install
    world.network.latency_s = random.choice([0.001, 0.005, 0.04])
    await world.started()
    nodes = [world.node(cluster) for cluster in _CLUSTERS for _ in range(2)]
    await world.users.write("create", world.experiment("alpha", _CLUSTERS, block_us=3 * SECOND_US, blocks=8))
    await asyncio.sleep(4)
    owner = install.owner(_CLUSTERS[0]) or install.machines["s1"]
    doomed = [machine for machine in install.machines.values() if machine.zone == owner.zone]
    for machine in install.machines.values():
        machine.disk.sync_s = 0.002 if machine in doomed else random.choice([0.02, 0.2])
    kind, step = random.choice(_KINDS), random.choice([s for s in STEPS if s.startswith(("commit", "seal"))])
    struck = asyncio.get_running_loop().create_future()

    def spring(machine: Machine) -> None:
        if machine in doomed:
            struck.set_result(_strike(world, doomed, kind))
        else:
            install.traps[step] = spring

    async with asyncio.TaskGroup() as tasks:
        watches = [tasks.create_task(keep_flushing(world, node)) for node in nodes]
        watches.append(tasks.create_task(_never_claims_a_loss(world, doomed)))
        await asyncio.sleep(random.uniform(1, 4))
        install.traps[step] = spring
        await asyncio.wait([struck], timeout=5)
        install.traps.clear()
        heal = struck.result() if struck.done() else _strike(world, doomed, kind)
        end_election = world.network.cut(("s",), (meta.PLACE,))
        await asyncio.sleep(random.choice([0, 1, 3]))
        end_election()
        await asyncio.sleep(random.choice([LONGEST_WAIT_S + 2, 70]))  # The longer outlasts repair's patience.
        for watch in watches:
            watch.cancel()
    world.evidence.note("HEALING")
    heal()

    def said_to_be_whole() -> bool:
        healths = [machine.server.store.health() for machine in install.machines.values()]
        return all((h.short_packs, h.lost_bytes, h.logs_checked) == (0, 0, True) for h in healths)

    await world.until("every server says that the install is whole", said_to_be_whole, REPAIRS_WITHIN_S)


def _strike(world: World, doomed: list[Machine], kind: str) -> Callable[[], None]:
    """Returns what brings the zone back: with new disks, if it was destroyed."""
    names = tuple(machine.name for machine in doomed)
    world.evidence.counts[f"zone.{kind}"] += 1
    world.evidence.note(f"FAULT zone.{kind} {names}")
    outside = (*(name for name in world.install.machines if name not in names), meta.PLACE, "cache", "user")
    sides = (outside, names) if world.random.random() < 0.5 else (names, outside)
    undo = [] if kind == "paused" else [world.network.cut(*sides, one_way=kind == "cut_one_way")]
    world.install.damages += kind == "destroyed"
    for machine in doomed:
        if kind == "destroyed":
            machine.server.process.kill()
            machine.disk.restore({})
            undo.append(machine.start)
        elif kind == "paused":
            machine.server.process.pause()
            undo.append(machine.server.process.resume)

    def heal() -> None:
        for act in undo:
            act()

    return heal


async def keep_flushing(world: World, node: Node) -> None:
    while True:
        node.record()
        began_us = true_us()
        if not await node.stream.flush(LONGEST_WAIT_S):
            raise StuckError(f"a batch of {node.place} waited for over {LONGEST_WAIT_S} s")
        world.evidence.counts[
            f"zone.flushes_within_{-((began_us - true_us()) // (5 * SECOND_US)) * 5:02}s"
        ] += 1
        await asyncio.sleep(world.random.uniform(0.2, 2))


async def _never_claims_a_loss(world: World, doomed: list[Machine]) -> None:
    while True:
        await asyncio.sleep(1)
        for machine in world.install.machines.values():
            if machine not in doomed and (lost_bytes := machine.server.store.health().lost_bytes):
                raise StuckError(f"{machine.name} says that {lost_bytes} bytes are lost")
