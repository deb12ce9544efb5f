"""Harm and incidents on three local servers under the stand-in fleet, with default rules.

    python -m benchmarks.suspensions meltdown [--kill] [--limit]
    python -m benchmarks.suspensions incident [--limit]

Time is compressed: blocks last 10 s. In a meltdown, half of all requests fail once treatment has run for 180
s, which only a hold allows. With --kill, the server that watches is killed as the first failures begin, and
the next one just after it has suspended. In an incident, a fifth of all requests fail for three minutes of a
hold.
"""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from switchback.cli.fleet import read_histories
from switchback.clock import SECOND_US
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.install import Install
from switchback.errors import UnavailableError
from switchback.schedule.assignment import arms
from switchback.schedule.experiment import DEFAULT_COIN
from switchback.schedule.files import parse_experiment
from switchback.schedule.versions import ExperimentRecord

COMMAND = str(Path(sys.executable).with_name("switchback"))
CLUSTERS = [f"cache-{number:02}" for number in range(1, 5)]
BLOCK_S, FAIL_AFTER_S, INCIDENT_S, HOLD_BLOCKS = 10, 180, 180, 360
DURATION_S = 8 * HOLD_BLOCKS * BLOCK_S
FILE = """
name = "{name}"
clusters = {clusters}
start = {start}
block = "10s"
washout = "2s"
duration = "{duration_s}s"
seed = {seed}
primary = "latency_ms"
{more}
[arms]
control = {control}
treatment = {treatment}
[metrics]
latency_ms = {{ better = "lower" }}
error = {{ better = "lower"{limit} }}
"""


def text_of(name: str, start_s: float, **fields: object) -> str:
    start = datetime.fromtimestamp(int(start_s), UTC).isoformat()
    usual = {"clusters": json.dumps(CLUSTERS), "limit": "", "more": "", "seed": 1}
    return FILE.format(name=name, start=start, **usual | fields)


def with_early_hold(**fields: object) -> tuple[dict[str, object], int]:
    """The seed that holds the busiest cluster on treatment soonest, and the block in which that begins."""
    found = []
    for seed in range(40):
        design = parse_experiment(
            text_of("x", time.time(), seed=seed, **fields).encode(), "x"
        ).experiment.design
        if (block := arms(design, CLUSTERS[0], 0, design.blocks).find(b"\1" * HOLD_BLOCKS)) >= 0:
            found.append((block, seed))
    block, seed = min(found)
    return fields | {"seed": seed}, block


def run(*words: str, text: str | None = None) -> str:
    return subprocess.run([COMMAND, *words], input=text, text=True, check=False, capture_output=True).stdout


def watcher(install: Install) -> str:
    """The server whose log last said so. Each line begins with its time."""
    logs = {name: install.bundle(name).log_file.read_text().splitlines() for name in ("s1", "s2", "s3")}
    return max((line, name) for name, lines in logs.items() for line in lines if "watching for harm" in line)[
        1
    ]


def watch(install: Install, options: argparse.Namespace) -> None:
    melts = options.case == "meltdown"
    fields, hold = with_early_hold(
        duration_s=DURATION_S,
        more=f'hold = "{HOLD_BLOCKS * BLOCK_S}s"\ncoin = "{options.coin}"',
        limit=", halt_above = 0.05" * options.limit,
        control="{ fail_share = 0.0, fail_after_s = 0 }" if melts else '{ policy = "lru" }',
        treatment=f"{{ fail_share = 0.5, fail_after_s = {FAIL_AFTER_S} }}" if melts else '{ policy = "lfu" }',
    )
    start_s = int(time.time()) + 20
    harm_s = start_s + hold * BLOCK_S + FAIL_AFTER_S
    print(run("create", "-", text=text_of("x", start_s, **fields)), end="")
    if not melts:
        # Two more experiments, whose arms are alike, make the incident and end it.
        for name, from_s, share in ("incident", harm_s, 0.2), ("repair", harm_s + INCIDENT_S, 0.0):
            both = dict.fromkeys(("control", "treatment"), f"{{ fail_share = {share} }}")
            text = text_of(name, from_s, duration_s=INCIDENT_S, more="auto_halt = false", **both)
            run("create", "-", text=text)
    print(f"The hold begins at {hold * BLOCK_S} s, and failures at {harm_s - start_s} s.", flush=True)

    def kill_watcher() -> None:
        name = watcher(install)
        install.kill(name)
        print(f"{time.time() - start_s:5.0f} s  killed {name}", flush=True)
        time.sleep(60)
        install.up(3)

    kills = 2 * options.kill
    end_s = start_s + DURATION_S if melts else harm_s + INCIDENT_S + 420
    while time.time() < min(end_s, start_s + options.seconds):
        with contextlib.suppress(UnavailableError):
            record = next(each for each in read_histories(install.config) if each.name == "x")
        if record.halted_us:
            break
        if (kills == 2 and time.time() > harm_s) or (kills == 1 and len(record.suspensions) > 1):
            kills -= 1
            kill_watcher()
        time.sleep(1)
    report(record, melts)


def report(record: ExperimentRecord, melts: bool) -> None:
    def second(instant_us: int | None) -> str:
        return f"{(instant_us - record.experiment.start_us) / SECOND_US:.0f} s" if instant_us else "never"

    for one in record.suspensions:
        print(
            f"harm seen from {second(one.harmed_us)}, suspended on {one.where} at {second(one.from_us)}, "
            f"recovered at {second(one.recovered_us)}, resumed at {second(one.until_us)}, "
            f"{one.stage}"
        )
    if melts:
        failing_us = sum(
            one.from_us - one.treated_us - FAIL_AFTER_S * SECOND_US for one in record.suspensions
        )
        print(f"Failures lasted {failing_us / SECOND_US:.0f} s in all.")
    print(f"Halted: {second(record.halted_us)}. {record.trip or ''}")
    print(json.loads(run("results", "x", "--json"))["headline"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["meltdown", "incident"])
    parser.add_argument("--kill", action="store_true")
    parser.add_argument("--limit", action="store_true", help="set halt_above = 0.05 on errors")
    parser.add_argument("--seconds", type=float, default=math.inf, help="stop early, after this many")
    parser.add_argument(
        "--coin", default=DEFAULT_COIN, help="with fleet, the first hold comes half an hour sooner"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        install = Install(Path(folder) / "install")
        os.environ[CONFIG_VARIABLE] = str(install.config_path)
        install.up(3)
        load = [
            "fleet",
            "--clusters",
            "4",
            "--nodes",
            "12",
            "--rate",
            "2000",
            "--duration",
            "3h",
            "--flush",
            "0s",
        ]
        fleet = subprocess.Popen(
            [COMMAND, *load, "--spool-dir", f"{folder}/spool"], stderr=subprocess.DEVNULL
        )
        try:
            watch(install, options)
        finally:
            fleet.terminate()
            fleet.wait()
            install.kill("s1", "s2", "s3")


if __name__ == "__main__":
    main()
