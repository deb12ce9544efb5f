"""What only Go's client has: deferred calls, and signals that it sees on their way to the runtime."""

import signal
from subprocess import PIPE

import pytest

from tests.relay.machine import told
from tests.waiting import until
from verification.harness.go import build_go


@pytest.fixture(scope="session")
def endings(tmp_path_factory):
    return build_go("clients/go/internal/endings", tmp_path_factory.mktemp("go"))


@pytest.mark.parametrize(
    ("ending", "status", "deaths"),
    [
        ("signal", 0, 0),
        ("finish", 0, 0),
        ("fail", 1, 1),
        ("panic", 2, 1),
        ("signal panic", 2, 1),
        ("unhandled", -signal.SIGTERM, 1),
    ],
)
def test_an_end_is_a_death_unless_it_was_asked_for_or_announced(
    machine, platform, endings, ending, status, deaths
):
    assert machine.start(endings, ending).wait() == status
    until(lambda: len(told(platform, "clients")) == 2)
    assert (platform.values(), len(told(platform, "deaths"))) == ([1], deaths)


def test_a_process_that_outlives_its_close_leaves_in_order(machine, platform, endings):
    app = machine.start(endings, "outlive", stdin=PIPE)
    until(lambda: len(told(platform, "clients")) == 2)
    assert app.poll() is None and not told(platform, "deaths")
