"""Every request records the settings that really served it, while their `on_flip` drivers come and go."""

import json
import signal
import socket
import sys
import threading
import time

import pyarrow.parquet as pq
import pytest

import switchback
from switchback.agent.middleware import WsgiMiddleware, current
from tests.waiting import until

DRIVER = """
import os, pathlib, sys, time, switchback

def on_flip(experiment, arm, settings):
    if os.path.exists("refusing"):
        raise RuntimeError("the cache refuses")
    for name, value in settings.items():
        pathlib.Path(f"next-{os.getpid()}").write_text(str(value))
        os.replace(f"next-{os.getpid()}", name)

name, machine, shared = sys.argv[1:]
node = switchback.connect(
    "a", name=name or None, role="cache", spool_dir=machine, on_flip=on_flip, shared=shared == "True"
)
while not node.wait_ready():
    pass
pathlib.Path(f"ready-{os.getpid()}").touch()
time.sleep(900)
"""
FIRST = "control = { pool = 4, depth = 1 }\ntreatment = { pool = 8, depth = 2 }"
EDITED = "control = { pool = 4 }\ntreatment = { pool = 12 }"
SECOND = "control = { pool = 4 }\ntreatment = { pool = 16 }"
QUIET = 'auto_halt = false\nmissing_after = "5s"'


class Cache:
    """Each setting is a file."""

    def __init__(self, rig):
        self.rig = rig
        for name, value in ("pool", "4"), ("depth", "1"):
            (rig.folder / name).write_text(value)

    def __getitem__(self, name):
        return int((self.rig.folder / name).read_text())

    def driver(self, name="driver", machine="m1", shared=True):
        (self.rig.folder / machine).mkdir(exist_ok=True)
        process = self.rig.start(sys.executable, "-c", DRIVER, name, machine, shared)
        until((self.rig.folder / f"ready-{process.pid}").exists)
        return process

    def refuse(self, refusing):
        path = self.rig.folder / "refusing"
        path.touch() if refusing else path.unlink()


@pytest.fixture
def files(rig):
    return Cache(rig)


@pytest.fixture
def app(rig, files):
    """It never asks for the arm, and has a machine of its own."""
    done = threading.Event()

    def serve():
        while not done.wait(0.002):
            request = node.begin()
            request.record(pool=files["pool"], depth=files["depth"])

    with switchback.connect("a") as node:
        (thread := threading.Thread(target=serve)).start()
        yield node
        done.set()
        thread.join()


def test_no_included_request_met_other_settings_under_restarts_edits_halts_and_a_successor(rig, files, app):
    def stamp(name):
        return next((each for each in app.begin().stamps if each.experiment == name), None)

    def on_treatment(name, pool):
        until(lambda: files["pool"] != pool)
        until(lambda: files["pool"] == pool and stamp(name).arm)

    def for_a_pair(name):
        block = stamp(name).block
        until(lambda: stamp(name).block > block + 2)

    def create(name, arms):
        rig.create(name, "1s", arms, ("pool", "depth"), lease="3s", clusters=("a",), more=QUIET)
        until(lambda: stamp(name))

    driver = files.driver("")
    create("e", FIRST)
    for number in signal.SIGTERM, signal.SIGKILL:
        on_treatment("e", 8)
        driver.send_signal(number)
        driver.wait()
        for_a_pair("e")
        driver = files.driver("")
    other = files.driver("", "m2")
    on_treatment("e", 8)
    other.terminate()
    other.wait()
    rig.cli(
        "mark", "a", f"{socket.gethostname()[:100]}:{other.pid}", "--gone"
    )  # It may have had a cache of its own.
    driver.send_signal(signal.SIGSTOP)
    for_a_pair("e")
    driver.send_signal(signal.SIGCONT)
    files.refuse(True)
    until(lambda: any("the cache refuses" in each["text"] for each in rig.json("status")["attention"]))
    for_a_pair("e")
    files.refuse(False)

    (file := rig.folder / "e.toml").write_text(file.read_text().replace(FIRST, EDITED))
    rig.cli("edit", file)
    until(lambda: stamp("e").version == 2)
    on_treatment("e", 12)
    for_a_pair("e")
    for_a_pair("e")
    file.write_text(file.read_text().replace(EDITED, "control = { pool = 12 }\ntreatment = { pool = 32 }"))
    rig.cli("edit", file)
    halted = rig.json("halt", "e")
    assert halted["exposures"] == []
    left = files["pool"]
    until(lambda: time.time() * 1e6 > halted["leases_end_us"])
    assert (files["pool"], files["depth"]) == (left, 1)

    create("next", SECOND)
    files.driver("", "m2")
    for _ in range(3):
        for_a_pair("next")
    rig.sealed_past("next", "a", time.time())
    assert rig.json("halt", "next")["exposures"] == [] and files["pool"] == 4

    arms = {"e": [[(4, 1), (8, 2)], [(4, 1), (12, 1)], [(12, 1), (32, 1)]], "next": [[(4, 1), (16, 1)]]}
    for name, versions in arms.items():
        rig.cli("export", name, rig.folder / name)
        rows = pq.read_table(rig.folder / name / "raw").to_pylist()
        met = {
            (
                row["stamp_version"],
                row["stamp_arm"] == "treatment",
                row["metrics"]["pool"],
                row["metrics"]["depth"],
            )
            for row in rows
            if row["tally"] == "included"
        }
        every = [(n, bool(arm), *each) for n, both in enumerate(versions, 1) for arm, each in enumerate(both)]
        assert set(every[:4]) <= met <= set(every)
        assert rig.json("audit", name)["ok"]


def test_a_healthy_driver_costs_nothing_past_the_washout(rig, files, app):
    files.driver()
    rig.create(block="6s", washout="3s", arms=SECOND, metrics=("pool",), clusters=("a",), more=QUIET)
    until(lambda: len(rig.json("blocks", "e")) > 1)
    for number in 0, 1:
        block = rig.json("blocks", "e", "--cluster", "a", "--block", number)
        kept_from_us = block["seal"]["start_us"] + 3_000_000
        assert block["seal"]["counts"]["included"] > 0
        assert all(doubt["to_us"] <= kept_from_us for doubt in block["detail"]["doubts"])


@pytest.mark.parametrize(
    ("fault", "shared"), [("adopted", True), ("killed", False), ("frozen", True), ("gave up", False)]
)
def test_halt_fails_until_control_is_confirmed(rig, files, fault, shared):
    driver = files.driver(shared=shared)
    cluster = rig.create(arms=SECOND, metrics=("pool",))
    if cluster != "a":
        pytest.fail("the seed no longer starts this cluster on treatment")
    until(lambda: files["pool"] == 16)
    if fault == "gave up":
        files.refuse(True)
    driver.send_signal({"frozen": signal.SIGSTOP, "gave up": signal.SIGTERM}.get(fault, signal.SIGKILL))
    if fault != "frozen":
        driver.wait()
    if fault == "adopted":
        with switchback.connect("a", spool_dir=rig.folder / "m1"):
            until(lambda: "driver" not in [each["node"] for each in rig.json("nodes", "a")])

    halted = rig.cli("halt", "e", "--json", check=False)
    named = [(each["kind"], each["name"]) for each in json.loads(halted.stdout)["exposures"]]
    assert (halted.returncode, named, files["pool"]) == (1, [("on_flip", "driver")], 16)

    if fault == "gave up":
        files.refuse(False)
    driver.send_signal(signal.SIGCONT) if fault == "frozen" else files.driver(shared=shared)
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    assert files["pool"] == 4


@pytest.mark.parametrize("remedy", ["restart", "mark"])
def test_a_debt_that_outlasts_the_grant_shows_until_it_is_paid_or_forgiven(rig, files, remedy):
    def owes():
        return any("LEFT ON TREATMENT" in each["text"] for each in rig.json("status")["attention"])

    driver = files.driver()
    rig.create(block="1s", lease="1s", arms=SECOND, metrics=("pool",), clusters=("a",), more=QUIET)
    until(lambda: files["pool"] == 16)
    driver.kill()
    driver.wait()
    (rig.folder / "pool").write_text("16")
    with switchback.connect("a", spool_dir=rig.folder / "m1") as adopter:
        assert adopter.wait_ready(60) and rig.cli("halt", "e", check=False).returncode == 1
        until(owes)
        until(lambda: not adopter.begin().stamps)
    files.driver() if remedy == "restart" else rig.cli("mark", "a", "driver", "--gone")
    until(lambda: not owes())
    assert rig.json("halt", "e")["exposures"] == [] and files["pool"] == (4 if remedy == "restart" else 16)


def test_a_driver_that_is_meant_for_other_settings_leaves_an_experiment_alone(rig, files, app):
    with switchback.connect("a", role="cache", on_flip=lambda _, __, settings: settings["policy"]):
        rig.create(block="2s", arms=SECOND, metrics=("pool",), clusters=("a",), more=QUIET)
        until(lambda: len(rig.json("blocks", "e")) > 1)
        assert not any("cache_unconfirmed" in block["excluded"] for block in rig.json("blocks", "e"))
        assert all(block["counts"]["included"] for block in rig.json("blocks", "e"))
        assert rig.json("halt", "e")["exposures"] == []


def test_nodes_with_different_tokens_believe_each_other_s_baggage(rig):
    rig.cli("credentials", "issue", "node", "--cluster", "a", "--out", other := rig.folder / "other.toml")
    rig.create(clusters=("a",))

    def visit(node, baggage=""):
        return WsgiMiddleware(lambda *_: [current()], node)({"HTTP_BAGGAGE": baggage}, None)[0]

    (halted := rig.folder / "halted").mkdir()
    (halted / "switchback-halt").touch()
    with switchback.connect("a", spool_dir=halted) as front, switchback.connect("a", config=other) as back:
        until(lambda: front.begin().stamps and any(not each.status for each in back.begin().stamps))
        assert visit(back, visit(front).baggage()).request.stamps[0].status.label == "mixed"


def test_an_exit_on_one_machine_makes_the_others_apply_either_arm_again(rig):
    calls = []

    def connect(on_flip):
        node = switchback.connect(cluster, on_flip=on_flip)
        until(lambda: any(not each.status for each in node.begin().stamps))
        return node

    treated = rig.create(arms=SECOND, metrics=("pool",))
    for cluster in "a", "b":
        calls.clear()
        with connect(lambda _, arm, __: calls.append(arm)):
            before = len(calls)
            connect(lambda *_: None).close()
            assert until(lambda: calls[before:])[0] == ("treatment" if cluster == treated else "control")  # noqa: B023


def test_the_driver_of_another_cache_does_not_answer_for_one_with_no_name(rig, files, app):
    def attention():
        return " ".join(each["text"] for each in rig.json("status")["attention"])

    driver = files.driver("")
    with switchback.connect("a", role="cache", on_flip=lambda *_: None) as other:
        assert other.wait_ready(60)
        rig.create(block="1s", arms=SECOND, metrics=("pool",), clusters=("a",), more=QUIET)
        until(lambda: rig.json("blocks", "e"))
        driver.terminate()
        driver.wait()
        rig.sealed_past("e", "a", time.time() + 4)
        assert "drove a cache with on_flip, and has ended" in attention()
        driver = files.driver("")
        back_us = time.time() * 1e6
        rig.sealed_past("e", "a", time.time() + 4)
        assert "has ended" not in attention()
    blocks = [block for block in rig.json("blocks", "e") if block["counts"]["included"]]
    assert {block["arm"] for block in blocks if block["start_us"] > back_us} == {"control", "treatment"}
    for block in blocks:
        pool = block["metrics"]["pool"]
        assert pool["sum"] == pool["count"] * (16 if block["arm"] == "treatment" else 4)


def test_only_the_same_command_on_the_same_machine_pays_for_a_driver_with_no_name(rig, files):
    driver = files.driver("")
    assert rig.create(arms=SECOND, metrics=("pool",)) == "a"
    until(lambda: files["pool"] == 16)
    driver.kill()
    driver.wait()
    name = f"{socket.gethostname()[:100]}:{driver.pid}"
    with switchback.connect("a", role="cache", spool_dir=rig.folder / "m1", on_flip=lambda *_: None):
        until(lambda: name not in [each["node"] for each in rig.json("nodes", "a")])
        halted = rig.cli("halt", "e", "--json", check=False)
        assert [each["name"] for each in json.loads(halted.stdout)["exposures"]] == [name]
        assert (halted.returncode, files["pool"]) == (1, 16)
        files.driver("")
        until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    assert files["pool"] == 4
