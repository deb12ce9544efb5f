"""Real installs for any test. Each fixture's value is a ready `switchback.deploy.install.Install`."""

import gc
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

from switchback.cli.client import Client
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.server.placement.workers import CORES_VARIABLE

pytest_plugins = [
    f"tests.{each}" for each in ("failures", "phases", "margins", "order", "pauses", "ports", "room")
]

# By default an example that takes 200 ms fails, and on a busy machine any example can.
settings.register_profile("random", settings(), deadline=None, suppress_health_check=[HealthCheck.too_slow])
# Every run draws the same examples. `--hypothesis-profile random` looks for new ones.
settings.register_profile("repeatable", settings.get_profile("random"), derandomize=True, database=None)
settings.load_profile("repeatable")
# Dozens of servers share this machine, so none may take all its cores for its own.
os.environ.setdefault(CORES_VARIABLE, "2")


def pytest_configure(config: pytest.Config) -> None:
    """Linux may share the CPU by session. Each server has its own, so all workers must not share one."""
    if hasattr(config, "workerinput"):
        os.setsid()


def pytest_collection_finish() -> None:
    """Or else each full collection walks every test, and stalls the nodes in this process meanwhile."""
    gc.collect()
    gc.freeze()


@pytest.fixture(scope="module", autouse=True)
def _collect_garbage() -> Iterator[None]:
    """Or else what one module's objects say as they go would fail a later test that forbids warnings."""
    yield
    gc.collect()


@pytest.fixture
def install(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    has_failed: Callable[[], bool],
    _keep_ports_of_installs: None,
) -> Iterator[Install]:
    """Not started yet. Whatever the test starts in it is killed afterwards. A failed case's is kept."""
    install = Install(tmp_path / "install")
    monkeypatch.setenv(CONFIG_VARIABLE, str(install.config_path))
    yield install
    if has_failed() and install.config_path.exists():
        _tell_about(install)
    bundles = sorted(install.folder.glob("servers/*"))
    install.kill(*(bundle.name for bundle in bundles))
    for log in install.folder.glob("servers/*/log"):  # pytest shows this if the test failed.
        print(f"--- {log}\n{log.read_text(errors='replace')[-6000:]}")
    if (
        has_failed() and install.folder.exists()
    ):  # pytest deletes `tmp_path` if it was the set-up that failed.
        print(f"--- The install is kept in {install.folder.rename(f'{tmp_path}-install')}")


def _tell_about(install: Install) -> None:
    """What an operator would look at first. CI keeps the output, and no folder."""

    def show(*arguments: str) -> None:
        command = [Path(sys.executable).with_name("switchback"), *arguments]
        done = subprocess.run(command, capture_output=True, text=True, timeout=30, env=environment)
        print(f"--- switchback {' '.join(arguments)}\n{(done.stdout + done.stderr)[:6000]}")

    environment = os.environ | {CONFIG_VARIABLE: str(install.config_path)}
    with suppress(Exception):  # The case may have broken anything, and its servers must still be killed.
        names = [each["name"] for each in Client(install.config, 5, 0).get("/v1/experiments")["experiments"]]
        show("status")
        for name in names[:3]:
            show("blocks", name)


@pytest.fixture
def one_server(install: Install) -> Install:
    install.up(1)
    return install


@pytest.fixture
def three_servers(install: Install) -> Install:
    install.up(3)
    return install


@pytest.fixture
def cli(_keep_ports_of_installs: None) -> Callable[..., subprocess.CompletedProcess[str]]:
    """Run the `switchback` command. Unless `check=False`, the test fails if the command does.

    It has a session of its own, so that polling with it takes no CPU from the test's traffic.
    """

    def run(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [str(Path(sys.executable).with_name("switchback")), *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, start_new_session=True)
        assert not check or result.returncode == 0, result.stderr
        return result

    return run
