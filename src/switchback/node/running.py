"""A node's stream, given this process's thread, sockets and disk."""

import asyncio
import logging
import os
import socket
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, Literal, NamedTuple

from switchback.clock import Clock
from switchback.config import ClientConfig
from switchback.node.link.config import LinkConfig
from switchback.node.link.dialer import Call, Connection
from switchback.node.process import process
from switchback.node.request import RequestSource
from switchback.node.runtime import CallbackThread, OnFlip, Runtime
from switchback.node.spool.orphans import boot_id, cluster_spools_path, finish_orphans, new_folder
from switchback.node.spool.proof import place
from switchback.node.spool.records import Origin
from switchback.node.spool.spool import Spool
from switchback.node.stream import Stream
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

    def serving_nobody(self) -> "NodeOptions":
        """For a node that the SDK opens by itself, and that no request begins at."""
        return self._replace(on_flip=None, role="app")


class RunningStream:
    """A node's stream in one process. It takes measurements at once, and sends them once it has a thread."""

    def __init__(self, options: NodeOptions, source: RequestSource, born_us: int | None = None) -> None:
        cluster, config, name, role, root, spool_bytes, float32, on_flip, clock, *_ = options
        self._spools = cluster_spools_path(root, config.authority, cluster)  # A child may be another user.
        self.runtime: Runtime | None = None
        self.problem = ""
        """Why it has no thread."""
        self.open = True
        stream, now_us = new_stream_id(first_shard=role == "cache"), clock.monotonic_us()
        name = name or f"{socket.gethostname()[:100]}:{os.getpid()}"
        origin = Origin(stream, name, role, boot_id(), born_us or now_us, clock.wall_us() - now_us, float32)
        opener = partial(self._open_connection, config)
        self._link_config = LinkConfig(
            cluster, config.node_token, config.ingest, opener, clock, Random(), options.read_token, place
        )
        spool = Spool(new_folder(self._spools, stream), origin, spool_bytes)
        self._callbacks = CallbackThread(on_flip) if on_flip else None
        apply = self._callbacks.apply if self._callbacks else None
        self.stream = Stream(self._link_config, spool, source, self._call_soon, apply)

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

    def _start_on_loop(self, runtime: Runtime) -> None:
        self.runtime = runtime
        self._stop_watching = runtime.watch_halt_file(self._spools.parent.parent, self.stream.on_halt_file)
        self.stream.start()
        runtime.join_search(self._spools, self._link_config)

    def _call_soon(self, callback: Callable[[], None]) -> None:
        if self.runtime:
            self.runtime.loop.call_soon_threadsafe(callback)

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
