"""A client of the agent's port that has named itself is waited for, and its silence is a death."""

import asyncio
import json
import os
import subprocess
import time
from types import SimpleNamespace

import msgspec
import pytest

from switchback.agent.apps import clients, port
from switchback.agent.apps.clients import SILENCE_US, Clients
from switchback.agent.apps.handover import keep_clients
from switchback.agent.apps.measurements import Measurement, RecordCall, Sorted, sort_out
from switchback.agent.shipper import Shipper, _to_spool
from switchback.agent.stream import open_stream
from switchback.clock import SECOND_US as S
from switchback.errors import InputError
from switchback.node.spool.folder import MemoryFolder
from switchback.node.spool.records import Progress
from switchback.wire.batch import Death
from tests.agent.rig import ROOT, Agent, call, program
from tests.node.test_deaths import batches
from tests.node.world import World
from tests.waiting import until
from verification.simulation.clocks import SimulatedClock, true_us
from verification.simulation.loop import simulated


def look_until(known, from_us, to_us):
    return [death for now_us in range(from_us, to_us + 1, S) for death in known.take_dead(now_us)]


def test_only_silence_without_closing_is_a_death_and_it_is_dated_by_the_last_sign_of_life():
    known = Clients()
    for name in "killed", "closed":
        known.hear(name, 100 * S)
    known.forget("closed")
    for name in "killed", "closed", "stranger":
        known.note_alive(name, 102 * S)
    assert known.longest_lag_us(105 * S) == 5 * S
    assert look_until(known, 102 * S, 200 * S) == [Death("killed", 102 * S, 102 * S + SILENCE_US)]
    assert known.longest_lag_us(200 * S) == 0


def test_an_agent_s_own_stall_kills_no_client():
    known = Clients()
    known.hear("web", 100 * S)
    assert look_until(known, 400 * S, 405 * S) == []


def test_blocks_wait_for_a_client_until_its_backlog_is_sent(monkeypatch):
    def lag_after(second, *finished_s):
        clock.monotonic_us = clock.wall_us = lambda: second * S
        rows = [{"time_ms": each * 1000, "metrics": {}} for each in finished_s]
        body = json.dumps({"id": "a", "client": "web", "measurements": rows}).encode()
        monkeypatch.setattr(port, "read_body", lambda *_: asyncio.sleep(0, body))
        asyncio.run(port.Port(None, SimpleNamespace(clients=known), None, clock)._record(None))
        return known.longest_lag_us(second * S) // S

    known, clock = Clients(), SimpleNamespace()
    monkeypatch.setattr(port.Port, "_spool", lambda *_: asyncio.sleep(0))
    calls = [(100,), (110, 101), (111, 104), (112, 105, 111), (200, 150), (201,)]
    assert [lag_after(*each) for each in calls] == [0, 10, 11, 0, 30, 0]


class Keeper:
    """The clients of an agent that starts in this folder, and is never told to stop."""

    def __init__(self, folder, second, booted_s=0):
        self.second, self.clients = second, Clients()
        clock = SimpleNamespace(
            monotonic_us=lambda: self.second * S, wall_us=lambda: (9000 + booted_s + self.second) * S
        )
        keep_clients(folder, self.clients, clock)

    def hear(self, second, *names, **how):
        self.second = second
        for name in names:
            self.clients.hear(name, second * S, **how)

    def dead(self, until_s):
        return [
            (each.node, each.alive_us // S) for each in look_until(self.clients, self.second * S, until_s * S)
        ]


@pytest.mark.parametrize("away_s", [2, 3600])
def test_a_restarted_agent_tells_of_the_clients_that_do_not_come_back(tmp_path, away_s):
    Keeper(tmp_path, 90).hear(99, "crashed", "closes")
    second = Keeper(tmp_path, 100 + away_s)
    second.clients.forget("closes")
    assert second.dead(130 + away_s) == [("crashed", 99)]
    assert not Keeper(tmp_path, 131 + away_s).clients.names and not list(tmp_path.glob("*/*"))


@pytest.mark.parametrize("name", ["web", "../a/b\r\n", "\u00e9" * 128], ids=["plain", "a path", "long"])
def test_a_client_that_is_killed_with_its_agent_is_a_death_at_its_last_sign_of_life(tmp_path, name):
    first = Keeper(tmp_path, 90)
    first.hear(95, name, "closed")
    first.hear(96, "guest", as_guest=True)
    first.clients.forget("closed")
    first.second = 99
    first.clients.note_alive(name, 99 * S)
    assert not Keeper(tmp_path, 101).dead(110), "it is killed too, before the silence is long enough"
    assert Keeper(tmp_path, 111).dead(140) == [(name, 99)]


def test_a_reboot_does_not_move_a_death(tmp_path):
    Keeper(tmp_path, 90).hear(99, "web")
    assert Keeper(tmp_path, 9, booted_s=110).dead(30) == [("web", 99 - 110)]


def test_a_slow_restart_does_not_make_the_latest_time_of_a_death_later(tmp_path):
    Keeper(tmp_path, 90).hear(99, "web")
    deaths = look_until(Keeper(tmp_path, 120).clients, 120 * S, 150 * S)
    assert deaths == [Death("web", 99 * S, 99 * S + SILENCE_US)]


def test_each_client_that_is_taken_over_has_the_whole_silence_to_call_again(tmp_path):
    first = Keeper(tmp_path, 80)
    for second in range(80, 100):
        first.hear(second, str(second))
    assert not Keeper(tmp_path, 200).dead(200 + SILENCE_US // S - 1)


def test_a_client_that_a_full_disk_could_not_keep_is_kept_at_its_next_call(tmp_path):
    (first := Keeper(tmp_path, 90)).hear(91, "idle", "calls")
    for path in tmp_path.glob("*/*"):
        path.write_bytes(b"")
    first.hear(92, "calls")
    assert Keeper(tmp_path, 93).clients.names == ["calls"]


@pytest.mark.parametrize("silent_s", [4, 20, 40, 86_400])
@simulated
async def test_a_client_that_was_taken_over_is_a_death_at_its_own_time(tmp_path, silent_s):
    """`tests/ledger/test_deaths.py` shows in which blocks that counts."""
    with World() as world:
        await asyncio.sleep(100)
        config = world.link_config(SimulatedClock())
        stream = open_stream(config, MemoryFolder(), "0" * 32, "agent", "app", takes_calls=True)
        sending, shipper = asyncio.create_task(stream.link.run()), Shipper(stream, tmp_path, None, None)
        now_us, alive_us = stream.clock.monotonic_us(), true_us() - silent_s * S
        shipper.clients.inherit("web", now_us - silent_s * S, now_us)
        shipping = asyncio.create_task(shipper.run())
        await asyncio.sleep(21)
        shipper.stop()
        await shipping
        await stream.close(sending, 5)
    (death,) = (death for each in batches(world.platform) for death in each.deaths or ())
    assert (death.node, death.is_inherited) == ("web", silent_s > 5)
    assert abs(death.alive_us - alive_us) < S / 10


def test_a_spool_can_hold_a_death_from_before_the_boot():
    progress = Progress(deaths=(Death("web", -20 * S, -5 * S, True),))
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(progress), type=Progress) == progress


@pytest.mark.parametrize("has_closed", [False, True])
@simulated
async def test_an_agent_that_stops_for_good_does_not_vouch_for_a_client_that_may_have_died(
    tmp_path, has_closed
):
    with World() as world:
        stream = open_stream(world.link_config(SimulatedClock()), MemoryFolder(), "0" * 32, "agent", "app")
        sending, shipper = asyncio.create_task(stream.link.run()), Shipper(stream, tmp_path, None, None)
        shipping = asyncio.create_task(shipper.run())
        await asyncio.sleep(1)
        shipper.clients.hear("web", stream.clock.monotonic_us())
        await asyncio.sleep(1)
        crashed_us = stream.now().middle_us
        if has_closed:
            shipper.clients.forget("web")
        await asyncio.sleep(9)
        shipper.stop()
        await shipping
        await stream.close(sending, 5)
    spans = filter(None, (each.cache and each.cache.unwatched_us for each in batches(world.platform)))
    assert [from_us < crashed_us < to_us for from_us, to_us in spans] == [True] * (not has_closed)


@pytest.mark.parametrize(("client", "span"), [(None, (98 * S, 99 * S + 1)), ("web", None)])
def test_only_a_call_with_no_client_s_name_is_unwatched(client, span):
    rows = [Measurement(second * 1000, {name: 1}) for second, name in ((99, "x"), (98, "y"))]
    list(
        sort_out(
            RecordCall("id", rows, client), None, 100 * S, 100 * S, found := Sorted(is_watched=bool(client))
        )
    )
    assert _to_spool(SimpleNamespace(id="id", digest=b"", found=found), 0).unwatched_us == span


def test_a_name_for_each_call_is_refused(monkeypatch):
    monkeypatch.setattr(clients, "MAX_CLIENTS", 1)
    known = Clients()
    known.hear("first", S)
    with pytest.raises(InputError, match="one name to each process"):
        known.hear("second", S)
    known.hear("first", S)


def test_a_killed_service_is_a_death_in_its_own_block_and_one_that_stops_in_order_is_none(rig):
    agent = Agent(rig, "--cluster", "a", "--listen", 0)
    rig.create("prefetch", block="2s", arms="control.depth = 1\ntreatment.depth = 4", metrics=("depth",))
    environment = os.environ | {"AGENT_URL": agent.url, "PORT": "0"}
    command = program("node"), ROOT / "examples/node/server.js"
    stopped, killed = (rig.start(*command, env=environment, stdout=subprocess.PIPE, text=True) for _ in "12")
    for service in stopped, killed:
        url = service.stdout.readline().strip()
        until(lambda: call(url)[1].get("reason") == "SPLIT")  # noqa: B023
    stopped.terminate()
    assert stopped.wait(60) == 0
    before_us = time.time() * 1e6
    call(url)
    killed.kill()
    killed.wait()
    after_us = time.time() * 1e6
    blocks = rig.sealed_past("prefetch", "a", time.time() + 2)
    (block,) = (each for each in blocks if each["deaths"] and each["deaths"]["count"])
    assert block["deaths"]["count"] == 1 and block["start_us"] < after_us and before_us < block["end_us"]
