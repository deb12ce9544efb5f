"""A series' first value counts where it is new traffic, and never where it is a past."""

import pytest

from tests.agent.series.meters import ERROR, Bench, counter, level, ratio, us
from tests.agent.series.test_increases import ONE, page


def observed(start_s, values, delta, **resource):
    """Exports every 10 s from second 20, of a series that says it began at `start_s`."""
    bench, total = Bench(ONE), 0
    for index, value in enumerate(values):
        at_s, total = 20 + 10 * index, total + value
        point = (at_s - 10 if index else start_s, at_s, value) if delta else (start_s, at_s, total)
        bench.export(counter("asked_total", point, delta=delta), **resource)
    return bench.settle()


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize(
    ("start_s", "past"), [(20, 3), (19.9997, 40), (19.9997, 50_000), (19.95, 50_000), (10, 50_000)]
)
def test_an_observed_counter_does_not_bring_its_past(start_s, past, delta):
    bench = observed(start_s, [past, 100, 100], delta)
    assert bench.included("one")[0] == bench.stored["one"] == 200
    assert "unknown age" in bench.said("one") and bench.uncertain["one"]


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize(
    ("values", "language"), [([50_000, 40_000, 0], "go"), ([700, 0, 0], "go"), ([50_000], "python")]
)
def test_a_new_process_has_its_first_traffic_counted(values, language, delta):
    bench = observed(10, values, delta, **{"telemetry.sdk.language": language})
    assert bench.included("one")[0] == sum(values) and not bench.named("one")


def test_a_series_that_expires_and_begins_again_is_counted_exactly():
    bench = Bench(ERROR)
    for at_s in range(0, 100, 5):
        rare = {"500": 6} if 10 <= at_s < 40 else {"500": 8} if at_s >= 60 else {}
        created = {"500": 9 if at_s < 40 else 59} if rare else None
        bench.scrape(at_s, page({"200": 2 * at_s} | rare, created), started_s=-900)
    assert bench.included("error") == (204, 14) and not bench.named("error")


@pytest.mark.parametrize("pace", [47, 5000])
def test_a_series_that_a_live_page_lacked_a_moment_ago_counts_from_zero(pace):
    bench = Bench(ERROR)
    bench.scrape(10, "")
    for step in range(1, 8):
        bench.scrape(10 + 10 * step, page({"200": pace * step} | ({"500": 5} if step > 4 else {})))
    assert bench.settle().included("error") == (7 * pace + 5, 5) and not bench.named("error")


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


PYTHON, NODE = ({"telemetry.sdk.language": each} for each in ("python", "nodejs"))


def exported(bench, start_s, values, delta, *, name="asked_total", has_gauge=True, times_s=None, sdk=PYTHON):
    """As `observed`, and with a gauge, whose callback may be slow."""
    total, last_s = 0, start_s
    for at_s, value in zip(times_s or range(20, 99, 10), values, strict=False):
        total += value
        point = (last_s, at_s, value) if delta else (start_s, at_s, total)
        bench.export(counter(name, point, delta=delta), *[level("cpu", at_s, 1)] * has_gauge, **sdk)
        last_s = at_s
    return bench.settle()


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize(
    ("takes_s", "past", "has_gauge", "sdk"),
    [
        (0.2, 50_000, True, PYTHON),
        (1, 4000, True, PYTHON),
        (25, 50_000, True, PYTHON),
        (2, 50_000, False, PYTHON),
        (45, 50_000, False, NODE),
    ],
    ids=["a gauge", "a smaller past", "a slower gauge", "a callback that fails", "an earlier reader"],
)
def test_an_observed_counter_brings_no_past_though_its_collection_is_slow(
    takes_s, past, has_gauge, sdk, delta
):
    bench = exported(
        Bench(ONE), 60 - takes_s, [past, 100, 100], delta, has_gauge=has_gauge, times_s=(60, 70, 80), sdk=sdk
    )
    assert bench.stored["one"] == 200 and bench.named("one") == [(60 - takes_s, 60)]


@pytest.mark.parametrize("delta", [False, True])
def test_a_counter_that_is_first_observed_in_a_later_slow_collection_brings_no_past(delta):
    bench = Bench(ONE, ratio("other", "other", "other"))
    bench.export(counter("other", (5, 10, 1), delta=delta), **PYTHON)
    assert exported(bench, 19.8, [50_000, 100, 100], delta).stored["one"] == 200


def test_a_process_that_restarts_under_the_same_name_with_deltas_brings_no_past():
    bench = exported(Bench(ONE), 19.8, [50_000, 100], delta=True)
    bench.line = object()
    assert exported(bench, 39.8, [50_100, 100], delta=True, times_s=(40, 50)).stored["one"] == 200


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize("sdk", [PYTHON, NODE], ids=["python", "nodejs"])
@pytest.mark.parametrize(
    ("values", "times_s"),
    [([5000], None), ([5000, 0], (20, 20.3)), ([900, 0, 0], None), ([500_000, 2_000_000], None)],
    ids=["a job", "a flush and a shutdown", "a burst", "a busy start"],
)
def test_a_young_process_with_a_gauge_has_its_first_traffic_counted(values, times_s, sdk, delta):
    bench = exported(Bench(ONE), 18, values, delta, times_s=times_s, sdk=sdk)
    assert bench.stored["one"] == sum(values) and not bench.named("one")


def same_bytes_as(what):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"It has the same bytes as {what}.")


@same_bytes_as("an observed counter whose first export was lost")
@pytest.mark.parametrize(("start_s", "has_gauge"), [(58, False), (25, True)])
def test_a_first_burst_that_no_callback_explains_is_counted(start_s, has_gauge):
    bench = exported(Bench(ONE), start_s, [5000, 0], delta=False, has_gauge=has_gauge, times_s=(60, 70))
    assert bench.included("one")[0] == 5000 and not bench.named("one")


def after_a_lost_export(how, age_s, values):
    bench = Bench(ONE)
    bench.missed_us = us(59) if how == "refused" else 0
    bench.line = None if how == "by a Collector" else bench.line
    return exported(bench, 60 - age_s, values, delta=False, has_gauge=False, times_s=(60, 70, 80))


@pytest.mark.parametrize(("age_s", "past"), [(7, 50_000), (33, 5_000_000)])
@pytest.mark.parametrize("how", ["refused", "by a Collector", "on the way"])
def test_an_observed_counter_brings_no_past_though_its_first_export_was_lost(how, age_s, past):
    bench = after_a_lost_export(how, age_s, [past, 100, 100])
    assert bench.stored["one"] == 200 and bench.named("one") == [(60 - age_s, 60)]


@pytest.mark.parametrize("values", [[33_000, 10_000, 10_000], [900, 0, 0]], ids=["steady", "a small burst"])
@pytest.mark.parametrize("how", ["refused", "by a Collector", "on the way"])
def test_first_traffic_is_counted_though_an_export_may_have_been_lost(how, values):
    bench = after_a_lost_export(how, 33, values)
    assert bench.stored["one"] == sum(values) and not bench.named("one")


@pytest.mark.parametrize("age_s", [7, 40])
def test_a_job_that_exports_once_has_its_total_counted(age_s):
    assert after_a_lost_export("never", age_s, [50_000]).stored["one"] == 50_000


@same_bytes_as("a job that exports once")
def test_an_observed_counter_brings_no_past_though_only_its_last_export_arrives():
    assert not after_a_lost_export("on the way", 7, [50_000]).stored


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("is_relayed", [False, True])
@pytest.mark.parametrize("sdk", [PYTHON, NODE], ids=["python", "nodejs"])
def test_a_later_series_brings_no_past_if_its_first_export_was_lost(sdk, is_relayed, is_lost):
    """It begins after the export at second 40. Unless the next is lost, it is too old to be observed."""
    bench = Bench(ONE)
    bench.line = None if is_relayed else bench.line
    for at_s in range(10, 90, 10):
        if is_lost and at_s == 50:
            bench.line = bench.line and object()
            continue
        found = [(49.999 if is_lost else 42, at_s, 50_000, {"server": "b"})] * (at_s > 40)
        bench.export(counter("asked_total", (0, at_s, at_s), *found), **sdk)
    assert bench.settle().stored["one"] == 80 + 50_000 * (not is_lost)
    assert bench.named("one") == [(40, 60)] * is_lost


@same_bytes_as("a server that a slow reporter finds")
@pytest.mark.parametrize("delta", [False, True])
def test_a_quick_burst_in_a_new_series_of_a_quiet_counter_is_counted(delta):
    bench = Bench(ERROR)
    for at_s in 10, 20, 30:
        points = [(at_s - 10, at_s, 10, {"code": "200"}) if delta else (0, at_s, at_s, {"code": "200"})]
        points += [(19.5, at_s, 9000, {"code": "500"})] * (at_s == 20 or (at_s > 20 and not delta))
        bench.export(counter("asked_total", *points, delta=delta), level("cpu", at_s, 1), **PYTHON)
    assert bench.settle().included("error") == (9030, 9000)


@pytest.mark.parametrize(
    "began_s", [40.2, 15, pytest.param(-9000, marks=same_bytes_as("a server that a slow reporter finds"))]
)
def test_a_large_response_on_a_new_route_is_counted(began_s):
    bench = Bench(ratio("size", "sent", "asked"))
    for at_s in 50, 60, 70, 80:
        routes = [(began_s, at_s - 40, 1000 * (at_s - began_s), "home")] + [(67.5, 1, 2_000_000, "new")] * (
            at_s > 60
        )
        asked = [(start_s, at_s, count, {"route": route}) for start_s, count, _, route in routes]
        sent = [(start_s, at_s, size, {"route": route}) for start_s, _, size, route in routes]
        bench.export(counter("asked", *asked), counter("sent", *sent), level("cpu", at_s, 1), **PYTHON)
    assert bench.settle().included("size")[1] > 2_000_000 and not bench.named("size")


def beside_a_known_series(usual, start_s, first, delta):
    """A second series begins in the export at second 20, and does not grow again."""
    bench = Bench(ERROR)
    for at_s in 10, 20, 30:
        known = (at_s - 10, at_s, usual) if delta else (0, at_s, usual * at_s // 10)
        points = [(*known, {"code": "200"})]
        points += [(start_s, at_s, first, {"code": "500"})] * (at_s == 20 or (at_s > 20 and not delta))
        bench.export(counter("asked_total", *points, delta=delta), **PYTHON)
    return bench.settle()


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize(("usual", "start_s"), [(10, 19), (5000, 19.8)], ids=["for its age", "for its peers"])
def test_a_burst_in_a_new_series_of_a_known_counter_is_counted(usual, start_s, delta):
    bench = beside_a_known_series(usual, start_s, 9000, delta)
    assert bench.included("error") == (3 * usual + 9000, 9000) and not bench.named("error")


@pytest.mark.parametrize("delta", [False, True])
def test_a_server_that_a_slow_reporter_finds_later_brings_no_past(delta):
    bench = beside_a_known_series(100, 19.8, 50_000, delta)
    assert bench.stored["error"] == 300 and bench.named("error") == [(10, 20)]


def test_a_known_series_of_deltas_may_have_any_burst_after_it_was_idle():
    bench = Bench(ONE)
    for point in (9, 10, 5), (20, 21, 900_000), (40, 41, 5):
        bench.export(counter("asked_total", point, delta=True), **PYTHON)
    assert bench.settle().stored["one"] == 900_010


@pytest.mark.parametrize("is_relayed", [False, True])
def test_a_worker_s_first_flush_counts_once_its_deltas_show_that_it_is_not_observed(is_relayed):
    """Python gives an observed counter at every collection. A Collector may have lost one, though."""
    bench = Bench(ONE)
    bench.line = None if is_relayed else bench.line
    for point in (19.999, 20, 200), (26, 28, 200):
        bench.export(counter("asked_total", point, delta=True), **PYTHON)
    assert bench.settle().included("one")[0] == 400 - 200 * is_relayed


@pytest.mark.parametrize("language", ["python", "go"])
def test_a_small_past_of_errors_is_not_charged_to_later_requests(language):
    bench = Bench(ratio("failed", "errors", "asked_total"))
    for at_s, asked in (20, 50_000), (30, 50_100):
        counters = counter("asked_total", (19, at_s, asked)), counter("errors", (19, at_s, 900))
        bench.export(*counters, **{"telemetry.sdk.language": language})
    assert bench.settle().included("failed") == (100, 0)
