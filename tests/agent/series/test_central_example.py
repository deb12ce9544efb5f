import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from statistics import median

import pytest

from tests.agent.rig import ROOT
from verification.harness.margins import Limit

BY_CHANCE = {"traffic", "missing", "silenced", "carry_over", "previous_arm", "long_holds"}
"""These have false alarms on live noise, at their stated rates."""
BY_A_STALL = {"contamination"}
"""It rightly fails if both agents take a second over a reading, and a flip comes meanwhile."""
INCLUDED = 144
"""60 requests a second, in a kept window of 2.7 s, less the 0.3 s of scrapes that cross its edges."""


def report_of(store):
    command = [sys.executable, ROOT / "examples/prometheus-metrics/run.py", "--store", store, "--json"]
    return json.loads(subprocess.check_output(command))


@pytest.mark.timeout(1200)
def test_the_verdict_is_right_while_pods_are_replaced():
    """An accident may withhold one run. A fault in reading a store would show in the usual block's count."""
    with ThreadPoolExecutor() as pool:
        reports = list(pool.map(report_of, ["prometheus", "victoria-metrics"]))
    print(*map(json.dumps, reports), sep="\n")
    assert any(report["verdict"] == "better" for report in reports)
    for report in reports:
        assert report["verdict"] == ("withheld" if report["failed"] else "better")
        assert (
            set(report["failed"]) <= BY_CHANCE | BY_A_STALL and "read its setting back" in report["notes"][0]
        )
        for arm in "control", "treatment":
            assert abs(median(report["included"][arm]) - INCLUDED) <= Limit(0.1 * INCLUDED)
        # At ten pairs, twice the interval would still miss one time in a thousand.
        assert abs(report["effect"] - report["truth"]) < Limit(1.5 * (report["high"] - report["low"]))
        assert 3 <= report["vanished"] <= report["replaced"] and report["audit_ok"]
