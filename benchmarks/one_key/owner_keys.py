"""An owner writes all its heads under one key. Callers still see a key for each shard.

1. A claim writes the shard's own key, as ever. It also expects the key of the last owner, so that no commit
   comes between its read and its write.
2. A commit writes only its owner's key. It expects that, and each of its shards' own keys as claimed.
3. A head in an owner's key counts only while the shard's own key is as that owner claimed it.
"""

import asyncio
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from switchback.log.chain import HEADS, decode_head
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.store import Entry, Outcome

OWNERS = "owners/"


class Held(NamedTuple):
    claim_revision: int
    head: bytes
    revision: int
    """0 if it is that of the owner's key."""


def _key_of(head: bytes) -> str:
    return OWNERS + decode_head(head).owner.replace("/", "-")


def _held_in(outcome: Outcome, owner_key: str) -> dict[str, Held]:
    """Of the shards that were read, those that are still as that owner claimed them."""
    if (entry := outcome.entries.get(owner_key)) is None:
        return {}
    return {
        key: each._replace(revision=each.revision or entry.revision)
        for key, each in msgspec.msgpack.decode(entry.value, type=dict[str, Held]).items()
        if each.claim_revision == outcome.revision_of(key)
    }


def _as_callers_see(outcome: Outcome) -> Outcome:
    entries = {key: entry for key, entry in outcome.entries.items() if not key.startswith(OWNERS)}
    for owner_key in outcome.entries.keys() - entries.keys():
        entries |= {key: Entry(its.head, its.revision) for key, its in _held_in(outcome, owner_key).items()}
    return outcome._replace(entries=entries)


class OwnerKeys:
    def __init__(self, transact: Any) -> None:
        self._transact = transact
        self._committing = asyncio.Lock()
        self._held: dict[str, Held] = {}
        self._revision = 0

    async def transact(
        self, expect: Mapping[str, Any], put: Mapping[str, bytes], delete: Sequence[str], read: Sequence[str]
    ) -> Outcome:
        heads = [key for key in expect if key.startswith(HEADS)]
        if heads and not (read or delete) and all(key in put for key in heads):
            async with self._committing:
                return await self._commit(heads, dict(expect), dict(put))
        read = [*read, OWNERS] if any(key.startswith(HEADS) for key in read) else read
        while heads:
            stored = await self._transact(read=[*heads, OWNERS])
            if any(_as_callers_see(stored).revision_of(key) != expect[key] for key in heads):
                return _as_callers_see(await self._transact(read=read))._replace(succeeded=False)
            owners = [_key_of(stored.entries[key].value) for key in heads if key in stored.entries]
            real = {key: stored.revision_of(key) for key in (*heads, *owners)}
            outcome = await self._transact(expect={**expect, **real}, put=put, delete=delete, read=read)
            if outcome.succeeded or len(heads) < len(expect):
                return _as_callers_see(outcome)
        return _as_callers_see(await self._transact(expect=expect, put=put, delete=delete, read=read))

    async def _commit(self, heads: list[str], expect: dict[str, Any], put: dict[str, bytes]) -> Outcome:
        own_key, held = _key_of(put[heads[0]]), self._held
        if any(key not in held or held[key].revision != expect[key] for key in heads):
            stored = await self._transact(read=[HEADS, own_key])
            held, self._revision = _held_in(stored, own_key), stored.revision_of(own_key)
            if any(held[key].revision != expect[key] for key in heads if key in held):
                self._held = {}
                return Outcome(False, stored.revision, {})
        self._held = {}  # Until it is known how this ends.
        for key in heads:
            expect[key] = held[key].claim_revision if key in held else expect[key]
            held[key] = Held(expect[key], put.pop(key), 0)
        outcome: Outcome = await self._transact(
            expect=expect | {own_key: self._revision}, put=put | {own_key: msgspec.msgpack.encode(held)}
        )
        if outcome.succeeded:
            self._revision = outcome.revision
            self._held = {
                k: its._replace(revision=its.revision or outcome.revision) for k, its in held.items()
            }
        return outcome


def install() -> None:
    plain, layers = EtcdMeta.transact, dict[EtcdMeta, OwnerKeys]()

    async def transact(
        meta: EtcdMeta, *, expect: Any = None, put: Any = None, delete: Any = (), read: Any = ()
    ) -> Outcome:
        if meta not in layers:
            layers[meta] = OwnerKeys(lambda **parts: plain(meta, **parts))
        return await layers[meta].transact(expect or {}, put or {}, delete, read)

    EtcdMeta.transact = transact  # type: ignore[assignment]
