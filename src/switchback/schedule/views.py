"""What `list`, `halt` and `schedule` show of a history. These structs are the API's JSON."""

from collections.abc import Sequence

import msgspec

from switchback.errors import InputError, NotFoundError
from switchback.schedule.grants import Schedule
from switchback.schedule.pauses import Pause
from switchback.schedule.rules import suggestion
from switchback.schedule.versions import (
    ExperimentRecord,
    Gap,
    HaltingVerdict,
    Loss,
    State,
    Suspension,
    Trip,
    Version,
)

MAX_CELLS = 4_000_000
"""Clusters times blocks, in one answer."""
_LETTERS = bytes.maketrans(b"\0\1", b"CT")
_SCREEN_LETTERS = bytes.maketrans(bytes(range(9)), b"C12345678")


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    state: State
    version: int
    clusters: int
    start_us: int
    end_us: int
    block_us: int
    washout_us: int
    blocks: int
    """That will be sealed. After a halt, only those that a lease could reach."""
    block: int | None
    """In progress."""
    horizon: int
    """The first block that is not frozen."""
    halted_us: int | None
    leases_end_us: int | None
    """After a halt, when even cut-off nodes are on control."""
    loss: Loss | None = None
    """If a restore has stopped it."""
    trip: Trip | None = None
    """If the harm watch halted it."""
    halting_verdict: HaltingVerdict | None = None
    """If its verdict did."""
    halt_reason: str = ""
    planned_blocks: int = 0
    """As the experiment's file has it, whatever a halt did."""
    suspended: tuple[Suspension, ...] = ()
    """The suspensions that are in force."""
    gaps: tuple[Gap, ...] = ()
    """Blocks that were lost, after which it went on."""
    candidates: tuple[str, ...] = ()
    """Those that have not been dropped. If there is only one, it has won."""
    paused: tuple[Pause, ...] = ()
    """The pauses that are in force."""

    @property
    def halted_itself(self) -> Trip | HaltingVerdict | None:
        return self.trip or self.halting_verdict

    @classmethod
    def of(cls, record: ExperimentRecord, now_us: int) -> "Summary":
        experiment = record.experiment
        state = record.state(now_us)
        return cls(
            name=record.name,
            state=state,
            version=len(record.versions),
            clusters=len(experiment.weights),
            start_us=experiment.start_us,
            end_us=record.end_us,
            block_us=experiment.block_us,
            washout_us=experiment.washout_us,
            blocks=record.blocks,
            block=experiment.block_at(now_us) if state == "running" else None,
            horizon=record.horizon,
            halted_us=record.halted_us,
            leases_end_us=record.leases_end_us and record.all_leases_end_us,
            loss=record.loss,
            trip=record.trip,
            halting_verdict=record.halting_verdict,
            halt_reason=record.halt_reason,
            planned_blocks=experiment.blocks,
            suspended=tuple(each.public() for each in record.suspended(now_us)),
            gaps=record.gaps,
            candidates=experiment.screen.steps[-1].running if experiment.screen else (),
            paused=record.paused(now_us),
        )


class PartialHalt(msgspec.Struct, frozen=True):
    """A halt that is not committed. Other answers with status 503 have only `error`."""

    error: str
    partial: bool = False
    """This server stops the nodes that reach it, and commits the halt when it has a quorum."""
    synced: bool = False
    """The halt is on its disk."""


class Listing(msgspec.Struct, frozen=True):
    experiments: list[Summary]
    broken: dict[str, str]
    """Stored records that cannot be used, and why."""


class ScheduleView(Summary, frozen=True, kw_only=True):
    versions: tuple[Version, ...]
    first_block: int
    arms: dict[str, str]
    """By cluster, a letter a block from `first_block`: C, T, or - where the cluster takes no part.

    In a screen, a candidate is a digit: its place in that version's last step."""


def schedule_view(
    record: ExperimentRecord, now_us: int, clusters: Sequence[str], first_block: int | None, count: int | None
) -> ScheduleView:
    """With no `first_block`, `count` blocks around the present. With no `count`, all to the end."""
    schedule = Schedule(record)
    for cluster in clusters:
        if cluster not in schedule.end_blocks:
            hint = suggestion(cluster, schedule.end_blocks)
            raise NotFoundError(f"{record.name} has no block on a cluster named {cluster[:160]!r}.{hint}")
    if count is None:
        count, first_block = record.blocks, first_block or 0
    if first_block is None:
        present = record.experiment.block_at(now_us)
        first_block = max(0, min(present - count // 6, record.blocks - count)) // 2 * 2
        count = record.blocks if first_block + count + 1 >= record.blocks else count
    elif first_block >= max(record.blocks, 1):
        raise InputError(f"{record.name} has {record.blocks} blocks, numbered from 0. Start at a lower one.")
    end_block = min(first_block + count, record.blocks)
    chosen = sorted(set(clusters) or schedule.end_blocks)
    if len(chosen) * (end_block - first_block) > MAX_CELLS:
        raise InputError(
            f"{len(chosen):,} clusters by {end_block - first_block:,} blocks is over the limit of "
            f"{MAX_CELLS:,} arms in one answer. Ask for fewer blocks or clusters."
        )
    return ScheduleView(
        **msgspec.structs.asdict(Summary.of(record, now_us)),
        versions=record.versions,
        first_block=first_block,
        arms={cluster: _letters(schedule, cluster, first_block, end_block) for cluster in chosen},
    )


def _letters(schedule: Schedule, cluster: str, first_block: int, end_block: int) -> str:
    row = bytearray(b"-" * (end_block - first_block))
    for run in schedule.runs(cluster, first_block, end_block):
        offset = run.first_block - first_block
        letters = _SCREEN_LETTERS if len(run.settings) > 2 else _LETTERS
        row[offset : offset + len(run.arms)] = run.arms.translate(letters)
    return row.decode()
