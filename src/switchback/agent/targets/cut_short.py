"""What a target is owed after a restore, though the backup knew of no agent for it. No I/O."""

from collections.abc import Collection

from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.state import State
from switchback.agent.targets.target import among
from switchback.wire.messages import Grant
from switchback.wire.stops import is_stopped_by_restore
from switchback.wire.vouch import CacheState


def owing_for_cut_short(
    state: State, settings: Collection[str], grant: Grant, last: CacheState | None
) -> State:
    """An experiment that began before the install was opened came from a backup, and may have driven it.

    Only its first agent since then presumes that. A halted experiment leaves the grants with its leases.
    """
    owed = PendingRestore()
    for experiment in grant.experiments:
        is_cut_short = experiment.halted or is_stopped_by_restore(experiment)
        if is_cut_short and max(experiment.start_us, last.at_us if last else 0) < (grant.install_epoch or 0):
            for control, *others in (run.settings for run in experiment.runs):
                changed = {name for arm in others for name in arm if arm[name] != control.get(name)}
                owed = owed.adding(among(changed.intersection(settings), control), others)
    both = state.pending.merged(owed.keeping(owed.control.keys() - state.pending.control.keys()))
    return state.inheriting(both, both.movable - state.pending.movable) if owed else state
