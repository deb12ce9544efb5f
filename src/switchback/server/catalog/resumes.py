"""A write that can start treatment touches nothing newer than what it saw.

So a `resume` lifts only the pauses that were asked for before it, and an edit undoes no later edit.

1. It may wait for a quorum, or be tried on one server after another. So it is dated by its arrival, less the
   time that its caller says it has waited, and a pause or an edit with a later date is not meant.
2. It may be repeated, or still be at work after its caller has gone, even if it changed nothing. So the
   first try that has a quorum stores what it saw, and every try goes by that. Only the latest are kept.
"""

from collections.abc import Collection, Iterable

import msgspec
from blake3 import blake3

from switchback.clock import SECOND_US
from switchback.metadata.store import MAX_OPERATIONS, MetaStore
from switchback.schedule.pauses import Pause
from switchback.wire.frames import decode

RESUMES = "resumes/"
EDITS = "edits/"
KEPT_REQUESTS = 1000
_ids = msgspec.msgpack.Decoder(frozenset[str])


def asked_before(pauses: Iterable[Pause], began_us: int, now_us: int) -> set[str]:
    """Their ids. One that was stored at a time which is still to come is from before a set-back."""
    return {one.id for one in pauses if one.from_us <= began_us or (one.stored_us or 0) > now_us + SECOND_US}


async def first_seen(
    meta: MetaStore, request: tuple[str, ...], seen: Collection[str], folder: str = RESUMES
) -> frozenset[str]:
    """`seen` is what this try means. Return that of the first try that got here."""
    key = folder + blake3(msgspec.msgpack.encode(request)).hexdigest(16)
    put = {key: msgspec.msgpack.encode(sorted(seen))}
    entries = (await meta.transact(expect={key: 0}, put=put, read=[folder])).entries
    if old := sorted(entries, key=lambda each: entries[each].revision)[:-KEPT_REQUESTS]:
        await meta.transact(delete=old[:MAX_OPERATIONS])
    return decode(_ids, entries[key].value, "what a request saw")
