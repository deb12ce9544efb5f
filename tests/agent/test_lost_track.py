"""Ways in which an agent could lose track of what a target is on."""

import asyncio
import json
import subprocess
import sys
import threading
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from msgspec.structs import replace

from switchback.agent.targets.driver import Driver
from switchback.agent.targets.left_behind import LeftBehind
from switchback.agent.targets.observer import Observer
from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.rules import READ_PATIENCE_US, Action, Returned, Wanted, choose
from switchback.agent.targets.specs import CommandSpec
from switchback.agent.targets.state import State
from switchback.agent.targets.target import Reading, TargetDownError, TargetError, Usage
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, Valkey
from switchback.agent.targets.watchdog import Duty, Orders, _Restorer
from switchback.clock import Interval, SystemClock
from switchback.ledger.targets import Targets
from switchback.node.stamper import GrantState
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.server.halting.halt_status import HaltStatus, UnconfirmedTarget, _owed
from switchback.server.halting.unconfirmed import exposures
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheState
from tests.agent.rig import LFU, LRU
from tests.agent.test_rules import CONTROL, TREATMENT, Rollout, S, World, want
from tests.schedule.world import T0, experiment
from tests.waiting import alive, until
from verification.harness.margins import Limit

ON_TREATMENT = PendingRestore(instance="first", saves=0).adding({"pool": CONTROL}, [{"pool": TREATMENT}])
PLAN = BlockPlan("e", 0, 1, Arm.TREATMENT, 100 * S, 200 * S, 0, 0, 100 * S, ("ms",))


def successor(target=None, pending=ON_TREATMENT):
    """Its agent has found a pending restore in its folder, and has not reached a server yet."""
    watch = Mock(duty=Duty(pending, True))
    watch.orders.spec = Mock(timeout_s=1, converges_us=0)
    stream = Mock(ready=False, question=None, news=asyncio.Event(), grant_state=GrantState((), 0, None))
    stream.configure_mock(first_state=None, now=lambda: None, link=Mock(grant=None))
    membership, folder = Mock(claim=lambda _, pending: pending, twin=None), Mock(owed_age_us=lambda: 60 * S)
    return Driver(target, Observer(["pool"], S, None), stream, folder, watch, membership, S, SystemClock())


def failed(kind=TargetError, **how):
    vars(error := kind()).update(how)
    return error


PRIMARY, REPLICA = Reading({}, usage=Usage(5, 0)), Reading({}, usage=Usage(5, 0), standby=True)
SILENT, REFUSED = failed(fell_silent=True), TargetDownError()


@pytest.mark.parametrize(
    ("seen", "is_excluded"),
    [
        pytest.param([PRIMARY, SILENT], True, id="a silent primary"),
        pytest.param([PRIMARY, SILENT, REFUSED], True, id="behind a firewall that refuses"),
        pytest.param([REPLICA, REPLICA._replace(usage=Usage(6, 0)), SILENT], True, id="a replica in use"),
        pytest.param([PRIMARY, REFUSED, TargetError()], False, id="one that ended, and lost its address"),
        pytest.param([PRIMARY, SILENT, PRIMARY, REFUSED], False, id="one that stalled, and ended later"),
        pytest.param([PRIMARY._replace(local=True), SILENT, REFUSED], False, id="on this machine"),
        pytest.param([PRIMARY, REPLICA, REPLICA, SILENT], False, id="one that had handed over"),
        pytest.param([PRIMARY._replace(stops_alone=True), SILENT], False, id="of a Valkey cluster"),
    ],
)
async def test_a_primary_that_may_only_be_cut_off_excludes_its_cluster(seen, is_excluded):
    driver = successor(pending=PendingRestore())
    for each in seen:
        driver._observe(each, 0, 0, {})
    (observer,) = driver.observers
    driver._step, observer.state, observer.seen_us = AsyncMock(), CacheState(50 * S), 50 * S
    driver.stop()
    await driver.run()
    (targets := Targets()).enrol("primary", 0)
    targets.take("primary", observer.take().report, [PLAN], 50 * S)
    assert bool(targets.doubts(PLAN)) == bool(targets.troubles("a", (), [PLAN], 60 * S)) == is_excluded


@pytest.mark.parametrize(("uptime_s", "has_moved"), [(86_400, True), (50, False)])
def test_a_restarted_agent_remembers_the_server_that_its_address_has_left(uptime_s, has_moved):
    (driver := successor()).stop()
    driver._follow_address(Reading({"pool": CONTROL}, instance="second", uptime_us=uptime_s * S), 0)
    behind = LeftBehind.of(driver._keeper.left_behind.stored_with(PendingRestore()))
    assert list(behind.left_behind) == behind.unwatched == ["first"] * has_moved


@pytest.mark.parametrize("failure", [SILENT, REFUSED])
def test_a_server_that_fell_silent_before_its_address_moved_is_unwatched_until_that_returns(failure):
    driver = successor(pending=PendingRestore())
    old, new = (PRIMARY._replace(instance=each, uptime_us=86_400 * S) for each in ("old", "new"))
    for each in old, failure, new:
        driver._observe(each, SystemClock().monotonic_us(), 0, {})
        driver._state = driver._state._replace(last=old)
    assert driver._keeper.left_behind.unwatched == ["old"] * (failure is SILENT)
    driver._observe(old, 0, 0, {})
    assert not (driver._keeper.left_behind or driver._keeper.left_behind.unwatched)


@pytest.mark.parametrize(("arm", "saves"), [(LFU, True), (LFU, False), (LRU, True)])
def test_a_replica_that_stops_on_treatment_may_have_saved_it_since_its_last_reading(cache, arm, saves):
    valkey, wanted = Valkey(cache.url, None, DEFAULT_PARAMETERS, 30), Wanted(frozenset(["policy"]))
    cache.client.config_set("maxmemory-policy", arm)
    state = State(PendingRestore().adding({"policy": LRU}, [{"policy": LFU}]), last=valkey.read())
    if saves:
        cache.client.config_rewrite()
    cache.kill()
    with pytest.raises(TargetDownError) as down:
        valkey.read()
    assert choose(state, wanted, down.value, 0, 0).state.pending.saved == (saves and arm == LFU)


async def test_control_does_not_wait_for_a_reading_that_hangs():
    applied = threading.Event()

    def read(interrupted):
        interrupted.wait()
        raise TargetError("interrupted")

    driver = successor(Mock(settings=["pool"], read=read, apply=lambda *_: applied.set()))
    driver._began_us += 3600 * S  # It waits for the ledger until it is stopped.
    running = asyncio.create_task(driver.run())
    await asyncio.sleep(READ_PATIENCE_US / S + 0.5)
    assert not applied.is_set()
    driver.stop()
    was_applied = await asyncio.to_thread(applied.wait, 2)
    running.cancel()
    assert was_applied


@pytest.mark.parametrize("who", ["agent", "watchdog"])
async def test_a_command_that_hangs_in_reading_is_ended_for_control(tmp_path, who):
    """Its `--read` answers only once control has been applied."""
    served, timeout_s = tmp_path / "served", 60
    spec = CommandSpec(
        ["tee", str(served)], ["sh", "-c", f"cat {served} || sleep 900"], ["pool"], timeout_s=timeout_s
    )
    began_s = time.monotonic()
    if who == "agent":
        (driver := successor(spec.open())).stop()
        await driver._step()
    else:
        assert _Restorer(Orders(0, str(tmp_path), spec, 1), Duty(ON_TREATMENT, unseen={"pool"})).step()
    assert json.loads(served.read_text()) == {"pool": CONTROL} and time.monotonic() - began_s < Limit(8)


@pytest.mark.parametrize("returned", [Returned("interrupted", True), Returned("took too long"), Returned()])
def test_control_is_pending_while_work_that_an_interrupted_apply_handed_on_may_be_spreading(returned):
    (world := Rollout(takes_s=30)).run(2, CONTROL)
    world.choose(world.read(), want(TREATMENT))
    world.asked, world.serves_s, world.now_s = TREATMENT, 32, 26
    world.choose(returned)
    world.run(60)
    assert world.state.pending
    world.run(1)
    assert not world.state.pending


def test_control_is_pending_as_long_though_the_one_reading_before_it_failed():
    (world := Rollout(takes_s=30)).run(2, CONTROL)
    world.choose(world.read(), want(TREATMENT))
    world.choose(Returned("interrupted", True))
    assert world.choose(TargetError()) is Action.APPLY
    world.choose(Returned())
    world.run(60)
    assert world.state.pending
    world.run(1)
    assert not world.state.pending


async def test_the_watchdog_hears_from_an_agent_that_waits_for_a_slow_reading():
    heard = threading.Event()
    driver = successor(Mock(read=lambda _: heard.wait(30)))
    driver._watch.beat = lambda _: heard.set()
    driver._clock = Mock(monotonic_us=lambda: 0)
    assert await driver._read(0)


def test_a_hung_read_ends_with_its_agent(tmp_path):
    script = "from switchback.agent.targets.command import *; Command([], sys.argv[1:], [], 900).read()"
    read = ["sh", "-c", "echo $$ > new && mv new pid && exec sleep 200"]
    with subprocess.Popen([sys.executable, "-c", script, *read], cwd=tmp_path) as agent:
        until((tmp_path / "pid").exists)
        hung = psutil.Process(int((tmp_path / "pid").read_text()))
        agent.kill()
    until(lambda: not alive(hung))


def test_a_target_that_says_that_no_change_is_under_way_is_back_at_once():
    (world := Rollout()).run(2, CONTROL)
    world.choose(world.read(), want(TREATMENT))
    world.choose(Returned("interrupted", interrupted=True))
    world.read = lambda: Reading({"pool": CONTROL}, tells=True)
    world.run(2)
    assert not world.state.pending


@pytest.mark.parametrize("takes_s", [0, 20])
@pytest.mark.parametrize("folder", ["another", "the same"])
def test_the_restore_of_the_last_agent_s_watchdog_is_no_rollback_by_hand(monkeypatch, folder, takes_s):
    """In the same folder, the watchdog sees the new agent's lock and leaves."""
    monkeypatch.setattr("switchback.agent.targets.driver.wants_of", lambda *_: [want(TREATMENT)])
    world, is_elsewhere = World(takes_s, tells=True), folder == "another"
    world.asked = TREATMENT
    driver = successor(Mock(settings=["pool"]), PendingRestore() if is_elsewhere else ON_TREATMENT)
    driver._watch.orders.spec.converges_us, driver._membership.left = 60 * S, False
    last = CacheState(0, pending_restore=ON_TREATMENT.encode(), agent=1)
    driver._stream.configure_mock(ready=True, first_state=last, now=lambda: Interval(0, 0))
    driver._stream.grant_state = Mock(experiments=[SimpleNamespace(name="pool", runs=())])
    driver._inherit(None)

    def apply(value):
        if value != world.asked:
            world.asked, world.serves_s = value, world.now_s + takes_s

    is_watching, served = is_elsewhere, []
    for world.now_s in range(60):
        if is_watching:
            apply(CONTROL)
            is_watching = world.now_s < 1 or not world.read().holds({"pool": CONTROL})
        reading, now_us = world.read(), driver._began_us + world.now_s * S
        driver._outwait_last_watchdog(reading, now_us)
        if driver._choose(reading, now_us, {}).action is Action.APPLY:
            apply(driver._state.applying.values["pool"])
            driver._choose(Returned(), now_us, {})
            driver._choose(world.read(), now_us, {})
        served.append(world.asked)
    assert served[-1] == TREATMENT and not driver._state.rolled_back and (CONTROL in served) == is_elsewhere


@pytest.mark.parametrize("has_served", [False, True])
def test_a_halt_is_not_blamed_for_a_change_that_its_successor_is_making(monkeypatch, has_served):
    (world := World(takes_s=30, tells=True)).run(40, TREATMENT)
    monkeypatch.setattr(
        "tests.agent.test_rules.want", lambda value: want(value)._replace(experiment="second")
    )
    world.run(40 if has_served else 10, CONTROL)
    world.run(10, TREATMENT)
    stored = _owed(world.state.pending.encode().replace(b'"pool"', b'"policy"'))
    converging = UnconfirmedTarget(
        "pool", list(stored.control), True, world.said.troubles[0][0], True, stored.served
    )
    first = replace(ExperimentRecord.begin(experiment()), horizon=4, halted_us=T0 + S)
    reach = HaltStatus("a", [converging], [], 0, [])
    assert bool(list(exposures(first, [experiment(name="second")], [reach], (), T0 + 3600 * S))) != has_served
