"""One namespace of a real control plane. Whatever drives it has only the rights that the chart gives."""

import json
import threading

from examples.kubernetes.manifests import workload
from switchback.agent.targets.specs import KubernetesSpec
from switchback.agent.targets.target import Change, TargetError
from tests.agent.rig import ROOT
from tests.waiting import until

GROUPS = {"ConfigMap": "api/v1", "Pod": "api/v1", "HorizontalPodAutoscaler": "apis/autoscaling/v2"}


def container(manifest):
    return manifest["spec"]["template"]["spec"]["containers"][0]


def apply(target, restart="", is_control=False, replaces=(), **values):
    change = Change(values, restart=restart, is_control=is_control, replaces=dict(replaces))
    target.apply(change, threading.Event())


def serves(target, **values):
    try:
        return target.read().holds(values)
    except TargetError:
        return False


class Shop:
    def __init__(self, plane, kubelet, namespace):
        self.plane, self.kubelet, self.namespace = plane, kubelet, namespace
        plane.call("api/v1/namespaces", {"metadata": {"name": namespace}})

    def close(self):
        for kind in "HorizontalPodAutoscaler", "Deployment", "StatefulSet", "ReplicaSet":
            self.plane.call(self.path(kind, ""), method="DELETE")

    def path(self, kind="Deployment", name="fares"):
        return (
            f"{GROUPS.get(kind, 'apis/apps/v1')}/namespaces/{self.namespace}/{kind.lower()}s/{name}".rstrip(
                "/"
            )
        )

    def get(self, kind="Deployment", name="fares"):
        return self.plane.call(self.path(kind, name))

    def sync(self, manifest, manager="argocd-controller", force="true"):
        path = self.path(manifest["kind"], manifest["metadata"]["name"])
        self.plane.call(path, manifest, kind="apply", fieldManager=manager, force=force)

    def helm(self, manifests, *options):
        """Helm 4 applies on the server, and forces no conflict."""
        (chart := self.plane.folder / self.namespace / "templates").mkdir(parents=True, exist_ok=True)
        (chart.parent / "Chart.yaml").write_text("apiVersion: v2\nname: fares\nversion: 1.0.0\n")
        (chart / "all.yaml").write_text("\n---\n".join(map(json.dumps, manifests)))
        done = self.plane.helm("upgrade", "--install", "fares", chart.parent, "-n", self.namespace, *options)
        assert done.returncode == 0, done.stderr

    def deploy(self, manifest=None):
        self.sync(manifest := manifest or workload())
        until(lambda: len(self.pools()) == manifest["spec"]["replicas"])

    def patch(self, body, kind="Deployment", manager="kubectl-patch"):
        self.plane.call(self.path(kind), body, kind="strategic-merge", fieldManager=manager)

    def set_pool(self, value, manager="kubectl-set"):
        own = {"name": "fares", "env": [{"name": "POOL", "value": value}]}
        self.patch({"spec": {"template": {"spec": {"containers": [own]}}}}, manager=manager)

    def pools(self):
        """What each ready pod's process was really given."""
        return [each.env["POOL"] for each in self.kubelet.ready(self.namespace)]

    def running(self):
        """The same, for those that are starting or draining too."""
        ours = (
            c for c in self.kubelet.containers.values() if c.pod["metadata"]["namespace"] == self.namespace
        )
        return {each.env["POOL"] for each in ours if each.process.poll() is None}

    def pids(self):
        return {each.process.pid for each in self.kubelet.ready(self.namespace)}

    def install_agent(self, **kubernetes):
        """The arguments that the chart gives its agent about Kubernetes, and its account's kubeconfig."""
        agents = json.dumps({"a": {"args": [], "kubernetes": {"namespace": self.namespace, **kubernetes}}})
        values = "--set=image.repository=x,servers.count=0", f"--set-json=agents={agents}"
        done = self.plane.helm(
            "install", self.namespace, ROOT / "charts/switchback", "-n", "default", *values
        )
        assert done.returncode == 0, done.stderr
        pod = self.plane.call(f"apis/apps/v1/namespaces/default/statefulsets/{self.namespace}-agent-a")[
            "spec"
        ]["template"]["spec"]
        assert pod["automountServiceAccountToken"]
        path = f"api/v1/namespaces/default/serviceaccounts/{pod['serviceAccountName']}/token"
        self.token = self.plane.call(path, {"spec": {}})["status"]["token"]
        self.kubeconfig = self.plane.kubeconfig(self.namespace, self.token)
        return [
            each
            for each in pod["containers"][0]["args"]
            if not each.startswith(("agent", "--state", "--monitor", "--certificate", "--key"))
        ]

    def target(self, ref="deployment/fares", used_by=(), timeout_s=30, workloads=(), **settings):
        workloads = workloads or used_by
        self.install_agent(object=ref, **({"workloads": workloads} if workloads else {}))
        return self.open(ref, used_by, timeout_s, **settings)

    def open(self, ref="deployment/fares", used_by=(), timeout_s=30, **settings):
        settings = settings or {"pool": "env.POOL"}
        return KubernetesSpec(
            ref, settings, used_by, str(self.kubeconfig), None, self.namespace, timeout_s=timeout_s
        ).open()
