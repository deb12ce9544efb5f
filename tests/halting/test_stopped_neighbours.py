"""A harm that ends when a person stops another experiment is not this one's."""

import pytest

from switchback.schedule.pauses import Pause
from tests.halting.test_suspending import LIMITED, PLAIN
from tests.halting.test_thresholds_last import MovingRig
from tests.halting.watch_rig import plan


@pytest.mark.parametrize("stop", ["halt", "pause"])
async def test_stopping_the_culprit_does_not_halt_its_neighbour(stop):
    def serve(_, __, treated):
        is_on = "culprit" in treated and not rig.catalog.record_of("culprit").pauses
        return {"x": (100, 0.3 if is_on else 0.002), "y": (100, 20.5)}

    rig = MovingRig(serve)
    await rig.catalog.create(plan("culprit", 0, {"y": PLAIN}))
    await rig.catalog.create(plan("harmless", 0, {"x": LIMITED}))
    await rig.run_until(30)
    if stop == "halt":
        await rig.catalog.halt("culprit", "")
    else:
        await rig.catalog.pause("culprit", Pause(id="1", from_us=rig.world.now_us))
    await rig.run_until(400)
    assert rig.suspended_s("harmless") and not rig.trips


async def test_a_pause_on_other_clusters_excuses_no_harm():
    rig = MovingRig(
        lambda _, __, treated: {"x": (100, 0.3 if "x" in treated else 0.002), "y": (100, 20.5)}, "ab"
    )
    await rig.catalog.create(plan("other", 0, {"y": PLAIN}, "ab"))
    await rig.catalog.create(plan("x", 0, {"x": LIMITED}))
    await rig.run_until(25)
    await rig.catalog.pause("other", Pause(id="1", from_us=rig.world.now_us, clusters=("b",)))
    await rig.run_until(100)
    assert list(rig.trips) == ["x"]
