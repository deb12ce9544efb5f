"""What the page says of a pause or a halt."""

import numpy as np
from msgspec.structs import replace

from switchback.schedule.pauses import Pause
from switchback.schedule.plan import SLICES
from switchback.web.overview import Cell
from switchback.wire.stamp import Arm
from tests.analysis.worlds import summary
from tests.web.worlds import HISTORY, PLAN, SEALS, view_of

TREATED = next(seal for seal in SEALS if seal.plan.arm == Arm.TREATMENT and seal.plan.block >= 8)
BLOCK = TREATED.plan.block
LIVE = replace(HISTORY, horizon=PLAN.blocks)


def paused(**more):
    return replace(LIVE, pauses=(Pause(id="p", from_us=TREATED.plan.start_us, by="ann", **more),))


def cell_in(view):
    letter = view.grid.rows[view.grid.clusters.index(TREATED.cluster)][BLOCK]
    return Cell((ord(letter) - ord("a")) // 2)


def test_the_grid_does_not_show_control_for_a_cluster_that_has_not_confirmed_a_pause():
    earlier = [s for s in SEALS if s.plan.block < BLOCK]
    assert cell_in(view_of(earlier, paused(), BLOCK, unconfirmed=[TREATED.cluster])) == Cell.UNCONFIRMED
    assert cell_in(view_of(earlier, paused(), BLOCK)) == Cell.SUSPENDED


def test_a_paused_block_with_no_measurement_is_not_drawn_as_plain_treatment():
    nothing = {"latency_ms": summary(np.zeros((SLICES, 0)))}
    sealed = [replace(s, confirmed=(0,) * SLICES, metrics=nothing) if s is TREATED else s for s in SEALS]
    assert cell_in(view_of(sealed, paused(until_us=TREATED.plan.end_us))) == Cell.SUSPENDED


def test_a_run_that_has_ended_is_not_said_to_be_paused_now():
    view = view_of([s for s in SEALS if s.plan.block < BLOCK], paused(), PLAN.blocks + 1)
    assert "paused now" not in view.results.headline


def test_a_run_that_a_person_halted_shows_no_plain_advice_to_ship():
    view = view_of(SEALS, replace(LIVE, halted_us=PLAN.start_of(PLAN.blocks - 4), halted_by="ann"))
    assert not view.results.headline.startswith("Ship it.") or "halted" in view.results.headline
