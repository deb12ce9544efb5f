"""Home regions: the clusters whose owners and raw copies stay in one region. No I/O.

An operator sets them under one key. The assigner copies them into the assignment, and so every process
knows them. A backup leaves the key out, since it may be restored in other regions.
"""

import msgspec

from switchback.metadata.store import Outcome
from switchback.wire.frames import decode

HOMES = "placement/homes"

Homes = dict[str, tuple[str, ...]]
"""By region, patterns of clusters' names. The first region that covers a cluster is its home."""

_decoder = msgspec.msgpack.Decoder(Homes)


def homes_in(outcome: Outcome) -> Homes:
    entry = outcome.entries.get(HOMES)
    return decode(_decoder, entry.value, "homes") if entry else {}
