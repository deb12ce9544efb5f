"""Plays one scenario, as the first process of a sandbox, and prints its outcome."""

import sys
from collections.abc import Callable
from pathlib import Path

import msgspec

from switchback.errors import SwitchbackError
from verification.harness import sandbox
from verification.scenarios import cut_off, disk_faults, lasting_faults, node_faults, server_faults
from verification.scenarios.findings import SIZES, Outcome, none_of
from verification.scenarios.stage import Stage

SCENARIOS: dict[str, Callable[[Stage], None]] = {
    script.__name__.replace("_", "-"): script
    for script in (
        node_faults.flip_skew,
        node_faults.stampede,
        node_faults.halt,
        cut_off.short_cut,
        cut_off.late_metrics,
        cut_off.long_cut,
        server_faults.crashes,
        server_faults.partitions,
        server_faults.one_way,
        lasting_faults.bad_link,
        lasting_faults.slow_disk,
        disk_faults.disks,
        disk_faults.stale_etcd,
        disk_faults.full_disk,
    )
}


def play(name: str, size: str, folder: str) -> Outcome:
    stage = Stage(SIZES[size], Path(folder))
    try:
        SCENARIOS[name](stage)
    except SwitchbackError as error:
        stage.findings.append(none_of("the scenario could not go on", [str(error)]))
    ok = all(finding.met for finding in stage.findings if size == "full" or not finding.timed)
    return Outcome(name, size, ok, stage.findings)


def run(name: str, size: str, folder: Path) -> Outcome:
    """In a new sandbox."""
    result = sandbox.run(__name__, name, size, folder.resolve())
    if result.returncode:
        raise SwitchbackError(f"The scenario {name} ended with status {result.returncode}.")
    return msgspec.json.decode(result.stdout, type=Outcome)


if __name__ == "__main__":
    sandbox.set_up()
    print(msgspec.json.encode(play(*sys.argv[1:])).decode(), flush=True)
