"""Blocks longer than the interval, and nodes that never flush, so that all speak as rarely as they may."""

import random
import shutil
import signal
from collections.abc import Callable
from functools import partial

from .nodes import HOSTS, cut_off
from .plan import CLUSTERS, SECOND, Experiment, now
from .stage import Stage

CHANGING, CALM = CLUSTERS[2:]
# Seconds before and after a boundary. All are shorter than the interval.
CUTS = ((0.5, 0.3), (2, 1), (1, 5), (4, 4), (0.6, 8), (5, -0.1), (1, 2), (8, 0.5), (0.4, 3.5), (3, 1.5))


class LongBlocks(Stage):
    # `value` must stay exact, since some experiments give it no precision. `rough` must get the finest.
    experiments = (
        Experiment("patient", 20, 60, 25, precisions=(("rough", "1%"), ("value", "1%"))),
        Experiment("hasty", 30, 60, 25, precisions=(("rough", "0.1%"),)),
        Experiment("halted", 60, 60, 25, precisions=(("rough", "5%"),)),
    )
    seconds = 120
    start_offset_us = 100  # So that every edge is inside a millisecond.

    def lanes(self) -> list[Callable[[], object]]:
        for cluster in (*CLUSTERS, *CLUSTERS[1:]):
            self.nodes.start(cluster, quiet=True, cache=cluster == CLUSTERS[1])
        self.nodes.start(CALM)
        cuts = self.random.sample(CUTS, len(CUTS))
        cutting = (partial(self.cut_short, cluster, cuts[i::2]) for i, cluster in enumerate(CLUSTERS[:2]))
        return [*cutting, self.end_nodes, self.kill_a_server, self.halt]

    def bear(self, cluster: str, at_s: float) -> None:
        at = self.start + int(at_s * SECOND)
        number = self.nodes.start(cluster, quiet=True, connect_at=at, until=at + 12 * SECOND)
        self.diary.note("newborn", node=number)

    def cut_short(self, cluster: str, cuts: list[tuple[float, float]]) -> None:
        for boundary_s, (before_s, after_s) in zip((20, 40, 60, 80, 100), cuts, strict=True):
            self.wait_until(boundary_s - before_s - 3)
            self.bear(cluster, boundary_s - before_s + 0.1)
            self.wait_until(boundary_s - before_s)
            with self.faults.fault("cut", cluster=cluster), cut_off(HOSTS[cluster]):
                self.wait_until(boundary_s + after_s)

    def end_nodes(self) -> None:
        """Each holds seconds of measurements that no server has seen."""
        luck = random.Random(self.seed + 1)
        endings = [("terminate", 12), ("crash", 30), ("terminate", 47), ("vanish", 50), ("terminate", 105)]
        numbers = [self.nodes.start(CHANGING, unaware=True, lone_spool=how != "crash") for how, _ in endings]
        for number, (how, at_s) in zip(numbers, endings, strict=True):
            self.wait_until(at_s + 6 * luck.random())
            with self.faults.fault(how, **{"terminated" if how == "terminate" else "node": number}):
                self.nodes.processes[number].send_signal(
                    signal.SIGTERM if how == "terminate" else signal.SIGKILL
                )
                self.nodes.processes[number].wait(30)
                if how != "crash":
                    shutil.rmtree(self.folder / f"spool-{number}")

    def kill_a_server(self) -> None:
        """The calm cluster's owner, across a boundary, with a node born meanwhile."""
        self.wait_until(85)
        self.bear(CALM, 89.5)
        owners = [s["name"] for s in self.servers.ask("status")["servers"] if CALM in s["shards"]]
        self.wait_until(89)
        self.faults.kill(owners)

    def halt(self) -> None:
        self.wait_until(73, 2)
        since = now()
        self.diary.note("halt", answer=self.servers.halt("halted"), since=since)
