"""What needs attention among the nodes: clusters that have none, or none alive, and blocks that wait."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby
from operator import attrgetter

from msgspec.structs import replace

from switchback import timing
from switchback.api.blocks import WaitingBlock
from switchback.api.status import Concern
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.by_cluster import RosterSummary
from switchback.wording import concerns
from switchback.wording.format import listed, span
from switchback.wording.states import is_dead

BEHIND_US = 3 * timing.BATCH_INTERVAL_US
"""A node is behind if its watermark is older than this."""
_PLACED_WITHIN_US = timing.FAILOVER_US

Histories = Mapping[str, ExperimentRecord]


def with_overdue(records: Histories, waiting: Sequence[WaitingBlock], now_us: int) -> list[WaitingBlock]:
    """Every block waits a moment for its seal. A seal that is only just late is no news either."""

    def overdue(block: WaitingBlock) -> bool:
        if (record := records.get(block.experiment)) is None:
            return False
        if record.halted_us is not None and block.end_us > record.halted_us:
            return False  # No result rests on it.
        late_us = now_us - block.end_us - timing.seal_delay_us(record.experiment.block_us)
        late_us -= block.lag_us
        return late_us > (timing.SEAL_COMMIT_US if block.waiting_for else BEHIND_US)

    def later(block: WaitingBlock) -> int:
        """Nor do those after a halt count as held up."""
        if (record := records.get(block.experiment)) is None or record.halted_us is None:
            return block.later
        return max(0, min(block.later, record.experiment.block_at(record.halted_us) - block.block - 1))

    return [replace(block, overdue=overdue(block), later=later(block)) for block in waiting]


def of_silence(
    records: Histories, waiting: Sequence[WaitingBlock], rosters: Sequence[RosterSummary], now_us: int
) -> Iterator[Concern]:
    place = attrgetter("end_us", "cluster", "block")
    stuck = sorted((block for block in waiting if block.overdue), key=place)
    stuck_clusters = {block.cluster for block in stuck}
    running = [(record, _clusters_now(record, now_us)) for record in _in_state(records, now_us, "running")]
    later: list[Concern] = []
    for roster in sorted(rosters, key=lambda roster: roster.slowest.watermark_us):
        covering = [record for record, clusters in running if roster.cluster in clusters]
        if covering and (dead := _of_dead_cluster(roster, covering)):
            yield dead
        elif covering and roster.cluster not in stuck_clusters:
            later += _of_slowest(roster, covering, now_us)
    for _, (first, *alike) in groupby(stuck, place):
        yield concerns.of_wait(first, sorted(block.experiment for block in (first, *alike)), now_us)
    yield from later


def _of_dead_cluster(roster: RosterSummary, covering: Sequence[ExperimentRecord]) -> Concern | None:
    node, names = roster.liveliest, sorted(record.name for record in covering)
    if not node or node.connected:
        return None
    if not (node.marked or is_dead(node) or node.silent_us > _missing_after_us(covering)):
        return None
    text = (
        f"{roster.cluster} has no live node: the last was heard {span(node.silent_us)} ago. Restart its "
        f"nodes. Until then, {listed(names)} gets no measurements from it."
    )
    return Concern("nodes", text, f"switchback nodes {roster.cluster}", True, names)


def _of_slowest(
    roster: RosterSummary, covering: Sequence[ExperimentRecord], now_us: int
) -> Iterator[Concern]:
    node, look = roster.slowest, f"switchback nodes {roster.cluster}"
    if node.marked or (behind_us := now_us - node.watermark_us) <= BEHIND_US + node.lag_us:
        return
    if node.silent_us > _missing_after_us(covering):
        text = (
            f"Blocks of {roster.cluster} are sealed without {node.node}, which has been silent for "
            f"{span(node.silent_us)}. Restart it, unless its machine is gone for good."
        )
    else:
        text = f"Blocks of {roster.cluster} will wait for {node.node}, which is {span(behind_us)} behind."
    others = roster.away - (not node.connected)
    yield Concern("wait", text + f" Other nodes that are away: {others:,}." * bool(others), look)


def _missing_after_us(covering: Sequence[ExperimentRecord]) -> int:
    return max(record.experiment.missing_after_us for record in covering)


def of_empty_clusters(records: Histories, served: set[str], joined: set[str], now_us: int) -> list[Concern]:
    """A misspelt name shows as a cluster that has no node, and as nodes that no experiment covers."""
    found = []
    for record in _in_state(records, now_us, "waiting", "running"):
        if empty := (_clusters_now(record, now_us) & served) - joined:
            running = record.state(now_us) == "running"
            state = "is running" if running else "has not started"
            text = (
                f"{record.name} {state}, and has no node in {listed(empty)}. Start the nodes, or correct "
                "the cluster's name with `switchback edit`."
            )
            found.append(Concern("nodes", text, urgent=running, experiments=[record.name]))
    if found and (uncovered := joined.difference(*(record.clusters() for record in records.values()))):
        text = (
            f"No experiment covers the nodes in {listed(uncovered)}. "
            "Compare the name in connect() or --cluster with the experiment file."
        )
        found.append(Concern("nodes", text))
    return found


def of_unserved(records: Histories, unserved: set[str], now_us: int | None) -> Iterator[Concern]:
    """A cluster gets its owner a moment after the first experiment names it."""
    versions = (version for record in records.values() for version in record.versions)
    settled = (v for v in versions if now_us is None or now_us - v.created_us > _PLACED_WITHIN_US)
    if lacking := unserved and unserved & {cluster for v in settled for cluster in v.experiment.weights}:
        text = f"No working owner answered for {listed(lacking)}, so their nodes and blocks are not shown."
        names = sorted(name for name, record in records.items() if lacking & record.clusters())
        yield Concern("install", text, urgent=True, experiments=names)


def wanted_clusters(records: Histories, now_us: int) -> set[str]:
    """Those of the experiments that run or are to come."""
    coming = _in_state(records, now_us, "waiting", "running")
    return {cluster for record in coming for cluster in _clusters_now(record, now_us)}


def _in_state(records: Histories, now_us: int, *states: str) -> list[ExperimentRecord]:
    return [record for record in records.values() if record.state(now_us) in states]


def _clusters_now(record: ExperimentRecord, now_us: int) -> set[str]:
    return set(record.clusters_at(max(0, record.experiment.block_at(now_us))))
