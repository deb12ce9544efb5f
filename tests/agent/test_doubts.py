"""Measurements are excluded for every span in which an unstamping cache was not vouched for."""

import contextlib
import io
import math
from collections import Counter
from random import Random

import msgspec
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from switchback.api.scans import Chunk
from switchback.errors import UnavailableError
from switchback.ledger.records import Join, Leave, Open, Sealed, Step, Withdraw
from switchback.ledger.refold import everything
from switchback.ledger.seal import UnconfirmedSpan
from switchback.ledger.targets import MAX_TARGETS, OTHERS, Targets
from switchback.log.chain import LogWriter
from switchback.log.policy import Policy, RetentionPeriod
from switchback.log.retention import RETENTION
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.grants import Schedule
from switchback.segments.expiry import Expiry
from switchback.server.ingest.errands import Errand, ErrandList, Stores, run
from switchback.server.ingest.refolder import Refolder
from switchback.server.scans.audit import audit
from switchback.server.scans.export import export
from switchback.wire.batch import decode_batch
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheReport, CacheState, Vouch
from tests.reports.logs import BLOCK_S, T0, MemoryStore, Owner, S, new_record
from verification.simulation.loop import simulated


def at(second):
    return T0 + round(second * S)


class RefoldingOwner(Owner):
    """Seals through the server's `Refolder`, and can be taken over."""

    async def begin(self):
        await self.step(0)
        self.errands, self.undone = ErrandList(), []
        self.refolder = Refolder(self.errands)
        return self

    async def take_over(self):
        self.refolder.stop()
        self.refolder = Refolder(self.errands)
        self.log = await LogWriter.claim(self.meta, self.cluster, "heir")
        before, self.ledger = self.ledger, await self.log.load(self.store)
        assert self.ledger.state.targets == before.state.targets

    async def tick(self, second, *records, checkpoint=False, forge=lambda taken: taken):
        ledger = self.ledger
        state_before = ledger.checkpoint() if checkpoint else None
        plans = self.schedules["e"].plans(self.cluster, ledger.state.opened["e"] + 1, at(second))
        step = Step(at(second), round(second * S), [*map(Open, plans), *records])
        reports = ledger.replay(step)
        for plan, taken in self.refolder.ready(ledger, self.log.head, ledger.due()):
            if taken == "everything":
                taken = everything(ledger.tally(plan.experiment, plan.block))
            if taken := taken and forge(taken):
                ledger.apply(taken)
                step.records.append(taken)
            self.seals.append(seal := ledger.seal(plan.experiment, plan.block))
            step.records.append(Sealed(plan.experiment, plan.block, seal.digest()))
            reports.append(seal)
        draft = self.log.draft(step, reports, state_before)
        refs = await self.store.put("raw", draft.raw), await self.store.put("kept", draft.kept)
        head = self.log.next_head(draft, *refs)
        outcome = await self.meta.transact(put={self.log.key: msgspec.msgpack.encode(head)})
        self.log.committed(head, outcome.revision, at(second))
        self.undone = [each for each in self.undone + self.errands.take() if each.wanted and not each.result]
        for errand in self.undone:
            with contextlib.suppress(UnavailableError):
                errand.result = await errand.work(Stores(self.meta, self.store))

    async def settle(self, second, **options):
        for later in (4, 4.25, 4.5):
            await self.tick(second + later, **options)

    def report(self, stream, watermark_s, *spans, arm=None, **fields):
        vouches = []
        for from_s, to_s in spans:
            stamp = self.stamp(int(from_s // BLOCK_S))
            vouches.append(Vouch("e", stamp.version, stamp.arm if arm is None else arm, at(from_s), at(to_s)))
        record = self.batch(stream, watermark_s)
        batch = replace(decode_batch(record.batch), cache=CacheReport(tuple(vouches), **fields))
        return replace(record, batch=msgspec.msgpack.encode(batch))

    def apps(self, block):
        """One measurement a second from each app, at the half second."""
        seconds = [block * BLOCK_S + second + 0.5 for second in range(BLOCK_S)]
        group = [self.stamp(block)], seconds, {"x": seconds}
        return [self.batch(stream, (block + 1) * BLOCK_S, group) for stream in ("s0", "s1")]


@pytest.fixture
async def new_owner(tmp_path):
    meta = SqliteMeta(tmp_path / "meta.sqlite")
    yield lambda cluster="a": RefoldingOwner(meta, MemoryStore(), cluster, new_record()).begin()
    await meta.close()


def agent(stream, born_s=0, name="valkey"):
    return Join(stream, name, "agent", at(born_s))


def withdrawn(seal):
    return sum(seal.excluded.get("cache_unconfirmed", ()))


async def problems(owner):
    return [event async for event in audit(owner.store, owner.scan("audit"))][-1].problems


async def test_a_cache_vouched_for_throughout_excludes_nothing_and_reads_no_log(new_owner):
    owner = await new_owner()
    await owner.tick(20, agent("g"), *owner.apps(0), owner.report("g", 20, (0, 7), (7, 20)))
    await owner.settle(20)
    assert (owner.seals[0].doubts, owner.seals[0].excluded, owner.store.gets) == ((), {}, 0)


async def test_a_silent_agent_leaves_the_rest_of_the_block_in_doubt(new_owner):
    owner = await new_owner()
    await owner.tick(12, agent("g"), owner.report("g", 12, (0, 12)))
    await owner.tick(20, *owner.apps(0))
    await owner.settle(20)
    (seal,) = owner.seals
    assert seal.doubts == (UnconfirmedSpan("valkey", at(12), at(20)),) and withdrawn(seal) == 16
    assert [gap.stream for gap in seal.missing] == ["g"]


async def test_a_block_in_doubt_whose_raw_data_has_expired_is_excluded_whole(new_owner, monkeypatch):
    owner = await new_owner()
    await owner.tick(12, agent("g"), owner.report("g", 12, (0, 12)))
    await owner.tick(20, *owner.apps(0))
    owner.store.hidden = set(owner.store.segments)
    await owner.settle(20, checkpoint=True)
    assert not owner.seals, "data that is only out of reach is waited for"
    monkeypatch.setattr(Expiry, "covers_any", lambda _, refs: not owner.store.hidden.isdisjoint(refs))
    policy = Policy(keep_us=S, periods=(RetentionPeriod(1, 1, 1),))
    await owner.meta.transact(put={RETENTION: msgspec.msgpack.encode(policy)})
    await owner.settle(21)
    assert withdrawn(owner.seals[0]) == 40


async def test_a_cache_outlives_its_agent_until_it_is_retired(new_owner):
    owner = await new_owner()
    await owner.tick(20, agent("g"), *owner.apps(0), owner.report("g", 20, (0, 20)), Leave("g", None))
    await owner.tick(40, *owner.apps(1))
    await owner.settle(40)
    assert owner.store.gets == 0, "a doubt over a whole block needs no raw data"
    retiring = Join("r", "valkey", "app", at(45)), owner.report("r", 45, retired_us=at(45)), Leave("r", None)
    await owner.tick(45, *retiring)
    await owner.tick(80, agent("g"), Leave("g", None), *owner.apps(2), *owner.apps(3))
    await owner.settle(80)
    assert [withdrawn(seal) for seal in owner.seals] == [0, 40, 10, 0]
    assert owner.seals[1].metrics["x"].buckets == ()
    assert await problems(owner) == []


async def test_a_cache_learned_of_only_afterwards(new_owner):
    owner = await new_owner()
    await owner.tick(20, *owner.apps(0), checkpoint=True)
    await owner.tick(22, agent("g", 15), owner.report("g", 22, (16, 20), serving_since_us=at(8)))
    await owner.settle(22)
    assert (
        owner.seals[0].doubts == (UnconfirmedSpan("valkey", at(8), at(16)),)
        and withdrawn(owner.seals[0]) == 16
    )


async def test_the_other_arm_and_another_cache_vouch_for_nothing(new_owner):
    owner = await new_owner()
    other = Arm(1 - owner.stamp(0).arm)
    reports = owner.report("g", 20, (0, 20), arm=other), owner.report("h", 20, (0, 20))
    await owner.tick(20, agent("g"), agent("h", name="second"), *owner.apps(0), *reports)
    await owner.settle(20)
    assert owner.seals[0].counts == {"included": 0, "washout": 0, "excluded": 40}


async def test_an_experiment_that_does_not_touch_the_cache_needs_no_vouch(new_owner):
    owner = await new_owner()
    await owner.tick(1, agent("g"), owner.report("g", 1, unaffected=(("e", 1),)), Leave("g", None))
    await owner.tick(20, *owner.apps(0))
    await owner.settle(20)
    assert owner.seals[0].doubts == ()


async def test_a_span_in_which_the_cache_served_nothing_needs_no_vouch(new_owner):
    owner = await new_owner()
    report = owner.report("g", 20, (0, 5), idle=((at(4), at(9)), (at(12), at(30))))
    await owner.tick(20, agent("g"), *owner.apps(0), report)
    await owner.settle(20)
    assert owner.seals[0].doubts == (UnconfirmedSpan("valkey", at(9), at(12)),)
    assert await problems(owner) == []


def test_retired_caches_are_forgotten_once_no_open_block_needs_them():
    caches, schedule = Targets(), Schedule(new_record())
    for second in range(100):
        plans, name = schedule.plans("a", second // BLOCK_S, at(second)), f"cache-{second}"
        caches.enrol(name, at(second - 1))
        report = CacheReport(retired_us=at(second), state=CacheState(at(second), "down"))
        caches.take(name, report, plans, at(second))
    assert list(caches.known) == [f"cache-{second}" for second in range(81, 100)]
    assert len(caches.doubts(plans[0])) == 19 and caches.troubles("a", (), plans, at(99)) == []


def test_caches_that_vanish_take_bounded_room_and_stay_in_doubt():
    caches, (plan,) = Targets(), Schedule(new_record()).plans("a", 0, at(0))
    for number in range(MAX_TARGETS + 100):
        caches.enrol(f"cache-{number}", at(number))
    assert len(caches.known) == MAX_TARGETS
    assert caches.doubts(plan) == (UnconfirmedSpan(OTHERS, at(0), at(20)),)


def test_an_older_report_does_not_replace_what_a_cache_is_owed():
    caches = Targets()
    for second, pending in (2, b"owed"), (1, b""):
        caches.take("v", CacheReport(state=CacheState(at(second), pending_restore=pending)), [], at(3))
    assert caches.state_of("v").pending_restore == b"owed"
    assert [each.trouble for each in caches.troubles("a", (), [], at(3))] == ["left_on_treatment"]
    assert caches.troubles("a", {"v"}, [], at(3)) == []


@simulated
async def test_an_owner_repeats_an_errand_until_it_has_a_result():
    answers = [UnavailableError("no copy answers"), None, "refolded"]

    async def work(_):
        if isinstance(answer := answers.pop(0), Exception):
            raise answer
        return answer

    await run(errand := Errand("its raw data", work), None, "a")
    assert errand.result == "refolded"


async def test_a_block_waits_for_raw_data_that_cannot_be_read(new_owner):
    owner = await new_owner()
    await owner.tick(20, agent("g"), *owner.apps(0), owner.report("g", 20, (3, 20)))
    owner.store.hidden = {owner.log.head.tail}
    await owner.settle(20)
    assert owner.seals == []
    owner.store.hidden = set()
    await owner.settle(21)
    assert withdrawn(owner.seals[0]) == 6


async def test_a_measurement_that_comes_during_the_refold_is_withdrawn_too(new_owner):
    owner = await new_owner()
    await owner.tick(20, agent("g"), *owner.apps(0), owner.report("g", 20, (3, 20)))
    await owner.tick(24)
    await owner.tick(24.25, owner.batch("s0", 24, ([owner.stamp(0)], [1], {"x": [1]})))
    await owner.settle(25)
    assert withdrawn(owner.seals[0]) == 7


@pytest.mark.parametrize("forge", [lambda _: None, lambda taken: Withdraw("e", 0, taken.counts, {})])
async def test_the_audit_does_not_trust_what_the_owner_withdrew(new_owner, forge):
    owner = await new_owner()
    await owner.tick(20, agent("g"), *owner.apps(0), owner.report("g", 20, (9, 20)))
    await owner.settle(20, forge=forge)
    assert [problem.block for problem in await problems(owner)] == [0]


@pytest.mark.parametrize("seed", range(12))
async def test_withdrawing_equals_never_having_sent(new_owner, seed):
    """Bit for bit, through checkpoints and takeovers. The audit and the export agree."""
    random = Random(seed)
    owner, plain = await new_owner(), await new_owner("b")
    await owner.tick(0, agent("g"), agent("h", name="second"))
    excluded = Counter()
    for second in range(0, 3 * BLOCK_S, 2):
        block = second // BLOCK_S
        spans = {
            name: (second + random.choice([0, 0, 0.3]), second + random.choice([2, 2, 1.1])) for name in "gh"
        }
        records, kept = [owner.report(name, second + 2, span) for name, span in spans.items()], []
        for stream in ("s0", "s1"):
            seconds = sorted(second + random.randrange(20) / 10 for _ in range(30))
            values = [random.choice([math.nan, 0.0, 1e30, -1, 1]) * random.random() for _ in seconds]
            sure = [
                row
                for row in zip(seconds, values, strict=True)
                if all(at(low) <= at(row[0]) < at(high) for low, high in spans.values())
            ]
            excluded[block] += len(seconds) - len(sure)
            records.append(owner.batch(stream, second + 2, ([owner.stamp(block)], seconds, {"x": values})))
            group = [plain.stamp(block)], [row[0] for row in sure], {"x": [row[1] for row in sure]}
            kept.append(plain.batch(stream, second + 2, group))
        await owner.tick(second + 2, *records, checkpoint=random.random() < 0.2)
        await plain.tick(second + 2, *kept)
        if random.random() < 0.2:
            await owner.take_over()
    await owner.settle(3 * BLOCK_S)
    await plain.settle(3 * BLOCK_S)
    await owner.take_over()

    assert [withdrawn(seal) for seal in owner.seals] == [excluded[block] for block in range(3)]
    for seal, expected in zip(owner.seals, plain.seals, strict=True):
        assert seal.confirmed == expected.confirmed
        assert msgspec.msgpack.encode(seal.metrics) == msgspec.msgpack.encode(expected.metrics)
    assert await problems(owner) == []
    events = [event async for event in export(owner.store, owner.scan("export"))]
    data = b"".join(event.data for event in events if isinstance(event, Chunk) and event.table == "raw")
    rows = pq.read_table(io.BytesIO(data)).to_pylist()
    assert Counter(row["block"] for row in rows if row["reason"] == "cache_unconfirmed") == excluded
    assert sum(row["tally"] == "included" for row in rows) == sum(s.counts["included"] for s in owner.seals)
