"""What a run did, as the clients saw it."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

import msgspec

from switchback import formats
from switchback.fleet.tally import LATENCY_UNITS_PER_MS, Cell, Sums, Tally
from switchback.fleet.turnover import Cause
from switchback.schedule.versions import ExperimentRecord


class Row(msgspec.Struct, frozen=True, kw_only=True):
    """The measurements of one cluster that share a block, a window and a stamp."""

    format: int = formats.FLEET_REPORT
    cluster: str
    experiment: str
    block: int
    """In which they finished. -1 before the start, and the number of blocks after the end."""
    kept: bool
    """Past the washout, and before the guard window."""
    unsure_until_block: int | None
    """Set if they were recorded across an edge, and may be in a later window, up to that block."""
    version: int | None
    """This and the next three are the stamp, or None if there was none."""
    stamp_block: int | None
    arm: str | None
    status: str | None
    count: int
    sums: dict[str, float]
    """Each is the exact sum, rounded once."""
    latency_units: int
    """The sum of `latency_ms` times 2**27, which rows can add without rounding."""

    @property
    def last_block(self) -> int:
        """The latest in which they may have finished."""
        return self.block if self.unsure_until_block is None else self.unsure_until_block


class Account(msgspec.Struct, frozen=True, kw_only=True):
    cluster: str
    experiment: str
    before: int
    inside: int
    """What the cluster's seals must count, less any that were late or dropped."""
    after: int
    """Also those in a block whose version leaves the cluster out."""
    unsure: int
    """Recorded across the first or the last boundary, and in none of the other three."""
    known_in_time: bool
    """False if the fleet could read the experiment only some seconds after its start."""


class NodeCounts(msgspec.Struct, frozen=True, kw_only=True):
    """App nodes, but for `cache`."""

    start: int
    least: int
    most: int
    end: int
    opened: int
    retired: int
    """Scaled in. With the next three, these are all that left before the end."""
    deployed: int
    vanished: int
    crashed: int
    cache: int


class LostNode(msgspec.Struct, frozen=True, kw_only=True):
    """One whose disk went while its stream was open. Seals may name these as missing, and no others."""

    cluster: str
    node: str
    stream: str
    cause: Cause
    """If that is an orderly stop, no server answered in the time that the stop allows."""
    at_us: int
    recorded: int
    lost: int
    """Never answered. The servers have none of them, or those whose answer was on its way."""


class FleetReport(msgspec.Struct, frozen=True, kw_only=True):
    """Of this machine's part of the fleet."""

    recorded: int
    acknowledged: int
    late: int
    dropped: int
    lost: int
    """Unanswered when their node's disk went: see `lost_nodes`."""
    unanswered: int
    """Still in the spools when the nodes gave up waiting."""
    offered: int
    shed: int
    """Offered but never begun, because the fleet could not keep up."""
    unserved: int
    """Recorded as errors, because their cache node did not answer."""
    untimed: int
    """Begun by a node that did not know fleet time yet. The server may correct their times."""
    duration_s: float
    offered_rate: float
    achieved_rate: float
    interrupted: bool
    nodes: NodeCounts
    slowest_join_s: float
    """The longest that a node waited for its first grant."""
    processes: int
    cpu_s: float
    """Of every worker from the start of the load: traffic, caches, the SDK and this record."""
    cores: float
    spool_dir: str | None
    """Where the unanswered measurements are."""
    lost_nodes: list[LostNode]
    by_cluster: dict[str, int]
    accounts: list[Account]


def rows(tally: Tally, records: Iterable[ExperimentRecord] = ()) -> list[Row]:
    """A candidate has its name only if its experiment is among `records`."""
    by_name = {each.name: each for each in records}
    found = [_row(cell, sums, by_name.get(cell.experiment)) for cell, sums in tally.cells.items()]
    return sorted(found, key=lambda row: (row.cluster, row.experiment, row.block, row.kept))


def write_rows(found: Iterable[Row], path: Path) -> None:
    """As JSON lines. The file is whole or absent."""
    draft = path.with_suffix(".partial")
    draft.write_bytes(msgspec.json.Encoder().encode_lines(found))
    draft.replace(path)


def accounts(tally: Tally, records: Iterable[ExperimentRecord]) -> list[Account]:
    found = []
    for record in records:
        sides: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for cell, sums in tally.cells.items():
            if cell.experiment == record.name:
                last = cell.block if cell.unsure_until_block is None else cell.unsure_until_block
                side, *others = {_side(record, cell.cluster, block) for block in (cell.block, last)}
                sides[cell.cluster]["unsure" if others else side] += sums.measurements
        for cluster in sorted(record.clusters() & tally.by_cluster.keys()):
            inside, after, unsure = (sides[cluster][side] for side in ("inside", "after", "unsure"))
            account = Account(
                cluster=cluster,
                experiment=record.name,
                before=tally.by_cluster[cluster] - inside - after - unsure,
                inside=inside,
                after=after,
                unsure=unsure,
                known_in_time=record.name not in tally.learned_late,
            )
            found.append(account)
    return found


def _side(record: ExperimentRecord, cluster: str, block: int) -> str:
    if block < 0:
        return "before"
    covered = block < record.blocks and cluster in record.version_at(block).experiment.weights
    return "inside" if covered else "after"


def _row(cell: Cell, sums: Sums, record: ExperimentRecord | None) -> Row:
    stamp = cell.stamp
    latency_ms = sums.latency_units / LATENCY_UNITS_PER_MS
    return Row(
        cluster=cell.cluster,
        experiment=cell.experiment,
        block=cell.block,
        kept=cell.kept,
        unsure_until_block=cell.unsure_until_block,
        version=stamp.version if stamp else None,
        stamp_block=stamp.block if stamp else None,
        arm=(record.arm_name(stamp.version, stamp.arm) if record else stamp.arm.label) if stamp else None,
        status=stamp.status.label if stamp else None,
        count=sums.measurements,
        sums={"latency_ms": latency_ms, "hit": sums.hits, "error": sums.errors},
        latency_units=sums.latency_units,
    )
