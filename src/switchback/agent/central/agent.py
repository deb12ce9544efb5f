"""An agent that reads a central store: it finds the clusters, and gives each a stream and a reader."""

import asyncio
import contextlib
import hashlib
import logging
import resource
import signal
import time

from switchback.agent.central.health import serve_health
from switchback.agent.central.options import CentralOptions
from switchback.agent.central.queries import spellings
from switchback.agent.central.reader import ClusterReader
from switchback.agent.central.store import ANY_PART, Answer, QueryRefusedError, Store
from switchback.agent.preview import Previewer
from switchback.agent.series.source import MAX_SOURCES, Source, warn_once
from switchback.agent.series.sources import Sources
from switchback.agent.state_dir import StateDir
from switchback.agent.stream import link_config_of
from switchback.clock import SECOND_US
from switchback.errors import InputError, SwitchbackError
from switchback.node.spool.orphans import adopt_orphans, cluster_spools_path
from switchback.service.logs import add_task_fields
from switchback.wire.limits import check_cluster_name
from switchback.wire.node_report import NodeReport
from switchback.wire.source_names import name_of

_QUERIES_AT_ONCE = 4
"""Of the 20 that Prometheus runs by default."""
_LISTED_WITHIN_S = 3600

log = logging.getLogger("switchback")


def run(options: CentralOptions) -> None:
    """Until SIGTERM or SIGINT."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, max(soft, 16 * MAX_SOURCES)), hard))
    try:
        asyncio.run(_Agent(options).run())
    except* SwitchbackError as errors:
        raise errors.exceptions[0] from None


class _Agent:
    def __init__(self, options: CentralOptions) -> None:
        self._options, self._store = options, Store(options.url)
        self._clusters: dict[str, asyncio.Task[None]] = {}
        self._sources: set[Source] = set()
        self._labels: dict[str, str] = {}
        self._stop, self._turns = asyncio.Event(), asyncio.Semaphore(_QUERIES_AT_ONCE)

    async def run(self) -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, self._stop.set)
        async with self._store, serve_health(self._options, self._sources), asyncio.TaskGroup() as tasks:
            folder = self._state_dir("CLUSTER").path
            log.info("Agent %s keeps its state in %s.", self._options.name, folder)
            # Those of its last run, so that an outage of the store is named in them.
            known = [each.parent.name for each in folder.parent.parent.glob(f"*/{folder.name}")]
            self._open([self._options.cluster] if self._options.cluster else known, tasks)
            finding = tasks.create_task(self._find_clusters(tasks))
            await self._stop.wait()
            finding.cancel()

    async def _find_clusters(self, tasks: asyncio.TaskGroup) -> None:
        """It ends the agent if the first answer shows that the address or the credentials are wrong.

        A list may be partial, so that one failed store holds up only its own clusters.
        """
        options, said, is_first = self._options, "", True
        listed_s = time.monotonic()
        while True:
            asked_s = time.monotonic()
            try:
                self._labels |= spellings((await self._list("labels")).data)
                listed = await self._list(f"label/{self._labels.get(options.by, options.by)}/values")
                names = listed.data
                problem = "" if names else f"No series in Prometheus has the label {options.by}. Check --by."
                unseen_us = int((time.monotonic() - listed_s) * SECOND_US) + options.wait_us
                self._open([] if options.cluster else names, tasks, 0 if is_first else unseen_us)
                listed_s = listed_s if listed.warnings else asked_s
            except SwitchbackError as error:
                if is_first and isinstance(error, InputError) and not isinstance(error, QueryRefusedError):
                    raise
                problem = str(error)
            if problem != said:
                log.warning("%s", problem or "Prometheus lists its clusters again.")
            said, is_first = problem, False
            await asyncio.sleep(options.every_us / SECOND_US)

    async def _list(self, path: str) -> Answer[list[str]]:
        now_s = int(time.time())
        span = {"start": str(now_s - _LISTED_WITHIN_S), "end": str(now_s + 1)}
        return await self._store.ask(path, span | ANY_PART, list[str])

    def _open(self, clusters: list[str], tasks: asyncio.TaskGroup, unseen_us: int = 0) -> None:
        for cluster in (each for each in clusters if each not in self._clusters):
            try:
                check_cluster_name(cluster)
            except InputError as error:
                warn_once(f"A value of {self._options.by} is left out: {error}")
                continue
            if len(self._clusters) >= MAX_SOURCES:
                return warn_once(
                    f"{self._options.by} has over {MAX_SOURCES:,} values. The rest are left out."
                )
            self._clusters[cluster] = tasks.create_task(self._follow(cluster, unseen_us))

    def _state_dir(self, cluster: str) -> StateDir:
        options = self._options
        digest = hashlib.sha256(f"{options.name} {options.by}".encode()).hexdigest()[:16]
        cluster_dir = cluster_spools_path(options.state_dir, options.config.authority, cluster)
        return StateDir(cluster_dir / f"agent-{digest}")

    async def _follow(self, cluster: str, unseen_us: int) -> None:
        add_task_fields(cluster=cluster)
        options, state_dir = self._options, self._state_dir(cluster)
        link_config, spools = link_config_of(options.config, cluster), state_dir.path / "spools"
        async with contextlib.AsyncExitStack() as holding:
            state_dir.hold(holding, options.name, cluster)
            sources = Sources(link_config, spools, options.name)
            source = await holding.enter_async_context(sources.opened(name_of(options.url.rstrip("/"))))
            self._sources.add(source)
            reader = ClusterReader(source, self._store, self._labels, self._turns, options, unseen_us)
            previewer = Previewer(source, None, reader)
            source.describe = lambda: NodeReport((), reads_series=True, preview=previewer.answer)
            async with asyncio.TaskGroup() as tasks:
                work = reader.run(), previewer.run(), _answer(source), adopt_orphans(spools, link_config)
                running = [tasks.create_task(each) for each in work]
                await self._stop.wait()
                for each in running:
                    each.cancel()
            source.end("handed_over")


async def _answer(source: Source) -> None:
    """`create --check` is waiting."""
    while await source.cut_wanted.wait():
        source.cut_wanted.clear()
        source.report_now()
