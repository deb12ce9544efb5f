"""A run as the seals that its servers would have published."""

from collections.abc import Iterator

import numpy as np

from switchback.ledger.seal import Deaths, Member, MetricSummary, Missing, Requests, Seal
from switchback.schedule.plan import KEPT, SLICES
from verification.calibration import latency, layout
from verification.calibration.world import Run

NODES = 75
ROSTER = tuple(Member(f"stream-{node}", f"app-{node}", "app") for node in range(NODES))
_ZERO_AND_ONE = (0, 1023 * 32)


def seals(run: Run) -> Iterator[Seal]:
    """Block by block, as they would arrive."""
    for block in range(run.experiment.blocks):
        for row, cluster in enumerate(run.experiment.weights):
            plan = layout.block_plan(run.experiment, block, int(run.arms[row, block]))
            silent = ROSTER[: round(NODES * run.missing[row, block])]
            yield Seal(
                cluster=cluster,
                plan=plan,
                sealed_us=plan.end_us,
                versions=(1,),
                roster=ROSTER,
                missing=tuple(
                    Missing(m.stream, m.node, plan.start_us, plan.end_us, "silent") for m in silent
                ),
                confirmed=tuple(run.counts[row, block].tolist()),
                excluded={"mixed": tuple(run.excluded[row, block].tolist())},
                format=5,
                deaths=Deaths(0, (), 0),
                requests=_requests(run, row, block),
                outlasting=(),
                metrics={metric: _summary(run, metric, row, block) for metric in run.sums},
            )


def _requests(run: Run, row: int, block: int) -> Requests | None:
    recorded = int(run.counts[row, block].sum() + run.excluded[row, block].sum())
    return None if run.unrecorded is None else Requests(recorded, int(run.unrecorded[row, block]))


def _summary(run: Run, metric: str, row: int, block: int) -> MetricSummary:
    counts, sums = run.counts[row, block], run.sums[metric][row, block]
    count, total = int(counts[KEPT].sum()), float(sums[KEPT].sum())
    if metric == "latency_ms":
        assert run.histograms is not None
        keys, by_bucket = latency.KEYS, run.histograms[row, block]
    else:
        keys, by_bucket = np.array(_ZERO_AND_ONE), np.array([count - int(total), int(total)])
    return MetricSummary(
        count=count,
        sum=total,
        buckets=tuple(keys[by_bucket > 0].tolist()),
        bucket_counts=tuple(by_bucket[by_bucket > 0].tolist()),
        slice_counts=tuple(counts.tolist()),
        slice_sums=tuple(sums.tolist()),
        slice_invalid=(0,) * SLICES,
    )
