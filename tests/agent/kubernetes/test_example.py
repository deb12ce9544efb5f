import json
import subprocess
import sys

from examples.kubernetes.run import REQUESTS_PER_S
from tests.agent.rig import ROOT
from verification.harness.margins import Limit


def test_an_autoscalers_saving_agrees_with_namespaces_that_never_flip():
    command = [sys.executable, "-m", "examples.kubernetes.run", "--short", "--json"]
    report = json.loads(printed := subprocess.check_output(command, cwd=ROOT, text=True))
    cost = report["estimates"]["cost"]
    assert None not in cost.values(), printed
    assert report["audit_ok"] and cost["truth"] < 0 and cost["effect"] < 0, printed
    # Replicas are whole, so the interval can have no width.
    one_replica = 1000 / REQUESTS_PER_S
    assert abs(cost["effect"] - cost["truth"]) < Limit(one_replica + cost["high"] - cost["low"]), printed
