"""The effect for each value of a label.

The values were listed in the experiment before their blocks ran, so the number of comparisons is known, and
the intervals share their error: the primary statistic's over all values of all labels, and the guardrails'
likewise. Each is the short blocks' effect, from the pairs in which a cluster had that value in both blocks.
No verdict comes from here.
"""

from collections.abc import Iterator, Mapping
from dataclasses import replace

import numpy as np

from switchback.analysis.estimates.intervals import Look
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Floats, Series, Table, ratio
from switchback.analysis.report import Breakdown, ControlError, Interval, LabelEffect, LabelValue
from switchback.analysis.verdicts.quantile_rows import short_quantile
from switchback.analysis.verdicts.verdict import order_is_confounded

MIX_TOLERANCE = 0.01
"""A value's share of the requests may differ between the arms by this much of itself."""

ByValue = Mapping[str | None, Mapping[str, Series]]
"""By value and metric, with each kept window as one slice. None stands for all the other values."""


def breakdown(table: Table, label: str, by_value: ByValue, values_in_all: int) -> Breakdown:
    """`values_in_all` counts those of every label that is broken down."""
    table = replace(table, confirmed=Measure(table, table.primary).confirmed)
    look = Look(final=table.stage == "planned_end", share=1 / values_in_all)
    guardrails = sum(1 + len(series.metric.quantiles) for series in table.series.values()) - 1
    other_look = look.with_share(1 / max(guardrails, 1))
    requests = {value: series[table.primary].counts[:, :, 0] for value, series in by_value.items()}
    total = np.sum(list(requests.values()), axis=0)
    whole = _measure(
        table, table.primary, Series(total[..., None], total[..., None], table.series[table.primary].metric)
    )
    rows = []
    for value, series in by_value.items():
        effects = [
            effect
            for name in series
            for effect in _effects(_measure(table, name, series[name]), look, other_look)
        ]
        effects.sort(key=lambda effect: not effect.primary)
        rows.append(LabelValue(value, *_mix(whole, ratio(requests[value], total), look), tuple(effects)))
    return Breakdown(label, tuple(rows))


def _measure(table: Table, name: str, series: Series) -> Measure:
    return Measure(replace(table, washout_slices=0, series={name: series}), name, sparse=True)


def _mix(whole: Measure, shares: Floats, look: Look) -> tuple[float | None, float | None, bool]:
    """A value's share of the requests under each arm, and whether those clearly differ."""
    if not whole.enough:
        return None, None, False
    contrast = whole.contrast
    level, change = contrast.mean(contrast.levels(shares)), contrast.compare(shares)
    interval = (look.unbounded() if order_is_confounded(whole) else look).interval(change)
    clear = (interval.low or 0) > 0 or (interval.high or 0) < 0
    control, treatment = (min(max(level + side * change.value / 2, 0.0), 1.0) for side in (-1, 1))
    return control, treatment, clear and abs(change.value) > MIX_TOLERANCE * level


def _effects(measure: Measure, primary_look: Look, other_look: Look) -> Iterator[LabelEffect]:
    table, metric = measure.table, measure.series.metric
    for q in (None, *metric.quantiles):
        primary = (measure.name, q) == (table.primary, table.primary_quantile)
        look = primary_look if primary else other_look
        look = look.unbounded() if order_is_confounded(measure) else look
        control, interval, error = _estimated(measure, q, look)
        yield LabelEffect(
            metric=measure.name,
            statistic=f"p{100 * q:.10g}" if q else "ratio" if metric.ratio else "mean",
            primary=primary,
            better=metric.better,
            unit=metric.unit,
            count=round(float(measure.counts.sum())),
            control=control,
            effect=interval.effect,
            low=interval.low,
            high=interval.high,
            relative=error.relative(control, interval, interval) if control and error else Interval(),
        )


def _one_event(measure: Measure) -> float:
    """How far one more event would move the effect, where events are so rare that some blocks have none.

    A rare value may have had none in the pairs that count, and its scatter is then zero.
    """
    top = measure.series.parts[0] if measure.series.parts else measure.series
    sizes = np.abs(top.sums[:, :, 0][measure.contrast.seen])
    if sizes.all():
        return 0.0
    compared = float(measure.events.trials[measure.contrast.block_weights > 0].sum())
    return 2 * (float(sizes[sizes > 0].min()) if sizes.any() else 1.0) / compared


def _estimated(
    measure: Measure, q: float | None, look: Look
) -> tuple[float | None, Interval, ControlError | None]:
    """Control's value, the effect, and control's error if it is clear of zero."""
    if measure.enough and q is None:
        effect = measure.effect.at_least(_one_event(measure))
        return measure.control, look.interval(effect), measure.control_error(look)
    if measure.enough and q and (found := short_quantile(measure, q, look)):
        return found.control, found.interval, found.control_error
    return None, Interval(), None
