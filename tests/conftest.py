"""Real installs for any test. Each fixture's value is a ready `switchback.deploy.install.Install`."""

import gc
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

pytest_plugins = ["tests.failures", "tests.order", "tests.pauses", "tests.phases", "tests.room"]

# By default an example that takes 200 ms fails, and on a busy machine any example can.
settings.register_profile("untimed", settings(), deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")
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
