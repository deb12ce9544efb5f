"""A gauge over a counter, such as replica-seconds for each request."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from switchback.analysis.inputs.from_series import _over_counter
from switchback.analysis.inputs.table import Series
from switchback.errors import InputError
from switchback.schedule.files import parse_experiment
from switchback.schedule.rules import check_counters
from switchback.wire.series import SeriesRule
from tests.agent.rig import Agent
from tests.agent.series.meters import Bench, S
from tests.agent.series.targets import text
from tests.waiting import until
from verification.harness.margins import Limit

ASKED = SeriesRule("n", "", "asked_total", 1.0, None, counter="added", spread_us=S)
FILE = """name = "e"\nclusters = ["a"]\nstart = 2031-01-01T00:00:00Z\nduration = "2d"\nseed = 1
primary = "cost"\n[metrics.cost]\nbetter = "lower"\nseries = "replicas"\n"""


def kept(bench, block, washout_s):
    values = (value for its in bench.values["n"].values() for value in its)
    pairs = zip(bench.ticks_s["n"], values, strict=True)
    return sum(value for at_s, value in pairs if washout_s <= at_s - 100 * block < 100)


def test_the_count_covers_the_whole_kept_window_and_nothing_crosses_a_flip():
    bench = Bench(ASKED, washout_s=30)
    for at_s in range(3, 440, 23):
        bench.scrape(at_s, f"asked_total {sum(10 + at // 100 % 2 * 30 for at in range(at_s))}", started_s=-99)
    assert [kept(bench, block, 30) for block in range(4)] == pytest.approx([700, 2800] * 2)
    assert not bench.said("n").startswith("No series")


def test_an_increase_that_crosses_a_flip_is_in_no_kept_window_though_there_is_no_washout():
    bench = Bench(ASKED)
    for at_s, count in (70, 0), (90, 20), (110, 1020), (130, 1040):
        bench.scrape(at_s, f"asked_total {count}", started_s=-99)
    assert [kept(bench, block, 0) for block in range(2)] == pytest.approx([30, 20])


@pytest.mark.parametrize(
    ("lines", "recorded"),
    [
        ('per = "took_count"', ("cost.gauge", "cost.per")),
        ('denominator = "asked"', ("asked", "cost.gauge")),
    ],
)
def test_each_side_is_a_metric_of_its_own(lines, recorded):
    assert (
        parse_experiment(f'{FILE}gauge = "sum"\n{lines}'.encode(), "f").experiment.recorded_metrics
        == recorded
    )


@pytest.mark.parametrize(
    ("lines", "said"),
    [
        ('gauge = "mean"\nper = "took_count"', 'write gauge = "sum"'),
        ('gauge = "sum"\nper = "took_count"\ndenominator = "n"', "by `per` or by `denominator`"),
        ('gauge = "sum"\nnumerator = "m"\ndenominator = "n"', "no `numerator`"),
        ('gauge = "sum"\nper = "took_count"\nhalt_above = 3', "too late for a limit"),
        ('gauge = "sum"\nper = "took_count"\n[metrics."cost.per"]\nbetter = "lower"', "which is taken"),
    ],
)
def test_what_cannot_be_divided_is_refused(lines, said):
    with pytest.raises(InputError, match=said):
        parse_experiment((FILE + lines).encode(), "f")


def test_only_a_plain_counter_below_the_line_must_say_how_it_counts():
    def check(per):
        check_counters(parse_experiment(f'{FILE}gauge = "sum"\nper = "{per}"'.encode(), "f").experiment)

    check("took_count")
    with pytest.raises(InputError, match="say how asked_total counts"):
        check("asked_total")


@pytest.mark.parametrize(
    ("ticks", "missing", "is_lost"), [(10, 1, False), (7, 0, False), (7, 0.1, True), (0, 0, True)]
)
def test_a_block_in_which_the_gauge_went_unread_is_lost_and_not_cheap(ticks, missing, is_lost):
    text = f'block = "20m"\nwashout = "10m"\n{FILE}gauge = "sum"\ndenominator = "asked"'
    experiment, ones = parse_experiment(text.encode(), "f").experiment, np.ones((1, 1, 12))
    metric = experiment.metrics["cost"]
    parts = Series(ticks * ones, 3 * ticks * ones, metric), Series(50 * ones, 50 * ones, metric)
    table = SimpleNamespace(missing=np.full((1, 1), missing))
    found = _over_counter(Series(ones, ones, metric, parts=parts), table, experiment, 10 * ones[0])
    assert found.counts.any() != is_lost
    assert found.parts[0].sums[..., 6:].sum() == pytest.approx(180 * ticks * (not is_lost), rel=0.01)


def test_replica_seconds_for_each_request_come_from_two_agents(rig, serve):
    began_s = time.time()
    start = f"process_start_time_seconds {began_s - 500.25}\n"
    replicas = serve(text(lambda: f"replicas 6\n{start}"))
    app = serve(text(lambda: f"asked_total {int(2000 * (time.time() - began_s))}\n{start}"))
    for name, target in ("state", replicas), ("app", app):
        Agent(rig, "--cluster", "a", "--name", name, "--scrape", target.address, "--scrape-every", "400ms")
    table = """[metrics]
cost = { better = "lower", series = "replicas", gauge = "sum", per = "asked_total", counter = "added" }"""
    more = "auto_halt = false"
    rig.create(block="3s", washout="1s", arms="", metrics=(), clusters=("a",), table=table, more=more)
    rig.sealed_past("e", "a", time.time() + 45)
    row = until(lambda: (found := rig.json("results", "e")["metrics"][0])["control"] and found)
    assert row["statistic"] == "ratio" and abs(row["control"] - 6 / 2000) <= Limit(0.05 * 6 / 2000)
