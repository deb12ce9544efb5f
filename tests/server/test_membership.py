"""An outage of the metadata store counts only against servers that do not answer either."""

import asyncio

from switchback.server.placement.health import Health
from tests.server.clients import started
from verification.simulation import meta
from verification.simulation.loop import simulated


@simulated
async def test_a_server_that_died_with_the_store_is_known_dead_soon_after_it_returns():
    world = await started(3)
    heal = world.network.cut(("s",), (meta.PLACE,))
    world.install.machines["s3"].server.process.kill()
    await asyncio.sleep(2)
    heal()
    core = world.install.machines["s1"].server.core
    await world.until("a heartbeat gets through", lambda: core.health.own() > Health.DOUBTED, 5, 0.01)
    await asyncio.sleep(0.5)
    assert [name for name, member in core.membership.servers.items() if not member.live] == ["s3"]
