"""Putting one cluster's two files of an export in place.

An earlier export may be the only copy of rows that have since expired, so none of its rows is destroyed.
Those of the very same seals are carried over. If it has other rows or seals, it is moved aside.
"""

import secrets
from collections import Counter
from collections.abc import Collection, Iterable
from contextlib import ExitStack, suppress
from itertools import product
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from switchback.api.scans import PARQUET_OPTIONS, Chunk
from switchback.durable import sync

_TABLES = "sealed", "raw"
_UNREADABLE = pa.ArrowException, OSError, LookupError


def write(folder: Path, name: str, chunks: Iterable[Chunk], aside: Path) -> int:
    """Returns how many rows were carried over.

    A name appears only once its file is complete and synced: half a file fails a whole glob.
    """
    paths = {table: folder / table / name for table in _TABLES}
    drafts = {table: path.with_name(f".{secrets.token_hex(8)}.partial") for table, path in paths.items()}
    with ExitStack() as cleanup:
        with ExitStack() as writing:
            files = {}
            for table, draft in drafts.items():
                draft.parent.mkdir(parents=True, exist_ok=True)
                cleanup.callback(draft.unlink, missing_ok=True)
                files[table] = writing.enter_context(draft.open("wb"))
            for chunk in chunks:
                files[chunk.table].write(chunk.data)
        if lacking := _lacking(paths, drafts) if paths["raw"].exists() else {}:
            joined = drafts["raw"].with_suffix(".joined.partial")
            cleanup.callback(joined.unlink, missing_ok=True)
            try:
                _join(paths["raw"], lacking, drafts["raw"], joined)
                drafts["raw"] = joined
            except _UNREADABLE:
                lacking = None
        for draft in drafts.values():
            sync(draft)
        if lacking is None:
            _set_aside(paths.values(), aside)
        for table, path in paths.items():
            drafts[table].replace(path)
            sync(path.parent)
        return sum(lacking.values()) if lacking else 0


def _lacking(old: dict[str, Path], new: dict[str, Path]) -> dict[int, int] | None:
    """The blocks of which the old files have more rows, and how many. None if those cannot be carried."""
    with suppress(*_UNREADABLE):
        had, has = _rows_by_block(old["raw"]), _rows_by_block(new["raw"])
        before, lacking = _digests(old["sealed"]), dict(had - has)
        after, unsealed = _digests(new["sealed"]), had.keys() - before.keys()  # as a restore leaves some
        # No digest vouches for a lost block, so it is carried only behind seals that have all expired.
        doubted = () if before and before.keys().isdisjoint(has) else lacking
        same_seals = before.items() <= after.items() and not unsealed & {*doubted, *after}
        same_columns = not lacking or pq.read_schema(old["raw"]) == pq.read_schema(new["raw"])
        # A lost block expires from its start, so the old file has all of it if both end alike.
        in_part = lacking.keys() & has.keys()
        same_ends = in_part <= unsealed and _last_rows(old["raw"], in_part) == _last_rows(new["raw"], in_part)
        if same_seals and same_columns and same_ends:
            return lacking
    return None


def _rows_by_block(file: Path) -> Counter[int]:
    counts = Counter[int]()
    with pq.ParquetFile(file) as rows:
        for batch in rows.iter_batches(1 << 20, columns=["block"]):
            counts.update({each["values"]: each["counts"] for each in batch[0].value_counts().to_pylist()})
    return counts


def _last_rows(file: Path, blocks: Iterable[int]) -> dict[int, str]:
    last = {}
    with pq.ParquetFile(file) as rows:
        for block, group in product(blocks, range(rows.num_row_groups)):
            if len(some := rows.read_row_group(group).filter(pc.field("block") == block)):
                last[block] = repr(some[-1:].to_pylist())  # As text, a NaN equals itself.
    return last


def _digests(file: Path) -> dict[int, str]:
    with pq.ParquetFile(file) as seals:
        return {seal["block"]: seal["digest"] for seal in seals.read(["block", "digest"]).to_pylist()}


def _join(old: Path, blocks: Collection[int], new: Path, joined: Path) -> None:
    """The old file's rows of those blocks, and then the new one's of the others."""
    with (
        pq.ParquetFile(old) as before,
        pq.ParquetFile(new) as now,
        pq.ParquetWriter(joined, now.schema_arrow, **PARQUET_OPTIONS) as writer,
    ):
        writer.add_key_value_metadata(now.metadata.metadata)
        wanted = pa.array(blocks, now.schema_arrow.field("block").type)
        for group in map(before.read_row_group, range(before.num_row_groups)):
            if len(rows := group.filter(pc.is_in(group["block"], wanted))):
                writer.write_table(rows)
        for group in map(now.read_row_group, range(now.num_row_groups)):
            if len(rows := group.filter(pc.invert(pc.is_in(group["block"], wanted)))):
                writer.write_table(rows)


def _set_aside(files: Iterable[Path], aside: Path) -> None:
    for file in filter(Path.exists, files):
        (place := aside / file.parent.name).mkdir(parents=True, exist_ok=True)
        file.rename(place / file.name)
        for each in place, aside, aside.parent, aside.parent.parent:
            sync(each)
