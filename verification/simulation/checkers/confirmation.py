"""Promise 2: a node that cannot confirm its arm runs control, excluded. It never guesses treatment."""

from collections.abc import Iterator

from switchback.clock import Interval
from switchback.wire.messages import ExperimentGrant
from switchback.wire.stamp import Stamp, Status, stamp_for
from verification.simulation.evidence import Evidence, Served
from verification.simulation.rawlog import Stored, distrusts
from verification.simulation.story import seconds

_ANY_TIME = Interval(0, 1 << 53)


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    leases_end_us = {
        name: evidence.fleet_time(halts[0]).high_us
        + max(v.experiment.lease_us for v in values[-1][1].versions)
        for name, values in stored.records.items()
        if (halts := [at_us for at_us, record in values if record.halted_us is not None])
    }
    for n, served in enumerate(evidence.requests):
        who = f"request {n} of {served.client.name} at {seconds(served.began_us)}"
        now = _time_to_go_by(evidence, served)
        confirmed = {
            stamp.experiment: stamp for stamp in served.first_stamps if stamp.status is Status.CONFIRMED
        }
        for name, arm in served.arms.items():
            if arm != "control" and name not in confirmed:
                yield f"{who} ran {arm} for {name} unconfirmed: {served.first_stamps}"
        for name, stamp in confirmed.items():
            if not any(_confirms(grant, stamp, now) for grant in _newest_grants(served, name)):
                yield f"{who} claims {stamp}, which no grant that it held confirms"
            if now.low_us > leases_end_us.get(name, now.low_us):
                yield f"{who} claims {stamp}, more than a lease after the halt"
    yield from _included_in_time(evidence, stored)


def _time_to_go_by(evidence: Evidence, served: Served) -> Interval:
    """A node whose clock has lied must still go by its newest grant, and by the time once it can know it."""
    now, client = evidence.fleet_time(served.began_us), served.client
    if served.clock_was_true:
        return now
    if not client.has_recovered(served.began_us):
        return _ANY_TIME
    return Interval(now.low_us - (client.clock_error_us or 0), now.high_us + (client.clock_error_us or 0))


def _included_in_time(evidence: Evidence, stored: Stored) -> Iterator[str]:
    """What a node confirms while its clock lies must reach no other block's sum."""
    for log in stored.logs.values() if evidence.time_was_steady else ():
        for seal in log.seals:
            plan = seal.plan
            for row in log.rows:
                served, stamp = evidence.requests[row.n], stamp_for(plan.experiment, row.stamps)
                if (
                    stamp
                    and (stamp.status, stamp.block, distrusts(row, plan.experiment))
                    == (Status.CONFIRMED, plan.block, False)
                    and plan.start_us <= row.time_us < plan.end_us
                    and log.in_time(seal, row)
                ):
                    low_us, high_us = evidence.fleet_time(served.finished_us or 0)
                    error_us = served.client.clock_error_us or 0
                    if high_us + error_us < plan.start_us or low_us - error_us >= plan.end_us:
                        yield f"measurement {row.n} finished at {seconds(served.finished_us)}, not in {stamp}"


def _newest_grants(served: Served, name: str) -> Iterator[ExperimentGrant]:
    client = served.client
    held = [grant for grant in client.grants[: served.grants_seen] if client.owns(grant.stream)]
    revision = max((grant.revision for grant in held), default=0)
    for grant in held:
        if grant.revision == revision:
            yield from (experiment for experiment in grant.experiments if experiment.name == name)


def _confirms(grant: ExperimentGrant, stamp: Stamp, now: Interval) -> bool:
    """The stamp's block may be a neighbour of the true one, but only if the two have one arm."""
    blocks = {
        block: (run.version, arm) for run in grant.runs for block, arm in enumerate(run.arms, run.first_block)
    }
    first, last = ((instant_us - grant.start_us) // grant.block_us for instant_us in now)
    return (
        not grant.halted
        and now.low_us < grant.expires_us
        and blocks.get(stamp.block) == (stamp.version, stamp.arm)
        and any(first <= block <= last and arm == stamp.arm for block, (_, arm) in blocks.items())
    )
