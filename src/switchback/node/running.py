"""A node's stream, given this process's thread, sockets and disk."""

import asyncio
import logging
import os
import socket
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Mapping
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, Literal, NamedTuple, Protocol

from switchback.clock import Clock, Interval
from switchback.config import ClientConfig
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import Call, Connection
from switchback.node.parent_watch import ParentWatch
from switchback.node.pending_children import PendingChildren, Tie
from switchback.node.process import process
from switchback.node.request import RequestSource, StampSet
from switchback.node.runtime import CallbackThread, OnFlip, Runtime
from switchback.node.spool.boot import this_boot
from switchback.node.spool.hardware import place
from switchback.node.spool.orphans import cluster_spools_path, finish_orphans, new_folder
from switchback.node.spool.recorder import OwnSink, RowSink
from switchback.node.spool.records import Origin
from switchback.node.spool.spool import Spool
from switchback.node.spool.treated_children import lock_for_children
from switchback.node.stamper import Choice
from switchback.node.stream import Stats, Stream
from switchback.wire.limits import new_stream_id

_log = logging.getLogger("switchback")


class NodeOptions(NamedTuple):
    cluster: str
    config: ClientConfig
    name: str | None
    role: Literal["app", "cache"]
    spool_root: Path
    spool_bytes: int
    float32: tuple[str, ...]
    on_flip: OnFlip | None
    clock: Clock
    read_token: Callable[[], str] | None = None
    relay: Path | None = None

    def node_name(self) -> str:
        return self.name or f"{socket.gethostname()[:100]}:{os.getpid()}"

    def serving_nobody(self) -> "NodeOptions":
        """For a node that the SDK opens by itself, and that no request begins at."""
        return self._replace(on_flip=None, role="app")


class Reporter(Protocol):
    """A stream, or the client of a relay."""

    is_unused: bool
    has_begun: bool
    """A request, since its last fork."""
    parent_watch: ParentWatch | None
    pending_children: PendingChildren
    ties: list[Tie]

    @property
    def repin(self) -> Callable[[], tuple[int, StampSet]]: ...

    @property
    def informed(self) -> bool: ...

    def expect_children(self, *, in_callback: bool = False) -> None: ...

    def note_unused(self) -> None: ...

    def once_closed(self, work: Callable[[], object]) -> None: ...

    def now(self) -> Interval | None: ...

    def stats(self) -> Stats: ...

    def note_crash(self) -> None: ...

    async def wait_ready(self, timeout_s: float | None) -> bool: ...

    async def flush(self, timeout_s: float | None) -> bool: ...


class Running(ABC):
    """A node in one process. It takes measurements at once, and sends them once it has a thread."""

    recorder: OwnSink

    def __init__(self, options: NodeOptions) -> None:
        self.runtime: Runtime | None = None
        self.problem = ""
        """Why it has no thread."""
        self.open = True
        self._callbacks = CallbackThread(options.on_flip) if options.on_flip else None

    @property
    def is_in_callback(self) -> bool:
        return bool(self._callbacks and self._callbacks.is_current)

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

    def _call_soon(self, callback: Callable[[], None]) -> None:
        if self.runtime:
            self.runtime.loop.call_soon_threadsafe(callback)

    def note_asked(self, experiment: str) -> None:  # noqa: B027
        """On a request's thread, before its row is written. A stream finds that in its pin."""

    @abstractmethod
    def _start_on_loop(self, runtime: Runtime) -> None: ...

    @property
    @abstractmethod
    def reporter(self) -> Reporter: ...

    @property
    @abstractmethod
    def has_sent_all(self) -> bool: ...

    @abstractmethod
    def pending_controls(self) -> Mapping[str, Choice]: ...

    @abstractmethod
    def inherit(self, pending_controls: Mapping[str, Choice]) -> None: ...

    @abstractmethod
    def disown(self, new_sink: Callable[[], RowSink]) -> None: ...

    @abstractmethod
    def note_exec(self, *, is_due: bool) -> None: ...

    @abstractmethod
    async def close(self, timeout_s: float | None, *, at_exit: bool) -> bool: ...

    @abstractmethod
    async def vanish(self) -> bool: ...


class RunningStream(Running):
    def __init__(self, options: NodeOptions, source: RequestSource, born_us: int | None = None) -> None:
        super().__init__(options)
        cluster, config, _, role, root, spool_bytes, float32, _, clock, *_ = options
        self._spools = cluster_spools_path(root, config.authority, cluster)  # A child may be another user.
        stream, now_us = new_stream_id(first_shard=role == "cache"), clock.monotonic_us()
        name = options.node_name()
        origin = Origin(stream, name, role, this_boot(), born_us or now_us, clock.wall_us() - now_us, float32)
        opener = partial(self._open_connection, config)
        self._link_config = LinkConfig(
            cluster,
            config.node_token,
            config.ingest,
            opener,
            clock,
            Random(),
            options.read_token,
            place,
            config.regions_by_address,
        )
        spool = Spool(new_folder(self._spools, stream), origin, spool_bytes)
        apply = self._callbacks.apply if self._callbacks else None
        self.stream = Stream(self._link_config, spool, source, self._call_soon, apply)
        self.stream.pending_children.more_ties = partial(lock_for_children, spool.folder)
        self.recorder = self.stream.recorder

    @property
    def reporter(self) -> Stream:
        return self.stream

    @property
    def has_sent_all(self) -> bool:
        return not self.stream.spool.backlog.entries

    def pending_controls(self) -> Mapping[str, Choice]:
        return self.stream.flipper.pending_controls() if self.stream.flipper else {}

    def inherit(self, pending_controls: Mapping[str, Choice]) -> None:
        if self.stream.flipper:
            self.stream.flipper.inherit(pending_controls)

    def disown(self, new_sink: Callable[[], RowSink]) -> None:
        self.stream.recorder.disown(new_sink)

    def note_exec(self, *, is_due: bool) -> None:
        if is_due:
            self.stream.spool_open_requests()
        self.stream.excuse_from_death(is_due)

    def _start_on_loop(self, runtime: Runtime) -> None:
        self.runtime = runtime
        self._stop_watching = runtime.watch_halt_file(self._spools.parent.parent, self.stream.on_halt_file)
        self.stream.start()
        runtime.join_search(self._spools, self._link_config)

    def _open_connection(
        self, config: ClientConfig, address: str, call: Call
    ) -> Coroutine[Any, Any, Connection]:
        assert self.runtime
        return self.runtime.open_connection(config, address, call)

    async def close(self, timeout_s: float | None, *, at_exit: bool) -> bool:
        """At exit it also delivers what killed processes have left, as the disk may be about to go."""
        closing = asyncio.create_task(self.stream.close(timeout_s, at_exit=at_exit))
        if at_exit:
            adopting = asyncio.create_task(finish_orphans(self._spools, self._link_config))
            await asyncio.wait([adopting], timeout=timeout_s)
            adopting.cancel()
        self._leave()
        finished = await closing
        if self._callbacks:
            self.stream.once_closed(self._callbacks.stop)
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
            self._stop_watching()
            self.runtime.leave_search(self._spools)
