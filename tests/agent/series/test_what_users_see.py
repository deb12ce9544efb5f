"""With real agents and a server: what `results`, `status` and the OTLP port say about series."""

import contextlib
import json
import random
import threading
import time
import urllib.error
import urllib.request

import pytest
from google.rpc.status_pb2 import Status

from switchback.cli.client import Client
from switchback.errors import NotFoundError, UnavailableError
from tests.agent.rig import Agent, call, free_port
from tests.agent.series.meters import T, counter, request
from tests.agent.series.targets import text
from tests.waiting import until

JSON = {"Content-Type": "application/json"}


def create(rig, table, name="e", block="1s"):
    more = 'settles_within = "0s"\nauto_halt = false'
    rig.create(name, block, arms="", metrics=(), clusters=("a",), table=f"[metrics]\n{table}", more=more)


def results(rig, name="e", pairs=6):
    """Once there are numbers. On a busy machine, a slow scrape can cost a pair of these short blocks."""

    def with_numbers():
        answer = rig.json("results", name)
        return answer["pairs"] >= pairs and answer["metrics"][0]["control"] is not None and answer

    found = until(with_numbers)
    return {(row["metric"], row["statistic"]): row for row in found["metrics"]}, found


def test_what_cannot_be_read_has_no_number_and_status_says_why(rig, serve):
    began_s = time.time()

    def page():
        count = int((time.time() - began_s) * 1000)
        return (
            f'took_count{{status="200"}} {count}\ntook_sum{{status="200"}} {count / 50}\n'
            f"# TYPE memory gauge\nmemory 5\nsawtooth {random.randrange(1000)}\n"
        )

    port = serve(text(page)).server.server_port
    names = (f"http://{host}:{port}/metrics?token=hunter2" for host in ("localhost", "127.0.0.1"))
    Agent(rig, "--cluster", "a", "--scrape-every", "100ms", *(f"--scrape={name}" for name in names))
    ratios = {"label": 'took_count{code=~"5.."}', "name": "erors_total", "none": 'took_count{status=~"5.."}'}
    table = 'ms = { better = "lower", series = "took", scale = 1000, quantiles = [0.99] }\n'
    create(
        rig,
        table
        + "".join(
            f"{k} = {{ better = 'lower', series = '{v}', per = 'took_count', counter = 'added' }}\n"
            for k, v in ratios.items()
        ),
    )
    faulty = 'memory = { better = "lower", series = "memory" }\n'
    faulty += 'saw = { better = "lower", series = "sawtooth", per = "took_count", counter = "added" }\n'
    create(rig, faulty, "other")

    rows, found = results(rig)
    assert rows["ms", "mean"]["control"] == pytest.approx(20) and rows["none", "mean"]["control"] == 0
    for blind in ("label", "mean"), ("name", "mean"), ("ms", "p99"):
        assert rows[blind]["control"] is None and rows[blind]["effect"] is None
    assert found["verdict"] not in ("better", "no_difference")

    blocks = rig.json("blocks", "e")[2:]
    assert not any(block["missing"] for block in blocks), "the other experiment's faults are its own"
    assert sum(sum(block["counts"].values()) for block in blocks) < 1000 * (len(blocks) + 2), (
        "two names, one count"
    )
    assert rig.json("blocks", "other")[-1]["missing"]
    status = rig.json("status")
    said = {each["text"]: each for each in status["attention"]}
    for cause, experiment, urgent in (
        ("has the label code", "e", True),
        ("No series is named erors_total", "e", True),
        ("no quantile", "e", True),
        ("memory is a gauge", "other", True),
        ("sawtooth keeps falling", "other", False),
    ):
        assert [(each["experiments"], each["urgent"]) for words, each in said.items() if cause in words] == [
            ([experiment], urgent)
        ]
    assert any("another name for" in words for words in said) and not any(
        "unmatched" in words for words in said
    )
    assert "hunter2" not in json.dumps([status, rig.json("nodes", "a"), rig.json("blocks", "other")])


def test_fewer_replicas_are_a_gain_and_no_deaths(rig, serve):
    """Treatment runs two of three pods. The third is stopped, and only then taken off the list."""

    def pod():
        return serve(text(lambda: "# TYPE memory gauge\nmemory 100\n"))

    def write_list():
        (rig.folder / "new").write_text(json.dumps([{"targets": [each.address for each in pods]}]))
        return (rig.folder / "new").rename(rig.folder / "targets.json")

    pods = [pod(), pod()]
    Agent(rig, "--cluster", "a", "--scrape-every", "100ms", "--discover", write_list())
    table = 'replicas = { better = "lower", series = "up", gauge = "sum" }\n'
    table += "".join(
        f'{how} = {{ better = "lower", series = "memory", gauge = "{how}" }}\n' for how in ("mean", "sum")
    )

    def scheduled():
        """Over HTTP, since a command can take so long to start that several blocks' turns fall in one."""
        with contextlib.suppress(NotFoundError, UnavailableError):
            return Client().get("/v1/experiments/e/schedule")

    def scale():
        """Until there are numbers, since a pair that is lost must be made up for."""
        while not (schedule := scheduled()):
            if done.wait(0.1):
                return
        for block, arm in enumerate(schedule["arms"]["a"].upper()):
            if done.wait(schedule["start_us"] / 1e6 + 3 * block + 0.1 - time.time()):
                return
            if arm == "T" and pods[2:]:
                pods.pop().stop()
            elif arm == "C" and not pods[2:]:
                pods.append(pod())
            write_list()

    done, more = threading.Event(), 'settles_within = "1s"'
    (scaler := threading.Thread(target=scale)).start()
    try:
        rig.create(
            "e", "3s", "", (), clusters=("a",), washout="1500ms", table=f"[metrics]\n{table}", more=more
        )
        rig.sealed_past("e", "a", until(scheduled)["start_us"] / 1e6 + 3 * 11)
        rows, _ = results(rig)
    finally:
        done.set()
        scaler.join()
    for name, control, effect in ("replicas", 3, -1), ("sum", 300, -100), ("mean", 100, 0):
        assert (rows[name, "mean"]["control"], rows[name, "mean"]["effect"]) == pytest.approx(
            (control, effect), rel=0.2, abs=1e-6
        )
    checks = {each["name"]: each for each in rows["replicas", "mean"]["checks"]}
    assert checks["traffic"]["status"] == "passed" and "recorded" not in checks
    assert {gap["reason"] for block in rig.json("blocks", "e") for gap in block["missing"]} == {"uncertain"}


@pytest.mark.parametrize("listed_first", [True, False])
def test_a_pod_that_stops_and_is_replaced_has_died(rig, serve, listed_first):
    def write_list(*pods):
        (rig.folder / "new").write_text(json.dumps([{"targets": [each.address for each in pods]}]))
        return (rig.folder / "new").rename(rig.folder / "targets.json")

    old = serve(text(lambda: "asked_total 0\n"))
    Agent(rig, "--cluster", "a", "--scrape-every", "100ms", "--discover", write_list(old))
    create(
        rig, 'one = { better = "lower", series = "asked", per = "asked", counter = "added" }\n', block="5s"
    )
    until(lambda: rig.json("blocks", "e"))
    for _ in range(3):  # A block may end between a death and its replacement.
        new = serve(text(lambda: "asked_total 0\n"))
        old.stop()
        write_list(*[old, new] * listed_first)
        time.sleep(0.7)
        write_list(old := new)
        until(new.reads["agent"].copy)
    blocks = rig.sealed_past("e", "a", time.time())
    assert "unread" in {gap["reason"] for block in blocks for gap in block["missing"]}


def test_the_otlp_port_refuses_only_what_is_bad_and_always_with_a_status(rig, monkeypatch):
    monkeypatch.setenv("SWITCHBACK_AGENT_TOKEN", "a-token-that-is-long-enough")
    Agent(rig, "--cluster", "a", "--otlp", port := free_port())
    url, admitted = (
        f"http://127.0.0.1:{port}/v1/metrics",
        {"Authorization": "Bearer a-token-that-is-long-enough"},
    )
    create(rig, 'one = { better = "lower", series = "asked", per = "asked", counter = "added" }\n')
    until(lambda: rig.json("blocks", "e"))
    now_s, body = time.time() - T, {"resourceMetrics": []}
    for instance, value in ("good", 7), ("bad", -1):
        part = request(
            counter("asked", (now_s - 0.001, now_s, value), delta=True), **{"service.instance.id": instance}
        )
        body["resourceMetrics"] += part["resourceMetrics"]
    status, answer = call(url, body, **JSON, **admitted)
    assert (status, answer["partialSuccess"]["rejectedDataPoints"]) == (200, "1")
    assert call(url, body, **JSON)[0] == 401 and "token" in call(url, body, **JSON)[1]["message"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(urllib.error.HTTPError) as refused:
        opener.open(
            urllib.request.Request(f"{url}/x", b"", admitted | {"Content-Type": "application/x-protobuf"})
        )
    with refused.value as response:
        assert response.code == 404 and "Not Found" in Status.FromString(response.read()).message
    until(lambda: any("no counter can have" in each["text"] for each in rig.json("status")["attention"]))
    rig.processes[0].terminate()
    blocks = rig.sealed_past("e", "a", time.time() + 1)
    assert sum(sum(block["counts"].values()) for block in blocks) == 7
    assert any(
        "bad" in gap["node"] and gap["reason"] == "uncertain" for block in blocks for gap in block["missing"]
    )


def test_a_target_is_scraped_at_the_pace_that_its_list_gives(rig, serve):
    quick, slow = (serve(text(lambda: "asked_total 0\n")) for _ in range(2))
    groups = [
        {"targets": [quick.address], "labels": {"__scrape_interval__": "200ms"}},
        {"targets": [slow.address]},
    ]
    (rig.folder / "targets.json").write_text(json.dumps(groups))
    create(rig, 'one = { better = "lower", series = "asked", per = "asked", counter = "added" }\n')
    Agent(rig, "--cluster", "a", "--scrape-every", "10m", "--discover", rig.folder / "targets.json")
    until(lambda: len(quick.reads["agent"]) > 25)
    assert len(slow.reads["agent"]) < 12
