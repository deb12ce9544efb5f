"""How long one look of the harm watch takes, from the shards' encoded answer to its decisions.

    python -m benchmarks.watch_look [--experiments 100] [--clusters 400]

Each experiment has its own choice of a fleet's clusters, and three metrics, of which one is its team's.
Traffic is uneven. Halfway through, an incident hits the whole fleet. Nothing is sent or stored.
The reader is the time keeper's, which also keeps every cluster's last hour.
"""

import argparse
import asyncio
import logging
import time
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, Suspension
from switchback.server.watch.deltas import ShardTotals
from switchback.server.watch.harm_watch import LOOK_EVERY_S, HarmWatch
from verification.calibration import layout

TARGET_S = 0.5


class Fleet:
    """Stands in for the catalog, and for the shards."""

    def __init__(self, experiments: int, clusters: int) -> None:
        self._random = np.random.default_rng()
        self.records: dict[str, ExperimentRecord] = {}
        self.totals: dict[str, dict[str, tuple[int, list[float]]]] = {
            f"c{n}": {} for n in range(clusters * 3 // 2)
        }
        for number in range(experiments):
            names = self._random.choice(list(self.totals), clusters, replace=False).tolist()
            metrics = dict.fromkeys(("latency_ms", "error", f"team_{number % 10}"), Metric("lower"))
            plan = layout.experiment(clusters, (20, 5), 14, number, ("latency_ms",))
            plan = replace(plan, name=f"e{number}", weights=dict.fromkeys(names, 1.0), metrics=metrics)
            self.records[plan.name] = ExperimentRecord.begin(plan)
            for name in names:
                self.totals[name] |= {metric: (0, [0.0]) for metric in metrics}
        self._answer = b""

    def record_of(self, name: str) -> ExperimentRecord:
        return self.records[name]

    async def suspend(self, name: str, _: object, new: Sequence[Suspension]) -> None:
        self.records[name] = replace(self.records[name], suspensions=tuple(new))

    async def of_install(self, _: object) -> list[ShardTotals]:
        return msgspec.msgpack.decode(self._answer, type=list[ShardTotals])

    def serve(self, now_us: int, failing: float) -> None:
        for rank, totals in enumerate(self.totals.values(), 1):
            count = int(self._random.poisson(2e6 / rank))
            errors, spent = self._random.binomial(count, failing), self._random.gamma(count, 10)
            for metric, (before, (total,)) in totals.items():
                totals[metric] = before + count, [total + float(errors if metric == "error" else spent)]
        shards = [
            ShardTotals(name, 1, now_us, its, kinds=frozenset([tuple(its)]))
            for name, its in self.totals.items()
        ]
        self._answer = msgspec.msgpack.encode(shards)


async def measure(experiments: int, clusters: int, looks: int, dealt: int) -> None:
    logging.disable(logging.WARNING)
    fleet: Any = Fleet(experiments, clusters)
    membership = SimpleNamespace(assignment=SimpleNamespace(owners=fleet.totals))
    core: Any = SimpleNamespace(can_store=True, keeps_time=True, catalog=fleet, membership=membership)
    core.is_dealt = lambda name, _=(): int(name[1:]) < dealt
    watch, now_us = HarmWatch(core, fleet, fleet, fleet), 4 * 3600 * SECOND_US + 400 * SECOND_US
    for name, count, failing in ("first", 1, 0.001), ("calm", looks, 0.001), ("in an incident", looks, 0.3):
        took_s = []
        for _ in range(count):
            fleet.serve(now_us := now_us + int(LOOK_EVERY_S * SECOND_US), failing)
            began_s = time.process_time()
            await watch._look(now_us)
            took_s.append(time.process_time() - began_s)
        suspended = sum(bool(each.suspensions) for each in fleet.records.values())
        print(f"{name}: median {np.median(took_s):.3f} s, worst {max(took_s):.3f} s; {suspended} suspended")
    print(f"The target is {TARGET_S} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--experiments", type=int, default=100)
    parser.add_argument("--clusters", type=int, default=400)
    parser.add_argument("--looks", type=int, default=20)
    parser.add_argument("--dealt", type=int, default=100, help="how many of them this reader watches")
    asyncio.run(measure(**vars(parser.parse_args())))


if __name__ == "__main__":
    main()
