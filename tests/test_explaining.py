"""What the suite says of a failed wait, a failed case and a tight margin, and how it keeps ports."""

import os
import re
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from switchback.deploy import ports
from switchback.deploy.bundle import Server
from switchback.deploy.manifest import Manifest
from switchback.errors import UnavailableError
from tests.ports import keep_those_of_installs
from tests.waiting import until
from verification.harness import margins
from verification.harness.margins import Limit

ROOT = Path(__file__).parents[1]
CASES = """
import pytest
from verification.harness.margins import Limit

pytestmark = pytest.mark.wall_clock

def test_tight(): assert 9 < Limit(10)
def test_failed(): assert 8 < Limit(10) and False

@pytest.fixture
def broken(one_server): raise OSError("at set-up")
def test_set_up(broken): pass
"""


def complaint(attempt):
    with pytest.raises(AssertionError) as caught:
        until(attempt, 0)
    return str(caught.value).splitlines()


def test_a_wait_in_vain_shows_the_value_and_the_goal():
    counts, goal = [280, 300, 300], 900
    assert complaint(lambda: sum(each for each in counts) == goal) == [
        "Waited 0 s in vain for sum((each for each in counts)) == goal",
        "  sum((each for each in counts)) is 880",
        "  counts is [280, 300, 300]",
        "  goal is 900",
    ]


def test_it_tells_lambdas_on_one_line_apart():
    first, second = lambda n=1: n > 2, lambda n=3: not sorted([n], key=lambda x: x)
    assert complaint(first)[1:] == ["  n is 1"]
    assert complaint(second)[1].endswith("x: x) is [3]")


def test_it_shows_a_function_s_variables_and_a_server_s_refusal():
    def is_sealed():
        sealed = 3
        return sealed == 4

    def refuse():
        raise UnavailableError("no quorum")

    assert complaint(is_sealed) == ["Waited 0 s in vain for is_sealed()", "  sealed is 3", "  it is False"]
    assert "no quorum" in complaint(lambda: refuse() == 1)[1]


@pytest.mark.parametrize("kind", [int, float, np.float64])
def test_a_limit_compares_as_its_number_does(kind):
    assert [(kind(each) < Limit(4), kind(each) <= Limit(4)) for each in (1, 4, 5)] == [
        (True, True),
        (False, True),
        (False, False),
    ]
    assert not float("nan") <= Limit(4)
    assert [each.share for each in margins.take()] == [1]


@pytest.mark.wall_clock
def test_a_run_lists_the_margins_of_passing_cases_and_keeps_a_failed_case_s_install(tmp_path):
    (tmp_path / "test_it.py").write_text(CASES)
    options = "-c", ROOT / "pyproject.toml", "--basetemp", "temp", "-n", "1", "--margins", "margins.txt"
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-p",
        "tests.conftest",
        "--failures-at-once",
        *options,
        "test_it.py",
    ]
    env = os.environ | {"PYTHONPATH": str(ROOT)}
    printed = subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True).stdout
    assert re.search(
        r"1 of \d+ limits were over half used.*\n 90%  9 of 10 .*test_it.py:7  test_tight", printed
    )
    assert "test_failed" not in (tmp_path / "margins.txt").read_text()
    assert "--- switchback status" in printed
    assert Path(re.findall(r"The install is kept in (\S+)", printed)[0], "servers/s1/log").exists()


@pytest.mark.wall_clock
def test_a_port_that_a_command_drew_is_kept_while_its_server_is_down(tmp_path, keep_port, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        monkeypatch.setattr(ports, "_CANDIDATES", [port])
        (folder := tmp_path / "install").mkdir()
        Manifest.new(local=True).with_servers([Server(name="s1", host="127.0.0.1", port=port)]).save(folder)
        keep_those_of_installs(tmp_path, keep_port)
    keep_those_of_installs(tmp_path, keep_port)
    with socket.socket() as other, pytest.raises(OSError, match="in use"):
        other.bind(("127.0.0.1", port))
    ports.check_address("127.0.0.1", port)
