"""Nothing starts blind: who applies each setting, and what each metric reads."""

import contextlib
import json
import threading
import time

import pytest

import switchback
from tests.agent.rig import Agent, call, pool_agent
from tests.waiting import until

POOLS = "control.pool_size = 4\ntreatment.pool_size = 16"


@contextlib.contextmanager
def app(asks=None, **values):
    done = threading.Event()

    def serve():
        with switchback.connect("a") as node:
            while not done.wait(0.005):
                request = node.begin()
                if asks:
                    asks(request)
                request.record(**values)

    (thread := threading.Thread(target=serve)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def urgent(rig):
    return " ".join(each["text"] for each in rig.json("status")["attention"] if each["urgent"])


def check(rig, *options, arms=POOLS, metrics='latency_ms = { better = "lower", unit = "ms" }'):
    (file := rig.folder / "check.toml").write_text(
        'name = "e"\nclusters = ["a"]\nstart = 2099-01-01T00:00:00Z\nduration = "14d"\nseed = 1\n'
        f'primary = "{metrics.split()[0]}"\n[arms]\n{arms}\n[metrics]\n{metrics}\n'
    )
    result = rig.cli("create", "--check", *options, file, check=False)
    return result.returncode == 0, " ".join((result.stdout + result.stderr).split())


def test_a_misspelt_setting_is_urgent_and_gets_no_verdict(rig):
    """The app records, and leaves the setting to the agent."""
    pool_agent(rig, "a")
    with app(x=1):
        rig.create(block="1s", clusters=("a",), arms=POOLS.replace("_", "-"))
        until(lambda: "Nobody applies the setting pool-size of e in a" in urgent(rig))
        assert "Did you mean `pool_size`?" in urgent(rig)
        found = until(lambda: (found := rig.json("results", "e"))["pairs"] and found)
    assert found["verdict"] == "withheld" and "nothing applied the setting pool-size" in found["headline"]
    assert rig.json("audit", "e")["ok"]


def test_one_setting_that_is_driven_does_not_hide_another(rig):
    pool_agent(rig, "a")
    with app(lambda request: request.arm("other"), x=1):
        rig.create(block="1s", clusters=("a",), arms=f"{POOLS}\ncontrol.idle = 1\ntreatment.idle = 2")
        until(lambda: "Nobody applies the setting idle" in urgent(rig))
        assert "setting pool_size" not in urgent(rig)


@pytest.mark.parametrize(
    "asks",
    [lambda r: r.arm("e"), lambda r: r.settings("e"), lambda r: r.stamps],
    ids=["arm", "settings", "stamps"],
)
def test_an_app_that_asks_applies_it_and_a_metric_that_it_lacks_is_urgent(rig, asks):
    with app(asks, x=1, errors=0):
        rig.create(block="1s", clusters=("a",), arms=POOLS, metrics=("x", "error"))
        found = until(lambda: (found := rig.json("results", "e"))["pairs"] and found)
        said = until(lambda: "The nodes there record" in (text := urgent(rig)) and text, 5)
    assert "The metric error of e reads nothing in a. Did you mean `errors`?" in said
    assert "The nodes there record errors, x." in said
    assert (
        "Nobody applies" not in said and "metric x" not in said and "othing applied" not in json.dumps(found)
    )


def test_labels_are_not_listed_as_metrics(rig):
    agent = Agent(rig, "--cluster", "a", "--listen", 0)
    rig.create(block="1s", clusters=("a",), arms=POOLS, metrics=("x", "error"))

    def said():
        row = {"time_ms": time.time() * 1000, "metrics": {"x": 1}, "labels": {"route": "search"}}
        call(f"{agent.url}/v1/record", {"id": str(time.time_ns()), "measurements": [row]})
        return "The nodes there record" in (text := urgent(rig)) and text

    assert "The nodes there record x." in until(said)


def test_an_app_behind_an_agent_applies_it_once_it_evaluates_a_flag(rig):
    agent = Agent(rig, "--cluster", "a", "--listen", 0)
    rig.create(block="1s", clusters=("a",), arms=POOLS)
    until(lambda: "Nobody applies" in urgent(rig))
    assert call(f"{agent.url}/ofrep/v1/evaluate/flags/e.pool_size", {})[0] == 200
    until(lambda: "Nobody applies" not in urgent(rig))


def test_check_shows_what_each_metric_reads_and_who_would_apply_each_setting(rig):
    ok, said = check(rig)
    assert ok and "Not checked: No node is connected in a." in said

    pool_agent(rig, "a")
    said = until(lambda: "pool_size: Agents drive it on pool." in (said := check(rig)[1]) and said)
    assert "can take treatment" not in said and "Whether pool would take the treatment's pool_size" in said
    ok, said = check(rig, arms=POOLS.replace("_", "-"))
    assert not ok and "Nobody would apply pool-size in a" in said and "Did you mean `pool_size`?" in said
    assert check(rig, "--offline", arms=POOLS.replace("_", "-"))[0]

    with app(latency_ms=12.5):
        until(lambda: "latency_ms: Mean 12.5 ms, " in check(rig)[1])
        ok, said = check(rig, metrics='latency = { better = "lower" }')
        assert not ok and "No node of a records latency. They record latency_ms." in said
        ok, said = check(rig, arms="control.depth = 1\ntreatment.depth = 2")
        assert ok and "It is left to the app, on 1 node." in said


def test_check_needs_no_server_and_says_what_it_could_not_see(bare_rig, monkeypatch):
    monkeypatch.delenv("SWITCHBACK_CONFIG", raising=False)
    ok, said = check(bare_rig)
    assert ok and "Not checked: What its metrics read" in said
