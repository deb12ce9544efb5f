"""Creating an experiment that starts within seconds."""

import time
from collections.abc import Iterable
from typing import Any

from switchback.cli.client import Client
from switchback.schedule.experiment import Experiment, Metric
from tests.waiting import until
from verification.harness.creating import TOO_LATE as TOO_LATE
from verification.harness.creating import create_soon


def created(experiment: Experiment, lead_us: int) -> Experiment:
    """It starts that long after the try that the servers take."""
    return create_soon(Client(), experiment, lambda: time.time_ns() // 1000 + lead_us)


def started(clusters: Iterable[str], metric: str, **fields: Any) -> None:
    """Create the experiment `e`, and return once it runs."""
    usual = {"name": "e", "start_us": 0, "block_us": 1_000_000, "washout_us": 0, "blocks": 1000, "seed": 1}
    weights, metrics = dict.fromkeys(clusters, 1.0), {metric: Metric("higher")}
    experiment = created(
        Experiment(weights=weights, primary=metric, metrics=metrics, **usual | fields), 3_000_000
    )
    until(lambda: time.time() > experiment.start_us / 1e6 + 0.5)
