"""The time and the peak memory of one analysis of millions of seals, merged from parts as a reader does.

The parts repeat some simulated days of a few clusters, so the right answer is that there is no verdict.
"""

import argparse
import json
import resource
import time
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.panel_parts import METRIC_FIELDS, SEAL_FIELDS, PanelPart, PartBuilder, Rows
from switchback.schedule.experiment import Experiment
from verification.calibration import estimator, layout
from verification.calibration.seals import seals
from verification.calibration.world import World

LENGTHS, PART_BLOCKS = (20, 5), 2


def parts(experiment: Experiment) -> Iterator[PanelPart]:
    random, builder = np.random.default_rng(0), PartBuilder()
    small = layout.experiment(2, LENGTHS, 2, 0, tuple(experiment.metrics), quantiles=(0.99,), even=True)
    for seal in seals(World.draw(small, random).run(scale=0)):
        builder.add(seal, seal.digest())
    sample, clusters = builder.build(), sorted(experiment.weights)
    for first in range(0, experiment.blocks, PART_BLOCKS):
        places = np.indices((len(clusters), PART_BLOCKS)).reshape(2, -1).T + np.array([0, first])
        lots = random.random(len(places))
        metrics = {
            name: replace(
                each,
                rows=drawn(each.rows, METRIC_FIELDS, places, lots),
                pairs={first // 2: each.pairs[2 + first // 2 % 6]},
            )
            for name, each in sample.metrics.items()
        }
        rows, digests = drawn(sample.rows, SEAL_FIELDS, places, lots), random.bytes(32 * len(places))
        yield replace(sample, clusters=clusters, rows=rows, digests=digests, metrics=metrics)


def drawn(rows: Rows, fields: int, places: np.ndarray, lots: np.ndarray) -> Rows:
    values = rows.arrays(fields)[2]
    return Rows(places.tobytes(), values[:, (lots * values.shape[1]).astype(int)].tobytes())


def peak_gb() -> float:
    return round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clusters", type=int, default=2000)
    parser.add_argument("--days", type=int, default=28)
    parser.add_argument("--metrics", type=int, default=1, choices=(1, 2, 3))
    parser.add_argument("--declared", action="store_true", help="with `settles_within`")
    options = parser.parse_args()
    metrics, within_us = ("latency_ms", "hit", "error")[: options.metrics], 0 if options.declared else None
    experiment = layout.experiment(
        options.clusters, LENGTHS, options.days, 1, metrics, even=True, settles_within_us=within_us
    )
    panel, merge_s = Panel(sorted(experiment.weights), experiment.blocks), 0.0
    for part in parts(experiment):
        merge_s -= time.process_time()
        panel.merge(part)
        merge_s += time.process_time()
    report = {"merge_cpu_s": round(merge_s, 1), "merged_gb": peak_gb()}
    began_s = time.process_time()
    found = estimator.from_panel(panel, experiment)
    assert found.seals and found.seals.count == options.clusters * experiment.blocks
    assert found.verdict in ("undecided", "withheld") and found.effect is not None
    report |= {"analysis_cpu_s": round(time.process_time() - began_s, 1), "peak_gb": peak_gb()}
    print(json.dumps({"seals": found.seals.count, **report, "interval": (found.low, found.high)}))


if __name__ == "__main__":
    main()
