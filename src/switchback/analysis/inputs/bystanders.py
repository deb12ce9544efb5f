"""Which measurements are requests, where nodes count theirs and something else records beside them.

An agent with `--hits` makes a measurement of each lookup, and a treatment may save lookups. So if a cluster's
counted requests account for every value of the primary metric, they alone are its traffic. The rest are
bystanders. Nothing says that those are no requests of another app, so the first line tells of a fall in them.
"""

from dataclasses import replace

import numpy as np

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Floats, Series, Table, over_slices, ratio
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT


def without_bystanders(table: Table, panel: Panel, metric: Metric) -> Table:
    """`metric` is the primary one. The table needs no series yet."""
    if (
        (begun := table.begun) is None
        or metric.series
        or not (begun.uncounted.any() and begun.requests.any())
    ):
        return table
    assert table.confirmed is not None and table.excluded is not None
    assert table.unwatched is not None and table.kept is not None
    blocks = range(table.first_block, table.first_block + 2 * table.pairs)
    parts = (panel.series(name, metric, table.clusters, blocks) for name in metric.ratio or (table.primary,))
    values = (_values(each.only_in(table.kept)) for each in parts)
    confirmed, excluded, whole = max(values, key=lambda each: each[2].sum())
    counted = begun.requests - begun.unrecorded
    rows = np.asarray(whole.any(axis=1) & (whole <= counted).all(axis=1) & ~table.unwatched.any(axis=1))
    if not (bystanders := begun.uncounted * rows[:, None]).any():
        return table

    def of_requests(of_primary: Floats, of_all: Floats) -> Floats:
        """Seals count requests by whole block, so the primary metric says how they were spread over it."""
        share = np.where(whole > 0, ratio(of_primary, whole), ratio(of_all, counted + bystanders))
        return np.where(bystanders > 0, counted * share, of_all)

    left = ratio(of_requests(excluded, table.excluded), table.excluded) + (table.excluded == 0)

    def of_excluded(part: Floats | None) -> Floats | None:
        return None if part is None else part * left

    return replace(
        table,
        confirmed=of_requests(confirmed, table.confirmed),
        excluded=of_excluded(table.excluded),
        off_arm=of_excluded(table.off_arm),
        overwritten=of_excluded(table.overwritten),
        rewritten=of_excluded(table.rewritten),
        begun=begun._replace(uncounted=begun.uncounted - bystanders),
        bystanders=bystanders,
    )


def _values(series: Series) -> tuple[Floats, Floats, Floats]:
    """How many are confirmed and how many excluded in the kept window, and how many the whole block has."""
    assert series.invalid is not None and series.excluded and series.washout
    confirmed = over_slices(series.counts, KEPT) + series.invalid
    return confirmed, series.excluded.counts, confirmed + series.excluded.counts + series.washout.counts


def are_lookups(series: Series, table: Table) -> bool:
    """Those are a rate of successes, with one value for each bystander."""
    if table.bystanders is None or series.metric.series or series.metric.better != "higher":
        return False
    is_rate = ((series.sums >= 0) & (series.sums <= series.counts)).all()
    return bool(is_rate and np.array_equal(_values(series)[2], table.bystanders))


def of_requests_alone(table: Table, own: Floats, otherwise: Floats) -> Floats:
    """`own` in the blocks that had bystanders, and `otherwise` in the rest."""
    return otherwise if table.bystanders is None else np.where(table.bystanders > 0, own, otherwise)
