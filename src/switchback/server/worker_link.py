"""How a server starts a worker, and how the two talk: in lines of JSON, over the worker's standard input."""

import asyncio
import contextlib
import socket
import sys
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial

import msgspec
import psutil

from switchback.server.placement.briefing import Briefing, Report
from switchback.server.placement.workers import Slot, StartWorker, Worker
from switchback.service.processes import end

_LONGEST_LINE_BYTES = sys.maxsize
"""The link is private, and a briefing is as large as the catalog makes it."""
_END_GRACE_S = 1


@contextlib.asynccontextmanager
async def started_early(command: list[str], slots: Sequence[Slot]) -> AsyncIterator[StartWorker]:
    """Start these at once, so that they import their code while the server imports its own."""
    early: dict[Slot, Worker] = {}

    async def start(slot: Slot) -> Worker:
        return early.pop(slot, None) or await start_worker(command, slot)

    try:
        for slot in slots:
            early[slot] = await start_worker(command, slot)
        yield start
    finally:
        await asyncio.gather(*(worker.end() for worker in early.values()))


async def start_worker(command: list[str], slot: Slot) -> Worker:
    """`command` is given the slot's role and number."""
    ours, theirs = socket.socketpair()
    reader, writer = await asyncio.open_connection(sock=ours, limit=_LONGEST_LINE_BYTES)
    with theirs, contextlib.ExitStack() as unless_started:
        unless_started.callback(writer.close)
        child = await asyncio.create_subprocess_exec(*command, *map(str, slot), stdin=theirs.fileno())
        unless_started.pop_all()
    return _Child(child, reader, writer)


class _Child:
    def __init__(
        self, child: asyncio.subprocess.Process, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._child = child
        self._reader = reader
        self._writer = writer

    def send(self, briefing: Briefing) -> None:
        _send(self._writer, briefing)

    async def receive(self) -> Report | None:
        line = await _line(self._reader)
        return msgspec.json.decode(line, type=Report) if line else None

    def is_paused(self) -> bool:
        with contextlib.suppress(psutil.Error):
            status = psutil.Process(self._child.pid).status()
            return status in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
        return False

    async def end(self) -> None:
        self._writer.close()
        await end(self._child, 0 if self.is_paused() else _END_GRACE_S)


async def to_server() -> tuple[AsyncIterator[Briefing], Callable[[Report], None]]:
    """The worker's end."""
    link = socket.socket(fileno=sys.stdin.fileno())
    reader, writer = await asyncio.open_connection(sock=link, limit=_LONGEST_LINE_BYTES)
    return _briefings(reader), partial(_send, writer)


async def _briefings(reader: asyncio.StreamReader) -> AsyncIterator[Briefing]:
    while line := await _line(reader):
        yield msgspec.json.decode(line, type=Briefing)


async def _line(reader: asyncio.StreamReader) -> bytes | None:
    """None once the other end has gone."""
    with contextlib.suppress(OSError, asyncio.IncompleteReadError):
        return await reader.readuntil()
    return None


def _send(writer: asyncio.StreamWriter, message: Briefing | Report) -> None:
    if not writer.is_closing():
        writer.write(msgspec.json.encode(message) + b"\n")
