"""Control comes back on one machine with no server, and no node is left labelling it treatment."""

import os
import subprocess
import threading
import time

import pytest

import switchback
from switchback.node import halt_file
from switchback.node.halt_file import HaltFile
from switchback.wire.stamp import Status
from tests.node.processes import python
from tests.node.servers import CONTROL, TREATMENT
from tests.waiting import until


@pytest.fixture(autouse=True)
def always_treatment(platform, tmp_path, monkeypatch):
    platform.pattern = b"\1"
    monkeypatch.setattr(halt_file, "MACHINE_PATH", tmp_path / "halt")


def status(node) -> Status:
    return node.begin().stamps[0].status


@pytest.mark.parametrize("where", ["machine", "spool"])
def test_a_halt_file_runs_control_with_no_server_until_it_is_removed(platform, where):
    path = halt_file.MACHINE_PATH if where == "machine" else HaltFile(None).path
    arms = []
    with switchback.connect("cache-01", on_flip=lambda _, arm, __: arms.append(arm)) as node:
        assert node.wait_ready(90)
        for session in platform.sessions:
            session._ended = True
        path.touch()
        until(lambda: arms == ["treatment", "control"])
        assert (node.begin().arm("eviction"), status(node)) == ("control", Status.HALTED)
        with switchback.connect("cache-01") as newborn:
            assert newborn.wait_ready(90) and status(newborn) is Status.HALTED
        path.unlink()
        until(lambda: status(node) is Status.CONFIRMED)
        assert arms == ["treatment", "control", "treatment"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_another_user_s_file_in_the_spool_folder_halts_nothing(tmp_path):
    switch = HaltFile(tmp_path)
    switch.path.touch()
    assert switch.present()
    os.chown(switch.path, 12345, 12345)
    assert not switch.present()


def test_a_request_that_has_ended_obeys_a_halt(platform):
    with switchback.connect("cache-01") as node:
        assert node.wait_ready(90)
        running, ended = node.begin(), node.begin()
        ended.record(n=1)
        assert (ended.ended, ended.arm("eviction"), ended.settings("eviction")) == (
            True,
            "treatment",
            TREATMENT,
        )
        platform.halted = True
        platform.announce()
        until(lambda: status(node) is Status.HALTED)
        assert (ended.arm("eviction"), ended.settings("eviction")) == ("control", CONTROL)
        assert (running.ended, running.arm("eviction")) == (False, "treatment")
        assert ended.stamps == running.stamps


WORKER = """
from pathlib import Path
def on_flip(experiment, arm, settings):
    Path({0!r} + "-next").write_text(arm)
    os.replace({0!r} + "-next", {0!r})
    time.sleep(0.2)
node = switchback.connect("cache-01", on_flip=on_flip)
assert node.wait_ready(90)
print(flush=True)
sys.stdin.read()
"""


def test_a_worker_that_restores_a_shared_setting_leaves_no_wrong_label(platform, tmp_path):
    setting, seen, done = tmp_path / "setting", [], threading.Event()

    def on_flip(experiment, arm, settings):
        (tmp_path / "ours").write_text(arm)
        (tmp_path / "ours").replace(setting)

    def serve():
        while not done.wait(0.001):
            before = setting.read_text()
            seen.append((before, node.begin().arm("eviction"), setting.read_text()))

    with switchback.connect("cache-01", on_flip=on_flip) as node:
        assert node.wait_ready(90)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(python(WORKER.format(str(setting))), **pipes) as worker:
            worker.stdout.readline()
            (serving := threading.Thread(target=serve)).start()
        try:
            time.sleep(0.1)
            until(lambda: seen[-1] == ("treatment",) * 3, 10)
        finally:
            done.set()
            serving.join()
    assert ("control",) * 3 in seen
    assert ("control", "treatment", "control") not in seen
    assert setting.read_text() == "control"
