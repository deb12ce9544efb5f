"""A crowd of nodes on three servers whose work takes CPU time, so that a storm can start by itself.

    python -m verification.simulation.crowd --seeds 3

Each simulated node stands for forty, so all that a node causes costs forty times what it was measured to.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterator
from functools import wraps
from random import Random
from typing import Any, NamedTuple

import click

from switchback.clock import SECOND_US
from switchback.ledger.ledger import Ledger
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from verification.simulation import checkers
from verification.simulation.clocks import true_us
from verification.simulation.loop import Process, running_process, simulate
from verification.simulation.network import EVERYONE, Costs
from verification.simulation.rawlog import Stored
from verification.simulation.servers import Server
from verification.simulation.world import World

NODES, STANDS_FOR = 600, 40
CLUSTERS = [f"cache-{number:02}" for number in range(1, 13)]
COSTS = Costs(handshake_s=STANDS_FOR * 700e-6, read_s=STANDS_FOR * 50e-6, write_s=STANDS_FOR * 40e-6)
BATCH_S = STANDS_FOR * 90e-6
"""To take one into a ledger, or to replay it."""
COMMIT_S = 0.019
SLOWDOWNS = {"slow": 5, "swamped": 20}
"""Everything costs this many times as much, for half a minute. At twenty, it is well past the servers'
cores."""
_LONGEST_TURN_S = 1.5
FAULTS = ("none", "power_loss", "isolation", "all_lose_power", *SLOWDOWNS, "starved")
_RAMP_S, _WATCHED_S = 30, 60


class Crowd(NamedTuple):
    worst_wait_s: float
    """From the fault on, the longest that a node had a batch with no answer."""
    handshakes_a_stream: float
    wrongly_down: int
    wrongly_moved: int
    """Shards that were taken from a server which had not been struck, while the others stayed the same."""
    failures: dict[str, list[str]]


async def crowd(seed: int, fault: str) -> Crowd:
    world = World(seed, 3)
    await world.started()
    experiment = world.experiment("alpha", CLUSTERS, block_us=1200 * SECOND_US, blocks=2)
    await world.users.write("create", experiment)
    world.network.costs = COSTS
    with (
        _charging(Ledger, "deliver", lambda: BATCH_S * _slowness(world)),
        _charging(Server, "put", lambda: COMMIT_S),
    ):
        for number in range(NODES):
            world.node(CLUSTERS[0] if number % 4 == 0 else world.random.choice(CLUSTERS[1:]), rate=0.05)
            await asyncio.sleep(_RAMP_S / NODES)
        await asyncio.sleep(15)
        began_us, handshakes = true_us(), world.evidence.counts["handshakes"]
        striking = asyncio.create_task(_strike(world, fault))
        worst_s = await _worst_wait_s(world)
        struck = await striking
        handshakes = world.evidence.counts["handshakes"] - handshakes
    world.network.costs = Costs()
    down, moved = _wrong_judgements(world, began_us, struck)
    await world.all_close()
    failures = checkers.broken_promises(world.evidence, Stored(world.install))
    return Crowd(worst_s, handshakes / NODES, down, moved, failures)


def _slowness(world: World) -> float:
    return world.network.costs.read_s / COSTS.read_s


@contextlib.contextmanager
def _charging(owner: type, method: str, cost_s: Callable[[], float]) -> Iterator[None]:
    free = getattr(owner, method)

    @wraps(free)
    def charged(*arguments: Any, **named: Any) -> Any:
        if process := running_process():
            process.spend(cost_s())
        return free(*arguments, **named)

    setattr(owner, method, charged)
    try:
        yield
    finally:
        setattr(owner, method, free)


async def _strike(world: World, fault: str) -> set[str]:
    """Return the servers that it struck. One alone stays away."""
    machines, busiest = world.install.machines, world.install.owner(CLUSTERS[0])
    if fault in SLOWDOWNS:
        world.network.costs = Costs(*(SLOWDOWNS[fault] * each for each in COSTS))
        await asyncio.sleep(30)
        world.network.costs = COSTS
    if fault in ("none", *SLOWDOWNS) or busiest is None:
        return set()
    if fault == "starved":
        await starve(busiest.server.process, world.random, 35)
        return set()
    struck = list(machines.values()) if fault == "all_lose_power" else [busiest]
    for machine in struck:
        if fault != "isolation":
            machine.server.process.kill()
            machine.disk.lose_power()
    if fault == "all_lose_power":
        await asyncio.sleep(5)
        for machine in struck:
            machine.start()
    else:
        world.network.cut((busiest.name,), EVERYONE)
    return {machine.name for machine in struck}


async def starve(process: Process, random: Random, for_s: float) -> None:
    """Other work takes each turn of its loop, and the turns grow for 4 s."""

    async def hog() -> None:
        began_us = true_us()
        while (lasted_s := (true_us() - began_us) / SECOND_US) < for_s:
            process.spend(random.uniform(0.1, _LONGEST_TURN_S * min(1, 0.2 + lasted_s / 5)))
            await asyncio.sleep(0.001)

    await process.spawn(hog())


async def _worst_wait_s(world: World) -> float:
    cut_us: dict[tuple[str, int], int] = {}
    worst_us, until_us = 0, true_us() + _WATCHED_S * SECOND_US
    while (now_us := true_us()) < until_us:
        waiting = ((node.place, seq) for node in world.nodes for seq in node.spool.backlog.entries)
        cut_us = {batch: cut_us.get(batch, now_us) for batch in waiting}
        worst_us = max(worst_us, now_us - min(cut_us.values(), default=now_us))
        await asyncio.sleep(0.2)
    return worst_us / SECOND_US


def _wrong_judgements(world: World, since_us: int, struck: set[str]) -> tuple[int, int]:
    writes = [write for write in world.install.metadata.writes if write.key == ASSIGNMENT]
    down, moved, last = set[str](), 0, None
    for write in writes:
        new = decode_assignment(write.value)
        if last and write.at_us >= since_us:
            down |= {name for name, server in new.servers.items() if not server.live} - struck
            for shard, owner in last.owners.items():
                server = owner.partition("/")[0]
                moved += server not in struck and not new.owners.get(shard, owner).startswith(server)
        last = new
    return len(down), moved


@click.command()
@click.option("--seeds", default=1, show_default=True, help="How many, for each fault.")
@click.option("--fault", "faults", type=click.Choice(FAULTS), multiple=True, default=FAULTS)
def main(seeds: int, faults: tuple[str, ...]) -> None:
    logging.disable()
    for fault in faults:
        for seed in range(1, seeds + 1):
            click.echo(f"{fault}, seed {seed}: {simulate(crowd(seed, fault))}")


if __name__ == "__main__":
    main()
