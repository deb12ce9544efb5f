"""Telling which credentials were rotated or revoked in a history that a rollback has lost. No I/O.

An Ack's signature has room for four bytes: the XOR of a mark for each credential that has ended. A witness
brings those back. If a few endings account for the difference from the older disks, they are made again.
Nothing accounts for a credential that the lost history both issued and ended, so that hides the others.
"""

from collections.abc import Collection, Iterable
from functools import reduce
from itertools import combinations
from math import comb
from operator import xor
from typing import TYPE_CHECKING

from msgspec.structs import replace

from switchback.api.credentials import DEFAULT_GRACE_US

if TYPE_CHECKING:
    from switchback.server.catalog.credentials import Credential

SKETCH_BYTES = 4
_MOST_TRIES = 100_000
"""So about one search in 40,000 that should fail finds a match by chance."""


def sketch_of(credentials: Iterable["Credential"]) -> int:
    return reduce(xor, map(_mark, credentials), 0)


def lost_endings(credentials: Collection["Credential"], sketch: int, answered_us: int) -> list["Credential"]:
    """To store, given a witness's sketch and its date. A rotated token gets the default grace from then."""
    endings = [(each, replace(each, revoked=True)) for each in credentials if not each.revoked]
    expires_us = answered_us + DEFAULT_GRACE_US
    endings += ((each, replace(each, expires_us=expires_us)) for each in credentials if each.lasting)
    changes = {_mark(before) ^ _mark(after): after for before, after in endings}
    difference, tries = sketch ^ sketch_of(credentials), 0
    for size in range(len(changes) + 1):
        if (tries := tries + comb(len(changes), size)) > _MOST_TRIES:
            break
        for some in combinations(changes, size):
            if reduce(xor, some, 0) == difference:
                return [changes[each] for each in some]
    return []


def _mark(credential: "Credential") -> int:
    digits = 2 * SKETCH_BYTES
    if credential.lasting:
        return 0
    return int(credential.sha256[:digits] if credential.revoked else credential.sha256[-digits:], 16)
