"""Each set-up of docs/existing-metrics.md reaches "Ship it", with the page's own metrics and recipes.

The OTLP set-ups ship in `test_sources.py`.
"""

import asyncio
import re
import sys
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

import prometheus_client
import pytest
from prometheus_client.multiprocess import MultiProcessCollector
from prometheus_client.values import MultiProcessValue

from switchback.agent.options import Scraping
from switchback.agent.series.fetch import Answer, RefusedError
from tests.agent.series.meters import S, T
from tests.contracts.sources.ledgers import ARMS, BLOCKS, TREATED, Ledgers, history_of
from tests.contracts.sources.scraped import Discovery, answer_with, given, labelled, run_agent
from tests.contracts.sources.servers import now_s, until
from tests.contracts.sources.story import BEGINS_S, BLOCK_S, EVERY_S, Process, Story
from verification.simulation.loop import simulate

DOCS = Path(__file__).parents[3] / "docs"
MANUAL = (DOCS / "existing-metrics.md").read_text()
METRICS, COST = re.findall(r"```toml\n(.*?)```", MANUAL, re.DOTALL)
(GUNICORN,) = re.findall(r"```python\n(.*?)```", MANUAL, re.DOTALL)
STORY = Story((Process("any"),), BLOCKS)
THROUGHOUT = BEGINS_S, STORY.until_s


def start(process):
    return {"process_start_time_seconds": T + process.from_s}


def series(process):
    """A failed request takes 100 ms, and any other 10."""
    asked, failed, *_ = process.counters(now_s()).values()
    return {
        'http_request_duration_seconds_count{route="/search"}': asked,
        'http_request_duration_seconds_sum{route="/search"}': asked / 100 + failed * 0.09,
        'http_requests_total{code="200"}': asked - failed,
        'http_requests_total{code="500"}': failed,
        "process_resident_memory_bytes": 1e8,
    }


def text(samples):
    return "".join(f"{name} {value}\n" for name, value in samples.items())


def page_of(*lives, says=start):
    """Of the one that lives just now."""

    def page():
        for each in (each for each in lives if each.lives(now_s())):
            return text(series(each) | says(each))
        raise RefusedError("it cannot be reached")

    return page


def app(from_s=-1000.25, to_s=float("inf"), **settings):
    return Process("app", from_s, to_s, arms=ARMS, **settings)


@pytest.fixture
def judge(monkeypatch, tmp_path):
    """Takes pages by their host, and gives the results. By default one agent scrapes them all throughout."""

    def run(
        pages,
        agents=None,
        metrics=METRICS,
        primary="latency_ms",
        beside=lambda: asyncio.sleep(0),
        discovers=False,
    ):
        async def fetch(_session, url, *_):
            await asyncio.sleep(0.002)
            return Answer(pages[urlsplit(url).hostname]().encode(), "text/plain", None)

        async def main():
            servers, running = Ledgers(STORY, monkeypatch, tmp_path, history_of(metrics, primary)), []
            for name, span, hosts in agents or [("agent", THROUGHOUT, pages)]:
                urls = tuple(f"http://{host}:80/metrics" for host in hosts)
                places = ((), tuple(hosts)) if discovers else (urls, ())
                running.append(run_agent(servers, span, Scraping(*places, (), EVERY_S * S), name=name))
            await asyncio.gather(beside(), *running)
            return await servers.verdict()

        answer_with(fetch, monkeypatch)
        return simulate(main())

    return run


def assert_ships(found):
    assert found.headline.startswith("Ship it."), (found.headline, found.reasons)


def assert_withheld_for_deaths(found):
    assert found.verdict == "withheld" and "8 under treatment, 0 under control" in " ".join(found.reasons)


IDENTITIES = {
    "a start time": start,
    "HAProxy": lambda each: {"haproxy_process_start_time_seconds": round(T + each.from_s)},
    "Envoy": lambda each: {"envoy_server_uptime{}": int(now_s() - each.from_s) // 5 * 5},
    "RabbitMQ": lambda each: {"rabbitmq_erlang_uptime_seconds": int(now_s() - each.from_s)},
    "ClickHouse": lambda each: {"ClickHouseAsyncMetrics_Uptime": now_s() - each.from_s},
}
any_identity = pytest.mark.parametrize("says", IDENTITIES.values(), ids=IDENTITIES)


@any_identity
def test_the_recipe_ships(judge, says):
    assert_ships(judge({"app": page_of(app(), says=says)}))


@any_identity
def test_each_identity_shows_a_restart_between_two_scrapes(judge, says):
    """The page has only a gauge, so no counter falls."""
    starts_s = [-1000.25, *(block * BLOCK_S + 13 for block in TREATED)]

    def page():
        life = app(max(each for each in starts_s if each <= now_s()))
        return text({"process_resident_memory_bytes": 1e8} | says(life))

    assert_withheld_for_deaths(judge({"app": page_of(app()), "restarting": page}))


def test_a_page_that_says_nothing_does_not_ship(judge):
    found = judge({"app": page_of(app(), says=lambda _: {})})
    assert found.verdict not in ("better", "no_difference"), found.headline


def test_a_federated_page_ships(judge):
    def page():
        samples, labels = series(app()) | start(app()) | {"up": 1}, 'instance="a",job="fares"'
        heads = (
            name.replace("}", f",{labels}}}") if "{" in name else f"{name}{{{labels}}}" for name in samples
        )
        at_ms = int((T + now_s()) * 1000)
        return text({head: f"{value} {at_ms}" for head, value in zip(heads, samples.values(), strict=True)})

    assert_ships(judge({"prometheus": page}))


@pytest.mark.parametrize("name", ["kube_deployment_status_replicas", "container_spec_cpu_shares"])
def test_a_cost_ships_though_kube_state_metrics_and_cadvisor_have_no_start_time(judge, name):
    def page():
        return text({f'{name}{{deployment="fares",id="/a"}}': 6 - 2 * ARMS[int(now_s() // BLOCK_S) % BLOCKS]})

    metrics = COST.replace("kube_deployment_status_replicas", name)
    assert_ships(judge({"app": page_of(app()), "state": page}, metrics=metrics, primary="cost"))


def test_sidecars_that_are_scaled_in_under_treatment_ship(judge):
    pages, agents = {"app": page_of(app())}, [("steady", THROUGHOUT, ["app"])]
    for block in TREATED:
        from_s, to_s = block * BLOCK_S - 298, block * BLOCK_S + 25
        pages[host := f"127.0.0.{block + 2}"] = page_of(app(from_s, to_s, pace=0))
        agents.append((host, (from_s - 1, to_s + 1), [host]))
    found = judge(pages, agents, METRICS.replace('gauge = "sum"', 'gauge = "mean"'))
    assert_ships(found)
    assert "death" not in found.headline


@pytest.mark.parametrize("agent_stops_s", [-2, 2], ids=["the agent first", "the app first"])
def test_a_host_that_reboots_ships_though_its_loopback_is_then_another_source(judge, agent_stops_s):
    down_s = TREATED[0] * BLOCK_S + 100
    pages = {"127.0.0.2": page_of(app(to_s=down_s)), "127.0.0.3": page_of(app(down_s + 60))}
    agents = [("host", (BEGINS_S, down_s + agent_stops_s), ["127.0.0.2"])]
    agents += [("host", (down_s + 58, STORY.until_s), ["127.0.0.3"]), ("other", THROUGHOUT, ["app"])]
    found = judge(pages | {"app": page_of(app())}, agents)
    assert_ships(found)
    assert "death" not in found.headline


ENDINGS = {"recycled": 0, "failed": 255, "timed out": 0, "killed": None}
"""Each with the status that the worker exits with."""


@pytest.mark.parametrize("how", ENDINGS)
def test_a_worker_s_crash_behind_a_shared_page_is_a_death_and_a_recycled_worker_ships(
    judge, monkeypatch, tmp_path, how
):
    """The stock client's files, and the recipe's hooks in the order in which Gunicorn calls them."""
    monkeypatch.setenv("PROMETHEUS_MULTIPROC_DIR", str(tmp_path))
    monkeypatch.setattr(prometheus_client.values, "ValueClass", MultiProcessValue(lambda: "supervisor"))
    MultiProcessCollector(registry := prometheus_client.CollectorRegistry())
    exec(GUNICORN, hooks := {})
    hooks["on_starting"](None)

    async def supervise():
        for block in TREATED:
            hooks["pre_fork"](None, worker := SimpleNamespace(aborted=False))
            await until(block * BLOCK_S + 150)
            if how == "timed out":
                hooks["worker_abort"](worker)
            if how != "killed":
                try:
                    sys.exit(ENDINGS[how])
                except SystemExit:
                    hooks["worker_exit"](None, worker)
            hooks["child_exit"](None, worker)

    def page():
        return text(series(app())) + prometheus_client.generate_latest(registry).decode()

    found = judge({"app": page, "other": page_of(app())}, beside=supervise)
    assert_ships(found) if how == "recycled" else assert_withheld_for_deaths(found)


@pytest.mark.parametrize(
    ("renamed", "has_own_agent"),
    [
        ("http_requests_total", False),
        ("http_requests_total", True),
        ("process_resident", False),
        ("_", False),
    ],
    ids=["a counter", "beside an agent of its own", "a gauge", "every series"],
)
def test_a_rename_on_one_of_three_processes_does_not_ship(judge, renamed, has_own_agent):
    def page():
        own = {f"{'new_' * (renamed in name)}{name}": value for name, value in series(app(-900)).items()}
        return text((own if now_s() > 200 or has_own_agent else series(app(-900))) | start(app(-900)))

    pages = {"a": page_of(app()), "b": page_of(app(-950)), "new": page}
    agents = [(host, THROUGHOUT, [host]) for host in pages] * has_own_agent
    found = judge(pages, agents, METRICS.replace('gauge = "sum"', 'gauge = "mean"'))
    assert found.verdict == "withheld", found.headline


MEAN_MEMORY = METRICS.replace('gauge = "sum"', 'gauge = "mean"')
OWN_COUNTER = f"""{MEAN_MEMORY}
[metrics.retries]
better = "lower"
series = "retries_total"
per = "http_requests_total"
margin = 0.01
"""


def with_own_agents(judge, extra, metrics):
    """Three processes. `extra` takes one's name and its page's samples, and gives those that it shows."""

    def page(host, process):
        return lambda: text(extra(host, series(process)) | start(process))

    pages = {host: page(host, app(-900 - 10 * at)) for at, host in enumerate("abc")}
    return judge(pages, [(host, THROUGHOUT, [host]) for host in pages], metrics)


@pytest.mark.parametrize("renamed", ["retries_total", "process_resident", "_"])
def test_a_later_rename_on_one_process_with_its_own_agent_does_not_ship(judge, renamed):
    def shown(host, samples):
        samples["retries_total"] = int(now_s() + 1000)
        is_new = host == "c" and now_s() > 3.5 * BLOCK_S
        return {"new_" * (is_new and renamed in name) + name: value for name, value in samples.items()}

    found = with_own_agents(judge, shown, OWN_COUNTER)
    assert found.verdict == "withheld", found.headline
    assert "as after a deploy that renames" in " ".join(found.reasons)


SOUND_LACKS = {
    "all have it": lambda host: {"retries_total": int(now_s() + 1000)},
    "only the leader retries": lambda host: {"retries_total": int(now_s() + 1000)} if host == "a" else {},
    "one never retries": lambda host: {"retries_total": int(now_s() + 1000)} if host != "c" else {},
    "two retried once": lambda host: {"retries_total": 1} if host != "c" or now_s() < 2 * BLOCK_S else {},
}


@pytest.mark.parametrize("extra", SOUND_LACKS.values(), ids=SOUND_LACKS)
def test_a_name_that_only_some_processes_use_ships_across_agents(judge, extra):
    assert_ships(with_own_agents(judge, lambda host, samples: samples | extra(host), OWN_COUNTER))


def test_an_exporter_beside_apps_is_not_held_to_their_names(judge):
    def shown(host, samples):
        return {"redis_commands_total": int(now_s() + 1000)} if host == "c" else samples

    assert_ships(with_own_agents(judge, shown, MEAN_MEMORY))


def runtime():
    """What grows on any page, even with no request."""
    age_s = int(now_s() + 2000)
    return {
        "process_cpu_seconds_total": age_s / 50,
        "go_memstats_mallocs_total": 900 * age_s,
        "go_gc_duration_seconds_count": age_s // 5,
        'promhttp_metric_handler_requests_total{code="200"}': age_s // EVERY_S,
        "# TYPE shop_uptime_seconds gauge\nshop_uptime_seconds": age_s,
        "config_loads_total": 1,
    }


def with_a_new_replica(judge, monkeypatch, is_busy, has_own_agent, extra=dict, lazy="http"):
    """Its page has a series only from its first request on."""
    new = app(2.5 * BLOCK_S)

    def page(process):
        prefix = "new_" * (process is new)
        own = {prefix * name.startswith(lazy) + name: value for name, value in series(process).items()}
        shown = {name: value for name, value in own.items() if is_busy or not name.startswith("new_")}
        return text(shown | runtime() | extra() | start(process))

    pages = {host: partial(page, each) for host, each in {"a": app(), "b": app(-950), "new": new}.items()}

    async def targets(discovery, *_):
        url, is_listed = (
            f"http://{discovery.place}:80/metrics",
            discovery.place != "new" or new.lives(now_s()),
        )
        return {url: given(url)._replace(listings=labelled(job="shop"))} if is_listed else {}

    monkeypatch.setattr(Discovery, "targets", targets)
    agents = [(host, THROUGHOUT, [host]) for host in pages] * has_own_agent
    return judge(pages, agents, MEAN_MEMORY, discovers=True)


@pytest.mark.parametrize("has_own_agent", [False, True])
@pytest.mark.parametrize("is_busy", [False, True], ids=["idle", "renamed"])
def test_a_new_replica_without_the_names_is_held_to_them_only_if_it_works(
    judge, monkeypatch, is_busy, has_own_agent
):
    found = with_a_new_replica(judge, monkeypatch, is_busy, has_own_agent)
    if is_busy:
        assert "as after a deploy that renames" in " ".join(found.reasons), found.headline
    else:
        assert_ships(found)


HIT_RATE = f"""{MEAN_MEMORY}
[metrics.hit]
better = "higher"
series = "hits_total"
per = "lookups_total"
margin = 0.05
"""
WITHOUT_A_CACHE = {
    "nothing else": ({}, True),
    "what the others count too": ({"bytes_sent_total": 500}, True),
    "work of its own": ({"bytes_sent_total": 500, "mails_total": 0.1}, True),
    "renamed": ({"bytes_sent_total": 500, "cache_lookups_total": 1, "cache_hits_total": 0.5}, False),
    "renamed, and alone": ({"cache_lookups_total": 1}, False),
}


def beside_a_cache(judge, rates):
    """No process has a job. `rates` are what the third counts for each request."""

    def shown(host, samples):
        asked = next(iter(samples.values()))
        its = rates if host == "c" else {"bytes_sent_total": 500, "lookups_total": 1, "hits_total": 0.5}
        return samples | runtime() | {name: int(rate * asked) for name, rate in its.items()}

    return with_own_agents(judge, shown, HIT_RATE)


@pytest.mark.parametrize(("rates", "ships"), WITHOUT_A_CACHE.values(), ids=WITHOUT_A_CACHE)
def test_a_service_with_no_job_is_held_to_a_name_only_if_another_stands_in_its_place(judge, rates, ships):
    found = beside_a_cache(judge, rates)
    if ships:
        assert_ships(found)
    else:
        assert "series hit cannot be made" in " ".join(found.reasons), found.headline


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A renamed gauge need not show any work.")
def test_an_idle_replica_that_has_yet_to_show_a_gauge_ships(judge, monkeypatch):
    assert_ships(with_a_new_replica(judge, monkeypatch, False, False, lazy=("http", "process_resident")))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A counter that moves is taken for requests.")
def test_an_idle_replica_with_a_counter_that_moves_ships(judge, monkeypatch):
    def pings():
        return {"pool_pings_total": int(now_s())}

    assert_ships(with_a_new_replica(judge, monkeypatch, False, False, pings))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its page looks just like a rename's.")
def test_a_service_with_no_job_that_counts_each_request_in_a_name_of_its_own_ships(judge):
    assert_ships(beside_a_cache(judge, {"orders_total": 1}))
