"""Sums and counts do not say how slow an absent request was."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Schedule, Series, Table
from switchback.analysis.results import results
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import experiment, seals, summary

REQUESTS = 2000


def from_a_summary(mean, change):
    plan = experiment(1, 30, primary="ms", metrics={"ms": Metric("lower", series="took")})
    random, found = np.random.default_rng(1), []
    for seal in seals(plan, requests=1):
        count = round(REQUESTS * (1 + change * seal.plan.arm))
        values = np.full((SLICES, count), (mean if seal.plan.arm else 20) * random.normal(1, 0.002))
        found.append(replace(seal, metrics={"ms": summary(values)}, confirmed=(count,) * SLICES))
    return results(Panel.of(found), ExperimentRecord.begin(plan))


def from_a_file(mean, change):
    plan = experiment(1, 30)
    schedule = Schedule.of(plan.design)
    arms = schedule.arms[..., None].repeat(12, axis=2)
    counts = np.rint(REQUESTS * (1 + change * arms))
    means = np.where(arms, mean, 20) * np.random.default_rng(1).normal(1, 0.002, arms.shape)
    series = {"ms": Series(counts, counts * means, Metric("lower"))}
    return analyze(Table(tuple(plan.weights), schedule, 6, "ms", series, settles_within_us=0))


@pytest.mark.parametrize("source", [from_a_summary, from_a_file])
@pytest.mark.parametrize(
    ("mean", "change", "failed"),
    [
        pytest.param(18.7, -0.008, ["traffic"], id="the slowest hang"),
        pytest.param(14.8, -0.01, ["traffic"], id="far slower ones hang"),
        pytest.param(19.25, 0.04, ["traffic"], id="instant retries"),
        pytest.param(18.7, 0.0, [], id="a true gain"),
        pytest.param(18.7, 0.005, [], id="a gain that a few more requests cannot explain"),
    ],
)
def test_a_shift_in_traffic_is_excused_only_if_no_values_could_explain_the_gain(source, mean, change, failed):
    found = source(mean, change)
    assert [each.name for each in found.metrics[0].checks if each.status == "failed"] == failed
    assert found.verdict == ("withheld" if failed else "better")
