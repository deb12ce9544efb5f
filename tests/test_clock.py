from hypothesis import given
from hypothesis import strategies as st

from switchback.clock import DRIFT_PPM, Interval, TimeBounds, observe

DELAY = st.integers(0, 2_000_000)


@given(
    st.integers(-(10**12), 10**12),
    st.integers(1 - DRIFT_PPM, DRIFT_PPM - 1),
    st.lists(st.tuples(DELAY, DELAY, st.integers(0, 10**9)), min_size=1),
)
def test_the_interval_holds_fleet_time_whatever_the_delays_and_drift(offset_us, ppm, trips):
    def fleet_us(monotonic_us):
        return offset_us + monotonic_us + monotonic_us * ppm // 1_000_000

    time_bounds, now_us = None, 0
    for out_us, back_us, idle_us in trips:
        answer_us = fleet_us(now_us + out_us)
        time_bounds = observe(time_bounds, now_us, Interval(answer_us, answer_us), now_us + out_us + back_us)
        now_us += out_us + back_us + idle_us
        assert time_bounds.at(now_us).low_us <= fleet_us(now_us) <= time_bounds.at(now_us).high_us


def test_a_slow_round_trip_does_not_widen_a_good_fix():
    time_bounds = observe(TimeBounds(0, Interval(1000, 1010)), 0, Interval(1050, 1050), 100_000)
    assert time_bounds.then.high_us - time_bounds.then.low_us < 200


def test_a_contradiction_means_that_fleet_time_stepped():
    assert observe(TimeBounds(0, Interval(0, 10)), 0, Interval(10**9, 10**9), 10).then.low_us == 10**9
