"""From a grant and a fix on fleet time to stamps. No I/O, and no clock but its argument.

An arm is confirmed when the grant is unexpired, every instant within the clock error has that arm and the
same settings, and the flip callback (if there is one) has applied them. Anything else is control, with the
reason. All of that can change only when an end or the middle of the interval crosses a block's edge or an
expiry, so the answer comes with the monotonic instant until which it holds.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from switchback.clock import Interval, TimeBounds, drift_us
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.stamp import Arm, Stamp, Status

FOREVER_US = 1 << 53
Settings = dict[str, Any]


class Choice(NamedTuple):
    arm: Arm
    settings: Settings
    candidate: str = ""

    @property
    def name(self) -> str:
        """The arm's, as an app knows it."""
        return self.candidate or self.arm.label


class Decision(NamedTuple):
    stamp: Stamp | None
    """None outside the experiment."""
    choice: Choice
    control: Choice


class GrantState(NamedTuple):
    experiments: tuple[ExperimentGrant, ...] = ()
    granted_us: int = 0
    """When the grant arrived, on the monotonic clock."""
    time_bounds: TimeBounds | None = None
    applied: Mapping[str, Choice | Status] | None = None
    """What the flip callback last did for each experiment. None if the node has no callback."""
    may_lag_us: int = 0
    """Fleet time has been put back, so it may yet turn out to be this much later than `time_bounds` says."""


def due(grant_state: GrantState, monotonic_us: int) -> tuple[dict[str, Decision], int]:
    """What the schedule asks for, whether applied or not, and the instant before which that stays so."""
    decisions: dict[str, Decision] = {}
    until_us = FOREVER_US
    if grant_state.time_bounds is None:
        return decisions, until_us
    now = grant_state.time_bounds.at(monotonic_us)
    latest_us = now.high_us + grant_state.may_lag_us
    for grant in grant_state.experiments:
        if not grant.runs:
            continue
        lease_left_us = grant_state.granted_us + grant.lease_us - drift_us(grant.lease_us) - monotonic_us
        left_us = min(grant.expires_us - latest_us, lease_left_us)
        decision = _decide(grant, now, expired=left_us <= 0)
        decisions[grant.name] = (
            _unless_over(grant, decision, latest_us) if grant_state.may_lag_us else decision
        )
        wait_us = min(
            to_next_edge_us(grant, instant_us) for instant_us in (now.low_us, now.middle_us, latest_us)
        )
        if left_us > 0:
            wait_us = min(wait_us, left_us)
        until_us = min(
            until_us, monotonic_us + max(1, wait_us - drift_us(wait_us, grant_state.time_bounds.drift_ppm))
        )
    return decisions, until_us


def decide(grant_state: GrantState, monotonic_us: int) -> tuple[dict[str, Decision], int]:
    """Like `due`, but what a request gets: an arm that is not applied yet is not confirmed."""
    decisions, until_us = due(grant_state, monotonic_us)
    if grant_state.applied is not None:
        for name, (stamp, choice, control) in decisions.items():
            applied = grant_state.applied.get(name)
            if stamp and stamp.status is Status.CONFIRMED and applied != choice:
                status = applied if isinstance(applied, Status) else Status.APPLYING
                unapplied = Stamp(name, stamp.version, stamp.block, Arm.CONTROL, status)
                decisions[name] = Decision(unapplied, control, control)
    return decisions, until_us


def halted_at(grant: ExperimentGrant, instant_us: int) -> ExperimentGrant:
    """An edit that had not taken effect by the halt never does."""
    runs = grant.runs
    if runs:
        last = _latest_run(grant, (instant_us - grant.start_us) // grant.block_us)
        runs = tuple(run.cancelled(last.settings) if run.version > last.version else run for run in runs)
    return replace(grant, halted=True, runs=runs)


def is_over(grant: ExperimentGrant, instant_us: int) -> bool:
    """A grant that goes on would expire where its runs stop."""
    if not grant.runs:
        return False
    last = grant.runs[-1]
    end_us = grant.start_us + (last.first_block + len(last.arms)) * grant.block_us
    return end_us < min(grant.expires_us, instant_us)


def begun_us(grant: ExperimentGrant, instant_us: int) -> int:
    """The start of the last block that the grant can have confirmed by then. 0 if it runs none."""
    instant_us = min(instant_us, grant.expires_us - 1)
    if not grant.runs or grant.halted or instant_us < grant.start_us:
        return 0
    return instant_us + to_next_edge_us(grant, instant_us) - grant.block_us


def to_next_edge_us(grant: ExperimentGrant, instant_us: int) -> int:
    if instant_us < grant.start_us:
        return grant.start_us - instant_us
    return grant.block_us - (instant_us - grant.start_us) % grant.block_us


def _decide(grant: ExperimentGrant, now: Interval, expired: bool) -> Decision:
    first, block, last = (
        (instant_us - grant.start_us) // grant.block_us
        for instant_us in (now.low_us, now.middle_us, now.high_us)
    )
    run = _latest_run(grant, block)
    known_block = block
    if expired and not (grant.halted or grant.suspended):  # A halt may have cancelled any edit since.
        known_block = min(block, (grant.expires_us - grant.start_us) // grant.block_us)
    control = Choice(Arm.CONTROL, _latest_run(grant, known_block).settings[Arm.CONTROL])
    choice = _choice(grant, block)
    end_us = grant.start_us + (run.first_block + len(run.arms)) * grant.block_us
    finished = grant.expires_us > end_us  # Or else the grant would stop where its runs do.
    if block < run.first_block or (choice is None and (finished or grant.suspended or not expired)):
        return Decision(None, control, control)
    if grant.halted:
        status = Status.HALTED
    elif grant.suspended or (choice and choice.arm in run.withdrawn):
        status = Status.SUSPENDED
    elif expired or choice is None:
        status = Status.EXPIRED
    elif any(_choice(grant, other) != choice for other in range(first, last + 1)):
        status = Status.CLOCK
    else:
        return Decision(Stamp(grant.name, run.version, block, choice.arm, Status.CONFIRMED), choice, control)
    return Decision(Stamp(grant.name, run.version, block, Arm.CONTROL, status), control, control)


def _unless_over(grant: ExperimentGrant, decision: Decision, latest_us: int) -> Decision:
    """A block that may have ended already is not confirmed."""
    stamp, _, control = decision
    if (
        stamp
        and stamp.status is Status.CONFIRMED
        and latest_us >= grant.start_us + (stamp.block + 1) * grant.block_us
    ):
        return Decision(
            Stamp(grant.name, stamp.version, stamp.block, Arm.CONTROL, Status.CLOCK), control, control
        )
    return decision


def _latest_run(grant: ExperimentGrant, block: int) -> GrantedRun:
    """The last run that starts at or before `block`, or else the first."""
    return next((run for run in reversed(grant.runs) if run.first_block <= block), grant.runs[0])


def _choice(grant: ExperimentGrant, block: int) -> Choice | None:
    run = _latest_run(grant, block)
    if not 0 <= block - run.first_block < len(run.arms):
        return None
    arm = Arm(run.arms[block - run.first_block])
    return Choice(arm, run.settings[arm], run.names[arm] if arm and run.names else "")
