"""The agent's parts, wired together."""

import asyncio
import contextlib
import hashlib
import logging
import os
import signal
import socket
from functools import partial
from pathlib import Path
from random import Random
from typing import Literal, NamedTuple

from aiohttp import web

from switchback.agent.answers import application
from switchback.agent.home import Home
from switchback.agent.http import Port
from switchback.agent.keeper import Keeper
from switchback.agent.monitor import Monitor
from switchback.agent.receipts import Receipts
from switchback.agent.shipper import Shipper
from switchback.agent.stream import AgentSpool, AgentStream
from switchback.agent.targets import Target
from switchback.agent.tickets import Notary
from switchback.agent.watchdog import Orders, Watchdog
from switchback.agent.witness import Testimony, Witness
from switchback.clock import SECOND_US, SystemClock
from switchback.config import ClientConfig
from switchback.errors import InputError, UnavailableError
from switchback.node import tls
from switchback.node.cutlog import Origin
from switchback.node.folder import DiskFolder, Folder, MemoryFolder, make_private
from switchback.node.nursery import adopt_orphans, boot_id, new_folder, nursery_path
from switchback.node.surroundings import Surroundings
from switchback.service.listener import bind, serving
from switchback.wire.addresses import address_of
from switchback.wire.vouch import CacheReport

CLOSE_TIMEOUT_S = 5.0
RETIRE_TIMEOUT_S = 10.0
_COMPLAIN_AFTER_S = 3.0

log = logging.getLogger("switchback")


class Options(NamedTuple):
    config: ClientConfig
    cluster: str
    name: str
    state_dir: Path | None
    target: Target | None
    poll_us: int
    hit_metric: str | None
    listen: tuple[str, int] | None
    monitor: tuple[str, int] | None
    """A port for health and metrics alone."""
    token: str | None

    @property
    def max_gap_us(self) -> int:
        """Half the watchdog's patience, so that a span in which it acted is never vouched for."""
        return self.poll_us + (int(self.target.timeout_s * SECOND_US) if self.target else 0)


def run(options: Options) -> None:
    """Until SIGTERM or SIGINT."""
    home = _open_home(options)
    patience_s = 2 * options.target.timeout_s if options.target and home.owed() else 1.0
    with home.lock(patience_s) as held:
        if not held:
            raise InputError(
                f"An agent named {options.name} is already running for {options.cluster}. "
                "Stop it, or give this one another --name."
            )
        # First, since the last agent's watchdog leaves once we have the lock, and what follows can fail.
        silence_s = 2 * options.max_gap_us / SECOND_US
        target = options.target
        watchdog = Watchdog(Orders(os.getpid(), str(home.path), target, silence_s)) if target else None
        asyncio.run(_serve(options, home, watchdog))


async def retire(config: ClientConfig, cluster: str, name: str) -> None:
    stream = _open_stream(_surroundings(config, cluster), MemoryFolder(), os.urandom(16).hex(), name, "app")
    sending = asyncio.create_task(stream.link.run())
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(RETIRE_TIMEOUT_S):
            while not stream.ready:
                await stream.news.wait()
                stream.news.clear()
    if now := stream.now():
        stream.spool.cut_rows((), Testimony(CacheReport(retired_us=now.high_us)), now.low_us)
    if not (await stream.close(sending, RETIRE_TIMEOUT_S if now else 0) and now):
        raise UnavailableError(f"No server confirmed it: {stream.link.dialer.problem}. Try again.")


def _open_home(options: Options) -> Home:
    nursery = nursery_path(options.state_dir, options.config.authority, options.cluster)
    path = nursery / f"agent-{hashlib.sha256(options.name.encode()).hexdigest()[:16]}"
    try:
        for folder in (nursery.parent, nursery, path):
            make_private(folder)
    except OSError as error:
        raise InputError(f"The agent cannot keep its state: {error}. Give another --state-dir.") from error
    return Home(path)


def _surroundings(config: ClientConfig, cluster: str) -> Surroundings:
    if not config.ingest or not config.node_token:
        raise InputError("An agent needs `ingest` and `node_token` in its client configuration.")
    opener = partial(tls.open_tls, config.tls())
    return Surroundings(cluster, config.node_token, config.ingest, opener, SystemClock(), Random())


def _open_stream(
    surroundings: Surroundings, folder: Folder, stream: str, name: str, role: Literal["app", "agent"]
) -> AgentStream:
    now_us = surroundings.clock.monotonic_us()
    origin = Origin(stream, name, role, boot_id(), now_us, surroundings.clock.wall_us() - now_us)
    spool = AgentSpool(folder, origin)
    spool.log([])
    return AgentStream(surroundings, spool)


async def _serve(options: Options, home: Home, watchdog: Watchdog | None) -> None:
    stopped = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stopped.set)
    surroundings, target = _surroundings(options.config, options.cluster), options.target
    receipts = Receipts(home.path / "receipts.sqlite", boot_id()) if options.listen else None
    nursery, stream_id = home.path / "spools", os.urandom(16).hex()
    folder = new_folder(nursery, stream_id)
    if not isinstance(folder, DiskFolder):
        raise InputError(f"The agent cannot write in {nursery}. Make room, or give another --state-dir.")
    stream = _open_stream(surroundings, folder, stream_id, options.name, "agent" if target else "app")
    keeper = witness = None
    if target and watchdog:
        actuator = target.open()
        witness = Witness(actuator, options.max_gap_us, options.hit_metric)
        keeper = Keeper(actuator, witness, stream, home, watchdog.beat, options.poll_us, surroundings.clock)
    shipper = Shipper(stream, folder.path, witness, receipts)
    port, monitor = Port(stream, shipper, Notary(home.key()), surroundings.clock), Monitor(stream, witness)
    sites = (
        (options.listen, port.routes(), "--listen", "Listening on http://%s for apps."),
        (options.monitor, list[web.RouteDef](), "--monitor", "Serving http://%s for health and metrics."),
    )

    async with contextlib.AsyncExitStack() as listening:
        try:
            for address, routes, option, announcement in sites:
                if address:
                    app = application(monitor.beside(routes), options.token, monitor.statuses)
                    listener = _bind(*address, option)
                    await listening.enter_async_context(serving(app, listener))
                    log.info(announcement, address_of(*listener.getsockname()[:2]))
        except InputError:
            folder.destroy()
            raise
        log.info("Agent %s of %s keeps its state in %s.", options.name, options.cluster, home.path)
        async with asyncio.TaskGroup() as tasks:
            sending = tasks.create_task(stream.link.run())
            shipping = tasks.create_task(shipper.run())
            keeping = tasks.create_task(keeper.run()) if keeper else None
            chores = (
                tasks.create_task(adopt_orphans(nursery, surroundings)),
                tasks.create_task(_watch(stream)),
            )
            await stopped.wait()
            if keeper and keeping and watchdog:
                keeper.stop()
                await keeping
                tasks.create_task(_beat_until_done(watchdog, sending))
            await listening.aclose()
            shipper.stop()
            await shipping
            for chore in chores:
                chore.cancel()
            if not await stream.close(sending, CLOSE_TIMEOUT_S):
                log.warning("No server answered. The next agent with this name will send the rest.")
    if receipts:
        receipts.close()


async def _beat_until_done(watchdog: Watchdog, sending: "asyncio.Task[None]") -> None:
    while not sending.done():
        watchdog.beat()
        await asyncio.wait([sending], timeout=0.1)


async def _watch(stream: AgentStream) -> None:
    said = ""
    while True:
        await asyncio.sleep(_COMPLAIN_AFTER_S)
        problem = "" if stream.link.connected else stream.link.dialer.problem
        if bool(problem) != bool(said):
            log.warning("%s", f"No server can be reached: {problem}" if problem else "A server is back.")
        said = problem


def _bind(host: str, port: int, option: str) -> socket.socket:
    try:
        return bind(host, port)
    except OSError as error:
        raise InputError(f"Cannot listen on {address_of(host, port)}: {error}. Change {option}.") from error
