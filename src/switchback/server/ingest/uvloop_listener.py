"""The nodes' port, on the event loop's own TLS."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable

from switchback.server.ingest.plain_listener import ACCEPTS_PER_TURN, LISTEN_BACKLOG, has_hung_up


class Listener:
    def __init__(
        self, host: str, port: int, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(address, family=family, backlog=LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self._tls, self._protocol = tls, protocol
        self._loop = asyncio.get_running_loop()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._loop.add_reader(self._socket.fileno(), self._accept)

    def close(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            for _ in range(ACCEPTS_PER_TURN):
                plain, _ = self._socket.accept()
                if has_hung_up(plain):
                    plain.close()
                else:
                    self._handshakes.add(task := asyncio.create_task(self._shake_hands(plain)))
                    task.add_done_callback(self._handshakes.discard)

    async def _shake_hands(self, plain: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await self._loop.connect_accepted_socket(
                self._protocol, plain, ssl=self._tls, ssl_handshake_timeout=10
            )
