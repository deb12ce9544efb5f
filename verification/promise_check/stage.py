"""What the parts `churn`, `outages` and `full-disk` share: an install, its experiments, nodes and readers."""

import random
import threading
from collections.abc import Callable
from functools import partial
from pathlib import Path

import switchback

from .diary import Diary
from .faults import Faults
from .nodes import Nodes
from .plan import CREATE_US, EXPERIMENTS, SECOND, Experiment, now, sleep_until
from .readers import start_reading
from .run import await_seals, collect, together
from .servers import Servers


class Stage:
    experiments: tuple[Experiment, ...] = EXPERIMENTS
    seconds = 60
    rate = 400
    start_offset_us = 0

    def __init__(self, folder: Path, seed: int, count: int) -> None:
        self.folder, self.seed, self.random = folder, seed, random.Random(seed)
        self.diary, self.servers = Diary(folder), Servers(folder, count)

    def lanes(self) -> list[Callable[[], object]]:
        """Starts the first nodes, and gives the jobs that then run side by side."""
        raise NotImplementedError

    def texts(self) -> list[str]:
        return [experiment.toml(self.start, self.seconds, self.seed) for experiment in self.experiments]

    def last_looks(self) -> list[Callable[[], object]]:
        """The jobs that run once every block has sealed, and every server has been killed and restarted."""
        return [partial(collect, self.servers, self.diary, self.folder, e.name) for e in self.experiments]

    def run(self) -> None:
        servers, stop = self.servers, threading.Event()
        try:
            self.start_servers()
            self.start = start = now() // SECOND * SECOND + CREATE_US + self.start_offset_us
            end = start + self.seconds * SECOND
            together(self.diary, *(partial(servers.ask, "create", "-", stdin=text) for text in self.texts()))
            sleep_until(start - self.start_offset_us - 7 * SECOND)
            span = start + SECOND // 2, end - SECOND
            self.nodes = Nodes(self.folder, servers.config_path, self.seed, self.rate, *span)
            try:
                self.faults = Faults(servers, self.nodes, self.diary, self.seed, start, self.seconds)
                stop = start_reading(servers.api, self.diary, self.experiments, start)
                together(self.diary, *self.lanes())
                self.nodes.wait()
            finally:
                self.nodes.kill_all()
            sleep_until(start + (self.seconds + -self.seconds % 20 + 1) * SECOND)
            await_seals(servers)
            self.faults.kill(servers.names)
            together(self.diary, *self.last_looks())
        finally:
            stop.set()
            servers.down()

    def start_servers(self) -> None:
        self.servers.boot()

    def wait_until(self, seconds: float, jitter: float = 0) -> None:
        sleep_until(self.start + (seconds + jitter * self.random.random()) * SECOND)

    def acknowledges(self, within_s: float) -> bool:
        """Whether a new node gets a measurement acknowledged."""
        config, spool = str(self.servers.config_path), self.folder / "spool-probe"
        spool.mkdir(exist_ok=True)
        node = switchback.connect(cluster="spare", config=config, spool_dir=str(spool))
        node.begin().record(value=1)
        try:
            return node.flush(timeout=within_s)
        finally:
            node.close(timeout=1)
