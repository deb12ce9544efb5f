"""The value of the key `catalog`: which keys its latest writes changed.

Each write names the revision of `catalog` that it replaced. A server whose copy is at one of those revisions
reads only the keys written since, so a halt or a horizon's move costs the same however many experiments
have ever run. Any other server reads everything, which is always right.

The value begins with a number that stays the same until a write could give a shard another block to open.
Commits expect only that beginning, so halts, horizons and credentials do not fail them. A writer that knows
nothing of the number drops it, as a restore or an earlier release does, and that fails them too.
"""

from collections.abc import Iterable

import msgspec

from switchback import formats
from switchback.metadata.store import Entry

FORMAT = formats.CHANGE_LIST
MAX_WRITES = 16
MAX_KEYS = 100
"""Over all the writes listed, so that one transaction can read them."""


class Write(msgspec.Struct, frozen=True, array_like=True):
    replaced: int
    keys: tuple[str, ...]


class RecentWrites(msgspec.Struct, frozen=True):
    plans: int | None = None
    """The revision that was replaced by the first write with this number. So none is ever used again."""
    format: int = FORMAT
    writes: tuple[Write, ...] = ()

    @classmethod
    def of(cls, entry: Entry | None) -> "RecentWrites":
        try:
            recent = msgspec.json.decode(entry.value, type=cls) if entry else cls()
        except (msgspec.DecodeError, UnicodeDecodeError):
            return cls()
        return recent if recent.format == FORMAT else cls()

    @property
    def beginning(self) -> bytes | None:
        return None if self.plans is None else b'{"plans":%d,' % self.plans

    def keys_since(self, revision: int) -> set[str] | None:
        """None if the list does not reach back that far."""
        since = [write for write in self.writes if write.replaced >= revision]
        if not since or since[0].replaced != revision:
            return None
        return {key for write in since for key in write.keys}

    def encode_with(self, replaced: int, keys: Iterable[str], keeps_plans: bool) -> bytes:
        writes = (*self.writes, Write(replaced, tuple(keys)))[-MAX_WRITES:]
        while sum(len(write.keys) for write in writes) > MAX_KEYS:
            writes = writes[1:]
        plans = self.plans if keeps_plans and self.plans is not None else replaced
        return msgspec.json.encode(RecentWrites(plans, writes=writes))
