"""A bare number that was meant as a percentage excuses no harm to a share, in a new file or a stored one."""

from dataclasses import replace

import numpy as np
import pytest

from switchback.analysis.inputs.table import Series
from switchback.analysis.verdicts.decision import analyze
from switchback.errors import InputError
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_results import answer
from tests.analysis.worlds import World, experiment, recorded
from tests.halting.test_limits import RATE, parsed

SHAPE = SLICES, 400
SLIPS = 0.5, 1, 2, 5, 100


def flags(random, share):
    return 1.0 * (random.random(SHAPE) < share)


KINDS = {
    "error": ({"better": "lower"}, lambda random, bad: flags(random, bad)),
    "hit": ({"better": "higher"}, lambda random, bad: flags(random, 0.9 - 3 * bad)),
    "utilization": ({"better": "lower"}, lambda random, bad: random.uniform(0.2, 0.4, SHAPE) + 3 * bad),
    "rate": ({"better": "lower", "ratio": ("value", "one")}, lambda random, bad: flags(random, bad)),
}


def judged(name, metric, values, primary="latency_ms"):
    """As stored, so no check of a file has seen it. `values` takes a generator and an arm."""
    plan = experiment(1, 20, primary=primary, metrics={"latency_ms": Metric("lower", margin=1), name: metric})

    def draw(random, seal):
        latency_ms = random.normal(19 - 3 * seal.plan.arm, 2, SHAPE)
        own = {"value" if metric.ratio else name: values(random, seal.plan.arm)}
        return {"latency_ms": latency_ms, "one": np.ones(SHAPE)} | own

    return answer(recorded(plan, draw), ExperimentRecord.begin(plan))


def with_share(name, margin, treated, **more):
    fields, values = KINDS[name]
    metric = Metric(**fields, margin=margin)
    return judged(name, metric, lambda random, arm: values(random, treated if arm else 0.01), **more)


@pytest.mark.parametrize("margin", SLIPS)
@pytest.mark.parametrize("name", KINDS)
def test_a_share_is_judged_as_if_it_had_no_margin_and_the_first_line_says_so(name, margin):
    for treated, verdict in (0.06, "harmful"), (0.01, "better"):
        found, plain = with_share(name, margin, treated), with_share(name, None, treated)
        assert found.verdict == verdict and found.metrics == plain.metrics
        assert found.headline.startswith(plain.headline) and f"margin = {margin:g}" in found.headline


@pytest.mark.parametrize("name", KINDS)
def test_such_a_margin_never_makes_a_loss_no_difference(name):
    assert with_share(name, 1, 0.06, primary=name).verdict == "worse"


@pytest.mark.parametrize(
    ("metric", "values"),
    [
        (Metric("lower", margin=0.1), lambda random, arm: flags(random, 0.01 + 0.05 * arm)),
        (Metric("lower", margin_percent=900), lambda random, arm: flags(random, 0.01 + 0.05 * arm)),
        (
            Metric("lower", margin=1, unit="s"),
            lambda random, arm: random.uniform(0.1, 0.3, SHAPE) + 0.2 * arm,
        ),
        (Metric("lower", margin=1), lambda random, arm: random.poisson(0.2 + 0.2 * arm, SHAPE)),
        (Metric("lower", margin=5), lambda random, arm: arm * random.poisson(2, SHAPE)),
        (Metric("lower", margin=1), lambda random, arm: random.uniform(-0.5, 0.5, SHAPE) + 0.2 * arm),
        (Metric("lower", margin=10, unit="%"), lambda random, arm: 100 * flags(random, 0.01 + 0.05 * arm)),
        (Metric("lower", margin=1, unit="%"), lambda random, arm: 100 * flags(random, 0.0002 + 0.0006 * arm)),
    ],
    ids=["points", "percent", "seconds", "counts", "usually-0", "signed", "in-percent", "rare-in-percent"],
)
def test_any_other_margin_is_kept(metric, values):
    found = judged("other", metric, values)
    row = found.metrics[1]
    assert row.margin == metric.margin_at(row.control) > row.high and "margin =" not in found.headline


@pytest.mark.parametrize(("name", "unit"), [("error", "%"), ("failed", "%"), ("error", "errors")])
def test_a_unit_that_the_values_belie_saves_no_such_margin(name, unit):
    metric = Metric("lower", margin=1, unit=unit)
    found = judged(name, metric, lambda random, arm: flags(random, 0.01 + 0.05 * arm))
    assert found.verdict == "harmful" and "margin = 1" in found.headline


def test_a_table_from_a_file_gets_the_same_rule():
    table = World().table(experiment())
    counts = table.series["latency_ms"].counts
    sums = np.rint(counts * (0.01 + 0.05 * table.schedule.arms[..., None]))
    series = {"metric": Series(counts, sums, Metric("lower", margin=1))}
    found = analyze(replace(table, primary="metric", series=series))
    assert found.verdict == "worse" and "margin = 1" in found.headline


@pytest.mark.parametrize("margin", SLIPS)
@pytest.mark.parametrize("source", ["", RATE])
def test_a_file_that_shows_it_to_be_a_share_is_refused(source, margin):
    with pytest.raises(InputError, match=f'margin = {margin / 100:g} for .* margin = "{margin:g}%"'):
        parsed(f"{source}margin = {margin}")


@pytest.mark.parametrize(
    ("fields", "name", "said"),
    [
        ("margin = 1", "failed", 'margin = "1%"'),
        ("margin = 0.1", "error", "10 in each 100"),
        ("halt_above = 1", "failed", 'halt_above = "1%"'),
        ("margin = 0.01", "error", ""),
        ("margin = 0.1", "failed", ""),
        ('margin = 5, unit = "calls"', "failed", ""),
        ("margin = 5", "wait_ms", ""),
    ],
)
def test_a_file_that_leaves_it_open_gets_a_note(fields, name, said):
    notes = parsed(fields, name).notes
    assert len(notes) == bool(said) and said in str(notes)
