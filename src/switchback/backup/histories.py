"""Which history a rebuild goes on from, given what the packs show. No I/O.

A history lasts for as long as one metadata store. It begins with `init`, a restore or a rebuild. A restore or
a rebuild replaces the histories that had stopped when it began. `init` replaces none, since it may have been
a mistake. If more than one history is left, the operator must choose.
"""

from collections.abc import Collection

import msgspec

from switchback.errors import InputError
from switchback.schedule.durations import format_second
from switchback.server.catalog.restore_state import REBUILD, Restoration
from switchback.wording.format import count, listed


class History(msgspec.Struct, frozen=True):
    """As its copies of the metadata show it."""

    id: int
    """Its `revisions_before`."""
    opening: Restoration
    last_copy_us: int
    experiments: tuple[str, ...] = ()

    def replaces(self, other: "History") -> bool:
        return bool(self.opening.backup) and (other.last_copy_us, other.id) < (self.opening.at_us, self.id)

    def __str__(self) -> str:
        backup = self.opening.backup
        origin = "a rebuild" if backup == REBUILD else "a restore" if backup else "`init`"
        names = f" ({listed(self.experiments)})" * bool(self.experiments)
        return (
            f"--history {self.id} began with {origin}, and has {count(len(self.experiments), 'experiment')}"
            f"{names}. It was last copied at {format_second(self.last_copy_us)}."
        )


def chosen(histories: Collection[History], wanted: int | None) -> History:
    """`wanted` is the operator's choice, if there is one."""
    left = [each for each in histories if not any(other.replaces(each) for other in histories)]
    found = left if wanted is None else [each for each in histories if each.id == wanted]
    if len(found) == 1:
        return found[0]
    problem = f"{len(left)} histories, and cannot say which is meant" if found else f"no history {wanted}"
    lines = (f"  {each}" for each in sorted(left, key=lambda each: -each.last_copy_us))
    advice = "Run this again with one of these. The others are then given up. The install stays closed."
    raise InputError("\n".join([f"The packs hold {problem}.", *lines, advice]))
