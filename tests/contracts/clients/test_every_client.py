"""No client can be added without a driver for this suite."""

from switchback.agent import middleware
from tests.contracts.clients.kinds import KINDS
from verification.harness.go import ROOT


def test_each_client_has_a_driver():
    found = {f"clients/{each.name}" for each in (ROOT / "clients").iterdir() if each.is_dir()}
    sources = {kind.source for kind in KINDS.values()}
    assert found - {"clients/fixtures"} <= sources and all((ROOT / each).is_dir() for each in sources)


def test_each_middleware_is_served():
    wrappers = {
        name.removesuffix("Middleware").lower() for name in middleware.__all__ if "Middleware" in name
    }
    assert wrappers == set(KINDS["python"].servers)
    assert all(kind.servers for kind in KINDS.values() if kind.source.startswith("clients/"))
