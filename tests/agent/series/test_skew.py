"""An export's times are turned into a span of fleet time that holds the truth."""

import pytest

from switchback.agent.series.skew import Skew
from tests.agent.series.meters import S, counter, exports, level, request, rules, us
from tests.agent.series.test_increases import ONE

TRANSIT_US = 2000


@pytest.mark.parametrize(("before_s", "after_s"), [(3, 0), (0, -3), (3, -3), (-3, 0), (0, 3), (0, 0)])
def test_a_clock_that_is_set_stays_within_its_span(before_s, after_s):
    skew = Skew()
    for fast_us in [before_s * S] * 20 + [after_s * S] * 20:
        least_us, most_us = skew.shifts_us(TRANSIT_US - fast_us, 0)
        assert least_us - TRANSIT_US <= -fast_us <= most_us
    assert most_us - least_us <= max(-after_s * S, 0) + TRANSIT_US


@pytest.mark.parametrize("fast_s", [0, 3])
@pytest.mark.parametrize("name", ["unwanted", "asked_total"])
def test_a_point_that_is_dated_ahead_does_not_date_its_export(name, fast_s):
    ahead = counter(name, (-900, 18 + fast_s, 1, {"from": "elsewhere"}))
    body = request(level("alive", 10 + fast_s, 1), ahead, counter("asked_total", (-900, 10 + fast_s, 1)))
    assert [each.end_us for each in exports(body, rules(ONE), at_s=10)] == [us(10 + fast_s)]
