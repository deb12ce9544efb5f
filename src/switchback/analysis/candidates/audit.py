"""Checks that each step of a screen is the one that its rule gives, and touched only future blocks."""

from collections.abc import Iterator
from itertools import pairwise

from msgspec.structs import replace

from switchback.analysis.candidates.readings import Readings
from switchback.analysis.candidates.report import AuditedSteps
from switchback.analysis.candidates.rule import next_step, without_harmful
from switchback.errors import InputError
from switchback.schedule.candidates import as_written, continued, opened, stepped
from switchback.schedule.versions import ExperimentRecord, Version


def audit_steps(record: ExperimentRecord, readings: Readings, end_block: int) -> AuditedSteps:
    """`readings` has the blocks before `end_block`."""
    first, screen = record.version_at(0), record.experiment.screen
    problems = []
    if opened(as_written(first.experiment)) != first.experiment:
        problems.append((0, "the screen does not begin as its file says"))
    for before, after in pairwise(record.versions[first.number - 1 :]):
        found = _problems(record, readings, end_block, before, after)
        problems += ((after.first_block, f"version {after.number} {each}") for each in found)
    return AuditedSteps(len(screen.steps) - 1 if screen else 0, tuple(problems))


def _problems(
    record: ExperimentRecord, readings: Readings, end_block: int, before: Version, after: Version
) -> Iterator[str]:
    old, new = before.experiment, after.experiment
    if old.screen == new.screen or not (old.screen and new.screen):
        try:
            is_allowed = continued(old, as_written(new)) == new
        except InputError:
            is_allowed = False
        yield from ["changes what was fixed at `create`"] * (not is_allowed)
        return
    step = new.screen.steps[-1]
    if after.created_us > new.start_of(after.first_block) or step.first_block != after.first_block:
        yield "takes a step in a block that had begun"
    if new.start_of(step.judged_blocks) > after.created_us:
        yield "rests on blocks that had not ended"
    if stepped(old, step) != new:
        yield "changes more than one step of the screen"
    if "harmful" in step.dropped.values():
        due = without_harmful(old.screen, record.harmful_candidates & step.dropped.keys())
    else:
        due = next_step(old.screen, readings, min(step.judged_blocks, end_block))
    if due != replace(step, first_block=due.first_block if due else 0):
        given = f"{', '.join(due.running)} after {due.judged_blocks} blocks" if due else "no step"
        yield f"goes on with {', '.join(step.running)}, where the rule gives {given}"
