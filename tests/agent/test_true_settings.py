"""Every request records the settings that really served it, while a cache with `on_flip` comes and goes."""

import json
import os
import signal
import socket
import sys
import threading
import time
from contextlib import contextmanager

import pyarrow.parquet as pq
import pytest

import switchback
from switchback.agent.middleware import WsgiMiddleware, current
from tests.waiting import strike, until

CACHE = """
import json, os, pathlib, socketserver, sys, switchback

held = {"pool": 4, "depth": 1}
pathlib.Path(f"held-{os.getpid()}").write_text(json.dumps(held))

def on_flip(experiment, arm, settings):
    if os.path.exists("refusing"):
        raise RuntimeError("the cache refuses")
    held.update(settings)
    pathlib.Path(f"held-{os.getpid()}").write_text(json.dumps(held))

class Answer(socketserver.BaseRequestHandler):
    def handle(self):
        self.request.sendall(json.dumps(held).encode())

node = switchback.connect("a", name="cache", role="cache", spool_dir="m1", on_flip=on_flip, shared=False)
while not node.wait_ready():
    pass
if "forks" in sys.argv and os.fork():
    sys.exit(os.wait()[1])
server = socketserver.UnixStreamServer("", Answer)
pathlib.Path("next").write_bytes(server.server_address)
pathlib.Path("pid").write_text(str(os.getpid()))
os.replace("next", "address")
server.serve_forever()
"""
FIRST = "control = { pool = 4, depth = 1 }\ntreatment = { pool = 8, depth = 2 }"
EDITED = "control = { pool = 4 }\ntreatment = { pool = 12 }"
SECOND = "control = { pool = 4 }\ntreatment = { pool = 16 }"
QUIET = 'auto_halt = false\nmissing_after = "5s"'


class Cache:
    """A process that holds its own settings, and sends no tokens."""

    def __init__(self, rig):
        self.rig, self.frozen_with = rig, None
        (rig.folder / "m1").mkdir()

    def settings(self):
        """Empty if it is dead, since its settings end with it."""
        if held := self.frozen_with:
            return held
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.settimeout(0.5)
                connection.connect((self.rig.folder / "address").read_bytes())
                return json.loads(connection.recv(100) or "{}")
        except OSError:
            return {}

    def __getitem__(self, name):
        return self.settings().get(name)

    def start(self, *arguments):
        (address := self.rig.folder / "address").unlink(missing_ok=True)
        process = self.rig.start(sys.executable, "-c", CACHE, *arguments)
        until(address.exists)
        return process

    @contextmanager
    def frozen(self, process):
        """Requests then meet what it last applied."""
        strike(process, signal.SIGSTOP)
        self.frozen_with = json.loads((self.rig.folder / f"held-{process.pid}").read_text() or "{}")
        yield
        self.frozen_with = None
        process.send_signal(signal.SIGCONT)

    def refuse(self, refusing):
        path = self.rig.folder / "refusing"
        path.touch() if refusing else path.unlink()


@pytest.fixture
def cache(rig):
    return Cache(rig)


@pytest.fixture
def app(rig, cache):
    """It never asks for the arm, and has a machine of its own."""
    done = threading.Event()

    def serve():
        while not done.wait(0.002):
            request = node.begin()
            if met := cache.settings():
                request.record(**met)

    with switchback.connect("a") as node:
        (thread := threading.Thread(target=serve)).start()
        yield node
        done.set()
        thread.join()


def test_no_included_request_met_other_settings_under_restarts_edits_halts_and_a_successor(rig, cache, app):
    def stamp(name):
        return next((each for each in app.begin().stamps if each.experiment == name), None)

    def on_treatment(name, pool):
        until(lambda: cache["pool"] != pool)
        until(lambda: cache["pool"] == pool and stamp(name).arm)

    def for_a_pair(name):
        block = stamp(name).block
        until(lambda: stamp(name).block > block + 2)

    def create(name, arms):
        rig.create(name, "1s", arms, ("pool", "depth"), lease="3s", clusters=("a",), more=QUIET)
        until(lambda: stamp(name))

    process = cache.start()
    create("e", FIRST)
    for number in signal.SIGTERM, signal.SIGKILL:
        on_treatment("e", 8)
        process.send_signal(number)
        process.wait()
        for_a_pair("e")
        process = cache.start()
    with cache.frozen(process):
        for_a_pair("e")
    cache.refuse(True)
    until(lambda: any("the cache refuses" in each["text"] for each in rig.json("status")["attention"]))
    for_a_pair("e")
    cache.refuse(False)
    until(lambda: len({each["arm"] for each in rig.json("blocks", "e") if each["counts"]["included"]}) == 2)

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
    left = cache["pool"]
    until(lambda: time.time() * 1e6 > halted["leases_end_us"])
    assert (cache["pool"], cache["depth"]) == (left, 1)

    create("next", SECOND)
    for _ in range(3):
        for_a_pair("next")
    rig.sealed_past("next", "a", time.time())
    assert rig.json("halt", "next")["exposures"] == [] and cache["pool"] == 4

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


def test_a_healthy_cache_costs_nothing_past_the_washout(rig, cache, app):
    cache.start()
    rig.create(block="6s", washout="3s", arms=SECOND, metrics=("pool",), clusters=("a",), more=QUIET)
    until(lambda: len(rig.json("blocks", "e")) > 1)
    for number in 0, 1:
        block = rig.json("blocks", "e", "--cluster", "a", "--block", number)
        kept_from_us = block["seal"]["start_us"] + 3_000_000
        assert block["seal"]["counts"]["included"] > 0
        assert all(doubt["to_us"] <= kept_from_us for doubt in block["detail"]["doubts"])


def test_a_forked_worker_that_never_uses_the_node_serves_each_block_s_arm(rig, cache, app):
    cache.start("forks")
    try:
        rig.create(block="6s", washout="0s", arms=SECOND, metrics=("pool",), clusters=("a",), more=QUIET)
        until(lambda: len(rig.json("blocks", "e")) > 1)
        pools = [
            rig.json("blocks", "e", "--cluster", "a", "--block", n)["seal"]["metrics"]["pool"] for n in (0, 1)
        ]
        means = {
            each["arm"]: pool["sum"] / pool["count"]
            for each, pool in zip(rig.json("blocks", "e"), pools, strict=False)
        }
        assert means == {"control": 4, "treatment": 16}
        until(lambda: cache["pool"] == 16)
        assert (rig.json("halt", "e")["exposures"], cache["pool"]) == ([], 4)
    finally:
        os.kill(int((rig.folder / "pid").read_text()), signal.SIGKILL)


def test_halt_fails_until_a_frozen_node_has_confirmed_control(rig, cache):
    process = cache.start()
    assert rig.create(arms=SECOND, metrics=("pool",)) == "a"
    until(lambda: cache["pool"] == 16)
    strike(process, signal.SIGSTOP)

    halted = rig.cli("halt", "e", "--json", check=False)
    named = [(each["kind"], each["name"]) for each in json.loads(halted.stdout)["exposures"]]
    assert (halted.returncode, named) == (1, [("on_flip", "cache")])

    process.send_signal(signal.SIGCONT)
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    assert cache["pool"] == 4


@pytest.mark.parametrize("remedy", ["mend", "mark"])
def test_a_pending_restore_shows_after_the_grant_has_ended_until_it_is_made_or_waived(
    rig, cache, app, remedy
):
    def is_shown():
        return any("ON TREATMENT" in each["text"] for each in rig.json("status")["attention"])

    process = cache.start()
    rig.create(block="10s", lease="1s", arms=SECOND, metrics=("pool",), clusters=("a",), more=QUIET)
    until(lambda: cache["pool"] == 16)
    cache.refuse(True)
    assert rig.cli("halt", "e", check=False).returncode == 1
    until(lambda: not app.peek().stamps)
    until(is_shown)
    if remedy == "mend":
        cache.refuse(False)
    else:
        process.kill()
        process.wait()
        until(lambda: rig.cli("mark", "a", "cache", "--gone", check=False).returncode == 0)
    until(lambda: not is_shown())
    assert rig.json("halt", "e")["exposures"] == []


def test_a_node_that_has_exited_on_treatment_holds_up_no_halt(rig, cache):
    process = cache.start()
    assert rig.create(arms=SECOND, metrics=("pool",)) == "a"
    until(lambda: cache["pool"] == 16)
    process.terminate()
    process.wait()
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
