"""Fleet time's rules, one event at a time."""

import pytest

from switchback.clock import SECOND_US, Interval, TimeBounds
from switchback.server.fleet_time.calls import Reading
from switchback.server.fleet_time.gaps import Gap, GapWatch
from switchback.server.fleet_time.state import Moment, State, TimeState
from switchback.server.placement.heartbeat import Bookmark

T0 = 1_800_000_000 * SECOND_US
NOW_US = 100 * SECOND_US


def settled():
    time = TimeState("me", "boot", 2)
    time.left_off = Bookmark("boot", NOW_US, T0)
    time.seek(Moment(NOW_US, T0, "a", 3), T0, silent=["a", "b"], ends_us=0)
    assert time.state(NOW_US) is State.SETTLED
    return time


def hear(time, name, ahead_s, servers=3, keeper="a", **flags):
    reading = Reading(T0, Interval(*[T0 + ahead_s * SECOND_US] * 2), **flags)
    time.hear(name, NOW_US, reading, Moment(NOW_US, T0, keeper, servers))


def ahead_s(time):
    return round((time.time_bounds.at(NOW_US).middle_us - T0) / SECOND_US)


@pytest.mark.parametrize("keeper", ["me", "a"])
@pytest.mark.parametrize(
    ("heard", "servers", "expected_s"),
    [
        ([("b", 0), ("a", 9)], 3, 0),
        ([("b", 0), ("a", -9)], 3, 0),
        ([("b", 9), ("a", 9)], 3, 9),
        ([("b", -9), ("a", -9)], 3, -9),
        ([("a", 9)], 3, 9),
        ([("a", -9)], 3, 0),
        ([("b", -9), ("a", -9)], 5, 0),
    ],
)
def test_a_majority_holds_either_way_and_the_later_time_wins_a_tie(heard, servers, keeper, expected_s):
    time = settled()
    for name, by_s in heard:
        hear(time, name, by_s, servers, keeper)
    assert ahead_s(time) == expected_s


def test_a_server_that_has_only_borrowed_an_earlier_time_does_not_vote_for_it():
    hear(time := settled(), "b", -9, is_new=True)
    hear(time, "a", -9)
    assert ahead_s(time) == 0


@pytest.mark.parametrize(("by_s", "expected_s"), [(9, 9), (-9, 0)])
def test_a_jump_is_followed_only_ahead_and_those_that_have_yet_to_hear_do_not_undo_it(by_s, expected_s):
    hear(time := settled(), "a", by_s, servers=5, jumped=True)
    for name in "bcd":
        hear(time, name, 0, servers=5)
    assert ahead_s(time) == expected_s


def test_only_a_second_server_that_agrees_checks_the_time():
    time = settled()
    hear(time, "a", -9)
    time.asked_all(NOW_US, Moment(NOW_US, T0, "a", 3))
    hear(time, "b", 0, is_new=True)
    assert time.checked_us < NOW_US
    time.asked_all(NOW_US, Moment(NOW_US, T0, "a", 3))
    assert time.checked_us == NOW_US


def test_after_a_gap_it_borrows_no_time_from_before_that():
    (time := settled()).lose(Gap(NOW_US, None))
    hear(time, "a", -9)
    assert time.state(NOW_US) is State.SEEKING and time.time_bounds is None
    hear(time, "b", 0)
    assert time.state(NOW_US) is State.BORROWED and ahead_s(time) == 0


@pytest.mark.parametrize(
    ("monotonic_s", "wall_s", "is_gap"),
    [(1, 1, False), (9, 9, False), (1, -3600, False), (1, 3600, False), (3, 1, True), (600, 600, True)],
)
def test_no_time_is_read_across_a_gap(monotonic_s, wall_s, is_gap):
    class Clock:
        monotonic_us = wall_us = staticmethod(lambda: 0)

    watch, time_bounds = GapWatch(Clock), TimeBounds(0, Interval(T0, T0))
    Clock.monotonic_us, Clock.wall_us = lambda: monotonic_s * SECOND_US, lambda: wall_s * SECOND_US
    assert (watch.time_by(time_bounds) is None) == is_gap
    assert watch.time_by(time_bounds._replace(monotonic_us=Clock.monotonic_us()))
