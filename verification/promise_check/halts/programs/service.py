"""A process that applies the arm itself, and may keep forking. Arguments: CLUSTER KIND FORKS FLIP_SECONDS.

Its setting is its limit of open files. Forks inherit that, and the kernel tells it even of a frozen one.
"""

import os
import resource
import signal
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import switchback
from verification.promise_check.plan import now

OPEN_FILES = (1000, 1001)  # Of control, and of treatment.
PORT = 7000
FORK_EVERY_S, MOST_CHILDREN = 2.3, 2


def arm_of(pid: int) -> int:
    return int(resource.prlimit(pid, resource.RLIMIT_NOFILE)[0] == OPEN_FILES[1])


def noted(asked: int, arm: int) -> int:
    if arm:
        with open("served-treatment", "a") as log:
            log.write(f"{asked} {os.getpid()}\n")
    return arm


def ask_to_stop(pid: int, folder: Path) -> None:
    (folder / f"stopping-{pid}").touch()
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGTERM)


class Service:
    def __init__(self, cluster: str, kind: str, flip_s: float) -> None:
        self.kind, self.flip_s = kind, flip_s
        self.is_cache = kind in ("cache", "tokens")
        self.node = switchback.connect(
            cluster,
            spool_dir="spool-service",
            role="cache" if self.is_cache else "app",
            on_flip=None if kind == "arms" else self.on_flip,
            shared=False,
        )
        while not self.node.wait_ready():
            pass
        self.listener = socket.create_server(("", PORT), reuse_port=True)
        self.listener.settimeout(0.1)

    def on_flip(self, experiment: str, arm: str, settings: dict[str, Any]) -> None:
        if Path("refusing").exists():
            raise RuntimeError("it refuses")
        time.sleep(self.flip_s)
        resource.setrlimit(resource.RLIMIT_NOFILE, (settings["open_files"], max(OPEN_FILES)))

    def answer(self) -> None:
        with suppress(OSError), self.listener.accept()[0] as caller:
            token = self.node.peek().token if self.kind == "tokens" else b""
            caller.sendall(bytes([noted(now(), arm_of(0))]) + token)

    def measure(self) -> None:
        asked, request = now(), self.node.begin()
        handed = int(request.arm(self.node.cluster) == "treatment")
        request.record(served=noted(asked, handed if self.kind == "arms" else arm_of(0)))
        time.sleep(0.01)

    def run(self, forks: str) -> None:
        serve = self.answer if self.is_cache else self.measure
        children, kept_arms = list[int](), set[int]()
        while True:
            due = time.monotonic() + FORK_EVERY_S
            while forks == "never" or time.monotonic() < due:
                serve()
            if not (child := os.fork()):
                while True:
                    serve() if forks == "workers" else time.sleep(1)
            if (arm := arm_of(0)) in kept_arms:  # The first that is born on each arm stays.
                children.append(child)
            kept_arms.add(arm)
            if len(children) > MOST_CHILDREN:
                ask_to_stop(oldest := children.pop(0), Path())
                while not os.waitpid(oldest, os.WNOHANG)[0]:
                    serve()


if __name__ == "__main__":
    service = Service(sys.argv[1], sys.argv[2], float(sys.argv[4]))
    Path(f"ready-{os.getpid()}").touch()
    service.run(sys.argv[3])
