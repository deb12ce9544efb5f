"""Runs audits and exports in child processes of low priority, so that they cannot starve ingest.

A thread would share the interpreter's lock with the event loop, and could not be stopped.
A child reads what it can from this server's folder of packs. It asks for the other segments over its pipe,
and this side fetches them.
The pipe and the client's socket are the only buffers, so a slow client slows its scan.
"""

import asyncio
import contextlib
import sys
from collections.abc import AsyncGenerator
from pathlib import Path

import msgspec

from switchback.api.scans import Failed
from switchback.errors import SwitchbackError, UnavailableError
from switchback.log.retention import Retention
from switchback.metadata.store import MetaStore
from switchback.segments.store import Ref, SegmentStore
from switchback.server.scans.scan import Scan, with_other_shards

WORKERS = 2
KEEP_IDLE_S = 5
"""A command scans one cluster after another, and a child takes a while to start."""

Ask = list[Ref] | bytes | None
"""From the child: segments to fetch, a line for the client, or the end of the scan."""
Answer = bytes | Failed
"""To the child, for each of them: the segment, or why there is none."""

_asks: "msgspec.msgpack.Decoder[Ask]" = msgspec.msgpack.Decoder(Ask)


def frame(message: Scan | Ask | Answer) -> bytes:
    body = msgspec.msgpack.encode(message)
    return len(body).to_bytes(4) + body


class ScanPool:
    def __init__(self, store: SegmentStore, meta: MetaStore, retention: Retention, packs: Path) -> None:
        """The folder `packs` need not exist."""
        self.retention = retention
        self._meta = meta
        self._packs = packs
        self._store = store
        self._places = asyncio.Semaphore(WORKERS)
        self._idle: dict[asyncio.subprocess.Process, asyncio.TimerHandle] = {}
        self._ending: set[asyncio.Task[object]] = set()

    async def lines(self, scan: Scan) -> AsyncGenerator[bytes, None]:
        """The scan's events, as lines of JSON. Closing the generator ends the scan."""
        async with self._places:
            scan = await with_other_shards(self._meta, scan)
            child = await self._child()
            assert child.stdin and child.stdout
            try:
                child.stdin.write(frame(scan))
                while True:
                    size = int.from_bytes(await child.stdout.readexactly(4))
                    ask = _asks.decode(await child.stdout.readexactly(size))
                    if ask is None:
                        break
                    if isinstance(ask, list):
                        child.stdin.writelines(map(frame, await asyncio.gather(*map(self._fetch, ask))))
                    else:
                        yield ask
            except BaseException as error:
                self._end(child)
                if isinstance(error, asyncio.IncompleteReadError):
                    raise UnavailableError("The scan's process ended early. See the server's log.") from None
                raise
            self._idle[child] = asyncio.get_running_loop().call_later(KEEP_IDLE_S, self._end, child)

    async def close(self) -> None:
        for child in list(self._idle):
            self._end(child)
        await asyncio.gather(*self._ending)

    async def _child(self) -> asyncio.subprocess.Process:
        while self._idle:
            child, timer = self._idle.popitem()
            timer.cancel()
            if child.returncode is None:
                return child
        try:
            return await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "switchback.server.scans.worker", self._packs),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                limit=1 << 20,
            )
        except OSError as error:
            raise UnavailableError(f"This server cannot start a process for the scan: {error}") from error

    async def _fetch(self, ref: Ref) -> Answer:
        try:
            return await self._store.get(ref)
        except SwitchbackError as error:
            if (await self.retention.policy()).expiry.covers(ref.pack):  # The client starts again.
                raise UnavailableError("Raw measurements expired while they were being read.") from error
            return Failed(str(error))

    def _end(self, child: asyncio.subprocess.Process) -> None:
        if timer := self._idle.pop(child, None):
            timer.cancel()
        with contextlib.suppress(ProcessLookupError):
            child.kill()
        ending = asyncio.create_task(child.communicate())  # Its pipes close only once they are drained.
        self._ending.add(ending)
        ending.add_done_callback(self._ending.discard)
