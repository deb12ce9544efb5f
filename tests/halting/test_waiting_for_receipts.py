"""How long `halt` waits, and which answer it then gives, on a clock that the test moves."""

import asyncio
from types import SimpleNamespace

import pytest

from switchback.api.checks import Exposure
from switchback.cli import after_halt
from switchback.errors import UnavailableError
from switchback.server.results.halted import exposures_of
from tests.halting.test_pause import serving
from verification.simulation.loop import simulated
from verification.simulation.pausing import _reports

NO_OWNER = Exposure("cluster", "a", "a", "No working owner answered for a.", pending=True)
NO_AGENT = Exposure("cache", "a", "pool", "No agent is connected.", pending=True)
RECEIPTS_DUE_S = 14


def frozen_node(now_s):
    return [Exposure("nodes", "a", "web", "It has sent no receipt.", pending=now_s < RECEIPTS_DUE_S)]


def no_owner(_):
    return [NO_OWNER]


def no_server(_):
    raise UnavailableError("No server answered.")


@pytest.fixture
def halt(monkeypatch):
    """Takes what the servers say at each time. Gives the kinds that are named, and when."""
    clock = SimpleNamespace(now_s=0.0)

    def sleep(for_s):
        clock.now_s += for_s

    def run(answer):
        client = SimpleNamespace(call=lambda *_, **__: answer(clock.now_s), turn=lambda: None)
        return [each.kind for each in after_halt.still_exposed(client, "e", "token")], clock.now_s

    monkeypatch.setattr(after_halt, "time", SimpleNamespace(monotonic=lambda: clock.now_s, sleep=sleep))
    return run


@pytest.mark.parametrize("outage", [no_owner, no_server])
@pytest.mark.parametrize("for_s", [0.4, 1.5, 7.5])
@pytest.mark.parametrize("from_s", [0, 4, 7.9, 8.5, 13.3, 13.9])
def test_a_silent_node_is_named_whenever_its_owner_changes(halt, outage, from_s, for_s):
    named, ended_s = halt(lambda now_s: (outage if from_s <= now_s < from_s + for_s else frozen_node)(now_s))
    assert named == ["nodes"]
    assert ended_s == pytest.approx(max(RECEIPTS_DUE_S, from_s + for_s), abs=0.21)


def test_a_second_change_of_owner_gets_patience_of_its_own(halt):
    named, _ = halt(lambda now_s: [NO_OWNER] if now_s < 7 or 13 < now_s < 20 else frozen_node(now_s))
    assert named == ["nodes"]


def test_an_agent_has_time_to_reach_the_new_owner(halt):
    assert halt(lambda now_s: [NO_OWNER] if now_s < 7 else [NO_AGENT] if now_s < 10 else [])[0] == []


@pytest.mark.parametrize(
    ("answer", "kinds", "after_s"),
    [
        (lambda _: [], [], 0),
        (no_owner, ["cluster"], 8),
        (no_server, ["cluster"], 8),
        (lambda _: [NO_AGENT], ["cache"], 8),
        (lambda now_s: [NO_AGENT, *frozen_node(now_s)], ["cache", "nodes"], 14),
        (lambda now_s: frozen_node(now_s) if now_s < 13 else [NO_OWNER], ["cluster"], 21),
        (lambda _: frozen_node(0), ["nodes"], 60),
        (lambda now_s: [NO_OWNER if now_s % 7 < 2 else NO_AGENT], ["cache"], 60),
    ],
)
def test_what_stays_away_is_named_in_time(halt, answer, kinds, after_s):
    assert halt(answer) == (kinds, pytest.approx(after_s, abs=0.41))


@simulated
async def test_the_answer_is_not_final_while_two_servers_report_one_shard():
    world, app, _ = await serving(1)
    app.process.pause()
    pause = await world.users.pause("alpha")
    await asyncio.sleep(20)
    server = world.install.machines["s1"].server
    catalog, reports = server.core.catalog, await _reports(server)
    for times in 1, 2:
        found = exposures_of(catalog, catalog.records["alpha"], reports * times, pause)
        assert [(each.kind, each.pending) for each in found] == [("nodes", times == 2)]
    app.process.resume()
