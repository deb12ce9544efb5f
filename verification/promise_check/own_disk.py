"""One server's segments are damaged, rolled back and deleted, and its owners must then replay their logs.

The same server suffers each time, so the others hold everything. A lone server loses only its owners.
"""

import shutil
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import psutil

from verification.harness import disks

from .plan import CLUSTERS, Experiment
from .readers import brief, prints
from .stage import Stage


class OwnDisk(Stage):
    experiments = (
        Experiment("patient", 5, 60, 1800),
        Experiment("hasty", 2, 60, 60),
        Experiment("halted", 10, 60, 60),
    )
    seconds = 120

    def lanes(self) -> list[Callable[[], object]]:
        for place, cluster in enumerate(CLUSTERS * 2):
            self.nodes.start(cluster, quiet=place < len(CLUSTERS))
        return [self.story]

    def story(self) -> None:
        self.wait_until(10)
        status = self.servers.await_index(self.servers.names[0], "status")
        self.victim = max(status["servers"], key=lambda server: len(server["shards"]))["name"]
        self.segments = self.servers.data(self.victim) / "server/segments"
        with self.servers.paused(self.victim):
            shutil.copytree(self.segments, self.folder / "old-segments")
        steps: list[Callable[[], None]] = [self.rot_while_running] * 2
        steps += [partial(self.restart_all, harm) for harm in self.harms()]
        for place, step in enumerate(self.random.sample(steps, len(steps))):
            self.wait_until(16 + 19 * place, 4)
            step()

    def harms(self) -> list[Callable[[str], None]]:
        return [self.rot, self.roll_back, self.empty] if len(self.servers.names) > 1 else []

    def rot(self, _: str) -> None:
        def places(last: int) -> range:
            return range(self.random.randint(0, min(last, 4000)), last + 1, 4000)

        while True:  # A running server may delete a file meanwhile.
            with suppress(FileNotFoundError):
                scars = disks.corrupt(self.segments, self.random, places)
                break
        self.diary.expect("any_disk", "some file was damaged", bool(scars), True)

    def roll_back(self, _: str) -> None:
        shutil.copytree(self.folder / "old-segments", self.folder / "copy")
        disks.replace(self.segments, self.folder / "copy")

    def empty(self, _: str) -> None:
        disks.replace(self.segments)
        self.segments.mkdir()

    def rot_while_running(self) -> None:
        with self.faults.fault("rot, and owners killed", servers=self.servers.names):
            if self.harms():
                self.rot(self.victim)
            for name in self.servers.names:
                for process in self.servers.workers(name, "owner"):
                    with suppress(psutil.NoSuchProcess):
                        process.kill()

    def restart_all(self, harm: Callable[[str], None]) -> None:
        with self.faults.fault(f"kill all, and {harm.__name__}", servers=self.servers.names):
            self.servers.kill(*self.servers.names)
            harm(self.victim)
            self.servers.up()

    def answers(self, name: str) -> list[object]:
        audit = self.servers.run("audit", "hasty")
        results = brief(self.servers.await_index(name, "experiments/hasty/results"))
        return [audit.returncode, results, prints(self.servers.api.seals(self.servers.url(name), "hasty"))]

    def compare(self) -> None:
        """With no new writes, and the export taken after the last harm."""
        before = self.answers(self.victim)
        for harm in self.harms() or [lambda _: None]:
            self.restart_all(harm)
            for name in self.servers.names:
                self.diary.expect("any_disk", f"{name} after {harm.__name__}", self.answers(name), before)
        for look in super().last_looks():
            look()

    def last_looks(self) -> list[Callable[[], object]]:
        return [self.compare]
