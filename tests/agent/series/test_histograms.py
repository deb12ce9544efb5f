"""A histogram's sum and its buckets are evidence about each other."""

import pytest
from prometheus_client import CollectorRegistry, Histogram, generate_latest

from tests.agent.series.meters import MS, Bench, ratio


def observed(rule, values, first=None, edit=lambda line: line, readings=3):
    registry = CollectorRegistry()
    took = Histogram("took", "", registry=registry, buckets=[1, 5, 10, 50, 100, 500])
    if first:
        took.observe(first)
    bench = Bench(rule, uncounted_from_s=1)
    for at_s in range(0, 10 * readings, 10):
        lines = generate_latest(registry).decode().splitlines()
        bench.scrape(at_s, "\n".join(edit(each) for each in lines if "_created" not in each), -50.5)
        for value in values:
            took.observe(value)
    return bench


def times(factor):
    return lambda line: f"took_sum {factor * float(line.split()[1])}" if "took_sum" in line else line


@pytest.mark.parametrize("rule", [MS, ratio("ms", "took_sum", "took_count")], ids=["mean", "ratio"])
@pytest.mark.parametrize("values", [[70] * 10, [0.5, *[70] * 50]], ids=["ten", "many"])
@pytest.mark.parametrize(
    "fault", [{"edit": times(0)}, {"edit": times(1000)}, {"first": 2.0**64}], ids=["zero", "unit", "frozen"]
)
def test_a_sum_that_its_buckets_rule_out_is_invalid_and_named(fault, values, rule):
    bench = observed(rule, values, **fault)
    assert bench.included("ms") == (0, 0) and bench.named("ms") == [(0, 20)]
    assert "buckets rule out" in bench.said("ms")


def test_a_wrong_sum_is_named_in_a_source_s_first_few_values():
    assert observed(MS, [70], edit=times(1000)).named("ms")


@pytest.mark.parametrize("factor", [1000, 0.001, 1])
def test_a_wrong_sum_is_named_though_each_reading_has_one_value(factor):
    assert observed(MS, [70], edit=times(factor), readings=30).named("ms") == [(0, 290)] * (factor != 1)


@pytest.mark.parametrize("values", [[100], [50.001], [0, 0], [-30, 2], [9000, 3]], ids=str)
def test_a_true_sum_is_exact_at_the_edges_of_its_buckets_and_beyond_them(values):
    bench = observed(MS, values)
    assert bench.included("ms") == (2 * len(values), pytest.approx(2000 * sum(values)))
    assert not bench.named("ms")


def test_a_count_needs_no_sum():
    bench = observed(ratio("one", "took_count", "took"), [70], edit=times(0))
    assert bench.included("one") == (2, 2) and not bench.named("one")


def test_a_page_that_shows_its_lowest_edges_only_once_they_are_used_has_not_fallen():
    bench, seen = Bench(MS, uncounted_from_s=0), []
    for at_s, value in (0, 300), (10, 150), (20, 80), (30, 40), (40, 300):
        seen += [value] * 10
        below = {edge: sum(each <= float(edge) for each in seen) for edge in (50, 100, 200, 400, "+Inf")}
        lines = "".join(f'took_bucket{{le="{edge}"}} {count}\n' for edge, count in below.items() if count)
        bench.scrape(at_s, f"{lines}took_count {len(seen)}\ntook_sum {sum(seen)}", -50.5)
    assert bench.included("ms") == (40, 5_700_000) and bench.named("ms") == [(0, 0)]
    assert sorted(set(bench.values["high"][0])) == [50_000, 100_000, 200_000, 400_000]


def test_a_sum_that_stands_still_is_invalid_however_few_its_observations():
    bench = observed(MS, [70], edit=times(0))
    assert bench.included("ms") == (0, 0) and bench.named("ms") == [(0, 20)]


def test_a_rare_series_whose_sum_is_one_call_behind_its_buckets_costs_nothing():
    bench = Bench(MS, uncounted_from_s=0)
    for at_s, calls, total in (0, 0, 0), (10, 1, 0), (20, 2, 900), (30, 3, 960):
        lines = (
            f'took_bucket{{c="{own}",le="50"}} 0\ntook_bucket{{c="{own}",le="100"}} {count}\n'
            f'took_count{{c="{own}"}} {count}\ntook_sum{{c="{own}"}} {its}\n'
            for own, count, its in (("get", 2 * at_s, 140 * at_s), ("info", calls, total))
        )
        bench.scrape(at_s, "".join(lines), -50.5)
    assert bench.included("ms") == (63, pytest.approx(5_160_000)) and not bench.named("ms")


def with_sums(*sums, count=12):
    """After 30 sound readings, these. Each has that many values of 100, in a narrow bucket."""
    bench, total = Bench(MS, uncounted_from_s=0), 0
    for at_s, more in enumerate([0, *[count] * 30, *sums]):
        total += 100 * more
        page = f'took_bucket{{le="99"}} 0\ntook_bucket{{le="100"}} {count * at_s}\n'
        bench.scrape(at_s, f"{page}took_count {count * at_s}\ntook_sum {total}", -50.5)
    return bench


@pytest.mark.parametrize("count, sums", [(12, [16, 8]), (12, [15, 14, 7]), (1, [2, 0])], ids=str)
def test_a_page_that_is_written_while_values_come_costs_nothing(count, sums):
    """Python's client reads its buckets one by one, and then its sum."""
    bench, values = with_sums(*sums, count=count), count * (30 + len(sums))
    assert bench.included("ms") == (values, pytest.approx(100_000 * values)) and not bench.named("ms")


@pytest.mark.parametrize(
    "sums, believed",
    [([0, 0], 0), ([8, 8], 0), ([24, 24], 0), ([16, 0, 0], 1), ([16, 12, 8], 2), ([16] * 5, 2)],
    ids=["frozen", "slow", "doubled", "ahead and then frozen", "short with no lead", "ever further ahead"],
)
def test_a_sum_that_goes_wrong_is_believed_only_while_it_is_a_few_values_ahead(sums, believed):
    bench = with_sums(*sums)
    assert bench.included("ms")[0] == 12 * (30 + believed)
    assert bench.named("ms") == [(30 + believed, 30 + len(sums))]
