"""Starts and ends the SDK processes."""

import json
import os
import signal
import subprocess
import sys
from contextlib import AbstractContextManager, suppress
from itertools import count
from pathlib import Path
from typing import Any

from verification.harness import network

from .plan import CLUSTERS

WORKER = (sys.executable, "-m", "verification.promise_check.worker")
HOSTS = dict(zip(CLUSTERS, network.RACKS, strict=True))


def cut_off(host: str) -> AbstractContextManager[None]:
    return network.dropping(network.between([host], network.SERVERS))


class Nodes:
    def __init__(self, folder: Path, config: Path, seed: int, rate: int, first_us: int, last_us: int) -> None:
        self.folder, self.seed = folder, seed
        self.numbers = count(1)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.defaults = {
            "folder": str(folder),
            "config": str(config),
            "rate": rate,
            "from": first_us,
            "until": last_us,
            "skew_us": 0,
            "lying_clock": False,  # Its monotonic clock is behind by what a file says, and has the `slew`.
            "slew": [0, 0, 0],  # From when, until when, and by what share.
            "cache": False,
            "vouches": False,  # The cache sends no tokens.
            "harm": None,  # From when, and until when, the treatment of `halted` makes the metric `harm` 1.
            "small_spool": False,
            "lone_spool": False,
            "spool": "spool",
            "fork_at": None,
            "jobs": False,  # It forks a child for each job.
            "quiet": False,  # It flushes only at its end, so it speaks when the SDK chooses to.
            "connect_at": 0,
            "crowd": 0,  # More streams, which record nothing.
            "unaware": False,  # It never flushes or closes.
            "drains": False,  # It has a handler of its own for SIGTERM.
            "ending": None,  # One of DEATHS or EXITS, by which an `unaware` node ends.
            "leaks": False,  # It discards some requests, never ends others, and notes those left open.
            "plain": False,  # It has no slow requests, and merges no tokens.
            "worse_by": 0,  # What the treatment of `halted` adds to each value.
            "adds": None,  # What each arm of a screen adds, in the order of ARMS.
            "program": WORKER,
            "relay": "",  # The machine whose relay it uses.
            "applies": False,  # It is an app with a callback.
            "starts": 0,  # It only starts so many Go processes a second.
            "parent": None,
            "short_lived": False,  # It stands for all the children of `parent`.
        }

    def start(self, cluster: str, host: str | None = None, **traits: Any) -> int:
        number = next(self.numbers)
        spec: dict[str, Any] = {**self.defaults, "cluster": cluster, "number": number, **traits}
        spec["seed"] = self.seed * 10_000 + 2 * number
        with open(self.folder / f"node-{number}.log", "wb") as log:
            self.processes[number] = subprocess.Popen(
                [*network.prefix(host or HOSTS[cluster]), *spec["program"], json.dumps(spec)],
                env=os.environ | {"SWITCHBACK_RELAY": spec["relay"] and f"/run/{spec['relay']}"},
                stderr=log,
                start_new_session=True,
            )
        return number

    def wait(self) -> dict[int, int]:
        return {number: process.wait(120) for number, process in list(self.processes.items())}

    def kill_all(self) -> None:
        for process in self.processes.values():
            if process.poll() is None:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
