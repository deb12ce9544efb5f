"""All that an experiment's page shows. Every number in it comes from seals.

The grid has a letter for each cluster and block: `-` where the cluster takes no part, or else the letter
`2 * Cell + Arm` places after `a`. `findings` is the slow part, and depends on seals and histories alone, so
a server keeps it until either changes. `overview` adds what moves without a seal: the time, and late counts.
"""

from collections.abc import Collection, Mapping, Sequence
from enum import IntEnum

import msgspec
import numpy as np
from numpy.typing import NDArray

from switchback.analysis.estimates.trend import past_looks
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import ran_its_arm
from switchback.analysis.label_results import breakdowns
from switchback.analysis.report import Breakdown, PastLook, Results
from switchback.analysis.results import read_run, results
from switchback.analysis.verdicts.suspicion import touched
from switchback.api.overview import Grid, Overview
from switchback.api.status import Concern, Standing
from switchback.metadata.audit_trail import Event
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary, schedule_view
from switchback.schedule.withdrawn import withdrawn_in
from switchback.wording import states
from switchback.wording.verdicts import pairs_left_out

MAX_GRID_CELLS = 1_000_000
"""Past this, the grid has only the latest blocks."""
_ABSENT = ord("-")


class Cell(IntEnum):
    FUTURE = 0
    RUNNING = 1
    WAITING = 2
    SEALED = 3
    LATE = 4
    MISSING = 5
    LOST = 6
    MISSING_AND_LATE = 7
    AFTER_HALT = 8
    NO_NODES = 9
    SUSPENDED = 10
    UNCONFIRMED = 11
    """Since a halt or a pause that something in its cluster has not confirmed."""


_WITH_LATE = {Cell.SEALED: Cell.LATE, Cell.NO_NODES: Cell.LATE, Cell.MISSING: Cell.MISSING_AND_LATE}


class Findings(msgspec.Struct, frozen=True):
    results: Results
    looks: list[PastLook]
    grid: Grid
    """With every unsealed block as FUTURE, and none as late."""
    breakdowns: list[Breakdown] = []


def findings(
    panel: Panel,
    record: ExperimentRecord,
    others: Sequence[ExperimentRecord] = (),
    hidden: Collection[str] = (),
) -> Findings:
    found = results(panel, record, others, hidden)
    return Findings(
        found,
        past_looks(read_run(panel, record, pairs_left_out(found), others=others)[0]),
        _grid(panel, record),
        breakdowns(panel, record, pairs_left_out(found)),
    )


def overview(
    found: Findings,
    record: ExperimentRecord,
    now_us: int,
    late: Mapping[str, Collection[int]],
    attention: Sequence[Concern] = (),
    events: Sequence[Event] = (),
    receipts: str = "",
    unconfirmed: Collection[str] = (),
) -> Overview:
    """`late` gives each cluster's blocks that have late measurements. The last two are as in `status`."""
    grid, seals = found.grid, found.results.seals
    letters = _array(grid.rows)
    cells = np.where(letters == _ABSENT, -1, (letters - ord("a")) // 2)
    blocks = grid.first_block + np.arange(letters.shape[1])
    present = record.experiment.block_at(now_us)
    steps = np.where(blocks < present, Cell.WAITING, np.where(blocks == present, Cell.RUNNING, Cell.FUTURE))
    moves = np.where(cells == Cell.FUTURE, steps, 0)
    # No seal tells yet of a suspension in a block that runs or waits, or that a halt ended.
    begun = blocks <= record.experiment.block_at(min(now_us, record.halted_us or now_us))
    untold = begun & np.isin(cells, (Cell.FUTURE, Cell.AFTER_HALT)) & ((letters - ord("a")) % 2 == 1)
    untold &= touched(record, grid.clusters, range(grid.first_block, grid.first_block + len(blocks)))
    for row, column in np.argwhere(untold).tolist():
        # A screen's suspension takes only one candidate.
        if not grid.candidates or withdrawn_in(record, grid.clusters[row], blocks[column].item(), now_us):
            moves[row, column] = Cell.SUSPENDED - cells[row, column]
    for row, cluster in enumerate(grid.clusters):
        if late_blocks := late.get(cluster):
            came_late = np.isin(blocks, list(late_blocks))
            for without, with_late in _WITH_LATE.items():
                moves[row, came_late & (cells[row] == without)] = with_late - without
        if cluster in unconfirmed:
            begun_us = (each.from_us for each in record.open_pauses if each.covers(cluster))
            since = record.experiment.block_at(min(begun_us, default=record.halted_us or now_us))
            doubted = (since <= blocks) & (blocks <= present) & (cells[row] >= 0)
            moves[row, doubted] = Cell.UNCONFIRMED - cells[row, doubted]
    summary = Summary.of(record, now_us)
    phase = states.phase_of(summary, not found.results.running)
    return Overview(
        now_us=now_us,
        summary=summary,
        experiment=record.version_at(seals.last_block if seals else 0).experiment,
        in_force=record.version_at(min(states.blocks_run(summary), summary.planned_blocks - 1)).experiment,
        standing=Standing(phase, states.standing(summary, phase, receipts), list(attention)),
        history=list(events),
        results=states.results_in(phase, found.results),
        looks=found.looks,
        breakdowns=found.breakdowns,
        grid=Grid(grid.first_block, grid.clusters, _rows(letters + 2 * moves), grid.candidates),
    )


def _grid(panel: Panel, record: ExperimentRecord) -> Grid:
    if not (clusters := sorted(record.clusters())):
        return Grid(0, [], [])
    count = MAX_GRID_CELLS // len(clusters)
    first_block = max(0, min(record.horizon, record.blocks) - count)
    blocks = range(first_block, min(first_block + count, record.blocks))
    scheduled = schedule_view(record, 0, clusters, first_block, len(blocks)).arms
    arms = _array([scheduled[cluster] for cluster in clusters])
    tallies, absences = panel.tallies(clusters, blocks), panel.absences(clusters, blocks)
    lost = np.zeros(arms.shape, bool)
    for row, cluster in enumerate(clusters):
        for span in record.lost_in(cluster):
            lost[row, slice(*(max(edge - first_block, 0) for edge in span))] = True
    unnamed_loss = absences.switched_off() & (absences.named == 0)
    withdrawn = np.zeros(arms.shape, bool)  # No measurement tells of it in these.
    silent = touched(record, clusters, blocks) & panel.sealed(clusters, blocks) & (tallies.confirmed == 0)
    for row, column in np.argwhere(silent & (tallies.suspended == 0) & (arms != ord("C"))).tolist():
        withdrawn[row, column] = bool(withdrawn_in(record, clusters[row], blocks[column], record.end_us))
    halt_block = blocks.stop if record.halted_us is None else record.experiment.block_at(record.halted_us)
    cells = np.select(
        [
            lost,
            np.broadcast_to(np.array(blocks) >= halt_block, arms.shape),
            ~panel.sealed(clusters, blocks),
            np.logical_not(ran_its_arm(tallies.confirmed, tallies.excluded)) | unnamed_loss,
            ((tallies.suspended > 0) | withdrawn) & (arms != ord("C")),
            absences.named > 0,
            (absences.present == 0) & (tallies.excluded == 0),
        ],
        [Cell.LOST, Cell.AFTER_HALT, Cell.FUTURE, Cell.LOST, Cell.SUSPENDED, Cell.MISSING, Cell.NO_NODES],
        Cell.SEALED,
    )
    letters = np.where(arms == _ABSENT, _ABSENT, ord("a") + 2 * cells + (arms != ord("C")))
    return Grid(first_block, clusters, _rows(letters), _candidates(record, arms, blocks))


def _candidates(record: ExperimentRecord, arms: NDArray[np.int16], blocks: range) -> list[str]:
    if not (names := sorted(record.experiment.candidates)):
        return []
    places = np.full(arms.shape, _ABSENT)
    for version, span in record.spans(blocks.start, blocks.stop):
        columns = slice(span.start - blocks.start, span.stop - blocks.start)
        for number, name in list(enumerate(version.experiment.arms))[1:]:
            letter = str(number) if version.experiment.is_screening else "T"
            places[:, columns][arms[:, columns] == ord(letter)] = ord(str(names.index(name)))
    return _rows(places)


def _array(rows: list[str]) -> NDArray[np.int16]:
    shape = len(rows), len(rows[0]) if rows else 0
    return np.frombuffer("".join(rows).encode(), np.uint8).reshape(shape).astype(np.int16)


def _rows(letters: NDArray[np.integer]) -> list[str]:
    return [row.tobytes().decode() for row in letters.astype(np.uint8)]
