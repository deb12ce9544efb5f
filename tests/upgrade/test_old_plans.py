"""A version that 0.3.0 stored means the same today, and its open blocks seal."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.experiment import Metric
from switchback.schedule.selectors import parse_selectors
from tests.reports.logs import new_record
from tests.server.clients import CLUSTER, seals, started
from tests.server.test_split import quartered, scanned
from verification.simulation.loop import simulated


def test_a_selector_with_an_escaped_slash_matches_as_it_did():
    ((_, (route,)),) = parse_selectors(r'requests{route=~"\/r\\/.*"}')
    assert route.accepts("/r/1") and not route.accepts("r/1")


def test_a_stored_metric_with_the_name_of_a_marker_gets_no_marks():
    metrics = {"error": Metric("lower", series="a_total", per="b_total"), "error.unmatched": Metric("lower")}
    (rule,) = replace(new_record().experiment, metrics=metrics).series_rules
    assert not rule.unmatched


@simulated
async def test_a_block_that_was_opened_with_no_marker_seals_after_its_cluster_splits():
    world = await started(1)
    for _ in range(8):
        world.node(CLUSTER)
    metrics = {
        "value": Metric("lower"),
        "error": Metric("lower", series="errors_count", per="requests_count"),
    }
    experiment = world.experiment("alpha", [CLUSTER], block_us=30 * SECOND_US, blocks=2, metrics=metrics)
    with pytest.MonkeyPatch.context() as old_release:
        old_release.setattr(Metric, "unmatched_name", lambda *_: "")
        assert await world.users.write("create", experiment)
        await asyncio.sleep(5)
    (tally,) = world.install.owner(CLUSTER).server.shards[CLUSTER].held.ledger.state.tallies
    assert "error.unmatched" not in tally.plan.metrics
    with pytest.MonkeyPatch.context() as patch:
        await quartered(world, patch)
        await world.all_seal()
    assert [seal.counts["included"] > 0 for seal in seals(world)] == [True, True]
    audited = (await scanned(world, "audit"))[-1]
    assert (audited.blocks, audited.problems) == (2, [])
