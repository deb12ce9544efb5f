"""An experiment with candidates: how its screen begins, takes a step, and outlives an edit."""

import msgspec
from msgspec.structs import replace

from switchback.schedule.durations import format_duration
from switchback.schedule.experiment import Experiment
from switchback.schedule.rules import refuse
from switchback.schedule.screen import FEWEST_ROUNDS, Screen, Step, long_stay, short_blocks


def opened(experiment: Experiment) -> Experiment:
    """As its first version has it."""
    if not (names := tuple(sorted(experiment.candidates))):
        return experiment
    check_room(len(names), experiment.blocks, experiment.block_us)
    most, design = short_blocks(len(names), experiment.blocks), experiment.design
    stay = long_stay(len(experiment.keep), experiment.blocks, design.settles_blocks)
    screen = Screen(short_blocks=most, long_stay=1 if design.settles_in_washout else stay, steps=())
    return stepped(replace(experiment, screen=screen), Step(running=names))


def check_room(candidates: int, blocks: int, block_us: int) -> None:
    if candidates > 1 and short_blocks(candidates, blocks) < (fewest := FEWEST_ROUNDS * (candidates + 1)):
        raise refuse(
            "duration",
            f"a screen of {candidates} candidates takes at least {fewest} blocks, and may have a third of "
            f"the time. Use at least {format_duration(3 * fewest * block_us)}, or shorten `block`.",
        )


def stepped(experiment: Experiment, step: Step) -> Experiment:
    """A winner becomes the treatment, and the ordinary schedule begins with it."""
    assert experiment.screen
    screen = replace(experiment.screen, steps=(*experiment.screen.steps, step))
    return _with_screen(experiment, screen)


def as_written(experiment: Experiment) -> Experiment:
    """Without what the servers have added."""
    return replace(experiment, screen=None, treatment={}, ramp_block=0) if experiment.screen else experiment


def continued(stored: Experiment, edited: Experiment) -> Experiment:
    """For an edit once blocks are frozen. It may change nothing that the choice rests on."""
    if not (stored.candidates or edited.candidates):
        return edited
    before, after = _fixed(stored, stored.is_screening), _fixed(edited, stored.is_screening)
    if field := next((name for name in before if before[name] != after[name]), None):
        until = "" if field in _fixed(stored, False) else " until a winner is chosen"
        raise refuse(
            field,
            f"the choice among candidates was fixed at `create`, so this cannot change{until}. "
            "Put it back, or halt and create a new experiment.",
        )
    assert stored.screen
    return _with_screen(edited, stored.screen)


def _with_screen(experiment: Experiment, screen: Screen) -> Experiment:
    experiment = replace(experiment, screen=screen)
    if not (winner := experiment.winner):
        return experiment
    first_block = screen.steps[-1].first_block
    return replace(experiment, treatment=experiment.candidates[winner], ramp_block=first_block)


def _fixed(of: Experiment, is_screening: bool) -> dict[str, bytes]:
    fields: dict[str, object] = {"arms": (of.control, of.candidates), "keep": of.keep}
    fields |= {"seed": of.seed, "coin": of.coin}
    if is_screening:
        metrics = {name: replace(one, halt_above=None, halt_below=None) for name, one in of.metrics.items()}
        fields |= {"washout": of.washout_us, "primary": of.primary, "metrics": metrics}
    return {name: msgspec.json.encode(value, order="sorted") for name, value in fields.items()}
