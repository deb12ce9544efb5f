"""The parts of an agent for a shared target, wired together."""

import asyncio
import logging
import time
from pathlib import Path
from typing import NamedTuple

from switchback.agent.options import Options
from switchback.agent.shared.names import clusters_matching
from switchback.agent.shared.streams import SharedStreams
from switchback.agent.shipper import Shipper
from switchback.agent.state_dir import StateDir
from switchback.agent.stream import CLOSE_TIMEOUT_S, AgentStream, link_config_of, open_stream
from switchback.agent.targets.driver import Driver
from switchback.agent.targets.membership import Membership
from switchback.agent.targets.observer import Observer
from switchback.agent.targets.specs import Spec
from switchback.agent.targets.watchdog import Watch
from switchback.clock import SystemClock
from switchback.errors import InputError, UnavailableError
from switchback.node.halt_file import HaltFile
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.orphans import adopt_orphans, new_folder
from switchback.wire.limits import new_stream_id
from switchback.wire.node_report import NodeReport
from switchback.wire.vouch import Sharing

_LIST_EVERY_S, _TRAFFIC_EVERY_S = 2.0, 10.0

log = logging.getLogger("switchback")


class _Link(NamedTuple):
    stream: AgentStream
    shipper: Shipper
    sending: asyncio.Task[None]
    shipping: asyncio.Task[None]


class SharedAgent:
    def __init__(self, options: Options, state_dir: StateDir, watch: Watch, membership: Membership) -> None:
        assert isinstance(options.target, Spec)
        target, clock = options.target.open(), SystemClock()
        observer = Observer(target.settings, options.max_gap_us, None)
        self._options, self._watch, self._spools = options, watch, state_dir.path / "spools"
        self._drives = tuple(target.settings)
        self._streams = SharedStreams(options.name, Sharing(options.cluster, self._drives), observer, clock)
        self._driver = Driver(
            target, observer, self._streams, state_dir, watch, membership, options.poll_us, clock
        )
        self._asked_s = 0.0
        self._links: list[_Link] = []
        self._chores: list[asyncio.Task[None]] = []

    async def run_until(self, stopped: asyncio.Task[OSError | None]) -> None:
        async with asyncio.TaskGroup() as tasks:
            # Those of its last run, in case no server lists them. A stream keeps its last answer beside them.
            for folder in self._spools.glob("[!.]*"):
                self._open(folder.name, tasks)
            self._chores += [
                tasks.create_task(self._follow_clusters(tasks)),
                tasks.create_task(HaltFile(self._options.state_dir).watch(self._streams.on_halt_file)),
            ]
            driving = tasks.create_task(self._driver.run())
            await asyncio.wait([stopped])
            self._driver.stop()
            await driving
            for chore in self._chores:
                chore.cancel()
            closing = asyncio.gather(*map(_close, self._links))
            while not closing.done():
                self._watch.beat(self._watch.duty)
                await asyncio.wait([closing], timeout=0.1)
            if not all(closing.result()):
                log.warning("No server answered. The next agent with this name will send the rest.")

    async def _follow_clusters(self, tasks: asyncio.TaskGroup) -> None:
        said, pattern = "", self._options.cluster
        while True:
            try:
                for cluster in await clusters_matching(self._options.config, pattern):
                    self._open(cluster, tasks)
                self._streams.is_listed = True
                await self._learn_of_traffic()
                problem = "" if self._links else f"No cluster matches {pattern} yet. Start its apps."
            except UnavailableError as error:
                problem = str(error)
            if problem and problem != said:
                log.warning("%s", problem)
            said = problem
            await asyncio.sleep(_LIST_EVERY_S)

    async def _learn_of_traffic(self) -> None:
        """That asks every owner, so it is done only while some cluster is left out, and seldom."""
        if self._streams.left_out() and time.monotonic() - self._asked_s >= _TRAFFIC_EVERY_S:
            self._asked_s, options = time.monotonic(), self._options
            self._streams.busy = {*await clusters_matching(options.config, options.cluster, busy=True)}
            self._streams.news.set()

    def _open(self, cluster: str, tasks: asyncio.TaskGroup) -> None:
        if cluster in self._streams.by_cluster:
            return
        link_config, stream_id = (
            link_config_of(self._options.config, cluster),
            new_stream_id(first_shard=True),
        )
        spools: Path = self._spools / cluster
        if not isinstance(folder := new_folder(spools, stream_id), DiskFolder):
            raise InputError(f"The agent cannot write in {spools}. Make room, or give another --state-dir.")
        stream = open_stream(link_config, folder, stream_id, self._options.name, "agent")
        stream.describe = lambda: NodeReport((), self._drives)
        shipper = Shipper(stream, folder.path, self._streams.add(cluster, stream), None)
        running = tasks.create_task(stream.link.run()), tasks.create_task(shipper.run())
        self._links.append(_Link(stream, shipper, *running))
        self._chores.append(tasks.create_task(adopt_orphans(spools, link_config)))
        log.info("%s shares it.", cluster)


async def _close(link: _Link) -> bool:
    link.shipper.stop()
    await link.shipping
    return await link.stream.close(link.sending, CLOSE_TIMEOUT_S)
