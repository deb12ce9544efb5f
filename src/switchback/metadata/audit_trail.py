"""Who did what to credentials, retention, rosters and the install itself.

An act's key is put in the very transaction that carries the act out, and needs no compare of its own. Each
book keeps only its latest keys, so that a storm of marks cannot push out the rest. Creates, edits, halts
and set-asides are not here: an experiment's history holds them for good.
"""

from collections.abc import Sequence
from typing import Literal, get_args

import msgspec
from blake3 import blake3

from switchback import formats
from switchback.metadata.store import MAX_OPERATIONS, MetaStore
from switchback.wire.frames import decode
from switchback.wire.source_names import without_secrets

ACTS = "acts/"
KEPT_KEYS = 1000
"""In each book."""
_NAMED_NODES = 3

Book = Literal["install", "marks"]
Action = Literal[
    "create",
    "edit",
    "halt",
    "suspend",
    "pause",
    "resume",
    "set_aside",
    "mark",
    "credentials",
    "retention",
    "homes",
    "restore",
    "give_up",
    "rollback",
]


class Act(msgspec.Struct, frozen=True, array_like=True):
    at_us: int
    by: str
    """A credential's id. For a restore, which needs none, the operator's login."""
    action: Action
    subject: str
    """An experiment, a cluster, a credential's id or a backup's."""
    detail: str


class Event(msgspec.Struct, frozen=True):
    """An act, as the API shows it."""

    at_us: int
    by: str
    """A credential's id. For a restore, the operator's login."""
    by_name: str
    """The credential's label, role and id."""
    action: Action
    subject: str
    """An experiment, a cluster, a credential's id or a backup's."""
    detail: str


class _Page(msgspec.Struct, frozen=True, array_like=True):
    format: formats.AuditPage
    acts: Sequence[Act]


_pages = msgspec.msgpack.Decoder(_Page)


def marking(at_us: int, by: str, cluster: str, nodes: Sequence[str], gone: bool) -> Act:
    """The shard's log has every stream that was marked. This names only a few."""
    more = f" and {len(nodes) - _NAMED_NODES:,} more" if len(nodes) > _NAMED_NODES else ""
    detail = f"{'gone' if gone else 'missing'}: {', '.join(map(without_secrets, nodes[:_NAMED_NODES]))}{more}"
    return Act(at_us, by, "mark", cluster, detail)


def puts(book: Book, acts: Sequence[Act]) -> dict[str, bytes]:
    """One key for them all, or none if there are none. Keys sort by time."""
    if not acts:
        return {}
    value = msgspec.msgpack.encode(_Page(1, acts))
    return {f"{ACTS}{book}/{acts[0].at_us:017}-{blake3(value).hexdigest(8)}": value}


async def read_acts(meta: MetaStore) -> list[Act]:
    entries = (await meta.transact(read=[ACTS])).entries
    acts = (act for key in sorted(entries) for act in decode(_pages, entries[key].value, "acts").acts)
    return [_without_secrets(act) if act.action == "mark" else act for act in acts]


def _without_secrets(mark: Act) -> Act:
    """Earlier releases stored the names as they were."""
    return msgspec.structs.replace(mark, detail=", ".join(map(without_secrets, mark.detail.split(", "))))


async def trim(meta: MetaStore) -> None:
    """Any server may do this at any time."""
    for book in get_args(Book):
        old = sorted((await meta.transact(read=[f"{ACTS}{book}/"])).entries)[:-KEPT_KEYS]
        for at in range(0, len(old), MAX_OPERATIONS):
            await meta.transact(delete=old[at : at + MAX_OPERATIONS])
