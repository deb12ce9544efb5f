"""Stand-ins for the kubelet and the metrics API. A pod's first container is a plain process, with no image.

Readiness, exits, restarts and CPU use are those of the real processes.
"""

import json
import ssl
import subprocess
import threading
import time
from collections import deque
from contextlib import suppress
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import psutil
from lightkube.utils.quantity import parse_quantity

from examples.kubernetes.control_plane import ControlPlane

NODE = "stand-in"
METRICS = "metrics.k8s.io/v1beta1"
LOOK_S, RESTART_S, CPU_WINDOW_S = 0.2, 1, 2


class Container:
    """It is ready once it has printed its port."""

    def __init__(self, plane: ControlPlane, pod: dict) -> None:
        self.pod, self.restarts, self.last_end = pod, 0, None
        self._plane, self._spec = plane, pod["spec"]["containers"][0]
        self._start()

    def _start(self) -> None:
        self.env = {each["name"]: self._value(each) for each in self._spec.get("env", ())}
        self.port, self.ended_s, self._out_of_memory = None, None, False
        self.cpu_s = deque(maxlen=int(CPU_WINDOW_S / LOOK_S))
        self.process = self._plane.start(*self._spec["command"], env=self.env, stdout=subprocess.PIPE)
        threading.Thread(target=self._await_port, args=[self.process.stdout], daemon=True).start()

    def _value(self, variable: dict) -> str:
        if not (key := variable.get("valueFrom", {}).get("configMapKeyRef")):
            return variable.get("value", "")
        namespace = self.pod["metadata"]["namespace"]
        data = self._plane.call(f"api/v1/namespaces/{namespace}/configmaps/{key['name']}")["data"]
        return data.get(key["key"], "")

    def _await_port(self, output) -> None:
        with output:
            self.port = int(output.readline() or 0)

    @property
    def stopping(self) -> bool:
        return "deletionTimestamp" in self.pod["metadata"]

    @property
    def ready(self) -> bool:
        return bool(self.port) and not (self.ended_s or self.stopping)

    def look(self) -> None:
        if (code := self.process.poll()) is None:
            with suppress(psutil.NoSuchProcess):
                self._look_at_running(psutil.Process(self.process.pid))
        elif not self.ended_s:
            reason = "OOMKilled" if self._out_of_memory else "Error" if code else "Completed"
            self.ended_s, self.last_end = (
                time.monotonic(),
                {"exitCode": code if code >= 0 else 128 - code, "reason": reason},
            )
        elif not self.stopping and time.monotonic() > self.ended_s + RESTART_S:
            self._start()
            self.restarts += 1

    def _look_at_running(self, process: psutil.Process) -> None:
        limit = parse_quantity(self._spec["resources"].get("limits", {}).get("memory"))
        if limit and process.memory_info().rss > limit:
            self._out_of_memory = True
            process.kill()
        elif self.stopping:
            process.terminate()
        elif self.port:
            self.cpu_s.append((time.monotonic(), sum(process.cpu_times()[:2])))

    def status(self) -> dict:
        state = {"waiting": {"reason": "CrashLoopBackOff"}} if self.ended_s else {"running": {}}
        phase, last = "Running", {"terminated": self.last_end} if self.last_end else {}
        if self.ended_s and self.stopping:
            phase, state, last = "Failed" if self.last_end["exitCode"] else "Succeeded", last, {}
        own = {"name": self._spec["name"], "image": self._spec["image"], "imageID": "", "ready": self.ready}
        return {
            "phase": phase,
            "startTime": self.pod["metadata"]["creationTimestamp"],
            "conditions": [{"type": "Ready", "status": str(self.ready)}],
            "containerStatuses": [own | {"restartCount": self.restarts, "state": state, "lastState": last}],
        }


class Kubelet:
    def __init__(self, plane: ControlPlane) -> None:
        self.containers: dict[str, Container] = {}
        """By their pod's uid. It is replaced and never changed, so that any thread may read it."""
        self._plane, self._told, self._stop = plane, {}, threading.Event()
        self._thread = threading.Thread(target=self._run)

    def __enter__(self) -> "Kubelet":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def ready(self, namespace: str) -> list[Container]:
        return [
            c for c in self.containers.values() if c.ready and c.pod["metadata"]["namespace"] == namespace
        ]

    def _run(self) -> None:
        while not self._stop.wait(LOOK_S):
            with suppress(httpx.HTTPError):
                listed = self._plane.call("api/v1/pods", fieldSelector=f"spec.nodeName={NODE}")["items"]
                pods = {pod["metadata"]["uid"]: pod for pod in listed}
                for uid in self.containers.keys() - pods.keys():
                    self.containers[uid].process.kill()
                self.containers = {uid: each for uid, each in self.containers.items() if uid in pods}
                for uid, pod in pods.items():
                    self._look(uid, pod)

    def _look(self, uid: str, pod: dict) -> None:
        if uid not in self.containers:
            self.containers = self.containers | {uid: Container(self._plane, pod)}
        (container := self.containers[uid]).pod = pod
        container.look()
        path = "api/v1/namespaces/{namespace}/pods/{name}".format_map(pod["metadata"])
        if (status := container.status()) != self._told.get(uid):
            self._plane.call(f"{path}/status", pod | {"status": status}, "PUT")
            self._told[uid] = status
        if container.stopping and container.ended_s:
            self._plane.call(path, {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}}, "DELETE")


def _usage(container: Container) -> dict:
    (first_s, first_cpu_s), (last_s, last_cpu_s) = container.cpu_s[0], container.cpu_s[-1]
    cores, metadata = (last_cpu_s - first_cpu_s) / (last_s - first_s), container.pod["metadata"]
    return {
        "metadata": {key: metadata[key] for key in ("name", "namespace", "labels")},
        "timestamp": datetime.now(UTC).strftime("%FT%TZ"),
        "window": f"{CPU_WINDOW_S}s",
        "containers": [
            {"name": container.pod["spec"]["containers"][0]["name"], "usage": {"cpu": f"{cores:.3f}"}}
        ],
    }


def serve_metrics(plane: ControlPlane, kubelet: Kubelet) -> None:
    """Behind the API server's aggregator, as metrics-server is. Each namespace has one workload."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            match self.path.partition("?")[0].removeprefix(f"/apis/{METRICS}").split("/"):
                case [""]:
                    pods = {"name": "pods", "namespaced": True, "kind": "PodMetrics", "verbs": ["list"]}
                    found = {
                        "kind": "APIResourceList",
                        "apiVersion": "v1",
                        "groupVersion": METRICS,
                        "resources": [pods],
                    }
                case ["", "namespaces", namespace, "pods"]:
                    items = [
                        _usage(each)
                        for each in kubelet.ready(namespace)
                        if len(each.cpu_s) == each.cpu_s.maxlen
                    ]
                    found = {"kind": "PodMetricsList", "apiVersion": METRICS, "items": items}
                case _:
                    found = {}
            body = json.dumps(found).encode()
            self.send_response(200 if found else 404)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    server, tls = ThreadingHTTPServer(("127.0.0.1", 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(plane.folder / "tls.crt", plane.folder / "tls.key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    plane.callback(server.server_close)
    plane.callback(server.shutdown)
    service = {"metadata": {"name": "metrics"}, "spec": {"type": "ExternalName", "externalName": "127.0.0.1"}}
    plane.call("api/v1/namespaces/default/services", service)
    group, version = METRICS.split("/")
    spec = {
        "group": group,
        "version": version,
        "service": {"namespace": "default", "name": "metrics", "port": server.server_port},
        "insecureSkipTLSVerify": True,
        "groupPriorityMinimum": 100,
        "versionPriority": 100,
    }
    plane.call(
        "apis/apiregistration.k8s.io/v1/apiservices",
        {"metadata": {"name": f"{version}.{group}"}, "spec": spec},
    )
