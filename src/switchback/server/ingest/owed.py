"""The controls that a node with `on_flip` must apply for experiments which its grant no longer runs."""

from collections.abc import Mapping

from switchback.ledger.state import State
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.limits import MAX_EXPERIMENTS
from switchback.wire.messages import OwedControl


def owed_controls(
    state: State, records: Mapping[str, ExperimentRecord], stream: str
) -> tuple[OwedControl, ...]:
    """A node that missed a halt may have gone on to a later edit, and would restore that one's control."""
    own = state.callbacks.live.get(stream)
    found = []
    for duty in own.duties if own else ():
        record = records.get(duty.experiment)
        if record is None or record.halted_us is None or state.at_us < record.end_us:
            continue
        grid = record.experiment
        if (last_us := min(record.stopped_us or record.halted_us, grid.end_us)) < grid.start_us:
            continue
        versions = record.versions[: record.version_at(grid.block_at(last_us)).number]
        controls = [version.experiment.control for version in versions]
        fitting = (each for each in reversed(controls) if each.keys() >= set(duty.settings))
        found.append(OwedControl(duty.experiment, next(fitting, controls[-1]), stream))
    return tuple(found[-MAX_EXPERIMENTS:])
