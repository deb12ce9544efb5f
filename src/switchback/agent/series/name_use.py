"""What one process says of each name, so that the verdict can compare it with those of other agents. No I/O.

`kin` holds a process to the names of its own agent's. An agent beside each pod has no such kin, and a gauge
has no requests to make invalid. So each process also says where it stands, and `analysis.inputs.renamed`
judges.

- It is `steady` in a name that it used in most of its last `_READINGS` readings, and else `quiet`.
- It is `without` a name that it has lacked in that many, and else only `waiting` for it. A ratio's upper side
  is missed only in readings with requests. A count that it never had is missed only in readings in which it
  may have worked (`other_counts`), so an idle replica only waits.
- It speaks of a name that it lacks only if something ties it to the name: it once had it, it has a job or a
  service, or it serves requests that the name goes with. So an exporter is not held to an app's names.
- With no job or service, it may be of another service than those that count each request in a name. So it
  tells which unread names keep step with its requests, since a rename leaves one that the others lack.
"""

import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from switchback.wire.series import NameUse, SeriesRule

_READINGS = 20

Kind = frozenset[tuple[str, str]]
"""The labels that give a process's job or service."""


class Side(NamedTuple):
    """A gauge, a histogram, or either side of a ratio."""

    rule: SeriesRule
    is_per: bool

    @property
    def counts(self) -> bool:
        return self.is_per or not (self.rule.per or self.rule.tick_us)

    def key(self, kind: Kind, beside: str = "") -> int:
        """The same in every agent."""
        return zlib.crc32(repr((self.is_per, beside, sorted(kind))).encode())


def hashed(names: Iterable[str]) -> tuple[int, ...]:
    return tuple(zlib.crc32(name.encode()) for name in names)


@dataclass
class Usage:
    """Of one side, by one process."""

    was_shown: bool = False
    used: int = 0
    """A bit for each of the latest readings."""
    missed: int | None = None
    """In how many readings since it was last shown. None while it is."""

    @property
    def is_without(self) -> bool:
        return (self.missed or 0) >= _READINGS

    def see_shown(self, is_used: bool) -> None:
        self.was_shown, self.missed = True, None
        self.used = (self.used << 1 | is_used) % (1 << _READINGS)

    def see_absent(self, is_missed: bool) -> None:
        self.used, self.missed = 0, (self.missed or 0) + is_missed

    def told(self, side: Side, kind: Kind) -> NameUse:
        metric, key = side.rule.metric, side.key(kind)
        if self.missed is not None:
            is_without = self.is_without
            return NameUse(
                metric, key, without=int(is_without), waiting=int(not is_without), dropped=int(self.was_shown)
            )
        is_steady = 2 * self.used.bit_count() > _READINGS
        return NameUse(metric, key, steady=int(is_steady), quiet=int(not is_steady))
