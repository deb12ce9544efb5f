"""Open bugs of measuring with existing metrics. Each case that fails has a twin without its trigger."""

import pytest
from aiohttp.test_utils import make_mocked_request

from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.receiver import _line_of
from tests.agent.series.meters import ERROR, Bench, T, rules, us
from tests.agent.series.test_central_meter import TIMES
from tests.agent.series.test_central_meter import Bench as CentralBench


def open_bug(*values, reason):
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    "cut_until_s",
    [120, open_bug(300, reason="A backlog passes the wait at once, which is measured in the samples' time.")],
)
def test_a_late_cluster_waits_for_its_new_series(cut_until_s):
    """Remote write is cut from 120 s on. The store shows a new series 8 s after it gets the samples."""

    def arrives(at_s):
        return at_s if at_s < 120 else max(at_s, cut_until_s)

    bench = CentralBench(ERROR)
    bench.store("up", lambda _: 1, arrives=arrives)
    bench.store("asked_total", lambda at_s: 10 * at_s, arrives=arrives, code="200")
    times = range(135, 360, 10)
    bench.store("asked_total", lambda at_s: at_s - 125, times, lambda at_s: arrives(at_s) + 8, code="500")
    assert sum(bench.run().valid("error", 1)) == 70


@pytest.mark.parametrize(
    "says_when_it_began",
    [True, open_bug(False, reason="The value with which a series returns is taken for its baseline.")],
)
def test_errors_in_a_series_that_expires_do_not_read_as_zero(says_when_it_began):
    """Two errors come every 100 s, and the app drops their series while it is idle."""
    bench = Bench(ERROR)
    for at_s in range(5, 300, 10):
        lines = [f'asked_total{{code="200"}} {10 * at_s}']
        if 30 < at_s % 100 < 70:
            lines.append('asked_total{code="500"} 2')
            lines += [f'asked_created{{code="500"}} {T + at_s // 100 * 100 + 31}'] * says_when_it_began
        bench.scrape(at_s, "\n".join(lines), started_s=-900.5)
    count, errors = bench.settle().included("error", 1)
    assert errors == 2 or not count


@pytest.mark.parametrize(
    "written",
    ["1.799999123e+09", open_bug("1.799999123E9", reason="A prefixed start time is read only up to its E.")],
)
def test_a_start_time_in_javas_notation_is_read_whole(written):
    """Otherwise it is the same after a crash, which is then no death."""
    body = f'asked_total{{code="200"}} 5\nshop_process_start_time_seconds {written}\n'
    assert parse_exposition(body.encode(), rules(ERROR)).started_us == us(-877)


@pytest.mark.parametrize(
    "label",
    ["instance", open_bug("service_instance_id", reason="All series with no instance are one process.")],
)
def test_a_crash_among_pushed_series_is_seen_or_the_series_are_refused(label):
    bench = CentralBench(ERROR)
    for name, times, began_s in ("steady", TIMES, 0), ("crashed", TIMES[:15], 0), ("new", TIMES[16:], 160):
        counts = {at_s: 10 * (at_s - began_s) for at_s in times}
        bench.store("asked_total", counts.get, times, code="200", **{"instance": "", label: name})
    bench.run()
    assert bench.deaths or bench.vanished or not bench.valid("error", 1)


@pytest.mark.parametrize(
    "hole_from_s",
    [330, open_bug(30, reason="A scrape within a tenth of the longest recent gap, the hole, is dropped.")],
)
def test_good_samples_after_a_hole_in_the_store_all_count(hole_from_s):
    bench = CentralBench(ERROR)
    times = [at_s for at_s in range(5, 560, 10) if not hole_from_s < at_s < 390]
    bench.store("up", lambda _: 1, times)
    bench.store("asked_total", lambda at_s: at_s, times, code="200")
    assert len(bench.run(550).valid("error", 4)) == 90


@pytest.mark.parametrize(
    "user_agent",
    [
        "OTel-OTLP-Exporter-Python/1.27.0",
        open_bug("OTel-OTLP-MetricsExporter-Ruby/0.3.0", reason="Ruby's SDK is taken for a Collector."),
        open_bug("OTel OTLP Exporter Rust/0.16.0", reason="Older Rust's SDK is taken for a Collector."),
    ],
)
def test_an_export_straight_from_an_sdk_is_known_by_its_connection(user_agent):
    assert _line_of(make_mocked_request("POST", "/v1/metrics", {"User-Agent": user_agent})) is not None
