"""The only door to the analysis. The rest makes data or keeps score, and shares no code with it."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from switchback.analysis.candidates.ranking import ranking
from switchback.analysis.candidates.readings import Readings
from switchback.analysis.candidates.rule import next_step
from switchback.analysis.estimates.by_label import breakdown
from switchback.analysis.estimates.quantiles import merge_blocks
from switchback.analysis.estimates.ratios import ratio_series
from switchback.analysis.inputs.infer_design import infer_design
from switchback.analysis.inputs.neighbours import neighbours_in
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.panel_parts import PartBuilder
from switchback.analysis.inputs.table import NO_ARM, Begun, Schedule, Series, Table
from switchback.analysis.plans import planning
from switchback.analysis.report import Breakdown, Results
from switchback.analysis.results import results
from switchback.analysis.verdicts.decision import analyze
from switchback.ledger.seal import Seal
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.pauses import Pause
from switchback.schedule.plan import KEPT, WASHOUT_SLICES
from switchback.schedule.screen import Step
from switchback.schedule.versions import ExperimentRecord, SetAside
from verification.calibration import latency
from verification.calibration.layout import Floats, Ints
from verification.calibration.world import Run

__all__ = [
    "Panel",
    "Results",
]


def at_end(run: Run) -> Results:
    return analyze(_table(run))


def after_every_pair(run: Run, step: int = 1) -> Iterator[Results]:
    table = _table(run)
    return (analyze(table.first(pairs)) for pairs in range(step, table.pairs + 1, step))


def beside(run: Run, others: Iterable[Experiment], step: int) -> Iterator[Results]:
    """Every `step` pairs, with other experiments on the same clusters."""
    table, experiment = _table(run), run.experiment
    traffic = dict(zip(table.clusters, run.counts.sum(axis=(1, 2)).tolist(), strict=True))
    neighbours = neighbours_in(
        experiment, range(experiment.blocks), traffic, map(ExperimentRecord.begin, others)
    )
    table = replace(table, neighbours=tuple(neighbours))
    return (analyze(table.first(pairs)) for pairs in range(step, table.pairs + 1, step))


def in_buckets(run: Run, edges: Floats, counts: Ints, step: int) -> Iterator[Results]:
    """Every `step` pairs. `counts` are of latency by cluster, block and the bucket between two edges."""
    table = _table(run)
    low, middle, high = (
        merge_blocks(values.view(np.int64) >> 47, counts.astype(np.float64), table.schedule)
        for values in (edges[:-1], (edges[:-1] + edges[1:]) / 2, edges[1:])
    )
    series = replace(table.series["latency_ms"], histograms=middle, edges=(low, high))
    table = replace(table, series={"latency_ms": series})
    return (analyze(table.first(pairs)) for pairs in range(step, table.pairs + 1, step))


def as_ratio(
    run: Run, above: Floats, below: Floats, step: int, guardrail: Metric | None = None
) -> Iterator[Results]:
    """Every `step` pairs. The ratio of these sums is the primary metric, unless it is this `guardrail`."""
    table, metric = _table(run), guardrail or Metric("lower", ratio=("above", "below"))
    counts = 1.0 * run.counts
    top, bottom = (Series(counts, sums, metric) for sums in (above, below))
    series = {"ratio": ratio_series(metric, top, bottom, counts, run.arms, KEPT)}
    table = (
        replace(table, series=table.series | series)
        if guardrail
        else replace(table, primary="ratio", series=series)
    )
    return (analyze(table.first(pairs)) for pairs in range(step, table.pairs + 1, step))


def as_file(run: Run) -> Results:
    """From what a file holds: no block length, no exclusions, and only the arms to tell the schedule by."""
    table = replace(_table(run), confirmed=None, deaths=(), begun=None)
    schedule, _ = infer_design(np.where(run.counts.any(axis=2), run.arms, NO_ARM).astype(np.int8))
    return analyze(
        replace(table, schedule=schedule, block_us=None, washout_us=None, excluded=None, missing=None)
    )


def panel_of(seals: Iterable[Seal]) -> Panel:
    return Panel.of(seals)


def from_panel(panel: Panel, experiment: Experiment) -> Results:
    return results(
        panel, msgspec.structs.replace(ExperimentRecord.begin(experiment), horizon=experiment.blocks)
    )


def from_record(
    seals: Iterable[Seal], record: ExperimentRecord, others: Sequence[ExperimentRecord]
) -> Results:
    return results(Panel.of(seals), record, others)


def as_seals_come(
    parts: Iterable[Iterable[Seal]], record: ExperimentRecord, others: Sequence[ExperimentRecord]
) -> Iterator[Results]:
    """A look after each part."""
    panel = Panel()
    for seals in parts:
        builder = PartBuilder()
        for seal in seals:
            builder.add(seal, seal.digest())
        panel.merge(builder.build())
        yield results(panel, record, others)


def setting_aside(panel: Panel, experiment: Experiment, stretches: Iterable[range]) -> Results:
    """Those pairs, once the experiment has ended."""
    start_of, end_us = experiment.start_of, experiment.end_us
    set_asides = tuple(
        SetAside(
            from_us=start_of(2 * s.start), to_us=start_of(2 * s.stop), reason="", created_us=end_us, author=""
        )
        for s in stretches
    )
    record = msgspec.structs.replace(
        ExperimentRecord.begin(experiment), horizon=experiment.blocks, set_asides=set_asides
    )
    return results(panel, record)


def pausing(panel: Panel, experiment: Experiment, blocks: Iterable[int]) -> Results:
    """Every cluster was paused for those blocks."""
    start_of = experiment.start_of
    pauses = tuple(
        Pause(id=str(each), from_us=start_of(each), until_us=start_of(each + 1)) for each in blocks
    )
    return results(
        panel,
        msgspec.structs.replace(ExperimentRecord.begin(experiment), horizon=experiment.blocks, pauses=pauses),
    )


def by_label(runs: Sequence[Run], running: bool = False) -> Breakdown:
    """Each run is of one value's requests, in one world. If `running`, this is an early look."""
    name, first = runs[0].experiment.primary, runs[0]
    by_value: dict[str | None, dict[str, Series]] = {}
    for number, run in enumerate(runs):
        counts, sums = (1.0 * a[..., KEPT].sum(axis=2, keepdims=True) for a in (run.counts, run.sums[name]))
        by_value[str(number)] = {name: Series(counts, sums, run.experiment.metrics[name])}
    whole = replace(first, counts=np.sum([run.counts for run in runs], axis=0))
    table = replace(_table(whole), stage="running" if running else "planned_end")
    return breakdown(table, "label", by_value, len(runs))


class ScreenReadings(Readings):
    def step(self, experiment: Experiment, end_block: int, looked_until: int) -> Step | None:
        assert experiment.screen
        return next_step(experiment.screen, self, end_block, looked_until)

    def intervals(self, experiment: Experiment, end_block: int) -> dict[str, tuple[float, float]]:
        """By candidate, as a share of control."""
        rows = ranking(experiment, self, end_block).candidates
        return {row.name: (row.relative.low, row.relative.high) for row in rows if row.relative}


def planned_pairs(
    counts: Ints, sums: Floats, row_us: int, effect: float, experiment: Experiment
) -> tuple[int, float]:
    """For 80% power, from untreated history by cluster and row. Then the power that it promises."""
    found = planning.plan(counts.astype(np.float64), sums, row_us, _question(experiment, effect=effect))
    return found.pairs, found.power or 0.0


def detectable(counts: Floats, sums: Floats, row_us: int, experiment: Experiment) -> float:
    """The smallest effect for which the plan gives this experiment 80% power."""
    return planning.plan(
        counts, sums, row_us, _question(experiment, duration_us=experiment.end_us)
    ).detectable


def _question(
    experiment: Experiment, effect: float | None = None, duration_us: int | None = None
) -> planning.Question:
    return planning.Question(
        block_us=experiment.block_us,
        washout_us=experiment.washout_us,
        effect=effect,
        duration_us=duration_us,
        coin=experiment.coin,
        settles_within_us=experiment.settles_within_us,
    )


def _table(run: Run) -> Table:
    experiment = run.experiment
    schedule = replace(Schedule.of(experiment.design), arms=run.arms)
    counts = run.counts.astype(np.float64)
    series = {name: Series(counts, run.sums[name], metric) for name, metric in experiment.metrics.items()}
    if run.histograms is not None:
        merged = merge_blocks(latency.KEYS, run.histograms.astype(np.float64), schedule)
        series["latency_ms"] = replace(series["latency_ms"], histograms=merged)
    whole = counts.sum(axis=2) + run.excluded.sum(axis=2)
    return Table(
        clusters=tuple(experiment.weights),
        schedule=schedule,
        washout_slices=WASHOUT_SLICES,
        primary=experiment.primary_metric,
        primary_quantile=experiment.primary_quantile,
        series=series,
        confirmed=counts[..., KEPT].sum(axis=2),
        deaths=() if run.deaths is None else (run.deaths,) * 3,
        begun=None if run.unrecorded is None else Begun(whole + run.unrecorded, run.unrecorded, 0 * whole),
        excluded=run.excluded[..., KEPT].sum(axis=2, dtype=np.float64),
        missing=run.missing,
        block_us=experiment.block_us,
        washout_us=experiment.washout_us,
        settles_within_us=experiment.settles_within_us,
    )
