"""How soon plain harm is off treatment."""

import pytest

from tests.halting.test_suspending import LIMITED, PLAIN, S, from_second, live


@pytest.mark.parametrize("every_s", [5, 10])
@pytest.mark.parametrize("onset_s", [0, 100, 420, 590])
def test_a_limit_stops_treatment_within_half_a_minute_in_washout_or_not(onset_s, every_s):
    run = live(LIMITED, from_second(onset_s, harmed=0.3), 700, every_s=every_s, washout_us=300 * S)
    assert onset_s < run.spans_s[0][0] <= onset_s + 30


def test_harm_on_twelve_clusters_is_stopped_within_ten_minutes_and_then_halted():
    run = live(PLAIN, from_second(0, harmed=0.72), 1800, clusters=12, washout_us=300 * S)
    assert run.spans_s[0][0] < 600 and run.trip.rule == "twice_as_bad"
