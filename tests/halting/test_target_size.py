"""The largest planned install is within every limit of the catalog."""

from switchback.server.catalog.scope import WHOLE, Scope
from switchback.server.placement.shares import check_share
from switchback.server.results.limits import of_limits
from tests.schedule.world import T0, S, World, experiment


async def test_a_hundred_experiments_on_600_clusters_are_granted_with_no_limit_near():
    world, clusters = World(), {f"team-{number}": 1.0 for number in range(600)}
    catalog, size = world.server(), {"weights": clusters, "block_us": 1200 * S, "blocks": 1008}
    for name in (f"e{number}" for number in range(100)):
        one = experiment(name=name, control={name: 0}, treatment={name: 1}, **size)
        check_share(Scope(("team-*",)), catalog.records, one, world.now_us)
        await catalog.create(one)
    world.now_us = T0
    await catalog.refresh()
    assert len(catalog.grants("team-0")) == len(catalog.plans("team-599", {}, T0)) == 100
    assert not list(of_limits(catalog, clusters, WHOLE))
