"""Which rules hold for an interval, and the stamps and the time that its rows get. No I/O, and no clock."""

from collections.abc import Iterable, Iterator

import msgspec

from switchback.agent.series.points import Rules, rules_of
from switchback.node.stamper import GrantState, due
from switchback.spans import Span
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.series import SeriesRule
from switchback.wire.stamp import Arm, Stamp, Status


def granted_rules(grant_state: GrantState) -> Rules:
    """With those of coming blocks, so that their first interval has a beginning."""
    runs = (run for grant in grant_state.experiments for run in grant.runs)
    return rules_of(frozenset(rule for run in runs for rule in run.rules))


def running_rules(grant_state: GrantState, time_us: int) -> Rules:
    """Experiments that share a metric make it alike, but may differ in the edges and labels they want."""
    by_metric: dict[str, SeriesRule] = {}
    for _, _, run in _running(grant_state.experiments, time_us):
        for rule in run.rules:
            if other := by_metric.get(rule.metric):
                labels = dict(other.labels)
                labels |= {label: (*labels.get(label, ()), *values) for label, values in rule.labels}
                edges = rule.edges or other.edges
                rule = msgspec.structs.replace(rule, edges=edges, labels=tuple(labels.items()))
            by_metric[rule.metric] = rule
    return rules_of(frozenset(by_metric.values()))


def blocks_at(grant_state: GrantState, time_us: int) -> list[int]:
    return [(time_us - grant.start_us) // grant.block_us for grant in grant_state.experiments]


def stamped(
    grant_state: GrantState, monotonic_us: int, span: Span, earliest_us: int, sound: bool
) -> tuple[tuple[Stamp, ...], int]:
    """The stamps, and the time. An interval is confirmed only if it is `sound` and lies in one block.

    One that begins in a washout is timed in it, so that it is tallied there. That could hide a doubt or a
    block's end from another experiment, so then it is excluded instead, as it is if that time is before
    `earliest_us`.
    """
    from_us, to_us = span
    decisions, _ = due(grant_state, monotonic_us)
    running = list(_running(grant_state.experiments, to_us))
    stamps, time_us = [], to_us
    for grant, block, run in running:
        start_us = grant.start_us + block * grant.block_us
        whole = sound and from_us >= start_us
        if run.washout_us and from_us < start_us + run.washout_us <= to_us:
            if len(running) == 1 and earliest_us < start_us + run.washout_us:
                time_us = start_us + run.washout_us - 1
            else:
                whole = False
        now = decisions[grant.name].stamp
        arm = run.arms[block - run.first_block]
        stamp = Stamp(grant.name, run.version, block, Arm(arm), Status.CONFIRMED)
        if now and now.status in (Status.HALTED, Status.EXPIRED):
            stamp = msgspec.structs.replace(stamp, arm=Arm.CONTROL, status=now.status)
        elif not whole or grant.halted:
            stamp = msgspec.structs.replace(stamp, status=Status.MIXED)
        stamps.append(stamp)
    return tuple(stamps), time_us


def _running(
    grants: Iterable[ExperimentGrant], time_us: int
) -> Iterator[tuple[ExperimentGrant, int, GrantedRun]]:
    for grant in grants:
        block = (time_us - grant.start_us) // grant.block_us
        for run in grant.runs:
            if 0 <= block - run.first_block < len(run.arms):
                yield grant, block, run
