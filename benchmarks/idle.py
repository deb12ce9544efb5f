"""What an install costs before any node has called: CPU by kind of process, memory, and the time to start.

    python -m benchmarks.idle [--servers 3] [--seconds 20] [--clusters 40] [--switchback
    OTHER_RELEASE/bin/switchback]

With SWITCHBACK_PROCESSES=8 in the environment, it shows what idle workers cost. With `--clusters`, an
experiment runs in that many, so each has an open shard.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil


def kind_of(process: psutil.Process) -> str:
    match process.cmdline():
        case [_, "-m", "switchback.deploy", *_]:
            return "launchers"
        case [_, "-m", "switchback.server", _]:
            return "servers"
        case [_, "-m", "switchback.server", _, role, _]:
            return f"{role}s"
    return "etcd"


def usage(processes: list[psutil.Process]) -> Counter[str]:
    """Nanoseconds of CPU by kind, and how often any thread was given a core."""
    used: Counter[str] = Counter()
    for process in processes:
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):  # The thread has just ended.
                ran_ns, _, turns = map(int, (thread / "schedstat").read_text().split())
                used.update({kind_of(process): ran_ns, "wake_ups": turns})
    return used


def experiment(clusters: int) -> str:
    start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 6))
    return f"""
        name = "idle"
        clusters = {[f"cache-{number}" for number in range(clusters)]}
        start = {start}
        block = "20m"
        washout = "5m"
        duration = "14d"
        seed = 1
        primary = "latency_ms"
        arms = {{ control = {{ policy = "lru" }}, treatment = {{ policy = "lfu" }} }}
        metrics = {{ latency_ms = {{ better = "lower" }} }}
    """


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--clusters", type=int, default=0)
    parser.add_argument("--switchback", default=str(Path(sys.executable).with_name("switchback")))
    options = parser.parse_args()

    def run(*arguments: str) -> bytes:
        environment = {**os.environ, "SWITCHBACK_CONFIG": f"{folder}/client.toml"}
        return subprocess.check_output([options.switchback, *arguments], env=environment)

    with tempfile.TemporaryDirectory() as folder:
        began_s = time.monotonic()
        run("up", folder, "--servers", str(options.servers))
        try:
            figures = {"up_s": time.monotonic() - began_s}
            servers = json.loads(run("status", "--json"))["servers"]
            if options.clusters:
                Path(folder, "idle.toml").write_text(experiment(options.clusters))
                run("create", f"{folder}/idle.toml")
            time.sleep(max(options.seconds / 2, 8 * bool(options.clusters)))
            listed = [psutil.Process(pid) for server in servers for pid in server["pids"]]
            processes = list({each for process in listed for each in [process, *process.children()]})
            before = usage(processes)
            time.sleep(options.seconds)
            used = usage(processes) - before
            figures["wake_ups_per_s"] = used.pop("wake_ups", 0) / options.seconds
            figures["mb_a_server"] = sum(each.memory_info().rss for each in processes) / len(servers) / 1e6
            for kind, ran_ns in [*sorted(used.items()), ("all", used.total())]:
                figures[f"{kind}_ms_per_s"] = ran_ns / 1e6 / options.seconds
            print(json.dumps({name: round(figure, 1) for name, figure in figures.items()}))
        finally:
            run("down", folder)


if __name__ == "__main__":
    main()
