"""Real installs for any test. Each fixture's value is a ready `switchback.deploy.install.Install`."""

import gc
import itertools
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

from switchback.config import CONFIG_VARIABLE
from switchback.deploy import ports
from switchback.deploy.install import Install
from switchback.server.placement.workers import CORES_VARIABLE

pytest_plugins = ["tests.pauses", "tests.phases"]

# By default an example that takes 200 ms fails, and on a busy machine any example can.
settings.register_profile("untimed", settings(), deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")
# Dozens of servers share this machine, so none may take all its cores for its own.
os.environ.setdefault(CORES_VARIABLE, "2")
LONGEST = (
    "tests/simulation/test_long_storms.py",
    "tests/calibration/test_targets.py::test_a_case_meets_its_targets[power/4c-60/30-",
    "tests/calibration/test_targets.py::test_carry_over_in_the_fleets",
    "tests/calibration/test_targets.py::test_a_small_gain",
    "tests/analysis/test_power.py::test_a_plan_has_at_most",
    "tests/halting/test_culprit.py::test_only_the_culprit",
    "tests/halting/test_near_a_limit.py::test_errors_that_hover",
    "tests/halting/test_slow_harm.py::test_harm_that_heals_slowly_is_halted_among",
    "tests/simulation/test_crowd.py::test_it_finds_the_storm",
    "tests/simulation/test_planted_bugs.py::test_the_checker_finds[promise 2",
    "tests/simulation/test_races.py::test_the_checker_finds[a_lone_wall_clock",
    "tests/simulation/test_seeds.py::test_a_seed_is_one_history",
    "tests/agent/kubernetes/test_example.py",
    "tests/agent/series/test_central_example.py",
    "tests/agent/test_crashes.py::test_the_manual_s_first_recipe",
    "tests/agent/test_example.py",
    "tests/backup/test_s3.py::test_a_backup_needs_nothing",
    "tests/backup/test_s3.py::test_a_restore_s_retention",
    "tests/contracts/targets/test_manual.py",
    "tests/contracts/targets/test_targets.py::test_a_healthy_fleet",
    "tests/deploy/test_changes.py::test_running_servers_with_every_copy",
    "tests/deploy/test_changes.py::test_two_dead_servers",
    "tests/halting/test_a_hundred_experiments.py",
    "tests/relay/test_example.py",
    "tests/reports/test_expired.py::test_raw_measurements_expire",
    "tests/scenarios/test_promise_check.py",
    "tests/scenarios/test_scenarios.py",
    "tests/server/test_split_live.py::test_every_command",
)
"""Those that take about a minute or more. `make pytest` prints the slowest."""


def pytest_configure(config: pytest.Config) -> None:
    """Linux may share the CPU by session. Each server has its own, so all workers must not share one."""
    if hasattr(config, "workerinput"):
        os.setsid()


def pytest_collection_finish() -> None:
    """Or else each full collection walks every test, and stalls the nodes in this process meanwhile."""
    gc.collect()
    gc.freeze()


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Start the longest tests of this phase first. Each worker begins with one slice of this list."""
    longest = [item for item in items if item.nodeid.startswith(LONGEST)]
    others = (item for item in items if not item.nodeid.startswith(LONGEST))
    workers, ordered = getattr(config, "workerinput", {}).get("workercount", 1), []
    for worker in range(workers):
        size, first = (len(items) - len(ordered)) // (workers - worker), longest[worker::workers]
        ordered += [*first, *itertools.islice(others, max(0, size - len(first)))]
    items[:] = [*ordered, *others]


@pytest.fixture(scope="module", autouse=True)
def _collect_garbage() -> Iterator[None]:
    """Or else what one module's objects say as they go would fail a later test that forbids warnings."""
    yield
    gc.collect()


@pytest.fixture(autouse=True)
def _keep_ports() -> Iterator[None]:
    """Until the test ends. Otherwise another could take those of a server that is down for over a minute."""
    reserve = ports._reserve

    def reserve_and_keep(first_port: int) -> None:
        reserve(first_port)
        keeper = kept.enter_context(socket.socket())
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        keeper.bind(("127.0.0.1", first_port))

    with ExitStack() as kept, pytest.MonkeyPatch.context() as patch:
        patch.setattr(ports, "_reserve", reserve_and_keep)
        yield


@pytest.fixture
def install(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Install]:
    """Not started yet. Whatever the test starts in it is killed afterwards."""
    install = Install(tmp_path / "install")
    monkeypatch.setenv(CONFIG_VARIABLE, str(install.config_path))
    yield install
    bundles = sorted(install.folder.glob("servers/*"))
    install.kill(*(bundle.name for bundle in bundles))
    for log in install.folder.glob("servers/*/log"):  # pytest shows this if the test failed.
        print(f"--- {log}\n{log.read_text(errors='replace')[-6000:]}")


@pytest.fixture
def one_server(install: Install) -> Install:
    install.up(1)
    return install


@pytest.fixture
def three_servers(install: Install) -> Install:
    install.up(3)
    return install


@pytest.fixture
def cli() -> Callable[..., subprocess.CompletedProcess[str]]:
    """Run the `switchback` command. Unless `check=False`, the test fails if the command does."""

    def run(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [str(Path(sys.executable).with_name("switchback")), *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        assert not check or result.returncode == 0, result.stderr
        return result

    return run
