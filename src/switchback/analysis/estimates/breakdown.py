"""The effect cluster by cluster, and slice by slice through the block."""

from switchback.analysis.estimates.intervals import Look
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.report import ClusterResult, SliceResult

SLICE_ERROR = 0.05


def by_cluster(measure: Measure, look: Look) -> tuple[ClusterResult, ...]:
    contrast = measure.contrast
    cells = contrast.differences(measure.ratio.by_cluster()) if measure.ratio else measure.cells
    least_errors = measure.events.least_error(contrast.block_weights > 0, axis=1).tolist()
    rows = []
    for name, share, estimate, least in zip(
        measure.table.clusters,
        contrast.shares,
        contrast.estimates_by_cluster(cells),
        least_errors,
        strict=True,
    ):
        interval = look.interval(estimate and estimate.at_least(least))
        rows.append(ClusterResult(name, float(share), interval.effect, interval.low, interval.high))
    return tuple(rows)


def by_slice(measure: Measure) -> tuple[SliceResult, ...]:
    rows = []
    for index in range(measure.kept.stop):
        washout = index < measure.kept.start
        values = (measure.ratio or measure).in_slices(slice(index, index + 1))
        if values is None or not measure.series.counts[:, :, index].any():
            rows.append(SliceResult(index, washout, None, None, None))
            continue
        effect = measure.contrast.compare(values)
        half = effect.half_width(SLICE_ERROR)
        rows.append(SliceResult(index, washout, effect.value, effect.value - half, effect.value + half))
    return tuple(rows)
