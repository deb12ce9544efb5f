"""One cluster gains more streams than a shard takes, and is split while its nodes record and servers fail."""

import shutil
import time
from collections.abc import Callable

from .nodes import HOSTS, cut_off
from .plan import CLUSTERS, SECOND, Experiment, now
from .stage import Stage

LARGE = CLUSTERS[0]
CROWDS, CROWD = 9, 500


class Split(Stage):
    experiments = (
        Experiment("patient", 20, 90, 30),
        Experiment("hasty", 10, 90, 30),
        Experiment("halted", 20, 90, 30),
    )
    seconds = 120
    rate = 200

    def lanes(self) -> list[Callable[[], object]]:
        for place, cluster in enumerate((*CLUSTERS, *[LARGE] * 3)):
            self.nodes.start(cluster, quiet=place % 2 == 0)
        for place in range(CROWDS):
            at = self.start + (2 * place - 2) * SECOND
            self.nodes.start(LARGE, crowd=CROWD, connect_at=at, lone_spool=True, quiet=True)
        return [self.story, self.end_nodes]

    def owners(self) -> dict[str, str]:
        """Of the large cluster's shards."""
        status = self.servers.get(self.servers.names[0], "status") or {"servers": []}
        return {k: s["name"] for s in status["servers"] for k in s["shards"] if k.partition("/")[0] == LARGE}

    def story(self) -> None:
        while len(owners := self.owners()) < 2 and now() < self.faults.at(0.4):
            time.sleep(0.1)
        self.diary.expect("shards", "the large cluster has several shards", len(owners) > 1, True)
        self.faults.kill([self.random.choice(list(owners.values()) or self.servers.names)])
        self.wait_until(55)
        self.nodes.start(LARGE, quiet=True, connect_at=self.start + 59 * SECOND)
        self.wait_until(58)
        with self.faults.fault("cut", cluster=LARGE), cut_off(HOSTS[LARGE]):
            self.wait_until(62)
        self.wait_until(75, 3)
        since = now()
        self.diary.note("halt", answer=self.servers.halt("halted"), since=since)
        self.wait_until(88, 4)
        self.faults.pause([self.random.choice(list(self.owners().values()) or self.servers.names)])

    def end_nodes(self) -> None:
        crashing, vanishing = self.nodes.start(LARGE), self.nodes.start(LARGE, lone_spool=True)
        for how, number, at_s in ("crash", crashing, 12), ("vanish", vanishing, 66):
            self.wait_until(at_s)
            with self.faults.fault(how, node=number):
                self.nodes.processes[number].kill()
                self.nodes.processes[number].wait()
                shutil.rmtree(self.folder / f"spool-{number}", ignore_errors=True)
