"""`make go-example` and `make java-example`."""

import json
import subprocess
import sys

import pytest

from verification.harness.go import ROOT
from verification.harness.margins import Limit


@pytest.mark.parametrize("language", ["go", "java"])
def test_a_service_gets_the_right_verdict_through_a_relays_crash_and_a_deploy(language):
    """The effect is some 60 standard errors, so only a false alarm beyond chance stops it: 6 in 10,000."""
    command = [sys.executable, ROOT / "examples/relay/run.py", language, "--json"]
    report = json.loads(subprocess.check_output(command))
    # The relay is killed 0.8 s before block 10, which is on treatment, and no time is promised for the next
    # to start. If over 1.25% of treatment's 750 kept requests then ran control, the right verdict is none.
    if report["verdict"] == "withheld" and report["unstamped"][10] >= 9:
        assert ["contamination" in each for each in report["reasons"]] == [True], json.dumps(report)
    else:
        assert report["verdict"] == "better", json.dumps(report)
    assert not any(report["unstamped"][13:19])  # From then until the deploy.
    assert set(report["unrelayed"]) <= {9, 10, 11, 12}  # The truth may leave out no others.
    assert (report["missing"], report["deaths"], report["audit_ok"]) == ([], 0, True)
    assert abs(report["effect"] - report["truth"]) <= Limit(0.2 * abs(report["truth"]))
    # Each of four callers may have a search under way at both ends of the experiment.
    assert abs(sum(report["counts"].values()) - report["served"]) <= Limit(2 * 4)
