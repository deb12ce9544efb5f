"""What is not kept: raw measurements past their retention, and those outside every experiment."""

import time
from collections.abc import Callable
from functools import partial

import numpy as np
import pyarrow.parquet as pq

import switchback

from .checks import FLEET_ERROR_US
from .expiry import Expiry
from .plan import CLUSTERS, SECOND, Experiment, now
from .stage import Stage

BETWEEN = Experiment("between", 5, 60, 600, ("mostly-idle",))


class Storing(Stage):
    seconds = 120

    def lanes(self) -> list[Callable[[], object]]:
        for cluster in CLUSTERS:
            self.nodes.start(cluster, quiet=True)
        self.expiry = Expiry(self.servers, self.diary)
        return [self.expiry.record, self.record_around_an_experiment, self.kill_all]

    def last_looks(self) -> list[Callable[[], object]]:
        return [*super().last_looks(), self.expiry.count_the_rest, self.add_up]

    def kill_all(self) -> None:
        for at_s in 8, 45:
            self.wait_until(at_s, 6)
            self.faults.kill(self.servers.names)

    def record_around_an_experiment(self) -> None:
        """The nth measurement has the value n. The experiment is created while the node runs."""
        (spool := self.folder / "spool-totals").mkdir()
        config, cluster, created = str(self.servers.config_path), BETWEEN.clusters[0], False
        self.times: list[int] = []
        with switchback.connect(cluster=cluster, config=config, spool_dir=str(spool)) as node:
            node.wait_ready()
            while now() < self.start + 70 * SECOND:
                node.begin().record(value=len(self.times))
                self.times.append(now())
                time.sleep(0.005)
                if not created and (created := now() > self.start + 25 * SECOND):
                    self.servers.ask("create", "-", stdin=BETWEEN.toml(now() + 6 * SECOND, 20, 1))
            self.diary.expect("totals", "all is acknowledged", node.flush(), True)

    def add_up(self) -> None:
        expect, cluster = partial(self.diary.expect, "totals"), BETWEEN.clusters[0]
        self.servers.ask("export", BETWEEN.name, str(out := self.folder / "export-totals"))
        inside = pq.read_table(out / f"raw/{BETWEEN.name}@{cluster}.parquet").flatten()["metrics.value"]
        values = np.setdiff1d(np.arange(len(self.times)), inside)
        times = np.array(self.times)[values]
        expect("the experiment has rows, once each", 0 < len(inside) == len(self.times) - len(values), True)
        for name in self.servers.names:
            totals = self.servers.await_index(name, f"totals?metric=value&cluster={cluster}&days=1")
            (counts,), (sums,) = totals["counts"], totals["sums"]
            expect(f"{name}: count and sum", [sum(counts), sum(sums)], [len(values), int(values.sum())])
            ends = totals["start_us"] + totals["step_us"] * np.arange(1, len(counts) + 1)
            least, most = (np.searchsorted(times, ends + by) for by in (-FLEET_ERROR_US, FLEET_ERROR_US))
            wrong = (np.cumsum(counts) < least) | (np.cumsum(counts) > most)
            expect(f"{name}: minutes with a wrong count", ends[wrong][:3].tolist(), [])
