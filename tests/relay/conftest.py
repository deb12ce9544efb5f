import tempfile
from pathlib import Path

import pytest

from tests.node.conftest import platform, spools, usual_signals  # noqa: F401
from tests.relay.drivers import (  # noqa: F401
    go_driver,
    java_classes,
    java_driver,
    python_driver,
    virtual_threads_driver,
)
from tests.relay.machine import Machine


@pytest.fixture
def language():
    return "go"


@pytest.fixture
def machine(request, language, platform):  # noqa: F811
    """Its relay is running, and its experiment is always on treatment."""
    platform.pattern, platform.interval_us = b"\1", 200_000
    command = request.getfixturevalue(f"{language}_driver")
    # A socket's path must be short.
    with tempfile.TemporaryDirectory() as folder, Machine(Path(folder), command) as machine:
        machine.start_relay()
        yield machine
