"""`connect` and the `Node` that it returns: a stream, given this process's thread, sockets and disk."""

import asyncio
import inspect
import logging
import os
import socket
from collections.abc import Callable, Coroutine, Mapping
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, Literal, NamedTuple

import msgspec

from switchback.clock import SECOND_US, Clock, Interval, SystemClock
from switchback.config import ClientConfig, load_config
from switchback.errors import InputError
from switchback.node._request import PinBase
from switchback.node.cutlog import Origin
from switchback.node.dialer import Connection
from switchback.node.folder import DiskFolder
from switchback.node.halt_file import HaltFile
from switchback.node.nursery import boot_id, new_folder, nursery_path
from switchback.node.process import EXIT_TIMEOUT_S, process
from switchback.node.request import Gate
from switchback.node.restores import RestoreNotices
from switchback.node.runtime import CallbackThread, OnFlip, Runtime
from switchback.node.spool import DEFAULT_SPOOL_BYTES, MIN_SPOOL_BYTES, Spool
from switchback.node.stream import Stats, Stream
from switchback.node.surroundings import Surroundings
from switchback.wire.limits import check_cluster_name, check_label

STUCK_LOOP_S = 2.0
RETRY_START_US = SECOND_US

_log = logging.getLogger("switchback")


class _Options(NamedTuple):
    cluster: str
    config: ClientConfig
    name: str | None
    role: Literal["app", "cache"]
    nursery: Path
    spool_bytes: int
    float32: tuple[str, ...]
    on_flip: OnFlip | None
    clock: Clock


def connect(
    cluster: str,
    *,
    config: ClientConfig | str | os.PathLike[str] | None = None,
    name: str | None = None,
    role: Literal["app", "cache"] = "app",
    spool_dir: str | os.PathLike[str] | None = None,
    spool_bytes: int = DEFAULT_SPOOL_BYTES,
    metric_types: Mapping[str, str] | None = None,
    on_flip: OnFlip | None = None,
    clock: Clock | None = None,
) -> "Node":
    """Start a node of `cluster`. Returns at once, whether or not a server is up. See docs/sdk.md."""
    check_cluster_name(cluster)
    if name is not None:
        check_label("A node's name", name)
    if role not in ("app", "cache"):
        raise InputError(f"The role {role!r} is unknown. Use 'app' or 'cache'.")
    if not isinstance(spool_bytes, int) or spool_bytes < MIN_SPOOL_BYTES:
        raise InputError(f"spool_bytes must be a whole number, at least {MIN_SPOOL_BYTES}.")
    metric_types = metric_types or {}
    for metric, kind in metric_types.items():
        if kind not in ("float32", "float64"):
            raise InputError(f"The type {kind!r} of {metric!r} is unknown. Use 'float32' or 'float64'.")
    if on_flip is not None and (not callable(on_flip) or inspect.iscoroutinefunction(on_flip)):
        raise InputError("on_flip must be a plain function, not async. It runs on a thread of its own.")
    if not isinstance(config, ClientConfig):
        config = load_config(config)
    if not config.ingest or not config.node_token:
        raise InputError("A node needs `ingest` and `node_token` in its client configuration.")
    float32 = tuple(metric for metric, kind in metric_types.items() if kind == "float32")
    nursery = nursery_path(spool_dir, config.authority, cluster)
    clock = clock or SystemClock()
    return Node(_Options(cluster, config, name, role, nursery, spool_bytes, float32, on_flip, clock))


class _Running:
    """A node's stream in one process. It takes measurements at once, and sends them once it has a thread."""

    def __init__(self, options: _Options, gate: Gate) -> None:
        cluster, config, name, role, self._nursery, spool_bytes, float32, on_flip, clock = options
        self.runtime: Runtime | None = None
        self.problem = ""
        """Why it has no thread."""
        self.open = True
        stream, now_us = os.urandom(16).hex(), clock.monotonic_us()
        name = name or f"{socket.gethostname()[:100]}:{os.getpid()}"
        origin = Origin(stream, name, role, boot_id(), now_us, clock.wall_us() - now_us, float32)
        opener = partial(self._open_connection, config)
        self._surroundings = Surroundings(cluster, config.node_token, config.ingest, opener, clock, Random())
        spool = Spool(new_folder(self._nursery, stream), origin, spool_bytes)
        self._callbacks = CallbackThread(on_flip) if on_flip else None
        apply = self._callbacks.apply if self._callbacks else None
        notices = RestoreNotices(self._nursery) if on_flip and isinstance(spool.folder, DiskFolder) else None
        self.stream = Stream(self._surroundings, spool, gate, self._call_soon, apply, notices)

    def start(self) -> None:
        try:
            runtime = process.runtime()
            if self._callbacks:
                self._callbacks.start()
        except (OSError, RuntimeError) as error:
            if not self.problem:
                _log.warning(
                    "The node cannot start its thread, so it runs control and keeps trying: %s", error
                )
            self.problem = f"cannot start a thread: {error}"
        else:
            runtime.loop.call_soon_threadsafe(self._start_on_loop, runtime)
            self.runtime = runtime

    def _start_on_loop(self, runtime: Runtime) -> None:
        self.runtime = runtime
        halt_file = HaltFile(self._nursery.parent.parent)
        self._watching = asyncio.create_task(halt_file.watch(self.stream.on_halt_file))
        self.stream.start(runtime.next_phase())
        runtime.join_search(self._nursery, self._surroundings)

    def _call_soon(self, callback: Callable[[], None]) -> None:
        if self.runtime:
            self.runtime.loop.call_soon_threadsafe(callback)

    def _open_connection(self, config: ClientConfig, address: str) -> Coroutine[Any, Any, Connection]:
        assert self.runtime
        return self.runtime.open_connection(config, address)

    async def close(self, timeout_s: float | None) -> bool:
        self._leave()
        finished = await self.stream.close(timeout_s)
        if self._callbacks:
            self._callbacks.stop()
        return finished

    async def vanish(self) -> bool:
        self._leave()
        await self.stream.vanish()
        if self._callbacks:
            self._callbacks.stop()
        return True

    def _leave(self) -> None:
        if self.open and self.runtime:
            self.open = False
            self._watching.cancel()
            self.runtime.leave_search(self._nursery)


class Node(Gate):
    """Safe to share between threads, tasks and forked children. Timeouts are in seconds."""

    def __init__(self, options: _Options) -> None:
        super().__init__(options.clock)
        self._options = options
        self._running: _Running | None = None
        self._here()

    def _here(self) -> _Running:
        """This process's stream. A forked child starts its own on first use."""
        process.notice_fork()
        if not (self._running and self._running.runtime):
            with process.lock:
                if not self._running:
                    self._running = _Running(self._options, self)
                    self._follow(self._first_pin)
                    process.nodes.add(self)
                if not self._running.runtime:
                    self._running.start()
        return self._running

    def _disown(self) -> None:
        if self._running:
            self._running.stream.recorder.disown(lambda: self._here().stream.recorder)
            process.inherited.append(self._running)
        self._running = None
        self._follow(self._first_pin)

    def _first_pin(self) -> tuple[int, PinBase]:
        """For requests that begin before the stream has learned anything."""
        running = self._running
        if running and running.runtime:
            return running.stream.repin()
        retry_us = self._options.clock.monotonic_us() + RETRY_START_US
        return retry_us * 1000, self._here().stream.repin()[1]

    @property
    def cluster(self) -> str:
        return self._options.cluster

    @property
    def config(self) -> ClientConfig:
        return self._options.config

    def now(self) -> Interval | None:
        """Bounds on fleet time, in microseconds since 1970 UTC. None until a server has been reached."""
        return self._here().stream.now()

    def stats(self) -> Stats:
        running = self._here()
        stats = running.stream.stats()
        return stats if running.runtime else msgspec.structs.replace(stats, problem=running.problem)

    def wait_ready(self, timeout: float | None = 10) -> bool:
        """True once the node has fleet time and a grant, and has applied its arms."""
        return self._run(lambda running: running.stream.wait_ready(timeout), timeout)

    def flush(self, timeout: float | None = 30) -> bool:
        """True once everything recorded so far is acknowledged.

        False on timeout, and for good once any measurement has been late or dropped: see `stats`.
        """
        return self._run(lambda running: running.stream.flush(timeout), timeout)

    def close(self, timeout: float | None = 10) -> bool:
        """Go back to control, send the rest and leave the roster. False if some of it stays in the spool."""
        return (
            self._run(lambda _: self._close_stream(timeout), timeout) if self._is_open() else self._sent_all()
        )

    async def wait_ready_async(self, timeout: float | None = 10) -> bool:
        return await self._run_async(lambda running: running.stream.wait_ready(timeout))

    async def flush_async(self, timeout: float | None = 30) -> bool:
        return await self._run_async(lambda running: running.stream.flush(timeout))

    async def close_async(self, timeout: float | None = 10) -> bool:
        if not self._is_open():
            return self._sent_all()
        return await asyncio.shield(self._run_async(lambda _: self._close_stream(timeout)))

    async def close_as_at_exit_async(self) -> bool:
        """What the end of the process does to each node, for a program that stands in for many processes."""
        return await self.close_async(EXIT_TIMEOUT_S)

    async def vanish_async(self) -> None:
        """Stop as a power cut would, with no last batch and no goodbye. For rehearsing failures."""
        await self._run_async(_Running.vanish)
        process.nodes.discard(self)

    def _run(self, work: Callable[[_Running], Coroutine[Any, Any, bool]], timeout_s: float | None) -> bool:
        """The loop keeps the time, unless it is stuck on a disk, or behind a thread in a signal handler."""
        running = self._here()
        limit_s = None if timeout_s is None else timeout_s + STUCK_LOOP_S
        try:
            return running.runtime is not None and running.runtime.run(work(running), limit_s)
        except TimeoutError:
            return False

    async def _run_async(self, work: Callable[[_Running], Coroutine[Any, Any, bool]]) -> bool:
        running = self._here()
        return running.runtime is not None and await running.runtime.run_async(work(running))

    def _is_open(self) -> bool:
        process.notice_fork()
        return self in process.nodes

    def _sent_all(self) -> bool:
        return not (self._running and self._running.stream.spool.backlog.entries)

    def _start_for_exit(self) -> None:
        running = self._here()
        if not running.runtime:
            process.nodes.discard(self)
            unsent = running.stream.stats().recorded
            _log.warning("The process ends with %d measurements unsent (%s).", unsent, running.problem)

    async def _close_stream(self, timeout_s: float | None) -> bool:
        running = self._running
        finished = bool(running and running.runtime and await running.close(timeout_s))
        process.nodes.discard(self)
        return finished

    def __enter__(self) -> "Node":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
