"""From a grant to what it asks of one target. No I/O."""

from collections.abc import Collection, Iterator, Mapping

from switchback.agent.targets.rules import Want
from switchback.agent.targets.target import among
from switchback.node.stamper import Decision, GrantState, Settings
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.messages import ExperimentGrant
from switchback.wire.stamp import Stamp, Status

_DRIVING = Status.CONFIRMED, Status.CLOCK
"""Every flip passes through CLOCK, on control. Letting go there would put two syncs in its way."""


def asked(settings: Collection[str], decision: Decision) -> Settings:
    """A setting that only control names keeps that value in treatment."""
    return among(settings, {**decision.control.settings, **decision.choice.settings})


def wants_of(
    settings: Collection[str],
    grant_state: GrantState,
    decisions: Mapping[str, Decision],
    now_us: int,
    restarts: bool = False,
) -> Iterator[Want]:
    """Of the experiments that drive it now, or have yet to start. `now_us` is fleet time."""
    for grant in grant_state.experiments:
        if decision := decisions.get(grant.name):
            values = asked(settings, decision) if decision.stamp and decision.stamp.status in _DRIVING else {}
            if values or not (grant.halted or grant.start_us <= now_us):
                treatments = tuple(among(settings, arm) for run in grant.runs for arm in run.settings[1:])
                restart = (
                    _restart(grant, decision.stamp, now_us) if restarts and values and decision.stamp else ""
                )
                control = among(settings, decision.control.settings)
                yield Want(
                    grant.name, values, control, treatments, restart, _may_evict(grant, decision.stamp)
                )


def _may_evict(grant: ExperimentGrant, stamp: Stamp | None) -> bool:
    """By the version in force, or before the start by the first."""
    return next((run.may_evict for run in grant.runs if not stamp or run.version == stamp.version), False)


def _restart(grant: ExperimentGrant, stamp: Stamp, now_us: int) -> str:
    """A long hold has only one, since it is there to show what builds up."""
    block = stamp.block
    if stamp.status is Status.CLOCK:  # Control comes a moment early, and must not restart twice for that.
        block = round((now_us - grant.start_us) / grant.block_us)
    for run in grant.runs:
        if 0 <= (at := block - run.first_block) < len(run.arms) and run.arms[at] == stamp.arm:
            holds = (first for first, count in run.holds if 0 <= block - first < count)
            return f"{grant.name}/{next(holds, block)}"
    return ""


def unaffected_by(settings: Collection[str], grant_state: GrantState) -> tuple[tuple[str, int], ...]:
    """The experiments and versions that set none of these."""
    return tuple(
        (grant.name, run.version)
        for grant in grant_state.experiments
        for run in grant.runs
        if not any(among(settings, arm) for arm in run.settings)
    )[:MAX_GROUPS]
