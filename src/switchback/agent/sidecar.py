"""The agent's parts, wired together."""

import asyncio
import contextlib
import hashlib
import logging
import os
import resource
import signal
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from aiohttp import web

from switchback.agent.apps.port import Port
from switchback.agent.apps.receipts import Receipts
from switchback.agent.apps.signed_stamps import Signer
from switchback.agent.cache.container import leave_first_process
from switchback.agent.cache.notice import CacheName
from switchback.agent.cache.observer import CacheObserver
from switchback.agent.cache.reconciler import Reconciler
from switchback.agent.cache.targets import Target
from switchback.agent.cache.watchdog import Duty, Orders, Watchdog
from switchback.agent.http_errors import application
from switchback.agent.monitor import Monitor
from switchback.agent.shipper import Shipper
from switchback.agent.state_dir import StateDir
from switchback.agent.stream import AgentStream, open_stream, surroundings_of
from switchback.clock import SECOND_US
from switchback.config import ClientConfig
from switchback.errors import InputError, UnavailableError
from switchback.node.halt_file import HaltFile
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.orphans import adopt_orphans, boot_id, new_folder, nursery_path
from switchback.service.listener import MAX_CONNECTIONS, bind, serving
from switchback.wire.addresses import address_of

CLOSE_TIMEOUT_S = 5.0
_CHECK_EVERY_S = 0.5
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
    inherited = leave_first_process()
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, max(soft, 4 * MAX_CONNECTIONS)), hard))
    nursery = nursery_path(options.state_dir, options.config.authority, options.cluster)
    state_dir = StateDir(nursery / f"agent-{hashlib.sha256(options.name.encode()).hexdigest()[:16]}")
    silence_s, target, watchdog = 2 * options.max_gap_us / SECOND_US, options.target, None
    try:
        while True:
            with _locked(state_dir, options):
                # First, since the last agent's watchdog leaves once we have the lock, and the rest can fail.
                if target and not watchdog:
                    cache = CacheName(options.config, options.cluster, options.name)
                    orders = Orders(os.getpid(), str(state_dir.path), target, silence_s, cache)
                    watchdog = Watchdog(orders, Duty(state_dir.owed()), inherited)
                if not asyncio.run(_serve(options, state_dir, watchdog)):
                    return
    finally:
        if watchdog and watchdog.duty.debt:
            watchdog.release(silence_s)  # A container may end with its agent.


@contextlib.contextmanager
def _locked(state_dir: StateDir, options: Options) -> Iterator[None]:
    with contextlib.ExitStack() as holding:
        try:
            patience_s = 2 * options.target.timeout_s if options.target else 1.0
            held = holding.enter_context(state_dir.lock(patience_s))
        except OSError as error:
            raise InputError(
                f"The agent cannot keep its state: {error}. Give another --state-dir."
            ) from error
        if not held:
            raise InputError(
                f"An agent named {options.name} is already running for {options.cluster}. "
                "Stop it, or give this one another --name."
            )
        yield


async def _serve(options: Options, state_dir: StateDir, watchdog: Watchdog | None) -> bool:
    """True if it must start again, because its folder was deleted."""
    stopped = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stopped.set)
    surroundings, target = surroundings_of(options.config, options.cluster), options.target
    receipts = Receipts(state_dir.path / "receipts.sqlite", boot_id()) if options.listen else None
    nursery, stream_id = state_dir.path / "spools", os.urandom(16).hex()
    folder = new_folder(nursery, stream_id)
    if not isinstance(folder, DiskFolder):
        raise InputError(f"The agent cannot write in {nursery}. Make room, or give another --state-dir.")
    stream = open_stream(surroundings, folder, stream_id, options.name, "agent" if target else "app")
    reconciler = observer = None
    if target and watchdog:
        actuator = target.open()
        observer = CacheObserver(actuator, options.max_gap_us, options.hit_metric)
        reconciler = Reconciler(
            actuator, observer, stream, state_dir, watchdog, options.poll_us, surroundings.clock
        )
    shipper = Shipper(stream, folder.path, observer, receipts)
    port, monitor = (
        Port(stream, shipper, Signer(state_dir.key()), surroundings.clock),
        Monitor(stream, observer),
    )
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
        log.info("Agent %s of %s keeps its state in %s.", options.name, options.cluster, state_dir.path)
        async with asyncio.TaskGroup() as tasks:
            sending = tasks.create_task(stream.link.run())
            shipping = tasks.create_task(shipper.run())
            keeping = tasks.create_task(reconciler.run()) if reconciler else None
            chores = (
                tasks.create_task(adopt_orphans(nursery, surroundings)),
                tasks.create_task(_watch(stream)),
                tasks.create_task(HaltFile(options.state_dir).watch(stream.on_halt_file)),
            )
            fault = await _until_stopped(stopped, state_dir)
            if reconciler and keeping and watchdog:
                reconciler.stop()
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
    if fault:
        raise UnavailableError(f"The agent has stopped, because it cannot open files: {fault.strerror}.")
    return not stopped.is_set()


async def _until_stopped(stopped: asyncio.Event, state_dir: StateDir) -> OSError | None:
    """Or until its folder is gone, or it can open nothing and so could call no server to hear of a halt."""
    while not stopped.is_set():
        try:
            if state_dir.was_deleted():
                log.warning("%s was deleted, so the agent is starting again.", state_dir.path)
                break
        except OSError as error:
            return error
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stopped.wait(), _CHECK_EVERY_S)
    return None


async def _beat_until_done(watchdog: Watchdog, sending: "asyncio.Task[None]") -> None:
    while not sending.done():
        watchdog.beat(watchdog.duty)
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
