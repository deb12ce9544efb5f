"""A suspension for want of reports costs a healthy node that was cut off nothing, and binds all others."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.node.after_cut import kept_through_cut
from switchback.schedule.suspensions import Suspension, Trip
from switchback.wire.messages import ExperimentGrant
from tests.schedule.world import T0, S, World, experiment
from tests.server.clients import CLUSTER, started
from verification.simulation.loop import simulated

RUNNING = ExperimentGrant("e", 0, S, 900 * S, 900 * S, False, ())
UNREPORTED = replace(RUNNING, expires_us=0, suspended=True, unreported_us=45 * S)


@pytest.mark.parametrize(
    ("granted", "followed", "now_s"),
    [
        (UNREPORTED, (RUNNING,), 46),
        (UNREPORTED, (), 600),
        (UNREPORTED, (UNREPORTED,), 600),
        (UNREPORTED, (replace(RUNNING, suspended=True),), 600),
        (UNREPORTED, (RUNNING,), 901),
        (replace(UNREPORTED, unreported_us=0), (RUNNING,), 600),
    ],
    ids=["at-once", "newborn", "obeyed-already", "left-by-itself", "lease-ended", "for-harm"],
)
def test_who_obeys(granted, followed, now_s):
    assert kept_through_cut((granted,), followed, now_s * S) == (granted,)


def test_later_grants_do_not_prolong_the_excuse():
    kept = kept_through_cut((UNREPORTED,), (RUNNING,), 600 * S)
    assert (kept[0].suspended, kept[0].expires_us) == (False, 630 * S)
    assert kept_through_cut((UNREPORTED,), kept, 620 * S) == kept
    assert kept_through_cut((UNREPORTED,), kept, 630 * S) == (UNREPORTED,)


@pytest.mark.parametrize("stage", ["unreported", "withdrawn"])
@simulated
async def test_a_node_that_is_back_keeps_its_schedule_only_if_its_silence_was_the_cause(stage):
    world = await started(1)
    plan = world.experiment("alpha", [CLUSTER], block_us=10 * S, blocks=100)
    await world.users.write("create", replace(plan, lease_us=900 * S))
    stream = (node := world.node(CLUSTER, rate=5)).stream
    await asyncio.sleep(20)
    heal = world.network.cut((node.place,), ("s",))
    await asyncio.sleep(45)
    now_us, trip = stream.now().low_us, Trip(metric="value", rule="traffic_vanished")
    one = Suspension(trip=trip, from_us=now_us, worst_cluster=CLUSTER, treated_us=0, harmed_us=0, stage=stage)
    server = world.install.machines["s1"].server
    server.process.start(server.core.catalog.suspend("alpha", (), (one,)))
    await asyncio.sleep(60)
    heal()
    await asyncio.sleep(15)
    assert stream.link.grant.experiments[0].suspended
    assert stream.grant_state.experiments[0].suspended == (stage == "withdrawn")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its grant does not say why it is withdrawn")
async def test_a_node_that_is_back_keeps_its_candidate():
    catalog = (world := World()).server()
    arms = {"control": {"x": ""}, "treatment": {}, "candidates": {name: {"x": name} for name in "ab"}}
    plan = experiment(weights={"c": 1.0}, block_us=600 * S, blocks=1000, lease_us=900 * S, **arms)
    await catalog.create(plan)
    world.now_us = T0
    await catalog.refresh()
    followed, trip = tuple(catalog.grants("c")), Trip(metric=plan.primary, rule="traffic_vanished")
    one = Suspension(
        trip=trip, from_us=T0 + S, worst_cluster="c", treated_us=0, harmed_us=0, stage="unreported"
    )
    world.now_us += 60 * S
    await catalog.suspend(plan.name, (), (replace(one, candidate="a"),))
    (kept,) = kept_through_cut(tuple(catalog.grants("c")), followed, world.now_us)
    assert not kept.runs[0].withdrawn
