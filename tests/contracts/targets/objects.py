"""Drivers for each kind of Kubernetes object. Helm deploys it, and the agent has the chart's rights."""

from examples.kubernetes.manifests import autoscaler, workload
from switchback.agent.targets.kubernetes import names
from tests.agent.kubernetes.shop import container
from tests.agent.rig import Agent
from tests.contracts.targets.fleet import CLUSTER, CONTROL, TREATMENT, Fleet, arm_of
from tests.waiting import until


class Deployment(Fleet):
    kind, runs_as, field = names.DEPLOYMENT, "Deployment", "env.POOL"
    values = 8, 16
    workloads = ()

    def __init__(self, rig, shop):
        """With no rig, it has no agent."""
        self._shop, self.manifests = shop, self._manifests()
        self._workload = self.manifests[0]
        if rig:
            self._upgrade()
            until(lambda: len(shop.pools()) == 2 and self.served() == {CONTROL})
            more = {"workloads": self.workloads} if self.workloads else {}
            own = *shop.install_agent(object=f"{self.kind}/fares", **more), "--kubeconfig", shop.kubeconfig
            times = "--poll=200ms", "--timeout=20s"
            Agent(rig, "--cluster", CLUSTER, f"--setting=pool_size={self.field}", *own, *times)

    def _manifests(self):
        """The workload comes first, and the object that is driven last."""
        manifest = workload(self.runs_as)
        if self.runs_as == "Deployment":
            manifest["spec"]["strategy"] = {"rollingUpdate": {"maxSurge": "100%"}}
        return [manifest]

    def _upgrade(self):
        self._shop.helm(self.manifests)

    def served(self):
        return set(map(arm_of, self._shop.running()))

    def drop_field(self):
        """From the manifests, as a team does to ship a default."""
        container(self._workload)["env"] = [{"name": "POOL"}]

    def release(self):
        """A change of the manifests that has nothing to do with the experiment."""
        container(self._workload)["image"] += "1"

    def deploy(self):
        self.release()
        self._upgrade()

    def scale_in(self):
        self._workload["spec"]["replicas"] = 1
        self._shop.patch({"spec": {"replicas": 1}}, self.runs_as)

    def reboot(self):
        """Its kubelet stays, and restarts the container."""
        self._shop.kubelet.ready(self._shop.namespace)[0].process.kill()

    def detach(self):
        """A controller that the agent has never heard of serves from a copy."""
        copy = workload(replicas=1, pool=16) | {"metadata": {"name": "copy"}}
        copy["spec"]["selector"]["matchLabels"] = copy["spec"]["template"]["metadata"]["labels"] = {"a": "b"}
        self._shop.patch({"spec": {"replicas": 0}}, self.runs_as)
        self._shop.sync(copy)
        self._await_pods(lambda pod: pod["metadata"]["name"].startswith("copy-"))

    def _await_pods(self, is_new):
        until(lambda: (pods := self._shop.get("Pod", "")["items"]) and all(map(is_new, pods)))

    def attach(self):
        self._shop.plane.call(self._shop.path(name="copy"), method="DELETE")
        until(lambda: not self._shop.running())
        self._shop.patch({"spec": {"replicas": 2}}, self.runs_as)


class StatefulSet(Deployment):
    kind, runs_as = names.STATEFUL_SET, "StatefulSet"


class ConfigMap(Deployment):
    kind, field, workloads = names.CONFIG_MAP, "data.pool", ("deployment/fares",)

    def _manifests(self):
        (manifest,) = super()._manifests()
        self._key = {"name": "fares", "key": "pool"}
        container(manifest)["env"] = [{"name": "POOL", "valueFrom": {"configMapKeyRef": self._key}}]
        return [manifest, _config_map("fares", "8")]

    def drop_field(self):
        del self.manifests[-1]["data"]["pool"]

    def _read_from(self, name):
        self._key["name"] = name
        self._shop.sync(self._workload, "helm")

    def detach(self):
        """A deploy renames it."""
        self._shop.sync(_config_map("fares-7k2", "16"))
        self._read_from("fares-7k2")
        self._await_pods(lambda pod: "fares-7k2" in str(pod["spec"]))

    def attach(self):
        self._read_from("fares")


def _config_map(name, pool):
    return {
        "apiVersion": "v1",
        "kind": "ConfigMap",
        "metadata": {"name": name},
        "data": {"pool": pool, "a": "b"},
    }


class Autoscaler(Deployment):
    kind, field, values = names.AUTOSCALER, "target.cpu", (40, 70)
    arms = "control.pool_size = 40\ntreatment.pool_size = 70"

    def _manifests(self):
        (manifest := autoscaler(40))["spec"] |= {"minReplicas": 1, "maxReplicas": 2}
        manifest["spec"]["behavior"]["scaleDown"]["stabilizationWindowSeconds"] = 3600
        return [*super()._manifests(), manifest]

    def served(self):
        """Its controller serves the target, for as long as it has a value to hold against that."""
        whole = self._shop.get("HorizontalPodAutoscaler")
        target = whole["spec"]["metrics"][0]["resource"]["target"]["averageUtilization"]
        is_read = any(each["type"] for each in whole["status"].get("currentMetrics") or ())
        return {{40: CONTROL, 70: TREATMENT}[target] if is_read else None}

    def drop_field(self):
        del self.manifests[-1]["spec"]["metrics"]

    def scale_in(self):
        self.manifests[-1]["spec"]["maxReplicas"] = 1
        self._shop.patch({"spec": {"maxReplicas": 1}}, "HorizontalPodAutoscaler")

    def _request(self, cpu):
        container(self._workload)["resources"]["requests"]["cpu"] = cpu
        self._shop.sync(self._workload, "helm")

    def detach(self):
        """With no request, there is no share of it."""
        self._request("0")
        until(lambda: self.served() == {None})

    def attach(self):
        self._request("100m")
