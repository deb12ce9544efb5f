import gc

import pytest

from switchback.analysis.checks import rare_harm


@pytest.fixture
def no_wait(monkeypatch):
    """The wait for rare harm would hide what the rest of the rule says at early looks."""
    monkeypatch.setattr(rare_harm, "WAIT_US", 0)


@pytest.fixture
def no_collections():
    """A full one in a test's process can outlast a block that it serves, which then looks silenced."""
    gc.disable()
    yield
    gc.enable()
