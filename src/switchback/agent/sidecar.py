"""The agent's parts, wired together."""

import asyncio
import contextlib
import hashlib
import logging
import os
import resource
import shutil
import signal
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web

from switchback.agent.apps.handover import keep_clients
from switchback.agent.apps.port import Port
from switchback.agent.apps.receipts import Receipts
from switchback.agent.apps.signed_stamps import Signer
from switchback.agent.http_errors import application
from switchback.agent.monitor import Monitor
from switchback.agent.options import Options
from switchback.agent.preview import Previewer
from switchback.agent.series.receiver import LINE_KEPT_S, Receiver, refusal
from switchback.agent.series.scraper import Scraper
from switchback.agent.series.source import MAX_SOURCES
from switchback.agent.series.sources import Sources
from switchback.agent.shipper import Shipper
from switchback.agent.state_dir import StateDir
from switchback.agent.stream import CLOSE_TIMEOUT_S, AgentStream, link_config_of, open_stream
from switchback.agent.targets.container import leave_first_process
from switchback.agent.targets.driver import Driver
from switchback.agent.targets.membership import Membership
from switchback.agent.targets.notice import TargetName
from switchback.agent.targets.observer import Observer
from switchback.agent.targets.specs import Spec, ValkeySpec
from switchback.agent.targets.valkey.follower import Follower
from switchback.agent.targets.valkey.topology import MAX_MEMBERS, Deployment, Topology
from switchback.agent.targets.watchdog import Duty, Orders, Watch, Watchdog
from switchback.errors import InputError, SwitchbackError, UnavailableError
from switchback.node.halt_file import HaltFile
from switchback.node.spool.boot import this_boot
from switchback.node.spool.folder import DiskFolder
from switchback.node.spool.orphans import adopt_orphans, cluster_spools_path, new_folder
from switchback.service.listener import MAX_CONNECTIONS, serving
from switchback.service.logs import add_task_fields
from switchback.service.sockets import bind
from switchback.wire.addresses import address_of
from switchback.wire.limits import new_stream_id
from switchback.wire.messages import Role
from switchback.wire.node_report import NodeReport

_CHECK_EVERY_S = 0.5
_COMPLAIN_AFTER_S = 3.0

log = logging.getLogger("switchback")


def run(options: Options) -> None:
    """Until SIGTERM or SIGINT."""
    inherited = leave_first_process()
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (min(hard, max(soft, 4 * MAX_CONNECTIONS + 8 * MAX_SOURCES)), hard)
    )
    watchdog = Watchdog(inherited)
    try:
        asyncio.run(_until_signalled(options, watchdog))
    except* SwitchbackError as errors:
        first: BaseException = errors
        while isinstance(first, BaseExceptionGroup):
            first = first.exceptions[0]
        raise first from None
    finally:
        if watchdog.has_pending:
            watchdog.release(options.silence_s)  # A container may end with its agent.


async def _until_signalled(options: Options, watchdog: Watchdog) -> None:
    loop, membership = asyncio.get_running_loop(), Membership()
    loop.set_default_executor(ThreadPoolExecutor(4 * MAX_MEMBERS))  # A cache that hangs holds up no other.
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, membership.stop.set)
    await _run_named(options, watchdog, membership)


async def _run_named(
    options: Options, watchdog: Watchdog, membership: Membership, spools: Path | None = None
) -> None:
    """All that goes on under one name: the agent's own, or that of a server in the deployment it follows."""
    cluster_dir = cluster_spools_path(options.state_dir, options.config.authority, options.cluster)
    state_dir = StateDir(cluster_dir / f"agent-{hashlib.sha256(options.name.encode()).hexdigest()[:16]}")
    target, watch, known = options.target, None, None
    while not membership.stop.is_set():
        with contextlib.ExitStack() as holding:
            await asyncio.to_thread(
                state_dir.hold, holding, options.name, options.cluster, 2 * options.timeout_s
            )
            # First, since the last agent's watchdog leaves once we have the lock, and the rest can fail.
            if isinstance(target, Spec) and not watch:
                named = TargetName(options.config, options.cluster, options.name)
                orders = Orders(os.getpid(), str(state_dir.path), target, options.silence_s, named)
                watch = watchdog.watch(orders, Duty(state_dir.owed()))
            known = await _serve(options, state_dir, watchdog, watch, membership, spools, known)
            if watch and membership.left:
                watchdog.forget(watch)
                if not watch.duty.pending:
                    shutil.rmtree(state_dir.path, ignore_errors=True)
                watch = None
    if spools and watch and not watch.duty.pending:  # The agent may go on without a driver for this server.
        watch.beat(Duty(watch.duty.pending, watch.duty.reached, driven=False))


async def _serve(
    options: Options,
    state_dir: StateDir,
    watchdog: Watchdog,
    watch: Watch | None,
    membership: Membership,
    shared_spools: Path | None,
    known: Topology | None,
) -> Topology | None:
    """Until it is stopped, or its folder is deleted. A deployment's servers share one spool folder.

    Returns what it last knew of a deployment, to be given back as `known`.
    """
    link_config, target = link_config_of(options.config, options.cluster), options.target
    receipts = Receipts(state_dir.path / "receipts.sqlite", this_boot()) if options.listen else None
    spools, stream_id = shared_spools or state_dir.path / "spools", new_stream_id(first_shard=True)
    folder = new_folder(spools, stream_id)
    if not isinstance(folder, DiskFolder):
        raise InputError(f"The agent cannot write in {spools}. Make room, or give another --state-dir.")
    role: Role = "agent" if target else "app" if options.listen else "reader"
    stream = open_stream(link_config, folder, stream_id, options.name, role, takes_calls=bool(receipts))
    sources = Sources(link_config, spools, options.name)
    if role != "reader":
        stream.protect_itself()
        sources.protects = stream
    scraper = Scraper(options.scraping, sources) if options.scraping else None
    receiver = Receiver(stream, sources) if options.otlp else None
    readers = [each for each in (scraper, receiver) if each]

    async def drive(address: str, server: ValkeySpec, its_membership: Membership) -> None:
        add_task_fields(cache=address)
        its_options = options._replace(
            name=address, target=server, listen=None, monitor=None, scraping=None, otlp=None
        )
        await _run_named(its_options, watchdog, its_membership, spools)

    driver: Follower | Driver | None = None
    observer = None
    if isinstance(target, Deployment):
        driver = Follower(target, stream, state_dir, drive, known, options.hit_metric is not None)
        observer = driver.observer
    elif target and watch:
        opened = target.open()
        observer = Observer(opened.settings, options.max_gap_us, options.hit_metric)
        if membership.absent_us:
            observer.note_absence(*membership.absent_us, membership.unlisted_us, membership.left_as)
        driver = Driver(
            opened, observer, stream, state_dir, watch, membership, options.poll_us, link_config.clock
        )
    shipper = Shipper(stream, folder.path, observer, receipts)
    keep_clients(state_dir.path, shipper.clients, link_config.clock)
    signer = Signer()
    port = Port(stream, shipper, signer, link_config.clock)
    drives = tuple(opened.settings) if isinstance(driver, Driver) else ()
    previewer = Previewer(stream, scraper, receiver)
    stream.describe = lambda: NodeReport(
        port.asked, drives, bool(options.listen), bool(readers), previewer.answer
    )

    async with contextlib.AsyncExitStack() as listening:
        if options.listen or options.monitor or options.otlp:
            monitor = Monitor(stream, lambda: driver.observers if driver else [], sources.open)
            try:
                await _listen(listening, options, port, monitor, receiver)
            except InputError:
                folder.destroy()
                raise
        log.info("Agent %s of %s keeps its state in %s.", options.name, options.cluster, state_dir.path)
        async with asyncio.TaskGroup() as tasks:
            sending = tasks.create_task(stream.link.run())
            shipping = tasks.create_task(shipper.run())
            driving = tasks.create_task(driver.run()) if driver else None
            reading = [tasks.create_task(each.run()) for each in readers]
            chores = [tasks.create_task(HaltFile(options.state_dir).watch(stream.on_halt_file))]
            if readers:
                chores.append(tasks.create_task(previewer.run()))
            if not shared_spools:
                chores += map(tasks.create_task, (adopt_orphans(spools, link_config), _watch(stream)))
            fault = await _until_stopped(membership.stop, state_dir)
            for each in readers:
                each.stop()
            if driver and driving:
                driver.stop()
                await driving
            if watch:
                tasks.create_task(_beat_until_done(watch, sending))
            await listening.aclose()
            await asyncio.gather(*reading)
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
    return driver.topology if isinstance(driver, Follower) else None


async def _listen(
    listening: contextlib.AsyncExitStack,
    options: Options,
    port: Port,
    monitor: Monitor,
    receiver: Receiver | None,
) -> None:
    tls = options.tls
    for address, routes, option, announcement in (
        (options.listen, port.routes(), "--listen", "Listening on %s for apps."),
        (options.monitor, list[web.RouteDef](), "--monitor", "Serving %s for health and metrics."),
    ):
        if address:
            app = application(monitor.beside(routes), options.token, monitor.statuses)
            listener = _bind(*address, option)
            await listening.enter_async_context(serving(app, listener, tls))
            log.info(announcement, _url_of(listener, tls))
    if options.otlp and receiver:
        listener = _bind(*options.otlp, "--otlp")
        app = application(receiver.routes(), options.token, monitor.statuses, refusal)
        await listening.enter_async_context(serving(app, listener, tls, LINE_KEPT_S))
        log.info("Taking OTLP at %s/v1/metrics.", _url_of(listener, tls))


def _url_of(listener: socket.socket, tls: ssl.SSLContext | None) -> str:
    return f"{'https' if tls else 'http'}://{address_of(*listener.getsockname()[:2])}"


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


async def _beat_until_done(watch: Watch, sending: "asyncio.Task[None]") -> None:
    while not sending.done():
        watch.beat(watch.duty)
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
