"""The recipe of docs/kubernetes.md as printed, but for its times. The pages that it reads are stand-ins."""

import json
import re
import threading
import time

import prometheus_client as prometheus
import pytest

from tests.agent.rig import ROOT, Agent
from tests.contracts.targets.fleet import TREATMENT
from tests.contracts.targets.objects import Autoscaler
from tests.waiting import until

pytestmark = pytest.mark.wall_clock
QUICK = {"block": "6s", "washout": "3s", "duration": "108s"}


@pytest.fixture
def pages(shop):
    """Of kube-state-metrics, which has no start time, and of a pod. Treatment halves the replicas."""
    (fleet := Autoscaler(None, shop)).manifests[-1]["spec"] |= {"minReplicas": 2}
    fleet.manifests[-1]["spec"]["behavior"]["scaleDown"]["stabilizationWindowSeconds"] = 0
    shop.helm(fleet.manifests)
    state, pod, done = prometheus.CollectorRegistry(), prometheus.CollectorRegistry(), threading.Event()
    prometheus.ProcessCollector(registry=pod)
    replicas = prometheus.Gauge(
        "kube_deployment_status_replicas", "", ["namespace", "deployment"], registry=state
    )
    latency = prometheus.Histogram(
        "http_request_duration_seconds", "", registry=pod, buckets=[0.1, 0.101, 0.102]
    )

    def serve():
        began_s, served = time.monotonic(), 0
        while not done.wait(0.05):
            replicas.labels("shop", "fares").set(4 if fleet.served() == {TREATMENT} else 8)
            while served < (time.monotonic() - began_s) * 500:
                latency.observe(0.1005)
                served += 1

    until(lambda: fleet.served() != {None})
    servers = [prometheus.start_http_server(0, "127.0.0.1", each)[0] for each in (state, pod)]
    (app := threading.Thread(target=serve)).start()
    yield [f"127.0.0.1:{each.server_port}" for each in servers]
    done.set()
    app.join()
    for each in servers:
        each.shutdown()
        each.server_close()


def test_the_kubernetes_recipe_ships_a_target_that_saves_replicas(shop, pages, rig):
    page, (state, pod) = (ROOT / "docs/kubernetes.md").read_text(), pages
    (listed := rig.folder / "pods.json").write_text(json.dumps([{"targets": [pod]}]))
    shop.install_agent(object="hpa/fares")
    ours = {
        "shop": shop.namespace,
        "FILE": shop.kubeconfig,
        "KUBE_STATE_METRICS:8080": state,
        "DISCOVERY_URL": listed,
    }
    words = re.search(r"^switchback agent (.*)\\\n(.*)", page, re.MULTILINE).expand(r"\1 \2").split()
    times = "--converges-within=3s", "--poll=200ms", "--scrape-every=250ms", "--timeout=20s"
    Agent(rig, *(ours.get(word, word) for word in words), *times)

    text = 'settles_within = "3s"\n' + re.search(r"```toml\n(.*?)```", page, re.DOTALL)[1]
    for key, value in QUICK.items():
        text = re.sub(rf"^{key} = .*", f'{key} = "{value}"', text, flags=re.MULTILINE)
    (file := rig.folder / "cpu-target.toml").write_text(text)
    until(lambda: "from 1 sampled source" in rig.cli("create", "--check", file, check=False).stdout)
    rig.cli("create", "--check", file)
    rig.cli("create", file)
    rig.cli("results", "cpu-target", "--wait", check=False)
    found = rig.json("results", "cpu-target")
    assert found["verdict"] == "better", json.dumps(found)
