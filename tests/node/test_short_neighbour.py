"""An experiment with short blocks costs no other a row, however far the servers are. Time is virtual."""

import asyncio
from collections import Counter

from switchback.clock import SECOND_US, Interval, TimeBounds
from switchback.node.dating import Dating
from switchback.wire.stamp import Status
from tests.server.clients import CLUSTER, started
from verification.simulation import checkers
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


@simulated
async def test_over_180_ms_only_the_short_blocks_lose_rows_to_the_clock(monkeypatch):
    world = await started()
    later = world.network._later

    def uplink_is_slow(after_s, source, *rest):
        later(after_s + 0.18 * (not source.startswith(("s1", "etcd"))), source, *rest)

    for name, block_s in ("alpha", 1), ("beta", 20):
        experiment = world.experiment(name, [CLUSTER], block_us=block_s * SECOND_US, blocks=40 // block_s)
        assert await world.users.write("create", experiment)
    monkeypatch.setattr(world.network, "_later", uplink_is_slow)
    world.node(CLUSTER, rate=50)
    await asyncio.sleep(42)
    await world.settle()
    stored, excluded, included = Stored(world.install), Counter(), Counter()
    for seal in stored.logs[CLUSTER].seals:
        excluded[seal.plan.experiment] += sum(seal.excluded.get("clock", []))
        included[seal.plan.experiment] += seal.counts["included"]
    assert {row.only_for for row in stored.logs[CLUSTER].rows if row.clock_in_doubt} == {("alpha",)}
    stamps = (
        stamp for row in stored.logs[CLUSTER].rows if row.time_us < experiment.end_us for stamp in row.stamps
    )
    at_own_flips = sum((stamp.experiment, stamp.status) == ("beta", Status.CLOCK) for stamp in stamps)
    assert excluded["beta"] == at_own_flips < 30 and included["beta"] > 1000
    assert not checkers.broken_promises(world.evidence, stored)


def test_a_slight_contradiction_counts_only_for_the_experiment_near_whose_edge_the_batch_is():
    time_bounds = TimeBounds(0, Interval(SECOND_US, SECOND_US + 1000))
    dating = Dating(time_bounds, 0, 50_000, (("short", 0, 50_000), ("long", 9 * SECOND_US, 5 * SECOND_US)))

    def parted_by(error_us):
        later = TimeBounds(0, Interval(SECOND_US + error_us, SECOND_US + error_us + 1000))
        return dating.parted(lambda part: part.contradicted_by(later))

    assert parted_by(0) == ((), dating)
    assert parted_by(10_000) == (("short",), Dating(time_bounds, 9 * SECOND_US, 5 * SECOND_US))
    assert parted_by(100_000) == ((), None)
