"""A watch that takes over decides as the last one would have."""

import numpy as np
import pytest

from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch import usual_levels
from switchback.server.watch.rules.suspending import Suspender
from switchback.server.watch.rules.traffic import BIN_S, KEPT_BINS
from switchback.server.watch.usual_levels import StoredLevels, UsualLevels
from tests.halting.test_after_incidents import beside_another
from tests.halting.test_suspending import PLAIN
from tests.halting.watch_rig import plan
from tests.schedule.world import T0, World


async def first_suspended_s(mean, moves_s, until_s):
    rig = await beside_another(mean)
    for second in moves_s:
        await rig.run_until(second)
        rig.move_watch()
    await rig.run_until(until_s)
    return min(rig.suspended_s("x"), default=None)


async def test_a_hang_that_creeps_up_is_suspended_as_soon_through_takeovers():
    def creeps(at, treated):
        return round(100 * 0.5 ** (treated * max(at - 4000, 0) / 2200)), 20.5

    steady_s = await first_suspended_s(creeps, (), 9000)
    moved_s = await first_suspended_s(creeps, range(4500, 8000, 900), 9000)
    assert steady_s and moved_s == pytest.approx(steady_s, abs=BIN_S)


@pytest.mark.parametrize("moves_s", [610, 615, 620, 625])
async def test_a_takeover_in_the_first_seconds_of_a_harm_does_not_delay_its_suspension(moves_s):
    def harms(at, treated):
        return 80.5 if treated and at >= 600 else 20.5

    assert await first_suspended_s(harms, [moves_s], 700) == await first_suspended_s(harms, (), 700)


def after_a_day():
    """One cluster's traffic follows the sun, one's is restless, and one has none."""
    record = ExperimentRecord.begin(plan("x", 0, {"m": PLAIN}, "abc"))
    old, turns = Suspender(record.versions[0], T0), np.arange(KEPT_BINS) * BIN_S / 86400
    restless = np.random.default_rng(1).lognormal(5, 0.1, KEPT_BINS)
    old.monitor.traffic.recall_bins(np.array([100 + 60 * np.sin(2 * np.pi * turns), restless, 0 * turns]))
    return record, old


def test_the_next_watch_knows_how_traffic_moved_in_the_last_day():
    record, old = after_a_day()
    StoredLevels.of(old, T0).give_to(new := Suspender(record.versions[0], T0), record)
    before, after = old.monitor.traffic, new.monitor.traffic
    for traffic in before, after:
        traffic.learn(
            np.array([50.0, 80, 0]) * BIN_S, np.full(3, BIN_S), BIN_S, *np.array([[True] * 3, [False] * 3])
        )
    assert after.usual == pytest.approx(before.usual, rel=0.02, nan_ok=True)
    assert before.factor[1] > 2 and after.factor == pytest.approx(before.factor, rel=0.2)


async def test_the_levels_are_stored_though_the_day_does_not_fit(monkeypatch):
    record, old = after_a_day()
    stored, usual = StoredLevels.of(old, T0), UsualLevels(World().store)
    monkeypatch.setattr(usual_levels, "MAX_BYTES", len(stored.levels) + len(stored.day))
    await usual.write("x", stored)
    assert (await usual.read(record, T0)).levels == stored.levels
