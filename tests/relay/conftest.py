import sys
import tempfile
from pathlib import Path

import pytest

from tests.node.conftest import platform, spools, usual_signals  # noqa: F401
from tests.relay.machine import Machine
from verification.harness.go import build_go
from verification.harness.java import SMALL_JVM, build_java, java_command


@pytest.fixture(scope="session")
def go_driver(tmp_path_factory):
    return [build_go("clients/go/internal/driver", tmp_path_factory.mktemp("go"))]


@pytest.fixture(scope="session")
def java_classes(tmp_path_factory):
    return build_java("clients/java/src/test/java", tmp_path_factory.mktemp("java"))


@pytest.fixture
def java_driver(java_classes):
    return java_command(java_classes, *SMALL_JVM, "switchback.Driver")


@pytest.fixture
def virtual_threads_driver(java_classes):
    return java_command(java_classes, *SMALL_JVM, "switchback.Driver", virtual=True)


@pytest.fixture(scope="session")
def python_driver():
    return [sys.executable, Path(__file__).with_name("python_driver.py")]


@pytest.fixture
def language():
    return "go"


@pytest.fixture
def machine(request, language, platform):  # noqa: F811
    """Its relay is running, and its experiment is always on treatment."""
    platform.pattern, platform.interval_us = b"\1", 200_000
    with tempfile.TemporaryDirectory() as folder:  # A socket's path must be short.
        machine = Machine(Path(folder), request.getfixturevalue(f"{language}_driver"))
        try:
            machine.start_relay()
            yield machine
        finally:
            for process in machine.processes:
                with process:
                    process.kill()
        print(log := machine.log_path.read_text())
        assert "Exception in callback" not in log and "never retrieved" not in log
