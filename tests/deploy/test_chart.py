"""The Helm chart, installed into a real kube-apiserver, and its pods run."""

import base64
import json
import socket
import ssl
import subprocess
from contextlib import suppress

import pytest
import yaml

from examples.kubernetes.control_plane import ControlPlane
from switchback.deploy.certificates import issue, new_authority
from switchback.deploy.kubernetes import servers_of
from tests.agent.conftest import bare_rig  # noqa: F401
from tests.agent.rig import BIN, LFU, LRU, ROOT, Cache, program
from tests.deploy.kubernetes import Kubelet, add_nodes
from tests.waiting import until

CHART = ROOT / "charts" / "switchback"
SERVERS = [f"switchback-{index}" for index in range(3)]
SECRETS = "api/v1/namespaces/lab/secrets"


def certificate_secret(authority):
    identity = issue(authority, *(server.host for server in servers_of("switchback", "lab", 3)))
    files = {"tls.crt": identity.certificate, "tls.key": identity.key}
    data = {name: base64.b64encode(text.encode()).decode() for name, text in files.items()}
    return identity, {"metadata": {"name": "own"}, "type": "kubernetes.io/tls", "data": data}


@pytest.fixture
def api(tmp_path):
    """Kubernetes 1.35 has this gate on by default."""
    with ControlPlane(tmp_path, "--feature-gates=PodTopologyLabelsAdmission=true") as plane:
        add_nodes(plane)
        yield plane


def test_the_chart_runs_an_experiment_read_only_with_renewed_certificates(api, bare_rig, cli, monkeypatch):  # noqa: F811
    rig, authority = bare_rig, new_authority()
    cache = Cache(rig)
    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    api.call("api/v1/namespaces", {"metadata": {"name": "lab", "labels": labels}})
    (rig.folder / "own.pem").write_text(authority.certificate)
    made = cli("kubernetes", rig.folder / "prod", "--namespace=lab", "--trust", rig.folder / "own.pem")
    first, secret = certificate_secret(authority)
    for each in *json.loads(made.stdout)["items"], secret:
        api.call(SECRETS, each)
    values = {
        "image": {"repository": "switchback"},
        "servers": {"certificateSecret": "own"},
        "agents": {"a": {"args": ["--cluster", "a", "--valkey", cache.url, "--hits", "x"]}},
    }
    (rig.folder / "values.json").write_text(json.dumps(values))
    installed = api.helm("install", "switchback", CHART, "-n", "lab", "-f", rig.folder / "values.json")
    assert installed.returncode == 0, installed.stderr

    kubelet = Kubelet(rig, api, "lab")
    assert sorted(kubelet.zones[pod] for pod in SERVERS) == ["a", "b", "c"]
    for pod in kubelet.pods:
        kubelet.start(pod)
    until(lambda: all(map(kubelet.is_ready, SERVERS)), patience_s=180)

    def inside(*arguments, check=True):
        result = subprocess.run(
            kubelet.inside(BIN / "switchback", *arguments), capture_output=True, text=True
        )
        assert not check or result.returncode == 0, result.stderr
        return result

    def shown(pod, port):
        with suppress(OSError):
            return ssl.get_server_certificate((kubelet.addresses[pod], port), timeout=5)

    rig.cli = inside
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(rig.folder / "prod" / "client.toml"))
    inside("init")
    until(lambda: all(map(kubelet.is_ready, kubelet.pods)), patience_s=180)
    rig.create(block="4s", clusters=("a",))
    until(lambda: cache.policy() == LFU)
    assert {shown(pod, 7401) for pod in SERVERS} == {first.certificate}
    trusted = base64.b64decode(api.call(f"{SECRETS}/switchback-nodes")["data"]["authority.pem"]).decode()
    with socket.create_connection((kubelet.addresses["switchback-agent-a-0"], 8016)) as connection:
        caller = ssl.create_default_context(cadata=trusted)
        caller.wrap_socket(connection, server_hostname="switchback-agent-a.lab.svc").close()

    second, secret = certificate_secret(authority)
    api.call(f"{SECRETS}/own", secret, "PUT")
    for pod in SERVERS:
        kubelet.fill_volumes(pod)
    until(lambda: all("was renewed" in (rig.folder / f"agent-{pod}.log").read_text() for pod in SERVERS))
    until(lambda: {shown(pod, port) for pod in SERVERS for port in (7400, 7401)} == {second.certificate})

    kubelet.processes[SERVERS[0]].terminate()
    assert kubelet.processes[SERVERS[0]].wait(30) == 0
    kubelet.start(SERVERS[0])
    assert "any one zone" in inside("wait", rig.folder / "prod").stdout
    for _ in range(50):
        cache.client.get("key")
    until(lambda: sum(sum(block["counts"].values()) for block in rig.json("blocks", "e")) == 50)
    assert rig.json("audit", "e")["ok"]
    kubelet.processes["switchback-agent-a-0"].terminate()
    assert kubelet.processes["switchback-agent-a-0"].wait(30) == 0 and cache.policy() == LRU


def rendered(kind, *values):
    command = [program("helm"), "template", CHART, "--set", "image.repository=x", *values]
    documents = yaml.safe_load_all(subprocess.run(command, capture_output=True, text=True, check=True).stdout)
    return [each["spec"] for each in documents if each["kind"] == kind]


def test_a_server_is_not_stopped_while_another_is_down(three_servers, bare_rig):  # noqa: F811
    ((container,),) = (each["template"]["spec"]["containers"] for each in rendered("StatefulSet"))
    probe = container["readinessProbe"]
    assert (probe["successThreshold"] - 1) * probe["periodSeconds"] >= 30
    name, *arguments, folder = container["lifecycle"]["preStop"]["exec"]["command"]
    assert f"--work-dir={folder}" in container["args"]

    three_servers.kill("s1")
    down, working = (
        bare_rig.start(BIN / name, *arguments, three_servers.bundle(s).folder) for s in ("s1", "s2")
    )
    assert down.wait(60) == 0
    with pytest.raises(subprocess.TimeoutExpired):
        working.wait(8)
    three_servers.up(3)
    assert working.wait(60) == 0


@pytest.mark.parametrize("args", ["{--otlp,[::]:4318}", "{--otlp=0.0.0.0:4318,--cluster,a}"])
def test_an_agents_service_has_its_otlp_port(args):
    services = rendered("Service", "--set", "servers.count=0", "--set", f"agents.a.args={args}")
    assert [port["port"] for port in services[0]["ports"]] == [8016, 4318]


@pytest.mark.parametrize(
    ("value", "cause"), [("image.repository=", "Set image.repository"), ("servers.count=2", "count")]
)
def test_bad_values_are_refused(value, cause):
    command = [program("helm"), "template", CHART, "--set", "image.repository=x", "--set", value]
    assert cause in subprocess.run(command, capture_output=True, text=True).stderr


@pytest.mark.parametrize(
    ("trusted", "host", "cause"), [(False, "127.0.0.1", "verify failed"), (True, "elsewhere", "mismatch")]
)
def test_a_certificate_that_cannot_work_is_refused_at_once(tmp_path, cli, trusted, host, cause):
    authority = new_authority()
    identity = issue(authority if trusted else new_authority(), host)
    for name, text in ("ca", authority.certificate), ("crt", identity.certificate), ("key", identity.key):
        (tmp_path / name).write_text(text)
    cli("bundle", tmp_path / "prod", "a=127.0.0.1", "--trust", tmp_path / "ca")
    own = ["--certificate", tmp_path / "crt", "--key", tmp_path / "key", "--work-dir", tmp_path / "work"]
    refused = cli("server", tmp_path / "prod/servers/a", "--data", tmp_path / "data", *own, check=False)
    assert cause in refused.stderr and "--trust" in refused.stderr
