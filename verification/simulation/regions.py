"""One of three regions is evacuated, cut off or destroyed, at some step of a commit by an owner in it.

Each region has one cluster's nodes. A destroyed home is left to the promise check, since the checkers here
need every log whole.
"""

import asyncio
from collections.abc import Callable
from itertools import combinations

import msgspec

from switchback.clock import SECOND_US
from switchback.segments.layout import region_of
from switchback.segments.pack import kind_of
from switchback.server.placement.homes import HOMES
from verification.harness.distance import REGIONS, ROUND_TRIPS_MS
from verification.harness.distance import ZONES as ZONES
from verification.simulation import meta
from verification.simulation.clocks import true_us
from verification.simulation.nodes import Node
from verification.simulation.rawlog import Stored
from verification.simulation.servers import STEPS, Machine
from verification.simulation.world import StuckError, World
from verification.simulation.zones import LONGEST_WAIT_S, keep_flushing

JOINS_WITHIN_S = 2
SEALS_WITHIN_US = (LONGEST_WAIT_S + 5) * SECOND_US
_OUT_S = 25
_CLUSTERS = {region: f"cache-{region}" for region in REGIONS}


async def lose_a_region(world: World, with_homes: bool) -> None:
    random, install = world.random, world.install
    world.network.apart_s = _distances(world)
    await world.started()
    if with_homes:
        homes = {region: [cluster] for region, cluster in _CLUSTERS.items()}
        await install.machines["s1"].server.meta.transact(put={HOMES: msgspec.msgpack.encode(homes)})
        await asyncio.sleep(3)
    experiment = world.experiment("alpha", list(_CLUSTERS.values()), block_us=5 * SECOND_US, blocks=8)
    await world.users.write("create", msgspec.structs.replace(experiment, start_us=true_us() + 3 * SECOND_US))
    await asyncio.sleep(4)
    nodes = {region: [await _join(world, region) for _ in range(2)] for region in REGIONS}
    await _all_near(world, nodes, within_s=0)

    lost, kind = (
        random.choice(REGIONS),
        random.choice(["evacuated", "cut_off", *["destroyed"] * (not with_homes)]),
    )
    doomed = [machine for machine in install.machines.values() if region_of(machine.zone) == lost]
    struck = asyncio.get_running_loop().create_future()
    step = random.choice([step for step in STEPS if step.startswith(("commit", "seal"))])

    def spring(machine: Machine) -> None:
        if machine in doomed:
            struck.set_result(_strike(world, lost, doomed, kind))
        else:
            install.traps[step] = spring

    async with asyncio.TaskGroup() as tasks:
        # Where only its servers go, a region's nodes call others, unless their cluster is at home there.
        served = [region for region in REGIONS if region != lost or not (with_homes or kind == "cut_off")]
        watches = [
            tasks.create_task(keep_flushing(world, node)) for region in served for node in nodes[region]
        ]
        install.traps[step] = spring
        await asyncio.wait([struck], timeout=6)
        install.traps.clear()
        undo = struck.result() if struck.done() else _strike(world, lost, doomed, kind)
        end_election = world.network.cut(("s",), (meta.PLACE,))
        await asyncio.sleep(random.choice([0, 1, 3]))
        end_election()
        await asyncio.sleep(_OUT_S)
        for watch in watches:
            watch.cancel()
    world.evidence.note("HEALING")
    for act in undo:
        act()
    await _all_near(world, nodes, within_s=90)
    await world.all_seal()
    _judge_logs(world, lost, with_homes)


def _distances(world: World) -> Callable[[str, str], float]:
    """The metadata is as far from everyone as a leader in another region and its nearest follower make it."""
    regions = {name: region_of(machine.zone) for name, machine in world.install.machines.items()}
    regions |= {cluster: region for region, cluster in _CLUSTERS.items()}
    trips_ms = dict(zip(map(frozenset, combinations(REGIONS, 2)), ROUND_TRIPS_MS, strict=True))

    def apart_s(*places: str) -> float:
        if meta.PLACE in places:
            return (max(ROUND_TRIPS_MS) + min(ROUND_TRIPS_MS)) / 2000
        return trips_ms.get(frozenset(regions.get(place.partition("/")[0], "") for place in places), 0) / 2000

    return apart_s


async def _join(world: World, region: str) -> Node:
    link = (node := world.node(_CLUSTERS[region])).stream.link
    await world.until(
        f"a joiner in {region} is confirmed", lambda: link.grant and link.time_bounds, JOINS_WITHIN_S, 0.01
    )
    return node


async def _all_near(world: World, nodes: dict[str, list[Node]], within_s: float) -> None:
    def are_near() -> bool:
        links = ((region, node.stream.link) for region, its in nodes.items() for node in its)
        return all(link.connected and world.install.regions[link.dialer._connected] == r for r, link in links)

    await world.until("every node is connected in its own region", are_near, within_s)


def _strike(world: World, region: str, doomed: list[Machine], kind: str) -> list[Callable[[], None]]:
    """Returns what brings the region back: with new disks, if it was destroyed."""
    names = tuple(machine.name for machine in doomed)
    world.evidence.counts[f"region.{kind}"] += 1
    world.evidence.note(f"FAULT region.{kind} {region}")
    inside = (*names, *[_CLUSTERS[region]] * (kind == "cut_off"))
    everyone = (*world.install.machines, *_CLUSTERS.values(), meta.PLACE, "user")
    outside = tuple(place for place in everyone if place not in inside)
    undo = [] if kind == "evacuated" else [world.network.cut(inside, outside)]
    world.install.damages += kind == "destroyed"
    for machine in doomed:
        if kind == "evacuated":
            machine.server.terminate()
        elif kind == "destroyed":
            machine.server.process.kill()
            machine.disk.restore({})
    return [*undo, *(machine.start for machine in doomed)]


def _judge_logs(world: World, lost: str, with_homes: bool) -> None:
    logs = Stored(world.install).logs
    for region, cluster in _CLUSTERS.items():
        log = logs[cluster]
        if log.late or any(seal.missing for seal in log.seals):
            raise StuckError(f"not all of {cluster} was counted")
        if region != lost and any(seal.sealed_us > seal.plan.end_us + SEALS_WITHIN_US for seal in log.seals):
            raise StuckError(f"{lost} held up a seal of {cluster}")
        away = [m.disk for m in world.install.machines.values() if with_homes and region_of(m.zone) != region]
        if any(disk.holds(ref) for ref in log.refs if kind_of(ref.pack) == "raw" for disk in away):
            raise StuckError(f"a raw segment of {cluster} left its home")
