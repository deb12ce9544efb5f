"""Both arms get the same restarts, and a deploy tool's sync is no rollback."""

from collections import Counter

import pytest

from switchback.agent.targets.rules import Action, Returned
from switchback.agent.targets.target import Reading
from switchback.agent.targets.wants import _restart
from switchback.schedule.assignment import Design, arms
from switchback.schedule.grants import _holds
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.stamp import Arm, Stamp, Status
from tests.agent.test_rules import CONTROL, FOREIGN, TREATMENT, S, World, want

HOUR, BLOCKS = 3600 * S, 336


def grant_of(cluster, coin, hold_us, layout):
    design = Design("e", 1, dict.fromkeys("abcdefgh", 1.0), HOUR, BLOCKS, coin, hold_us, layout=layout)
    run = GrantedRun(
        1, 0, arms(design, cluster, 0, BLOCKS), ({}, {}), holds=_holds(design, cluster, range(BLOCKS))
    )
    return ExperimentGrant("e", 0, HOUR, HOUR, HOUR, False, (run,))


@pytest.mark.parametrize(
    ("coin", "hold_us", "layout"),
    [
        ("staged", None, 2),
        ("staged", None, 3),
        ("mixed", None, 2),
        ("matched", 12 * HOUR, 2),
        ("fleet", 12 * HOUR, 2),
    ],
)
@pytest.mark.parametrize("cluster", "ah")
def test_each_arm_has_as_many_restarts_and_a_long_hold_has_one(cluster, coin, hold_us, layout):
    grant, blocks = grant_of(cluster, coin, hold_us, layout), (Counter(), Counter())
    for block, arm in enumerate(grant.runs[0].arms):
        restart = _restart(grant, Stamp("e", 1, block, Arm(arm), Status.CONFIRMED), block * HOUR)
        blocks[arm][restart] += coin != "staged" or block > 1  # The ramp leaves most clusters on control.
        early = _restart(grant, Stamp("e", 1, block - 1, Arm.CONTROL, Status.CLOCK), block * HOUR - 1)
        assert early == ("" if arm else restart)
    control, treatment = (sorted((+each).values()) for each in blocks)
    assert len(control) == len(treatment) and control.count(1) == treatment.count(1) > 0
    assert min(control[-1], treatment[-1]) >= 12
    assert blocks[0].keys().isdisjoint(blocks[1])


class Cluster(World):
    """It tells what it was asked for, and by whom."""

    tool = ""

    def read(self):
        synced = {"pool": self.tool} if self.tool and self.asked == CONTROL else {}
        return Reading(
            {"pool": self.asked}, self.now_s < self.serves_s, "uid", asked={"pool": self.asked}, synced=synced
        )

    def overwrite(self, value, tool=""):
        if value != self.asked:
            self.asked, self.serves_s, self.tool = value, self.now_s + self.takes_s, tool


@pytest.mark.parametrize("after_s", [10, 100], ids=["converging", "serving"])
def test_a_sync_is_undone_at_once_each_time(after_s):
    world = Cluster(takes_s=50)
    for _ in range(5):
        world.run(after_s, TREATMENT)
        world.overwrite(CONTROL, "Flux")
        world.run(100, TREATMENT)
        assert world.writes[-1] == (world.now_s - 99, TREATMENT) and world.state.overwrite.why == "Flux"
    world.run(3600, TREATMENT)
    assert not (world.times_of(CONTROL) or world.stuck_s or world.state.rolled_back or world.state.overwrite)


def test_a_tool_that_keeps_at_it_is_fought_ever_less_often():
    world = Cluster(takes_s=50)
    for _ in range(600):
        world.run(1, TREATMENT)
        world.overwrite(CONTROL, "Argo CD")
    assert len(world.writes) < 16 and not world.stuck_s
    world.run(120, TREATMENT)
    assert world.read().holds({"pool": TREATMENT}) and world.state.overwrite
    world.run(1)
    assert not world.state.overwrite


@pytest.mark.parametrize("value", [CONTROL, FOREIGN])
def test_an_edit_by_hand_during_a_rollout_stands_and_gets_no_restarts(value):
    (world := Cluster(takes_s=50)).run(10, TREATMENT)
    world.overwrite(value)
    world.run(600, TREATMENT)
    assert world.asked == value and world.times_of(TREATMENT) == [1] and not world.stuck_s
    assert world.choose(world.read(), want(CONTROL)._replace(restart="e/1")) is Action.WAIT


def test_a_restart_that_fails_backs_off():
    (world := Cluster()).run(2, CONTROL)
    restart = want(CONTROL)._replace(restart="e/1")
    assert world.choose(world.read(), restart) is Action.APPLY
    world.choose(Returned("refused"), restart)
    assert world.choose(world.read(), restart) is Action.WAIT
