"""A cluster that falls silent in a hold on treatment, as when a leak ends in a crash or a hang.

A block is silent if seals name it as lost, or if it is a lull, with far fewer measurements than that time of
the day and of the week usually has. `falls` looks for lesser losses.

Where nodes count their requests, fewer measurements are only less traffic, unless something hung or died. A
few hung requests can take every worker, and the requests that then never begin are in no count.
"""

from typing import NamedTuple

import numpy as np

from switchback.analysis.checks.absent import LARGE_SHIFT
from switchback.analysis.checks.by_arm import ONE_SIDED_RATIO
from switchback.analysis.checks.falls import find_fall
from switchback.analysis.checks.loss_under_load import LEAST_SHARE, Outages
from switchback.analysis.checks.shifts import SHIFT_ERROR, shifts_as_good
from switchback.analysis.checks.stays import (
    SHORT_STAY,
    never_served,
    stays,
    time_before,
    unsurvived,
)
from switchback.analysis.checks.usual import usual_counts
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import ASSUMED_BLOCK_US, Flags, Floats, Integers, Table, ratio
from switchback.analysis.report import Check
from switchback.wire.stamp import Arm

LULL = 0.25
"""Of the usual measurements."""
USUAL_DEATHS = 0.995
"""Of a cluster's blocks, with none counted under treatment. So one in a hundred of control's has more."""
TIMES = 48
"""So many times on treatment are tried as the one at which silences begin."""
QUIET_COUNT = 10
"""With fewer measurements in a block, an empty one is no surprise."""
_UNCOUNTED = (
    "Not every request was counted as it began. Some that went unrecorded only late in a hold could "
    "pass for less traffic."
)
_STEP = (
    "Find out whether the change crashed or hung the cluster: `switchback blocks` shows what it reported. If "
    "it was an unrelated incident, you can set it aside."
)


def check_silent_holds(measure: Measure, outages: Outages) -> Check | None:
    """It fails if enough of the traffic has a time on treatment that it was not seen to come through."""
    table = measure.table
    if not table.schedule.paired:
        return None
    stay = stays(table)
    held = stay > SHORT_STAY
    counted = np.zeros(len(stay), bool) if table.begun is None else table.begun.complete
    unexplained = _hung_or_died(table) | ~counted[:, None]
    lacking = measure.recorded < (1 - LARGE_SHIFT) * measure.confirmed
    could_fall = np.asarray(((unexplained | lacking) & held).any(axis=1))
    finding, excused = _in_clusters(measure, outages, stay, unexplained)
    if finding := finding or find_fall(measure, stay, could_fall):
        return Check("silent_holds", table.doubt, finding, _STEP)
    if excused and not measure.guardrails:
        return Check("silent_holds", "untested", excused)
    if measure.guardrails or not (measure.counts * held)[~counted].any():
        return None
    return Check("silent_holds", "passed", _UNCOUNTED)


def _hung_or_died(table: Table) -> Flags:
    """By cluster and block: unusually many deaths, or more unrecorded requests than deaths leave."""
    control = table.schedule.arms == Arm.CONTROL
    if table.begun is None:
        return np.ones(control.shape, bool)
    unrecorded = table.begun.unrecorded
    deaths = table.deaths[0] if table.deaths else 0 * unrecorded
    in_flight = (ratio(unrecorded, deaths) * control).max(axis=1, keepdims=True)
    usual = np.quantile(deaths * control, USUAL_DEATHS, axis=1, keepdims=True)
    return np.asarray((deaths > usual) | (unrecorded > deaths * in_flight))


class _Silence(NamedTuple):
    """One cluster's, by block."""

    stay: Integers
    failed: Flags
    idle: Flags
    alive: Flags
    like_control: Flags
    """Of the failed blocks, the lulls that control has the like of."""
    lengths: Integers
    """Of the stretch of failed blocks that each is in."""

    def time(self, excused: Flags | np.bool_ = np.False_) -> int:
        """The first time on treatment that it did not come through, or 0."""
        failed = self.failed & ~excused
        return unsurvived(self.stay, failed, self.alive) or never_served(
            self.stay, self.idle | self.failed, self.alive
        )


def _silence(measure: Measure, row: int, outages: Outages, stay: Integers, unexplained: Flags) -> _Silence:
    table, counts = measure.table, measure.counts[row]
    known = _since_the_first(table, counts)
    lost = outages.blocks[row] & (counts > 0 if table.confirmed is None else _named(measure, row))
    lulls, busy = _lulls(table, counts, stay, lost)
    idle = _idle(measure, row, lulls, unexplained) & ~lost
    failed = (lost | lulls) & known & ~idle
    like = _like_control(failed & ~lost, busy, table.schedule.arms[row] == Arm.CONTROL)
    like &= ~_after(lulls, _beyond_control(table, row))
    return _Silence(stay, failed, idle, known & ~lost & ~lulls, like, _lengths(failed, busy))


def _not_accidents(silences: dict[int, _Silence], found: dict[int, int], traffic: Floats) -> dict[int, int]:
    """`found` has, by cluster, the time on treatment that it did not come through.

    Silences that line up with the schedule, or come in every stay, are never accidents. Otherwise a lull is
    one if control has the like. So is a silence that clusters on control had too. Any other outage has
    the data of a crash, even if it healed, so only the user can call it an accident, by setting it aside.
    """
    # Among clusters that often idle, those that were found are the ones that line up best by chance.
    tested = [row for row, each in silences.items() if row in found or each.like_control.any()]
    if not found or _line_up([silences[row] for row in tested], traffic[tested]):
        return found
    treated, untreated = (
        sum(
            traffic[row] * ((each.failed | each.idle) & ((each.stay > 0) == on))
            for row, each in silences.items()
        )
        for on in (True, False)
    )
    shared = ONE_SIDED_RATIO * untreated > treated
    return {row: time for row in found if (time := silences[row].time(silences[row].like_control | shared))}


def _line_up(silences: list[_Silence], traffic: Floats) -> bool:
    """With the rest of every stay from some time on."""
    stays, kinds = np.unique([each.stay for each in silences], axis=0, return_inverse=True)
    values = np.zeros(stays.shape)
    np.add.at(
        values, kinds.ravel(), traffic[:, None] * [each.failed * np.sqrt(each.lengths) for each in silences]
    )
    times = np.unique(np.linspace(SHORT_STAY, stays.max() - 1, TIMES).round())[:, None, None]
    return shifts_as_good(values, stays > times) <= SHIFT_ERROR


def _in_clusters(measure: Measure, outages: Outages, stay: Integers, unexplained: Flags) -> tuple[str, str]:
    """The finding against it, and one on the silences that pass for accidents. Either may be empty."""
    table, counts = measure.table, measure.counts
    low = outages.blocks | (counts < LULL * counts.max(axis=1, keepdims=True))
    rows = np.flatnonzero((low & (stay > SHORT_STAY).any(axis=0)).sum(axis=1) > 1).tolist()
    traffic = ratio(counts.sum(axis=1), (counts > 0).sum(axis=1))
    silences = {row: _silence(measure, row, outages, stay[row], unexplained[row]) for row in rows}

    def told(found: dict[int, int], ending: str) -> str:
        if not found or traffic[list(found)].sum() < LEAST_SHARE * traffic.sum():
            return ""
        row = max(found, key=traffic.__getitem__)
        others = f", and so did {len(found) - 1:,} more" * (len(found) > 1)
        return (
            f"{table.clusters[row]} lost much or all of its measurements of {measure.name} after "
            f"{time_before(table, found[row])} on treatment{others}. {ending}"
        )

    every = {row: time for row, each in silences.items() if (time := each.time())}
    return (
        told(_not_accidents(silences, every, traffic), "A launch would get that far."),
        told(every, "Control had such silences too, so that may be less traffic or a hang."),
    )


def _lulls(table: Table, counts: Floats, stay: Integers, lost: Flags) -> tuple[Flags, Flags]:
    """Then the busy blocks. An hour that is usually idle is neither."""
    known = _since_the_first(table, counts)
    usual = usual_counts(
        counts, known, known & (stay <= SHORT_STAY) & ~lost, table.block_us or ASSUMED_BLOCK_US
    )
    lulls = (counts < LULL * usual) & (usual >= QUIET_COUNT) & known
    return lulls, ~lulls & (counts >= LULL * counts[known].sum() / max(known.sum(), 1))


def _idle(measure: Measure, row: int, lulls: Flags, unexplained: Flags) -> Flags:
    """The lulls in which fewer requests came, with nothing `unexplained` then or in the block before."""
    counts, requests = measure.counts[row], measure.confirmed[row]
    only_the_metric = counts * requests.sum() < LULL * counts.sum() * requests
    return lulls & ~_after(lulls, unexplained) & ~_whole(lulls, only_the_metric)


def _beyond_control(table: Table, row: int) -> Flags:
    """By block: more deaths, or more unrecorded requests, than any of the cluster's blocks on control had."""
    control = table.schedule.arms[row] == Arm.CONTROL
    found = np.zeros(len(control), bool)
    for counts in (*table.deaths[:1], *([table.begun.unrecorded] if table.begun else ())):
        found |= counts[row] > (counts[row] * control).max()
    return found


def _after(lulls: Flags, trouble: Flags) -> Flags:
    """Those with trouble in them, or in the block before."""
    return _whole(lulls, trouble | np.append(False, trouble[:-1]))


def _like_control(lulls: Flags, busy: Flags, control: Flags) -> Flags:
    """Those that are no longer than the longest that began under control, nor than its next two together.

    Where lulls have nothing to do with the arm, the coin gives the longest to control as often as not. But
    one incident under control explains nothing.
    """
    own = _whole(lulls, control & ~np.append(False, lulls[:-1]))
    next_two = np.sort(np.bincount(_numbers(own), own))[-3:-1].sum()
    return np.asarray(lulls & (_lengths(lulls, busy) <= min(_lengths(own, busy).max(), next_two)))


def _lengths(lulls: Flags, busy: Flags) -> Integers:
    """By block: the greatest lead of lulls over busy blocks in a stretch around it, as in a crash loop."""
    lead = np.append(0, (1 * lulls - busy).cumsum())
    return np.asarray(np.maximum.accumulate(lead[:0:-1])[::-1] - np.minimum.accumulate(lead[:-1])).clip(min=0)


def _whole(lulls: Flags, marked: Flags) -> Flags:
    """The unbroken runs of lulls that have a marked block."""
    numbers = _numbers(lulls)
    return lulls & np.isin(numbers, numbers[lulls & marked])


def _numbers(lulls: Flags) -> Integers:
    """By block: how many have begun."""
    return np.asarray((lulls & ~np.append(False, lulls[:-1])).cumsum())


def _since_the_first(table: Table, counts: Floats) -> Flags:
    """The blocks from the first with a measurement on, but for those that are left out."""
    return np.asarray(np.maximum.accumulate(counts > 0) & (True if table.kept is None else table.kept))


def _named(measure: Measure, row: int) -> Flags:
    """The seals say that something was lost, so the block is not just idle."""
    missing = 0 if measure.table.missing is None else measure.table.missing[row]
    return np.asarray(missing + measure.excluded[row] + measure.invalid[row] > 0)
