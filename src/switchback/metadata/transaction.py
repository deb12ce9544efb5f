"""One metadata transaction, checked against etcd's limits so that SQLite refuses the same ones."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from switchback.metadata.store import MAX_OPERATIONS, Entry, Expected

MAX_TRANSACTION_BYTES = 1 << 20
"""Keys and values together. etcd refuses a request of 1.5 MiB."""


class Transaction(NamedTuple):
    expect: dict[str, int | bytes]
    put: dict[str, bytes]
    delete: tuple[str, ...]
    read: tuple[str, ...]

    @property
    def writes(self) -> bool:
        return bool(self.put or self.delete)


def checked(
    expect: Expected | None,
    put: Mapping[str, bytes] | None,
    delete: Sequence[str],
    read: Sequence[str],
) -> Transaction:
    """Copy the arguments of `MetaStore.transact`. A ValueError means a bug in the caller."""
    it = Transaction(dict(expect or {}), dict(put or {}), tuple(delete), tuple(read))
    compares = sum(1 + isinstance(wanted, bytes) for wanted in it.expect.values())
    operations = max(compares, len(it.put) + len(it.delete) + len(it.read))
    if operations > MAX_OPERATIONS:
        raise ValueError(f"{operations} operations in a transaction; the limit is {MAX_OPERATIONS}")
    keys = [*it.expect, *it.put, *it.delete, *it.read]
    size_bytes = sum(len(key.encode()) for key in keys) + sum(map(len, it.put.values()))
    if size_bytes > MAX_TRANSACTION_BYTES:
        raise ValueError(f"{size_bytes} bytes in a transaction; the limit is {MAX_TRANSACTION_BYTES}")
    if both := sorted(it.put.keys() & it.delete):
        raise ValueError(f"a transaction both puts and deletes {both}")
    return it


def is_as_expected(entry: Entry | None, wanted: int | bytes) -> bool:
    if isinstance(wanted, bytes):
        return entry is not None and entry.value.startswith(wanted) and entry.value != wanted
    return (entry.revision if entry else 0) == wanted


def covers(read: str, key: str) -> bool:
    return key.startswith(read) if read.endswith("/") else key == read


def end_of(prefix: str) -> str:
    """The first key after all those under `prefix`, which ends in "/"."""
    return prefix[:-1] + chr(ord("/") + 1)
