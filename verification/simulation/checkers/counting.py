"""Promise 3: an acknowledged measurement survives, and is counted in exactly one block, once."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator

from switchback.clock import SECOND_US
from switchback.ledger.records import Open, Totalled
from switchback.ledger.seal import Seal
from switchback.schedule.plan import KEPT, SLICES, BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.rounding import TICK_US
from switchback.wire.stamp import Status
from verification.simulation.evidence import Client, Evidence, Served
from verification.simulation.rawlog import Log, Row, Stored, distrusts, identity
from verification.simulation.story import seconds

_NO_JUMP_US = 250_000
_DRIFT_SHOWS_US = 30 * SECOND_US
"""After a longer wait, an honest clock may have drifted by 20 ms, and nothing can tell that from a freeze."""
_DRIFTED_US = 10_000


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for cluster in sorted({*stored.logs, *(client.cluster for client in evidence.clients.values())}):
        log = stored.logs.get(cluster, Log())
        yield from (f"{cluster}: {problem}" for problem in log.broken)
        for ref in log.refs:
            if (syncs := evidence.syncs.get(ref, 0)) < stored.copies_needed:
                yield f"{cluster} committed a segment that was synced on {syncs} disks"
            if evidence.zone_syncs and evidence.zone_syncs.get(ref, 0) < 2:
                yield f"{cluster} committed a segment that was not synced in two zones"
        for n, copies in Counter(row.n for row in log.rows).items():
            if copies > 1:
                yield f"measurement {n} is in the log of {cluster} {copies} times"
        yield from _times(evidence, log)
        yield from _doubts(evidence, stored, log)
        yield from _totals(cluster, log)
        late: list[tuple[Row, Seal]] = []
        for seal in log.seals:
            rows = [row for row in log.rows if seal.plan.start_us <= row.time_us < seal.plan.end_us]
            late += [(row, seal) for row in rows if row.position > log.closed_at(seal, row.stream)]
            yield from _recount(seal, [row for row in rows if log.in_time(seal, row)], log)
        noted: Counter[tuple[str, str, int]] = Counter()
        for note in log.late:
            noted[note.stream, note.experiment, note.block] += note.count
        if noted != Counter((row.stream, seal.plan.experiment, seal.plan.block) for row, seal in late):
            yield f"the late notes of {cluster} are not the measurements that came after their seals"
        batches = {identity(data) for _, _, data in log.batches}
        for client in evidence.clients.values():
            if client.cluster == cluster and not batches.issuperset(map(identity, client.acknowledged)):
                yield f"{client.name} counts a batch as acknowledged that is not logged"
            if client.cluster == cluster and not client.lineage:
                yield from _answers(client, log, [pair for pair in late if pair[0].stream == client.stream])


def _doubts(evidence: Evidence, stored: Stored, log: Log) -> Iterator[str]:
    """No fault of a server excludes rows from a clock that was right, unless fleet time itself has jumped."""
    for row in log.rows if evidence.time_spread_us < _NO_JUMP_US else ():
        client = evidence.requests[row.n].client
        began_us, committed_us = evidence.requests[row.n].began_us, log.records[row.position].committed_us
        if committed_us - began_us > _DRIFT_SHOWS_US or _had_drifted(row, evidence.requests[row.n]):
            continue
        if client.clock_lied or client.rebooted or client.copied_away or client.lineage:
            continue
        for name in (stamp.experiment for stamp in row.stamps if stamp.status is Status.CONFIRMED):
            if distrusts(row, name) and not _is_vague(
                row, client, client.widest_us(began_us, committed_us) // 2, stored.final[name]
            ):
                yield f"measurement {row.n} of {client.name} is excluded for its clock, which was right"


def _had_drifted(row: Row, served: Served) -> bool:
    """Drift grows from the last round trip. So the last rows of a long cut are off, and wait little."""
    fixed_us = max((us for us in served.client.fixes_us if us <= served.began_us), default=served.began_us)
    is_off = abs(row.time_us - (served.finished_us or row.time_us)) > _DRIFTED_US
    return is_off and served.began_us - fixed_us > _DRIFT_SHOWS_US


def _is_vague(row: Row, client: Client, error_us: int, record: ExperimentRecord) -> bool:
    """Whether slow round trips left its node unable to tell that it finished inside a kept window."""
    for each in (version.experiment for version in record.versions):
        into_us, until_us = (row.time_us - each.start_us) % each.block_us, each.block_us - each.guard_us
        left_us = until_us - 1 - into_us  # A stored time may have been floored to its tick.
        near = min(into_us - each.washout_us, left_us, max(0, left_us - TICK_US + 1))
        if (
            client.cluster in each.weights
            and error_us > min(100_000, each.guard_us + 20_000)
            and 0 <= near < error_us
        ):
            return True
    return False


def _totals(cluster: str, log: Log) -> Iterator[str]:
    """A measurement outside every block is in its minute's total, once. No other goes without its row."""
    plans = {record.plan for record, _, _ in log.records if isinstance(record, Open)}
    dropped = {key[1:] for key in log.dropped}

    def holds(plan: BlockPlan, row: Row) -> bool:
        """A block that was dropped held only what came while its shard had it."""
        key = log.shards[row.position], plan.experiment, plan.block
        had = key[1:] not in dropped or log.opened.get(key, math.inf) < row.position < log.dropped.get(key, 0)
        return had and plan.start_us <= row.time_us < plan.end_us

    outside = [row for row in log.rows if not any(holds(plan, row) for plan in plans)]
    for n in {row.n for row in log.only_totalled} - {row.n for row in outside}:
        yield f"measurement {n} is in a block, and only its total was kept"
    totalled: defaultdict[int, list[float]] = defaultdict(lambda: [0, 0])
    for record, _, _ in log.records:
        for number, minute in record.minutes.items() if isinstance(record, Totalled) else ():
            totalled[number][0] += minute.count
            totalled[number][1] += sum(minute.metrics["n"].parts) if "n" in minute.metrics else 0
    for row in outside:
        totalled[row.time_us // 60_000_000][0] -= 1
        totalled[row.time_us // 60_000_000][1] -= row.n
    for number, left in totalled.items():
        if any(left):
            yield f"minute {number} of {cluster} has {left[0]} more in its total than were outside blocks"


def _times(evidence: Evidence, log: Log) -> Iterator[str]:
    """A measurement belongs to the block in which it finished, as nearly as its node could know."""
    for row in log.rows:
        served = evidence.requests[row.n]
        when = evidence.finished(served)
        if evidence.time_was_steady and when and not when.low_us <= row.time_us <= when.high_us:
            yield f"measurement {row.n} finished at {seconds(served.finished_us)}, not {seconds(row.time_us)}"


def _recount(seal: Seal, rows: list[Row], log: Log) -> Iterator[str]:
    plan, edges_us = seal.plan, seal.plan.edges_us()
    values: list[list[float]] = [[] for _ in range(SLICES)]
    excluded: defaultdict[str, list[int]] = defaultdict(lambda: [0] * SLICES)
    outlasting: defaultdict[int, list[float]] = defaultdict(list)
    for row in rows:
        stamp = next((stamp for stamp in row.stamps if stamp.experiment == plan.experiment), None)
        is_confirmed = stamp and stamp.status is Status.CONFIRMED and not distrusts(row, plan.experiment)
        if stamp and stamp.block < plan.block and (is_confirmed or stamp.status is Status.MIXED):
            outlasting[stamp.arm].append(row.value)
        piece = bisect_right(edges_us, row.time_us) - 1
        if stamp is None:
            excluded["no_stamp"][piece] += 1
        elif stamp.status is not Status.CONFIRMED:
            excluded[stamp.status.name.lower()][piece] += 1
        elif distrusts(row, plan.experiment):
            excluded["clock"][piece] += 1
        elif stamp.block != plan.block:
            excluded["mixed"][piece] += 1
        elif any(d.from_us <= row.time_us < d.to_us for d in seal.doubts_in(log.shards[row.position])):
            excluded["cache_unconfirmed"][piece] += 1
        else:
            values[piece].append(row.value)
    kept = [value for piece in values[KEPT] for value in piece]
    metric = seal.metrics["value"]
    for what, sealed, counted in (
        ("confirmed", list(seal.confirmed), list(map(len, values))),
        ("excluded", {reason: list(counts) for reason, counts in seal.excluded.items()}, dict(excluded)),
        ("sums by slice", list(metric.slice_sums), list(map(math.fsum, values))),
        ("count and sum", (metric.count, metric.sum), (len(kept), math.fsum(kept))),
        ("histogram size", sum(metric.bucket_counts), len(kept)),
        ("recorded", seal.requests.recorded if seal.requests else 0, sum(row.is_counted for row in rows)),
        (
            "outlasting",
            {each.arm: (each.count, each.metrics["value"].sum) for each in seal.outlasting or ()},
            {arm: (len(its), math.fsum(its)) for arm, its in outlasting.items()},
        ),
    ):
        if sealed != counted:
            yield f"{seal.cluster} {plan.experiment} {plan.block}: {what} {sealed}, recounted {counted}"


def _answers(client: Client, log: Log, late: list[tuple[Row, Seal]]) -> Iterator[str]:
    logged = {
        batch.seq: (position, data) for position, batch, data in log.batches if batch.stream == client.stream
    }
    for seq, (answered_us, data) in client.answered.items():
        position, stored = logged.get(seq, (0, b""))
        if not stored or identity(stored) != identity(data):
            yield f"batch {seq} of {client.name} was answered at {seconds(answered_us)}, but is not logged"
        elif log.records[position].committed_us > answered_us:
            yield f"batch {seq} of {client.name} was answered at {seconds(answered_us)}, before its commit"
    rows: defaultdict[int, set[int]] = defaultdict(set)
    by_experiment: defaultdict[int, Counter[str]] = defaultdict(Counter)
    for row, seal in late:
        rows[row.seq].add(row.n)
        by_experiment[row.seq][seal.plan.experiment] += 1
    for ack, answered in client.acks:
        told = {answer.seq: (answer.count, answer.by_experiment) for answer in ack.late}
        for seq in {*answered, *told}:
            if told.get(seq, (0, {})) != (len(rows[seq]), dict(by_experiment[seq])):
                yield f"batch {seq} of {client.name} has {len(rows[seq])} late, and was told {told.get(seq)}"
    if stats := client.last_stats:
        late_rows = sum(map(len, rows.values()))
        in_log = sum(row.stream == client.stream for row in log.rows)
        if (stats.acknowledged, stats.late, stats.dropped) != (
            in_log - late_rows,
            late_rows,
            stats.recorded - in_log,
        ):
            yield f"{client.name} closed with {stats}, but the log has {in_log} rows, {late_rows} late"
