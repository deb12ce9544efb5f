"""A block waits for an agent's clients though the agent restarts, and a call's id is not taken for ever."""

import asyncio
from array import array
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from switchback.ledger import calls, sealing
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Leave, Mark
from switchback.schedule.grants import Schedule
from switchback.wire.batch import Rows, decode_batch, encode_batch
from switchback.wire.messages import Ack, Close, Send
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Stamp, Status
from switchback.wire.vouch import CacheReport, CallId
from tests.ledger.driver import T0, Driver, S, rows
from tests.server.clients import CLUSTER, RawClient, seals, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

A, B = "0" * 31 + "a", "0" * 31 + "b"


def batch_of(stream, second, report, *groups):
    batch = decode_batch(encode_batch(stream, 0, T0 + round(second * S), groups))
    return msgspec.structs.replace(batch, cache=report)


@pytest.mark.parametrize(
    ("serves_apps", "left_s", "block", "seals_s"),
    [
        (True, 59.8, 0, 68),
        (True, 60.1, 0, 68),
        (True, 30, 0, 68),
        (True, 59.8, 1, 128),
        (True, 30, 2, 183),
        (False, 59.8, 0, 63),
    ],
)
def test_a_block_waits_for_the_clients_of_an_agent_that_has_left(serves_apps, left_s, block, seals_s):
    driver = Driver()
    driver.open(block)
    driver.join(A)
    last = batch_of(A, left_s, CacheReport(node=NodeReport(serves_apps=serves_apps)))
    driver.at(left_s).apply(Deliver(msgspec.msgpack.encode(last), 0, False))
    driver.apply(Leave(A, None))
    driver.ledger = Ledger.restore(driver.ledger.checkpoint())
    assert driver.at(seals_s - 0.1).seal() == []
    assert sealing.next_step_us(driver.ledger.state, 0) == T0 + seals_s * S
    assert len(driver.at(seals_s).seal()) == 1


@pytest.mark.parametrize(("serves_apps", "seals_s"), [(True, 618), (False, 613)])
def test_a_mark_waits_until_an_agent_with_clients_is_due_to_report(serves_apps, seals_s):
    driver = Driver()
    driver.open(0, block_us=600 * S)
    driver.join(A)
    last = batch_of(A, 599, CacheReport(node=NodeReport(serves_apps=serves_apps)))
    driver.at(604).apply(Deliver(msgspec.msgpack.encode(last), 0, False))
    driver.at(606).apply(Mark(A, False, "me"))
    assert driver.at(seals_s - 0.1).seal() == []
    assert len(driver.at(seals_s).seal()) == 1


@pytest.mark.parametrize(
    ("digest", "call_id", "repeat"),
    [
        (1, None, True),
        (2, CallId(7, 70, 3600), True),
        (2, CallId(7, 71, 3600), False),
        (2, CallId(8, 70, 0), False),
        (2, CallId(7, 71, 7200), False),
    ],
    ids=[
        "from an older agent",
        "written anew",
        "other measurements",
        "another id",
        "an id that is free again",
    ],
)
def test_a_call_is_known_by_its_bytes_or_its_id(digest, call_id, repeat):
    state = Driver().at(10).ledger.state
    calls.note(state, first := CacheReport(call=1, call_id=CallId(7, 70, 0)), A)
    assert not calls.is_repeat(state, batch_of(A, 0, first))
    second = batch_of(B, 0, CacheReport(call=digest, call_id=call_id), rows([], [1, 2]))
    assert calls.is_repeat(state, second) == repeat


@pytest.mark.parametrize("forgets", ["for want of room", "with time"])
def test_a_call_that_may_repeat_a_forgotten_one_is_stored_and_named(forgets, monkeypatch):
    monkeypatch.setattr(calls, "MAX_CALLS", 8)
    (driver := Driver()).open(0)
    driver.at(60).open(1)
    driver.join(A, born=0)
    driver.join(B, born=0)

    def call(stream, number, second, taken_s):
        report = CacheReport(call=number, call_id=CallId(number, 0, T0 // S + taken_s))
        driver.send(stream, 0, rows([], [second]), cache=report)

    for number in range(9 if forgets == "for want of room" else 1):
        call(A, number, 20 + number, 20 + number)
    if forgets == "with time":
        calls.forget_old(driver.at(3 * 3600).ledger.state)
    driver.ledger = Ledger.restore(driver.ledger.checkpoint())
    call(B, 0, 20, 50)
    call(B, 100, 22, 50)
    seal = driver.ledger.seal("e", 0)
    named = [(each.stream, each.from_us, each.count) for each in seal.missing if each.reason == "uncertain"]
    assert named == [(B, T0 + 20 * S, 1)]
    assert seal.counts["excluded"] == (11 if forgets == "for want of room" else 3)


@pytest.mark.parametrize("is_forgotten", [True, False])
@simulated
async def test_an_old_retry_counts_once(monkeypatch, is_forgotten):
    """Each call has two batches. Calls that are younger than all that was forgotten count in full."""
    monkeypatch.setattr(calls, "MAX_CALLS", 8)
    world = await started()
    await world.users.write("create", world.experiment("e", [CLUSTER], block_us=20 * S))
    first, second = await RawClient.join(world), await RawClient.join(world)
    await asyncio.sleep(5)
    (plan,) = Schedule(world.records()[0]).plans(CLUSTER, 0, true_us())
    stamps, seqs, times_us = (Stamp("e", plan.version, 0, plan.arm, Status.CONFIRMED),), Counter(), {}

    async def send(client, groups, report=None):
        batch = decode_batch(encode_batch(client.stream, seqs[client], true_us() - 15 * S, groups))
        seqs[client] += 1
        client.say(Send(msgspec.msgpack.encode(replace(batch, cache=report))))
        assert await client.next(Ack)

    async def call(client, number):
        at_us = times_us.setdefault(number, true_us() - S // 10)
        for _ in range(2):
            report = CacheReport(call=number, call_id=CallId(number, 0, true_us() // S))
            await send(client, [Rows(stamps, [at_us], {"value": array("d", [1])})], report)

    await call(first, 0)
    await asyncio.sleep(2)
    for number in range(1, 9 if is_forgotten else 8):
        await call(first, number)
    await call(second, 0)
    await call(second, 100)
    for client in first, second:
        client.say(Close())
    await asyncio.sleep(30)
    await world.users.read()
    (seal,) = (each for each in seals(world) if each.plan.block == 0)
    assert seal.counts["included"] == seal.metrics["value"].sum == 2 * len(times_us)
    assert {reason: sum(counts) for reason, counts in seal.excluded.items()} == (
        {"retry": 2} if is_forgotten else {}
    )
