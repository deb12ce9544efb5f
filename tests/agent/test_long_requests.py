"""A doubt lasts until the requests that were under way in it have ended."""

import asyncio
from collections import Counter
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from switchback.agent.apps.measurements import to_rows
from switchback.ledger.seal import UnconfirmedSpan
from switchback.server.scans.export import export
from switchback.wire.batch import LongRequests, decode_batch
from switchback.wire.stamp import Status
from tests.agent.test_doubts import agent, at, new_owner, problems, withdrawn
from tests.agent.test_parts import NOW, sort, ticket
from tests.reports.logs import S
from tests.server.test_split import CLUSTER, RawClient, Reporter, quartered, scanned, seals, started, table
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

__all__ = ["new_owner"]


def served(owner, *requests, stamp=None, stream="s0", shift_us=0, metric="x", **fields):
    """One batch of requests, each the seconds at which it began and ended."""
    group = [stamp or owner.stamp(0)], sorted(ended for _, ended in requests), {metric: [1] * len(requests)}
    record = owner.batch(stream, None if shift_us else 0, group, shift_us=shift_us)
    long = LongRequests(at(min(requests)[0]), max(at(ended) - at(began) for began, ended in requests))
    batch = decode_batch(record.batch)
    batch = replace(batch, groups=(replace(batch.groups[0], long_requests=long),))
    return replace(record, batch=msgspec.msgpack.encode(batch), **fields)


async def seal_with(owner, *records, vouched=((1, 20),)):
    """The agent reports last, to a new owner."""
    await owner.tick(22, agent("g"), *records, *owner.apps(0))
    await owner.tick(22, checkpoint=True)
    await owner.take_over()
    await owner.tick(22, owner.report("g", 22, *vouched))
    await owner.settle(22)
    assert await problems(owner) == []
    return owner.seals[0]


async def test_all_that_ends_before_a_request_from_the_flip_is_excluded_with_it(new_owner):
    owner = await new_owner()
    seal = await seal_with(owner, served(owner, (0.5, 8)))
    assert seal.doubts == (UnconfirmedSpan("valkey", at(0), at(8) + 1),)
    assert withdrawn(seal) == 2 * 8 + 1 and seal.counts["included"] == 2 * 11
    raw = table([event async for event in export(owner.store, owner.scan("export"))], "raw")
    assert Counter(row["reason"] for row in raw) == {"cache_unconfirmed": 17, None: 24}


async def test_a_long_job_with_none_of_the_experiments_metrics_lengthens_no_doubt(new_owner):
    owner = await new_owner()
    seal = await seal_with(owner, served(owner, (0.5, 18), metric="job_s"))
    assert seal.doubts == (UnconfirmedSpan("valkey", at(0), at(1)),)


async def test_a_request_that_began_before_a_doubt_and_outlasted_it_is_excluded(new_owner):
    owner = await new_owner()
    seal = await seal_with(owner, served(owner, (6, 14)), vouched=[(0, 9), (10, 20)])
    assert seal.doubts == (UnconfirmedSpan("valkey", at(9), at(14) + 1),)


async def test_a_batch_that_was_cut_without_fleet_time_is_placed_by_its_shift(new_owner):
    owner = await new_owner()
    seal = await seal_with(owner, served(owner, (30.5, 38), shift_us=-30 * S))
    assert seal.doubts == (UnconfirmedSpan("valkey", at(0), at(8) + 1),)


async def test_slow_requests_that_fit_in_the_washout_cost_no_included_measurement(new_owner):
    owner = await new_owner()
    seal = await seal_with(owner, served(owner, *((n / 10, n / 10 + 3) for n in range(160))))
    assert (
        seal.doubts == (UnconfirmedSpan("valkey", at(0), at(4)),) and seal.counts["included"] == 2 * 14 + 140
    )


async def test_a_very_long_request_that_began_after_the_flip_counts(new_owner):
    owner = await new_owner()
    seal = await seal_with(owner, served(owner, (0.2, 0.7)), served(owner, (1.01, 18)))
    assert seal.doubts == (UnconfirmedSpan("valkey", at(0), at(1)),) and seal.counts["included"] == 2 * 14 + 1


async def test_a_request_that_is_excluded_anyway_lengthens_nothing(new_owner):
    owner = await new_owner()
    seal = await seal_with(
        owner,
        served(owner, (0.5, 18), stamp=owner.stamp(0, status=Status.APPLYING)),
        served(owner, (0.5, 18), stamp=owner.stamp(1)),
        served(owner, (0.5, 18), clock_in_doubt=True),
        served(owner, (0.5, 21)),
    )
    assert seal.doubts == (UnconfirmedSpan("valkey", at(0), at(1)),)


@pytest.mark.parametrize("seed", range(20))
async def test_no_request_that_touched_a_doubt_ends_outside_one(new_owner, seed):
    owner, random = await new_owner(), Random(seed)
    edges = sorted(random.uniform(0, 20) for _ in range(4))
    ends = sorted(random.uniform(0, 20) for _ in range(60))
    requests = [(max(0, ended - random.expovariate(1)), ended) for ended in ends]
    records = [served(owner, *requests[first : first + 6]) for first in range(0, 60, 6)]
    seal = await seal_with(owner, *records, vouched=zip([0, *edges[1::2]], [*edges[::2], 20], strict=True))
    for began, ended in requests:
        if any(began < to and since <= ended for since, to in (edges[:2], edges[2:])):
            assert any(doubt.from_us <= at(ended) < doubt.to_us for doubt in seal.doubts)


def test_an_http_client_s_request_began_when_its_first_stamp_was_issued():
    found = sort({"stamp": ticket(0)}, {"stamp": [ticket(2), ticket(9)]}, {"stamp": ticket(3)})
    (rows,) = to_rows(found.table, found.long_requests)
    assert rows.long_requests == LongRequests(NOW - 2 * S, 9 * S)
    assert sort({"stamp": ticket(0)}).long_requests == {}


@simulated
async def test_each_shard_lengthens_a_doubt_for_its_own_rows_and_audit_and_export_agree(monkeypatch):
    world = await started()
    experiment = world.experiment("alpha", [CLUSTER], block_us=20 * S, blocks=2)
    experiment = replace(experiment, start_us=(start_us := true_us() + 3 * S))
    await world.users.write("create", experiment)
    apps = [Reporter(world, experiment, digit * 32) for digit in "159d"]
    cache = Reporter(world, experiment, "f" * 32, "agent")
    for each in [*apps, cache]:
        await RawClient.join(world, each.stream, role=each.role)
    await quartered(world, monkeypatch)
    apps[0].took_s, apps[2].took_s = 2, 5
    await asyncio.gather(*(app.send(0, 40) for app in apps), cache.send(0, 40, set(range(40)) - {8}))
    await world.all_seal()
    seal = min(seals(world), key=lambda seal: seal.plan.block)
    assert [(each.shard, each.to_us - start_us) for each in seal.shard_doubts] == [
        ("", 10_500_001),
        ("80", 13_500_001),
    ]
    assert withdrawn(seal) == 3 + 1 + 6 + 1
    assert replace(seal, shard_doubts=()).digest() != seal.digest()
    assert (await scanned(world, "audit"))[-1].problems == []
    events = await scanned(world, "export")
    excluded = Counter(row["stream"][0] for row in table(events, "raw") if row["reason"])
    assert excluded == {"1": 3, "5": 1, "9": 6, "d": 1}
    shards = {doubt["shard"] for row in table(events, "sealed") for doubt in row["doubts"]}
    assert shards == {None, CLUSTER, f"{CLUSTER}/80"}
