import json
import subprocess
import sys

import pytest

from tests.agent.rig import ROOT


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("store", ["prometheus", "victoria-metrics"])
def test_the_verdict_is_right_while_pods_are_replaced(store):
    """The effect is many standard errors, and both arms lose pods alike, so only a false alarm stops it."""
    command = [sys.executable, ROOT / "examples/prometheus-metrics/run.py", "--store", store, "--json"]
    report = json.loads(subprocess.check_output(command))
    assert report["verdict"] == "better" and "read its setting back" in report["notes"][0], report
    # At ten pairs, twice the interval would still miss one time in a thousand.
    assert abs(report["effect"] - report["truth"]) < 1.5 * (report["high"] - report["low"])
    assert 3 <= report["vanished"] <= report["replaced"] and report["audit_ok"]
