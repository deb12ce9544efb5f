"""Only an operator sets fleet time back, and nothing that is over comes back with it."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.ledger import sources
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Join, Rewind, Step, Upgrade
from switchback.ledger.seal import LATEST_FORMAT
from switchback.log import chain
from switchback.schedule.grants import Schedule
from switchback.server.catalog.credentials import Credential
from switchback.server.http import time as time_routes
from tests.reports.logs import T0, new_record
from tests.server.clients import CLUSTER, started
from tests.server.test_fleet_time import (
    errors_us,
    long_experiment,
    set_back_as_0_5_0,
    step_clocks,
    worst_error_us,
)
from tests.storage.test_kept_rows import keeping, looked_at
from tests.storage.test_retention import keep_house
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

HOUR_US = 3600 * SECOND_US


async def accept(world, by_us, monkeypatch):
    """As `switchback clock --accept` does, once the wall clocks have moved by that much."""
    step_clocks(world, by_us)
    await asyncio.sleep(3)
    server, handlers = world.install.machines["s1"].server, []
    monkeypatch.setattr(time_routes, "post", lambda _, handler: handlers.append(handler))
    monkeypatch.setattr(time_routes, "caller", lambda _: SimpleNamespace(id="admin"))
    time_routes.routes(server.core)
    await server.process.spawn(handlers[0](None, None))


@pytest.mark.parametrize("back_s", [25, 60])
@pytest.mark.parametrize("halts", [False, True])
@pytest.mark.parametrize("by_0_5_0", [False, True])
@simulated
async def test_an_experiment_that_is_over_stays_as_it_was(back_s, halts, by_0_5_0, monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 4)
    world, machine = await keeping(3000 * HOUR_US)
    core = machine.server.core
    world.node(CLUSTER)
    old = world.experiment("old", [CLUSTER], blocks=40 if halts else 16, lease_us=6 * SECOND_US)
    assert await world.users.write("create", old)
    await asyncio.sleep(24)
    if halts:
        await machine.server.process.spawn(core.catalog.halt("old"))
    await world.all_seal()
    before = await looked_at(world, "old")

    back_us = back_s * SECOND_US
    await (set_back_as_0_5_0(world, back_us) if by_0_5_0 else accept(world, -back_us, monkeypatch))
    await asyncio.sleep(5)
    start_us = core.time.now().high_us + 8 * SECOND_US
    assert start_us < core.catalog.record_of("old").end_us
    new = world.experiment("new", [CLUSTER], start_us=start_us, blocks=30)
    await machine.server.process.spawn(core.catalog.create(new))
    for _ in range(80):
        assert core.catalog.record_of("old").state(core.time.now().high_us) == (
            "halted" if halts else "finished"
        )
        assert all(grant.halted for grant in core.catalog.grants(CLUSTER) if grant.name == "old")
        await asyncio.sleep(1)
    assert not world.install.owner(CLUSTER).server.shards[CLUSTER].held.ledger.state.late
    assert await looked_at(world, "old") == before
    audited, raw, _ = await looked_at(world, "new")
    assert audited.blocks == 30 and {row["block"] for row in raw if row["tally"] == "included"} >= set(
        range(5, 30)
    )
    assert not any('"old"' in row["stamps"] and not halts for row in raw)


@simulated
async def test_blocks_that_sealed_before_are_still_read_over_later_gaps_and_restarts(monkeypatch):
    """No history is marked here, as when 0.4.0 took the jump."""
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 4)
    world, machine = await keeping()
    world.node(CLUSTER)
    assert await world.users.write("create", world.experiment("old", [CLUSTER], keep_raw_us=HOUR_US))
    await world.all_seal()
    before = await looked_at(world, "old")
    assert before[0].blocks == 4 and before[1]
    await asyncio.sleep(60)
    await set_back_as_0_5_0(world, HOUR_US, marks=False)
    for _ in range(2):
        await asyncio.sleep(60)
        assert await looked_at(world, "old") == before
        machine.server.process.kill()
        machine.start()
        keep_house(machine)


@simulated
async def test_blocks_that_sealed_before_are_still_read_after_a_second_jump_back(monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 4)
    world, machine = await keeping(3000 * HOUR_US)
    world.node(CLUSTER)
    assert await world.users.write("create", world.experiment("old", [CLUSTER]))
    await world.all_seal()
    before = await looked_at(world, "old")
    assert before[0].blocks == 4 and before[1]
    await asyncio.sleep(60)
    for by_us, restarts in (-HOUR_US, False), (HOUR_US, True), (-HOUR_US, False):
        if by_us < 0:
            await set_back_as_0_5_0(world, -by_us, marks=False)
        else:
            await accept(world, by_us, monkeypatch)
        await asyncio.sleep(60)
        if restarts:
            machine.server.process.kill()
            machine.start()
            keep_house(machine)
            await asyncio.sleep(20)
        assert await looked_at(world, "old") == before


@simulated
async def test_it_is_refused_while_an_experiment_runs(monkeypatch):
    world = await long_experiment(1)
    with pytest.raises(InputError, match="Halt it first"):
        await accept(world, -60 * SECOND_US, monkeypatch)
    assert await worst_error_us(world, 5) < 100_000


@simulated
async def test_it_is_refused_while_a_server_of_an_earlier_release_runs(monkeypatch):
    time = (world := await started(3)).install.machines["s2"].server.core.time
    bookmark = time.bookmark
    monkeypatch.setattr(time, "bookmark", lambda: replace(bookmark(), set_back_us=None))
    with pytest.raises(InputError, match="s2 cannot"):
        await accept(world, -60 * SECOND_US, monkeypatch)


@pytest.mark.parametrize("absence", ["killed", "paused", "cut off"])
@pytest.mark.parametrize("others", ["run on", "restart", "reboot"])
@simulated
async def test_a_server_that_missed_it_takes_nobody_ahead_again(absence, others, monkeypatch):
    world = await started(3)
    *present, absent = world.install.machines.values()
    world.node(CLUSTER)
    await asyncio.sleep(3)
    if absence == "cut off":
        returns = world.network.cut(("s3",), ("s1", "s2", "etcd"))
    else:
        absent.server.process.kill() if absence == "killed" else absent.server.process.pause()
        returns = absent.start if absence == "killed" else absent.server.process.resume
    await asyncio.sleep(5)
    for _ in range(2):
        await accept(world, -HOUR_US, monkeypatch)
    await asyncio.sleep(3)
    for machine in present if others != "run on" else ():
        machine.server.process.kill()
        machine.clock.booted_us += 77 * SECOND_US * (others == "reboot")
        machine.start()
    returns()
    await asyncio.sleep(20)
    assert all(abs(error_us + 2 * HOUR_US) < 100_000 for error_us in errors_us(world))


@simulated
async def test_no_token_s_grace_comes_back_or_grows(monkeypatch):
    server = (world := await started(1)).install.machines["s1"].server
    catalog = server.core.catalog
    tokens = [
        Credential(sha256=digit * 64, role="reader", expires_us=true_us() + grace_s * SECOND_US)
        for digit, grace_s in [("a", 1), ("b", 30)]
    ]
    await server.process.spawn(catalog.change_credentials(lambda _: tokens))
    await accept(world, -HOUR_US, monkeypatch)
    for expected in [False, True], [False, False]:
        assert [catalog.access.credentials[each.id].works(catalog.now()) for each in tokens] == expected
        await asyncio.sleep(30)


def test_caches_and_sources_that_were_met_in_the_future_count_from_the_present():
    ledger, ahead_us = Ledger.empty("a"), T0 + HOUR_US
    joins = [Join("1" * 32, "pool", "agent", ahead_us), Join("2" * 32, "app:9100", "source", ahead_us)]
    ledger.replay(Step(ahead_us, 0, [Upgrade(LATEST_FORMAT), *joins]))
    sources.claim(ledger.state, "2" * 32)
    assert "pool" in ledger.state.targets.known
    ledger.replay(Step(T0 - SECOND_US, 0, [Rewind()]))
    ledger = Ledger.restore(ledger.checkpoint())
    (plan,) = Schedule(new_record()).plans("a", 0, T0)
    assert [(doubt.from_us, doubt.to_us) for doubt in ledger.state.targets.doubts(plan)] == [
        (T0, plan.end_us)
    ]
    assert sources.uncounted_from_us(ledger.state, "app:9100", "2" * 32) < T0
