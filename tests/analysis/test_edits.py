"""What was changed after numbers could be seen cannot improve the verdict unannounced."""

import pytest
from msgspec.structs import replace

from switchback.schedule.experiment import Metric
from tests.analysis.test_results import answer, edited
from tests.analysis.worlds import experiment

LATENCY = {"latency_ms": Metric("lower")}
PLAN = experiment(metrics=LATENCY | {"hit": Metric("higher")}, settles_within_us=0)
"""Treatment lowers both by a fifth."""


@pytest.mark.parametrize(
    ("hit", "note"),
    [
        ({}, "removed the guardrail hit"),
        ({"hit": Metric("lower")}, "made lower better for hit"),
        ({"hit": Metric("higher", margin_percent=50)}, "changed the margin of hit"),
    ],
)
def test_a_harmed_guardrail_cannot_be_edited_away(hit, note):
    found = answer(*edited(24, replace(PLAN, metrics=LATENCY | hit), PLAN))
    assert found.verdict == "withheld" and "an edit turned it from harmful to better" in found.headline
    assert note in found.notes[0]


def test_reversing_the_primary_metric_does_not_make_it_better():
    first = replace(PLAN, metrics={"latency_ms": Metric("higher")})
    found = answer(*edited(24, replace(PLAN, metrics=LATENCY), first))
    assert found.verdict == "withheld" and "from worse to better" in found.headline


def test_an_edit_before_any_numbers_is_free():
    found = answer(*edited(10, replace(PLAN, metrics=LATENCY), PLAN))
    assert (found.verdict, found.notes) == ("better", ())


def test_a_misspelt_guardrail_may_be_removed():
    sealed, history = edited(24, replace(PLAN, metrics=LATENCY), PLAN)
    found = answer((replace(s, metrics={"latency_ms": s.metrics["latency_ms"]}) for s in sealed), history)
    assert found.verdict == "better" and "removed the guardrail hit" in found.notes[0]
