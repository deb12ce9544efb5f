"""One metadata transaction, checked against etcd's limits so that SQLite refuses the same ones."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from switchback.metadata.store import MAX_OPERATIONS

MAX_TRANSACTION_BYTES = 1 << 20
"""Keys and values together. etcd refuses a request of 1.5 MiB."""


class Transaction(NamedTuple):
    expect: dict[str, int]
    put: dict[str, bytes]
    delete: tuple[str, ...]
    read: tuple[str, ...]

    @property
    def writes(self) -> bool:
        return bool(self.put or self.delete)


def checked(
    expect: Mapping[str, int] | None,
    put: Mapping[str, bytes] | None,
    delete: Sequence[str],
    read: Sequence[str],
) -> Transaction:
    """Copy the arguments of `MetaStore.transact`. A ValueError means a bug in the caller."""
    it = Transaction(dict(expect or {}), dict(put or {}), tuple(delete), tuple(read))
    operations = max(len(it.expect), len(it.put) + len(it.delete) + len(it.read))
    if operations > MAX_OPERATIONS:
        raise ValueError(f"{operations} operations in a transaction; the limit is {MAX_OPERATIONS}")
    keys = [*it.expect, *it.put, *it.delete, *it.read]
    size_bytes = sum(len(key.encode()) for key in keys) + sum(map(len, it.put.values()))
    if size_bytes > MAX_TRANSACTION_BYTES:
        raise ValueError(f"{size_bytes} bytes in a transaction; the limit is {MAX_TRANSACTION_BYTES}")
    if both := sorted(it.put.keys() & it.delete):
        raise ValueError(f"a transaction both puts and deletes {both}")
    return it


def covers(read: str, key: str) -> bool:
    return key.startswith(read) if read.endswith("/") else key == read


def end_of(prefix: str) -> str:
    """The first key after all those under `prefix`, which ends in "/"."""
    return prefix[:-1] + chr(ord("/") + 1)
