"""Where a rebuilt install's history begins, given what the packs show. No I/O.

A history lasts for as long as one metadata store. It begins with `init`, a restore or a rebuild.

1. A restore or a rebuild replaces the histories that had stopped when it began. `init` replaces none, since
   it may have been a mistake. If more than one history is left, the operator must choose.
2. The new history's revisions begin past every one that the packs hold, of any history. Its grants outrank
   every one that a node may hold.
3. Copies leave out a horizon's move. So every horizon moves past the logs, and as far as any lease can have
   reached, before the install opens. No later write can then end a run before a sealed block.
4. A run whose logs rest on a version that no copy has is halted where that version begins.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from switchback.errors import InputError
from switchback.schedule.durations import format_second
from switchback.schedule.grants import frozen
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.restore_state import (
    MOST_LOST_REVISIONS,
    REBUILD,
    Restoration,
    Rollback,
    history_begins,
    ranked,
)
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
    """Rule 1. `wanted` is the operator's choice, if there is one."""
    left = [each for each in histories if not any(other.replaces(each) for other in histories)]
    found = left if wanted is None else [each for each in histories if each.id == wanted]
    if len(found) == 1:
        return found[0]
    problem = f"{len(left)} histories, and cannot say which is meant" if found else f"no history {wanted}"
    lines = (f"  {each}" for each in sorted(left, key=lambda each: -each.last_copy_us))
    advice = "Run this again with one of these. The others are then given up. The install stays closed."
    raise InputError("\n".join([f"The packs hold {problem}.", *lines, advice]))


class Evidence(NamedTuple):
    records: Iterable[ExperimentRecord]
    opening: Restoration
    rollback: Rollback
    """Those three as the chosen history last copied them."""
    last_revision: int
    """The highest that a copy or a step of that history holds."""
    last_revision_of_any: int
    """The same over all histories."""
    last_blocks: Mapping[str, int] = {}
    """By experiment, the last that a log has opened."""
    first_unknown_blocks: Mapping[str, int] = {}
    """By experiment, the first that rests on a version which no copy has."""

    @property
    def first_revision(self) -> int:
        """Rule 2. The time takes its place if that is higher."""
        return max(history_begins(self.opening, self.rollback), self.last_revision_of_any) + 1


class Beginning(NamedTuple):
    records: list[ExperimentRecord]
    rollback: Rollback


def beginning(evidence: Evidence, now_us: int, by: str) -> Beginning:
    """`now_us` is no earlier than the logs' end."""
    opening, rollback = evidence.opening, evidence.rollback
    granted = ranked(max(0, evidence.last_revision - history_begins(opening, rollback)), opening, rollback)
    if granted >= now_us:  # Otherwise the time outranks every lost grant.
        rollback = replace(rollback, rebuilt_before=granted + MOST_LOST_REVISIONS)
    return Beginning([_caught_up(each, evidence, now_us, by) for each in evidence.records], rollback)


def _caught_up(record: ExperimentRecord, evidence: Evidence, now_us: int, by: str) -> ExperimentRecord:
    """Rules 3 and 4. A halted run was copied with its last horizon."""
    if record.halted_us is not None:
        return record
    grid = record.experiment
    if (unknown := evidence.first_unknown_blocks.get(record.name)) is not None:
        horizon = max(record.horizon, min(unknown - unknown % 2, grid.blocks))
        return replace(record, horizon=horizon, halted_us=min(now_us, grid.start_of(horizon)), halted_by=by)
    opened = evidence.last_blocks.get(record.name, -1) + 1
    return replace(record, horizon=max(frozen(record, now_us).horizon, min(opened + opened % 2, grid.blocks)))
