"""The mean of a gauge is over series, however they are divided among sources."""

import pytest
from msgspec.structs import replace

from switchback.agent.preview import previews
from switchback.agent.series.exposition import parse_exposition
from switchback.schedule.experiment import Metric
from tests.agent.series import test_central_meter as central
from tests.agent.series.meters import Bench, attributes, gauge, level, rules
from tests.analysis.worlds import experiment

PODS = 'share{pod="a"} 1\nshare{pod="b"} 2\nshare{pod="c"} 6'


def mean(series):
    return replace(gauge("m", series), is_mean=True)


def scraped(text, *its_rules):
    bench = Bench(*its_rules)
    for at_s in 0, 10:
        bench.scrape(at_s, text)
    return bench.settle()


def previewed(text, rule):
    return previews([rule], [(parse_exposition(text.encode(), rules(rule)), rules(rule))], [], 0)[0]


@pytest.mark.parametrize("how", ["mean", "sum"])
def test_a_file_s_choice_reaches_the_agent(how):
    plan = replace(experiment(1, 4), metrics={"m": Metric("lower", series="share", gauge=how)})
    assert scraped(PODS, *plan.series_rules).included("m") == (
        (3 if how == "mean" else 1) * (ticks := 10_000_000 // plan.tick_us),
        9 * ticks,
    )


def test_a_check_shows_the_mean_of_an_exporter_s_series():
    found = previewed(PODS, mean("share"))
    assert found.sum / found.count == 3


def test_the_series_of_one_export_are_averaged():
    bench = Bench(mean("share"))
    for at_s in 0, 10:
        (point,) = (metric := level("share", at_s, 1))["gauge"]["dataPoints"]
        metric["gauge"]["dataPoints"].append(point | {"asDouble": 5, "attributes": attributes(pod="b")})
        bench.export(metric)
    assert bench.settle().included("m") == (20, 60)


@pytest.mark.parametrize(("series", "count"), [("share", 200), ('share{pod="a"} + share{pod="b"}', 100)])
def test_the_series_of_one_exporter_in_a_central_store_are_averaged(series, count):
    bench = central.Bench(mean(series))
    for pod, value in ("a", 1), ("b", 5):
        bench.store("share", lambda _, value=value: value, pod=pod)
    assert bench.run().total("m", 1) == (count, 600)


def test_a_sum_that_shares_its_name_with_a_mean_has_the_same_total():
    for order in 1, -1:
        assert scraped(PODS, *[gauge("m", "share"), mean("share")][::order]).included("m") == (30, 90)


def test_the_terms_of_a_mean_are_added_first():
    assert scraped("ready 2\ndelayed 3", mean("ready + delayed")).included("m") == (10, 50)


def test_a_mean_of_terms_that_have_several_series_is_refused():
    text, rule = f"{PODS}\nspare 1", mean("share + spare")
    bench = scraped(text, rule)
    assert bench.included("m") == (0, 0) and "several series" in bench.said("m")
    assert "several series" in previewed(text, rule).problem
