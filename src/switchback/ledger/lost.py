"""Cutting a restored ledger off from the history that was lost after its backup.

That history may have sealed and published any block that was open here, with measurements that are gone.
So those blocks must never seal again, and whatever finished in them before the restore is late. So is what
a node that has not heard of the restore still confirms for them. That history also saw streams close, so
none that is on the roster is waited for.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from switchback.ledger import rewind
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import RESTORE, Lost, Mark, Record, Upgrade
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.state import State
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.spans import minus


def first_open(ledger: Ledger, experiment: str) -> int:
    """Measurements for any earlier block are late in this shard."""
    state = ledger.state
    blocks = (tally.plan.block for tally in state.tallies if tally.plan.experiment == experiment)
    return min(blocks, default=state.opened.get(experiment, -1) + 1)


def first_unsealed(ledger: Ledger, experiment: str) -> int:
    """Given a cluster's first shard."""
    closed = (part.plan.block for part in ledger.state.parts if part.plan.experiment == experiment)
    return min(closed, default=first_open(ledger, experiment))


def records_due(state: State, records: Iterable[ExperimentRecord]) -> list[Lost]:
    """For the gaps that the ledger does not know of yet."""
    return [
        Lost(record.name, *span)
        for record in records
        for span in record.gaps_in(state.cluster)
        if not record.loss and minus((span,), state.lost_blocks.get(record.name, ()))
    ]


def catch_up(ledger: Ledger, sealed: Iterable[BlockPlan]) -> None:
    """For a ledger whose later steps cannot be read, given all that its cluster has sealed."""
    state, places = ledger.state, set()
    opens = {name: first_open(ledger, name) for name in state.opened}
    for plan in sorted(sealed, key=lambda plan: plan.block):
        places.add(plan.place)
        state.opened[plan.experiment] = max(state.opened.get(plan.experiment, -1), plan.block)
        if plan.block >= opens.get(plan.experiment, 0):
            state.sealed.add(
                plan.experiment, plan.block, plan.end_us - plan.start_us, plan.start_us, plan.end_us
            )
            state.forget_block(plan)
    state.tallies[:] = [tally for tally in state.tallies if tally.plan.place not in places]
    state.parts[:] = [part for part in state.parts if part.plan.place not in places]


def with_jumps_noted(
    records: Iterable[ExperimentRecord], ledgers: Iterable[Ledger], now_us: int
) -> list[ExperimentRecord]:
    """A restore is later than its backup, so seals that lie ahead show a jump back. 0.4.0 noted none."""
    ahead = (ledger.state for ledger in ledgers if rewind.is_due(ledger.state, now_us))
    names = {name for state in ahead for name in rewind.would_forget(state, now_us)}
    return [
        replace(each, repeated_from_us=each.repeated_from_us or now_us) if each.name in names else each
        for each in records
    ]


def farewells(ledger: Ledger) -> list[Record]:
    """A stream that lives on is back on the roster as soon as it connects. Its dedupe mark stays."""
    roster = ledger.state.roster
    marks = (Mark(stream, gone=True, by=RESTORE) for stream in roster.streams if roster.active(stream))
    return [Upgrade(LATEST_FORMAT), *marks]


def lose(ledger: Ledger, records: Iterable[ExperimentRecord]) -> None:
    """Drop the open blocks, and open no more of these experiments, which the restore has ended.

    No record does this, so a checkpoint must follow.
    """
    ledger.checkpoint()  # Folds whatever still waits for these tallies.
    state = ledger.state
    for record in records:
        grid = record.experiment
        if record.loss and state.cluster in record.loss.first_blocks:
            state.lost_from.setdefault(record.name, record.loss.first_blocks[state.cluster])
        for version, blocks in record.spans(first := first_open(ledger, record.name)):
            if state.cluster in version.experiment.weights:
                state.lost_from.setdefault(record.name, first)
                start_us, end_us = grid.start_of(blocks.start), min(grid.start_of(blocks.stop), state.at_us)
                if start_us < end_us:
                    state.sealed.add(record.name, blocks.start, grid.block_us, start_us, end_us)
        state.opened[record.name] = record.blocks - 1
    for tally in state.tallies:
        state.forget_block(tally.plan)
    state.tallies.clear()
    state.parts.clear()
    state.restored_us = state.at_us
