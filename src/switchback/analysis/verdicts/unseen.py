"""The harm that a table cannot show, each kind as the object of "This run cannot rule out".

Each has the data of a sound run, so none withholds a verdict. A full run on the default coin, with counted
requests and no deaths, has nothing to say.
"""

import math
from collections.abc import Iterator

import numpy as np

from switchback.analysis.checks.absent import LARGE_SHIFT
from switchback.analysis.checks.blind_spots import has_sources, uncounted_hangs
from switchback.analysis.checks.by_arm import gap_by_arm
from switchback.analysis.checks.traffic import TRAFFIC_ERROR
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Flags, Table, ratio
from switchback.analysis.report import MetricResult
from switchback.analysis.verdicts.checklist import Finding, could_not_see
from switchback.wire.stamp import Arm

_DEATHS_Z = 1.645
"""For a bound of 95%."""
_LEAST_TOLD = 0.00005
"""A smaller share would read as 0.00%."""
_HANG_UPS = "requests that callers gave up on or an outer layer failed, since the middleware is not outermost"
_UNTESTED = {
    "carry_over": "carry-over after the washout",
    "long_holds": "carry-over that outlasts a block",
    "minutes": "another effect during the washout",
    "silent_holds": "a hang in a hold on treatment, where a silence passed for one like control's",
}
"""For the primary metric's checks that could not tell."""


def check_unseen(measure: Measure, primary: MetricResult, of_file: bool) -> dict[str, Finding]:
    table = measure.table
    absent = (name for name, each in table.series.items() if each.inferred)
    return {
        "crashes": could_not_see(_crashes(table, of_file)),
        "shared": could_not_see(_shared(table)),
        "deaths": could_not_see(_extra_deaths(table), _deaths_at_flips(table)),
        "hangs": could_not_see(_hangs(measure), _fewer_bystanders(table)),
        "hang_ups": could_not_see(_HANG_UPS if table.hides_hang_ups else ""),
        "absent_series": could_not_see(
            *(f"harm to {name}, whose series was mostly absent and read as 0" for name in absent)
        ),
        "unhealed": could_not_see(
            *(f"lasting damage, since {harm} and that never healed" for harm in table.unhealed)
        ),
        "untested": could_not_see(*_untested(primary)),
    }


def _crashes(table: Table, of_file: bool) -> str:
    if of_file:
        return "crashes or hung requests, which a file does not show"
    if has_sources(table):
        return "crashes that existing metrics do not show"
    if table.unwatched is not None and table.unwatched[table.schedule.arms == Arm.TREATMENT].any():
        return "crashes in the blocks where some apps would not have reported a death"
    return ""


def _hangs(measure: Measure) -> str:
    hung = uncounted_hangs(measure) or 0
    return f"requests that hung unseen, up to {hung:.2%} of treatment's" if hung >= _LEAST_TOLD else ""


def _fewer_bystanders(table: Table) -> str:
    if table.bystanders is None or table.kept is None:
        return ""
    control = table.schedule.arms == Arm.CONTROL
    usual = ratio((table.bystanders * control).sum(axis=1), 1.0 * control.sum(axis=1))[:, None]
    gap = gap_by_arm(table.schedule, ratio(table.bystanders, usual), usual * table.kept)
    if not gap or -gap.value <= max(gap.half_width(TRAFFIC_ERROR), LARGE_SHIFT):
        return ""
    return (
        f"lost requests behind a fall of {-gap.value:.0%} in what nobody counted, such as a cache's lookups"
    )


def _shared(table: Table) -> str:
    """Such harm falls on both arms, unless the fleet flips together."""
    schedule = table.schedule
    if schedule.sides is None and (schedule.only_together or schedule.together.all()):
        return ""
    return "harm through anything that the clusters share, since they ran opposite arms"


def _untested(primary: MetricResult) -> Iterator[str]:
    for check in primary.checks:
        if check.status == "untested" and check.name != "shared":
            yield _UNTESTED.get(check.name, f"what the check `{check.name}` looks for")


def _deaths_at_flips(table: Table) -> str:
    """A seal has a death in the block of its last sign of life."""
    if not table.deaths:
        return ""
    count = round(((table.deaths[1] - table.deaths[0]).clip(min=0) * _flips_to_treatment(table)).sum())
    deaths = f"{count:,} deaths" if count > 1 else "a death"
    return f"that a flip to treatment caused {deaths} at the very end of a block on control" if count else ""


def _flips_to_treatment(table: Table) -> Flags:
    return np.asarray(np.diff(1 * (table.schedule.arms == Arm.TREATMENT), prepend=0) > 0)


def _extra_deaths(table: Table) -> str:
    """Deaths that do not lean to one arm pass their check, though their noise can hide some of its own."""
    if not table.deaths or table.kept is None:
        return ""
    ours, theirs = (table.deaths[0][(table.schedule.arms == arm) & table.kept] for arm in (1, 0))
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
