"""A mapping with an entry for each pack. In a bucket each write is a pack, so there can be many millions."""

import marshal
import sqlite3
from collections.abc import ItemsView, Iterable, Iterator, Mapping
from typing import TypeVar, cast

from switchback.spans import Spans

V = TypeVar("V", bound=int | Spans)
_CACHE_KIB = 16 << 10


class ByPack(Mapping[str, V]):
    """In the order of the names. Past its cache, it goes to a temporary file that has no name."""

    def __init__(self, items: Iterable[tuple[str, V]] = ()) -> None:
        self._db = sqlite3.connect("", check_same_thread=False)
        self._db.executescript(
            f"PRAGMA cache_size = -{_CACHE_KIB}; PRAGMA journal_mode = OFF;"
            "CREATE TABLE packs (name TEXT PRIMARY KEY, value BLOB) WITHOUT ROWID"
        )
        self.update(items)

    def __del__(self) -> None:
        self._db.close()

    def update(self, items: Iterable[tuple[str, V]]) -> None:
        rows = ((pack, marshal.dumps(value)) for pack, value in items)
        self._db.executemany("REPLACE INTO packs VALUES (?, ?)", rows)

    def __setitem__(self, pack: str, value: V) -> None:
        self.update([(pack, value)])

    def __getitem__(self, pack: str) -> V:
        if row := self._db.execute("SELECT value FROM packs WHERE name = ?", [pack]).fetchone():
            return cast(V, marshal.loads(row[0]))
        raise KeyError(pack)

    def __iter__(self) -> Iterator[str]:
        for (pack,) in self._db.execute("SELECT name FROM packs ORDER BY name"):
            yield pack

    def __len__(self) -> int:
        return int(self._db.execute("SELECT count(*) FROM packs").fetchone()[0])

    def items(self) -> ItemsView[str, V]:
        return _Items(self)

    def rows(self) -> Iterator[tuple[str, V]]:
        for pack, value in self._db.execute("SELECT name, value FROM packs ORDER BY name"):
            yield pack, marshal.loads(value)


class _Items(ItemsView[str, V]):
    """With no query for each."""

    _mapping: ByPack[V]

    def __iter__(self) -> Iterator[tuple[str, V]]:
        return self._mapping.rows()
