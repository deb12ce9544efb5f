"""Has the servers read each cluster's log, for `audit` and `export`, and takes in what they stream back."""

import threading
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import closing, suppress
from typing import Any, TypeVar
from urllib.parse import urlencode

from switchback.api.homes import HomesView
from switchback.api.scans import Audited, Chunk, Event, Exported, Failed, Progress
from switchback.cli.client import RETRY_PAUSE_S, Client, decode_answer, segment
from switchback.cli.output import note
from switchback.config import ClientConfig
from switchback.errors import InputError, UnavailableError

T = TypeVar("T")

SCANS_A_SERVER = 2
PROGRESS_EVERY_S = 2


def in_turn(config: ClientConfig, turn: int, home: str) -> list[str]:
    """The servers of a cluster's home go first, since only they have its raw measurements."""
    regions = dict(zip(config.api, map(config.regions_by_address.get, config.ingest), strict=False))
    near = [server for server in config.api if regions.get(server) == home]
    far = [server for server in config.api if server not in near]
    return [some[(turn + step) % len(some)] for some in (near, far) for step in range(len(some))]


class IncompleteError(UnavailableError):
    """A consumer's result that stands only if no server gives a whole one in time."""

    def __init__(self, reason: str, result: Any) -> None:
        super().__init__(reason)
        self.result = result


class Scanner:
    """Spreads the clusters over the servers. A scan that is cut short starts again on the next server."""

    def __init__(self, kind: str, name: str, clusters: Sequence[str], blocks: dict[str, int]) -> None:
        self._client = Client()
        self._root = f"/v1/experiments/{segment(name)}"
        self._tail = f"{kind}?{urlencode(blocks)}"
        self._clusters = self._client.get(self._root + "/clusters", type=list[str], cluster=clusters)
        self._measurements: dict[str, int] = {}
        self._stopped = threading.Event()
        self._homes: dict[str, str] = {}
        if self._client.config.regions_by_address:
            with suppress(InputError):  # A credential for only some clusters may not ask.
                homes = self._client.get("/v1/homes", type=HomesView).homes
                self._homes = {cluster: home.region for home in homes for cluster in home.clusters}

    def each(self, consume: Callable[[str, Iterator[Event]], T]) -> list[T]:
        with ThreadPoolExecutor(SCANS_A_SERVER * len(self._client.config.api)) as pool:
            futures = [
                pool.submit(self._scan, turn, cluster, consume) for turn, cluster in enumerate(self._clusters)
            ]
            try:
                while (state := wait(futures, PROGRESS_EVERY_S, FIRST_EXCEPTION)).not_done:
                    for future in state.done:
                        future.result()
                    measurements = sum(list(self._measurements.values()))
                    note(f"{len(state.done)} of {len(futures)} clusters, {measurements:,} measurements")
                return [future.result() for future in futures]
            finally:
                self._stopped.set()
                pool.shutdown(cancel_futures=True)

    def _scan(self, turn: int, cluster: str, consume: Callable[[str, Iterator[Event]], T]) -> T:
        servers = in_turn(self._client.config, turn, self._homes.get(cluster, ""))
        deadline = None
        incomplete: T | None = None
        while True:
            problems = []
            for server in servers:
                try:
                    with closing(self._events(server, cluster)) as events:
                        return consume(cluster, events)
                except UnavailableError as error:
                    problems.append(f"\n  {server}: {error}")
                    if isinstance(error, IncompleteError):
                        incomplete = error.result
            deadline = deadline or time.monotonic() + self._client.patience_s
            if time.monotonic() >= deadline or self._stopped.wait(RETRY_PAUSE_S):
                if incomplete is not None:
                    return incomplete
                raise UnavailableError(f"No server could read the log of {cluster}.{''.join(problems)}")

    def _events(self, server: str, cluster: str) -> Generator[Event, None, None]:
        """It ends only by raising, so a consumer returns at its last event."""
        path = f"{self._root}/clusters/{segment(cluster)}/{self._tail}"
        with closing(self._client.lines(server, path)) as lines:
            while not self._stopped.is_set() and (line := next(lines, None)):
                match event := line.strip() and decode_answer(line, Event):
                    case Failed():
                        raise UnavailableError(event.error)
                    case Progress():
                        self._measurements[cluster] = event.measurements
                    case Audited() | Chunk() | Exported():
                        yield event
        raise UnavailableError("its answer was cut short")
