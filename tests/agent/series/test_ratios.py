"""Each side of a ratio has only its own series, and only what they counted in its own window."""

import pytest

from tests.agent.series.meters import ERROR, Bench, counter, ratio

RETRIES = ratio("retries", "retry_count", "asked")
FETCHES = ratio("fetches", "fetches", "asked")


@pytest.mark.parametrize("both_wanted", [False, True])
@pytest.mark.parametrize("how", ["scraped", "otlp"])
def test_a_counter_whose_name_ends_in_count_does_not_take_in_another_counter(how, both_wanted):
    bench = Bench(RETRIES, *[ratio("retried", "retry", "asked")] * both_wanted)
    for at_s in 10, 20:
        counts = {"asked": 10 * at_s, "retry_count": 6 * at_s, "retry": 2 * at_s}
        if how == "scraped":
            bench.scrape(at_s, "\n".join(f"{name}_total {count}" for name, count in counts.items()))
        else:
            bench.export(*(counter(name, (-900, at_s, count)) for name, count in counts.items()))
    assert bench.settle().included("retries") == (100, 60)
    assert bench.included("retried") == (100 * both_wanted, 20 * both_wanted)


def test_a_counter_is_no_evidence_that_a_count_of_its_name_is_zero():
    bench = Bench(RETRIES)
    for at_s in 10, 20:
        bench.scrape(at_s, f"asked_total {at_s}\n# TYPE retry_total counter\nretry_total {at_s}")
    assert bench.included("retries.unmatched") == (10, 10)


def test_the_count_of_a_histogram_does_not_take_in_a_counter_of_that_name():
    bench = Bench(RETRIES)
    for at_s in 10, 20:
        bench.scrape(at_s, f"asked {at_s}\nretry_count {at_s}\nretry_sum 0\nretry_count_total {7 * at_s}")
    assert bench.included("retries") == (10, 10)


def test_what_is_counted_in_the_washout_stays_out_of_the_kept_window():
    bench = Bench(FETCHES, washout_s=30)
    for at_s, asked, fetches in (1, 0, 0), (10, 5, 0), (20, 5, 1000), (40, 5, 1000), (50, 105, 1010):
        bench.scrape(at_s, f"asked {asked}\nfetches {fetches}", started_s=-50)
    assert bench.included("fetches") == (105, 10) and bench.named("fetches") == [(10, 20)]


def test_a_fraction_of_a_measurement_does_not_enter_the_next_block():
    bench = Bench(FETCHES)
    for at_s, asked, fetches in (80, 0, 0), (90, 2.75, 11), (105, 2.75, 11), (115, 5.25, 31):
        bench.scrape(at_s, f"asked {asked}\nfetches {fetches}")
    assert [bench.included("fetches", block) for block in (0, 1)] == [(2, 8), (2, 16)]
    assert not bench.named("fetches")


def test_a_rare_delta_that_starts_late_is_in_the_same_window_as_the_rest_of_its_export():
    """Node's SDK starts a delta that was not in the last export at its first measurement."""
    bench = Bench(ERROR, washout_s=30)
    for from_s, errors_from_s in (25, 33), (35, 41):
        points = (from_s, from_s + 10, 99, {"code": "200"}), (errors_from_s, from_s + 10, 1, {"code": "500"})
        bench.export(counter("asked_total", *points, delta=True))
    bench.settle()
    assert sum(at_s >= 30 for at_s in bench.ticks_s["error"]) == 100


def test_an_increase_that_began_in_a_suspension_is_not_confirmed_once_that_has_lifted():
    bench = Bench(FETCHES)
    for at_s in range(110, 170, 10):
        bench.is_suspended = at_s in (130, 140)
        bench.scrape(at_s, f"asked {at_s}\nfetches 0")
    assert bench.stored["fetches"] == 50 and set(map(round, bench.ticks_s["fetches"])) == {120, 160}
