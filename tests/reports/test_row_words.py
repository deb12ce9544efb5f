"""A row's words agree with its numbers."""

import pytest
from msgspec.structs import replace

from switchback.analysis.report import ControlError, Interval, MetricResult, Results
from switchback.cli.results import show
from switchback.wording import verdicts

PRIMARY = MetricResult(metric="calls", statistic="mean", better="lower", primary=True, control=3.0)
PRIMARY = PRIMARY.showing(Interval(0.0, -0.1, 0.1))


def guardrail(guard, control, margin, wide, launch, **more):
    row = MetricResult(metric="size", statistic="mean", better="lower", guard=guard, control=control, **more)
    return replace(row, margin=margin, tolerated=margin, short_blocks=wide, launch=launch).showing(wide)


@pytest.fixture
def printed(capsys):
    def print_rows(*guardrails):
        show(Results(primary="calls", metrics=(PRIMARY, *guardrails)), False, False)
        return " ".join(capsys.readouterr().out.split())

    return print_rows


@pytest.mark.parametrize(("reach", "relative"), [(128.7, "+31.2%"), (0, "+31.2% (-100% to +46.7%)")])
def test_no_range_in_percent_passes_a_margin_that_is_kept(printed, reach, relative):
    wide, launch = Interval(46.03, -147.6, 388.8), Interval(46.03, 23.13, 68.93)
    row = guardrail("safe", 147.6, 132.9, wide, launch, control_error=ControlError(reach, -0.9, True))
    assert f"-147.6 to +68.93 {relative} 133 (90%) within its margin" in printed(row)


def test_a_rate_stays_between_none_and_all(printed):
    wide, launch = Interval(0.002, -0.225, 0.23), Interval(0.002, -0.01, 0.017)
    assert " -2 to +1.7 " in printed(guardrail("safe", 0.02, 0.03, wide, launch, is_share=True))
    successes = replace(PRIMARY, is_share=True, control=0.98).showing(wide)
    assert "from -22.5 to +2." in verdicts.effect_sentence(successes)


@pytest.mark.parametrize(
    ("least", "most", "label"),
    [
        (-1, 0.9, "too early to tell"),
        (-1, 3.1, "harm not ruled out"),
        (0.5, 3.1, "worse, maybe past its margin"),
    ],
)
def test_a_guardrail_that_is_not_cleared_says_why(printed, least, most, label):
    row = guardrail("unproven", 100, 3, Interval(0.7, least, 13), Interval(0.7, least, most))
    assert f" {label} (guardrail)" in printed(row)
