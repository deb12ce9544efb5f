"""A name that a central store lacks is no zero, as for a source that is scraped."""

import math

import pytest

from switchback.agent.central.reader import ClusterReader
from switchback.agent.series.row_maker import Settled
from switchback.wire.series import SeriesRule
from tests.agent.series.meters import ERROR, S, gauge, ratio, us
from tests.agent.series.test_central_meter import TIMES, Bench
from tests.agent.series.test_outages import experiment, line  # noqa: F401

BEFORE, AFTER = [at_s for at_s in TIMES if at_s < 120], [at_s for at_s in TIMES if at_s > 120]


def zeros(bench, block):
    """The measurements that count: neither invalid, nor marked as made with no numerator."""
    return max(len(bench.valid("m", block)) - len(bench.values["m.unmatched", block]), 0)


@pytest.mark.parametrize(("second", "lacks"), [("delayed", 0), ("delay", 0b10)])
def test_a_misspelt_term_of_a_sum_is_told_to_the_servers(second, lacks, line):  # noqa: F811
    bench = Bench(rule := gauge("m", "ready + delayed"))
    for name in "ready", second:
        bench.store(name, lambda _: 1)
    line.grant(source := line.source(), experiment("e", rule, 0, 400))
    ClusterReader(source, None, {}, None, None, 0)._send(bench.run().meter, Settled(us(1)))
    states = [report.state for _, report in line.sent if report and report.state]
    assert states[-1].lacks == (("m", lacks),)


@pytest.mark.parametrize("pod", ["p", "q"], ids=["in its pod", "with a new pod"])
@pytest.mark.parametrize("name", ["errors", "failures"])
def test_a_numerator_that_a_deploy_has_renamed_is_no_zero(name, pod):
    bench = Bench(ratio("m", "errors", "asked"))
    for times, instance, numerator in (BEFORE, "p", "errors"), (AFTER, pod, name):
        bench.store("asked", lambda at_s: at_s, times, instance=instance)
        bench.store(numerator, lambda _: 0, times, instance=instance)
    bench.run()
    assert bench.total("m", 0) == (90, 0) and not bench.values["m.unmatched", 0]
    assert zeros(bench, 2) == 90 * (name == "errors")
    assert zeros(bench, 1) <= 20 or name == "errors"


def test_a_numerator_that_returns_is_a_zero_again():
    bench = Bench(ratio("m", "errors", "asked"))
    bench.store("asked", lambda at_s: at_s)
    bench.store("errors", lambda _: 0, [at_s for at_s in TIMES if not 40 < at_s < 180])
    assert zeros(bench.run(), 1) <= 20 and zeros(bench, 2) == 90


def test_a_label_that_a_deploy_has_renamed_is_no_zero():
    bench = Bench(ERROR)
    bench.store("asked_total", lambda at_s: at_s, BEFORE, code="200")
    bench.store("asked_total", lambda at_s: at_s, AFTER, instance="q", status="500")
    assert bench.run().total("error", 0) == (90, 0)
    assert bench.values["error", 2] and all(map(math.isnan, bench.values["error", 2]))
    assert any("has the label code" in each.text for each in bench.meter.state().problems)


def test_a_gauge_is_converted_to_its_metric_s_unit():
    bench = Bench(SeriesRule("m", "lag_seconds", "", 1.0, None, tick_us=S, unit="ms"))
    bench.store("lag_seconds", lambda _: 2)
    assert bench.run().total("m", 1) == (100, 200_000)
