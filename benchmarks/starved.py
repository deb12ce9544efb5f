"""Whether servers that are short of CPU keep their shards: python -m benchmarks.starved --row farepath

It takes the options of `benchmarks.scale`. From `--at` seconds into the load, and for `--lasts` seconds, all
processes of the first `--victims` servers share one core each with `--hogs` busy loops. With `--then`, the
first of them is killed or paused at the end of that.
"""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import psutil

from benchmarks import bulk, bulk_totals, scale
from benchmarks.failover import steps_s, strike
from switchback.deploy.install import Install

COUNTED = {"found_dead": " is down", "shards_given_up": "giving up the shard", "failed_beats": "no heartbeat"}
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


@contextlib.contextmanager
def starving(pids: list[int], core: int, hogs: int) -> Iterator[None]:
    threads = [thread.id for pid in pids for thread in psutil.Process(pid).threads()]
    before = os.sched_getaffinity(pids[0])

    def pin(cores: set[int]) -> None:
        for thread in threads:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, cores)

    with contextlib.ExitStack() as stack:
        stack.callback(pin, before)
        pin({core})
        for _ in range(hogs):  # In a session each, since the kernel may share a core by sessions.
            loop = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
            stack.callback(stack.enter_context(subprocess.Popen(loop, start_new_session=True)).kill)
        yield


def counts(install: Install, from_s: float, to_s: float) -> dict[str, int]:
    """Of lines in all servers' logs."""
    logs = (install.bundle(server.name).log_file.read_text() for server in install.manifest().servers)
    lines = [line for log in logs for line in log.splitlines()]
    return {
        name: sum(
            words in line and from_s < datetime.fromisoformat(json.loads(line)["ts"]).timestamp() < to_s
            for line in lines
        )
        for name, words in COUNTED.items()
    }


def main() -> None:
    parser = scale.parser(__doc__)
    for name, default in ("at", 12), ("lasts", 40), ("after", 15), ("hogs", 12), ("victims", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--then", choices=SIGNALS)
    options = parser.parse_args()
    options.seconds = options.at + options.lasts + options.after
    with scale.installed(options) as install, ThreadPoolExecutor() as pool:
        load, begun_s = scale.create(options, install)
        sending = pool.submit(bulk.send, install.config, load, options.processes)
        victims = [list(server.pids) for server in install.servers()][: options.victims]
        time.sleep(max(0, (from_s := load.start + options.at) - time.time()))
        with contextlib.ExitStack() as stack:
            for pids in victims:
                stack.enter_context(starving(pids, psutil.Process(pids[0]).cpu_num(), options.hogs))
            time.sleep(options.lasts)
            to_s = time.time()
            if options.then:
                strike(victims[0], SIGNALS[options.then])
        try:
            sent = sending.result()
        finally:
            strike(victims[0], signal.SIGCONT)
        holdings, record = bulk_totals.collect(install, load, begun_s, sent.ended_s), sent.record
        figures = {
            "problems": (sent.problems(load) + bulk_totals.differences(sent, holdings))[:10],
            **counts(install, from_s, to_s),
            "reconnections": record.total("reconnections", int(from_s), int(to_s)),
            "wait_s": record.lengths_s("answer", int(from_s), int(to_s)),
            "afterwards": steps_s(install, to_s),
            "wait_afterwards_s": record.lengths_s("answer", int(to_s)),
            "load_average": os.getloadavg()[0],
        }
    scale.show(figures, options.json)
    if figures["problems"]:
        raise SystemExit("The run failed.")


if __name__ == "__main__":
    main()
