"""Cases that once gave a wrong answer, or none. Each has a twin without its trigger."""

import aiohttp
import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace
from yarl import URL

from switchback.agent.central.queries import selectors_for
from switchback.agent.central.store import Store
from switchback.agent.central.stored import Matrix
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.receiver import _line_of
from switchback.analysis.inputs.absences import Absences, absences_of
from switchback.errors import UnavailableError
from switchback.ledger.seal import LATEST_FORMAT, Death, Deaths, Seal
from switchback.schedule.plan import BlockPlan
from switchback.wire.series import SeriesRule
from switchback.wire.stamp import Arm
from tests.agent.series.meters import ERROR, Bench, S, T, rules, us
from tests.agent.series.test_central_meter import TIMES
from tests.agent.series.test_central_meter import Bench as CentralBench


@pytest.mark.parametrize("cut_until_s", [120, 300])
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


def expiring(errors, says_when_it_began=False, every_s=100):
    """So many errors come in each block, and the app drops their series while it is idle."""
    bench = Bench(ERROR)
    for at_s in range(5, every_s * len(errors), 10):
        lines, burst = [f'asked_total{{code="200"}} {10 * at_s}'], at_s // every_s
        if 30 < at_s % every_s < 70:
            lines.append(f'asked_total{{code="500"}} {errors[burst]}')
            lines += [f'asked_created{{code="500"}} {T + burst * every_s + 31}'] * says_when_it_began
        bench.scrape(at_s, "\n".join(lines), started_s=-900.5)
    return bench.settle()


def test_errors_in_a_series_that_expires_count_if_it_says_when_it_began():
    assert [expiring([2] * 4, True).included("error", block)[1] for block in range(4)] == [2] * 4


@pytest.mark.parametrize("every_s", [100, 1000], ids=["remembered", "forgotten"])
@pytest.mark.parametrize("errors", [[2, 2, 2, 2, 2], [2, 4, 6, 8, 10], [12, 1, 12, 1, 1]])
def test_or_else_their_ratio_is_refused_and_does_not_read_as_zero(errors, every_s):
    bench = expiring(errors, every_s=every_s)
    assert any(from_s <= every_s + 30 < to_s for from_s, to_s in bench.named("error"))
    assert [bench.included("error", burst * every_s // 100) for burst in (3, 4)] == [(0, 0)] * 2
    assert "Export its _created times" in bench.said("error")


def test_an_idle_series_whose_samples_are_lost_now_and_then_is_not_refused():
    bench = Bench(ERROR)
    for at_s in range(5, 400, 10):
        errors = '\nasked_total{code="500"} 7' * (at_s % 50 != 25)
        bench.scrape(at_s, f'asked_total{{code="200"}} {10 * at_s}{errors}', started_s=-900.5)
    assert bench.settle().included("error", 3) == (900, 0)


@pytest.mark.parametrize("tells_its_start", [True, False])
@pytest.mark.parametrize("restarts_s", [[100], [100, 2100], [1500]])
def test_rare_errors_that_come_again_long_after_a_restart_are_no_expiry(restarts_s, tells_its_start):
    bench = Bench(ERROR)
    for at_s in range(5, 4400, 10):
        began_s = max(each for each in (-900, *restarts_s) if each < at_s)
        lines = [f'asked_total{{code="200"}} {10 * (at_s - began_s)}']
        rare = (code for code in (500, 503, 504) if at_s - began_s > 900 + 20 * (code - 500))
        lines += [f'asked_total{{code="{code}"}} 1' for code in rare]
        bench.scrape(at_s, "\n".join(lines), **{"started_s": began_s + 0.5} if tells_its_start else {})
    assert bench.settle().included("error", 42) == (900, 0) and "expire" not in bench.said("error")


def test_one_return_is_only_named():
    bench = expiring([2, 2])
    assert bench.included("error", 1)[0] > 800 and "expire" not in bench.said("error")


@pytest.mark.parametrize("labels", [{}, {"job": "shop"}])
def test_stored_series_that_do_not_say_whose_they_are_are_refused(labels):
    bench = CentralBench(ERROR)
    bench.store("asked_total", lambda at_s: 10 * at_s, instance="", code="200", **labels)
    assert not bench.run().valid("error", 1) and bench.named()
    assert any("no instance" in each.text for each in bench.meter.state().problems)


@pytest.mark.parametrize("written", ["1.799999123e+09", "1.799999123E9"])
def test_a_start_time_in_javas_notation_is_read_whole(written):
    """Otherwise it is the same after a crash, which is then no death."""
    body = f'asked_total{{code="200"}} 5\nshop_process_start_time_seconds {written}\n'
    assert parse_exposition(body.encode(), rules(ERROR)).started_us == us(-877)


@pytest.mark.parametrize("label", ["instance", "service_instance_id"])
def test_a_crash_among_pushed_series_is_seen(label):
    bench = CentralBench(ERROR)
    for name, times, began_s in ("steady", TIMES, 0), ("crashed", TIMES[:15], 0), ("new", TIMES[16:], 160):
        counts = {at_s: 10 * (at_s - began_s) for at_s in times}
        bench.store("asked_total", counts.get, times, code="200", **{"instance": "", label: name})
    bench.run()
    assert (bench.deaths or bench.vanished) and bench.valid("error", 1)


@pytest.mark.parametrize("hole_from_s", [330, 30])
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
        "OTel-OTLP-MetricsExporter-Ruby/0.3.0",
        "OTel OTLP Exporter Rust/0.16.0",
    ],
)
def test_an_export_straight_from_an_sdk_is_known_by_its_connection(user_agent):
    assert _line_of(make_mocked_request("POST", "/v1/metrics", {"User-Agent": user_agent})) is not None


@pytest.mark.parametrize("read_s", [98, 88])
def test_a_crash_between_readings_on_both_sides_of_a_flip_may_be_the_next_arms(read_s):
    """The process is read every 15 s, and control's block ends at 100 s."""
    plan = BlockPlan("e", 0, 1, Arm.CONTROL, us(0), us(100), 10 * S, S, 60 * S, ("error",))
    deaths = Deaths(1, (Death("agent", "shop", us(read_s), us(read_s + 15)),), 0)
    seal = Seal("a", plan, us(130), (1,), (), (), (), {}, {}, format=LATEST_FORMAT, deaths=deaths)
    absences = Absences(*absences_of(seal, 1000))
    assert (absences.fell_silent, absences.fell_silent_near_end) == (1, 1)


@pytest.mark.parametrize("histograms", [12, 24])
async def test_a_query_for_many_metrics_fits_a_proxys_limit_of_8_kib(histograms, monkeypatch):
    urls = []

    async def unreachable(_session, _method, url, params=None, **_):
        urls.append(URL(url).update_query(params or {}))
        raise aiohttp.ClientConnectionError

    monkeypatch.setattr(aiohttp.ClientSession, "_request", unreachable)
    names = (f"shop_part_{number}_http_server_request_duration_seconds" for number in range(histograms))
    wanted = rules(*(SeriesRule(name, name, "", 1.0, None) for name in names))
    async with Store("http://127.0.0.1:9090") as store:
        for selector in selectors_for(wanted, "cluster", "a", {}):
            with pytest.raises(UnavailableError):
                await store.ask("query", {"query": f"{selector}[60s]"}, Matrix)
    assert max(len(each.raw_path_qs) for each in urls) < 8192


def expiring_until_500_s(after, tells_its_start=True):
    """Then it restarts, unless it is to have other rules."""
    bench = Bench(ERROR)
    for at_s in range(5, 900, 10):
        is_after = at_s > 500
        began_s = 500 if is_after and after != "other rules" else -900
        lines = [f'asked_total{{code="200"}} {10 * (at_s - began_s)}']
        if 30 < at_s % 100 < 70 or (is_after and after == "keeps them"):
            lines.append('asked_total{code="500"} 2')
            lines += [f'asked_created{{code="500"}} {T + at_s // 100 * 100 + 31}'] * (
                is_after and after == "dates them"
            )
        if at_s == 505 and after == "other rules":
            bench._rules = (replace(ERROR, series='asked_total{code="503"}'),)
        bench.scrape(at_s, "\n".join(lines), **{"started_s": began_s + 0.5} if tells_its_start else {})
    return bench.settle()


@pytest.mark.parametrize("tells_its_start", [True, False])
@pytest.mark.parametrize("after", ["keeps them", "dates them", "other rules"])
def test_a_refusal_for_expiry_ends_once_its_cause_is_mended(after, tells_its_start):
    bench = expiring_until_500_s(after, tells_its_start)
    assert bench.included("error", 3) == (0, 0)
    assert bench.included("error", 7) == ((902, 2) if after == "dates them" else (900, 0))


@pytest.mark.parametrize("tells_its_start", [True, False])
def test_after_a_restart_that_mends_nothing_one_return_refuses_it_again(tells_its_start):
    bench = expiring_until_500_s("drops them", tells_its_start)
    assert bench.included("error", 7) == (0, 0)
    assert bench.included("error", 6)[0] < 400
