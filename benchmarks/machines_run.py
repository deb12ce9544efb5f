"""A run of `machines.py`, as the files of its machines tell it."""

import datetime
import json
import re
from collections import Counter
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks import bulk
from benchmarks.machines_meter import Sample

SETTLE_S = 10
"""Every node has had its first turn by then."""
RECOVERY_S = 30
"""A fault's waits are of the batches that were cut in this time, and in the seconds before it."""


class Halt(msgspec.Struct):
    asked_s: int
    call_s: float


class Sealed(msgspec.Struct):
    cluster: str
    end_s: float
    delay_s: float


class Answered(msgspec.Struct):
    """A call of `results`, made as soon as a block was sealed everywhere."""

    experiment: str
    delay_s: float
    """From that block's end."""
    call_s: float
    verdict: str


class Conducted(msgspec.Struct):
    load: bulk.Load
    begun_s: int
    halts: list[Halt] = []
    owners: dict[int, dict[str, str]] = {}
    """By Unix second, each shard's server."""
    seals: list[Sealed] = []
    results: list[Answered] = []


class Window(NamedTuple):
    """In Unix seconds."""

    from_s: float
    to_s: float


class Said(NamedTuple):
    """A line of a server's log."""

    at_s: float
    server: str
    message: str


@dataclass
class Run:
    folder: Path
    seen: Conducted
    senders: dict[int, bulk.Sent]
    sent: bulk.Sent
    meters: dict[str, list[Sample]]
    faults_at: list[int]
    """Seconds into the load."""
    settle_s: int
    """How long after the load sets in the steady window begins."""

    @staticmethod
    def read(folder: Path, faults_at: list[int], settle_s: int = SETTLE_S) -> "Run":
        """Of several meters of one server, as after a fetch before it was destroyed, the longest counts."""
        seen = msgspec.json.decode(next(folder.rglob("conducted")).read_bytes(), type=Conducted)
        senders = {
            int(file.stem): msgspec.json.decode(file.read_bytes(), type=bulk.Sent)
            for file in folder.rglob("*.sent")
        }
        meters = {
            file.stem: msgspec.json.Decoder(Sample).decode_lines(file.read_bytes().rpartition(b"\n")[0])
            for file in sorted(folder.rglob("*.meter"), key=lambda file: file.stat().st_size)
        }
        return Run(
            folder,
            seen,
            senders,
            bulk.merge(senders.values()),
            dict(sorted(meters.items())),
            faults_at,
            settle_s,
        )

    @property
    def steady(self) -> Window:
        """At the full rate, which is that of a surge that lasts to the end, and before any fault."""
        load = self.seen.load
        to_the_end = load.surge_for and load.surge_at + load.surge_for >= load.seconds
        from_s = load.surge_at + load.surge_rise if to_the_end else 0
        to_s = min(
            [load.seconds, *self.faults_at, *([load.surge_at] * bool(load.surge_for and not to_the_end))]
        )
        return Window(load.start + from_s + min(self.settle_s, (to_s - from_s) / 2), load.start + to_s - 1)

    def recovery(self, fault_at: int) -> Window:
        return Window(self.seen.load.start + fault_at - 2, self.seen.load.start + fault_at + RECOVERY_S - 2)

    def said(self, pattern: str, window: Window) -> list[Said]:
        """In order of time."""
        within = (each for each in self._said if window.from_s <= each.at_s < window.to_s)
        return [each for each in within if re.match(pattern, each.message)]

    @cached_property
    def _said(self) -> list[Said]:
        return sorted(
            Said(datetime.datetime.fromisoformat(entry["ts"]).timestamp(), file.stem, entry["msg"])
            for file in self.folder.rglob("*.log")
            for line in file.read_text().splitlines()
            if line.startswith('{"ts"') and line.endswith("}") and (entry := json.loads(line))
        )

    def samples(self, server: str, window: Window) -> list[Sample]:
        return [each for each in self.meters[server] if window.from_s < each.second <= window.to_s]

    def cores(self, server: str, window: Window) -> Counter[str]:
        """By role."""
        used: Counter[str] = Counter()
        for sample in self.samples(server, window):
            for name, cpu_s in sample.cores.items():
                used[name.split()[0]] += cpu_s / (window.to_s - window.from_s)  # type: ignore[assignment]
        return used
