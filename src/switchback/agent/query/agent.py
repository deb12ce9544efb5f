"""An agent that runs a query: it finds the clusters, and gives each a stream and a reader."""

import asyncio
import contextlib
import hashlib
import logging
import signal
from pathlib import Path
from typing import NamedTuple

from switchback.agent.query.command import Query
from switchback.agent.query.reader import follow
from switchback.agent.series.source import MAX_SOURCES, warn_once
from switchback.agent.series.sources import Sources, run_with_room
from switchback.agent.shared.names import clusters_matching, is_pattern
from switchback.agent.state_dir import StateDir
from switchback.agent.stream import link_config_of
from switchback.config import ClientConfig
from switchback.errors import UnavailableError
from switchback.node.spool.orphans import adopt_orphans, cluster_spools_path
from switchback.service.logs import add_task_fields
from switchback.wire.queries import PREFIX

_LIST_EVERY_S = 2.0

log = logging.getLogger("switchback")


class QueryOptions(NamedTuple):
    config: ClientConfig
    name: str
    state_dir: Path | None
    clusters: str
    """A name or a pattern."""
    command: list[str]
    timeout_s: float
    arrives_within_us: int


def run(options: QueryOptions) -> None:
    """Until SIGTERM or SIGINT."""
    run_with_room(_run(options))


async def _run(options: QueryOptions) -> None:
    stop, query = asyncio.Event(), Query(options.command, options.timeout_s)
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    followed: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while not stop.is_set():
            for cluster in (each for each in await _clusters(options) if each not in followed):
                if len(followed) < MAX_SOURCES:
                    followed[cluster] = tasks.create_task(_follow(cluster, query, options))
                else:
                    warn_once(f"Over {MAX_SOURCES:,} clusters match. The rest are left out.")
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), _LIST_EVERY_S)
        for each in followed.values():
            each.cancel()


async def _clusters(options: QueryOptions) -> list[str]:
    if not is_pattern(options.clusters):
        return [options.clusters]
    try:
        if not (found := await clusters_matching(options.config, options.clusters)):
            warn_once(f"No cluster matches {options.clusters} yet. Start its apps or its agent.")
    except UnavailableError as error:
        warn_once(str(error))
        return []
    return found


async def _follow(cluster: str, query: Query, options: QueryOptions) -> None:
    add_task_fields(cluster=cluster)
    digest = hashlib.sha256((PREFIX + options.name).encode()).hexdigest()[:16]
    cluster_dir = cluster_spools_path(options.state_dir, options.config.authority, cluster)
    state_dir, link_config = (
        StateDir(cluster_dir / f"agent-{digest}"),
        link_config_of(options.config, cluster),
    )
    async with contextlib.AsyncExitStack() as holding, asyncio.TaskGroup() as tasks:
        state_dir.hold(holding, options.name, cluster)
        log.info("Agent %s keeps its state in %s.", options.name, state_dir.path)
        tasks.create_task(adopt_orphans(spools := state_dir.path / "spools", link_config))
        await follow(Sources(link_config, spools, options.name), query, options.arrives_within_us)
