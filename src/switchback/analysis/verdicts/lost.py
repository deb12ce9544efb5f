"""A verdict on a run of which the servers lost blocks, by a `give-up`, a rollback, a restore or a rebuild.

The numbers leave out each pair that any cluster lost, so that every cluster keeps its share of the fleet. But
what other clusters sealed in those pairs is evidence, and may be all that shows a harm. So:

1. The run is judged a second time, with every whole pair that a cluster has sealed.
2. A verdict for shipping must also stand then. Harm that shows only then is the verdict.
3. Whatever the verdict, its first line says what was lost.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Table
from switchback.analysis.report import SHIPPABLE
from switchback.analysis.verdicts.amounts import first_of
from switchback.analysis.verdicts.checklist import PASSED, Case, Finding
from switchback.analysis.verdicts.set_aside import described
from switchback.schedule.versions import ExperimentRecord, Gap
from switchback.spans import Spans, union

_AGAINST = ("harmful", "worse")


class Reading(NamedTuple):
    """What to judge a run from."""

    panel: Panel
    record: ExperimentRecord
    aside: Collection[int]
    """The pairs to leave out."""


def lost_in_pairs(record: ExperimentRecord, cluster: str) -> Spans:
    """The blocks of each pair that a gap touches there."""
    return union((first // 2 * 2, end + end % 2) for first, end in record.gaps_in(cluster))


def readings(panel: Panel, record: ExperimentRecord, aside: Collection[int]) -> list[Reading]:
    """Without the pairs that any cluster lost. Then, if that drops any seals, with all that are sealed."""
    first = Reading(panel, record, {*aside, *record.lost_pairs()})
    whole = _to_the_last_seal(panel, record)
    lost = {cluster: lost_in_pairs(whole, cluster) for cluster in whole.clusters()} if whole.gaps else {}

    def is_lost_everywhere(block: int) -> bool:
        clusters = whole.version_at(block).experiment.weights
        return all(any(start <= block < end for start, end in lost[cluster]) for cluster in clusters)

    pairs = whole.lost_pairs().difference(aside)
    everywhere = {pair for pair in pairs if is_lost_everywhere(2 * pair)}
    if pairs == everywhere:
        return [first]
    return [first, Reading(panel.without(lost), whole, {*aside, *everywhere})]


def _to_the_last_seal(panel: Panel, record: ExperimentRecord) -> ExperimentRecord:
    """A restore ends a run at its first lost block, though other clusters may have sealed far more."""
    if not ((loss := record.loss) and loss.first_blocks):
        return record
    grid = record.experiment
    served = range(max(min(record.blocks, grid.block_at(loss.halted_us or loss.restored_us)), 0))
    sealed = np.flatnonzero(panel.sealed(sorted(record.clusters()), served).any(axis=0))
    end = (int(sealed.max(initial=-1)) + 1) // 2 * 2
    if not (firsts := {cluster: first for cluster, first in loss.first_blocks.items() if first < end}):
        return record
    gap = Gap(cause="restore", first_blocks=firsts, end_block=end, created_us=loss.restored_us, author="")
    return replace(record, halted_us=grid.start_of(end), gaps=(*record.gaps, gap))


def weigh_losses(
    panel: Panel,
    record: ExperimentRecord,
    judge: Callable[[Reading], tuple[Case, Table]],
    aside: Collection[int],
) -> tuple[Case, Table]:
    """The numbers to judge, with their check, and the table without any lost pair."""
    used, *others = readings(panel, record, aside)
    found, table = judge(used)
    if not (remark := _what_was_lost(record, _blocks(found))):
        return found.checked(lost_pairs=PASSED), table
    notes, objection = ["`switchback blocks` names the lost blocks."], None
    for reading in others:
        other = judge(reading)[0]
        reason = f"With all that other clusters sealed in those pairs, the verdict is {described(other)}."
        if other.verdict in _AGAINST and found.verdict not in _AGAINST:
            reason = "The numbers include what other clusters sealed in those pairs, since it shows harm."
            found, used = other, reading
        elif found.verdict in SHIPPABLE and other.verdict != found.verdict:
            objection = _overturned(found, other, remark, reason)
        notes += [] if objection else [reason]
    left_out = tuple(sorted(pair for pair in {*used.aside} - {*aside} if 2 * pair in _blocks(found)))
    finding = objection or Finding(unseen=("harm in lost blocks",), remark=remark, notes=(" ".join(notes),))
    return found.with_numbers(lost_pairs=left_out).checked(lost_pairs=finding), table


def _blocks(case: Case) -> range:
    seals = case.numbers.seals
    return range(seals.first_block, seals.last_block + 1) if seals else range(0)


def _what_was_lost(record: ExperimentRecord, blocks: range) -> str:
    sentences = []
    if pairs := sum(2 * pair in blocks for pair in record.lost_pairs()):
        clusters = (
            cluster
            for cluster in record.clusters()
            if any(first < blocks.stop and blocks.start < end for first, end in record.gaps_in(cluster))
        )
        names = first_of(sorted(clusters))
        sentences.append(f"The servers lost blocks of {names} in {pairs:,} of {len(blocks) // 2:,} pairs.")
    if record.loss and (firsts := record.loss.first_blocks):
        sentences.append(
            f"A restore lost blocks of {first_of(sorted(firsts))}, from block {min(firsts.values()):,} on."
        )
    return " ".join(sentences)


def _overturned(found: Case, other: Case, remark: str, reason: str) -> Finding:
    cause = "that rests on leaving out what other clusters sealed while blocks were lost"
    if other.verdict == "withheld":
        reasons = reason, *other.reasons
        return Finding(
            objection="bars", cause=cause, remark=remark, reasons=reasons, next_steps=other.next_steps
        )
    steps = (
        "Compare the arms in those clusters' blocks, which `switchback blocks` lists.",
        "Let the experiment run." if found.numbers.running else "Run a new experiment.",
    )
    return Finding(objection="delays", cause=cause, remark=remark, reasons=(reason,), next_steps=steps)
