"""Harm that nobody was counting. Where no report would have come, the lack of one is no evidence.

A death that nobody reports leaves no trace, so it bars shipping. Requests that nobody counts as they begin do
leave one, in the traffic. The verdict says how many its noise could hide.

To withhold for all that a run cannot see would cost most sound gains. So a verdict that ships says it in its
first line, from the closed list in `unseen`. A run with counted requests and no deaths has nothing to say.
"""

import math
from collections.abc import Iterator

import numpy as np

from switchback.analysis.checks.absent import LARGE_SHIFT
from switchback.analysis.checks.stays import stays, unsurvived
from switchback.analysis.checks.traffic import explaining_shift, traffic_change
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Table
from switchback.analysis.report import Check
from switchback.wire.stamp import Arm

UNCOUNTED_ERROR = 0.1
"""On both sides together."""
_DEATHS_Z = 1.645
"""For that error."""
_LEAST_TOLD = 0.00005
"""A smaller share would read as 0.00%."""
_NAMED = 3


def blind_spots(measure: Measure) -> list[Check]:
    """For a verdict that would ship. No other needs them."""
    unwatched = _check_unwatched(measure.table) or _check_sources(measure.table)
    return list(filter(None, (unwatched, _check_uncounted(measure))))


def unseen(measure: Measure, of_file: bool) -> Iterator[str]:
    """What a verdict that would ship cannot rule out, each as the object of a sentence."""
    table = measure.table
    if of_file:
        yield "crashes or hung requests, which a file does not show"
    elif _has_sources(table):
        yield "crashes that existing metrics do not show"
    elif table.unwatched is not None and table.unwatched[table.schedule.arms == Arm.TREATMENT].any():
        yield "crashes in the blocks where some apps would not have reported a death"
    if table.schedule.sides is not None:
        yield "harm through anything that the clusters share, since they ran opposite arms"
    if extra := _extra_deaths(table):
        yield extra
    if (lacking := _uncounted_hangs(measure) or 0) >= _LEAST_TOLD:
        yield f"requests that hung unseen, up to {lacking:.2%} of treatment's"
    for name in (name for name, each in table.series.items() if each.inferred):
        yield f"harm to {name}, whose series was mostly absent and read as 0"
    for harm in table.unhealed:
        yield f"lasting damage, since {harm} and that never healed"


def _extra_deaths(table: Table) -> str:
    """Deaths that do not lean to one arm pass their check, though their noise can hide some of its own."""
    if not table.deaths or table.kept is None:
        return ""
    ours, theirs = (table.deaths[1][(table.schedule.arms == arm) & table.kept] for arm in (1, 0))
    if not (count := round(ours.sum())):
        return ""
    most = count
    if theirs.size:
        # They come in bursts, so they vary at least as much as independent events do.
        error = math.sqrt(sum(max(each.var(), each.mean()) / each.size for each in (ours, theirs)))
        most = math.ceil(ours.size * (ours.mean() - theirs.mean() + _DEATHS_Z * error))
    if most >= count:
        return f"that treatment caused the {f'{count:,} deaths' if count > 1 else 'one death'} under it"
    return f"that treatment caused up to {most:,} of the {count:,} deaths under it" if most > 0 else ""


def unwatched_blocks(table: Table) -> str:
    """Empty if there are none."""
    if table.unwatched is None or not table.unwatched.any():
        return ""
    control, treatment = (int(table.unwatched[table.schedule.arms == arm].sum()) for arm in Arm)
    blocks = f"{treatment:,} treatment and {control:,} control blocks"
    return f"In {blocks}, some apps would not have reported a death."


def _check_unwatched(table: Table) -> Check | None:
    if table.unwatched is None or table.begun is None or not (finding := unwatched_blocks(table)):
        return None
    stay, requests = stays(table), table.begun.requests + table.begun.uncounted
    treated = (stay > 0) & (requests > 0)
    unwatched, watched = treated & table.unwatched, treated & ~table.unwatched
    shares, weights = {}, requests.sum(axis=1) / requests.sum()
    for row in np.flatnonzero(unwatched.any(axis=1)).tolist():
        blocks = unwatched[row]
        if blocks.sum() >= watched[row].sum() or unsurvived(stay[row], blocks, watched[row]):
            own = table.begun.uncounted[row, blocks].sum() / requests[row, blocks].sum()
            shares[table.clusters[row]] = weights[row] * own
    if sum(shares.values()) <= LARGE_SHIFT:
        return Check("unwatched", "passed", finding, bears=True)
    names = sorted(shares, key=shares.__getitem__, reverse=True)
    where = ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED:,} more" * (len(names) > _NAMED)
    step = (
        'Give each caller of /v1/record a "client" name. If they all have one, upgrade the nodes and agents.'
    )
    return Check("unwatched", table.doubt, f"Nobody would have seen a crash in {where}. {finding}", step)


def _has_sources(table: Table) -> bool:
    return any(each.metric.series for each in table.series.values())


def _check_sources(table: Table) -> Check | None:
    """Their deaths are inferred, and some have the bytes of a healthy service."""
    if not _has_sources(table):
        return None
    finding = (
        "Existing metrics do not show every death, such as that of a worker behind a shared page, or of an "
        "app whose SDK shuts down as it crashes."
    )
    return Check("unwatched", "passed", finding)


def _uncounted_hangs(measure: Measure) -> float | None:
    """The most of treatment's requests that could have hung. None if they were counted as they began."""
    begun = measure.table.begun
    if begun is None or begun.uncounted.sum() <= LARGE_SHIFT * begun.requests.sum():
        return None
    change = traffic_change(measure)
    return min(max(change.half_width(UNCOUNTED_ERROR) - change.value, 0), 1)


def _check_uncounted(measure: Measure) -> Check | None:
    if (lacking := _uncounted_hangs(measure)) is None:
        return None
    finding = (
        f"Up to {lacking:.2%} of treatment's requests could have hung unseen. Nobody counted them as they "
        "began, so that rests on the traffic"
    )
    if lacking <= max(explaining_shift(measure, Arm.TREATMENT, errors=0), LARGE_SHIFT):
        return Check("uncounted", "passed", f"{finding}.")
    # To withhold here would cost most sound gains. See journal/blind-spots.md.
    return Check("uncounted", "passed", f"{finding}. So many could explain the verdict.", bears=True)
