"""Edits that could flatter a result, because they were made after its numbers could be seen.

Each is announced. The run is also judged as it was defined before, and an edit cannot turn a verdict against
shipping into one for it.
"""

from collections.abc import Callable, Iterator
from itertools import pairwise

from msgspec.structs import replace

from switchback.analysis.guardrails import SHIPPABLE
from switchback.analysis.headline import announced
from switchback.analysis.report import Conclusion, Results, Verdict
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.versions import Version

_WORST_FIRST: tuple[Verdict, ...] = ("harmful", "worse", "withheld", "undecided", "no_difference", "better")


def edit_notes(seen: list[Version]) -> list[str]:
    """`seen` are the versions from the last that was written blind to the one in force."""
    return [
        f"From block {after.first_block}, after numbers could be seen, an edit {', and '.join(changes)}."
        for before, after in pairwise(seen)
        if (changes := list(_changes(before.experiment, after.experiment)))
    ]


def despite_edits(
    results: Results, seen: list[Version], verdict_under: Callable[[Experiment], Verdict]
) -> Results:
    experiments = [version.experiment for version in seen]
    earlier = {
        (tuple(before.metrics.items()), before.settles_within_us): before
        for before, after in pairwise(experiments)
        if any(_changes(before, after))
    }
    worst = min((results.verdict, *map(verdict_under, earlier.values())), key=_WORST_FIRST.index)
    if worst == results.verdict:
        return results
    reason = f"Without an edit that was made after numbers could be seen, the verdict would be `{worst}`."
    if results.verdict not in SHIPPABLE or worst in ("undecided", *SHIPPABLE):
        return replace(results, reasons=(*results.reasons, reason))
    cause = f"an edit turned it from {worst} to {results.verdict} after numbers could be seen"
    step = "If the edit was right, run a new experiment that has it from the start."
    return announced(results, Conclusion("withheld", cause, (reason,), (step,)))


def _changes(before: Experiment, after: Experiment) -> Iterator[str]:
    for name, old in before.metrics.items():
        if (new := after.metrics.get(name)) is None:
            yield f"removed the guardrail {name}"
        else:
            yield from (f"{change} {name}" for change in _metric_changes(old, new))
    if before.settles_within_us != after.settles_within_us:
        yield "changed `settles_within`"


def _metric_changes(old: Metric, new: Metric) -> Iterator[str]:
    if old.better != new.better:
        yield f"made {new.better} better for"
    if (old.margin, old.margin_percent) != (new.margin, new.margin_percent):
        yield "changed the margin of"
    if old.ratio != new.ratio:
        yield "redefined"
    if set(old.quantiles) - set(new.quantiles):
        yield "removed a quantile of"
