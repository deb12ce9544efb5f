import os

import pytest

from tests.agent.conftest import bare_rig, rig
from tests.agent.kubernetes.conftest import cluster, shop
from tests.agent.rig import BIN
from tests.contracts.targets.drivers import DRIVERS, OBJECTS

__all__ = ["bare_rig", "cluster", "rig", "shop"]


@pytest.fixture(params=DRIVERS, ids=lambda driver: driver.__name__)
def fleet(request, monkeypatch):
    monkeypatch.setenv("PATH", str(BIN), prepend=os.pathsep)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    more = [request.getfixturevalue("shop")] if request.param in OBJECTS else []
    return request.param(request.getfixturevalue("rig"), *more)
