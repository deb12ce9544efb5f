"""What selectors mean, and when matching nothing is a zero."""

import pytest

from switchback.agent.series.peers import Peers
from switchback.ledger.records import Join
from switchback.schedule.selectors import matches, parse_selectors
from switchback.server.results.sources import troubles_of
from switchback.wire.series import SeriesRule
from tests.agent.series.meters import ERROR, MS, Bench, S, T, counter, gauge, level, ratio, request, us
from tests.agent.series.test_copies import ID, direct, line, port  # noqa: F401
from tests.agent.series.test_increases import ONE
from tests.agent.series.test_outages import experiment
from tests.ledger.test_ports import Driver, saying, uncertain_in
from tests.ledger.test_ports import us as ledger_us


def twice(bench, text):
    """Every N is 0 at first, and then 10."""
    for at_s, value in (10, "0"), (20, "10"):
        bench.scrape(at_s, text.replace("N", value))
    return bench


def listed(*listings):
    return frozenset(frozenset(each.items()) for each in listings)


@pytest.mark.parametrize(
    ("series", "page", "cause"),
    [
        ('asked_total{code=~"5.."}', 'asked_total{status="200"} N', "has the label code. It has status"),
        ('asked_total{code="5.."}', 'asked_total{code="200"} N', "can never match"),
        ('asked_total{code=~"5xx"}', 'asked_total{code="200"} N', "can never match"),
        ("open", "asked_total N\n# TYPE open gauge\nopen N", "is a gauge"),
    ],
)
def test_a_selector_that_cannot_match_is_no_zero(series, page, cause):
    bench = twice(Bench(ratio("error", series, "asked_total")), page)
    assert bench.stored["error"] == 10 and bench.included("error") == (0, 0) and cause in bench.said("error")


@pytest.mark.parametrize(
    ("series", "per"),
    [
        ("erors_total", "asked_total"),
        ("asked_total", "asked_total + mises_total"),
        ('asked_total{code="500", route="/serch"}', "asked_total"),
        ('asked_total{code="200", route="/serch"}', 'asked_total{route="/search"}'),
    ],
)
def test_a_selector_that_may_never_match_marks_its_measurements(series, per):
    bench = twice(Bench(ratio("error", series, per)), 'asked_total{code="200",route="/search"} N')
    assert bench.stored["error.unmatched"] == bench.stored["error"] == 10 and "No series" in bench.said(
        "error"
    )


@pytest.mark.parametrize(
    ("series", "page"),
    [
        ('asked_total{code=~"5.."}', 'asked_total{code="200"} N'),
        ('asked_total{code=~"5..", route="/a"}', 'asked_total{code="200",route="/a"} N'),
        ('asked_total{outcome="error"}', 'asked_total{outcome="fine"} N'),
        ('asked_total{error.type!=""}', "asked_total N"),
        ("errors_total", "asked_total N\n# TYPE errors_total counter"),
        ("errors_total", "asked_total N\n# TYPE errors counter"),
    ],
)
def test_a_service_that_has_no_errors_has_a_rate_of_zero(series, page):
    bench = twice(Bench(ratio("error", series, "asked_total")), page)
    assert (
        bench.included("error") == (10, 0) and not bench.said("error") and not bench.stored["error.unmatched"]
    )


def test_a_counter_that_one_source_has_is_a_zero_at_the_others():
    rule, peers = ratio("error", "errors_total", "asked_total"), Peers()
    assert twice(Bench(rule, peers=peers), "errors_total N").said("error").endswith("from one source")
    assert twice(Bench(rule, peers=peers), "asked_total N").stored["error.unmatched"] == 10
    twice(Bench(rule, peers=peers), "asked_total N\nerrors_total N")
    assert twice(Bench(rule, peers=peers), "asked_total N").stored == {"error": 10}


@pytest.mark.parametrize("head", ["", "# TYPE errors counter\n", "# TYPE errors_total counter\n"])
def test_a_counter_answers_with_or_without_total(head):
    bench = Bench(ratio("bare", "errors", "asked_total"), ratio("whole", "errors_total", "asked_total"))
    twice(bench, f"{head}errors_total N\nasked N")
    assert bench.included("bare") == bench.included("whole") == (10, 10)


def test_a_name_that_is_exposed_is_not_taken_for_another():
    bench = twice(Bench(ratio("x", "jobs", "asked")), "jobs N\njobs_total NN\nasked N")
    assert bench.included("x") == (10, 10)


def test_an_otlp_series_has_the_names_and_labels_that_prometheus_gives_it():
    bench = Bench(ratio("x", 'busy_seconds_total{job="eu/shop", instance="7"}', "asked_total"))
    resource = {"service.namespace": "eu", "service.name": "shop", "service.instance.id": "7"}
    bench.export(counter("busy", (5, 10, 3), unit="s"), counter("asked", (5, 10, 6)), **resource)
    assert bench.settle().included("x") == (6, 3)


@pytest.mark.parametrize(
    ("matchers", "count"),
    [
        ('job="shop"', 10),
        ('track!="canary"', 0),
        ('job="own"', 0),
        ('exported_job="own"', 10),
        ('job="other", track=""', 0),
        ('job=~"shop|second"', 10),
        ('job="second"', 10),
    ],
)
def test_a_selector_sees_the_labels_of_its_target(matchers, count):
    listings = listed({"job": "shop", "track": "canary"}, {"job": "second", "track": "canary"})
    bench = Bench(ratio("x", *[f"asked_total{{{matchers}}}"] * 2), listings=listings)
    assert twice(bench, 'asked_total{job="own"} N').included("x")[0] == count


@pytest.mark.parametrize(
    "text",
    [
        "a_b{c_d='x.1'}",
        "a.b{c.d=~`x\\.\\d`,}",
        '{__name__="a_b", c_d=~"[[:alpha:]]\\x2e1"}',
        '{"a.b", "c.d"=~"(?i)X.*", e=""}',
    ],
)
def test_promqls_spellings_of_a_selector(text):
    (selector,) = parse_selectors(text)
    assert selector.name == "a_b" and parse_selectors(str(selector)) == (selector,)
    assert matches(selector.matchers, {"c_d": "x.1"}) and not matches(selector.matchers, {"c_d": "y.11"})


def test_a_summary_gives_its_mean_and_no_buckets():
    bench = twice(Bench(MS), '# TYPE took summary\ntook{quantile="0.99"} 7\ntook_count N\ntook_sum N')
    assert (
        bench.stored == {"ms": 10}
        and bench.included("ms") == (10, 10_000)
        and "no quantile" in bench.said("ms")
    )


@pytest.mark.parametrize(
    "lines",
    [
        "# TYPE bad gauge\nbad N",
        "bad N",
        "bad NaN",
        'bad{code="2',
        "bad_bucket N",
        'bad_bucket{le="1"} 3\nbad_bucket{le="+Inf"} 2',
        'bad{a="1"} 1\nbad{a="1"} 2',
    ],
)
def test_a_bad_metric_costs_no_other(lines):
    bench = Bench(ERROR, SeriesRule("bad", "bad", "", 1.0, None))
    twice(bench, f'asked_total{{code="500"}} N\n{lines}'.replace("NaN", "nan"))
    assert bench.stored == {"error": 10} and not bench.named("error") and bench.said("bad")


def test_a_selector_that_this_release_cannot_read_costs_no_other():
    assert twice(Bench(ERROR, ratio("x", "rate(x[5m])", "y")), 'asked_total{code="500"} N').stored == {
        "error": 10
    }


def test_a_bad_point_costs_no_other_series():
    def point(count, in_buckets, route):
        return counter("", (5, 10, 0, {"route": route}))["sum"]["dataPoints"][0] | {
            "count": count, "sum": count, "explicitBounds": [2], "bucketCounts": [in_buckets, 0]
        }  # fmt: skip

    bench = Bench(MS, ratio("x", "depth", "asked"), ratio("y", "asked", "asked"))
    took = {
        "name": "took",
        "histogram": {"aggregationTemporality": 2, "dataPoints": [point(7, 6, "a"), point(5, 5, "b")]},
    }
    bench.export(took, level("depth", 10, 3), counter("asked", (5, 10, 5)))
    assert bench.settle().included("ms") == (5, 5000) and "do not add up" in bench.said("ms")
    assert bench.included("y") == (5, 5) and not bench.included("x")[0] and "is a gauge" in bench.said("x")


def test_a_counter_is_no_gauge():
    bench = twice(Bench(gauge("x", "asked_total")), "# TYPE asked_total counter\nasked_total N")
    assert not bench.stored and "not a gauge" in bench.said("x")


@pytest.mark.parametrize(
    ("rule", "first", "second"),
    [
        (gauge("m", "ready + delayed"), "ready 1", "delayed 0"),
        (SeriesRule("m", "a + b", "", 1.0, None), "a_count N\na_sum N", "b_count 0\nb_sum 0"),
    ],
    ids=["gauges", "histograms"],
)
def test_a_term_of_a_sum_is_a_zero_only_once_some_source_has_shown_its_name(rule, first, second):
    bench = twice(Bench(rule, peers=(peers := Peers()), opened_s=10), first)
    assert bench.meter.lacks == (("m", 0b10),) and "No series is named" in bench.said("m")
    assert bench.included("m") == (10, 10), "the harm watch still sees the other term"
    twice(Bench(rule, peers=peers), second)
    bench = twice(Bench(rule, peers=peers, opened_s=10), first)
    assert bench.included("m") == (10, 10) and not bench.named("m") and bench.meter.lacks == (("m", 0),)


@pytest.mark.parametrize(("second", "is_named"), [("delayed 1", False), ("ready 1", True), ("delay 1", True)])
def test_a_sum_over_services_that_different_agents_read_is_named_only_if_all_lack_a_term(second, is_named):
    (driver := Driver()).open(0)
    for name, text in ("a", "ready 1"), ("b", second):
        meter = (bench := twice(Bench(gauge("x", "ready + delayed"), opened_s=10), text)).meter
        assert not bench.named("x")
        driver.apply(Join(name, name, "source", ledger_us(0)))
        driver.at(50).send(name, 50, cache=saying(problems=tuple(meter.problems()), lacks=meter.lacks))
    assert bool(troubles_of(driver.ledger.state)) == is_named
    assert uncertain_in(driver, 0)[:1] == [("a", 0, 60)] * is_named


@pytest.mark.parametrize(
    ("series", "per", "scale", "total"),
    [
        ("took_seconds_sum", "took_seconds_count", 1, 10_000),
        ("took_seconds_sum", "took_seconds_count", 1000, 10_000),
        ("cpu_seconds_total", "asked_total", 1, 10_000),
        ("took_seconds_count", "asked_total", 1, 10),
    ],
)
def test_a_ratio_s_numerator_is_converted_to_its_unit(series, per, scale, total):
    text = "took_seconds_sum N\ntook_seconds_count N\ncpu_seconds_total N\nasked_total N"
    bench = twice(Bench(SeriesRule("m", series, per, scale * 1.0, None, unit="ms")), text)
    assert bench.included("m") == (10, total)


@pytest.mark.parametrize("keeps_its_address", [False, True])
def test_a_numerator_that_a_deploy_has_renamed_is_no_zero(keeps_its_address):
    bench = Bench(rule := ratio("m", "errors", "asked"), peers=(peers := Peers()))
    bench.scrape(0, "asked 5\nerrors 1", -50.5)
    if not keeps_its_address:
        bench.meter.forget_process()
        bench = Bench(rule, peers=peers)
    for at_s in range(10, 100):
        bench.scrape(at_s, f"asked {at_s}\nfailures {at_s}", 5.5)
    assert bench.included("m.unmatched")[0] == bench.included("m")[0] > 0


@pytest.mark.parametrize("is_refused", [True, False], ids=["refused", "silent"])
def test_a_target_that_is_still_listed_vouches_for_a_name_only_while_it_answers(is_refused):
    old, new = (Bench(ratio("m", "errors", "asked"), peers=peers) for peers in [Peers()] * 2)
    for at_s in range(0, 300, 10):
        if 50 <= at_s < 190:
            old.meter.note_refusal(us(at_s)) if is_refused else old.meter.note_silence(us(at_s), 30 * S)
        else:
            old.scrape(at_s, "asked 5\nerrors 1", -50.5)
        new.scrape(at_s, f"asked {at_s}\nfailures {at_s}", -5.5)
    assert new.included("m.unmatched", 1)[0] == new.included("m", 1)[0] - 10 > 0
    assert new.included("m", 2)[0] and not new.included("m.unmatched", 2)[0]


def test_a_target_that_has_passed_to_another_agent_vouches_for_no_name(line):  # noqa: F811
    line.grant(source := line.source(), granted := experiment("e", ONE, 0, 90))
    line.scrape(source, 5, is_answered=True)
    assert any(line.sources.peers.possible.values())
    line.grant(source, granted, uncounted_from_us=None)
    assert not any(line.sources.peers.possible.values())


def test_an_attribute_that_a_deploy_under_one_id_has_renamed_is_no_zero():
    bench = Bench(ratio("m", 'asked{code="500"}', "asked"))
    bench.export(counter("asked", (-900, 0, 5, {"code": "500"})))
    for at_s in 10, 20:
        bench.export(counter("asked", (5, at_s, at_s, {"status": "500"})))
    assert bench.settle().included("m") == (0, 0) and "has the label code" in bench.said("m")


def test_a_metric_that_a_deploy_under_one_id_has_renamed_is_no_zero():
    bench = Bench(ratio("m", "errors", "asked"))
    bench.export(counter("asked", (-900, 0, 5)), counter("errors", (-900, 0, 0)))
    for at_s in 10, 20:
        bench.export(counter("asked", (5, at_s, at_s)), counter("failures", (5, at_s, at_s)))
    assert bench.settle().included("m.unmatched")[0] == bench.included("m")[0] == 20


@pytest.mark.parametrize("started_s", [None, -50.5], ids=["no start time", "a lasting exporter"])
def test_a_numerator_that_leaves_a_page_is_no_zero_until_it_returns(started_s):
    bench = Bench(ratio("m", "errors", "asked"))
    for at_s in range(400):
        name = "failures" if 50 <= at_s < 250 else "errors"
        bench.scrape(at_s, f"asked {at_s}\n{name} 0", started_s)
    assert bench.included("m.unmatched", 1)[0] == bench.included("m", 1)[0] > 0
    assert bench.included("m", 3) == (99, 0) and not bench.included("m.unmatched", 3)[0]


@pytest.mark.parametrize("start_s", [-T, -900], ids=["no start time", "a lasting one"])
def test_a_numerator_that_a_collector_stops_passing_on_is_no_zero(start_s):
    bench = Bench(ratio("m", "errors", "asked"))
    for at_s in range(5, 200, 10):
        name = "errors" if at_s < 50 else "failures"
        bench.export(counter("asked", (start_s, at_s, at_s)), counter(name, (start_s, at_s, 0)))
    assert bench.settle().included("m.unmatched", 1)[0] == bench.included("m", 1)[0] == 90


@pytest.mark.parametrize("name", ["errors", "failures"])
def test_deltas_that_a_deploy_under_one_id_has_renamed_are_no_zero(port, line, name):  # noqa: F811
    def sent(at_s, *names):
        deltas = (counter(each, (at_s - 5, at_s, 1), delta=True) for each in ("asked", *names))
        return at_s + 0.1, request(*deltas, **ID)

    before, after = [sent(5, "errors"), sent(10), sent(15)], [sent(23, name), sent(28)]
    port(direct(before) + direct(after), ratio("m", "errors", "asked"))
    states = [report.state for _, report in line.sent if report and report.state]
    assert any(each.kind == "absent" for state in states for each in state.problems) == (name != "errors")


@pytest.mark.parametrize("order", [1, -1])
def test_a_restart_that_keeps_its_names_marks_nothing_though_its_exports_are_split(order):
    bench = Bench(ratio("m", "errors", "asked"))
    for at_s in range(5, 200, 10):
        start_s = 0 if at_s < 50 else 50
        for name, value in [("asked", at_s - start_s), ("errors", 0)][::order]:
            bench.export(counter(name, (start_s, at_s, value)))
    assert bench.settle().included("m", 1) == (90, 0) and not bench.stored["m.unmatched"]


def test_a_sum_whose_terms_have_yet_to_take_their_labels_lacks_nothing():
    rule = gauge("m", 'ready{queue="a"} + delayed{queue="a"}')
    assert twice(Bench(rule), 'ready{queue="b"} 1\ndelayed{queue="b"} 1').meter.lacks == (("m", 0),)
