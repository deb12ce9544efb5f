"""A fixture for each driver's command. clients/README.md lists what a driver does."""

import sys

import pytest

from verification.harness.go import ROOT, build_go
from verification.harness.java import SMALL_JVM, build_java, java_command

DRIVERS = ROOT / "tests/contracts/clients/drivers"


@pytest.fixture(scope="session")
def go_driver(tmp_path_factory):
    return [build_go("clients/go/internal/driver", tmp_path_factory.mktemp("go"))]


@pytest.fixture(scope="session")
def java_classes(tmp_path_factory):
    return build_java("clients/java/src/test/java", tmp_path_factory.mktemp("java"), servlets=True)


@pytest.fixture
def java_driver(java_classes):
    return java_command(java_classes, *SMALL_JVM, "switchback.Driver")


@pytest.fixture
def virtual_threads_driver(java_classes):
    return java_command(java_classes, *SMALL_JVM, "switchback.Driver", virtual=True)


@pytest.fixture
def python_driver():
    return [sys.executable, DRIVERS / "python_driver.py"]


@pytest.fixture
def port_driver():
    return [sys.executable, DRIVERS / "port_driver.py"]
