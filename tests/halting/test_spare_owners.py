"""The watch asks an owner with no shard only when that might have to withhold treatment from a new one."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from switchback.server.placement.assignment import Assignment
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.membership import Membership
from switchback.server.watch.deltas import ShardTotals, TotalsSource, Watching
from verification.simulation.loop import simulated


def member(name, **fields):
    return Member(name=name, api_url=name, ingest_address="", pid=0, data_dir="", **fields)


@pytest.mark.parametrize(
    ("watching", "overflows", "owners"),
    [
        (Watching(), False, ["s1/1"]),
        (Watching(), True, ["s1/1", "s1/2"]),
        (Watching(failing=frozenset("e")), False, ["s1/1", "s1/2"]),
        (Watching(unstored={"e": ()}), False, ["s1/1", "s1/2"]),
    ],
)
async def test_who_is_asked(watching, overflows, owners):
    async def ask(peer, *_):
        asked.append(peer.name)
        return msgspec.msgpack.encode([[]])

    asked, membership = [], Membership(member("s1"))
    members = {name: member(name, worker_of="s1") for name in ("s1/1", "s1/2")}
    membership.follow(Assignment(members=members, owners={"a": "s1/1"}, overflows=overflows))
    await TotalsSource(SimpleNamespace(membership=membership), SimpleNamespace(ask=ask))._of_server(watching)
    assert sorted(asked) == owners


@simulated
async def test_a_slow_owner_gets_one_call_at_a_time_and_no_question_that_has_been_given_up():
    async def ask(_, __, body):
        calls.append(ages := [each.age_s for each in msgspec.msgpack.decode(body, type=list[Watching])])
        await asyncio.sleep(2 if len(calls) == 1 else 0.1)
        return msgspec.msgpack.encode([[ShardTotals("a", int(age), 0, {})] for age in ages])

    async def look(at_s, age_s):
        await asyncio.sleep(at_s)
        return [each.epoch for each in await source._of_server(Watching(age_s=age_s))]

    calls, membership = [], Membership(member("s1"))
    membership.follow(Assignment(members={"s1/1": member("s1/1", worker_of="s1")}, owners={"a": "s1/1"}))
    source = TotalsSource(SimpleNamespace(membership=membership), SimpleNamespace(ask=ask))
    assert await asyncio.gather(look(0, 1), look(0.2, 2), look(1, 3), look(1.5, 4)) == [[], [], [3], [4]]
    assert calls == [[1], [3, 4]]
