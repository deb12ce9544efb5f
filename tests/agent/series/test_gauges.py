"""A gauge is its mean over time in each block."""

import numpy as np
import pytest

from switchback.analysis.from_series import _over_time
from switchback.analysis.table import Series, Totals
from switchback.schedule.experiment import Metric
from tests.agent.series.meters import Bench, gauge, level, us

MEMORY = gauge("memory", "memory_bytes")


def test_a_gauge_is_weighed_by_time_and_not_by_readings():
    bench = Bench(MEMORY, gauge("replicas", "up"))
    for at_s in [*range(50), *range(50, 120, 10)]:
        bench.scrape(at_s, f'memory_bytes{{pool="a"}} {at_s}\nmemory_bytes{{pool="b"}} -1')
    count, total = bench.included("memory", 0)
    assert count == 100 and total / count == pytest.approx(48.5, abs=1)
    assert bench.included("replicas", 0) == (100, 100) and not bench.named("memory")


@pytest.mark.parametrize("how", ["scraped", "timed", "otlp"])
def test_a_block_has_only_its_own_samples(how):
    bench = Bench(MEMORY)
    for at_s in range(-3, 460, 23):
        if how == "otlp":
            bench.export(level("memory.bytes", at_s, at_s // 100))
        else:
            bench.scrape(
                at_s + 40 * (how == "timed"),
                f"memory_bytes {at_s // 100} " + f"{us(at_s) // 1000}" * (how == "timed"),
            )
    assert [bench.included("memory", block) for block in range(4)] == [
        (100, 100 * block) for block in range(4)
    ]


def test_a_slow_scrape_that_ends_in_the_next_block_gives_this_one_no_value():
    bench = Bench(MEMORY)
    for at_s, takes_s in (80, 0), (95, 8), (110, 0), (120, 0):
        bench.scrape(at_s, f"memory_bytes {(at_s + takes_s) // 100}", takes_s=takes_s)
    assert bench.included("memory", 0) == (15, 0) and bench.included("memory", 1) == (20, 20)


def test_a_series_that_replaces_another_leaves_no_dip():
    bench = Bench(MEMORY)
    for at_s in range(0, 110, 10):
        bench.scrape(at_s, f'memory_bytes{{pool="a"}} 1\nmemory_bytes{{pool="{at_s // 30}"}} 2')
    assert bench.included("memory") == (100, 300)


def test_a_gauge_is_named_from_when_its_stream_began_until_its_first_reading():
    bench = Bench(MEMORY, uncounted_from_s=17, opened_s=16)
    bench.scrape(21, "memory_bytes 5")
    assert bench.named("memory") == [(17, 21)]


def test_a_gauge_is_not_guessed_while_it_is_absent_or_unread():
    bench = Bench(MEMORY)
    for at_s in 0, 10, 20, 30, 40, 80, 90:
        bench.scrape(at_s, "memory_bytes 5" * (at_s != 20))
    assert bench.included("memory") == (40, 200) and bench.named("memory") == [(40, 80)]


@pytest.mark.parametrize(("how", "value"), [("sum", 30), ("mean", 10)])
def test_excluded_ticks_do_not_lower_a_gauge(how, value):
    """Three sources are at 10. A cache's doubts take the start of each block, and two slices of block 1."""
    ticks, counts = np.full((2, 12), 20.0), np.full((1, 2, 12), 60.0)
    counts[0, 0, 0], counts[0, 1, :2], counts[0, 1, 7:9] = 30, [0, 9], [0, 15]
    excluded = Totals(np.array([[0.0, 105.0]]), np.array([[0.0, 1050.0]]))
    found = _over_time(Series(counts, 10 * counts, Metric("lower", gauge=how), excluded=excluded), ticks)
    assert found.sums == pytest.approx(value * found.counts) and found.counts.sum() == 22 * 20
