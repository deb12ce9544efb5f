"""A `resume` lifts only the pauses that were in force when its request first reached a server.

A request may be repeated, held up on its way, or still be at work after its caller has gone. So its first
arrival stores the ids of those pauses, and every try goes by that list. Only the latest requests are kept.
"""

from collections.abc import Collection

import msgspec
from blake3 import blake3

from switchback.metadata.store import MAX_OPERATIONS, MetaStore
from switchback.wire.frames import decode

RESUMES = "resumes/"
KEPT_REQUESTS = 1000
_ids = msgspec.msgpack.Decoder(frozenset[str])


async def first_seen(meta: MetaStore, request: tuple[str, ...], pauses: Collection[str]) -> frozenset[str]:
    """`pauses` are those in force now. Return those of the request's first arrival."""
    key = RESUMES + blake3(msgspec.msgpack.encode(request)).hexdigest(16)
    put = {key: msgspec.msgpack.encode(sorted(pauses))}
    entries = (await meta.transact(expect={key: 0}, put=put, read=[RESUMES])).entries
    if old := sorted(entries, key=lambda each: entries[each].revision)[:-KEPT_REQUESTS]:
        await meta.transact(delete=old[:MAX_OPERATIONS])
    return decode(_ids, entries[key].value, "pauses of a resume")
