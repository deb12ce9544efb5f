"""The `cluster-experiments` package, with its own splitters and its clustered least squares.

It takes no weights. One row for each cluster and block estimates the average cluster. To estimate the fleet,
as we do, it needs rows in proportion to traffic, which is what it gets from a user who feeds it sampled
requests.
"""

import random

import numpy as np
import pandas as pd
from cluster_experiments import ClusteredOLSAnalysis, ClusteredSplitter, StratifiedClusteredSplitter

from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT
from verification.calibration.layout import Arms, Floats
from verification.calibration.world import Run

FIXED_EFFECTS = ["cluster", "block"]
EXPERT = [*FIXED_EFFECTS, "lag", "lead", "lag_arm", "lead_arm"]
"""Meant for matched arms."""
ROWS_A_BLOCK = 100
_UNIT = ["cluster", "block"]


def arms(experiment: Experiment, seed: int, matched: bool) -> Arms:
    """A coin for each cluster and block, or one for each block and two clusters of like traffic."""
    random.seed(seed)  # The package draws from both global generators.
    np.random.seed(seed)
    units = _units(experiment)
    splitter = (
        StratifiedClusteredSplitter(_UNIT, strata_cols=["stratum"]) if matched else ClusteredSplitter(_UNIT)
    )
    treated = splitter.assign_treatment_df(units)["treatment"] == "B"
    return np.asarray(treated, np.int8).reshape(-1, experiment.blocks)


def interval(
    run: Run, covariates: list[str], by_traffic: bool, predicted: Floats | None = None
) -> tuple[float, float]:
    """`predicted` is for CUPAC: each block's outcome, by a model of the days before the experiment."""
    counts, sums = (array[..., KEPT].sum(axis=2) for array in (run.counts, run.sums["hit"]))
    rates = sums / np.where(counts, counts, np.nan)
    columns = {
        "target": rates,
        "treatment": np.where(run.arms, "B", "A"),
        "lag": _shifted(rates, 1),
        "lead": _shifted(rates, -1),
        "lag_arm": _shifted(run.arms, 1),
        "lead_arm": _shifted(run.arms, -1),
    }
    if predicted is not None:
        columns["predicted"] = predicted
    rows = _units(run.experiment).assign(**{name: values.ravel() for name, values in columns.items()})
    if by_traffic:
        copies = np.rint(ROWS_A_BLOCK * counts / counts.sum(axis=0).mean()).clip(min=1).astype(np.int64)
        rows = rows.loc[rows.index.repeat(copies.ravel())]
    rows = rows.dropna(subset=["target", *covariates]).reset_index(drop=True)
    found = ClusteredOLSAnalysis(_UNIT, covariates=covariates).get_confidence_interval(rows, alpha=0.05)
    return float(found.lower), float(found.upper)


def _units(experiment: Experiment) -> pd.DataFrame:
    rows = [
        (cluster, f"block-{block}", f"{rank // 2}/{block}")
        for rank, cluster in enumerate(experiment.weights)
        for block in range(experiment.blocks)
    ]
    return pd.DataFrame(rows, columns=[*_UNIT, "stratum"])


def _shifted(values: Floats | Arms, blocks: int) -> Floats:
    return np.asarray(pd.DataFrame(values).shift(blocks, axis=1), np.float64)
