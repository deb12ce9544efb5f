"""Read and write an install's etcd directly, and run it without the guard."""

import base64
import json
import shutil
import signal
import subprocess
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

from switchback.deploy import processes
from switchback.deploy.bundle import Server
from switchback.deploy.etcd.program import environment, find_etcd
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.deploy.ports import free_ports
from switchback.deploy.remote import fetch, launcher_state
from verification.harness.waiting import until


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def call(install: Install, name: str, path: str, timeout_s: float = 3, **request: object) -> Any:
    url = f"{install.manifest().server(name).etcd_url}/v3/{path}"
    return json.loads(fetch(install.bundle(name).tls(), url, request, timeout_s=timeout_s))


def write(install: Install, name: str, keys: Sequence[str], value: str = "") -> None:
    for key in keys:
        request = {"key": encoded(f"test/{key}"), "value": encoded(value)}
        until(partial(call, install, name, "kv/put", 3, **request))


def read(install: Install, name: str) -> dict[str, str]:
    answer = until(lambda: call(install, name, "kv/range", key=encoded("test/"), range_end=encoded("test0")))
    pairs = [
        (base64.b64decode(kv["key"]), base64.b64decode(kv.get("value", ""))) for kv in answer.get("kvs", ())
    ]
    return {key.decode().removeprefix("test/"): value.decode() for key, value in pairs}


def member_id(install: Install, name: str) -> str:
    return str(until(lambda: call(install, name, "maintenance/status"))["header"]["member_id"])


def waiting(install: Install, name: str) -> str:
    return launcher_state(install.bundle(name).tls(), install.manifest().server(name)).etcd_waiting or ""


def vacant(install: Install, name: str) -> list[str]:
    """The servers whose seats are vacant, as `name` knows them."""
    manifest = install.manifest()
    etcd_members = json.loads(
        fetch(install.bundle(name).tls(), f"{manifest.server(name).etcd_peer_url}/members")
    )
    urls = [etcd_member["peerURLs"][0] for etcd_member in etcd_members if len(etcd_member["peerURLs"]) > 1]
    return [server.name for server in manifest.servers if server.etcd_peer_url in urls]


def signal_role(install: Install, name: str, role: str, number: signal.Signals) -> None:
    (roles,) = processes.find([install.bundle(name)]).values()
    processes.send([process for process in roles if roles[process] == role], number)


def swap(folder: Path, replacement: Path | None) -> None:
    """Empty the folder, or roll it back."""
    shutil.rmtree(folder)
    if replacement:
        replacement.rename(folder)


class BareEtcd:
    """Three members with the launcher's flags, started whenever they are asked to."""

    def __init__(self, install: Install, *flags: str, env: dict[str, str] | None = None) -> None:
        servers: list[Server] = []
        for name in ("s1", "s2", "s3"):
            servers.append(Server(name=name, host="127.0.0.1", port=free_ports([s.port for s in servers])))
        with install.locked(create=True):
            Manifest.new(local=True).with_servers(servers).save(install.folder)
        self._install, self._flags, self._env = install, flags, environment() | (env or {})
        self._peers = {server.name: server.etcd_peer_url for server in servers}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, *names: str, new: bool = False, flags: Sequence[str] = ()) -> None:
        for name in names:
            bundle, data = self._install.bundle(name), self._install.data(name)
            token = bundle.machine().install if new else ""
            command = [*find_etcd().command(bundle, data, "127.0.0.1", self._peers, token), *self._flags]
            command += flags
            with bundle.log_file.open("ab") as log:
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self._env)

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes.pop(name).wait()
