"""An export has every stored measurement of the sealed blocks, once, and nothing else."""

import json
import math
import random
import re
from array import array
from pathlib import Path

import duckdb
import fastparquet
import msgspec
import pyarrow.parquet as pq
import pytest

from switchback.api.scans import Chunk, Exported
from switchback.cli import export_files
from switchback.errors import FormatError, UnavailableError
from switchback.ledger.seal import LateNote
from switchback.log.chain import Reports
from switchback.schedule.changes import end_by_restore, resume
from switchback.schedule.versions import ExperimentRecord
from switchback.server.scans import export_rows
from switchback.server.scans.export import export
from switchback.wire.stamp import Stamp, Status
from tests.reports.logs import T0, Owner, S, new_record

DOCS = Path(__file__).parents[2] / "docs" / "reference.md"


async def exported(store, scan, folder):
    """The last event, and the raw rows."""
    files = {"raw": b"", "sealed": b""}
    async for event in export(store, scan):
        if isinstance(event, Chunk):
            files[event.table] += event.data
    for table, data in files.items():
        (folder / "out" / table).mkdir(parents=True, exist_ok=True)
        (folder / "out" / table / "a.parquet").write_bytes(data)
    return event, pq.read_table(folder / "out/raw/a.parquet").to_pylist(maps_as_pydicts="strict")


def documented_check(folder):
    """The query in the docs: its rows are the blocks, and its last column says whether each matches."""
    query = re.search(r"```sql\n(.*?)```", DOCS.read_text(), re.DOTALL)[1]
    return duckdb.sql(query.replace("'out/", f"'{folder}/out/")).fetchall()


async def test_each_row_has_its_stamp_and_its_tally(store, a, tmp_path):
    good, expired = [a.stamp(0)], [a.stamp(0, status=Status.EXPIRED)]
    await a.step(0)
    seconds = [-1, 0, 4.999999, 5, 18.999999, 19, 20]
    groups = (good, seconds, {"x": range(7)}), (expired, [8], {"x": [7]}), ([], [9], {"y": array("B", [8])})
    await a.step(21, a.batch("s0", 21, *groups), a.batch("s1", 21))
    await a.step(25)
    await a.step(26, a.batch("s1", None, (good, [10], {"x": array("f", [0.1])}), shift_us=2 * S))
    last, rows = await exported(store, a.scan("export", late={0: 1}), tmp_path)
    assert last == Exported("a", 1, 8, 1)
    assert [(r["row"], r["tally"], r["reason"], r["late"], r["metrics"]["x"]) for r in rows] == [
        (1, "washout", None, False, 1),
        (2, "washout", None, False, 2),
        (3, "included", None, False, 3),
        (4, "included", None, False, 4),
        (5, "washout", None, False, 5),
        (7, "excluded", "expired", False, 7),
        (8, "excluded", "no_stamp", False, None),
        (0, None, "late", True, array("f", [0.1])[0]),
    ]
    assert (rows[6]["other_metrics"], rows[6]["stamp_arm"], rows[0]["other_metrics"]) == ({"y": 8}, None, {})
    assert (rows[7]["node"], rows[7]["seq"], rows[7]["time"].timestamp() * S) == ("node-s1", 1, T0 + 12 * S)
    stamp = {"version": 1, "block": 0, "arm": good[0].arm.label, "status": "confirmed"}
    assert json.loads(rows[0]["stamps"]) == {"e": stamp}
    assert {name: rows[0][f"stamp_{name}"] for name in stamp} == stamp


@pytest.mark.parametrize("seed", range(4))
async def test_the_documented_query_reproduces_every_seal(meta, store, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(export_rows, "_TAKE_AT_CELLS", 5000)
    rng, owner = random.Random(seed), Owner(meta, store, "a", new_record(), new_record("f"))
    await owner.step(0)
    for second in range(2, 130, 2):
        batches = []
        for stream in ("s0", "s1") if second % 60 < 25 else ("s0",):
            back = 2 if stream == "s0" else 45
            seconds = sorted(rng.uniform(max(0, second - back), second) for _ in range(rng.randint(1, 30)))
            stamp = owner.stamp(int(seconds[0]) // 20, status=rng.choice([Status.CONFIRMED] * 9 + [*Status]))
            values = {"x": [rng.choice([rng.random(), rng.random(), math.nan]) for _ in seconds]}
            batches.append(owner.batch(stream, second, ([stamp], seconds, values)))
        await owner.step(second, *batches, checkpoint=rng.random() < 0.2)
    late = {}
    for segment in (data for ref, data in store.segments.items() if ref.pack == "kept"):
        for note in msgspec.msgpack.decode(segment, type=Reports).reports:
            if isinstance(note, LateNote) and note.experiment == "e":
                late[note.block] = late.get(note.block, 0) + note.count
    last, rows = await exported(store, owner.scan("export", late=late), tmp_path)
    assert last.blocks == 6
    assert last.late > 0
    stored = [(r["stream"], r["seq"], r["row"], round(r["time"].timestamp() * S)) for r in rows]
    assert stored == [row for row in owner.sent if row[-1] < T0 + 120 * S]
    assert [row[-1] for row in documented_check(tmp_path)] == [True] * 6
    for seal in (seal for seal in owner.seals if seal.plan.experiment == "e"):
        kept = [r["metrics"]["x"] for r in rows if (r["block"], r["tally"]) == (seal.plan.block, "included")]
        assert math.fsum(x for x in kept if not math.isnan(x)) == seal.metrics["x"].sum

    one = owner.scan("export", blocks=range(2, 3), late={2: late[2]})
    _, some = await exported(store, one, tmp_path)
    assert repr(some) == repr([row for row in rows if row["block"] == 2])


async def test_fastparquet_reads_what_pyarrow_does(store, a, tmp_path):
    seconds = range(20)
    groups = [([a.stamp(0)], seconds, {"x": [1 / (1 + s) for s in seconds], "y": seconds})]
    await a.step(0)
    await a.step(21, a.batch("s0", 21, *groups, ([], [9], {"y": [8]})), a.batch("s1", 21, *groups))
    await a.step(25)
    _, rows = await exported(store, a.scan("export"), tmp_path)
    with open(tmp_path / "out/raw/a.parquet", "rb") as file:
        raw = fastparquet.ParquetFile(file).to_pandas()
    assert [None if math.isnan(x) else x for x in raw["metrics.x"]] == [row["metrics"]["x"] for row in rows]
    assert [time.timestamp() for time in raw["time"]] == [row["time"].timestamp() for row in rows]
    for name in ("row", "tally", "other_metrics"):
        assert list(raw[name]) == [row[name] for row in rows]
    with open(path := tmp_path / "out/sealed/a.parquet", "rb") as file:
        sealed = fastparquet.ParquetFile(file).to_pandas()
    (seal,) = pq.read_table(path).to_pylist(maps_as_pydicts="strict")
    for name in ("digest", "included", "excluded_by_reason", "slice_edges_us", "slice_confirmed"):
        assert list(sealed[name]) == [seal[name]]


async def test_a_row_from_a_doubted_clock_keeps_its_stamp_and_is_excluded(store, a, tmp_path):
    doubted = msgspec.structs.replace(a.batch("s0", 21, ([a.stamp(0)], [9], {"x": [1]})), clock_in_doubt=True)
    await a.step(0)
    await a.step(21, doubted, a.batch("s1", 21))
    await a.step(25)
    _, (row,) = await exported(store, a.scan("export"), tmp_path)
    assert (row["stamp_status"], row["tally"], row["reason"]) == ("confirmed", "excluded", "clock")
    assert [row[-1] for row in documented_check(tmp_path)] == [True]


async def test_any_text_can_name_a_metric(meta, store, tmp_path):
    names = ("x", "X", "block", "a.b", "a", "p99 'ms'; --", "é\n")
    owner = Owner(meta, store, "a", new_record(metrics=names))
    await owner.step(0)
    columns = {name: [float(i)] for i, name in enumerate(names)}
    await owner.step(21, owner.batch("s0", 21, ([owner.stamp(0)], [8], columns)), owner.batch("s1", 21))
    await owner.step(25)
    _, (row,) = await exported(store, owner.scan("export"), tmp_path)
    assert row["metrics"] == {name: values[0] for name, values in columns.items()}
    assert [row[-1] for row in documented_check(tmp_path)] == [True]


async def test_with_nothing_sealed_the_files_are_empty_but_readable(store, a, tmp_path):
    await a.step(0)
    await a.step(9, a.batch("s0", 9, ([a.stamp(0)], [8], {"x": [1]})))
    assert await exported(store, a.scan("export"), tmp_path) == (Exported("a", 0, 0, 0), [])
    assert documented_check(tmp_path) == []


async def test_a_log_that_disagrees_with_its_reports_is_not_exported(store, a, tmp_path):
    await a.run(2)
    with pytest.raises(FormatError, match="switchback audit"):
        await exported(store, a.scan("export", late={0: 1}), tmp_path)


async def test_sound_blocks_are_exported_though_the_end_of_the_log_is_lost(store, a, tmp_path):
    await a.run(6)
    store.hidden.add(a.log.head.tail)
    assert (await exported(store, a.scan("export", blocks=range(1)), tmp_path))[0].measurements == 8
    done, rows = await exported(store, a.scan("export"), tmp_path / "all")
    assert done.unread and done.blocks == 6 and 8 <= done.held_back == len(rows) < 48
    assert [row[-1] for row in documented_check(tmp_path / "all")] == [True] * (len(rows) // 8)


async def test_an_export_fails_while_the_newest_chapter_is_out_of_reach(store, a, tmp_path):
    """Only an operator knows that it will not return. `tests/backup/test_limits.py` gives one up."""
    await a.run(6)
    store.hidden.add(a.log.head.checkpoint.chapter)
    with pytest.raises(UnavailableError):
        await exported(store, a.scan("export", blocks=range(1)), tmp_path)


async def test_a_block_that_a_restore_lost_stays_held_back(store, a, tmp_path):
    other = new_record("other", metrics=("secret",)).experiment
    other = msgspec.structs.replace(other, start_us=T0 + 8 * S, block_us=S, blocks=4)
    (span,) = end_by_restore(ExperimentRecord.begin(other), {"a": 2}, T0 + 11 * S).lost_spans_us("a")
    await a.step(0)
    group = [a.stamp(0)], [9, 10, 11.999999, 12], {"x": range(4), "secret": range(4)}
    await a.step(21, a.batch("s0", 21, group), a.batch("s1", 21))
    await a.step(25)
    scan = msgspec.structs.replace(a.scan("export"), lost_spans_us=(span,))
    _, rows = await exported(store, scan, tmp_path)
    assert [row["other_metrics"] for row in rows] == [{"secret": 0}, None, None, {"secret": 3}]


@pytest.mark.parametrize("sealed", [0, 2])
async def test_what_a_backup_had_of_a_lost_block_is_exported(store, a, tmp_path, sealed):
    await a.run(sealed)
    start, stamps = 20 * sealed, [a.stamp(sealed)]
    await a.step(start + 9, a.batch("s0", start + 9, (stamps, [start + 8], {"x": [77], "y": [5]})))
    await a.step(start + 12, a.batch("s0", start + 12, ([], [start + 11], {"x": [88]})), checkpoint=True)
    scan = a.scan("export")
    scan = msgspec.structs.replace(
        scan, record=end_by_restore(scan.record, {"a": sealed}, T0 + (start + 10) * S)
    )
    scan = msgspec.structs.replace(scan, lost_spans_us=tuple(scan.record.lost_spans_us("a")))
    last, (*counted, row) = await exported(store, scan, tmp_path)
    assert last == Exported("a", sealed, 8 * sealed + 1, 0) and all(each["tally"] for each in counted)
    assert (row["block"], row["tally"], row["reason"], row["late"]) == (sealed, None, "lost_block", False)
    assert (row["metrics"], row["other_metrics"], row["node"]) == ({"x": 77}, {"y": 5}, "node-s0")
    assert [each[-1] for each in documented_check(tmp_path)] == [True] * sealed

    chunks = [each async for each in export(store, scan) if isinstance(each, Chunk)]
    export_files.write(tmp_path / "out", "a.parquet", chunks, tmp_path / "out/earlier/1")
    assert not (tmp_path / "out/earlier").exists()
    assert (await exported(store, msgspec.structs.replace(scan, end_block=sealed), tmp_path))[1] == counted

    loss = msgspec.structs.replace(scan.record.loss, leases_end_us=T0 + (start + 20) * S)
    resumed = resume({}, msgspec.structs.replace(scan.record, loss=loss), loss.leases_end_us, "me")
    scan = msgspec.structs.replace(scan, record=resumed, lost_spans_us=tuple(resumed.lost_spans_us("a")))
    assert (await exported(store, scan, tmp_path))[1] == [*counted, row]


async def test_damage_in_a_lost_block_is_named_and_spares_the_sealed_ones(store, a, tmp_path, monkeypatch):
    await a.run(2)
    for second in 47, 48:
        await a.step(second, a.batch("s0", second, ([a.stamp(2)], [second - 1], {"x": [second]})))
    damaged, whole = a.scan("export").head.tail, store.get
    await a.step(52, checkpoint=True)

    async def get(ref):
        if ref == damaged:
            raise UnavailableError("no good copy")
        return await whole(ref)

    monkeypatch.setattr(store, "get", get)
    scan = a.scan("export")
    scan = msgspec.structs.replace(scan, record=end_by_restore(scan.record, {"a": 2}, T0 + 50 * S))
    last, rows = await exported(store, scan, tmp_path)
    assert last == Exported("a", 2, 17, 0, unread="no good copy") and rows[-1]["metrics"] == {"x": 47}
    assert [each[-1] for each in documented_check(tmp_path)] == [True, True]


async def test_another_experiments_unsealed_block_is_held_back_until_it_seals(meta, store, tmp_path):
    slow = new_record("slow", metrics=("secret",), blocks=2).experiment
    slow = msgspec.structs.replace(slow, start_us=T0 + 10 * S, block_us=60 * S)
    owner = Owner(
        meta, store, "a", new_record(), msgspec.structs.replace(ExperimentRecord.begin(slow), horizon=2)
    )
    await owner.step(0)
    stamps = [owner.stamp(0), Stamp("slow", 1, 0, owner.stamp(0).arm, Status.CONFIRMED)]
    group = stamps, [9, 10], {"x": [1, 2], "secret": [41, 42]}
    await owner.step(21, owner.batch("s0", 21, group), owner.batch("s1", 21))
    await owner.step(25, checkpoint=True)

    async def shown():
        last, rows = await exported(store, owner.scan("export", blocks=range(1)), tmp_path)
        assert last.held_back == sum(row["held_back"] for row in rows)
        return [
            (r["held_back"], r["metrics"], r["other_metrics"], list(json.loads(r["stamps"]))) for r in rows
        ]

    before = (False, {"x": 1}, {"secret": 41}, ["e", "slow"])
    assert await shown() == [before, (True, {"x": 2}, None, ["e"])]
    await owner.step(71, owner.batch("s0", 71), owner.batch("s1", 71))
    await owner.step(75)
    assert await shown() == [before, (False, {"x": 2}, {"secret": 42}, ["e", "slow"])]
