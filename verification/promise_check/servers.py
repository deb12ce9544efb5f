"""One install, driven through the command, the HTTP API and the documented `Install` class."""

import json
import subprocess
import sys
import time
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

import psutil

from switchback.errors import SwitchbackError
from verification.harness import servers
from verification.harness.api import Api

INGEST, API = 0, 1  # Of a server's five ports.


class Servers(servers.Servers):
    python = Path(sys.executable)
    """Of the release whose command is used."""

    @cached_property
    def api(self) -> Api:
        return Api(self.config, timeout_s=8)

    @cached_property
    def addresses(self) -> dict[str, str]:
        """Of the ports for nodes."""
        return dict(zip(self.names, self.config.ingest, strict=True))

    def url(self, name: str, port: int = API) -> str:
        host, first = self.addresses[name].split(":")
        return f"https://{host}:{int(first) + port}"

    def workers(self, name: str, role: str) -> list[psutil.Process]:
        found = []
        for pid in next(server.pids for server in self.servers() if server.name == name):
            with suppress(psutil.NoSuchProcess):
                if (process := psutil.Process(pid)).cmdline()[-2:-1] == [role]:
                    found.append(process)
        return found

    def run(self, *words: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        program = self.python.with_name("switchback")
        command = [str(program), "--config", str(self.config_path), *words]
        return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)

    def ask(self, *words: str, stdin: str = "", tries: int = 4) -> Any:
        """The docs say that every command is safe to repeat."""
        for _ in range(tries):
            done = self.run(*words, "--json", stdin=stdin)
            if done.returncode == 0:
                return json.loads(done.stdout)
        raise RuntimeError(f"switchback {' '.join(words)}: {done.stderr[-600:]} {done.stdout[:600]}")

    def halt(self, name: str, tries: int = 4) -> Any:
        """The command fails even after a halt is committed, if it cannot tell what is left on treatment."""
        for _ in range(tries):
            done = self.run("halt", name, "--json")
            if done.stdout and (answer := json.loads(done.stdout))["state"] == "halted":
                if done.returncode == bool(answer["exposures"]):
                    return answer
                break
        raise RuntimeError(
            f"switchback halt {name} exited with {done.returncode}: {done.stderr[-600:]} {done.stdout[:600]}"
        )

    def await_index(self, name: str, path: str) -> Any:
        """A server that is rebuilding its index may answer 503 for a while."""
        for _ in range(30):
            if (answer := self.get(name, path)) is not None:
                return answer
            time.sleep(1)
        raise RuntimeError(f"{name} never answered {path}")

    def http(
        self, name: str, path: str, token: str | None, body: bytes | None = None, port: int = API
    ) -> tuple[int, bytes]:
        return self.api.request(self.url(name, port), path, token, body)

    def get(self, name: str, path: str) -> Any:
        try:
            return self.api.get(self.url(name), path)
        except SwitchbackError:
            return None
