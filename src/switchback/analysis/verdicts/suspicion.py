"""How suspended time reaches a verdict.

Only treatment is ever suspended, and only when things are bad. Leaving that time out would hide every
incident that fell on treatment, and keep every one that fell on control. So it counts under the scheduled
arm, where an unrelated incident weighs on both arms alike. The harm that a suspension prevented is in no
number, so harm that went with treatment stands in the way of shipping until it is explained.
"""

from collections.abc import Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.table import Flags
from switchback.analysis.report import DO_NOT_SHIP, SHIPPABLE
from switchback.analysis.verdicts.checklist import PASSED, Case, Finding
from switchback.clock import SECOND_US
from switchback.ledger.seal import ExcludedSummary, MetricSummary, Seal
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Status

LASTING_US = 3600 * SECOND_US
"""The harm watch waits at least this long before it takes a harm for a lasting change."""
_LOOK = "`switchback history` lists the suspensions, and `switchback blocks` shows the blocks around them."


def as_scheduled(seal: Seal) -> Seal:
    """With nothing excluded from the slices in which it was suspended."""
    if not (suspended := seal.excluded.get(Status.SUSPENDED.label)):
        return seal
    moved = np.array(suspended) > 0

    def part(values: Sequence[float], chosen: Flags) -> tuple[float, ...]:
        return tuple((np.array(values) * chosen).tolist())

    metrics = dict(seal.metrics)
    for name, excluded in seal.excluded_metrics.items():
        metrics[name] = _joined(metrics[name], excluded, moved)
    return replace(
        seal,
        confirmed=tuple((seal.confirmed + np.sum(list(seal.excluded.values()), axis=0) * moved).tolist()),
        excluded={why: left for why, counts in seal.excluded.items() if any(left := part(counts, ~moved))},
        metrics=metrics,
        excluded_metrics={
            name: replace(
                each, slice_counts=part(each.slice_counts, ~moved), slice_sums=part(each.slice_sums, ~moved)
            )
            for name, each in seal.excluded_metrics.items()
        },
    )


def _joined(own: MetricSummary, excluded: ExcludedSummary, moved: Flags) -> MetricSummary:
    """Excluded values have no buckets, and none are made up. So the histogram stays short of the count."""
    counts, sums = list(own.slice_counts), list(own.slice_sums)
    for index in compress(range(SLICES), moved):
        counts[index] += excluded.slice_counts[index]
        sums[index] += excluded.slice_sums[index]
    return replace(
        own, count=sum(counts[KEPT]), sum=sum(sums[KEPT]), slice_counts=tuple(counts), slice_sums=tuple(sums)
    )


def touched(record: ExperimentRecord, clusters: Sequence[str], blocks: range) -> Flags:
    """By cluster and block: whether a suspension, a pause or a restore broke its time on treatment."""
    flags, grid = np.zeros((len(clusters), len(blocks)), bool), record.experiment
    for one in record.withdrawals:
        edges = grid.block_at(one.from_us), grid.blocks_before(one.until_us or record.end_us)
        first, end = (max(edge - blocks.start, 0) for edge in edges)
        flags[[one.covers(cluster) for cluster in clusters], first:end] = True
    for row, cluster in enumerate(clusters):
        for gap in (each for each in record.gaps if each.cause == "restore"):
            edges = gap.first_blocks.get(cluster, gap.end_block), gap.end_block
            flags[row, slice(*(max(edge - blocks.start, 0) for edge in edges))] = True
    return flags


def unhealed(record: ExperimentRecord, since_us: int) -> tuple[str, ...]:
    """The harms that got their treatment back since then, only because withdrawing it did not end them.

    An unrelated change looks the same as lasting damage. So they hold up no verdict, which names them.
    """
    lasting = (
        one
        for one in record.bearing_suspensions
        if (one.until_us or 0) >= max(one.from_us + LASTING_US, since_us)
    )
    return tuple(dict.fromkeys(one.why for one in lasting if one.recovered_us is None and not one.trip.lacks))


def check_harm_watch(case: Case, record: ExperimentRecord) -> Finding:
    if not (trip := record.trip):
        return PASSED
    reason = (
        f"The experiment halted itself: {trip}. Any numbers here are from the pairs that ended before that."
    )
    step = (
        "`switchback blocks` shows the last blocks once they are sealed. Find out how the change does this "
        "harm, and fix that before you test it again."
    )
    return Finding(
        objection="harmful",
        cause=f"{trip}, so the experiment halted itself",
        reasons=(reason,),
        keeps_reasons=case.verdict == "harmful",
        next_steps=(step,),
    )


def check_suspicion(case: Case, record: ExperimentRecord) -> Finding:
    """No verdict may clear treatment, or be silent on a suspension in force."""
    running, is_open = case.numbers.running, case.verdict == "undecided"
    if not (is_open or case.verdict in SHIPPABLE):
        return PASSED
    if in_force := [one for one in record.suspensions if one.until_us is None and running]:
        return Finding(
            objection="waits",
            cause=f"treatment is suspended on {in_force[-1].where}, because {in_force[-1].why}",
            remedy=in_force[-1].trip.outlook,
            keeps_reasons=True,
            next_steps=(_LOOK, *(case.next_steps if is_open else ())),
        )
    if (one := record.suspicion()) is None or (is_open and running):
        return PASSED
    remedy = (
        "It is settled once treatment has run for longer than that without harm, or the harm has come back. "
        f"That takes traffic on {one.worst_cluster}."
        if running
        else "Find the cause, or run it again."
    )
    return Finding(
        objection="waits",
        cause=str(one),
        remedy=remedy,
        reasons=(f"Treatment was suspended on {one.where}, because {one}. Nothing has shown another cause.",),
        keeps_reasons=True,
        next_steps=(remedy, _LOOK),
    )


def check_open_harm(case: Case, record: ExperimentRecord) -> Finding:
    """For a run that stopped with no verdict. Its numbers leave the harm out, so more are no cure."""
    halted = record.halted_us is not None
    if case.numbers.running or record.halted_itself or case.verdict not in ("undecided", "withheld"):
        return PASSED
    if in_force := [one for one in record.suspensions if one.until_us is None and one.trip.lacks != "usual"]:
        one, when = in_force[-1], " at the halt" if halted else " at its end"
    elif halted and (suspect := record.suspicion()):
        one, when = suspect, ""
    else:
        return PASSED
    headline = (
        f"{DO_NOT_SHIP} Treatment may be harmful: it was suspended on {one.where}{when}, because {one}. "
        f"The verdict is {case.verdict}, and any numbers here may leave that harm out."
    )
    step = "Find out whether the change caused that harm, before you test it again."
    return Finding(
        objection="warns",
        headline=headline,
        reasons=case.reasons,
        next_steps=(step, _LOOK, *(case.next_steps if case.verdict == "withheld" else ())),
    )
