"""From the grants of several clusters to the one that their shared target follows. No I/O.

The target may be on treatment only while every cluster of the experiment allows it. So a halt, a pause, a
suspension or an expired lease in any of them holds for all. An experiment whose clusters do not flip together
is held on control, as if it were suspended, and then nothing is vouched for.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import chain

from msgspec.structs import replace

from switchback.node.stamper import GrantState
from switchback.wire.messages import ExperimentGrant


def merged(states: Sequence[GrantState], held: Collection[str] = ()) -> tuple[GrantState, list[str]]:
    """The experiments in `held` stay on control. Also returns those whose clusters flip apart."""
    timed = [state for state in states if state.time_bounds]
    if not timed:
        return GrantState(), []
    latest = max(timed, key=lambda state: state.time_bounds.monotonic_us if state.time_bounds else 0)
    granted_us = max(state.granted_us for state in timed)
    by_name = defaultdict[str, list[ExperimentGrant]](list)
    for state in timed:
        for grant in state.experiments:
            age_us = granted_us - state.granted_us
            by_name[grant.name].append(replace(grant, lease_us=max(0, grant.lease_us - age_us)))
    apart = [name for name, grants in by_name.items() if _flip_apart(grants)]
    experiments = tuple(_strictest(grants, name in apart or name in held) for name, grants in by_name.items())
    may_lag_us = max(state.may_lag_us for state in timed)
    return latest._replace(experiments=experiments, granted_us=granted_us, may_lag_us=may_lag_us), apart


def _strictest(grants: Sequence[ExperimentGrant], is_held: bool) -> ExperimentGrant:
    shortest = min(grants, key=lambda grant: (not grant.runs, not grant.halted, grant.expires_us))
    withdrawn = {arm for grant in grants for run in grant.runs for arm in run.withdrawn}
    return replace(
        shortest,
        lease_us=min(grant.lease_us for grant in grants),
        halted=any(grant.halted for grant in grants),
        suspended=is_held or any(grant.suspended for grant in grants),
        runs=tuple(replace(run, withdrawn=tuple(sorted(withdrawn))) for run in shortest.runs),
        pauses=tuple(dict.fromkeys(chain.from_iterable(grant.pauses for grant in grants))),
    )


def _flip_apart(grants: Sequence[ExperimentGrant]) -> bool:
    arms: dict[int, int] = {}
    return any(
        arms.setdefault(block, arm) != arm
        for grant in grants
        for run in grant.runs
        for block, arm in enumerate(run.arms, run.first_block)
    )
