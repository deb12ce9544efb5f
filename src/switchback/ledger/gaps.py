"""Blocks that will never seal: those of a gap in an experiment, and those that a restore lost."""

from math import inf

from switchback.ledger.columns import Run
from switchback.ledger.records import Dropped, Lost
from switchback.ledger.state import State
from switchback.spans import union
from switchback.timing import NEWBORN_WAIT_US
from switchback.wire.stamp import Stamp, Status


def note_gap(state: State, lost: Lost) -> list[Dropped]:
    """Return the blocks that must be dropped. All before the gap are sealed, so none is skipped."""
    name, blocks = lost.experiment, range(lost.first_block, lost.end_block)
    was_stopped = state.lost_from.pop(name, None) is not None
    state.opened[name] = max(-1 if was_stopped else state.opened.get(name, -1), blocks.stop - 1)
    state.lost_blocks[name] = union(state.lost_blocks.get(name, ()), [(blocks.start, blocks.stop)])
    state.restored_us = state.restored_us or state.at_us
    return [
        Dropped(*plan.place) for plan in state.unsealed() if plan.experiment == name and plan.block in blocks
    ]


def lost_stamps(state: State, run: Run) -> list[Stamp]:
    """Those that confirm a block which is lost, or which only the lost history knew of."""
    if state.restored_us is None:
        return []
    settled = run.first_us < max(state.restored_us, state.at_us - NEWBORN_WAIT_US)

    def lost(stamp: Stamp) -> bool:
        unknown = settled and stamp.block > state.opened.get(stamp.experiment, -1)
        in_gap = any(first <= stamp.block < end for first, end in state.lost_blocks.get(stamp.experiment, ()))
        return unknown or in_gap or stamp.block >= state.lost_from.get(stamp.experiment, inf)

    return [stamp for stamp in run.group.stamps if stamp.status is Status.CONFIRMED and lost(stamp)]
