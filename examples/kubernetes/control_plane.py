"""A real etcd, API server and controller manager on loopback, with RBAC on.

Every client is given this API server by name, so no kubeconfig of yours is read.
"""

import json
import os
import shutil
import ssl
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx

from switchback.deploy.certificates import issue, new_authority
from switchback.deploy.etcd.program import find_etcd
from switchback.deploy.ports import free_ports

BIN = Path(sys.executable).parent
TOKEN = "admin-token"
CONTROLLERS = "deployment,replicaset,statefulset,horizontalpodautoscaling,garbagecollector"


def program(name: str) -> str:
    """Kubernetes' programs come side by side."""
    path = os.pathsep.join([str(BIN), *os.get_exec_path()])
    if server := shutil.which("kube-apiserver", path=path):
        path = os.pathsep.join([str(Path(server).resolve().parent), path])
    return shutil.which(name, path=path) or sys.exit(f"{name} is not installed. `make kubernetes` gets it.")


class ControlPlane(ExitStack):
    def __init__(self, folder: Path, *options: str) -> None:
        """`options` are for the API server."""
        super().__init__()
        self.folder, self._options, self._port = folder, options, free_ports(())
        self.url = f"https://127.0.0.1:{self._port}"
        authority = new_authority()
        identity = issue(authority, "127.0.0.1")
        for name, text in (
            ("ca.pem", authority.certificate),
            ("tls.crt", identity.certificate),
            ("tls.key", identity.key),
            ("tokens.csv", f"{TOKEN},admin,1,system:masters\n"),
        ):
            (folder / name).write_text(text)
        self._tls = ssl.create_default_context(cadata=authority.certificate)
        self._own = threading.local()

    @property
    def http(self) -> httpx.Client:
        """This thread's. In a shared one, a thread can close a connection that another has just taken."""
        if not hasattr(self._own, "http"):
            headers = {"Authorization": f"Bearer {TOKEN}"}
            self._own.http = httpx.Client(
                base_url=self.url, verify=self._tls, headers=headers, timeout=60, trust_env=False
            )
            self.callback(self._own.http.close)
        return self._own.http

    def __enter__(self) -> "ControlPlane":
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            clients, peers = (f"http://127.0.0.1:{self._port + each}" for each in (1, 2))
            self.start(
                *(find_etcd().path, "--data-dir=kube-etcd", f"--listen-peer-urls={peers}"),
                *(f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}"),
            )
            self.start_api_server()
            on_failure.pop_all()
        return self

    def start(self, *command: object, **options) -> subprocess.Popen:
        """It ends with the control plane. Linux may share the CPU by session, so each has its own."""
        options = {"cwd": self.folder, "start_new_session": True} | options
        with (self.folder / f"{Path(str(command[0])).name}.log").open("a") as log:
            process = subprocess.Popen(list(map(str, command)), stderr=log, **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_api_server(self) -> None:
        self.api_server = self.start(
            *(program("kube-apiserver"), f"--etcd-servers=http://127.0.0.1:{self._port + 1}"),
            *("--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", f"--secure-port={self._port}"),
            *("--endpoint-reconciler-type=none", "--service-cluster-ip-range=127.255.0.0/24"),
            *("--tls-cert-file=tls.crt", "--tls-private-key-file=tls.key", "--authorization-mode=RBAC"),
            *(
                "--token-auth-file=tokens.csv",
                "--disable-admission-plugins=ServiceAccount,TaintNodesByCondition",
            ),
            *("--service-account-key-file=tls.crt", "--service-account-signing-key-file=tls.key"),
            *("--service-account-issuer=test", *self._options),
        )
        deadline_s = time.monotonic() + 240
        while self.api_server.poll() is None and time.monotonic() < deadline_s:
            with suppress(httpx.HTTPError):
                if all(self.http.get(path).is_success for path in ("readyz", "api/v1/namespaces/default")):
                    return
            time.sleep(0.1)
        raise RuntimeError((self.folder / "kube-apiserver.log").read_text()[-2000:])

    def start_controller(self, name: str, *options: str) -> subprocess.Popen:
        return self.start(
            program(name),
            f"--kubeconfig={self.kubeconfig()}",
            "--secure-port=0",
            "--leader-elect=false",
            *options,
        )

    def start_controller_manager(self) -> None:
        """Its autoscaler looks every second, and not every 15, so that blocks can be short."""
        self.start_controller(
            *("kube-controller-manager", f"--controllers={CONTROLLERS}"),
            "--horizontal-pod-autoscaler-sync-period=1s",
            "--horizontal-pod-autoscaler-cpu-initialization-period=1s",
            "--horizontal-pod-autoscaler-initial-readiness-delay=1s",
        )

    def kubeconfig(self, user: str = "admin", token: str = TOKEN) -> Path:
        cluster = {"server": self.url, "certificate-authority": str(self.folder / "ca.pem")}
        config = {
            "clusters": [{"name": "local", "cluster": cluster}],
            "users": [{"name": user, "user": {"token": token}}],
            "contexts": [{"name": "local", "context": {"cluster": "local", "user": user}}],
            "current-context": "local",
        }
        if not (path := self.folder / f"{user}.kubeconfig").exists():
            path.write_text(json.dumps(config))
        return path

    def call(
        self, path: str, body: object = None, method: str | None = None, kind: str = "", **query: str
    ) -> dict:
        """`kind` is that of a patch: merge, strategic-merge or apply."""
        media = {"": "json", "apply": "apply-patch+yaml"}.get(kind, f"{kind}-patch+json")
        answer = self.http.request(
            method or ("PATCH" if kind else "POST" if body else "GET"),
            path,
            content=json.dumps(body) if body else None,
            params=query | ({"fieldValidation": "Strict"} if body else {}),
            headers={"Content-Type": f"application/{media}"},
        )
        if answer.is_error:
            raise httpx.HTTPStatusError(answer.text, request=answer.request, response=answer)
        return answer.json()

    def helm(self, *arguments: object) -> subprocess.CompletedProcess:
        command = [program("helm"), f"--kubeconfig={self.kubeconfig()}", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True)
