"""An operator who pauses and resumes through a storm, and asks the owners for receipts as `pause` does."""

import asyncio
import contextlib

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.schedule.pauses import Pause
from switchback.server.results.halted import exposures_of
from switchback.server.results.owners import LocalShards, SelfReport
from verification.simulation.clocks import true_us
from verification.simulation.servers import Server
from verification.simulation.world import World

_WAITS_US = 5 * SECOND_US


async def keep_pausing(world: World, clusters: list[str], end_us: int) -> None:
    random = world.random
    while true_us() + (wait_s := random.expovariate(1 / 1.5)) * SECOND_US < end_us:
        await asyncio.sleep(wait_s)
        if not (names := [each.name for each in world.records()]):
            continue
        name, where = random.choice(names), random.choice([(), (), ("cache-*",), (random.choice(clusters),)])
        if pause := await world.users.pause(name, where, random.choice([None, None, 2 * SECOND_US])):
            until_us = true_us() + _WAITS_US
            while true_us() < until_us and (left := await unconfirmed(world, name, pause)) != []:
                await asyncio.sleep(0.1)
            if true_us() < until_us and left == []:
                world.evidence.confirmed_pauses.append((true_us(), name, pause.id))
                world.evidence.counts["pause.confirmed"] += 1
                world.evidence.note(f"pause {pause.id} of {name}: confirmed")
        await asyncio.sleep(random.uniform(0, 2))
        if random.random() < 0.8:
            await world.users.resume(name)


async def unconfirmed(world: World, name: str, pause: Pause) -> list[str] | None:
    """What `pause` would name. None if no server can say."""
    servers = [each.server for each in world.install.machines.values() if each.server.process.running]
    reports = [report for server in servers for report in await _reports(server)]
    for catalog in (each.core.catalog for each in servers):
        record = catalog.records.get(name)
        known = (*record.pauses, *catalog.unstored_pauses(name)) if record else ()
        if record and (its := next((each for each in known if each.id == pause.id), None)):
            with contextlib.suppress(UnavailableError):
                return [each.name for each in exposures_of(catalog, record, reports, its)]
    return None


async def _reports(server: Server) -> list[SelfReport]:
    owners = (core for slot, core in server.owners.items() if server.workers[slot].process.running)
    return [await LocalShards(core, core.membership.identity).report() for core in owners]
