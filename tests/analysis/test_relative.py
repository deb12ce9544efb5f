"""The relative interval, checked exactly against its definition."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.report import Interval
from switchback.analysis.verdicts.decision import analyze
from tests.analysis.test_rule import GAIN, with_errors
from tests.analysis.worlds import World, experiment


@pytest.fixture(scope="module", params=np.linspace(-0.12, 0.12, 25))
def row(request):
    return analyze(World(request.param).table(experiment(2, 8))).metrics[0]


def test_it_is_the_absolute_one_if_control_is_known_exactly(row):
    exact = replace(row, control_error=replace(row.control_error, reach=0))
    relative = exact.showing(Interval(row.effect, row.low, row.high)).relative
    assert (relative.low, relative.high) == pytest.approx((row.low / row.control, row.high / row.control))


def test_each_end_solves_fieller_s_equation(row):
    error, short_half = row.control_error, (row.short_blocks.high - row.short_blocks.low) / 2
    assert row.relative.low < row.effect / row.control < row.relative.high
    for share, end in (row.relative.low, row.low), (row.relative.high, row.high):
        half = abs(end - row.effect)
        covariance = error.correlation * min(half, short_half) * error.reach
        variance = half**2 - 2 * share * covariance + (share * error.reach) ** 2
        assert (row.effect - share * row.control) ** 2 == pytest.approx(variance)


@pytest.mark.parametrize("pairs", range(7, 16))
def test_a_fall_that_could_be_of_everything_ends_there_at_every_early_look(pairs):
    rates = np.where(GAIN.schedule.arms == 1, 0.02, 1)
    row = analyze(with_errors(rates, noise=0.5).first(pairs)).metrics[1]
    assert row.low == -row.control and row.relative.effect > -1
    assert row.relative.low == (None if row.control_error.reach >= row.control else -1)
