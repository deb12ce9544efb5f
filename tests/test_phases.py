"""The suite's own tools: its phases, their order and pace, its pauses, and how it tells of failures."""

import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from tests import order, phases, room
from tests.pauses import pause
from tests.waiting import strike, until

ROOT = Path(__file__).parents[1]
CASES = """
import contextlib, socket, subprocess, pytest

@pytest.fixture
def install(): subprocess.run("true")
@pytest.fixture
def built_on_it(install): pass
@pytest.fixture
def unnamed(): subprocess.run("true")

def test_plain(): pass
def test_by_fixture(built_on_it): pass
@pytest.mark.wall_clock
def test_by_mark(): subprocess.run("true")
def test_process(): subprocess.run("true")
def test_fixture(unnamed): pass
def test_server():
    with contextlib.suppress(BaseException), socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
"""
FAILING = """
import os, time, pytest

@pytest.fixture
def server():
    yield
    print("the server's log")

def test_fails(server): assert len("ab") == 3
def test_goes_on():
    while not os.path.exists("seen"): time.sleep(0.02)
"""


@pytest.mark.wall_clock
def test_no_case_that_starts_a_process_or_a_server_goes_unmarked(tmp_path):
    def outcomes(phase):
        command = [sys.executable, "-m", "pytest", "-p", "tests.phases", "-rA", "-m", phase]
        env = {"PYTHONPATH": str(ROOT), "PATH": os.environ["PATH"], "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
        lines = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True).stdout
        words = [
            line.replace("::", " ").split() for line in lines.splitlines() if " tests/test_it.py::" in line
        ]
        return {name: outcome == "PASSED" for outcome, _, name, *_ in words}  # Errors come last.

    (tmp_path / "tests").mkdir()
    (tmp_path / "tests/test_it.py").write_text(CASES)
    assert outcomes("wall_clock") == {"test_by_fixture": True, "test_by_mark": True}
    refused = dict.fromkeys(["test_process", "test_fixture", "test_server"], False)
    assert outcomes("not wall_clock") == {"test_plain": True} | refused


def test_every_case_that_is_named_as_long_exists():
    for file, _, case in (name.partition("::") for name in order.LONGEST):
        assert f"def {case.partition('[')[0]}" in (ROOT / file).read_text(), (file, case)


def test_each_worker_begins_with_its_share_of_the_longest():
    assert "".join(order.dealt("ABCD", "uvwxyz", workers=3)) == "ADu" + "Bvw" + "Cxyz"


@pytest.mark.parametrize("busy_for_s, least_s, most_s", [(0, 0, 0), (20, 20, 28), (9999, 60, 68)])
def test_a_further_worker_waits_for_room_but_not_for_ever(busy_for_s, least_s, most_s):
    clock = SimpleNamespace(now_s=0)

    def busy_percent(for_s):
        clock.now_s += for_s or 0
        return 90 if clock.now_s < busy_for_s else 50

    room.Room(busy_percent, lambda: clock.now_s).wait()
    assert least_s <= clock.now_s <= most_s


@pytest.mark.wall_clock
def test_a_failure_is_printed_with_its_logs_while_the_run_goes_on(tmp_path):
    (tmp_path / "test_it.py").write_text(FAILING)
    command = [sys.executable, "-m", "pytest", "-p", "tests.failures", "--failures-at-once", "-n", "1"]
    env = {"PYTHONPATH": str(ROOT), "PATH": os.environ["PATH"]}
    with (log := tmp_path / "log").open("w") as file:
        run = subprocess.Popen(command, cwd=tmp_path, env=env, stdout=file)
    try:
        until(lambda: "the server's log" in log.read_text())
        assert "test_it.py::test_fails" in log.read_text() and "assert 2 == 3" in log.read_text()
        assert run.poll() is None
    finally:
        (tmp_path / "seen").touch()
        run.wait()


def test_every_path_that_is_named_exists():
    assert [
        name for name in (*phases.FIXTURES, *phases.FILES, *phases.COMPUTING) if not (ROOT / name).exists()
    ] == []


@pytest.mark.wall_clock
@pytest.mark.parametrize(
    "first, second, passes", [(0, 0, True), (5, 0, True), (1, 0, False), (0, 1, False), (5, 5, False)]
)
def test_both_phases_always_run_and_either_fails_the_target(tmp_path, first, second, passes):
    (fake := tmp_path / "pytest").write_text(
        f'#!/bin/sh\necho ran\ncase "$*" in *"not wall_clock"*) exit {first};; *) exit {second};; esac\n'
    )
    fake.chmod(0o755)
    command = ["make", "--silent", "--assume-old=install", "pytest", f"BIN={tmp_path}"]
    result = subprocess.run(command, cwd=ROOT, env={"PATH": os.environ["PATH"]}, capture_output=True)
    assert result.stdout.count(b"ran\n") == 2 and (result.returncode == 0) == passes


@pytest.mark.wall_clock
@pytest.mark.parametrize("case_stops_it", ["never", "before", "meanwhile"])
def test_a_pause_wakes_no_process_that_the_case_has_stopped(case_stops_it):
    def wait(_):
        os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WNOWAIT)
        if case_stops_it == "meanwhile":
            child.send_signal(signal.SIGSTOP)

    with subprocess.Popen(["sleep", "600"]) as child:
        if case_stops_it == "before":
            strike(child, signal.SIGSTOP)
        pause(process := psutil.Process(child.pid), 1, SimpleNamespace(wait=wait))
        is_stopped = process.status() == psutil.STATUS_STOPPED
        child.kill()
    assert is_stopped == (case_stops_it != "never")
