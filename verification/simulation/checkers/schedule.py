"""Promise 4: the schedule is seeded in advance, edits reach only future blocks, and all agree on each arm.

What a seed must give is taken from `schedule.assignment`, which tests of its own pin down.
"""

from collections.abc import Iterator
from functools import cache
from itertools import pairwise

from switchback.schedule.assignment import arms
from switchback.schedule.implied import without_implied
from switchback.wire.stamp import Status
from verification.simulation.evidence import Evidence
from verification.simulation.rawlog import Stored


def check(evidence: Evidence, stored: Stored) -> Iterator[str]:
    @cache
    def scheduled(name: str, cluster: str, block: int) -> tuple[int, int, int, int] | None:
        """The version, the arm and the block's edges, by the history as it ended."""
        version = [version for version in stored.final[name].versions if version.first_block <= block][-1]
        it = version.experiment
        if cluster not in it.weights or block >= it.blocks:
            return None
        start_us = it.start_us + block * it.block_us
        return version.number, arms(it.design, cluster, block, 1)[0], start_us, start_us + it.block_us

    claims: dict[tuple[str, str, int, tuple[int, ...]], str] = {}
    for client in evidence.clients.values():
        for grant in (e for held in client.grants if held.stream == client.stream for e in held.experiments):
            for run in grant.runs:
                for block, arm in enumerate(run.arms, run.first_block):
                    start_us = grant.start_us + block * grant.block_us
                    claim = run.version, arm, start_us, start_us + grant.block_us
                    claims[grant.name, client.cluster, block, claim] = f"a grant to {client.name}"
    for served in evidence.requests:
        for s in served.first_stamps:
            if s.status is Status.CONFIRMED:
                claims[s.experiment, served.client.cluster, s.block, (s.version, s.arm)] = served.client.name
    for cluster, log in stored.logs.items():
        for p in (seal.plan for seal in log.seals):
            claims[p.experiment, cluster, p.block, (p.version, p.arm, p.start_us, p.end_us)] = "its seal"
    for (name, cluster, block, said), who in claims.items():
        if (truth := scheduled(name, cluster, block)) is None or truth[: len(said)] != said:
            yield f"{cluster} {name} {block}: {who} says {said}, and the schedule {truth}"
    yield from _histories(evidence, stored)


def _histories(evidence: Evidence, stored: Stored) -> Iterator[str]:
    for name, values in stored.records.items():
        for (_, old), (_, new) in pairwise(values):
            if new.versions[: len(old.versions)] != old.versions or new.horizon < old.horizon:
                yield f"the history of {name} was rewritten"
            if old.halted_us is not None and new != old:
                yield f"the history of {name} changed after its halt"
    for _, name in evidence.halts:
        if stored.final[name].halted_us is None:
            yield f"the halt of {name} was answered, and is not stored"
    for request, experiment, asked_us, change, refused in evidence.asked:
        record = stored.final.get(experiment.name)
        made = [version for version in (record.versions if record else ()) if version.request == request]
        if len(made) > (not refused):
            yield f"{request} made {len(made)} versions, and was {'refused' if refused else 'sent once'}"
        if change and change.changed:
            answer = change.version, change.first_block, experiment
            kept = [(each.number, each.first_block, without_implied(each.experiment)) for each in made]
            if kept != [answer]:
                yield f"{request} was answered {change}, which is not what is stored"
            if change.effective_us < evidence.fleet_time(asked_us).low_us:
                yield f"{request} took effect before it was made"
