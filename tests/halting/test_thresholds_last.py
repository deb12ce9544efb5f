"""A node has its thresholds whenever it is cut off: before the start, and before or after an edit."""

import pytest
from msgspec.structs import replace

from switchback.schedule.grants import Schedule
from tests.halting.test_suspending import PLAIN
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import T0, S

USUAL = {"a": 20.5, "b": 4.5, "c": 300.5}
SHORT = {"block_us": 120 * S, "lease_us": 150 * S}


class MovingRig(Rig):
    async def of_install(self, watching=None):
        """The horizons move too."""
        await self.catalog.move_horizons()
        return await super().of_install(watching)


def limits(rig, cluster):
    """The nearest of each metric."""
    grant = Schedule(rig.catalog.record_of("x")).grant(cluster, rig.world.now_us)
    return {each.metric: each.limit for each in sorted(grant.thresholds, key=lambda each: -each.limit)}


async def begun(clusters="bc", start_s=1, metric=PLAIN, **changes):
    """Another experiment keeps every cluster reporting."""
    rig = MovingRig(lambda _, cluster, __: {"ms": (100, USUAL[cluster]), "y": (100, 7.5)}, "abc")
    await rig.catalog.create(plan("other", 0, {"ms": PLAIN}, "abc", auto_halt=False))
    await rig.catalog.create(first := plan("x", start_s, {"ms": metric}, clusters, **SHORT, **changes))
    await rig.run_until(200)
    return rig, first


async def edited(rig, experiment):
    """Return the second at which it takes effect."""
    change = await rig.catalog.edit(experiment)
    return (experiment.start_of(change.first_block) - T0) // S


@pytest.mark.parametrize(
    "edit",
    [
        {"lease_us": 900 * S},
        {"treatment": {"x": 2}},
        {"weights": dict.fromkeys("abc", 1.0)},
        {"weights": {"c": 1.0}},
        {"metrics": {"ms": PLAIN, "y": PLAIN}},
        {"metrics": {"ms": replace(PLAIN, margin=1.0)}},
        {"metrics": {"ms": replace(PLAIN, halt_above=90_000.0)}},
    ],
    ids=["lease", "arm", "cluster-added", "cluster-removed", "metric", "margin", "far-limit"],
)
async def test_no_grant_lacks_them_around_an_edit(edit):
    rig, first = await begun()
    second = replace(first, **edit)
    for at_s in range(200, await edited(rig, second) + 400, 5):
        await rig.run_until(at_s)
        for cluster in first.weights.keys() & second.weights.keys():
            assert limits(rig, cluster).get("ms") == pytest.approx(10 * USUAL[cluster], 0.2), at_s


async def test_they_carry_over_with_no_watch_at_all():
    rig, first = await begun()
    from_s = await edited(rig, replace(first, weights=dict.fromkeys("abc", 1.0)))
    rig.world.now_us = T0 + (from_s + 5) * S
    await rig.catalog.move_horizons()
    assert [limits(rig, cluster).get("ms") for cluster in "bc"] == pytest.approx([45, 3005], 0.2)


@pytest.mark.parametrize(
    ("edit", "wanted"),
    [
        ({"auto_halt": False}, {}),
        ({"metrics": {"ms": replace(PLAIN, halt_above=1000.0)}}, {"ms": 1000}),
        ({"auto_halt": False, "metrics": {"ms": replace(PLAIN, halt_above=9000.0)}}, {"ms": 9000}),
    ],
    ids=["watch-off", "nearer-limit", "only-a-limit"],
)
async def test_an_edit_that_moves_them_does_so_once_it_takes_effect(edit, wanted):
    rig, first = await begun("c")
    from_s = await edited(rig, replace(first, **edit))
    assert limits(rig, "c") == pytest.approx({"ms": 3005}, 0.2)
    for after_s in 1, 60, 400:
        await rig.run_until(from_s + after_s)
        assert limits(rig, "c") == wanted


async def test_a_level_gives_way_to_a_limit_that_an_edit_has_moved_out():
    rig, first = await begun("c", metric=replace(PLAIN, halt_above=400.0))
    assert limits(rig, "c") == pytest.approx({"ms": 601}, 0.1)
    await rig.run_until(
        await edited(rig, replace(first, metrics={"ms": replace(PLAIN, halt_above=2000.0)})) + 60
    )
    assert limits(rig, "c") == {"ms": 2000}


@pytest.mark.parametrize("auto_halt", [True, False])
async def test_what_an_edit_begins_to_watch_has_them_before_it_takes_effect(auto_halt):
    rig, first = await begun(auto_halt=auto_halt)
    second = replace(first, metrics={"ms": PLAIN, "y": PLAIN}, auto_halt=True)
    from_s = await edited(rig, second)
    for after_s in range(-120, 120, 5):
        await rig.run_until(from_s + after_s)
        assert limits(rig, "b") == pytest.approx({"ms": 45, "y": 75}, 0.2), after_s


async def test_a_cluster_has_them_before_its_first_block():
    rig, first = await begun(start_s=340)
    await rig.run_until(280)
    assert limits(rig, "b") == pytest.approx({"ms": 45}, 0.2)
    await rig.run_until(400)
    await rig.run_until(await edited(rig, replace(first, weights=dict.fromkeys("abc", 1.0))) - 60)
    assert limits(rig, "a") == pytest.approx({"ms": 205}, 0.2)


async def test_a_steady_run_is_written_to_once():
    rig, written = MovingRig(lambda *_: {"ms": (100, 20.5)}), []
    plain = rig.catalog.set_grave_levels
    rig.catalog.set_grave_levels = lambda *args: written.append(args) or plain(*args)
    await rig.catalog.create(plan("other", 0, {"ms": PLAIN}, auto_halt=False))
    await rig.catalog.create(first := plan("x", 300, {"ms": PLAIN}, **SHORT))
    await rig.run_until(400)
    await rig.run_until(await edited(rig, replace(first, lease_us=200 * S)) + 700)
    assert len(written) == 1
