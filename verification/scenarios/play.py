"""Plays one scenario, as the first process of the namespaces that `sandbox` made. Prints its outcome."""

import os
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec

from switchback.errors import SwitchbackError
from verification.scenarios import cut_off, disk_faults, network, node_faults, server_faults
from verification.scenarios.findings import SIZES, Outcome, none_of
from verification.scenarios.stage import Stage

SCENARIOS: dict[str, Callable[[Stage], None]] = {
    script.__name__.replace("_", "-"): script
    for script in (
        node_faults.flip_skew,
        node_faults.stampede,
        node_faults.halt,
        cut_off.late_metrics,
        cut_off.long_cut,
        server_faults.crashes,
        server_faults.partitions,
        server_faults.one_way,
        disk_faults.disks,
        disk_faults.stale_etcd,
        disk_faults.full_disk,
    )
}


def play(name: str, size: str, folder: str) -> Outcome:
    network.build()
    stage = Stage(SIZES[size], Path(folder))
    try:
        SCENARIOS[name](stage)
    except SwitchbackError as error:
        stage.findings.append(none_of("the scenario could not go on", [str(error)]))
    ok = all(finding.met for finding in stage.findings if size == "full" or not finding.timed)
    return Outcome(name, size, ok, stage.findings)


if __name__ == "__main__":
    if os.getpid() != 1:
        sys.exit(
            "This changes mounts and routes, so it needs a sandbox. Use `python -m verification.scenarios`."
        )
    print(msgspec.json.encode(play(*sys.argv[1:])).decode(), flush=True)
