"""Every copy of some packs is lost under load, and an operator gives them up."""

import asyncio
import math

import msgspec
import pytest

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import read_run
from switchback.backup.give_up import give_up_in
from switchback.clock import SECOND_US
from switchback.log import chain
from switchback.log.retention import RETENTION, policy_in
from switchback.segments.replicated import writer
from switchback.server.catalog import copies
from switchback.server.ingest import limits
from switchback.server.scans.audit import audit
from switchback.server.scans.scan import Scan, unexpired
from verification.simulation.loop import simulated
from verification.simulation.rebuilds import Operator, equip, packs_of
from verification.simulation.users import Users
from verification.simulation.world import World

BLOCKS = 60


async def read_seals(world):
    world.evidence.seen.clear()
    await Users(world.install).read()
    seals = {(seal.cluster, seal.plan.block): seal for _, seal in world.evidence.seen}
    assert len(seals) == len(world.evidence.seen)
    return seals


def spoilt_spans_us(world, cluster, gone):
    """What cannot be replayed without those packs: from the last followed step to a checkpoint."""

    def read(ref, kind):
        disk = next(each.disk for each in world.install.machines.values() if each.disk.holds(ref))
        return msgspec.msgpack.decode(bytes(disk.durable[ref.pack][ref.offset :][: ref.size]), type=kind)

    for key, entry in world.install.metadata.entries.items():
        if not key.startswith(chain.HEADS + cluster):
            continue
        head = chain.decode_head(entry.value)
        steps, ref = {}, head.tail
        while ref:
            segment = read(ref, chain.Segment)
            steps, ref = {ref: segment.step.at_us} | steps, segment.previous
        refs, at, end, end_us = list(steps), head.checkpoint, len(steps), math.inf
        while end:
            before = at and read(at.chapter, chain.Chapter)
            first = refs.index(before.segments[-1]) + 1 if before and before.segments else 0
            needed = [*refs[first:end], *([at.state] if at else [])]
            if any(ref.pack in gone for ref in needed) or (at and not first):  # Or it begins with a split.
                yield steps[refs[first - 2]] if first > 1 else before.at_us if before else 0, end_us
            at, end, end_us = before and before.previous, first, before and before.at_us


@pytest.mark.parametrize("seed", [*range(6), 23, 25])
@simulated
async def test_every_block_keeps_its_seal_or_is_named_as_lost(seed, monkeypatch):
    kinds, is_split = [("raw",), ("kept",), ("raw", "kept")][seed % 3], seed % 2
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 5)
    monkeypatch.setattr(writer, "PACK_BYTES", 4 << 10)
    monkeypatch.setattr(copies, "HEADS_EVERY_S", 3)
    monkeypatch.setattr(limits, "SPLIT_STREAMS", 2 if is_split else 100)
    world = World(seed)
    machines = world.install.machines.values()
    for machine in machines:
        equip(machine)
    await world.started()
    await world.users.write(
        "create", world.experiment("alpha", ["a", "b"], block_us=SECOND_US, blocks=BLOCKS)
    )
    for cluster in "aaab":
        world.node(cluster)
    await asyncio.sleep(20)
    published = await read_seals(world)
    for machine in machines:
        machine.server.process.kill()
    names = sorted({pack for machine in machines for pack in machine.disk.cache if pack.startswith(kinds)})
    gone = world.random.sample(names, len(names) // 4)
    spoilt_us = {cluster: list(spoilt_spans_us(world, cluster, gone)) for cluster in "ab"}
    for machine in machines:
        machine.disk.restore({pack: file for pack, file in machine.disk.durable.items() if pack not in gone})
        machine.start()
    await world.started()
    server = world.install.machines["s1"].server
    await server.process.spawn(give_up_in(Operator(server), packs_of(world.install), True, "me"))
    await asyncio.sleep(BLOCKS)

    (record,), seals = world.records(), await read_seals(world)
    assert seals.keys() == {
        (c, block) for c in "ab" for block in range(BLOCKS) if not record.is_lost(c, block)
    }
    assert all(seals.get(place, seal) == seal for place, seal in published.items())
    if len(kinds) == 1:
        assert published.keys() <= seals.keys()
    kept = read_run(Panel.of(seals.values()), record, record.lost_pairs())[0].kept
    assert list(kept) == [all((c, b) in seals for c in "ab" for b in (n, n ^ 1)) for n in range(BLOCKS)]
    await world.all_close()

    async def audited(cluster):
        _, heads = await chain.read_cluster_heads(server.meta, cluster)
        expiry = policy_in(await server.meta.transact(read=[RETENTION])).expiry
        digests = {block: seal.digest() for (its, block), seal in seals.items() if its == cluster}
        scan = Scan("audit", record, cluster, heads.pop(""), 0, digests, {}, expiry, (), heads)
        in_reach = {block for part in (await unexpired(server.store, scan)).scans for block in part.digests}
        return [event async for event in audit(server.store, scan)][-1], in_reach

    for cluster in "ab":
        found, in_reach = await server.process.spawn(audited(cluster))
        assert found.problems == [] and found.blocks > 15 and found.measurements
        assert in_reach >= {
            block
            for (its, block), seal in published.items()
            if its == cluster
            and (its, block) in seals
            and all(end < seal.plan.start_us or seal.sealed_us <= start for start, end in spoilt_us[its])
        }
