"""A first value counts if its counter is added to, and is a baseline if it is observed, or stands alone."""

import pytest

from tests.agent.series.meters import ERROR, MS, NODE, PYTHON, Bench, Line, T, counter, level, ratio, us
from tests.agent.series.test_increases import ONE, SEEN, page

STORED = ratio("one", "asked_total", "asked_total", counter="")
SIZES = [1, 200, 4900, 5100, 500_000]
GO = {"telemetry.sdk.language": "go"}
both = pytest.mark.parametrize("delta", [False, True])
any_sdk = pytest.mark.parametrize("sdk", [PYTHON, NODE, GO], ids=["python", "nodejs", "go"])


def exported(bench, start_s, values, delta, sdk=PYTHON, first_s=60):
    """Every 10 s, a series that says it began at `start_s`."""
    total, last_s = 0, start_s
    for at_s, value in zip(range(first_s, 99, 10), values, strict=False):
        total += value
        point = (last_s, at_s, value) if delta else (start_s, at_s, total)
        bench.export(counter("asked_total", point, delta=delta), level("cpu", at_s, 1), **sdk)
        last_s = at_s
    return bench.settle()


@both
@any_sdk
@pytest.mark.parametrize("later", [[], [0, 0], [100, 100]], ids=["a job", "a burst", "traffic"])
@pytest.mark.parametrize("start_s", [25, 58, 59.999])
def test_an_added_counter_s_first_value_counts_whatever_its_size_and_age(start_s, later, sdk, delta):
    for first in SIZES:
        bench = exported(Bench(ONE), start_s, [first, *later], delta, sdk)
        assert bench.included("one")[0] == first + sum(later) and not bench.named("one")


@both
@any_sdk
@pytest.mark.parametrize("rule", [SEEN, STORED], ids=["observed", "stored"])
@pytest.mark.parametrize("later", [[], [100, 100]], ids=["only its last export", "traffic"])
@pytest.mark.parametrize("start_s", [25, 53, 59.999])
def test_an_observed_counter_brings_no_past_whatever_its_size_and_age(start_s, later, rule, sdk, delta):
    for past in SIZES:
        bench = exported(Bench(rule), start_s, [past, *later], delta, sdk)
        assert bench.included("one")[0] == bench.stored["one"] == sum(later)
        assert bench.named("one") == [(start_s, 60)] and 'counter = "added"' in bench.said("one")


@both
def test_an_observed_counter_that_begins_at_zero_loses_nothing(delta):
    bench = exported(Bench(SEEN), 53, [0, 100, 100], delta)
    assert bench.stored["one"] == 200 and not bench.named("one")


def test_an_observed_delta_that_does_not_begin_where_the_last_ended_brings_no_past():
    """Its process has restarted under the same name."""
    bench = exported(Bench(SEEN), 19.8, [50_000, 100], delta=True, first_s=20)
    bench.line = Line()
    assert exported(bench, 39.8, [50_100, 100], delta=True, first_s=40).stored["one"] == 200


def test_an_added_series_of_deltas_may_have_any_burst_after_it_was_idle():
    bench = Bench(ONE)
    for point in (9, 10, 5), (20, 21, 900_000), (40, 41, 5):
        bench.export(counter("asked_total", point, delta=True), **PYTHON)
    assert bench.settle().stored["one"] == 900_010


def beside_a_known_series(rule, first, delta):
    """A second series begins half a second before the export at second 20, and does not grow again."""
    bench = Bench(rule)
    for at_s in 10, 20, 30:
        known = (at_s - 10, at_s, 10 * (at_s > 10)) if delta else (0, at_s, at_s - 10)
        points = [(*known, {"code": "200"})]
        points += [(19.5, at_s, first, {"code": "500"})] * (at_s == 20 or (at_s > 20 and not delta))
        bench.export(counter("asked_total", *points, delta=delta), level("cpu", at_s, 1), **PYTHON)
    return bench.settle()


@both
@pytest.mark.parametrize("errors", SIZES)
def test_a_quick_burst_in_a_new_series_of_a_quiet_counter_is_counted(errors, delta):
    bench = beside_a_known_series(ERROR, errors, delta)
    assert bench.included("error") == (20 + errors, errors) and not bench.named("error")


@both
def test_an_interval_that_lacks_an_observed_series_has_no_rate(delta):
    bench = beside_a_known_series(ratio("error", ERROR.series, ERROR.per, "observed"), 50_000, delta)
    assert bench.included("error") == (10, 0) and bench.stored["error"] == 20
    assert bench.named("error") == [(10, 20)]


@pytest.mark.parametrize(
    ("appears_s", "how", "is_new"),
    [(30, {}, True), (20, {}, False), (30, {"scope": {"name": "other"}}, False), (30, {"pod": "p"}, False)],
    ids=["two exports lacked it", "only one did", "in a new scope", "under new attributes"],
)
def test_a_series_that_is_dated_from_its_sdk_s_start_is_new_if_its_scope_lacked_it(appears_s, how, is_new):
    bench, own = Bench(ONE), {"service.instance.id": "a"}
    for at_s in 10, 20, 30, 40:
        bench.export(counter("asked_total", (-86_400, at_s, 0)), **own)
        if at_s >= appears_s:
            point = -86_400, at_s, 5100 + 900 * (at_s == 40), {"code": "500"}
            bench.export(counter("asked_total", point), **own, **how)
    assert bench.settle().included("one")[0] == 5100 * is_new + 900 and bool(bench.named("one")) != is_new


def test_an_exported_series_that_was_absent_until_it_was_forgotten_is_not_counted_again():
    bench = Bench(ONE)
    for at_s in range(1, 99):
        rare = [(-900, at_s, 7, {"code": "500"})] * (not 1 < at_s < 90)
        bench.export(counter("asked_total", (-900, at_s, 0), *rare))
    assert not bench.settle().stored


def test_each_metric_has_its_own_rule_for_a_series_that_they_share():
    bench = exported(Bench(ONE, ratio("cpu", "asked_total", "asked_total", "observed")), 53, [70, 5], False)
    assert bench.stored == {"one": 75, "cpu": 5} and bench.named("cpu") and not bench.named("one")


def test_a_past_of_errors_is_not_charged_to_later_requests():
    bench = Bench(ratio("failed", "errors", "asked_total", "observed"))
    for at_s, asked in (20, 50_000), (30, 50_100):
        bench.export(counter("asked_total", (19, at_s, asked)), counter("errors", (19, at_s, 900)))
    assert bench.settle().included("failed") == (100, 0)


@pytest.mark.parametrize("pace", [47, 5000])
def test_an_added_series_that_a_live_page_lacked_a_moment_ago_counts_from_zero(pace):
    bench = Bench(ERROR)
    bench.scrape(10, "")
    for step in range(1, 8):
        bench.scrape(10 + 10 * step, page({"200": pace * step} | ({"500": 5} if step > 4 else {})))
    assert bench.settle().included("error") == (7 * pace + 5, 5) and not bench.named("error")


@pytest.mark.parametrize("created", [None, {"500": 15}])
@pytest.mark.parametrize("first", SIZES)
@pytest.mark.parametrize("rule", [ONE, SEEN], ids=["added", "observed"])
def test_a_scraped_series_follows_the_same_rule(rule, first, created):
    bench = Bench(rule)
    bench.scrape(10, page({"200": 0}), started_s=-900)
    for at_s, more in (20, 0), (30, 2):
        bench.scrape(at_s, page({"200": 0, "500": first + more}, created), started_s=-900)
    counts = rule is ONE and bool(created or first <= 1000)
    assert bench.stored["one"] == 2 + first * counts
    assert bench.named("one") == [(10, 20)] * (not counts)


@pytest.mark.parametrize(
    ("declared", "is_dated", "counted"),
    [("", False, 70_000), ("observed", True, 70_000), ("observed", False, 0)],
)
def test_a_histogram_counts_from_zero_unless_it_is_observed_and_has_no_start(declared, is_dated, counted):
    bench = Bench(ratio("one", "took_sum", "took_count", declared), MS)
    bench.scrape(10, "", started_s=-900)
    for at_s, count in (20, 70_000), (30, 80_000):
        bench.scrape(at_s, f"took_count {count}\ntook_sum 7" + f"\ntook_created {T + 15}" * is_dated, -900)
    assert bench.stored["one"] == counted + 10_000 and bool(bench.named("one")) != bool(counted)
    assert bench.stored["ms"] == 80_000


def test_a_series_that_expires_and_begins_again_is_counted_exactly():
    bench = Bench(ERROR)
    for at_s in range(0, 100, 5):
        rare = {"500": 6} if 10 <= at_s < 40 else {"500": 8} if at_s >= 60 else {}
        created = {"500": 9 if at_s < 40 else 59} if rare else None
        bench.scrape(at_s, page({"200": 2 * at_s} | rare, created), started_s=-900)
    assert bench.included("error") == (204, 14) and not bench.named("error")


def test_a_late_series_of_an_exporter_is_not_counted_however_small():
    bench = Bench(ONE)
    for at_s, text in (10, ""), (20, "asked_total 7"), (30, "asked_total 9"):
        bench.scrape(at_s, f"asked_up 1\n{text}")
    assert bench.stored["one"] == 2 and bench.named("one") == [(10, 20)]


def test_a_series_that_was_hidden_until_it_was_forgotten_is_not_counted_again():
    bench = Bench(ONE)
    for at_s in range(1, 90):
        bench.scrape(at_s, page({"200": 0} | ({} if 1 < at_s < 80 else {"500": 7})))
    assert not bench.stored


def test_no_leap_of_a_source_that_identifies_itself_waits_or_is_dropped():
    scraped, pushed, count = Bench(ONE), Bench(ONE), 9
    for at_s, more in zip(range(1, 99, 9), [0, 200, 200, 50_000, *[200] * 7], strict=True):
        count += more
        scraped.scrape(at_s, page({"200": count}), started_s=-900.5)
        pushed.export(counter("asked_total", (-900, at_s, count)), **{"service.instance.id": "a"})
        assert scraped.stored["one"] == pushed.settle(final=False).stored["one"] == count - 9


def undated(how, counts_at, rule=ERROR, until_s=60):
    """A process that is a day old, and whose series do not say when they began."""
    bench = Bench(rule, uncounted_from_s=0)
    for at_s in range(0, until_s, 10):
        if how == "exported":
            points = ((-86_400, at_s, count, {"code": code}) for code, count in counts_at(at_s).items())
            bench.export(counter("asked_total", *points))
        else:
            bench.scrape(at_s, page(counts_at(at_s)), None if how == "anonymous" else -86_400)
    return bench


any_way = pytest.mark.parametrize("how", ["scraped", "anonymous", "exported"])


@any_way
def test_a_late_series_of_an_added_counter_brings_no_past(how):
    bench = undated(how, lambda at_s: {"200": 100 * at_s} | ({"500": 500_000} if at_s > 20 else {})).settle()
    assert bench.included("error") == (4000, 0) and bench.named("error") == [(20, 30)]


@any_way
def test_one_interval_in_which_every_request_fails_is_no_past(how):
    bench = undated(how, lambda s: {"200": 900 * (s - 10), "500": 9000} if s > 20 else {"200": 900 * s})
    assert bench.settle().included("error") == (45_000, 9000) and not bench.named("error")


@any_way
def test_the_first_traffic_of_a_process_that_had_only_health_checks_is_no_past(how):
    bench = undated(how, lambda s: {"204": s} | ({"200": 900 * (s - 20)} if s > 20 else {}), until_s=100)
    assert bench.settle().included("error") == (63_090, 0) and not bench.named("error")


def test_a_block_waits_for_the_reading_that_judges_a_first_value():
    bench = undated("scraped", lambda at_s: {"200": 9000} if at_s == 90 else {}, until_s=100)
    assert bench.watermark_us == us(80) and bench.meter.withheld
    bench.scrape(105, page({"200": 20_000}), -86_400)
    assert bench.included("error", 0) == (9000, 0) and not bench.meter.withheld


def with_a_late_numerator():
    bench = Bench(ratio("m", "top_total", "asked_total"), uncounted_from_s=0)
    for at_s in range(0, 50, 10):
        bench.scrape(at_s, f"asked_total {at_s}" + "\ntop_total 5000000" * (at_s > 10), started_s=-900)
    return bench.settle()


def test_one_large_amount_in_a_new_series_counts():
    assert with_a_late_numerator().included("m") == (40, 5_000_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It has the same bytes as one large amount.")
def test_a_past_in_a_numerator_alone_is_not_counted_in_silence():
    assert with_a_late_numerator().named("m")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It has the same bytes as a past.")
def test_a_lone_burst_in_a_series_with_no_date_is_counted():
    bench = undated("scraped", lambda at_s: {"200": 0} | ({"500": 5100} if at_s > 20 else {}))
    assert bench.settle().included("error") == (5100, 5100)
