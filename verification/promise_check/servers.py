"""One install, driven through the command, the HTTP API and the documented `Install` class."""

import http.client
import json
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

from switchback.deploy.install import Install

from .network import SERVER_GROUPS
from .wall_clock import WallClock


class Servers:
    def __init__(self, folder: Path, count: int, seed: int, every_clock: bool = False) -> None:
        self.folder = folder / "install"
        self.config = self.folder / "client.toml"
        self.names = list(SERVER_GROUPS)[:count]
        prefixes = {n: ["setpriv", f"--regid={SERVER_GROUPS[n]}", "--clear-groups"] for n in self.names}
        self.wall_clock = WallClock(folder)
        for name in self.names if every_clock else [self.names[seed % count]]:
            prefixes[name] += self.wall_clock.prefix
        self.install = Install(str(self.folder), prefixes=prefixes)

    def start(self) -> None:
        self.install.up(len(self.names))
        self.find()

    def find(self) -> None:
        self.client = tomllib.loads(self.config.read_text())
        listed = self.status()
        self.ports = {n: int(listed[n]["api"].rpartition(":")[2]) - 1 for n in self.names}
        self.dirs = {n: Path(listed[n]["dir"]) for n in self.names}
        self.tls = ssl.create_default_context(cadata=self.client["authority"])

    def run(self, *words: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        command = [str(Path(sys.executable).with_name("switchback")), "--config", str(self.config), *words]
        return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)

    def ask(self, *words: str, stdin: str = "", tries: int = 4) -> Any:
        """The docs say that every command is safe to repeat."""
        for _ in range(tries):
            done = self.run(*words, "--json", stdin=stdin)
            if done.returncode == 0:
                return json.loads(done.stdout)
        raise RuntimeError(f"switchback {' '.join(words)}: {done.stderr[-600:]} {done.stdout[:600]}")

    def await_index(self, name: str, path: str) -> Any:
        """A server that is rebuilding its index may answer 503 for a while."""
        for _ in range(30):
            if (answer := self.get(name, path)) is not None:
                return answer
            time.sleep(1)
        raise RuntimeError(f"{name} never answered {path}")

    def status(self) -> dict[str, Any]:
        return {server["name"]: server for server in self.ask("status")["servers"]}

    def connect(self, name: str, offset: int, timeout: float = 5) -> ssl.SSLSocket:
        plain = socket.create_connection(("127.0.0.1", self.ports[name] + offset), timeout)
        return self.tls.wrap_socket(plain, server_hostname="switchback")

    def http(
        self, name: str, path: str, token: str | None, body: bytes | None = None, offset: int = 1
    ) -> tuple[int, bytes]:
        """The status is 0 if there was no answer."""
        link = http.client.HTTPConnection("switchback")
        try:
            link.sock = self.connect(name, offset)
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            link.request("GET" if body is None else "POST", path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            link.close()

    def get(self, name: str, path: str) -> Any:
        status, body = self.http(name, f"/v1/{path}", self.client["reader_token"])
        return json.loads(body) if status == 200 else None
