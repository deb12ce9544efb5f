"""Whatever happens to an experiment, a panel that was kept gives the answers of one that is made afresh."""

import asyncio
import random
import threading

import msgspec
import pytest
from msgspec.structs import replace

from switchback.analysis.results import pilot, results
from switchback.errors import InputError
from switchback.log.chain import HEADS
from switchback.schedule.suspensions import Suspension, Trip
from switchback.schedule.versions import Gap, Loss, SetAside
from switchback.server.results import follower
from switchback.server.results.reader import Reader
from switchback.server.results.summaries import SUMMARIES
from switchback.server.results.verdicts import basis_of, judged
from switchback.web.overview import findings
from tests.reports.logs import BLOCK_S, T0, Owner, S, new_record


def start_us(block):
    return T0 + block * BLOCK_S * S


def futures(run, block):
    """What may become of a history at an even block."""
    at_us, firsts = start_us(block), {"a": block - 1, "b": block - 2}
    aside = SetAside(from_us=start_us(2), to_us=start_us(3), reason="r", created_us=at_us, author="")
    gap = Gap(cause="restore", first_blocks=firsts, end_block=block, created_us=at_us, author="")
    loss = Loss(restored_us=at_us, leases_end_us=at_us + S, first_blocks=firsts)
    restored = replace(run, halted_us=start_us(block - 2), loss=loss)
    edited = replace(run, horizon=block).extended(new_record(clusters="cb").experiment, at_us)
    trip = Trip(metric="x", rule="twice_as_bad")
    on_a = Suspension(
        trip=trip, from_us=at_us, clusters=("a",), worst_cluster="a", treated_us=at_us, harmed_us=at_us
    )
    ended = replace(on_a, until_us=at_us + S)
    suspensions = (
        on_a,
        replace(on_a, clusters=()),
        ended,
        replace(ended, recovered_us=at_us),
        replace(ended, clusters=("b",)),
    )
    return [
        *(
            replace(run, suspensions=(each,), halted_us=halt)
            for each in suspensions
            for halt in (None, at_us + S)
        ),
        run,
        replace(edited, horizon=run.horizon),
        replace(run, halted_us=at_us),
        replace(run, set_asides=(aside,)),
        replace(run, gaps=(gap,)),
        replace(run, repeated_from_us=at_us),
        restored,
        replace(restored, loss=replace(loss, halted_us=at_us + S)),
    ]


async def answer(reader, run, analysis):
    try:
        return msgspec.json.encode(await reader.analyze(run, analysis), enc_hook=lambda array: array.tolist())
    except InputError as error:
        return str(error)


@pytest.mark.parametrize("seed", range(3))
async def test_a_kept_panel_answers_as_a_fresh_one(meta, store, monkeypatch, seed):
    for name, value in {"PUBLISH_REPORTS": 1, "PUBLISH_REPORTS_PER_SHARD": 0, "INDEX_CHUNKS": 3}.items():
        monkeypatch.setattr(follower, name, value)
    draw, run = random.Random(seed), new_record(clusters="abc", seed=seed)
    owners = [Owner(meta, store, cluster, run) for cluster in "abc"]
    kept, backups = Reader(meta, store, lambda _: True, lambda _: True), []

    async def check():
        if draw.random() < 0.6:
            await draw.choice([kept, Reader(meta, store)]).follower.publish_if_due()
        for future in draw.sample(futures(run, draw.randrange(4, 24, 2)), 3):
            for analysis in results, findings, pilot:
                assert await answer(kept, future, analysis) == await answer(
                    Reader(meta, store), future, analysis
                )

    for turn in range(10):
        for owner in owners:
            await owner.run(draw.randint(2, 4))
        await check()
        owner, block = draw.choice(owners), draw.randrange(2 * turn + 2)
        rows = [owner.stamp(block)], [block * BLOCK_S + 10], {"x": [1.0]}
        await owner.step(owner.second, owner.batch("s0", None, rows))
        await check()
        backups.append({HEADS + each.cluster: msgspec.msgpack.encode(each.log.head) for each in owners})
        if turn == 6:  # As a rebuild does.
            await meta.transact(delete=[SUMMARIES])
    assert (await kept.seals("e", "abc")).recent.late == 10

    whole = (await kept.analyze(run, results)).seals.count
    await meta.transact(put=backups[4], delete=[SUMMARIES])
    await check()
    assert 30 <= (await kept.analyze(run, results)).seals.count < whole


@pytest.mark.parametrize("sealed", [18, 40])
async def test_a_verdict_changes_only_with_its_basis(meta, store, sealed):
    run, reader, by_key = new_record(clusters="abc"), Reader(meta, store), {}
    for cluster in "abc":
        await Owner(meta, store, cluster, run).run(sealed)
    for future in futures(run, 20):
        found = judged(await reader.analyze(future, results))
        assert by_key.setdefault((await basis_of(future, reader)).key, found) == found


async def test_results_are_worked_out_once_for_each_pair_however_its_seals_trickle_in(
    meta, store, monkeypatch
):
    for name, value in {"PUBLISH_REPORTS": 1, "PUBLISH_REPORTS_PER_SHARD": 0}.items():
        monkeypatch.setattr(follower, name, value)
    run, reader, answers = new_record(clusters="abc"), Reader(meta, store), []
    owners = [Owner(meta, store, cluster, run) for cluster in "abc"]
    for owner in owners:
        await owner.run(14)
    for turn, owner in enumerate(owners * 4):
        await reader.follower.publish_if_due()
        await owner.run(1)
        answers.append(await reader.analyze(moved := replace(run, horizon=20 + turn // 2 * 2), results))
        assert msgspec.json.encode(answers[-1]) == await answer(Reader(meta, store), moved, results)
    assert len(set(map(id, answers))) == 3


async def test_reads_that_wait_for_one_analysis_do_not_queue_behind_the_next(meta, store, monkeypatch):
    def slow(*_):
        return may_end.wait()

    monkeypatch.setattr("switchback.server.results.reader.SMALL_SERIES", 0)
    run, other, reader, may_end = (
        new_record(),
        new_record(name="other"),
        Reader(meta, store),
        threading.Event(),
    )
    asked = (run, results), (run, results), (other, slow)
    seals = [await reader.seals(each.name, each.clusters()) for each, _ in asked]
    *reads, last = (
        asyncio.create_task(reader._analyze(*asked[n], (), seals[n], keep=True)) for n in range(3)
    )
    _, waiting = await asyncio.wait(reads, timeout=60)
    may_end.set()
    assert await last and not waiting and reads[0].result() is reads[1].result()
