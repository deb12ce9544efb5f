"""A log of an older format replays by its own rules, and loses nothing as it moves on."""

import asyncio

import msgspec
import pytest

from switchback.ledger.callbacks import SHARED
from switchback.ledger.ledger import Ledger
from switchback.ledger.migration import migrated, ready_for, stored_ledger
from switchback.ledger.records import Join, Leave, Mark, Step, Upgrade
from switchback.ledger.seal import LATEST_FORMAT, UnconfirmedSpan
from switchback.log.chain import HEADS, read_ledger, read_tail
from switchback.wire.batch import Death, LongRequests, Unrecorded
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheReport, CacheState, Cause, Vouch
from tests.ledger.driver import Driver, S, rows, stamp, us
from tests.ledger.test_callbacks import Cluster
from tests.server.clients import CLUSTER, started
from verification.simulation.loop import simulated


def upgrade(driver):
    driver.ledger = Ledger.restore(migrated(driver.ledger).checkpoint())
    driver.apply(Upgrade(LATEST_FORMAT))
    return driver


def replayed(driver):
    ledger = stored_ledger("c", None)
    for step in driver.log:
        (ledger := ready_for(ledger, step)).replay(step)
    return ledger


def with_an_agent(format):
    (driver := Driver(format)).open(0)
    driver.apply(Join("g", "valkey", "agent", us(0)))
    driver.join("a")
    return driver.at(65)


def test_an_open_block_keeps_its_format_and_a_later_one_has_the_new_counts():
    said = {"deaths": (Death("child", us(20)),), "unrecorded": (Unrecorded("e", 0, 1),)}
    (driver := with_an_agent(4)).send("a", 30, rows([stamp(0)], [20]), **said)
    vouch, cause = Vouch("e", 1, Arm.CONTROL, us(1), us(60)), Cause(us(0), us(1), "converging")
    driver.send(
        "g", 65, cache=CacheReport((vouch,), state=CacheState(us(65), pending_restore=b"{}"), causes=(cause,))
    )
    upgrade(driver).open(1)
    driver.at(125).send("a", 125, rows([stamp(0)], [40, 61]), deaths=(), unrecorded=())
    assert replayed(driver).checkpoint() == driver.ledger.checkpoint()
    assert driver.ledger.state.targets.state_of("valkey").pending_restore == b"{}"
    old, new = (driver.ledger.seal("e", block) for block in (0, 1))
    assert (old.format, old.counts["included"], old.doubts) == (
        4,
        2,
        (UnconfirmedSpan("valkey", us(0), us(1)),),
    )
    assert (old.deaths, old.requests, old.outlasting, old.causes) == (None, None, None, ())
    assert (new.format, new.deaths.count, new.requests.recorded) == (LATEST_FORMAT, 0, 1)


def test_a_block_that_was_opened_in_format_5_seals_as_it_did_then():
    def report(block):
        span = us(60 * block), us(60 * block + 60)
        for stream, own in ("a", None), ("g", CacheReport(node=NodeReport((), ("size",)), unwatched_us=span)):
            driver.send(
                stream, 60 * block + 60, rows([stamp(block)], [60 * block + 30]), deaths=(), cache=own
            )

    upgrade(driver := with_an_agent(5)).open(1)
    driver.at(125)
    report(0)
    report(1)
    assert replayed(driver).checkpoint() == driver.ledger.checkpoint()
    seals = (driver.ledger.seal("e", block) for block in (0, 1))
    found = [(each.format, each.driven, each.unasked, each.deaths.unwatched) for each in seals]
    assert found == [(5, None, 0, 0), (LATEST_FORMAT, ("size",), 1, 1)]


def test_a_cache_that_fell_silent_in_format_5_excludes_no_more_than_it_did_then():
    (cluster := Cluster(5)).report("a", (50, 80), (60, 80))
    cluster.at(90).apply(Mark("a", True, None))
    assert upgrade(cluster).unconfirmed() == [(80, 90)]


def test_a_pending_restore_of_a_dead_callback_outlives_the_upgrade():
    (cluster := Cluster(4)).report("a", (50, 80), (60, 80), shared=True)
    cluster.at(90).apply(Leave("a", None))
    upgrade(cluster)
    assert (cluster.holds_up_a_halt(), cluster.unconfirmed()) == (["a"], [(80, 120)])
    assert "MAY BE LEFT ON TREATMENT" in cluster.reach().driver_troubles[-1]
    cluster.at(100).apply(Mark(SHARED, True, "admin"))
    assert (cluster.holds_up_a_halt(), cluster.unconfirmed()) == ([], [(80, 100)])
    assert replayed(cluster).checkpoint() == cluster.ledger.checkpoint()


def test_a_shared_callback_counts_until_the_upgrade_and_no_further():
    (cluster := Cluster(4)).report("a", (50, 80), (61, 80), shared=True)
    assert upgrade(cluster).ledger.state.callbacks.is_shared("a")
    cluster.report("a", (80, 125), (61, 125), shared=True)
    assert cluster.unconfirmed() == [(60, 61), (80, 120)]


def test_a_cache_whose_callback_is_its_own_loses_nothing_by_the_upgrade():
    (cluster := Cluster(4)).report("a", (50, 70), (61, 70))
    cluster.report("b", (50, 90), (60, 75), (77, 90))
    upgrade(cluster).report("a", (70, 125), (70, 125))
    cluster.report("b", (90, 125), (90, 125))
    assert (cluster.unconfirmed(), cluster.reach("a", "b").driver_troubles) == ([(60, 61), (75, 77)], [])


@pytest.mark.parametrize("format", [3, 4, 5])
def test_a_log_replays_without_what_its_own_server_could_not_read(format):
    version = (("e", 1),)
    report = CacheReport(unaffected=version, state=CacheState(us(0), driven=version))
    (driver := with_an_agent(format)).send("g", 65, cache=report)
    assert bool(replayed(driver).seal("e", 0).doubts) == (format > 3)


@pytest.mark.parametrize(("format", "to_us"), [(3, us(1)), (4, us(8) + 1), (5, us(8) + 1)])
def test_long_requests_lengthen_a_doubt_from_format_4_on(format, to_us):
    slow = rows([stamp(0)], [8])._replace(long_requests=LongRequests(us(0.5), 8 * S))
    (driver := with_an_agent(format)).send("a", 65, slow)
    driver.send("g", 65, cache=CacheReport((Vouch("e", 1, Arm.CONTROL, us(1), us(60)),)))
    assert replayed(driver).seal("e", 0).doubts == (UnconfirmedSpan("valkey", us(0), to_us),)


@simulated
async def test_an_owner_s_first_step_stores_the_migrated_state_and_says_so_in_the_log():
    world = await started()
    server = world.install.machines["s1"].server
    segment = msgspec.msgpack.encode([2, CLUSTER, 1, None, Step(0, 0, [Upgrade(4)])])
    (tail,) = await server.process.spawn(server.store.put("kept", [segment]))
    head = msgspec.msgpack.encode([2, 1, "s1", tail])
    await server.process.spawn(server.meta.transact(put={HEADS + CLUSTER: head}))
    world.node(CLUSTER)
    await asyncio.sleep(3)
    head = server.shards[CLUSTER].held.log.head
    stored = await server.process.spawn(read_ledger(server.store, CLUSTER, head.checkpoint))
    (_, first), *_ = await server.process.spawn(read_tail(server.store, head))
    assert (type(stored), stored.state.format, first.records[0]) == (Ledger, 5, Upgrade(LATEST_FORMAT))
