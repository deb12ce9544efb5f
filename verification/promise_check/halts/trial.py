"""One experiment on a cluster of its own: a fault that heals, another with a halt in it, and the export."""

import json
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pyarrow as pa
import pyarrow.parquet as pq

from verification.harness.creating import create_file_soon
from verification.harness.waiting import until
from verification.promise_check.diary import Event
from verification.promise_check.plan import ARMS, SECOND, now
from verification.promise_check.servers import Servers

from .subject import Subject

LENGTHS_S = {"short": (0, 2), "medium": (2, 10), "long": (20, 30)}  # Of the first fault.
LOOK_EVERY_S = 0.05
PATIENCE_S = 60  # For treatment to return, and for a halt to be confirmed, once a fault has healed.
WATCH_S = 4  # After both the heal and the exit of 0.


class Trial:
    def __init__(self, servers: Servers, subject: Subject, fault: str) -> None:
        self.servers, self.subject, self.name = servers, subject, subject.cluster
        random, draw = subject.random, subject.draw
        self.first, self.second = draw("first", fault, random.choice(subject.faults)), fault
        self.first_s = random.uniform(*LENGTHS_S[draw("lasts", *LENGTHS_S)])
        self.before_halt_s = random.uniform(0, float(draw("halt_within_s", 0, 1, 8)))
        self.heals_s = random.uniform(0, 10) if draw("heals", "early", "late", "late") == "early" else None
        self.phases_s = [random.uniform(0, 0.8 * subject.block_s) for _ in range(2)]
        self.faults: list[Event] = []
        self.halts: list[Event] = []

    def experiment(self, start: str) -> str:
        subject = self.subject
        return f"""
name = "{self.name}"
clusters = ["{self.name}"]
start = {start}
block = "{subject.block_s}s"
washout = "0"  # So that only the product's own doubts keep a flip out.
duration = "20m"
hold = "none"
seed = 1
coin = "fleet"
primary = "served"
auto_halt = false
lease = "{subject.draw("lease", "5s", "30s")}"
missing_after = "{subject.draw("missing_after", "5s", "30s")}"
[arms]
control.{subject.setting} = {json.dumps(subject.values[0])}
treatment.{subject.setting} = {json.dumps(subject.values[1])}
[metrics]
served.better = "higher"
"""

    def run(self) -> Event:
        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            try:
                self.subject.start()
                self.start = create_file_soon(self.experiment, 3) * SECOND
                watching = pool.submit(self.watch, done)
                with self.fault(self.first):
                    time.sleep(self.first_s)
                with self.fault(self.second):
                    time.sleep(self.before_halt_s)
                    halting = pool.submit(self.halt_until_confirmed, done)
                    self.await_heal()
                with suppress(TimeoutError):
                    halting.result(PATIENCE_S)
                time.sleep(WATCH_S)
                done.set()
                watching.result()
                halting.result()
                rows = self.rows()
            finally:
                done.set()
                self.subject.stop()
        last = max(self.subject.sightings, default=None)
        return {"start": self.start, "faults": self.faults, "halts": self.halts, "last_treated": last, **rows}

    def await_heal(self) -> None:
        """A late one follows the command's first exit. After a success, it leaves time for a flip."""
        if self.heals_s is not None:
            time.sleep(self.heals_s)
        elif not until(lambda: self.halts)[0]["code"]:
            time.sleep(self.subject.block_s)

    def watch(self, done: threading.Event) -> None:
        while not done.wait(LOOK_EVERY_S):
            self.subject.sightings.extend(self.subject.look())

    def sees_treatment(self) -> bool:
        since, sightings = now(), self.subject.sightings
        while now() < since + PATIENCE_S * SECOND:
            if sightings and sightings[-1][0] > since:
                return True
            time.sleep(LOOK_EVERY_S)
        return False

    @contextmanager
    def fault(self, fault: str) -> Iterator[None]:
        """It begins at some time on treatment, or else when patience ends."""
        if treated := self.sees_treatment():
            time.sleep(self.phases_s.pop())
            treated = self.sees_treatment()
        since = now()
        with getattr(self.subject, fault)():
            yield
        self.faults.append({"what": fault, "since": since, "at": now(), "treated": treated})

    def halt_until_confirmed(self, done: threading.Event) -> None:
        while not done.is_set():
            since, ended = now(), self.servers.run("halt", self.name)
            self.halts.append({"since": since, "at": now(), "code": ended.returncode, "said": ended.stderr})
            if not ended.returncode:
                return

    def is_sealed(self, until_us: int) -> bool:
        time.sleep(0.5)
        url = self.servers.url(self.subject.random.choice(self.servers.names))
        return any(seal["end_us"] >= until_us for seal in self.servers.api.seals(url, self.name))

    def rows(self) -> Event:
        schedule = self.servers.ask("schedule", self.name)
        arms = [ARMS["CT".index(letter)] for letter in schedule["arms"][self.name]]
        until(lambda: self.is_sealed(min(self.halts[-1]["at"], schedule["end_us"])))
        self.servers.ask("export", self.name, str(folder := self.subject.folder / "export"))
        table = pq.read_table(folder / "raw", columns=["block", "time", "tally", "reason", "metrics"])
        rows = table.set_column(1, "time", table["time"].cast(pa.int64())).to_pylist()
        return {
            "excluded": Counter(row["reason"] for row in rows if row["tally"] == "excluded"),
            "included": [
                (row["time"], arms[row["block"]], ARMS[int(row["metrics"]["served"])])
                for row in rows
                if row["tally"] == "included"
            ],
        }
