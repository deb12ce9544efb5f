"""A span is vouched for only if the arm truly served in it. The driver runs on a clock of the test's."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from switchback.agent.targets import notice
from switchback.agent.targets.driver import Driver
from switchback.agent.targets.membership import Membership
from switchback.agent.targets.observer import Look, Observer
from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.specs import CommandSpec
from switchback.agent.targets.target import Reading, Usage
from switchback.agent.targets.watchdog import Duty, Orders, _Restorer
from switchback.clock import Interval
from switchback.ledger.targets import Targets
from switchback.node.stamper import Choice, Decision
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheReport, CacheState
from tests.agent.test_lost_track import ON_TREATMENT
from tests.agent.test_parts import GOOD, STAMP, witnessed
from tests.agent.test_rules import CONTROL, TREATMENT, S

ARMS = {"pool": CONTROL}, {"pool": TREATMENT}
DECISION = Decision(STAMP, Choice(Arm.TREATMENT, ARMS[1]), Choice(Arm.CONTROL, ARMS[0]))


class Pool:
    """A change takes `takes_s`, and the old value is read meanwhile."""

    settings = ("pool",)

    def __init__(self, value, takes_s):
        self.now_us, self._takes_us = S, takes_s * S
        self.changes, self._shown = [(-self._takes_us, value)], value

    def monotonic_us(self):
        return self.now_us

    def read(self, _=None):
        at_us, value = self.changes[-1]
        self._shown = value if self.now_us >= at_us + self._takes_us else self._shown
        return Reading({"pool": self._shown})

    def apply(self, change, _):
        self.set(change.values["pool"])

    def set(self, value):
        if value != self.changes[-1][1]:
            self.changes.append((self.now_us, value))

    def served_treatment(self, vouch):
        at_us, value = [each for each in self.changes if each[0] < vouch.to_us][-1]
        return value == TREATMENT and at_us + self._takes_us <= vouch.from_us


class Driven:
    """A new agent in a treatment block. `last` is what the ledger has."""

    def __init__(self, pool, last, folder=PendingRestore(), is_shared=False):  # noqa: B008
        self.pool, self.grant = pool, SimpleNamespace(name_is_shared=is_shared, cache=last, experiments=())
        run = SimpleNamespace(version=1, settings=ARMS, may_evict=False)
        experiments = [SimpleNamespace(name="e", halted=False, start_us=0, runs=[run])]
        self.stream = stream = Mock(first_state=last, question=None, halted_here=False, news=asyncio.Event())
        stream.now = lambda: Interval(pool.now_us, pool.now_us)
        stream.grant_state = Mock(experiments=experiments, time_bounds=Mock(at=lambda us: Interval(us, us)))
        stream.link.grant, watch = self.grant, Mock(duty=Duty(folder))
        watch.orders.spec = CommandSpec([], [], [], timeout_s=3, converges_us=60 * S)
        self.observer, state_dir = Observer(["pool"], 5 * S, None), Mock(owed_age_us=lambda: 0, owed_by=int)
        self.driver = Driver(pool, self.observer, stream, state_dir, watch, Membership(), S, pool)

    async def run(self, seconds):
        """Return its vouches, each of which is true."""
        for _ in range(seconds):
            await self.driver._step()
            self.pool.now_us += S
        vouches = self.observer.take().report.vouches
        assert all(map(self.pool.served_treatment, vouches))
        return vouches


@pytest.fixture(autouse=True)
def treatment_block(monkeypatch):
    monkeypatch.setattr("switchback.agent.targets.driver.due", lambda _, us: ({"e": DECISION}, us + S))


@pytest.mark.parametrize("folder", [ON_TREATMENT, PendingRestore()], ids=["the same", "another"])
async def test_an_agent_that_holds_control_as_it_starts_does_not_vouch_for_the_old_value(folder):
    last = CacheState(0, pending_restore=ON_TREATMENT.encode(), agent=1)
    agent = Driven(Pool(TREATMENT, takes_s=15), last, folder)
    agent.stream.has_committed.return_value = False
    assert not await agent.run(4)
    agent.stream.has_committed.return_value = True
    assert await agent.run(80)


async def test_an_agent_that_stops_does_not_vouch_for_the_old_value():
    agent = Driven(Pool(CONTROL, takes_s=15), None)
    assert await agent.run(30)
    agent.driver.stop()
    await agent.run(1)
    assert not await agent.run(3)


@pytest.mark.parametrize("flip_ms", range(20_000, 22_000, 250))
async def test_a_slow_reading_vouches_until_the_flip(monkeypatch, flip_ms):
    def due(_, at_us):
        return ({"e": DECISION}, flip_us) if at_us < flip_us else ({}, at_us + 60 * S)

    def read(_):
        pool.now_us += S
        return Pool.read(pool)

    agent, flip_us = Driven(pool := Pool(CONTROL, takes_s=0), None), flip_ms * 1000
    monkeypatch.setattr("switchback.agent.targets.driver.due", due)
    pool.read = read
    while pool.changes[-1][1] == TREATMENT or pool.now_us < flip_us:
        pool.now_us = await agent.driver._step()
    assert agent.observer.take().report.vouches[-1].to_us == flip_us
    assert pool.changes[-1] == (flip_us + S, CONTROL)


async def test_a_change_that_no_process_is_there_to_serve_is_neither_vouched_for_nor_stuck():
    agent, why = Driven(pool := Pool(CONTROL, takes_s=15), None), ""
    pool.read = lambda _: Pool.read(pool).unless_unserved(why)
    await agent.run(3)
    why = "it has no replicas"
    assert not await agent.run(200) and why in agent.observer.state.detail
    why = ""
    assert await agent.run(3)
    assert len(pool.changes) == 2 and not agent.stream.spool.note_deaths.called


def hear(agent, undone_us, is_shared=False):
    agent.grant.cache, agent.grant.name_is_shared = CacheState(0, undone_us=undone_us), is_shared


@pytest.mark.parametrize("rolled_back_in", range(3))
async def test_a_rollback_by_hand_stands_though_another_agent_starts_or_stops_about_then(rolled_back_in):
    agent = Driven(pool := Pool(CONTROL, takes_s=0), CacheState(0, agent=1, undone_us=S))
    assert await agent.run(5)
    for turn, is_shared in enumerate([False, True, False]):
        hear(agent, S, is_shared)
        await agent.run(6 if turn == 2 else 3)  # One that finds itself alone first holds control for 5 s.
        if turn == rolled_back_in:
            assert pool.changes[-1][1] == TREATMENT
            pool.set(CONTROL)
            changes = list(pool.changes)
        await agent.run(1)
    await agent.run(100)
    assert pool.changes == changes


@pytest.mark.parametrize("takes_s", [0, 15])
@pytest.mark.parametrize("told_after_s", [0, 5, 30])
async def test_a_leaving_agent_s_control_is_no_rollback_and_a_later_one_by_hand_is(told_after_s, takes_s):
    agent = Driven(pool := Pool(CONTROL, takes_s), None)
    assert await agent.run(30)
    hear(agent, 0, is_shared=True)
    await agent.run(2)
    pool.set(CONTROL)
    await agent.run(told_after_s)
    hear(agent, pool.changes[-1][0])
    assert await agent.run(50)
    pool.set(CONTROL)
    agent.pool.now_us += takes_s * S
    await agent.run(100)
    assert pool.changes[-1][1] == CONTROL


async def test_an_agent_that_replaces_another_writes_nothing_until_that_has_left():
    last = CacheState(0, pending_restore=ON_TREATMENT.encode(), agent=1, undone_us=0)
    agent = Driven(pool := Pool(TREATMENT, takes_s=0), last, is_shared=True)
    agent.stream.has_committed.return_value = False
    await agent.run(20)
    assert len(pool.changes) == 1
    agent.stream.has_committed.return_value = True
    pool.set(CONTROL)
    await agent.run(2)
    hear(agent, pool.changes[-1][0])
    assert await agent.run(20)


async def test_a_rollback_that_no_agent_has_read_yet_stands_as_another_starts():
    last = CacheState(0, pending_restore=ON_TREATMENT.encode(), agent=1, undone_us=0)
    agent = Driven(pool := Pool(CONTROL, takes_s=0), last, is_shared=True)
    await agent.run(5)
    assert len(pool.changes) == 1


@pytest.mark.parametrize(
    ("twin", "is_treated"), [("saw a rollback", False), ("saw none", True), ("is silent", True)]
)
async def test_a_newcomer_goes_by_its_twin_s_word_on_a_later_reading_than_its_own(twin, is_treated):
    last = CacheState(0, pending_restore=ON_TREATMENT.encode(), agent=1, undone_us=0)
    agent = Driven(pool := Pool(CONTROL, takes_s=0), last, is_shared=True)
    await agent.run(1)
    for rolled_back in (), ("e",) * (twin == "saw a rollback"):
        assert len(pool.changes) == 1 and agent.observer.state is None
        if twin != "is silent":
            agent.grant.cache = replace(last, at_us=pool.now_us, rolled_back=rolled_back)
        await agent.run(1)
    await agent.run(12 if twin == "is silent" else 0)
    assert (pool.changes[-1][1] == TREATMENT) == is_treated
    agent.grant.name_is_shared = False
    await agent.run(30)
    assert (TREATMENT in (value for _, value in pool.changes)) == is_treated


async def test_a_word_from_before_treatment_was_last_applied_excuses_no_rollback():
    agent = Driven(pool := Pool(CONTROL, takes_s=0), None)
    assert await agent.run(20)
    pool.set(CONTROL)
    await agent.run(1)
    hear(agent, S // 2)
    assert not await agent.run(30)


async def test_an_agent_that_finds_itself_alone_lets_the_other_s_watchdog_finish():
    agent = Driven(pool := Pool(CONTROL, takes_s=15), None, is_shared=True)
    await agent.run(30)
    pool.set(CONTROL)
    hear(agent, 0)
    assert await agent.run(50)
    (control_us, _), (treatment_us, _) = pool.changes[-2:]
    assert treatment_us - control_us > 15 * S


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_watchdog_that_has_set_control_says_so_though_a_new_agent_has_its_folder(tmp_path, is_shared):
    spec = Mock(open=lambda: Pool(TREATMENT, takes_s=0), converges_us=0, timeout_s=3)
    restorer = _Restorer(Orders(0, str(tmp_path), spec, 1), Duty(ON_TREATMENT, is_shared=is_shared))
    restorer.step()
    restorer._turn, restorer._tell = lambda: contextlib.nullcontext(False), Mock()
    assert not restorer.restore() and restorer._tell.called == is_shared


@pytest.mark.parametrize("is_told_first", [False, True])
@pytest.mark.parametrize(
    ("undone_s", "stands"), [(0, False), (-9, True), (5, True)], ids=["then", "before treatment", "later"]
)
async def test_an_agent_does_not_inherit_a_rollback_that_was_a_watchdog_s_restore(
    undone_s, stands, is_told_first
):
    first = Driven(pool := Pool(CONTROL, takes_s=0), None)
    pool.now_us += 9 * S
    assert await first.run(5)
    pool.set(CONTROL)
    undone_us = pool.now_us + undone_s * S
    await first.run(9)
    last = first.observer.state
    assert last.rolled_back == ("e",)
    agent = Driven(pool, replace(last, undone_us=undone_us * is_told_first))
    await agent.run(2)
    hear(agent, undone_us)
    assert bool(await agent.run(30)) != stands


async def test_that_word_leaves_the_new_agent_s_state_as_it_is(monkeypatch):
    (targets := Targets()).take("v", CacheReport(state=(last := CacheState(S, agent=1))), [], S)
    stream = Mock(first_state=last, link=AsyncMock(), close=AsyncMock(), now=lambda: Interval(9 * S, 9 * S))
    stream.cut = lambda _rows, seen, at_us: targets.take("v", seen.report, [], at_us)
    monkeypatch.setattr(notice, "link_config_of", lambda *_: Mock(clock=Mock(monotonic_us=lambda: 5)))
    monkeypatch.setattr(notice, "open_stream", lambda *_: stream)
    await notice.send_notice(Mock(cluster="a"), None, retire=False, undone_us=5)
    assert targets.state_of("v") == CacheState(S, agent=1, undone_us=pytest.approx(9 * S, abs=9))


def test_the_ledger_keeps_a_leaving_agent_s_word_though_the_other_has_spoken_since():
    targets = Targets()
    for state in CacheState(9, undone_us=0), CacheState(8, undone_us=7), CacheState(10, undone_us=0):
        targets.take("v", CacheReport(state=state), [], 10)
    assert targets.state_of("v") == CacheState(10, undone_us=7)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("instance", "pending", "retires"), [(5, b"", True), (6, b"", False), (5, b"{}", False)]
)
def test_a_cache_that_came_back_is_retired_only_if_another_name_has_it(instance, pending, retires, order):
    old, new = (
        CacheState(9, pending_restore=pending, returned_as=5),
        CacheState(9, agent=1, instance=instance),
    )
    targets = Targets()
    for name, state in [("old", old), ("new", new)][::order]:
        targets.take(name, CacheReport(state=state), [], 10)
    assert [name for name, each in targets.known.items() if each.retired_us] == ["old"] * retires


OLD, NEW = GOOD._replace(may_have_moved=True), Reading({"p": "lru"}, instance="new")


@pytest.mark.parametrize(
    ("then", "until_s"), [([], 2), ([GOOD], 5), ([NEW], 2), ([OLD._replace(values=NEW.values), GOOD], 4)]
)
def test_readings_over_an_old_connection_vouch_once_a_new_one_has_led_to_their_server(then, until_s):
    (vouch,) = witnessed(GOOD, GOOD, OLD, OLD, *then).report.vouches
    assert vouch.to_us == until_s * S


@pytest.mark.parametrize(("instance", "is_idle"), [("old", True), ("new", False)])
def test_blocks_wait_for_that_connection_and_so_does_the_word_that_a_standby_was_idle(instance, is_idle):
    observer, standby = (
        Observer(["p"], 2 * S, None),
        Reading({}, False, "old", usage=Usage(0, 0), standby=True),
    )
    for at_s in 1, 2, 3:
        observer.see(Look(standby._replace(may_have_moved=at_s > 1), at_s * S, at_s * S, {}))
    assert observer.settled_us < S and not observer.take().report.idle
    observer.see(Look(standby._replace(instance=instance), 4 * S, 4 * S, {}))
    assert observer.settled_us > 3 * S and bool(observer.take().report.idle) == is_idle
