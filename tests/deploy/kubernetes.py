"""A stand-in for the kubelet that runs the chart's containers as plain processes.

A container gets the arguments, variables and volumes of its pod, and a read-only root. It has no image or
network of its own: this machine's `switchback` runs, on a loopback address that the pod's DNS name leads to.
"""

import base64
import os
import random
import re
import shlex
import ssl
import urllib.error
import urllib.request
from contextlib import suppress

from switchback.deploy.etcd.program import find_etcd
from tests.agent.rig import BIN
from tests.waiting import until

ZONES = "aaaabc"
"""Of the nodes. The first zone's are also the roomiest, so that only the chart can spread the servers."""


def add_nodes(api):
    """With volumes, and the real controllers that make pods, bind their claims and place them."""
    for number, zone in enumerate(ZONES):
        name, room = f"node-{number}", {"cpu": "8" if zone == "a" else "4", "memory": "16Gi", "pods": "10"}
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        api.call("api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": {"capacity": room}})
        disk = {
            "capacity": {"storage": "1Ti"},
            "accessModes": ["ReadWriteOnce"],
            "hostPath": {"path": "/unused"},
        }
        api.call("api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": disk})
    api.start_controller("kube-controller-manager", "--controllers=statefulset,persistentvolume-binder")
    api.start_controller("kube-scheduler")


class Kubelet:
    def __init__(self, rig, api, namespace):
        self._rig, self._api, self._namespace = rig, api, namespace
        self._secrets = f"api/v1/namespaces/{namespace}/secrets"
        self.pods, self.addresses, self.zones, self.processes = {}, {}, {}, {}
        network, hosts = f"127.{random.randrange(1, 255)}.{random.randrange(256)}", ["127.0.0.1 localhost"]
        sets = api.call(f"apis/apps/v1/namespaces/{namespace}/statefulsets")["items"]

        def placed_pods():
            pods = api.call(f"api/v1/namespaces/{namespace}/pods", fieldSelector="spec.nodeName!=")["items"]
            return len(pods) == sum(each["spec"]["replicas"] for each in sets) and pods

        for pod in until(placed_pods):
            name = pod["metadata"]["name"]
            self.pods[name], self.addresses[name] = pod["spec"], f"{network}.{len(hosts)}"
            self.zones[name] = pod["metadata"]["labels"]["topology.kubernetes.io/zone"]
            hosts.append(f"{self.addresses[name]} {name}.{pod['spec']['subdomain']}.{namespace}.svc")
        (rig.folder / "hosts").write_text("\n".join([*hosts, ""]))

    def inside(self, *command, mounts=()):
        """The command, where pods' names resolve."""
        steps = [["mount", "--bind", self._rig.folder / "hosts", "/etc/hosts"], *mounts, ["exec", *command]]
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        return ["unshare", "--map-root-user", "--mount", "sh", "-c", script]

    def fill_volumes(self, name):
        for volume in self.pods[name]["volumes"]:
            (folder := self._rig.folder / name / volume["name"]).mkdir(parents=True, exist_ok=True)
            if secret := volume.get("secret"):
                data = self._secret(secret["secretName"])
                for item in secret.get("items") or [{"key": key, "path": key} for key in data]:
                    (folder / item["path"]).parent.mkdir(exist_ok=True)
                    (folder / item["path"]).write_bytes(data[item["key"]])

    def start(self, name):
        self.fill_volumes(name)
        (container,), address = self.pods[name]["containers"], self.addresses[name]
        assert container["securityContext"]["readOnlyRootFilesystem"]
        places, mounts = {"$(POD_NAME)": name, "[::]": address}, []
        for mount in container["volumeMounts"]:
            places[mount["mountPath"]] = str(folder := self._rig.folder / name / mount["name"])
            mounts.append(["mount", "--bind", "-o", "ro" if mount.get("readOnly") else "rw", folder, folder])
        mounts += [["mount", "-o", "remount,bind,ro", "/"], ["test", "!", "-w", "/etc"]]
        pattern = "|".join(map(re.escape, sorted(places, key=len, reverse=True)))

        def placed(text):
            return re.sub(pattern, lambda found: places[found[0]], text)

        variables = {each["name"]: placed(self._value(each, name)) for each in container["env"]}
        arguments = [*map(placed, container["args"])] + [f"--bind={address}"] * (
            container["name"] == "server"
        )
        with (self._rig.folder / f"agent-{name}.log").open("a") as log:
            self.processes[name] = self._rig.start(
                *self.inside(BIN / "switchback", *arguments, mounts=mounts),
                env={"PATH": os.environ["PATH"], "SWITCHBACK_ETCD": find_etcd().path, **variables},
                stderr=log,
            )

    def is_ready(self, name):
        assert self.processes[name].poll() is None
        (container,) = self.pods[name]["containers"]
        probe, ports = container["readinessProbe"]["httpGet"], container["ports"]
        (port,) = [each["containerPort"] for each in ports if each["name"] == probe["port"]]
        unchecked = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), unchecked)
        url = f"{probe['scheme'].lower()}://{self.addresses[name]}:{port}{probe['path']}"
        with suppress(OSError), opener.open(url, timeout=3):
            return True

    def _secret(self, name):
        found = self._api.call(f"{self._secrets}/{name}")["data"]
        return {key: base64.b64decode(text) for key, text in found.items()}

    def _value(self, variable, pod):
        if reference := variable.get("valueFrom", {}).get("secretKeyRef"):
            return self._secret(reference["name"])[reference["key"]].decode()
        if path := variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath"):
            zone = self.zones[pod]
            return {"metadata.name": pod, "metadata.labels['topology.kubernetes.io/zone']": zone}[path]
        return variable["value"]
