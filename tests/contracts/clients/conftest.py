import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.contracts.clients.fleet import Fleet
from tests.contracts.clients.kinds import KINDS
from tests.node.conftest import platform, spools, usual_signals  # noqa: F401
from tests.relay.drivers import go_driver, java_classes, java_driver, port_driver, python_driver  # noqa: F401


@pytest.fixture(params=KINDS)
def kind(request):
    return request.param


@pytest.fixture
def fleet(request, kind, platform):  # noqa: F811
    """Its relay or agent is running. The experiments `eviction` and `other` are always on treatment."""

    def grant(stream, usual=platform.grant):
        (first,) = (granted := usual(stream)).experiments
        return replace(granted, experiments=(first, replace(first, name="other")), signing_key=bytes(32))

    platform.grant = grant
    platform.pattern, platform.interval_us = b"\1", 200_000
    with tempfile.TemporaryDirectory() as folder:  # A socket's path must be short.
        command = request.getfixturevalue(f"{KINDS[kind].driver}_driver")
        with Fleet(Path(folder), command, KINDS[kind].through, platform) as fleet:
            fleet.open()
            yield fleet
