"""A suspension travels in ordinary grants, and the ledger keeps the totals that lead to one."""

import math

import msgspec
from msgspec.structs import replace

from switchback.clock import Interval, TimeBounds
from switchback.ledger.fold import infinities_of, presence_of, squares_of
from switchback.node.stamper import GrantState, decide
from switchback.schedule import changes
from switchback.schedule.versions import ExperimentRecord, Suspension, Trip
from switchback.wire.messages import ExperimentGrant
from switchback.wire.stamp import Arm, Status
from tests.ledger.driver import Driver, rows, stamp
from tests.schedule.world import T0, S, World, experiment

ON_A = Suspension(
    trip=Trip(metric="ms", rule="twice_as_bad"),
    from_us=T0,
    clusters=("a",),
    worst_cluster="a",
    treated_us=T0,
    harmed_us=T0,
)


def status_under(grant, now_us):
    decision = decide(GrantState((grant,), 0, TimeBounds(0, Interval(now_us, now_us))), 0)[0]["eviction"]
    assert decision.stamp.status is Status.CONFIRMED or decision.choice[:2] == (
        Arm.CONTROL,
        {"policy": "lru"},
    )
    return decision.stamp.status


async def test_a_suspension_reaches_its_clusters_from_any_server_and_can_be_lifted():
    world = World()
    watcher, other = world.server(), world.server()
    await watcher.create(experiment())
    world.now_us = T0 + 5 * S
    await other.read()
    before = {cluster: other.edition(cluster) for cluster in "ab"}
    await watcher.suspend("eviction", (), (ON_A,))
    await other.read()
    (on_a,), (on_b,) = other.grants("a"), other.grants("b")
    assert [cluster for cluster in "ab" if other.edition(cluster) != before[cluster]] == [
        "a"
    ] and not on_a.halted
    assert [status_under(one, world.now_us) for one in (on_a, on_b)] == [Status.SUSPENDED, Status.CONFIRMED]
    as_release_0_3_reads_it = msgspec.convert(
        msgspec.to_builtins(on_a, builtin_types=[bytes])[:7], ExperimentGrant
    )
    assert status_under(as_release_0_3_reads_it, world.now_us) is Status.EXPIRED

    await other.suspend("eviction", (), ())
    assert other.records["eviction"].suspensions == (ON_A,), "a watcher with a stale view changes nothing"
    await other.suspend("eviction", (ON_A,), (replace(ON_A, until_us=world.now_us),))
    assert status_under(other.grants("a")[0], world.now_us) is Status.CONFIRMED


def test_a_full_history_forgets_only_small_suspensions_that_were_explained():
    spent = [replace(ON_A, from_us=T0 + n, until_us=T0 + S, suspect=False) for n in range(1400)]
    kept = replace(ON_A, until_us=T0 + S), replace(spent[0], clusters=()), ON_A
    stored = changes.suspend(ExperimentRecord.begin(experiment()), (), (*kept, *spent)).suspensions
    assert stored[:3] == kept and stored[-1] == spent[-1] and spent[0] not in stored


def test_running_totals_are_exact_whatever_the_stamp_and_outlast_seals():
    driver = Driver()
    driver.open(0)
    driver.join("s")
    driver.at(20).send("s", 20, rows([stamp(0)], [1, 19], [1e99, 0.1]), rows([], [19.5, 19.6], [2, math.nan]))
    count, before = driver.ledger.running_totals()["x"]
    assert count == 3
    driver.at(61).open(1)
    driver.send("s", 61, rows([stamp(0, status=Status.SUSPENDED)], [30], [0.25]))
    (seal,) = driver.settle(61)
    assert sum(seal.excluded["suspended"]) == 1
    count, after = driver.ledger.running_totals()["x"]
    assert (count, math.fsum([*after, *(-part for part in before)])) == (4, 0.25)


def test_running_totals_count_infinite_values_and_not_absent_ones():
    driver = Driver()
    driver.open(0)
    driver.join("s")
    driver.at(20).send("s", 20, rows([stamp(0)], [1, 2, 3, 4, 5], [7, math.inf, -math.inf, 1e300, math.nan]))
    count, parts = driver.ledger.running_totals()[infinities_of("x")]
    assert (count, sum(parts)) == (4, 3)
    assert driver.ledger.running_totals()[presence_of("x")] == (5, [4])


def test_running_totals_have_the_squares_of_values_and_an_absurd_one_hides_no_later_ones():
    driver = Driver()
    driver.open(0)
    driver.join("s")
    driver.at(20).send("s", 20, rows([stamp(0)], [1, 2], [1e99, 0.1]))
    _, before = driver.ledger.running_totals()[squares_of("x")]
    driver.at(30).send("s", 30, rows([stamp(0)], [21, 22, 23, 24], [0, 1, -3, 1500.3]))
    count, after = driver.ledger.running_totals()[squares_of("x")]
    assert (count, math.fsum([*after, *(-part for part in before)])) == (6, 1 + 9 + 1472**2)
