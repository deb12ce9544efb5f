"""An outage of the metadata store counts only against servers that do not answer either."""

import asyncio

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
    membership = world.install.machines["s1"].server.core.membership
    await world.until("a beat gets through", lambda: membership.fresh, 5, 0.01)
    await asyncio.sleep(0.5)
    assert [name for name, member in membership.servers.items() if not member.live] == ["s3"]
