"""A wait for one node never stops another's rows from being stored, and memory stays bounded meanwhile."""

import asyncio

import msgspec
import pytest

from switchback.clock import SECOND_US
from switchback.ledger.packed_tallies import summaries_in
from switchback.ledger.records import Lost, TallyArchived, TallyPacked
from switchback.log import archive, chain
from switchback.log.reach import LostLinkError, read_archive
from switchback.segments.expiry import Expiry
from switchback.server.ingest import limits, step
from tests.server.clients import CLUSTER, started
from verification.simulation import audits, checkers
from verification.simulation.loop import simulated
from verification.simulation.nodes import EXPERIMENTS
from verification.simulation.rawlog import Stored

ROOM = 8
NOT_OVERDUE_BLOCKS = 13
"""Of one experiment, at a second each."""


@pytest.fixture
def applied(monkeypatch):
    """Every record, in a shard that has room for few summaries."""
    monkeypatch.setattr(limits, "OPEN_SUMMARIES", ROOM)
    records, apply = [], step.StepBuilder.apply
    monkeypatch.setattr(step.StepBuilder, "apply", lambda self, r: (records.append(r), apply(self, r)))
    return records


async def running(servers=1, blocks=120):
    world = await started(servers)
    nodes = [world.node(CLUSTER) for _ in range(4)]
    await asyncio.sleep(3)
    for name in EXPERIMENTS[:2]:
        fields = {"block_us": SECOND_US, "blocks": blocks, "missing_after_us": 90 * SECOND_US}
        assert await world.users.write("create", world.experiment(name, [CLUSTER], **fields))
    await asyncio.sleep(3)
    return world, nodes


def shards(world):
    machines = world.install.machines.values()
    return [each.held for machine in machines for each in machine.server.shards.values() if each.held]


async def keeps_every_promise(world):
    await world.settle()
    stored = Stored(world.install)
    assert checkers.broken_promises(world.evidence, stored) == {}
    assert await audits.problems(world.install, stored, world.random) == []


@pytest.mark.parametrize("also", ["nothing", "owners die", "a split"])
@pytest.mark.parametrize("absent", ["vanishes", "returns", "returns twice"])
@simulated
async def test_nodes_are_answered_and_close_while_blocks_wait(applied, monkeypatch, absent, also):
    world, (away, second, *healthy) = await running(3 if also == "owners die" else 1)
    away.crash() if absent == "vanishes" else away.process.pause()
    if absent == "returns twice":
        second.process.pause()
    for number in range(8):
        await asyncio.sleep(8)
        if also == "owners die" and number % 3 == 2:
            (machine := world.install.owner(CLUSTER)).server.process.kill()
            machine.start()
            await asyncio.sleep(5)
        if also == "a split" and number == 4:
            monkeypatch.setattr(limits, "SPLIT_STREAMS", 3)
        if absent == "returns twice" and number == 4:
            second.process.resume()
        healthy.append(world.node(CLUSTER))
        (leaving := healthy.pop(0)).close(3)
        await world.until("it has closed in order", lambda node=leaving: node.finished, 3, 0.1)
        for shard in shards(world):
            held = [each for each in shard.ledger.state.tallies if summaries_in(each)]
            assert len(held) <= ROOM + 2 * NOT_OVERDUE_BLOCKS
    assert len(shards(world)[0].ledger.state.tallies) > 100
    assert sum(isinstance(each, TallyArchived) for each in applied) > 40
    away.adopt() if absent == "vanishes" else away.process.resume()
    await keeps_every_promise(world)
    assert not any(seal.missing for _, seal in world.evidence.seen)
    assert all(node.client.last_stats.late == 0 for node in world.nodes if node.client.last_stats)


@simulated
async def test_a_healthy_cluster_archives_nothing_however_little_room_it_has(applied, monkeypatch):
    monkeypatch.setattr(limits, "OPEN_SUMMARIES", 1)
    world, _ = await running(blocks=30)
    await keeps_every_promise(world)
    assert not any(isinstance(each, TallyPacked) for each in applied)


@simulated
async def test_audit_does_not_believe_the_archive(applied, monkeypatch):
    async def twice_over(store, pointer, pages=archive.tally_pages):
        async for page in pages(store, pointer):
            yield page
            yield page

    monkeypatch.setattr(archive, "tally_pages", twice_over)
    world, (away, *_) = await running(blocks=40)
    away.process.pause()
    await asyncio.sleep(50)
    away.process.resume()
    await world.settle()
    problems = await audits.problems(world.install, Stored(world.install), world.random)
    assert problems and all("the raw measurements give the digest" in each for each in problems)


@pytest.mark.parametrize("chapter_segments", [1, 1000])
@simulated
async def test_a_backup_reaches_every_archived_tally(applied, monkeypatch, chapter_segments):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", chapter_segments)
    world, (away, *_) = await running()
    away.process.pause()
    await asyncio.sleep(50)
    shards(world)[0].ledger.tallies()  # As a checkpoint would.
    await asyncio.sleep(5.5)
    (shard,), disks, read = shards(world), audits._Disks(world.install, Expiry()), set()

    class Noting:
        async def get(self, ref):
            read.add(msgspec.msgpack.encode(ref))
            return await disks.get(ref)

    pages = {each.archived for each in shard.ledger.state.tallies if each.archived}
    await read_archive(Noting(), shard.log.head)
    assert len(pages) > 40 and pages <= read


@simulated
async def test_a_lost_page_holds_up_one_experiment_until_its_block_is_given_up(applied, monkeypatch):
    async def pages(store, pointer, readable=archive.tally_pages):
        async for page in readable(store, pointer):
            if lost in (pointer, page.previous):
                raise LostLinkError("no server can read it")
            yield page

    def still_open():
        return [plan.place for plan in shards(world)[0].ledger.state.open_plans()]

    monkeypatch.setattr(limits, "STEP_SEALS", 4)
    world, (away, *_) = await running(blocks=50)
    away.process.pause()
    await asyncio.sleep(70)
    tally = [each for each in shards(world)[0].ledger.state.tallies if each.archived][10]
    lost, (name, block) = tally.archived, tally.plan.place
    monkeypatch.setattr(archive, "tally_pages", pages)
    away.process.resume()
    await asyncio.sleep(40)
    assert still_open() == [(name, each) for each in range(block, 50)]
    monkeypatch.setattr("switchback.ledger.lost.records_due", lambda *_: [Lost(name, block, block + 1)])
    await asyncio.sleep(20)
    assert still_open() == []
