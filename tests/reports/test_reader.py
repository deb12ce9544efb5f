"""A read is current and right, or it fails, on any server and however much has been summarized."""

import asyncio
import random

import msgspec
import pytest
from blake3 import blake3
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.panel_parts import PartBuilder
from switchback.analysis.results import results
from switchback.errors import UnavailableError
from switchback.ledger.seal import (
    Clients,
    Death,
    Deaths,
    Explained,
    LateNote,
    Member,
    MetricSummary,
    Missing,
    Outlasting,
    OutlastingSummary,
    Requests,
    Seal,
    Vanished,
)
from switchback.log.chain import HEADS, Head, Reports
from switchback.log.reports import Link, read_link
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import Ref
from switchback.server.results import blocks as reports_blocks
from switchback.server.results import excerpts, follower
from switchback.server.results import reader as reader_module
from switchback.server.results.blocks import sealed_story
from switchback.server.results.reader import Reader
from switchback.server.results.summaries import SUMMARIES, Line
from switchback.server.results.verdicts import basis_of
from switchback.wire.stamp import Arm
from tests.reports.logs import Owner, S, listed, new_record


@pytest.fixture(autouse=True)
def small_summaries(monkeypatch):
    for name, value in {"PUBLISH_REPORTS": 1, "PUBLISH_REPORTS_PER_SHARD": 0, "INDEX_CHUNKS": 3}.items():
        monkeypatch.setattr(follower, name, value)


async def publish(meta, store):
    await Reader(meta, store).follower.publish_if_due()


async def check(reader, *owners, name="e"):
    """The list and the results are those of the whole seals."""
    experiment = owners[0].schedules[name].record
    seals = [seal for owner in owners for seal in owner.seals if seal.plan.experiment == name]
    lines = await listed(reader, name)
    assert [(line.digest, len(line.missing)) for line in lines] == [
        (s.digest(), len(s.missing)) for s in seals
    ]
    whole = Panel.of(seals)
    whole.set_late({o.cluster: {x.block: x.late for x in lines if x.cluster == o.cluster} for o in owners})
    served = await reader.analyze(experiment, results)
    assert msgspec.json.encode(served) == msgspec.json.encode(results(whole, experiment))
    return served


def digests(*owners):
    return [seal.digest() for owner in owners for seal in owner.seals]


async def shown(reader, **query):
    return [block.digest for block in await listed(reader, **query)]


async def late(owner, stream, block, count):
    group = [owner.stamp(block)], [block * 20 + 7] * count, {"x": [1] * count}
    await owner.step(owner.second, owner.batch(stream, None, group))


async def test_a_read_sees_every_seal_committed_before_it(reader, a, b):
    assert await shown(reader) == []
    for blocks in (1, 3, 1):
        await a.run(blocks)
        await b.run(1)
        assert await shown(reader) == digests(a, b)
    assert len(a.seals) == 5


async def test_reads_that_overlap_commits_never_miss_an_earlier_seal(reader, a):
    async def read():
        known = digests(a)[:-1]  # The last may still be on its way to the head.
        assert (await shown(reader))[: len(known)] == known

    async with asyncio.TaskGroup() as tasks:
        for _ in range(20):
            tasks.create_task(read())
            await a.run(1)
            tasks.create_task(read())


async def test_a_line_says_what_the_seal_says(reader, a):
    await a.run(1)
    (line,), (seal,) = await listed(reader), a.seals
    assert msgspec.to_builtins(line.counts) == {"included": 4, "washout": 4, "excluded": 0}
    assert (line.arm, line.roster_size, line.missing) == (seal.plan.arm.label, 2, [])
    assert (line.metrics["x"].count, line.metrics["x"].confirmed_count) == (4, 8)
    assert line.metrics["x"].sum == seal.metrics["x"].sum


async def test_an_unsealed_block_is_not_shown(reader, a):
    await a.run(1)
    await a.step(30, a.batch("s0", 30, ([a.stamp(1)], [27], {"x": [5]})))
    assert [block.block for block in await listed(reader)] == [0]
    assert await sealed_story(reader, "e", "a", 1) is None


async def test_pages_and_filters(reader, a, b, monkeypatch):
    monkeypatch.setattr(reports_blocks, "PAGE_BLOCKS", 4)
    await a.run(6)
    await b.run(6)
    assert await shown(reader) == digests(a, b)
    assert await shown(reader, clusters=["b"], blocks=range(4, 99)) == digests(b)[4:]


async def test_experiments_on_one_cluster_stay_apart(reader, meta, store):
    owner = Owner(meta, store, "a", new_record(), new_record("f"))
    await owner.run(2)
    for name in "ef":
        assert await shown(reader, name=name) == [
            s.digest() for s in owner.seals if s.plan.experiment == name
        ]


async def test_late_notes_add_up_beside_a_seal_that_does_not_change(reader, a):
    await a.run(2)
    await late(a, "s0", 0, 2)
    assert [block.late for block in await listed(reader)] == [2, 0]
    await late(a, "s0", 0, 3)
    await late(a, "s1", 0, 1)
    story = await sealed_story(reader, "e", "a", 0)
    assert [(note.node, note.count) for note in story.late] == [("node-s0", 5), ("node-s1", 1)]
    assert (story.seal.late, story.seal.digest) == (6, a.seals[0].digest())
    assert [member.node for member in story.detail.roster] == ["node-s0", "node-s1"]


async def test_an_unreachable_chain_fails_only_the_reads_that_need_it(reader, store, a, b):
    await a.run(1)
    await b.run(1)
    await listed(reader)
    await a.run(1)
    store.hidden.add(a.log.head.reports)
    await a.run(1)
    with pytest.raises(UnavailableError, match="seals of a cannot be read"):
        await listed(reader)
    assert await shown(reader, clusters=["b"]) == digests(b)
    store.hidden.clear()
    assert await shown(reader) == digests(a, b)


async def test_without_the_metadata_store_a_read_fails_rather_than_go_stale(reader, meta, a, monkeypatch):
    await a.run(1)
    await listed(reader)

    async def down(**_):
        raise UnavailableError("no quorum")

    monkeypatch.setattr(meta, "transact", down)
    with pytest.raises(UnavailableError, match="no quorum"):
        await listed(reader)


@pytest.mark.parametrize("seed", range(6))
async def test_warm_and_new_servers_agree_wherever_the_summaries_end(meta, store, monkeypatch, seed):
    rng = random.Random(seed)
    monkeypatch.setattr(follower, "_HELD_BYTES", rng.choice([0, 1 << 20]))
    monkeypatch.setattr(reader_module, "MAX_PANELS_BYTES", rng.choice([0, 1 << 20]))
    monkeypatch.setattr(reader_module, "MAX_LINES_BYTES", rng.choice([0, 3000, 1 << 20]))
    owners = [Owner(meta, store, cluster, new_record(), new_record("f", seed=2)) for cluster in "ab"]
    warm, lates = [Reader(meta, store) for _ in range(2)], 0
    while going := [owner for owner in owners if len(owner.seals) < 72]:
        await (owner := rng.choice(going)).run(rng.randint(1, 3), rng.choice([["s0", "s1"]] * 5 + [["s0"]]))
        if rng.random() < 0.3 and owner.cluster == "a":
            await late(owner, "s0", 0, 2)
            lates += 2
        if rng.random() < 0.6:
            await asyncio.gather(
                *(each.follower.publish_if_due() for each in rng.sample(warm, rng.randint(1, 2)))
            )
        await check(rng.choice([*warm, Reader(meta, store)]), *owners, name=rng.choice("ef"))
    for each in (*warm, Reader(meta, store)):
        assert (await check(each, *owners)).pairs >= 18
        story = await sealed_story(each, "e", "a", 0)
        assert story.seal.late == sum(note.count for note in story.late) == lates


async def test_a_new_server_reads_no_seal_that_is_summarized(meta, store, a, b):
    for _ in range(5):
        await a.run(4)
        await b.run(4)
        await publish(meta, store)
    for ref in (a.log.head.reports, b.log.head.reports):
        while ref:
            link = await read_link(store, ref)
            store.hidden.add(ref)
            ref = link.previous
    await late(a, "s0", 3, 2)
    assert len(store.hidden) >= 40
    found = await check(Reader(meta, store), a, b)
    assert found.late.control + found.late.treatment == 2


async def test_a_summary_that_cannot_be_reached_fails_the_read_and_is_never_skipped(meta, store, a, b):
    await a.run(13)
    await b.run(13)
    before = set(store.segments)
    await publish(meta, store)
    summaries = set(store.segments) - before
    await a.run(1)
    await b.run(1)
    for ref in summaries:
        store.hidden, reader = {ref}, Reader(meta, store)
        with pytest.raises(UnavailableError):
            await check(reader, a, b)
        store.hidden = set()
        await check(reader, a, b)


async def test_summaries_whose_every_copy_is_lost_are_made_again_from_the_seals(meta, store, a, b):
    await a.run(13)
    await b.run(13)
    before = set(store.segments)
    await publish(meta, store)
    store.hidden = set(store.segments) - before
    await publish(meta, store)
    await check(Reader(meta, store), a, b)


@pytest.mark.parametrize("index", range(4))
async def test_any_one_lost_segment_of_the_summaries_is_made_again_once(index, meta, store, a, b):
    await a.run(13)
    await b.run(13)
    before = set(store.segments)
    await publish(meta, store)
    lost = [ref for ref in store.segments if ref not in before][index]
    store.hidden, first, second = {lost}, Reader(meta, store), Reader(meta, store)
    for each in first, second:
        with pytest.raises(UnavailableError):
            await check(each, a, b)
    assert await first.summaries.give_up_if_lost()
    assert not await second.summaries.give_up_if_lost()
    await first.follower.publish_if_due()
    await check(second, a, b)


@pytest.mark.parametrize("is_lost", [False, True])
async def test_summaries_are_kept_through_an_outage_or_if_a_seal_is_lost_too(
    is_lost, meta, store, reader, a, b
):
    await a.run(13)
    await b.run(13)
    before = set(store.segments)
    await publish(meta, store)
    stored = (await meta.transact(read=[SUMMARIES])).entries
    store.hidden = set(store.segments) - before | {a.log.head.reports}
    with pytest.raises(UnavailableError):
        await check(reader, a, b)
    store.hidden = store.hidden if is_lost else set()
    assert not await reader.summaries.give_up_if_lost()
    assert (await meta.transact(read=[SUMMARIES])).entries == stored


async def test_reads_go_on_while_nothing_can_be_published(meta, store, reader, a, b, monkeypatch):
    async def full(*_):
        raise UnavailableError("the disks are full")

    await a.run(3)
    with monkeypatch.context() as patch:
        patch.setattr(store, "put", full)
        with pytest.raises(UnavailableError):
            await reader.follower.publish_if_due()
        await check(reader, a, b)
    await reader.follower.publish_if_due()
    await check(Reader(meta, store), a, b)


async def test_logs_without_summaries_are_taken_in_a_bounded_piece_at_a_time(meta, store, a, b, monkeypatch):
    monkeypatch.setattr(follower, "MAX_REPORTS", 7)
    await a.run(20)
    await b.run(20, ["s0"])
    readers = [Reader(meta, store) for _ in range(2)]
    await asyncio.gather(*(check(each, a, b) for each in readers))
    seals = await readers[0].seals("e", "ab")
    assert len(seals.chunks) >= 4
    assert sum(map(len, seals.recent.lines.values())) < 7


@pytest.mark.parametrize("summarized", [False, True])
async def test_what_was_followed_in_another_history_is_thrown_away(meta, store, reader, a, b, summarized):
    await a.run(14)
    await b.run(14)
    if summarized:
        await publish(meta, store)
    await check(reader, a, b)
    await meta.transact(delete=[a.log.key, b.log.key])
    other = Owner(meta, store, "a", new_record(seed=2))
    await other.run(2, streams=["s0"])
    await check(reader, other)
    await reader.follower.publish_if_due()
    await check(Reader(meta, store), other)


async def test_late_notes_count_from_any_shard_of_the_cluster_even_before_the_seal(meta, store, reader, a):
    link = Reports(2, None, [LateNote("a", "e", 0, "s9", "node-s9", 4)])
    (ref,) = await store.put("kept", [msgspec.msgpack.encode(link)])
    await meta.transact(put={HEADS + "a/80": msgspec.msgpack.encode(Head(reports=ref))})
    await publish(meta, store)
    assert await listed(reader) == []
    await a.run(1)
    await late(a, "s0", 0, 1)
    assert [block.late for block in await listed(reader)] == [5]


async def test_an_answer_is_worked_out_once_until_a_seal_or_a_late_note_comes(reader, a):
    calls = []

    def analysis(panel, _):
        calls.append(panel.sealed_until("a", range(99)))
        return calls[-1]

    for change in (a.run(2), a.run(1), late(a, "s0", 0, 1)):
        await change
        await asyncio.gather(*(reader.analyze(new_record(), analysis) for _ in range(3)))
    assert calls == [2, 3, 3]


@pytest.mark.parametrize("every_s", [15, 40, 85])
async def test_a_gap_in_a_clusters_blocks_across_the_ends_of_summaries(meta, store, reader, every_s):
    edited = new_record()
    for first_block, clusters in ((2, ["b"]), (6, ["a", "b"])):
        edited = replace(edited, horizon=first_block).extended(new_record(clusters=clusters).experiment, 0)
    owners = [Owner(meta, store, cluster, replace(edited, horizon=40)) for cluster in "ab"]
    for second in range(0, 175, 5):
        for owner in owners:
            await owner.step(second)
        if second % every_s == 0:
            await publish(meta, store)
        for each in (reader, Reader(meta, store)):
            await check(each, *owners)
    assert [block.block for block in await listed(reader, clusters=["a"])] == [0, 1, 6, 7]
    assert await sealed_story(reader, "e", "a", 3) is None
    assert (await basis_of(edited, reader)).key.split()[2] == "8"


def test_the_format_is_raised_when_a_summary_comes_to_hold_something_else():
    """If this fails, summaries that servers have stored no longer fit. Raise a `FORMAT`, then update this."""
    plan = BlockPlan("e", 0, 1, Arm.CONTROL, 0, 1200 * S, 300 * S, S, 1800 * S, ("x",))
    counts, builder, lines = tuple(range(100, 113)), PartBuilder(), []
    metrics = {"x": MetricSummary(600, 1.5, (3, 9), (200, 400), counts, (0.25,) * 13, (1,) * 13)}
    for block, reason in enumerate(("applying", "expired", "mixed", "cache_unconfirmed")):
        gaps = (Missing("s", "n", 400 * S, 1200 * S, ("silent", "dropped")[block % 2], block),)
        own = replace(plan, block=block, arm=Arm(block % 2))
        seal = Seal(
            "a", own, 0, (1,), (Member("s", "n", "app"),), gaps, counts, {reason: (block,) * 13}, metrics
        )
        of_a_relay = replace(
            seal,
            cluster="b",
            format=7,
            missing=tuple(Missing("s", client, 400 * S, 500 * S, "lost") for client in ("c1", "c2")),
            clients=Clients(2, ("c1", "c2")),
            deaths=Deaths(1, (Death("s", "c3", 600 * S, 601 * S),), 2),
            requests=Requests(1300, 7),
            outlasting=(Outlasting(Arm.TREATMENT, 3, {"x": OutlastingSummary(3, 4.5, (9,), (3,))}),),
            causes=(Explained("t", 0, 700 * S, "converging"),),
            units=(("x", "ms"),),
            own_suspensions=1,
            vanished=Vanished(5, ()),
            central=1,
        )
        for each in seal, of_a_relay:
            builder.add(each, each.digest())
            lines.append(Line.of(each))
    stored = blake3(msgspec.msgpack.encode((builder.build(), lines))).hexdigest(8)
    assert (SUMMARIES, stored) == ("summaries/5.14", "0cc4dfd8d609394b")


async def test_a_shard_with_no_seals_is_passed_too(meta, store, a):
    await a.run(2)
    await publish(meta, store)
    (idle,) = await store.put("kept", [msgspec.msgpack.encode(Reports(2, None, [], at_us=1))])
    await meta.transact(put={HEADS + "idle": msgspec.msgpack.encode(Head(reports=idle))})
    await publish(meta, store)
    store.hidden |= {idle, a.log.head.reports}
    await check(Reader(meta, store), a)
    assert len((await Reader(meta, store).seals("e", ["a"])).chunks) == 1


async def test_a_link_that_is_out_of_reach_is_not_passed_over(reader, store, a):
    """Only an operator knows that it will not return. `tests/backup/test_limits.py` gives one up."""
    await a.run(1)
    store.hidden.add(a.log.head.reports)
    await a.run(1)
    with pytest.raises(UnavailableError):
        await reader.follower.snapshot("later", ["a"])


@pytest.fixture
def a_burst(monkeypatch):
    monkeypatch.setattr(follower, "PUBLISH_BYTES", 0)
    monkeypatch.setattr(follower, "BURST_SHARDS", 1)
    monkeypatch.setattr(follower, "FOLLOW_EVERY_S", 0.01)


async def test_a_read_that_nobody_asked_for_leaves_a_burst_of_seals_to_the_publisher(
    a_burst, meta, store, reader, a, monkeypatch
):
    monkeypatch.setattr(follower, "PUBLISH_REPORTS", 1000)
    await a.run(4)
    gets = store.gets
    unasked = asyncio.ensure_future(reader.seals("e", ["a"]))
    await asyncio.sleep(0.1)
    assert not unasked.done() and store.gets == gets
    assert (await Reader(meta, store).seals("e", ["a"], asked=True)).sealed_until("a") == 4
    await publish(meta, store)
    seals = await unasked
    assert seals.sealed_until("a") == 4 and not seals.recent.lines


async def test_it_does_without_a_publisher_that_does_not_come(a_burst, reader, a, monkeypatch):
    monkeypatch.setattr(follower, "PUBLISHER_PATIENCE_S", 0.05)
    await a.run(4)
    assert (await reader.seals("e", ["a"])).sealed_until("a") == 4
    monkeypatch.setattr(follower, "PUBLISHER_PATIENCE_S", 600)
    await a.run(2)
    assert (await reader.seals("e", ["a"])).sealed_until("a") == 6


def excerpting(meta, store, ask, **named):
    return Reader(meta, store, excerpts=excerpts.Excerpts(store, lambda _: "other", ask), **named)


@pytest.mark.parametrize("seed", range(6))
async def test_readers_of_excerpts_agree_with_the_seals_whoever_answers(meta, store, monkeypatch, seed):
    rng, other = random.Random(seed), excerpts.Excerpts(store, None, None)
    monkeypatch.setattr(follower, "PUBLISH_BYTES", [0, 3000][seed % 2])
    monkeypatch.setattr(follower, "MOST_LINKS", [64, 64, 3][seed % 3])
    monkeypatch.setattr(excerpts, "_ANSWER_BYTES", rng.choice([2000, 1 << 20]))
    monkeypatch.setattr(excerpts, "_KEPT_BYTES", rng.choice([0, 1 << 20]))

    async def ask(_, question):
        if rng.random() < 0.2:
            raise UnavailableError("down")
        return await other.answer(question)

    owners = [Owner(meta, store, cluster, new_record(), new_record("f", seed=2)) for cluster in "ab"]
    warm = excerpting(meta, store, ask, is_dealt=lambda _: True)
    while going := [owner for owner in owners if len(owner.seals) < 72]:
        await (owner := rng.choice(going)).run(rng.randint(1, 3), rng.choice([["s0", "s1"]] * 5 + [["s0"]]))
        if rng.random() < 0.3:
            await late(owner, "s0", 0, 2)
        work = [check(warm, *owners, name=rng.choice("ef")) for _ in range(rng.randint(1, 3))]
        if rng.random() < 0.3:
            work.append(rng.choice([warm, Reader(meta, store)]).follower.publish_if_due())
        await asyncio.gather(*work)


async def test_a_dealt_experiment_s_read_needs_neither_the_publisher_nor_whole_links(a_burst, meta, store):
    owner = Owner(meta, store, "a", new_record(), new_record("f", seed=2))
    await owner.run(3)
    await publish(meta, store)
    await owner.run(2)
    other, answers = excerpts.Excerpts(store, None, None), []

    async def ask(_, question):
        answers.append(await other.answer(question))
        links = dict(msgspec.msgpack.decode(answers[-1], type=list[tuple[Ref, bytes]]))
        assert {each.experiment for part in links.values() for each in Link(part).encoded()} == {"e"}
        store.hidden |= links.keys()
        return answers[-1]

    reader = excerpting(meta, store, ask, is_dealt=lambda name: name == "e")
    assert (await reader.seals("e", ["a"])).sealed_until("a") == 5
    await check(reader, owner)
    assert len(answers) == 1
