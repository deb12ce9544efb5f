"""Copied spools and wrong clocks, with a real server and only what a user has."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time

import pytest

import switchback
from switchback.clock import SECOND_US, SystemClock
from tests.node.processes import create_and_await_start, python
from tests.waiting import until, until_stamped
from verification.harness.wall_clock import WallClock

DAY_S = 24 * 3600
FILE = """
name = "{name}"
clusters = ["cache-01"]
start = "now"
block = "{block_s}s"
washout = "0s"
duration = "{duration_s}s"
seed = 1
primary = "x"
metrics.x.better = "lower"
arms.control.{name} = 0
arms.treatment.{name} = 1
"""


@pytest.fixture
def create(install):
    def create(name, block_s, blocks):
        return create_and_await_start(install, FILE, name=name, block_s=block_s, duration_s=block_s * blocks)

    return create


@pytest.fixture
def seals(cli):
    def seals(name, count=0):
        def read():
            found = json.loads(cli("blocks", name, "--json").stdout)
            return len(found) >= count and [found]

        return until(read)[0]

    return seals


def test_a_copy_does_not_speak_for_a_live_stream(one_server, create, seals, spools, tmp_path):
    program = """
        node = switchback.connect("cache-01")
        assert node.wait_ready(90)
        for _ in range(974):
            node.begin().record(x=1)
        os.kill(os.getpid(), signal.SIGSTOP)
        node.begin().record(x=1)
        assert node.flush(60) and node.close(60)
    """
    create("e", 10, 2)
    with subprocess.Popen(python(program)) as original:
        os.waitpid(original.pid, os.WUNTRACED)
        try:
            shutil.copytree(spools, tmp_path / "image")
            (copy,) = (tmp_path / "image").glob("*/*/*")
            with switchback.connect("cache-01", spool_dir=tmp_path / "image"):
                until(lambda: not copy.exists())
        finally:
            original.send_signal(signal.SIGCONT)
    assert original.returncode == 0
    sealed = seals("e", 2)
    assert sum(sum(seal["counts"].values()) for seal in sealed) == 975
    assert not any(seal["missing"] for seal in sealed)


class HeldClock(SystemClock):
    behind_us = 0

    def monotonic_us(self):
        return super().monotonic_us() - self.behind_us


def test_requests_after_a_freeze_are_not_included_in_the_block_before(one_server, create, seals):
    def freeze():
        """Nothing runs on a frozen machine. Stopping the node's own thread does the same."""
        frozen.set()
        recorded.wait(90)
        time.sleep(max(0, start_s + 10 - time.time()))

    clock, frozen, recorded = HeldClock(), threading.Event(), threading.Event()
    with switchback.connect("cache-01", clock=clock) as node:
        start_s = create("e", 8, 2)
        assert node.wait_ready(90)
        until_stamped([node])
        node._running.runtime.loop.call_soon_threadsafe(freeze)
        assert frozen.wait(90)
        frozen_s = time.time()
        time.sleep(start_s + 9 - time.time())
        clock.behind_us = round((time.time() - frozen_s - 1) * SECOND_US)
        for _ in range(270):
            node.begin().record(x=1)
        recorded.set()
        assert node.flush(60)
        counts = [seal["counts"] for seal in seals("e", 2)]
    assert counts[0]["included"] == 0
    assert sum(each["excluded"] for each in counts) == 270


@pytest.fixture
def set_clock(install, tmp_path, monkeypatch):
    """Starts one server, whose wall clock is this many seconds ahead."""
    clock = WallClock(tmp_path / "offset")
    for name, value in clock.environment.items():
        monkeypatch.setenv(name, value)
    install.up(1)
    return clock.set


def fleet_time_is_right():
    with switchback.connect("other") as node:
        return node.wait_ready(90) and abs(node.now().middle_us / SECOND_US - time.time()) < 2


@pytest.mark.parametrize("restart", [False, True])
def test_a_server_clock_a_month_ahead_seals_nothing(install, set_clock, create, seals, restart):
    create("e", 1200, 1008)
    if restart:
        install.kill("s1")
    set_clock(30 * DAY_S)
    install.up()
    time.sleep(5)
    set_clock(0)
    assert fleet_time_is_right()
    assert seals("e") == []


def test_an_operator_can_bring_back_fleet_time_that_went_ahead(set_clock, create, seals, cli):
    def ahead_s():
        return json.loads(cli("clock", "--json").stdout)["by_us"] / SECOND_US

    create("old", 1200, 4)
    with switchback.connect("cache-01") as node:
        assert node.wait_ready(90)
        set_clock(30 * DAY_S)
        assert "30d ahead" in cli("clock", "--accept").stdout
        seals("old", 4)
        node.begin().record(x=1)
        assert node.flush(60)
        set_clock(0)
        assert ahead_s() < -29 * DAY_S
        cli("clock", "--accept")
        until(lambda: abs(ahead_s()) < 1 and abs(node.now().middle_us / SECOND_US - time.time()) < 2)
        create("new", 4, 4)
        until(lambda: any(s.experiment == "new" and s.block >= 2 for s in node.begin().stamps))
        time.sleep(0.5)
        for _ in range(100):
            node.begin().record(x=1)
        sealed = seals("new", 4)
    assert sum(seal["counts"]["included"] for seal in sealed) == 100
    assert not any(seal["missing"] for seal in sealed)
