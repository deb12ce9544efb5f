"""The effect for each value of a label, from seals."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.estimates.by_label import breakdown
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Series
from switchback.analysis.label_results import breakdowns
from switchback.analysis.results import results, set_aside_pairs
from switchback.errors import InputError
from switchback.schedule.experiment import Metric
from switchback.schedule.files import parse_experiment
from switchback.schedule.plan import SLICES, label_key
from switchback.schedule.versions import ExperimentRecord, SetAside
from switchback.web.overview import findings
from switchback.wording import labels
from tests.analysis.worlds import HOUR_US, World, experiment, seals, summary

pytestmark = pytest.mark.filterwarnings("error")
METRICS = {"latency_ms": Metric("lower", (0.5,)), "cost": Metric("lower")}
PLAN = experiment(pairs=30, metrics=METRICS, labels={"route": ("fast", "same", "moved", "rare", "never")})


def labelled(plan=PLAN):
    random, found = np.random.default_rng(1), []
    for seal in seals(plan):
        arm = seal.plan.arm
        kinds = {"fast": (20, 0.7**arm), "same": (20, 1), "moved": (10 + 10 * arm, 1), "": (30 - 10 * arm, 1)}
        kinds |= {"rare": (1, 1)} if seal.plan.block < 4 else {}
        by_label = {
            label_key(name, "route", value): summary(10 * factor * random.lognormal(0, 0.5, (SLICES, count)))
            for value, (count, factor) in kinds.items()
            for name in plan.metrics
        }
        found.append(replace(seal, by_label=by_label))
    return found


SEALS = labelled()


def by_value(record):
    (found,) = breakdowns(Panel.of(SEALS), record, set_aside_pairs(record))
    return found, {row.value: row for row in found.values}


def test_a_breakdown_s_relative_interval_allows_for_the_error_of_control():
    table = World(effect=60).table(experiment(1, 12))
    own = table.series[table.primary]
    kept = Series(*(each[..., 6:].sum(axis=2, keepdims=True) for each in (own.counts, own.sums)), own.metric)
    [row] = breakdown(table, "route", {"search": {table.primary: kept}}, 1).values[0].metrics
    assert row.relative.high - row.relative.low > 2 * (row.high - row.low) / row.control


def test_each_value_has_its_own_effect_and_the_verdict_is_untouched():
    record = ExperimentRecord.begin(
        replace(PLAN, metrics=METRICS | {"each": Metric("lower", ratio=tuple(METRICS))})
    )
    found, rows = by_value(record)
    mean, median, _, each = rows["fast"].metrics
    assert mean.low < -3 * np.exp(0.125) < mean.high < 0
    assert median.relative.low < -0.3 < median.relative.high < 0
    assert (each.statistic, each.low < 0 < each.high) == ("ratio", True)
    assert all(one.low < 0 < one.high for one in rows["same"].metrics)
    assert [rows[value].metrics[0].effect for value in ("rare", "never")] == [None, None]
    assert [value for value, row in rows.items() if row.mix_changed] == ["moved", None]
    assert labels.share(rows["moved"]) == "12.5% to 25.0%"
    assert "unlike requests" in " ".join(labels.notes(found))
    plain = results(Panel.of(seals(PLAN)), record)
    assert results(Panel.of(SEALS), record).metrics == plain.metrics


def test_intervals_widen_with_the_number_of_values():
    more = replace(PLAN, labels=PLAN.labels | {"tier": tuple("abcdefghijklmnopqrst")})
    wide = breakdowns(Panel.of(SEALS), ExperimentRecord.begin(more))[0].values[0].metrics[0]
    narrow = by_value(ExperimentRecord.begin(PLAN))[1]["fast"].metrics[0]
    assert wide.low < narrow.low < narrow.high < wide.high


@pytest.mark.parametrize(("factor", "verdict", "left_out"), [(0.8, "better", 20), (3, "harmful", 0)])
def test_it_leaves_out_what_was_set_aside_only_if_the_verdict_does(factor, verdict, left_out):
    early = seals(PLAN, range(40), factor)
    sealed = [replace(seal, metrics=other.metrics) for seal, other in zip(SEALS, early, strict=False)]
    aside = SetAside(from_us=0, to_us=40 * HOUR_US, reason="x", created_us=0, author="")
    record = replace(ExperimentRecord.begin(PLAN), set_asides=(aside,))
    found = findings(Panel.of(sealed + SEALS[len(sealed) :]), record)
    assert (found.results.verdict, found.breakdowns[0].pairs_set_aside) == (verdict, left_out)


def test_it_uses_the_blocks_with_the_present_values_less_those_set_aside():
    whole = by_value(ExperimentRecord.begin(PLAN))[1]["fast"].metrics[0].count
    before = replace(ExperimentRecord.begin(replace(PLAN, labels={"route": ("fast",)})), horizon=30)
    assert by_value(before.extended(PLAN, 0))[1]["fast"].metrics[0].count == whole // 2
    aside = SetAside(from_us=0, to_us=6 * HOUR_US, reason="x", created_us=0, author="")
    found, rows = by_value(replace(ExperimentRecord.begin(PLAN), set_asides=(aside,)))
    assert (found.pairs_set_aside, rows["fast"].metrics[0].count) == (3, whole * 9 // 10)
    assert breakdowns(Panel(), ExperimentRecord.begin(PLAN))[0].values[0].metrics[0].effect is None


def test_a_file_with_a_column_of_labels(cli, tmp_path):
    lines = ["cluster,block,slice,arm,count,sum,Route"]
    for route, effect in (("a", -2), ("b", 0)):
        table = World(effect).table(experiment(pairs=30))
        series = table.series["latency_ms"]
        for (c, b, s), count in np.ndenumerate(series.counts):
            lines.append(f"{c},{b},{s},{table.schedule.arms[c, b]},{count},{series.sums[c, b, s]},{route}")
    (tmp_path / "run.csv").write_text("\n".join(lines))
    command = "analyze", tmp_path / "run.csv", "--washout-slices", 6, "--better", "lower", "--json"
    command += "--block", "20m"
    found = json.loads(cli(*command, "--by", "route").stdout)
    a, b = (row["metrics"][0] for row in found["breakdown"]["values"])
    assert a["low"] < -2 < a["high"] < found["low"] < -1 < found["high"] < b["low"] < 0 < b["high"]
    assert "no column named `tier`" in cli(*command, "--by", "tier", check=False).stderr


FILE = """name = "e"
clusters = ["a"]
start = 2030-01-01T00:00:00Z
duration = "14d"
seed = 1
primary = "x"
[metrics]
x = { better = "lower" }
y = { better = "lower" }
z = { better = "lower" }
[labels]
"""


@pytest.mark.parametrize(
    ("line", "words"),
    [
        ('route = "a"', "expected a list"),
        ("route = []", "from 1 to 100"),
        ('route = ["a", "a"]', "each once"),
        ('route = [""]', "not a valid value"),
        ('"a b" = ["a"]', "not a valid name"),
        (f"route = {list(range(90))}", "276 tallies"),
        ('lease = "1m"', "Move it above"),
    ],
)
def test_bad_labels_in_a_file_are_named(line, words):
    with pytest.raises(InputError, match=words):
        parse_experiment((FILE + line).encode(), "e.toml")
    assert parse_experiment(f"{FILE}name = [200]".encode(), "e").experiment.labels == {"name": ("200",)}
