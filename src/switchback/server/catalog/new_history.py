"""Where an install goes on after a restore, a rebuild, a give-up or a rollback. No I/O.

Each of those repairs forgets something that nodes, packs or readers still have. It gathers the evidence, and
`beginning` does the arithmetic for all four.

1. Steps and copies rank past every one that a pack holds. No store makes a revision each microsecond, so the
   latest time that anything shows will do, unless revisions had run ahead of it.
2. Grants outrank every one that a node may hold.
3. If a repair cuts logs short while nodes keep their opening, every earlier grant ranks below
   `Rollback.revisions_before`. A node that is ahead of its log then shows no new rollback.
4. Every horizon lies past the logs, and as far as any lease can have reached. No later write can then end a
   run before a sealed block.
5. A run whose logs rest on a version that no copy has is halted where that version begins.
6. A node that the repair forgets may follow its grant for the longest lease.
7. A rollback loses the unsealed blocks up to that latest time.
"""

from collections.abc import Mapping, Sequence
from typing import Literal, NamedTuple

from msgspec.structs import replace

from switchback.schedule.grants import frozen
from switchback.schedule.versions import HALT_COMMIT_US, ExperimentRecord
from switchback.server.catalog.restore_state import Restoration, Rollback, history_begins, ranked

Repair = Literal["restore", "rebuild", "give_up", "rollback"]
MOST_LOST_REVISIONS = 10**9
"""That can have followed the last one which the evidence shows."""
_MOST_GRANTED = 2**60
"""No node is believed beyond this, so that revisions keep room to grow."""


class Evidence(NamedTuple):
    now_us: int
    opening: Restoration = Restoration()
    rollback: Rollback = Rollback()
    records: Sequence[ExperimentRecord] = ()
    """Those three as the earlier history last shows them."""
    store_revision: int = 0
    """The highest of that history's store that anything shows."""
    highest_rank: int = 0
    """In any pack or backup, of any history."""
    witness_revision: int = 0
    """Of a node's last grant."""
    witness_us: int = 0
    """When that node was last answered."""
    wall_us: int = 0
    """Fleet time may have resumed where older disks left off, and so be behind the lost history."""
    last_blocks: Mapping[str, int] = {}
    """By experiment, the last that a log has opened."""
    first_unknown_blocks: Mapping[str, int] = {}
    """By experiment, the first that rests on a version which no copy has."""


class Beginning(NamedTuple):
    ranks_from: int
    """Rule 1, for a new store. A rollback has it in its note, and a give-up keeps its store."""
    rollback: Rollback
    """The key of that name. A restore has none, since it is a new opening."""
    records: list[ExperimentRecord]
    leases_end_us: dict[str, int]
    """Rule 6, by cluster."""


def beginning(repair: Repair, evidence: Evidence, by: str = "") -> Beginning:
    opening, known, now_us = evidence.opening, evidence.rollback, evidence.now_us
    reached_us = max(now_us, evidence.witness_us, evidence.wall_us)
    witnessed = min(evidence.witness_revision, _MOST_GRANTED)
    granted = max(ranked(evidence.store_revision, opening, known), witnessed)
    stored = max(history_begins(opening, known) + evidence.store_revision, evidence.highest_rank)
    ranks_from, grants_from = max(reached_us, stored + 1), max(reached_us, granted + MOST_LOST_REVISIONS)
    match repair:
        case "restore":
            rollback = Rollback()
        case "rebuild":
            rollback = known if granted < reached_us else replace(known, rebuilt_before=grants_from)
        case "give_up":
            rollback = replace(known, revisions_before=grants_from)
        case "rollback":  # Nobody has read the lost history's packs, so only the witness bounds their ranks.
            rollback = Rollback(
                at_us=now_us,
                experiments=frozenset(each.name for each in evidence.records),
                revisions_before=grants_from,
                answered_us=min(filter(None, (evidence.witness_us, known.answered_us)), default=0),
                reached_us=reached_us,
                ranks_before=reached_us if granted < reached_us else grants_from,
            )
    new_opening = Restoration(revisions_before=ranks_from) if repair == "rebuild" else opening
    assert repair == "restore" or ranked(0, new_opening, rollback) > granted, "rule 2"
    assert repair in ("restore", "rebuild") or rollback.revisions_before > granted, "rule 3"
    assert repair != "rollback" or history_begins(opening, rollback) > stored, "rule 1"
    records = [_caught_up(each, evidence, by) for each in evidence.records]
    return Beginning(ranks_from, rollback, records, _leases_end_us(records, now_us))


def _caught_up(record: ExperimentRecord, evidence: Evidence, by: str) -> ExperimentRecord:
    """Rules 4 and 5. A halted run was stored with its last horizon."""
    if record.halted_us is not None:
        return record
    grid, now_us = record.experiment, evidence.now_us
    if (unknown := evidence.first_unknown_blocks.get(record.name)) is not None:
        horizon = max(record.horizon, min(unknown - unknown % 2, grid.blocks))
        return replace(record, horizon=horizon, halted_us=min(now_us, grid.start_of(horizon)), halted_by=by)
    opened = evidence.last_blocks.get(record.name, -1) + 1
    return replace(record, horizon=max(frozen(record, now_us).horizon, min(opened + opened % 2, grid.blocks)))


def _leases_end_us(records: Sequence[ExperimentRecord], now_us: int) -> dict[str, int]:
    ends_us: dict[str, int] = {}
    for record in records:
        end_us = min(record.end_us, now_us + HALT_COMMIT_US + record.longest_lease_us)
        if max(now_us, record.experiment.start_us) < (end_us := max(end_us, record.jump_leases_end_us)):
            ends_us |= {cluster: max(end_us, ends_us.get(cluster, 0)) for cluster in record.clusters()}
    return ends_us
