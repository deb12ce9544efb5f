"""One server under two names is counted once, and two that look alike are both counted."""

import json
import subprocess
import time
import urllib.request

import prometheus_client
import pytest
from opentelemetry.exporter.otlp.proto.http.metric_exporter import OTLPMetricExporter
from opentelemetry.sdk import metrics
from opentelemetry.sdk.metrics import export

from tests.agent.rig import Agent, Cache, call, free_port, program
from tests.agent.series.meters import T, counter, request
from tests.agent.series.targets import text
from tests.agent.series.test_against_prometheus import answers
from tests.waiting import until


def create(rig, series, **more):
    table = "".join(
        f"{name} = {{ better = 'lower', series = '{each}', per = '{each}', counter = 'added' }}\n"
        for name, each in ({"one": series} | more).items()
    )
    rig.create(
        block="2s",
        arms="",
        metrics=(),
        clusters=("a",),
        table=f"[metrics]\n{table}",
        more="auto_halt = false",
        leads_s=(5, 15),  # A source that hears of it after its start names that time.
    )
    until(lambda: rig.json("blocks", "e"))


def write_list(rig, *targets, name="targets.json"):
    groups = [
        {"targets": [each.address], "labels": {"job": f"j{index}"}} for index, each in enumerate(targets)
    ]
    (rig.folder / "new").write_text(json.dumps(groups))
    return (rig.folder / "new").rename(rig.folder / name)


def scraper(rig, *targets, name="x"):
    listed = write_list(rig, *targets, name=f"{name}.json" if name != "x" else "targets.json")
    return Agent(rig, "--cluster", "a", "--name", name, "--scrape-every", "200ms", "--discover", listed)


def wait_for(*targets):
    since_s = time.time()
    until(lambda: all(each.was_read(since_s) for each in targets))


def sealed(rig):
    blocks = rig.sealed_past("e", "a", time.time())
    return sum(sum(block["counts"].values()) for block in blocks), [
        gap for each in blocks for gap in each["missing"]
    ]


def exporter(rig, serve, cache, tells_id=True):
    """The real one. Without its run id, it stands for an exporter of any other server."""
    address, opener = f"127.0.0.1:{free_port()}", urllib.request.build_opener(urllib.request.ProxyHandler({}))
    options = "-redis.addr", f"redis://127.0.0.1:{cache.port}", "-web.listen-address", address
    rig.start(program("prometheus-redis-exporter"), *options, stderr=subprocess.DEVNULL)

    def page():
        with opener.open(f"http://{address}/metrics") as answer:
            return answer.read().decode().replace("run_id", "run_id" if tells_id else "other")

    until(lambda: answers(page))
    return serve(text(page))


@pytest.mark.parametrize("tells_id", [True, False])
def test_two_exporters_of_one_server_count_it_once_and_either_may_go(rig, serve, tells_id):
    shared, other = Cache(rig), Cache(rig)
    targets = [exporter(rig, serve, cache, tells_id) for cache in (shared, shared, other)]

    def look_up():
        wait_for(*targets)
        for cache in shared, other:
            cache.client.mget(["absent"] * 100)
        wait_for(*targets)

    scraper(rig, targets[0], targets[2])
    create(rig, "redis_keyspace_misses_total")
    wait_for(targets[0], targets[2])
    write_list(rig, *targets)
    look_up()
    look_up()
    assert sealed(rig) == (400, [])
    until(lambda: any("another name for" in each["text"] for each in rig.json("status")["attention"]))
    first = targets.pop(0)
    write_list(rig, *targets)
    until(lambda: time.time() - first.reads["agent"][-1] > 1.5)
    look_up()
    assert sealed(rig)[0] == 600


def test_two_agents_with_an_exporter_each_count_their_server_once_and_either_may_go(rig, serve):
    cache = Cache(rig)
    targets = [exporter(rig, serve, cache) for _ in range(2)]
    first = scraper(rig, targets[0])
    create(rig, "redis_keyspace_misses_total")
    wait_for(targets[0])
    second = scraper(rig, targets[1], name="y")
    for _ in range(5):
        cache.client.mget(["absent"] * 100)
        wait_for(*targets)
    assert sealed(rig)[0] == 500 and "Another agent owns it" in second.said()
    first.process.terminate()
    until(lambda: "being read again" in second.said())
    wait_for(targets[1])
    cache.client.mget(["absent"] * 100)
    wait_for(targets[1])
    assert sealed(rig)[0] == 600


def test_a_selector_finds_a_server_under_the_labels_of_its_second_name(rig, serve):
    cache = Cache(rig)
    targets = [exporter(rig, serve, cache) for _ in range(2)]
    scraper(rig, targets[0])
    create(rig, 'redis_keyspace_misses_total{job="j1"}')
    wait_for(targets[0])
    write_list(rig, *targets)
    wait_for(*targets)
    wait_for(*targets)
    cache.client.mget(["absent"] * 100)
    wait_for(*targets)
    assert sealed(rig)[0] == 100


def process(serve):
    """The stock client, with the collector that tells of its process."""
    registry = prometheus_client.CollectorRegistry()
    prometheus_client.ProcessCollector(registry=registry)
    asked = prometheus_client.Counter("asked", "", registry=registry)
    return asked, lambda: serve(text(lambda: prometheus_client.generate_latest(registry).decode()))


def test_one_process_at_two_addresses_counts_once_and_its_look_alike_counts_too(rig, serve):
    scraper(rig)
    create(rig, "asked_total")
    (asked, listen), (its_asked, its_listen) = process(serve), process(serve)
    targets = listen(), listen(), its_listen()
    for _ in range(3):
        asked.inc(50)
        its_asked.inc(50)
        write_list(rig, *targets)
        wait_for(*targets)
    assert sealed(rig)[0] == 300


def test_counters_that_are_shown_from_zero_need_no_created_time_to_be_exact(rig, serve):
    counts = [0, 0]
    targets = [serve(text(lambda index=index: f"asked_total {counts[index]}\n")) for index in range(2)]
    agents = [scraper(rig, *targets, name=name) for name in "xy"]
    create(rig, "asked_total")
    wait_for(*targets)
    for more in 30, 700, 5, 90:
        counts[:] = [count + more for count in counts]
        wait_for(*targets)
    assert sealed(rig) == (2 * 825, []) and sum("owns it" in each.said() for each in agents) >= 1


def test_a_young_process_that_moves_to_a_new_address_does_not_bring_its_past(rig, serve):
    scraper(rig)
    create(rig, "asked_total")
    asked, listen = process(serve)
    write_list(rig, old := listen())
    asked.inc(50)
    wait_for(old)
    write_list(rig)
    until(lambda: time.time() - old.reads["agent"][-1] > 1.5)
    write_list(rig, new := listen())
    wait_for(new)
    assert sealed(rig)[0] == 50


def test_a_process_whose_resource_gains_an_attribute_is_counted_exactly(rig):
    Agent(rig, "--cluster", "a", "--otlp", port := free_port())
    create(rig, "asked")
    began_s = time.time() - T
    for step in range(1, 7):
        time.sleep(0.3)
        labels = {"service.instance.id": "one"} | ({"k8s.pod.name": "p"} if step > 3 else {})
        body = request(counter("asked", (began_s, last_s := time.time() - T, 10 * step)), **labels)
        assert (
            call(f"http://127.0.0.1:{port}/v1/metrics", body, **{"Content-Type": "application/json"})[0]
            == 200
        )
    rig.processes[0].terminate()
    counted, gaps = sealed(rig)
    assert counted == 60 and all(gap["from_us"] / 1e6 > T + last_s - 0.1 for gap in gaps), (
        "only once nobody reads it"
    )


def test_a_stock_sdk_with_only_deltas_may_idle_for_long_and_its_end_is_named(rig):
    Agent(rig, "--cluster", "a", "--otlp", port := free_port())
    create(rig, "asked")
    deltas = {metrics.Counter: export.AggregationTemporality.DELTA}
    sender = OTLPMetricExporter(f"http://127.0.0.1:{port}/v1/metrics", preferred_temporality=deltas)
    provider = metrics.MeterProvider(
        [export.PeriodicExportingMetricReader(sender, 200)], shutdown_on_exit=False
    )
    asked = provider.get_meter("fares").create_counter("asked")
    try:
        for pause_s in 1, 1, 22, 1:  # The longest is past the time for which other ports keep a connection.
            asked.add(10)
            time.sleep(pause_s)
        assert sealed(rig) == (40, [])
    finally:
        provider.shutdown()
    assert {gap["reason"] for gap in until(lambda: sealed(rig)[1])} == {"uncertain"}


def test_another_agents_exporter_takes_over_from_one_that_has_died(rig, serve):
    cache = Cache(rig)
    dying, heir = (exporter(rig, serve, cache) for _ in range(2))
    scraper(rig, dying)
    create(rig, "redis_keyspace_misses_total")
    wait_for(dying)
    cache.client.mget(["absent"] * 100)
    wait_for(dying)
    second = scraper(rig, heir, name="y")
    until(lambda: "Another agent owns it" in second.said())
    dying.stop()
    until(lambda: "being read again" in second.said())
    wait_for(heir)
    cache.client.mget(["absent"] * 100)
    wait_for(heir)
    assert sealed(rig)[0] == 200


def test_workers_that_were_forked_together_are_both_counted_once_they_differ(rig, serve):
    counts = [1, 1]
    alike = "".join(f"c{each}_total {each}\n" for each in range(9))
    alike += "process_cpu_seconds_total 0.02\nprocess_start_time_seconds 1000.25\n"
    targets = [serve(text(lambda each=each: f"{alike}asked_total {counts[each]}\n")) for each in (0, 1)]
    agent = scraper(rig, *targets)
    create(rig, "asked_total")
    until(lambda: "another name for" in agent.said())
    wait_for(*targets)
    counts[:] = 41, 61
    wait_for(*targets)
    wait_for(*targets)
    assert sealed(rig)[0] == 100
