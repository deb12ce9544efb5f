"""What the owner of a query is told to answer for: the open blocks past its watermark."""

from collections.abc import Iterator, Mapping
from operator import attrgetter

from switchback.ledger.roster import RosterEntry
from switchback.ledger.state import State
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.queries import MAX_OPEN_BLOCKS, PREFIX, OpenBlock, OpenBlocks
from switchback.wire.stamp import Stamp, Status


def open_blocks(
    state: State, stream: RosterEntry, records: Mapping[str, ExperimentRecord]
) -> OpenBlocks | None:
    """Every block that has begun must have been opened. None while an experiment's history is not at hand."""
    plans = [plan for plan in state.open_plans() if plan.end_us > stream.watermark_us]
    plans.sort(key=attrgetter("start_us"))
    listed, name = plans[:MAX_OPEN_BLOCKS], stream.node.removeprefix(PREFIX)
    if any(
        len(records[p.experiment].versions if p.experiment in records else ()) < p.version for p in listed
    ):
        return None
    return OpenBlocks(
        tuple(_block(plan, records[plan.experiment], state.cluster, name) for plan in listed),
        min((plan.start_us for plan in plans[MAX_OPEN_BLOCKS:]), default=state.at_us),
    )


def _block(plan: BlockPlan, record: ExperimentRecord, cluster: str, name: str) -> OpenBlock:
    queries = record.versions[plan.version - 1].experiment.queries
    metrics = tuple(metric for metric, query in queries.items() if query == name)
    stops = (
        (max(from_us, plan.start_us), min(to_us or plan.end_us, plan.end_us), status)
        for from_us, to_us, status in _stops(plan, record, cluster)
    )
    return OpenBlock(
        Stamp(plan.experiment, plan.version, plan.block, plan.arm, Status.CONFIRMED),
        tuple(plan.edges_us()) if metrics else (plan.start_us, plan.end_us),
        metrics,
        plan.missing_after_us,
        tuple(each for each in stops if each[0] < each[1]),
    )


def _stops(
    plan: BlockPlan, record: ExperimentRecord, cluster: str
) -> Iterator[tuple[int, int | None, Status]]:
    if record.halted_us is not None:
        yield record.halted_us, None, Status.HALTED
    for each in record.withdrawals:
        if each.covers(cluster) and each.candidate in ("", record.arm_name(plan.version, plan.arm)):
            yield each.from_us, each.until_us, Status.SUSPENDED
