"""An owner takes its next step while the last commits, and that commit then fails in every way."""

import asyncio
import contextlib
import contextvars
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.log import retention
from switchback.log.chain import HEADS, decode_head
from switchback.metadata.transaction import checked
from switchback.server.ingest import commit_loop, limits
from switchback.server.ingest.commit_loop import CommitLoop
from switchback.server.ingest.taken_step import TakenStep
from switchback.wire.messages import Ack, Close, Refuse, Send
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation import checkers, meta, scenario
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored
from verification.simulation.world import StuckError

TRIP_S = 0.3


def set_store_apart(world):
    world.network.apart_s = lambda *places: TRIP_S / 2 * (meta.PLACE in places)


class Overlaps:
    """Counts them, and finds any step that is stored behind a head which was never committed."""

    def __init__(self, monkeypatch):
        self.world, self.counts, self.stored_early, self.next = None, Counter(), [], None
        follow, store, drop = TakenStep.let_next_follow, CommitLoop._store, TakenStep.drop

        def following(step, guard):
            if (may := follow(step, guard)) and step.move and not self.is_committed(step.shard.log):
                self.counts["overlaps"] += 1
                if self.next:
                    self.next, _ = None, self.next()
            return may

        def storing(loop, steps, period):
            self.stored_early += [step for step in steps if not self.is_committed(step.shard.log)]
            return store(loop, steps, period)

        def dropping(step):
            self.counts["dropped"] += step.held and step.is_built_on
            drop(step)

        monkeypatch.setattr(TakenStep, "let_next_follow", following)
        monkeypatch.setattr(TakenStep, "drop", dropping)
        monkeypatch.setattr(CommitLoop, "_store", storing)

    def is_committed(self, log):
        value = msgspec.msgpack.encode(log.head)
        return any(each.value == value for each in reversed(self.world.install.metadata.writes))


def cut_for_a_while(world, *sides):
    asyncio.get_running_loop().call_later(1.2, world.network.cut(*sides, one_way=True))


def its_answer_is_lost(world, machine):
    cut_for_a_while(world, (meta.PLACE,), (machine.name,))


def it_is_lost_or_lands_late(world, machine):
    cut_for_a_while(world, (machine.name,), (meta.PLACE,))


def put(world, key, value):
    world.install.metadata.apply(checked(None, {key: msgspec.msgpack.encode(value)}, (), ()))


def another_owner_claims_the_shard(world, _):
    head = decode_head(world.install.metadata.entries[HEADS + CLUSTER].value)
    put(world, HEADS + CLUSTER, replace(head, epoch=head.epoch + 1))


def a_new_period_begins(world, _):
    policy = retention.policy_in(world.install.metadata.apply(checked(None, None, (), [retention.RETENTION])))
    period = retention.RetentionPeriod(policy.period + 1, true_us(), 0)
    put(world, retention.RETENTION, replace(policy, periods=(*policy.periods, period)))


def the_power_fails(_, machine):
    def fail():
        machine.server.process.kill()
        machine.disk.lose_power()

    loop = asyncio.get_running_loop()
    loop.call_later(0.05, fail, context=contextvars.Context())
    loop.call_later(2, machine.start, context=contextvars.Context())


DROPPING = [another_owner_claims_the_shard, a_new_period_begins]
FAULTS = [its_answer_is_lost, it_is_lost_or_lands_late, the_power_fails, *DROPPING]


async def busy_world(monkeypatch, seed):
    monkeypatch.setattr(limits, "BUDGET_BYTES", 4 << 10)
    overlaps = Overlaps(monkeypatch)
    world = overlaps.world = await started(3, seed)
    for _ in range(5):
        world.node(CLUSTER, rate=20)
    await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=8))
    set_store_apart(world)
    await asyncio.sleep(3)
    return world, overlaps


async def broken_promises(world):
    with contextlib.suppress(StuckError):
        await world.settle()
        return checkers.broken_promises(world.evidence, Stored(world.install))
    return {"progress": []}


async def with_fault(fault, seed, monkeypatch):
    world, overlaps = await busy_world(monkeypatch, seed)
    overlaps.next = lambda: fault(world, world.install.owner(CLUSTER))
    await world.until("steps overlap", lambda: overlaps.next is None, 10)
    return await broken_promises(world), overlaps


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize("fault", FAULTS)
@simulated
async def test_every_promise_holds_when_the_first_of_two_steps_is_struck(fault, seed, monkeypatch):
    broken, overlaps = await with_fault(fault, seed, monkeypatch)
    assert broken == {} and overlaps.stored_early == []
    assert overlaps.counts["dropped"] or fault not in DROPPING


@simulated
async def test_the_checks_find_a_step_that_does_not_wait_for_the_last(monkeypatch):
    async def hasty(_):
        await asyncio.sleep(0.01)

    monkeypatch.setattr(commit_loop, "_all_done", hasty)
    _, overlaps = await with_fault(another_owner_claims_the_shard, 1, monkeypatch)
    assert overlaps.stored_early


@pytest.mark.parametrize("seed", range(1, 4))
@simulated
async def test_experiments_that_start_at_once_lose_no_measurement_to_an_overlap(seed, monkeypatch):
    world, overlaps = await busy_world(monkeypatch, seed)
    for name in "beta", "gamma":
        await world.users.write("create", world.experiment(name, [CLUSTER]))
    assert await broken_promises(world) == {} and overlaps.counts["overlaps"]


@pytest.mark.parametrize("first", [1, 7])
def test_every_promise_holds_in_storms_with_a_far_store_and_small_steps(first, monkeypatch):
    overlaps, storm = Overlaps(monkeypatch), scenario._storm

    async def far_and_small(world, *rest):
        overlaps.world, limits.BUDGET_BYTES = world, 4 << 10  # The scenario puts it back.
        set_store_apart(world)
        await storm(world, *rest)
        world.network.apart_s = lambda *_: (
            0
        )  # Or split clusters, with a seal a step, would miss the deadline.

    monkeypatch.setattr(scenario, "_storm", far_and_small)
    results = [scenario.run_seed(seed) for seed in range(first, first + 6)]
    assert {each.seed: each.failures for each in results if each.failures} == {}
    assert overlaps.counts["overlaps"] > 20 and overlaps.stored_early == []


@simulated
async def test_a_sender_that_was_refused_is_not_served_by_the_next_step(monkeypatch):
    """Its Close would end the stream, as if the batches that were thrown away had never been."""
    monkeypatch.setattr(limits, "BUDGET_BYTES", 2 << 10)
    world = await started()
    client = await RawClient.join(world)
    set_store_apart(world)
    client.say(client.batch(0), Send(b"spoiled"), Close(next_seq=2))
    assert await client.next(Refuse)
    await asyncio.sleep(2)
    state = world.install.machines["s1"].server.shards[CLUSTER].state
    assert state.roster.active(client.stream) and not state.progress[client.stream].closed


@simulated
async def test_an_owner_that_is_behind_works_while_it_waits_for_the_store(monkeypatch):
    """Each step takes as long as a commit. One after the other, ten would take twenty trips."""
    monkeypatch.setattr(limits, "BUDGET_BYTES", 2 << 10)
    world, steps = await started(), CommitLoop._steps

    async def slow(*arguments):
        async for step in steps(*arguments):
            await asyncio.sleep(TRIP_S)
            yield step

    client = await RawClient.join(world)
    set_store_apart(world)
    monkeypatch.setattr(CommitLoop, "_steps", slow)
    client.say(*(client.batch(seq) for seq in range(11)))
    assert (await client.next(Ack)).next_seq == 1
    began_us = true_us()
    assert [(await client.next(Ack)).next_seq for _ in range(10)] == [*range(2, 12)]
    assert (true_us() - began_us) / SECOND_US / TRIP_S < 12


@simulated
async def test_an_owner_says_that_it_lags_only_while_a_long_backlog_lasts(monkeypatch):
    monkeypatch.setattr(limits, "BUDGET_BYTES", 2 << 10)
    world = await started()
    client, (owner,) = await RawClient.join(world), world.install.machines["s1"].server.owners.values()
    set_store_apart(world)
    client.say(*(client.batch(seq) for seq in range(100)))
    lags = []
    for wait_s in 8, 18, 13, 13:
        await asyncio.sleep(wait_s)
        lags.append(owner.owned.report().shards[CLUSTER].lags)
    assert lags == [False, True, False, False]
