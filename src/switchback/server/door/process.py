"""A door with real sockets."""

import asyncio
import contextlib
import functools
import ssl
from collections.abc import AsyncIterator, Callable

from switchback.config import TLS_NAME
from switchback.server.door.door import Door
from switchback.server.door.listener import Listener
from switchback.server.feed_messages import Introduce
from switchback.server.fleet_time.steady_clock import SteadyClock
from switchback.server.placement.briefing import Briefing, Report
from switchback.server.settings import ServerSettings
from switchback.wire.addresses import host_and_port

_READ_BYTES = 1 << 20
_PIECE_BYTES = 128 << 10
"""TLS copies all that it is given twice. In pieces, those copies stay in the cache."""
_DIAL_TIMEOUT_S = 5


async def keep_door(
    settings: ServerSettings, briefings: AsyncIterator[Briefing], report: Callable[[Report], None]
) -> None:
    introduction = Introduce(settings.server_token, settings.name)
    dial = functools.partial(_dial, settings.calling_tls())
    door = Door(introduction, dial, SteadyClock(), settings.copies_needed)
    tls = settings.serving_tls()
    tls.num_tickets = 0  # Nodes do not resume TLS sessions, and tickets would slow a stampede.
    with contextlib.closing(Listener(settings.bind, settings.ingest_port, tls, door.connection)) as port:
        await door.work(port, briefings, report)


class _Socket:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    async def read(self) -> bytes:
        return await self._reader.read(_READ_BYTES)

    def write(self, data: bytes) -> None:
        """The nodes' credit bounds what can pile up here."""
        for at in range(0, len(data), _PIECE_BYTES):
            if not self._writer.is_closing():
                self._writer.write(memoryview(data)[at : at + _PIECE_BYTES])

    def abort(self) -> None:
        self._writer.transport.abort()


async def _dial(tls: ssl.SSLContext, address: str) -> _Socket:
    host, port = host_and_port(address)
    async with asyncio.timeout(_DIAL_TIMEOUT_S):
        return _Socket(
            *await asyncio.open_connection(host, port, ssl=tls, server_hostname=TLS_NAME, limit=_READ_BYTES)
        )
