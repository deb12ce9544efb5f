"""Fills every server's disk with the raw data of a block that stays open, and gets out by a retention."""

import time
from collections.abc import Callable
from functools import partial

import numpy as np

import switchback

from .plan import CLUSTERS, HALTED, HASTY, PATIENT, SECOND, Experiment, now
from .stage import Stage

BULK = Experiment("bulk", 3600, 600, 600, ("bulk",))
NAMES = [f"m{i}" for i in range(200)]


class FullDisk(Stage):
    experiments = (PATIENT, HASTY, HALTED._replace(lease_s=600))
    seconds = 100

    def start_servers(self) -> None:
        """etcd takes 128 MB of a disk."""
        self.servers.use_small_disks(400 if len(self.servers.names) > 1 else 256)
        super().start_servers()

    def lanes(self) -> list[Callable[[], object]]:
        for cluster in CLUSTERS * 2:
            self.nodes.start(cluster)
        return [self.story]

    def last_looks(self) -> list[Callable[[], object]]:
        return [partial(self.note_seals, experiment.name) for experiment in self.experiments]

    def note_seals(self, name: str) -> None:
        """The rows have expired, so only the seals can be judged."""
        answers = {verb: self.servers.ask(verb, name) for verb in ("blocks", "schedule")}
        audit = self.servers.run("audit", name, "--json")
        self.diary.note("final", experiment=name, audit=[audit.returncode, audit.stdout[-800:]], **answers)

    def is_full(self) -> bool:
        status = self.servers.get(self.servers.names[0], "status") or {"servers": []}
        full = sum(bool(s["storage"] and s["storage"]["full"]) for s in status["servers"])
        return 2 * full > len(self.servers.names)

    def story(self) -> None:
        servers, expect = self.servers, partial(self.diary.expect, "way_out")
        servers.ask("create", "-", stdin=BULK.toml(now() + 5 * SECOND, 7200, self.seed))
        (spool := self.folder / "spool-bulk").mkdir()
        noise = np.random.default_rng(self.seed)
        with switchback.connect(
            cluster="bulk", config=str(servers.config_path), spool_dir=str(spool)
        ) as node:
            self.wait_until(5)
            while not (full := self.is_full()) and now() < self.faults.at(0.5):
                for values in noise.random((3000, len(NAMES))).tolist():
                    node.begin().record(**dict(zip(NAMES, values, strict=True)))
                time.sleep(0.2)
            expect("the disks fill", full, True)
            with self.faults.fault("full"):
                time.sleep(3)
                expect("acknowledgements while they are full", self.acknowledges(3), False)
                since = now()
                self.diary.note("halt", answer=servers.halt(HALTED.name), since=since)
                time.sleep(1.5)  # The halt has a second, and needs the servers for it.
                if self.seed % 2:
                    self.faults.kill(servers.names)
                time.sleep(12)  # Past `missing_after`.
                servers.ask("retention", "10s", "--force")
                expect("acknowledgements within 30 s of a retention", self.acknowledges(30), True)
            expect("the spool that filled them is acknowledged", node.flush(timeout=30), True)
