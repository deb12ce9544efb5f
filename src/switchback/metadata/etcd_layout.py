"""A metadata transaction as etcd's JSON gateway takes it, with a checksum beside each value. No I/O."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import msgspec

from switchback.errors import UnavailableError
from switchback.metadata.etcd_copies import Copy, stored_checksum
from switchback.metadata.etcd_echo import Echo
from switchback.metadata.etcd_pages import FIRST_PAGE_KEYS, Page, Pair
from switchback.metadata.store import Entry
from switchback.metadata.transaction import Transaction, end_of

CHECKSUMS = "checksums/"
"""Comes before the whole key of a value, so earlier releases see no checksum."""
_MOST_OPERATIONS = 128
"""etcd's limit. A transaction inside another has nearly as many of its own."""

_Json = dict[str, Any]


class _Header(msgspec.Struct):
    revision: int = 0
    raft_term: int = 0


class _Answer(msgspec.Struct):
    """The gateway leaves out zero values, and writes 64-bit integers as strings."""

    header: _Header
    succeeded: bool = False
    responses: "tuple[_Response, ...]" = ()


class _Response(msgspec.Struct):
    response_range: Page | None = None
    response_txn: _Answer | None = None


class _Event(msgspec.Struct):
    kv: Pair


class _Events(msgspec.Struct):
    events: tuple[_Event, ...] = ()


class _Watched(msgspec.Struct):
    result: _Events


_ANSWER = msgspec.json.Decoder(_Answer, strict=False)
_WATCHED = msgspec.json.Decoder(_Watched, strict=False)


class Reply(NamedTuple):
    succeeded: bool
    revision: int
    pages: list[Page]
    """For a transaction: a page of checksums for each key that was read, and then one of values for each."""
    term: int
    """It grows with each election."""

    @property
    def checksums(self) -> list[Page]:
        return self.pages[: len(self.pages) // 2]

    @property
    def values(self) -> list[Page]:
        return self.pages[len(self.pages) // 2 :]


def decode_reply(data: bytes) -> Reply:
    try:
        answer = _ANSWER.decode(data)
    except msgspec.DecodeError as error:
        raise UnavailableError(f"etcd's answer is malformed: {error}") from error
    parts = [each.response_txn for each in answer.responses if each.response_txn] or [answer]
    pages = [each.response_range for part in parts for each in part.responses if each.response_range]
    return Reply(parts[-1].succeeded, answer.header.revision, pages, answer.header.raft_term)


def decode_watched(line: bytes) -> list[Entry]:
    """What was written, by one line of a watch."""
    try:
        return [Entry(each.kv.value, each.kv.mod_revision) for each in _WATCHED.decode(line).result.events]
    except msgspec.DecodeError as error:
        raise UnavailableError(f"etcd has ended a watch: {line[:200]!r}") from error


class Layout:
    def __init__(self, prefix: str) -> None:
        self._values, self._checksums = prefix, CHECKSUMS + prefix

    def span(self, key: str) -> _Json:
        return _span(self._values, key)

    def request(
        self, transaction: Transaction, revision: int = 0, bars: Sequence[str] = (), echo: Echo | None = None
    ) -> bytes:
        """With `revision`, it reads what was there then.

        It also fails if any of the keys `bars` exists. If it fails, it reads those after its own, or
        instead of them if it expects nothing: etcd spends as much on parsing a read as on making it.
        """
        expect = transaction.expect | dict.fromkeys(bars, 0)
        compares = [each for key, wanted in expect.items() for each in self._compares(key, wanted)]
        # etcd answers a transaction with no operations from one member's memory, which may be stale.
        keys = transaction.read if transaction.read or transaction.writes else ("\0",)
        then, may_fail = {"revision": revision} if revision else {}, bool(transaction.expect)

        def part(prefix: str, put: dict[str, bytes], options: _Json) -> _Json:
            reads = [{"request_range": _span(prefix, key) | options} for key in keys]
            writes = [_put(prefix + key, value) for key, value in put.items()]
            writes += [_delete(prefix + key) for key in transaction.delete]
            why = [{"request_range": _span(prefix, key)} for key in bars]
            return {"compare": compares, "success": writes + reads, "failure": reads * may_fail + why}

        sums = part(self._checksums, {k: stored_checksum(k, v) for k, v in transaction.put.items()}, then)
        limit = {} if transaction.writes else {"limit": FIRST_PAGE_KEYS}
        values = part(self._values, transaction.put, then | limit)
        if echo:
            sums["success"].append(_put(*echo))
        if len(sums["success"]) + len(values["success"]) > _MOST_OPERATIONS:  # A read in parts costs a sync.
            return msgspec.json.encode({"success": [{"request_txn": sums}, {"request_txn": values}]})
        both = {branch: sums[branch] + values[branch] for branch in ("success", "failure")}
        return msgspec.json.encode({"compare": compares, **both})

    def checksums_for(self, copies: Sequence[tuple[str, Copy]]) -> bytes:
        """A request that makes each checksum fit its value, unless that has been written meanwhile."""
        parts = []
        for key, (value, _) in copies:
            stored = self._checksums + key
            change = _put(stored, stored_checksum(key, *value)) if value else _delete(stored)
            compares = self._compares(key, value.revision if value else 0)
            parts.append({"request_txn": {"compare": compares, "success": [change]}})
        return msgspec.json.encode({"success": parts})

    def checksums_request(self, keys: Sequence[str], revision: int) -> bytes:
        """What a member has at a past revision is final, so no leader need confirm it."""
        then = {"revision": revision, "serializable": revision > 0}
        reads = [{"request_range": _span(self._checksums, key) | then} for key in keys]
        return msgspec.json.encode({"success": reads})

    def checksums_in(self, pages: Iterable[Page]) -> dict[str, Entry]:
        return _entries(self._checksums, (pair for page in pages for pair in page.kvs))

    def copies(self, values: Iterable[Pair], checksums: Iterable[Pair]) -> dict[str, Copy]:
        found, sums = _entries(self._values, values), _entries(self._checksums, checksums)
        return {key: Copy(found.get(key), sums.get(key)) for key in found | sums}

    def _compares(self, key: str, wanted: int | bytes) -> list[_Json]:
        """etcd has no "at least", so a value must go on after the beginning that is wanted."""
        stored = (self._values + key).encode()
        if isinstance(wanted, int):
            return [{"key": stored, "target": "MOD", "result": "EQUAL", "mod_revision": str(wanted)}]
        bounds = {"GREATER": wanted, "LESS": wanted[:-1] + bytes([wanted[-1] + 1])}
        return [{"key": stored, "target": "VALUE", "result": how, "value": to} for how, to in bounds.items()]


def _span(prefix: str, key: str) -> _Json:
    end = (prefix + end_of(key)).encode() if key.endswith("/") else b""
    return {"key": (prefix + key).encode(), "range_end": end}


def _put(stored: str, value: bytes) -> _Json:
    return {"request_put": {"key": stored.encode(), "value": value}}


def _delete(stored: str) -> _Json:
    return {"request_delete_range": {"key": stored.encode()}}


def _entries(prefix: str, pairs: Iterable[Pair]) -> dict[str, Entry]:
    """A damaged key need not be text."""
    return {
        pair.key.decode(errors="replace").removeprefix(prefix): Entry(pair.value, pair.mod_revision)
        for pair in pairs
    }
