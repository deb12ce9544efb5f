"""The chart's relays, as a real kube-apiserver takes them, and the systemd unit. Each command is run."""

import re
import shlex
import shutil

from tests.deploy.test_chart import api  # noqa: F401
from tests.relay.machine import SWITCHBACK
from tests.waiting import until
from verification.harness.go import ROOT

APP = """
apiVersion: v1
kind: Pod
metadata: {name: fares}
"""


def serves(machine, arguments, folder):
    machine.stop_relay()
    machine.relay = machine.start(SWITCHBACK, *(machine.folder if a == folder else a for a in arguments))
    client = machine.client()
    return until(lambda: client.begin()[0] == "treatment") and client.close()


def test_the_chart_gives_a_relay_to_each_node_and_to_the_manuals_pod(machine, api, tmp_path):  # noqa: F811
    chart = tmp_path / "app"
    shutil.copytree(ROOT / "charts/switchback", chart / "charts/switchback")
    (chart / "Chart.yaml").write_text("{apiVersion: v2, name: app, version: 1.0.0}")
    (chart / "templates").mkdir()
    pod = re.search(r"```yaml\n(spec:.*?)```", (ROOT / "docs/relay.md").read_text(), re.DOTALL)[1]
    (chart / "templates/pod.yaml").write_text(APP + pod)
    values = "image.repository=x", "servers.count=0", "relay.onEachNode=true", "relay.clusters={cache-01}"
    installed = api.helm("install", "switchback", chart, *(f"--set=switchback.{each}" for each in values))
    assert installed.returncode == 0, installed.stderr
    daemons = api.call("apis/apps/v1/namespaces/default/daemonsets/switchback-relay")["spec"]["template"]
    (sidecar,) = api.call("api/v1/namespaces/default/pods/fares")["spec"]["initContainers"]
    assert (
        sidecar["restartPolicy"] == "Always" and sidecar["args"] == daemons["spec"]["containers"][0]["args"]
    )
    assert "/run/switchback" in sidecar["args"] and serves(machine, sidecar["args"], "/run/switchback")


def test_the_units_command_runs(machine):
    unit = (ROOT / "examples/systemd/switchback-relay.service").read_text()
    _, *arguments = shlex.split(re.search(r"^ExecStart=(.*)", unit, re.MULTILINE)[1])
    folder = "/var/lib/" + re.search(r"^StateDirectory=(.*)", unit, re.MULTILINE)[1]
    assert folder in arguments and serves(machine, arguments, folder)
