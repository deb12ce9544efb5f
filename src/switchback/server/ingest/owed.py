"""The controls that a node with `on_flip` must apply for experiments which its grant no longer runs."""

from collections.abc import Iterator, Mapping

from switchback.ledger.state import State
from switchback.schedule.versions import History
from switchback.wire.limits import MAX_EXPERIMENTS
from switchback.wire.messages import OwedControl


def owed_controls(state: State, histories: Mapping[str, History], stream: str) -> tuple[OwedControl, ...]:
    """Those of dead nodes that drove the same thing, and its own if it has missed a halt."""
    found = {each.experiment: each for each in _owed(state, histories, stream)}
    return tuple(found.values())[-MAX_EXPERIMENTS:]


def _owed(state: State, histories: Mapping[str, History], stream: str) -> Iterator[OwedControl]:
    if (own := state.debts.live.get(stream) or state.debts.ended.get(stream)) is None:
        return
    others = [(key, each) for key, each in state.debts.ended.items() if each.drives_the_same(own)]
    for key, debtor in (stream, own), *others:
        for duty in debtor.owed:
            history = histories.get(duty.experiment)
            if history is None or history.state(state.at_us) in ("waiting", "running"):
                continue
            if key == stream and (history.halted_us is None or state.at_us < history.end_us):
                continue
            grid = history.experiment
            if history.loss and history.loss.restored_us == debtor.ended_us >= grid.end_us:
                continue  # The lost history may have paid this, and shipped the treatment since.
            last_us = min(
                history.stopped_us or history.halted_us or grid.end_us, debtor.ended_us or grid.end_us
            )
            if last_us < grid.start_us:
                continue
            controls = [
                version.experiment.control
                for version in history.versions[: history.version_at(grid.block_at(last_us)).number]
            ]
            fitting = (each for each in reversed(controls) if each.keys() >= set(duty.settings))
            yield OwedControl(duty.experiment, next(fitting, controls[-1]), key)
