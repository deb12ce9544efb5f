"""The key `restore`: an install that awaits a backup, is taking one, or came from one.

It is part of the catalog, so every write of it also writes `catalog`. Until it says `done`, servers admit no
node, run no experiment and take no change, so nobody can build on half of a backup.
"""

from typing import Literal

import msgspec

from switchback.metadata.store import Outcome
from switchback.wire.frames import decode

RESTORE = "restore"
UNFINISHED = "This install is waiting for `switchback restore` to finish."
EARLIER_LIFE = "this install has started empty, but has nodes from before that, so each must keep its spool"


class Restoration(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    done: bool = False
    backup: str = ""
    """Its id. Empty until a restore has begun."""
    at_us: int = 0
    """Fleet time when that began. The lost history ended no later."""
    revisions_before: int = 0
    """Added to the store's revision in grants, so that they outrank every grant of the lost history."""


_NEVER_RESTORED = Restoration(done=True)
_restorations = msgspec.msgpack.Decoder(Restoration)


def restoration_in(outcome: Outcome) -> Restoration:
    entry = outcome.entries.get(RESTORE)
    return decode(_restorations, entry.value, "state of the restore") if entry else _NEVER_RESTORED
