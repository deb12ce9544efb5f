"""What a new export does with the rows of an earlier one in its folder."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from switchback.api.scans import Chunk
from switchback.cli import export_files


def export(folder, rows, sealed=(0, 1, 2), digest="d", metric="x", values=None):
    """`rows` are the blocks of the raw rows."""
    blocks = pa.array(rows, pa.int64())
    tables = {
        "raw": pa.table({"block": blocks, metric: values or blocks}),
        "sealed": pa.table({"block": sealed, "digest": [digest] * len(sealed)}),
    }
    chunks = []
    for name, table in tables.items():
        pq.write_table(table.replace_schema_metadata({"switchback.format": "1"}), data := io.BytesIO())
        chunks.append(Chunk(name, data.getvalue()))
    return export_files.write(folder, "e", chunks, folder / "earlier" / "run")


def found(folder):
    files = {str(file.relative_to(folder)): file for file in folder.rglob("*") if file.is_file()}
    assert all(name.endswith("/e") for name in files)
    return {name: pq.read_table(file)["block"].to_pylist() for name, file in files.items() if "raw/" in name}


@pytest.mark.parametrize(
    "new, carried, whole",
    [
        ([0, 0, 1], 0, [0, 0, 1]),
        ([0, 0, 0, 1], 0, [0, 0, 0, 1]),
        ([], 3, [0, 0, 1]),
        ([1, 1, 2], 2, [0, 0, 1, 1, 2]),
    ],
)
def test_rows_that_have_expired_stay_and_none_is_there_twice(tmp_path, new, carried, whole):
    assert export(tmp_path, [0, 0, 1]) == 0
    for _ in range(2):
        assert export(tmp_path, new) == carried
        assert found(tmp_path) == {"raw/e": whole}


@pytest.mark.parametrize(
    "rows, how",
    [
        ([1], {"sealed": [1]}),
        ([1], {"digest": "of another install"}),
        ([1], {"metric": "y"}),
        ([0, 1], {}),
        ([0, 0, 0, 1], {"digest": "of a busier run"}),
    ],
    ids=["one block", "other seals", "other columns", "part of a block", "other seals with more rows"],
)
def test_an_export_with_other_rows_is_moved_aside(tmp_path, rows, how):
    export(tmp_path, [0, 0, 1])
    assert export(tmp_path, rows, **how) == 0
    assert found(tmp_path) == {"raw/e": rows, "earlier/run/raw/e": [0, 0, 1]}
    assert (tmp_path / "earlier/run/sealed/e").exists()


def test_so_is_one_whose_lost_block_may_be_of_another_run(tmp_path):
    for name, before, after in ("no seals", [], []), ("sealed since", [0], [0, 3]):
        export(tmp_path / name, [3], before)
        assert export(tmp_path / name, [], after) == 0
        assert found(tmp_path / name) == {"raw/e": [], "earlier/run/raw/e": [3]}


def test_so_is_one_that_cannot_be_read(tmp_path):
    export(tmp_path, [0])
    (tmp_path / "raw/e").write_bytes(cut := (tmp_path / "raw/e").read_bytes()[:-1])
    export(tmp_path, [0])
    assert (tmp_path / "earlier/run/raw/e").read_bytes() == cut


def test_an_export_that_is_cut_short_changes_nothing(tmp_path):
    def chunks():
        yield Chunk("raw", b"PAR1")
        raise ConnectionError

    export(tmp_path, [0])
    with pytest.raises(ConnectionError):
        export_files.write(tmp_path, "e", chunks(), tmp_path / "earlier" / "run")
    assert found(tmp_path) == {"raw/e": [0]}


def test_expired_rows_stay_when_a_lost_block_has_expired_too(tmp_path):
    export(tmp_path, [0, 1, 3])
    for _ in range(2):
        assert export(tmp_path, []) == 3
        assert found(tmp_path) == {"raw/e": [0, 1, 3]}


def test_expired_rows_stay_when_part_of_a_lost_block_has_expired(tmp_path):
    export(tmp_path, [0, 1, 3, 3])
    assert export(tmp_path, [3]) == 3
    assert found(tmp_path) == {"raw/e": [0, 1, 3, 3]}


def test_rows_of_a_lost_block_that_the_earlier_export_could_not_read_are_not_dropped(tmp_path):
    export(tmp_path, [0, 3, 3], values=[1, 2, 3])
    export(tmp_path, [3], values=[4])
    assert found(tmp_path) == {"raw/e": [3], "earlier/run/raw/e": [0, 3, 3]}
