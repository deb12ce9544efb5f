"""What one server and its machine do in each second, from `/proc` and from the server's own metrics."""

import contextlib
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks import limit
from switchback.cli.client import Client
from switchback.deploy import processes
from switchback.deploy.bundle import Bundle
from switchback.deploy.install import Install
from switchback.errors import SwitchbackError

SCRAPE_EVERY_S = 10
_KEPT = (
    "commit_phase_seconds_sum",
    "commit_phase_seconds_count",
    "commit_retries_total",
    "measurements_total",
    "storage_stored_bytes",
    "shards",
    "ready",
)


class Machine(msgspec.Struct):
    name: str
    cores: int
    bare: limit.Bare


class Scraped(msgspec.Struct):
    at_s: float
    workers: dict[str, dict[str, float]]
    """By worker, the metrics in `_KEPT`, each followed by its labels' values."""
    backlog_s: float
    """How far behind its slowest stream is."""


class Sample(msgspec.Struct, omit_defaults=True):
    second: int
    cores: dict[str, float]
    """By the role and id of each process."""
    memory_bytes: int
    used: dict[str, float]
    """In this second. `kernel` is part of `cores`, `queued` is their wait for a core, and the rest is the
    whole machine's."""
    machine: Machine | None = None
    """In the first."""
    scraped: Scraped | None = None
    ready_after_s: float | None = None
    """Once: from the launcher's start."""


def samples(bundle: Bundle) -> Iterator[Sample]:
    machine: Machine | None = Machine(socket.gethostname(), psutil.cpu_count() or 1, limit.measure())
    scrapes: list[Scraped] = []
    threading.Thread(target=_scrape, args=(bundle, scrapes), daemon=True).start()
    before: dict[psutil.Process, tuple[float, float, float]] = {}
    totals, was_ready = _machine_totals(), False
    while True:
        time.sleep(1 - time.time() % 1)
        earlier, totals = totals, _machine_totals()
        used = {"kernel": 0.0, "queued": 0.0} | {name: totals[name] - earlier[name] for name in totals}
        sample = Sample(int(time.time()), {}, 0, used, machine, scrapes.pop(0) if scrapes else None)
        for process, role in processes.find([bundle])[bundle].items():
            with contextlib.suppress(psutil.Error, OSError):
                queued_s = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
                times, last = process.cpu_times(), before.get(process, (0, 0, 0))
                now = before[process] = times.user + times.system, times.system, queued_s
                name = " ".join(process.cmdline()[4:]) if role == "worker" else role
                sample.cores[f"{name} {process.pid}"] = round(now[0] - last[0], 2)
                used["kernel"] += now[1] - last[1]
                used["queued"] += now[2] - last[2]
                sample.memory_bytes += process.memory_info().rss
                if role == "launcher" and not was_ready and sample.scraped and _is_ready(sample.scraped):
                    sample.ready_after_s, was_ready = sample.scraped.at_s - process.create_time(), True
        sample.used, machine = {name: round(amount, 3) for name, amount in used.items()}, None
        yield sample


def _machine_totals() -> dict[str, float]:
    """Traffic is that of the interface that has carried most, other than loopback."""
    times, interfaces = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
    outer = [each for name, each in interfaces.items() if name != "lo"] or [interfaces["lo"]]
    network = max(outer, key=lambda each: each.bytes_sent + each.bytes_recv)
    disks = psutil.disk_io_counters(perdisk=True).values()
    return {
        "busy": times.user + times.nice + times.system + times.irq + times.softirq,
        "stolen": times.steal,
        "on_disk": times.iowait,
        "idle": times.idle,
        "sent_bytes": network.bytes_sent,
        "received_bytes": network.bytes_recv,
        "disk_busy": max((each.busy_time / 1000 for each in disks), default=0),
    }


def _is_ready(scraped: Scraped) -> bool:
    return all(each.get("ready", 1) for each in scraped.workers.values())


def _scrape(bundle: Bundle, scrapes: list[Scraped]) -> None:
    client, every_s = Client(Install(bundle.folder.parents[1]).config), 1
    while True:
        time.sleep(every_s - time.time() % every_s)
        with contextlib.suppress(SwitchbackError, OSError):
            text = b"".join(client.lines(bundle.machine().server.api_url, "/metrics")).decode()
            at_s, workers, backlog_s = (
                time.time(),
                defaultdict[str, dict[str, float]](lambda: defaultdict(float)),
                0.0,
            )
            for family in text_string_to_metric_families(text):
                for each in family.samples:
                    name, labels = each.name.removeprefix("switchback_"), dict(each.labels)
                    if name in _KEPT:
                        worker = labels.pop("worker", "0")
                        workers[worker][" ".join([name, *labels.values()])] += each.value
                    elif name == "cluster_backlog_seconds":
                        backlog_s = max(backlog_s, each.value)
            scrapes.append(Scraped(at_s, workers, backlog_s))
            every_s = SCRAPE_EVERY_S if _is_ready(scrapes[-1]) else every_s
