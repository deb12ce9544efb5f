"""Harm that the watch is slow on, and an outage in which it cannot act."""

import threading
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

import switchback
from tests.waiting import until
from verification.calibration.suites.halting import FIVE_MINUTES, THREE_HOURS
from verification.calibration.suites.halting_world import HOUR_S, Fleet, Harm, run

FILE = """
name = "x"
clusters = ["a", "b"]
start = {start}
block = "1h"
duration = "2d"
seed = 1
coin = "matched"
primary = "error"
metrics.error = {{ better = "lower", halt_above = 0.05 }}
"""


@pytest.mark.xfail(strict=True, reason="each spell must reach the bar, and several are needed for a halt")
@pytest.mark.parametrize(
    "harm",
    [
        Harm("hang", 1, THREE_HOURS, shared=True, ramp_s=HOUR_S),
        Harm("slow", 3, THREE_HOURS, shared=True, ramp_s=HOUR_S),
        Harm("slow", 3, heals_s=FIVE_MINUTES),
    ],
    ids=["a-creeping-hang", "a-creeping-slowdown", "a-slowdown-that-heals-slowly"],
)
def test_harm_that_creeps_or_heals_slowly_runs_for_at_most_an_hour(harm):
    fleet = replace(Fleet(4, (60, 30)), harm=harm)
    outcomes = (run(fleet, [], np.random.default_rng(seed)) for seed in range(20))
    assert all(each.halted and each.harm_minutes <= 60 for each in outcomes)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="with no quorum, no server takes a batch")
def test_harm_is_withdrawn_without_a_quorum(install, cli, tmp_path):
    install.up(3)
    (tmp_path / "x").write_text(FILE.format(start=(datetime.now(UTC) + timedelta(seconds=8)).isoformat()))
    cli("create", tmp_path / "x")
    nodes = [switchback.connect(cluster, spool_dir=tmp_path / "spool") for cluster in "ab"]
    try:
        (node,) = until(lambda: [each for each in nodes if each.begin().arm("x") == "treatment"])
        install.kill("s2")
        install.kill("s3")
        deadline = threading.Event()
        threading.Timer(45, deadline.set).start()
        while (request := node.begin()).arm("x") == "treatment":
            request.record(error=1)
            if deadline.wait(0.02):
                raise TimeoutError("it still runs treatment")
    finally:
        for each in nodes:
            each.close(timeout=0)
