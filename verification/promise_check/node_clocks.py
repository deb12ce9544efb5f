"""Nodes whose monotonic clocks lie: frozen with their machines, or slewed as fast as chrony may."""

import random
import signal
import struct
import time
from collections.abc import Callable
from functools import partial

from .plan import CLUSTERS, HALTED, HASTY, PATIENT, SECOND, now
from .stage import Stage

SLEW = 0.083333


class NodeClocks(Stage):
    experiments = (PATIENT._replace(block_s=10, lease_s=600), HASTY._replace(lease_s=600), HALTED)
    seconds = 80

    def lanes(self) -> list[Callable[[], object]]:
        for cluster in CLUSTERS:
            self.nodes.start(cluster)
        for cluster, sign in zip(CLUSTERS[2:], (1, -1), strict=True):
            for since_s in (5, 25):
                since = self.start + int((since_s + 10 * self.random.random()) * SECOND)
                self.nodes.start(cluster, lying_clock=True, slew=[since, since + 25 * SECOND, sign * SLEW])
        spans_s = (12, 0.3, 5), (1.5, 7, 0.1), (3, 3, 3), (0.6, 20, 1)
        return [partial(self.freeze, CLUSTERS[i % 2], each) for i, each in enumerate(spans_s)]

    def freeze(self, cluster: str, spans_s: tuple[float, ...]) -> None:
        luck = random.Random(f"{self.seed} {spans_s}")
        process = self.nodes.processes[number := self.nodes.start(cluster, lying_clock=True)]
        behind_us = 0
        self.wait_until(0)
        for span_s in spans_s:
            time.sleep(luck.uniform(4, 12))
            with (
                self.faults.fault("freeze", node=number),
                open(self.folder / f"lag-{number}", "r+b", 0) as lag,
            ):
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.01)  # For every thread to stop, so that its clock never runs backwards.
                since = now()
                time.sleep(span_s)
                lag.write(struct.pack("q", behind_us := behind_us + now() - since))
                process.send_signal(signal.SIGCONT)
