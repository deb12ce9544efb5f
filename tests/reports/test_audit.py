"""An audit passes an honest log, and finds each kind of lie."""

import asyncio
import contextlib
import os

import msgspec
import psutil
import pytest
from blake3 import blake3
from msgspec.structs import replace

from switchback.api.scans import Audited, Event
from switchback.errors import UnavailableError
from switchback.log.retention import Retention
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.store import Ref
from switchback.server.scans.audit import audit
from switchback.server.scans.pool import ScanPool
from tests.reports.logs import Owner, listed, new_record


async def audited(store, scan):
    return [event async for event in audit(store, scan)][-1]


def said(outcome):
    return [(problem.block, problem.problem) for problem in outcome.problems]


def padded(seal):
    return replace(seal, confirmed=(seal.confirmed[0] + 1, *seal.confirmed[1:]))


async def test_an_honest_log_passes(meta, store):
    owner = Owner(meta, store, "a", new_record(), new_record("f"))
    await owner.run(4)
    await owner.run(3, streams=["s0"])
    assert await audited(store, owner.scan("audit", "f")) == Audited("a", 7, 44, [])


async def test_a_cluster_that_an_edit_left_out_for_a_time(meta, store, reader):
    edited = new_record()
    for first_block, clusters in ((2, ["b"]), (6, ["a", "b"])):
        edited = replace(edited, horizon=first_block).extended(new_record(clusters=clusters).experiment, 0)
    owner = Owner(meta, store, "a", replace(edited, horizon=40))
    for second in range(0, 170, 5):
        await owner.step(second)
        blocks = await listed(reader)
    assert [(block.block, block.version) for block in blocks] == [(0, 1), (1, 1), (6, 3), (7, 3)]
    assert await audited(store, owner.scan("audit")) == Audited("a", 4, 0, [])


@pytest.mark.parametrize("block", [0, 7, 8, 9, 19])
async def test_one_block_is_audited_from_a_checkpoint_before_it(store, a, block):
    await a.run(20)
    assert await audited(store, a.scan("audit", blocks=range(block, block + 1))) == Audited("a", 1, 8, [])


@pytest.mark.parametrize(
    ("forge", "words"),
    [
        (lambda seal: (seal, "0" * 64), ["the log recorded"]),
        (lambda seal: (padded(seal), seal.digest()), ["the published seal has", "this server shows"]),
        (lambda seal: (padded(seal), padded(seal).digest()), ["the log recorded", "the published seal has"]),
    ],
)
async def test_a_seal_that_the_measurements_do_not_give(store, a, forge, words):
    await a.run(2)
    await a.run(1, forge=forge)
    await a.run(2)
    ((block, problem),) = said(await audited(store, a.scan("audit")))
    assert block == 2
    assert all(word in problem for word in words)


async def test_a_wrong_tally_in_a_checkpoint_is_not_trusted(store, a):
    await a.run(1)
    await a.step(30, a.batch("s0", 30, ([a.stamp(1)], [27], {"x": [5]})))
    a.ledger.state.tallies[0].confirmed[7] += 1
    await a.step(31, checkpoint=True)
    await a.run(1)
    assert [block for block, _ in said(await audited(store, a.scan("audit", blocks=range(1, 2))))] == [1]


async def test_an_index_that_shows_another_digest(store, a):
    await a.run(2)
    scan = a.scan("audit")
    scan.digests[1] = "f" * 64
    ((block, problem),) = said(await audited(store, scan))
    assert block == 1
    assert f"but this server shows {'f' * 64}" in problem


async def test_a_plan_that_is_not_the_schedules(store, a):
    await a.run(12)
    problems = said(await audited(store, replace(a.scan("audit"), record=new_record(seed=3))))
    assert problems
    assert all(problem.startswith("its arm is") for _, problem in problems)


async def test_a_block_that_was_skipped(store, a):
    await a.run(3)
    scan = a.scan("audit")
    del scan.digests[1]
    assert said(await audited(store, scan)) == [
        (1, "it is scheduled and a later block is sealed, but it has no seal")
    ]


async def test_any_unreadable_segment_or_report_fails_the_audit(store, a):
    needed = []
    await a.step(0)
    for _ in range(5):
        await a.run(1)
        needed += a.log.head.tail, a.log.head.reports
    for ref in needed:
        store.hidden = {ref}
        ((_, problem),) = said(await audited(store, a.scan("audit")))
        assert "cannot be read" in problem


@pytest.fixture
async def pool(meta, store, tmp_path):
    pool = ScanPool(store, meta, Retention(meta, store, lambda: None, int), tmp_path / "packs")
    yield pool
    await pool.close()
    assert not workers()


def workers():
    found = []
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.NoSuchProcess):  # Or a zombie, which any earlier test may have left.
            found += [child] * ("scans.worker" in " ".join(child.cmdline()))
    return found


async def last_event(pool, scan):
    return msgspec.json.decode([line async for line in pool.lines(scan)][-1], type=Event)


async def test_scans_share_a_few_child_processes(pool, store, a):
    await a.run(3)
    outcomes = await asyncio.gather(*(last_event(pool, a.scan("audit")) for _ in range(6)))
    assert outcomes == [Audited("a", 3, 24, [])] * 6
    assert len(workers()) == 2
    store.hidden = {a.log.head.tail}
    assert "no server has the segment" in (await last_event(pool, a.scan("audit"))).problems[0].problem


async def test_a_scan_reads_good_copies_itself_and_asks_for_the_rest(pool, store, a, tmp_path, monkeypatch):
    folder, asked = tmp_path / "packs", set()

    async def put(kind, segments, group=None):
        refs = [Ref(f"{kind}-{os.urandom(16).hex()}", 3, len(s), blake3(s).digest()) for s in segments]
        for ref, segment in zip(refs, segments, strict=True):
            (folder / ref.pack).write_bytes(b"abc" + segment)
            store.segments[ref] = segment
        return refs

    async def get(ref):
        asked.add(folder / ref.pack)
        return store.segments[ref]

    folder.mkdir()
    monkeypatch.setattr(store, "put", put)
    await a.run(30)
    monkeypatch.setattr(store, "get", get)
    raw = [folder / ref.pack for ref in store.segments if ref.pack.startswith("raw")]
    gone, damaged, hanging = raw[5:8]
    gone.unlink()
    damaged.write_bytes(damaged.read_bytes()[::-1])
    assert await last_event(pool, a.scan("audit")) == Audited("a", 30, 240, [])
    assert {gone, damaged} <= asked
    assert len(asked) < len(raw) / 2
    hanging.unlink()
    os.mkfifo(hanging)  # Opening it never returns.
    assert await last_event(pool, a.scan("audit")) == Audited("a", 30, 240, [])
    assert hanging in asked


async def test_an_abandoned_or_killed_scan_does_not_spoil_the_next(pool, a):
    await a.run(30)
    async with contextlib.aclosing(pool.lines(a.scan("audit"))) as lines:
        await anext(lines)
    with pytest.raises(UnavailableError, match="ended early"):
        async for _ in pool.lines(a.scan("audit")):
            for worker in workers():
                with contextlib.suppress(psutil.NoSuchProcess):
                    worker.kill()
    assert await last_event(pool, a.scan("audit")) == Audited("a", 30, 240, [])


async def test_a_block_that_sealed_before_a_late_halt_landed_passes(store, a):
    await a.run(3)
    scan = a.scan("audit")
    brief = replace(scan.record.experiment, lease_us=1_000_000)
    halted = replace(ExperimentRecord.begin(brief), horizon=40, halted_us=brief.start_us)
    assert halted.blocks == 1
    assert await audited(store, replace(scan, record=halted)) == Audited("a", 3, 24, [])


async def test_late_measurements_that_cannot_be_read_fail_the_audit(store, a):
    await a.run(2)
    await a.step(50, checkpoint=True)
    await a.step(51, a.batch("s0", 50, ([a.stamp(1)], [27], {"x": [5]})))
    late = a.log.head.tail
    await a.step(52)
    await a.step(53, checkpoint=True)
    scan = a.scan("audit", blocks=range(2), late={1: 1})
    assert said(await audited(store, scan)) == []
    store.hidden = {late}
    ((block, problem),) = said(await audited(store, scan))
    assert block == 1 and "late measurements" in problem


async def test_a_block_is_audited_though_the_checkpoint_before_it_is_lost(store, a):
    await a.run(4)
    store.hidden.add(a.log.head.checkpoint.state)
    whole, one = [
        said(await audited(store, a.scan("audit", blocks=blocks))) for blocks in (None, range(3, 4))
    ]
    assert one == whole
