"""Runs beside a server: samples its processes, and lets machines see whether they can reach its host."""

import contextlib
import time
from pathlib import Path

import msgspec
import psutil

from switchback.deploy import processes
from switchback.deploy.bundle import Bundle
from switchback.fleet.recorder import wall_us
from switchback.fleet.spec import split_address
from verification.scenarios.large import records, reference
from verification.scenarios.large.plan import Plan

EVERY_S = 1.0


def run(plan: Plan, folder: Path, out: Path) -> None:
    """Until a block after the experiment's end. It appends, so it can be started again after a power cut."""
    bundle = Bundle(folder.resolve())
    server = bundle.machine().server
    reference.serve((server.host, split_address(plan.observer)[1]))
    used_s: dict[psutil.Process, float] = {}
    since_s = time.time() - EVERY_S
    with (out / records.samples_file(plan.name, server.name)).open("ab", buffering=0) as output:
        while wall_us() < plan.at_us(plan.blocks + 1):
            launcher_pid, cpu_s, memory_bytes = None, 0.0, 0
            for process, role in processes.find([bundle])[bundle].items():
                with contextlib.suppress(psutil.Error):
                    total_s = sum(process.cpu_times()[:2])
                    cpu_s += total_s - used_s.get(process, 0 if process.create_time() > since_s else total_s)
                    used_s[process] = total_s
                    memory_bytes += process.memory_info().rss
                    launcher_pid = process.pid if role == "launcher" else launcher_pid
            sample = records.Sample(1, wall_us(), launcher_pid, round(cpu_s, 3), memory_bytes)
            output.write(msgspec.json.encode(sample) + b"\n")
            time.sleep(EVERY_S)
