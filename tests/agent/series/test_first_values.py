"""A series' first value counts where it is new traffic, and never where it is a past."""

import pytest

from tests.agent.series.meters import ERROR, Bench, counter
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
