"""Among series, a count that falls while the primary's holds is saved work, and no loss of requests."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.wire.stamp import Arm
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import S, experiment

METRICS = {"ms": Metric("lower", series="request_ms"), "other_ms": Metric("lower", series="query_ms")}


async def counting(usual, treated, onset_s=0):
    """Each has the rates of the primary and the guardrail. In cluster a, treatment begins at 600 s."""
    random = np.random.default_rng(0)

    def serve(second, cluster, on):
        counts = random.poisson(treated if on and second >= onset_s and cluster == "a" else usual)
        return {name: (int(count), 5.5) for name, count in zip(METRICS, counts, strict=True)}

    rig = Rig(serve, "ab")
    await rig.catalog.create(plan("x", 0, METRICS, "ab", first="CTT", block_us=600 * S))
    return rig


@pytest.mark.parametrize(
    ("usual", "treated"), [((100, 2000), (100, 100)), ((40, 100), (5, 100))], ids=["queries", "misses"]
)
async def test_a_treatment_that_saves_work_is_not_suspended_through_a_takeover_and_an_edit(usual, treated):
    rig = await counting(usual, treated)
    await rig.run_until(700)
    rig.move_watch()
    await rig.catalog.edit(replace(rig.catalog.record_of("x").experiment, weights={"a": 1.0}))
    await rig.run_until(1500)
    assert not rig.suspended_s("x")


@pytest.mark.parametrize("usual", [(100, 2000), (2000, 100), (2, 100), (0.1, 100), (100, 0.1)], ids=str)
@pytest.mark.parametrize(("left", "within_s"), [(0, 55), (0.5, 120)])
async def test_a_hang_lowers_every_count_and_is_suspended(usual, left, within_s):
    rig = await counting(usual, np.multiply(usual, left), 700)
    await rig.run_until(700 + within_s)
    assert rig.suspended_s("x")


async def test_a_steady_count_that_is_not_the_busiest_hides_no_hang():
    rig = await counting((100, 20), (50, 20))
    await rig.run_until(720)
    assert rig.suspended_s("x")


@pytest.mark.parametrize(("requests", "halts"), [((6000, 6000), False), ((6000, 300), True), ((1, 1), True)])
def test_sealed_blocks_halt_for_fewer_queries_unless_the_requests_hold(requests, halts):
    planned = experiment(coin="matched", metrics=METRICS, primary="ms")
    recent = RecentBlocks(ExperimentRecord.begin(planned).versions[0])
    for block, cluster in product(range(16), planned.weights):
        arm = Arm(arms(planned.design, cluster, block, 1)[0])
        counts = {"ms": requests[arm], "other_ms": 6000 if arm else 120_000}
        recent.add(cluster, block, arm, {name: (count, 5.5 * count) for name, count in counts.items()})
    assert bool(recent.trip(planned.start_of(16))) == halts
