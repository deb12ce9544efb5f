"""What the rows of a metric mean, when an agent has made them from series.

A gauge's rows are ticks, one from each source, and not requests. A selector that matches no name is a zero
only if its cluster shows that name then or later. And a quantile needs buckets.

A gauge over a counter is a ratio of two sums in which each tick stands for a request.
"""

from dataclasses import replace

import numpy as np

from switchback.analysis.inputs.absences import Absences
from switchback.analysis.inputs.bystanders import of_requests_alone
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.renamed import renamed_shares
from switchback.analysis.inputs.table import Flags, Floats, Series, Table, Totals, ratio
from switchback.clock import SECOND_US
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT
from switchback.wire.stamp import Arm

WITH_BUCKETS = 0.99
"""A quantile needs this share of the values to have come in buckets."""


def from_series(table: Table, panel: Panel, experiment: Experiment) -> Table:
    blocks = range(table.first_block, table.first_block + 2 * table.pairs)
    assert table.kept is not None
    metric = experiment.metrics[experiment.primary_metric]
    gauges = [
        panel.series(rule.metric, metric, table.clusters, blocks).only_in(table.kept)
        for rule in experiment.series_rules
        if rule.tick_us or rule.spread_us
    ]
    table = replace(table, series=as_made(table.series, table, panel, experiment))
    return _without_ticks(table, gauges, _ticks(experiment, blocks)[:, KEPT].sum(axis=1)) if gauges else table


def as_made(
    sealed: dict[str, Series], table: Table, panel: Panel, experiment: Experiment
) -> dict[str, Series]:
    """`sealed` has the experiment's metrics as the seals have them, over the table's blocks."""
    blocks = range(table.first_block, table.first_block + 2 * table.pairs)

    def found(name: str) -> Series:
        return panel.series(name, experiment.metrics[experiment.primary_metric], table.clusters, blocks)

    def kept_counts(name: str) -> Floats:
        return np.asarray(found(name).counts[..., KEPT].sum(axis=2))

    series = dict(sealed)
    for name, each in sealed.items():
        if each.parts and each.metric.gauge:
            series[name] = _over_counter(each, table, experiment, _ticks(experiment, blocks))
    for rule in (rule for rule in experiment.series_rules if rule.metric in sealed):
        own, counts = series[rule.metric], kept_counts(rule.metric)
        if rule.tick_us:
            ticks = _ticks(experiment, blocks)
            series[rule.metric] = made = _over_time(own, ticks)
            if own.metric.gauge == "sum":
                at_zero, in_doubt = _empty_ticks(own, ticks, panel.absences(table.clusters, blocks))
                invalid = _invalid(made) + in_doubt[..., KEPT].sum(axis=2)
                series[rule.metric] = replace(made, counts=made.counts + at_zero, invalid=invalid)
            else:
                series[rule.metric] = _by_sources(made, own, ticks)
        elif rule.unmatched and counts.any():
            unmatched = kept_counts(rule.unmatched)
            made = _until_last_match(own, unmatched < counts)
            treated = (table.schedule.arms == Arm.TREATMENT) & made.counts[..., KEPT].any(axis=2)
            inferred = 2 * unmatched[treated].sum() > counts[treated].sum()
            series[rule.metric] = replace(made, inferred=bool(inferred))
        elif rule.edges:
            in_buckets = kept_counts(rule.edges[0]).sum(axis=0)
            since = int(np.argmax(in_buckets > 0)) if blocks else 0  # An edit may have added the quantiles.
            if in_buckets.sum() < WITH_BUCKETS * counts[:, since:].sum():
                series[rule.metric] = replace(own, histograms=None, edges=None)
        if rule.unmatched or not (rule.tick_us or rule.per):
            # A ratio is also invalid for an interval that is in doubt, so its marker tells the two apart.
            blind = np.minimum(_invalid(found(rule.unmatched or rule.metric)), _invalid(own))
            series[rule.metric] = replace(series[rule.metric], blind=blind)
    renamed = renamed_shares(panel, table.clusters, blocks) if experiment.series_rules else {}
    for name, each in series.items():
        if shares := [renamed[part] for part in each.metric.ratio or (name,) if part in renamed]:
            blind = np.max(shares, axis=0) * (each.counts[..., KEPT].sum(axis=2) + _invalid(each))
            series[name] = replace(each, blind=blind if each.blind is None else np.maximum(blind, each.blind))
    return series


def _until_last_match(own: Series, matched: Flags) -> Series:
    """Later values are invalid, since a renamed counter looks like one that has yet to count.

    A cluster in which those are most of the values does not have the metric at all.
    """
    kept = own.counts[..., KEPT].sum(axis=2)
    stands = np.logical_or.accumulate(matched[:, ::-1], axis=1)[:, ::-1]
    has_metric = (2 * (kept * stands).sum(axis=1) > kept.sum(axis=1))[:, None]
    if not has_metric.any():
        return Series(own.counts * 0, own.sums * 0, own.metric)
    counts, sums = (each * (stands & has_metric)[..., None] for each in (own.counts, own.sums))
    return replace(own, counts=counts, sums=sums, invalid=_invalid(own) + kept * (~stands & has_metric))


def _ticks(experiment: Experiment, blocks: range) -> Floats:
    """How many there are, by block and slice."""
    starts_us = np.array([experiment.start_of(block) for block in blocks], np.int64)
    edges_us = starts_us[:, None] + np.array(experiment.edges_us[: KEPT.stop + 1])
    return np.asarray(np.diff(-(-edges_us // experiment.tick_us), axis=1), float)


def _over_time(gauge: Series, ticks: Floats) -> Series:
    """With one value for each tick: the mean of the cluster's sources, or their sum."""
    counts, values = ticks * (gauge.counts > 0), ratio(gauge.sums, gauge.counts)
    rows, left_out = gauge.counts[..., KEPT].sum(axis=2), _excluded(gauge) + _invalid(gauge)
    kept_ticks = np.broadcast_to(ticks[:, KEPT].sum(axis=1), rows.shape)
    on_average = ratio(rows + left_out, kept_ticks)
    if gauge.metric.gauge == "sum":
        # A source whose tick was excluded was still there. Seals count those by block, and not by slice.
        sources = ratio(gauge.counts, counts)
        sources[..., KEPT] = np.where(left_out[..., None] > 0, on_average[..., None], sources[..., KEPT])
        # A cache is unconfirmed just after its flip, so the first slice that has any ticks may lack some.
        is_first = (np.cumsum(sources > 0, axis=2) == 1)[..., : KEPT.start]
        washout, following = sources[..., : KEPT.start], sources[..., 1 : KEPT.start + 1]
        washout[is_first] = np.maximum(washout, following)[is_first]
        values = values * sources
    invalid = kept_ticks * ratio(_invalid(gauge), rows + left_out)
    excluded = _by_tick(gauge, gauge.excluded, ratio(_excluded(gauge), on_average))
    in_washout = _by_tick(gauge, gauge.washout, ticks[:, : KEPT.start].sum(axis=1), gauge.guard)
    return Series(counts, values * counts, gauge.metric, None, invalid, excluded, in_washout)


def _by_sources(made: Series, gauge: Series, ticks: Floats) -> Series:
    """A mean is over the fleet's series, so a cluster's ticks count for as many as it usually has."""
    sources = ratio(gauge.counts.sum(axis=(1, 2)), (ticks * (gauge.counts > 0)).sum(axis=(1, 2)))
    size = ratio(sources * np.count_nonzero(sources), sources.sum())[:, None]
    size = np.where(size > 0, size, 1.0)
    excluded, washout = (
        each and Totals(each.counts * size, each.sums * size) for each in (made.excluded, made.washout)
    )
    counts, sums = made.counts * size[..., None], made.sums * size[..., None]
    return Series(counts, sums, made.metric, None, _invalid(made) * size, excluded, washout)


def _by_tick(gauge: Series, rows: Totals | None, ticks: Floats, but: Totals | None = None) -> Totals | None:
    """Rows that no estimate counts, as one value for each of their ticks."""
    if rows is None:
        return None
    counts, sums = (rows.counts - but.counts, rows.sums - but.sums) if but else rows
    ticks = ticks * (counts > 0)
    return Totals(ticks, sums if gauge.metric.gauge == "sum" else ticks * ratio(sums, counts))


def _empty_ticks(gauge: Series, ticks: Floats, absences: Absences) -> tuple[Floats, Floats]:
    """Those that are 0, as the sum of no series is, and those that a time named missing could explain.

    A block whose whole kept window is empty stays lost, since no tick vouches for its arm.
    """
    has_rows = gauge.counts > 0
    was_read = np.logical_or.accumulate(has_rows.reshape(len(has_rows), -1), axis=1).reshape(has_rows.shape)
    # Beside ticks that were left out, `_over_time` has spread the rows over the whole window.
    is_whole = has_rows[..., KEPT].any(axis=2) & (_excluded(gauge) + _invalid(gauge) == 0)
    empty = ticks * (was_read & ~has_rows & is_whole[..., None])
    washout = slice(KEPT.start)
    if gauge.washout and gauge.guard:
        unconfirmed = gauge.washout.counts - gauge.guard.counts > gauge.counts[..., washout].sum(axis=2)
        empty[..., washout] *= has_rows[..., washout].cumsum(axis=2) >= unconfirmed[..., None]
    named_share = absences.certain * absences.present + absences.silent_in_kept
    doubtful = ratio(named_share * ticks[:, KEPT].sum(axis=1), empty[..., KEPT].sum(axis=2))
    in_doubt = empty * doubtful.clip(max=1)[..., None]
    return empty - in_doubt, in_doubt


def _over_counter(series: Series, table: Table, experiment: Experiment, ticks: Floats) -> Series:
    """Above the line is the gauge times the seconds for which it stood. A block without it is not free."""
    assert series.parts and table.missing is not None
    top, bottom = series.parts
    seconds = ratio(np.diff(experiment.edges_us)[: KEPT.stop] / SECOND_US + 0 * ticks, ticks)
    rows, kept_ticks = top.counts[..., KEPT].sum(axis=2), ticks[:, KEPT].sum(axis=1)
    has_a_gap = (rows + _excluded(top) < kept_ticks) & (table.missing > 0)
    is_invalid = (_invalid(top) + _invalid(bottom)) > 0
    counts = ticks * ((rows > 0) & ~has_a_gap & ~is_invalid & series.counts.any(axis=2))[..., None]
    parts = (
        Series(counts, top.sums * seconds * (counts > 0), series.metric),
        Series(counts, bottom.sums * (counts > 0), series.metric),
    )
    return Series(counts, 0 * counts, series.metric, invalid=kept_ticks * is_invalid, parts=parts)


def _without_ticks(table: Table, gauges: list[Series], ticks: Floats) -> Table:
    """Fewer sources are not less traffic. A block that has nothing but gauges counts each tick once."""
    assert table.confirmed is not None and table.excluded is not None and table.off_arm is not None
    confirmed = np.sum([each.counts[..., KEPT].sum(axis=2) + _invalid(each) for each in gauges], axis=0)
    excluded = np.sum([_excluded(each) for each in gauges], axis=0)
    share = ratio(ticks + 0 * confirmed, confirmed + excluded)
    share *= table.confirmed + table.excluded == confirmed + excluded
    share = of_requests_alone(table, np.ones(share.shape), share)  # There the ticks are gone already.
    left = table.excluded - excluded * (1 - share)
    return replace(
        table,
        confirmed=table.confirmed - confirmed * (1 - share),
        excluded=left,
        off_arm=table.off_arm * np.where(table.excluded > 0, ratio(left, table.excluded), 1.0),
    )


def _excluded(gauge: Series) -> Floats:
    return gauge.excluded.counts if gauge.excluded else np.zeros(gauge.counts.shape[:2])


def _invalid(gauge: Series) -> Floats:
    return np.zeros(gauge.counts.shape[:2]) if gauge.invalid is None else gauge.invalid
