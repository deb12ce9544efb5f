"""Edits that could flatter a result, because they were made after its numbers could be seen.

Each is announced. The run is also judged as it was defined before, and an edit cannot turn a verdict against
shipping into one for it. An edit may also cut off or blur the data that showed harm, as by removing a
guardrail or a cluster, and later blocks may dilute it. So the verdict that stood at the edit counts too.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise

from msgspec.structs import replace

from switchback.analysis.report import SHIPPABLE, Verdict
from switchback.analysis.verdicts.checklist import PASSED, Case, Finding
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.versions import ExperimentRecord, Version

_WORST_FIRST: tuple[Verdict, ...] = ("harmful", "worse", "withheld", "undecided", "no_difference", "better")
_NAMED = 3


def _edit_notes(seen: list[Version]) -> tuple[str, ...]:
    return tuple(
        f"From block {after.first_block}, after numbers could be seen, an edit {', and '.join(changes)}."
        for before, after in pairwise(seen)
        if (changes := list(_changes(before.experiment, after.experiment)))
    )


def earlier_definitions(seen: list[Version]) -> list[Experiment]:
    experiments = [version.experiment for version in seen]
    earlier = {
        (tuple(before.metrics.items()), before.settles_within_us): before
        for before, after in pairwise(experiments)
        if any(_changes_of_rule(before, after))
    }
    return list(earlier.values())


def check_edits(case: Case, seen: list[Version], verdict_under: Callable[[Experiment], Verdict]) -> Finding:
    """`seen` are the versions from the last that was written blind to the one in force."""
    worst = min((case.verdict, *map(verdict_under, earlier_definitions(seen))), key=_WORST_FIRST.index)
    notes = _edit_notes(seen)
    if worst == case.verdict:
        return Finding(notes=notes)
    reason = f"Without an edit that was made after numbers could be seen, the verdict would be `{worst}`."
    if case.verdict not in SHIPPABLE or worst in ("undecided", *SHIPPABLE):
        return Finding(reasons=(reason,), notes=notes)
    return _turned(case, worst, reason, notes)


def check_earlier_looks(case: Case, stood: Iterable[tuple[Version, Verdict]]) -> Finding:
    """`stood` has edits with the verdicts from just before them. Only a verdict for shipping reads it."""
    against = case.verdict in SHIPPABLE and [each for each in stood if each[1] in _WORST_FIRST[:3]]
    if not against:
        return PASSED
    edit, worst = min(against, key=lambda each: _WORST_FIRST.index(each[1]))
    reason = f"The same arms had the verdict `{worst}` before the edit from block {edit.first_block}."
    return _turned(case, worst, reason)


def check_settings(case: Case, record: ExperimentRecord) -> Finding:
    """The numbers lag an edit of the arms, and the harm watch does not."""
    latest, seals = record.experiment, case.numbers.seals
    if not seals or record.version_at(seals.last_block).experiment.settings_key == latest.settings_key:
        return PASSED
    found_us = [one.from_us for one in record.suspensions if one.suspect or one.until_us is None]
    found_us += [record.halted_us] if record.trip and record.halted_us and not found_us else []
    harmed = found_us and record.version_at(latest.block_at(found_us[-1])).experiment
    if harmed and harmed.settings_key == latest.settings_key:
        remark = "The harm came under the new settings. Any numbers are from those before the last edit."
        return Finding(remark=remark)
    return Finding(remark="That is about the settings before the last edit, and not the new ones.")


def could_flatter(before: Experiment, after: Experiment) -> bool:
    metrics = after.metrics | {
        name: replace(new, margin=old.margin, margin_percent=old.margin_percent)
        for name, old in before.metrics.items()
        if (new := after.metrics.get(name)) and _is_tighter(old, new)
    }
    return _cuts_off(before, after) or any(_changes_of_rule(before, replace(after, metrics=metrics)))


def _is_tighter(old: Metric, new: Metric) -> bool:
    margins = (old.margin, new.margin), (old.margin_percent, new.margin_percent)
    return any(first is not None and second is not None and second <= first for first, second in margins)


def _cuts_off(before: Experiment, after: Experiment) -> bool:
    """Whether the blocks after this edit no longer measure all that those before it did, or measure more."""
    made = [{name: _made_of(metric) for name, metric in each.metrics.items()} for each in (before, after)]
    return before.weights.keys() != after.weights.keys() or not made[0].items() <= made[1].items()


def _made_of(metric: Metric) -> tuple[object, ...]:
    in_buckets = bool(metric.series and metric.quantiles)
    reading = metric.scale, metric.series_unit, metric.gauge, metric.counter
    return metric.ratio, metric.series, metric.per, reading, in_buckets


def _turned(case: Case, worst: Verdict, reason: str, notes: tuple[str, ...] = ()) -> Finding:
    cause = f"an edit turned it from {worst} to {case.verdict} after numbers could be seen"
    step = "If the edit was right, run a new experiment that has it from the start."
    return Finding(objection="bars", cause=cause, reasons=(reason,), next_steps=(step,), notes=notes)


def _changes(before: Experiment, after: Experiment) -> Iterator[str]:
    yield from _changes_of_rule(before, after)
    old, new = before.weights.keys(), after.weights.keys()
    for verb, names in (("removed", sorted(old - new)), ("added", sorted(new - old))):
        if len(names) > _NAMED:
            yield f"{verb} {len(names):,} clusters"
        elif names:
            yield f"{verb} the cluster{'s' * (len(names) > 1)} {', '.join(names)}"


def _changes_of_rule(before: Experiment, after: Experiment) -> Iterator[str]:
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
    if old.better == new.better and old.rate_unit != new.rate_unit:
        yield "changed the unit of"
    if _made_of(old)[:-1] != _made_of(new)[:-1]:
        yield "redefined"
    if set(old.quantiles) - set(new.quantiles):
        yield "removed a quantile of"
    if old.quantiles and new.kept_bits < old.kept_bits:
        yield "lowered the precision of"
