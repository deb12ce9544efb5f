"""A stamp depends only on its own span, however late the samples come."""

from random import Random

import pytest

from switchback.agent.series.stamps import Past, Stamps
from switchback.clock import SECOND_US as S
from switchback.clock import Interval, TimeBounds
from switchback.node.stamper import GrantState
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.stamp import Arm, Status

ARMS = bytes([1, 0, 0, 1] * 10)


def granted(at_s, *, suspended=False, halted=False):
    """Blocks last 10 s, and a grant begins with the present one."""
    run = GrantedRun(1, at_s // 10, ARMS[at_s // 10 :], ({}, {}))
    grant = ExperimentGrant("e", 0, 10 * S, 900 * S, 900 * S, halted, (run,), suspended=suspended)
    return GrantState((grant,), 1, TimeBounds(0, Interval(at_s * S, at_s * S)))


def stamp_of(second, grant_state, past):
    (stamp,), _ = Stamps(grant_state, 0, past).stamped((second * S + 1, (second + 1) * S - 1), 0, True)
    return stamp.arm, stamp.status


@pytest.mark.parametrize("seed", range(20))
def test_a_late_sample_has_the_arm_that_served_it(seed):
    random, past, truth = Random(seed), Past(), []
    halt_s, is_paused = random.randrange(100, 400), False
    for at_s in range(300):
        is_paused ^= random.random() < 0.04
        now = granted(at_s, suspended=is_paused, halted=at_s >= halt_s)
        past.remember(now, at_s * S)
        stop = Status.HALTED if at_s >= halt_s else Status.SUSPENDED if is_paused else None
        truth.append((Arm.CONTROL, stop) if stop else (ARMS[at_s // 10], Status.CONFIRMED))
        if at_s:
            late = random.randrange(max(at_s - 150, 0), at_s)
            assert stamp_of(late, now, past) == truth[late], (at_s, late)


def test_a_stop_that_is_heard_of_after_a_cut_may_have_begun_at_any_time_in_it():
    past = Past()
    past.remember(granted(0), 0)
    past.remember(now := granted(38, suspended=True), 38 * S, heard_us=5 * S)
    assert [stamp_of(second, now, past) for second in (4, 5, 38)] == [
        (Arm.TREATMENT, Status.CONFIRMED),
        (Arm.TREATMENT, Status.MIXED),
        (Arm.CONTROL, Status.SUSPENDED),
    ]


def test_a_stop_in_the_first_grant_may_be_of_any_age():
    now = granted(38, suspended=True)
    assert stamp_of(31, now, Past()) == (Arm.TREATMENT, Status.MIXED)


def test_a_source_that_has_yet_to_hear_of_a_stop_does_not_lift_it():
    past, fresh = Past(), granted(39, suspended=True)._replace(granted_us=2)
    past.remember(granted(0), 0)
    past.remember(fresh, 32 * S)
    past.remember(granted(30), 33 * S)
    assert stamp_of(35, fresh, past) == (Arm.CONTROL, Status.SUSPENDED)
