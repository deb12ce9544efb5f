"""One cluster that keeps splitting while an operator marks and halts, and servers reboot with wrong clocks.

Every cap on a list is tiny here, so a dozen nodes are more than any of them holds.
"""

import asyncio
import contextlib
from functools import partial
from typing import Any

from switchback.api.blocks import MarkRequest
from switchback.clock import SECOND_US
from switchback.errors import InputError, UnavailableError
from switchback.ledger import merge, roster
from switchback.log import chain
from switchback.segments.replicated import writer
from switchback.server.ingest import limits
from switchback.server.results.by_cluster import ShardMarks, ask_every_shard, one_marked
from switchback.server.results.owners import mark_in
from verification.simulation import meta
from verification.simulation.clocks import true_us
from verification.simulation.evidence import AskedMarks
from verification.simulation.loop import Process
from verification.simulation.network import LONGEST_DELAY_S
from verification.simulation.nodes import EXPERIMENTS
from verification.simulation.servers import Machine
from verification.simulation.world import World

LASTS_S = 60
SMALL_LIMITS: list[tuple[Any, str, float]] = [
    (roster, "MAX_GONE", 2),
    (roster, "MAX_SPANS_IN_SEAL", 2),
    (roster, "_MAX_GAPS", 2),
    (merge, "MAX_LISTED", 3),
    (limits, "SPLIT_STREAMS", 4),
    (limits, "ARCHIVE_MARKS", 2),
    (chain, "CHAPTER_SEGMENTS", 3),
    (chain, "PACK_REPORTS_FROM_BYTES", 1 << 10),
    (writer, "PACK_BYTES", 2 << 10),
]
_CLUSTER = "cache-01"
_REQUESTS_PER_S = 2.0
_BLOCK_S = 5
_HOUR_US = 3600 * SECOND_US


async def races(world: World) -> None:
    random = world.random
    for _ in range(4):
        world.node(_CLUSTER, rate=_REQUESTS_PER_S)
    await world.started()
    start_us = true_us() + 2 * SECOND_US
    for name in EXPERIMENTS:
        experiment = world.experiment(
            name,
            [_CLUSTER],
            start_us=start_us,
            block_us=_BLOCK_S * SECOND_US,
            blocks=LASTS_S // _BLOCK_S,
            lease_us=SECOND_US,
            missing_after_us=3 * SECOND_US,
            keep_raw_us=_HOUR_US,
        )
        await world.users.write("create", experiment)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_cut_off(world))
        for _ in range(random.randint(4, 10)):
            tasks.create_task(_join_amid_marks(world))
        for name in EXPERIMENTS[1:]:
            tasks.create_task(_halt_late(world, name, start_us))
        if random.random() < 0.5:
            tasks.create_task(_reboot_with_wrong_clock(world))
        while true_us() < start_us + LASTS_S * SECOND_US:
            await asyncio.sleep(random.uniform(0, 5))
            await world.users.read()
    world.evidence.note("HEALING")
    await asyncio.sleep(LONGEST_DELAY_S + 1)


def _note(world: World, name: str, detail: object = "") -> None:
    world.evidence.counts[name] += 1
    world.evidence.note(f"FAULT {name} {detail}")


async def _cut_off(world: World) -> None:
    """Most nodes, until they are gone. They serve throughout, and come back one by one."""

    async def cut(place: str) -> None:
        heal = world.network.cut((place,), ("s",))
        await asyncio.sleep(world.random.uniform(15, LASTS_S / 2))
        heal()

    await asyncio.sleep(world.random.uniform(5, LASTS_S / 2))
    _note(world, "races.cut_off")
    await asyncio.gather(*(cut(node.place) for node in world.nodes[1:]))


async def _join_amid_marks(world: World) -> None:
    """A new node may split its shard."""
    await asyncio.sleep(world.random.uniform(0, LASTS_S / 2))
    world.node(_CLUSTER, rate=_REQUESTS_PER_S)
    async with asyncio.TaskGroup() as tasks:
        for _ in range(8):
            tasks.create_task(_mark(world))
            await asyncio.sleep(world.random.uniform(0, 0.02))


async def _mark(world: World) -> None:
    """As a server does for an operator. The list of shards may be a moment old."""
    install, user, client = world.install, Process("user"), world.random.choice(world.nodes).client
    request, asked_us = MarkRequest([client.stream], gone=world.random.random() < 0.2), true_us()

    async def ask(name: str) -> ShardMarks:
        if (owner := install.owner(name)) is None:
            raise UnavailableError("the shard has no owner")
        work = partial(mark_in, owner.server.shards[name], request, "operator")
        return await install.network.call(user, owner.server.process, work)

    client.marked = True
    with contextlib.suppress(UnavailableError, TimeoutError):
        async with asyncio.timeout(8):
            answer = one_marked(request, await ask_every_shard(_CLUSTER, install.shards_of(_CLUSTER), ask))
        world.evidence.marks.append(AskedMarks(_CLUSTER, asked_us, true_us(), answer))
        world.evidence.counts["mark.done"] += 1


async def _halt_late(world: World, name: str, start_us: int) -> None:
    """The write is held up on its way to the metadata store, while a block begins."""
    install, random = world.install, world.random
    pair_us = start_us + random.randrange(LASTS_S // _BLOCK_S // 2) * 2 * _BLOCK_S * SECOND_US
    await asyncio.sleep((pair_us - true_us()) / SECOND_US + random.uniform(0, 2))
    heals = []

    def hold_up(machine: Machine) -> None:
        _note(world, "races.late_halt", machine.name)
        heals.append(world.network.cut((machine.name,), (meta.PLACE,), one_way=True))

    install.traps["catalog.sent"] = hold_up
    server = random.choice(list(install.machines.values())).server
    halt = partial(server.core.catalog.halt, name, "operator")
    with contextlib.suppress(InputError, UnavailableError, TimeoutError):
        async with asyncio.timeout(1):
            await install.network.call(Process("user"), server.process, halt)
    install.traps.pop("catalog.sent", None)
    await asyncio.sleep(random.uniform(3, 6))
    for heal in heals:
        heal()


async def _reboot_with_wrong_clock(world: World) -> None:
    """All servers reboot. One comes back with a clock that is hours off, until NTP puts it right."""
    random, machines = world.random, list(world.install.machines.values())
    await asyncio.sleep(random.uniform(5, LASTS_S / 3))
    wrong, by_us = random.choice(machines), random.choice([-3, 3, 3, 48]) * _HOUR_US
    _note(world, "races.reboot_with_wrong_clock", f"{wrong.name} by {by_us} us")
    for machine in machines:
        machine.server.process.kill()
        machine.disk.lose_power()
        machine.clock.booted_us = random.randrange(1 << 40)
    wrong.clock.wall_error_us += by_us
    await asyncio.sleep(random.uniform(0, 5))
    for machine in machines:
        machine.start()
    await asyncio.sleep(random.uniform(10, LASTS_S / 2))
    wrong.clock.wall_error_us -= by_us
