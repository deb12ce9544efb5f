"""A whole run on one machine. Each server, the busiest cluster and the rest of the fleet get a namespace.

The cut drops packets between them. SIGKILL stands in for the power cut, so it loses no unsynced write.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from switchback.clock import SECOND_US
from switchback.config import CONFIG_VARIABLE
from switchback.errors import InputError, SwitchbackError
from switchback.fleet.recorder import wall_us
from verification.harness import network, sandbox
from verification.harness.network import FAR, NODES, SERVERS
from verification.scenarios.findings import BUSIEST
from verification.scenarios.large.plan import CUT, HEAL, POWER_CUT, RESTART, read
from verification.scenarios.servers import Servers

_FLEET_HOSTS = (FAR,) * 2 + (NODES,) * 6
"""Of the plan's machines. Each starts its share of the joiners in one process, which 200 would overload."""
_OBSERVER_HOST = network.RACKS[0]
MACHINES = ",".join(f"{network.address(host)}:{7400 + 200 * n}" for n, host in enumerate(_FLEET_HOSTS))
OBSERVER = f"{network.address(_OBSERVER_HOST)}:7399"


def run(file: Path, data: Path, out: Path) -> None:
    plan = read(file)
    if (",".join(plan.machines), plan.observer) != (MACHINES, OBSERVER):
        raise InputError(f"{file} is for other machines. Make a plan without --machines and --observer.")
    if plan.fleet.busiest_machines != _FLEET_HOSTS.count(FAR):
        raise InputError("The busiest cluster has too much of the load. Plan 14 or more clusters.")
    if sandbox.run(__name__, file.resolve(), data.resolve(), out.resolve()).returncode:
        raise SwitchbackError("A part of the run failed. `report` judges what the others left.")


def _play(file: Path, data: Path, out: Path) -> bool:
    """Returns whether every part succeeded."""
    plan, servers = read(file), Servers(data)

    def start(host: str, command: str, *arguments: str | Path) -> subprocess.Popen[bytes]:
        program = [*network.prefix(host), sys.executable, "-m", "verification.scenarios.large"]
        return subprocess.Popen([*program, command, file, *arguments, "--out", out])

    def reach(event: float) -> None:
        time.sleep(max(0, plan.event_us(event) - wall_us()) / SECOND_US)

    servers.boot()
    os.environ[CONFIG_VARIABLE] = str(servers.config_path)
    parts = [start(_OBSERVER_HOST, "observe")]
    parts += (start(name, "sample", servers.bundle(name).folder) for name in SERVERS)
    parts += (start(host, "machine", f"--index={index}") for index, host in enumerate(_FLEET_HOSTS))
    reach(CUT)
    with network.dropping(network.between([FAR], SERVERS)):
        reach(HEAL)
    reach(POWER_CUT)
    owner = max(servers.status().values(), key=lambda server: BUSIEST in server.shards).name
    servers.kill(owner)
    reach(RESTART)
    servers.start(owner)
    return {part.wait() for part in parts} == {0}


if __name__ == "__main__":
    sandbox.set_up()
    sys.exit(not _play(*map(Path, sys.argv[1:])))
