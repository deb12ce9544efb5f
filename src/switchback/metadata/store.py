"""Metadata: a small linearizable map with revisions. SQLite and etcd both provide it."""

from collections.abc import AsyncIterator, Mapping, Sequence
from typing import NamedTuple, Protocol

MAX_OPERATIONS = 120
"""In one transaction: expectations, of which a beginning counts twice, or else all the rest together."""
REMOVED = "removed/"
"""Has an empty entry for each server that was removed from the install, under its name."""


class Entry(NamedTuple):
    value: bytes
    revision: int
    """Of the transaction that last wrote the key."""


Expected = Mapping[str, int | bytes]
"""By key: its revision, which is 0 if it must not exist, or else ASCII with which a longer value begins."""


class Outcome(NamedTuple):
    succeeded: bool
    revision: int
    """Of the store, after the transaction. It grows with every transaction that changes a key."""
    entries: dict[str, Entry]

    def revision_of(self, key: str) -> int:
        """What to expect of a key that was read, in order to change it: 0 if it does not exist."""
        return self.entries[key].revision if key in self.entries else 0


class MetaStore(Protocol):
    async def transact(
        self,
        *,
        expect: Expected | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        """Atomically: if each key is as `expect` says, put and delete. Then read, either way.

        A key in `read` that ends in "/" stands for every key under it. Raises UnavailableError within
        about a second if there is no answer, or later if the store has been slow. The transaction may have
        happened then, or may yet happen. One that only reads has that long for each few megabytes.

        A damaged entry is never returned: see `checksums`.
        """
        ...

    async def close(self) -> None: ...


class WatchedStore(MetaStore, Protocol):
    def watch(self, key: str) -> AsyncIterator[None]:
        """Yields once the watch has begun, and then soon after `key`, or any key under it, is written.

        It is only a hint to read. It may miss writes, end, or raise UnavailableError.
        """
        ...
