"""Promise 1: a stored measurement has the arm and version that its node applied, and is never relabeled."""

from bisect import bisect_right
from collections.abc import Iterator

import msgspec

from switchback.ledger.records import Open
from switchback.schedule.versions import Version
from switchback.wire.batch import Batch
from switchback.wire.stamp import Status
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Log, Stored, identity, rows_of


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for cluster, log in stored.logs.items():
        yield from _values(evidence, stored, log)
        yield from _floored_times(evidence, log)
        for row in log.rows:
            served = evidence.requests[row.n]
            who = f"measurement {row.n} of {served.client.name}"
            if cluster != served.client.cluster or not served.client.owns(row.stream):
                yield f"{who} is stored with another cluster or stream"
            if row.stamps != served.stamps:
                yield f"{who} was recorded as {served.stamps}, and is stored as {row.stamps}"
            labels = [(stamp.experiment, stamp.version, stamp.block, stamp.arm) for stamp in row.stamps]
            if labels != [(s.experiment, s.version, s.block, s.arm) for s in served.first_stamps]:
                yield f"{who} began as {served.first_stamps}, and is stored as {row.stamps}"
            for stamp in row.stamps:
                name = stamp.experiment
                experiment = stored.final[name].versions[stamp.version - 1].experiment
                settings = (experiment.control, experiment.treatment)[stamp.arm]
                if (served.arms[name], served.settings.get(name)) != (stamp.arm.label, settings):
                    yield f"{who} was handed {served.arms[name]} {served.settings}, but says {stamp}"
                had = served.in_force
                if (
                    had is not None
                    and stamp.status is Status.CONFIRMED
                    and not settings.items() <= had.items()
                ):
                    yield f"{who} says {stamp}, but its cache had {had}"


def _values(evidence: Evidence, stored: Stored, log: Log) -> Iterator[str]:
    """Within the precision of every experiment that has the measurement, even one unknown to its node."""

    def precision(version: Version) -> float:
        return (version.experiment.metrics["value"].precision_percent or 0) / 100

    coarsest = max(
        (
            precision(each)
            for experiment_record in stored.final.values()
            for each in experiment_record.versions
        ),
        default=0,
    )
    plans = [record.plan for record, _, _ in log.records if isinstance(record, Open)]
    for row in log.rows:
        if row.value != (value := evidence.requests[row.n].value):
            holding = (plan for plan in plans if plan.start_us <= row.time_us < plan.end_us)
            versions = (stored.final[plan.experiment].versions[plan.version - 1] for plan in holding)
            if abs(row.value - value) > value * min(map(precision, versions), default=coarsest):
                yield f"measurement {row.n} was recorded as {value}, and is stored as {row.value}"


def _floored_times(evidence: Evidence, log: Log) -> Iterator[str]:
    """A stored time is at most a millisecond before the one that was cut, with no edge between them."""
    edges_us = sorted(
        edge_us
        for record, _, _ in log.records
        if isinstance(record, Open) and (plan := record.plan)
        for edge_us in (
            plan.start_us,
            plan.start_us + plan.washout_us,
            plan.end_us - plan.guard_us,
            plan.end_us,
        )
    )
    cut = {identity(data): data for client in evidence.clients.values() for data in client.acknowledged}
    watermarks_us: dict[tuple[str, int], int] = {}
    for _, copy, data in log.batches:
        watermarks_us[copy.stream, copy.seq] = copy.watermark_us or 0
        if copy.groups and copy.copy_of is not None and identity(data) in cut:
            exact = msgspec.msgpack.decode(cut[identity(data)], type=Batch)
            watermark_us = watermarks_us.get((copy.stream, copy.seq - 1), 0)
            liars = [each for each in evidence.clients.values() if each.clock_lied and each.owns(copy.stream)]
            for client in liars:
                watermark_us = client.lowered_watermarks_us.get(copy.seq, watermark_us)
            if liars and any(group.first_us < watermark_us for group in exact.groups):
                watermark_us = 0  # Its clock was ahead, so it has taken that watermark back.
            for row, was in zip(*(rows_of(batch, 0, 0, 1 << 62) for batch in (copy, exact)), strict=True):
                if (
                    not 0 <= was.time_us - row.time_us < 1000
                    or bisect_right(edges_us, row.time_us) != bisect_right(edges_us, was.time_us)
                    or row.time_us < watermark_us <= was.time_us
                ):
                    yield f"measurement {row.n} was cut at {was.time_us}, and is stored at {row.time_us}"
