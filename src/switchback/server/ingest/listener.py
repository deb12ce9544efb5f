"""The nodes' port: TLS sockets that are served in rounds.

A thousand nodes that each send once a second would wake an event loop a thousand times a second, each time
with cold caches, and that costs more than the work itself. These sockets have a selector of their own, which
the loop looks at no more than once a round. A quiet server still answers at once. On a busy one a ping may
wait for a round, which widens its bound on fleet time by as much and cannot make it wrong. So rounds are
short just after the server has spoken, which is when nodes ping, and while nodes are joining. Others are
long, since a batch is of no use before the next commit, and that begins with `collect`.

For the caches' sake too, a round does all its reads before it handles any, and writes go out together.

Handshakes get only a few milliseconds of each round, and the rest wait in the kernel. Then they stand aside
for as long as the loop has other work, within a limit. A call to etcd takes a dozen turns of the loop, and a
replay hundreds. If each turn shook every waiting hand, a stampede would time those calls out, the server
would take itself for cut off and send its nodes away, and the stampede would never end. Nor would it if the
server shook hands with callers who gave up while they waited, so it drops those unseen.
"""

import asyncio
import contextlib
import logging
import math
import select
import selectors
import socket
import ssl
import time
from collections.abc import Callable

from switchback.server.ingest.tls_transport import Line

SHORT_ROUND_S = 0.008
LONG_ROUND_S = 0.15
_ROUND_S_PER_SOCKET = 0.004
"""Waiting pays only where it gathers many messages."""
_ATTENTIVE_S = 0.04
"""Rounds are short for this long after speaking, or after a handshake."""
_HANDSHAKES_S = 0.025
_BREATH_S = 0.002
_MOST_BREATHS = 6
_IDLE_SHARE = 0.15
"""A breath in which the loop worked for less than this share is the last."""
_HUNG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)
_LISTEN_BACKLOG = 8192

log = logging.getLogger(__name__)


class Switchboard:
    def __init__(
        self, host: str, port: int, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._listener = socket.create_server(address, family=family, backlog=_LISTEN_BACKLOG)
        self._listener.setblocking(False)
        self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # accepted sockets inherit it
        self.port: int = self._listener.getsockname()[1]
        self._tls = tls
        self._protocol = protocol
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._listener, selectors.EVENT_READ)
        self._loop = asyncio.get_running_loop()
        self._next: asyncio.Handle = self._loop.call_soon(self._round)
        self._attentive_until_s = -math.inf
        self._serving = self._between_rounds = False
        self._talking: dict[Line, None] = {}

    def close(self) -> None:
        self._next.cancel()
        self._between_rounds = False
        self._loop.remove_reader(self._selector.fileno())
        self._listener.close()

    def collect(self) -> None:
        """Read what has come, without waiting for a round."""
        self._serve()

    def _serve(self) -> tuple[int, list[Line | None]]:
        """Return how many sockets were ready, and the newcomers among them, which it leaves."""
        ready = self._selector.select(0)
        newcomers: list[Line | None] = []
        lines: list[Line] = []
        for key, _ in ready:
            (lines if key.data is not None and key.data.shaken else newcomers).append(key.data)
        self._serving = True
        for line, data in zip(lines, [line.fetch() for line in lines], strict=True):
            line.deliver(data)
        self._serving = False
        self._flush()
        return len(ready), newcomers

    def _round(self) -> None:
        began_s, self._between_rounds = self._loop.time(), False
        ready, newcomers = self._serve()
        if newcomers:
            self._attentive_until_s = began_s + _ATTENTIVE_S
        if newcomers and not self._shake_hands(newcomers):
            self._breathe(_MOST_BREATHS)
        elif ready:
            attentive = began_s < self._attentive_until_s
            round_s = SHORT_ROUND_S if attentive else min(_ROUND_S_PER_SOCKET * ready, LONG_ROUND_S)
            self._next, self._between_rounds = self._loop.call_at(began_s + round_s, self._round), True
        else:
            self._loop.add_reader(self._selector.fileno(), self._wake)

    def _has_output(self, line: Line) -> None:
        """Answers to pings go with their round. Anything else may draw pings."""
        if not (self._talking or self._serving):
            self._loop.call_soon(self._speak)
        self._talking[line] = None

    def _speak(self) -> None:
        self._flush()
        self._attentive_until_s = self._loop.time() + _ATTENTIVE_S
        if self._between_rounds:
            self._next.cancel()
            self._round()

    def _flush(self) -> None:
        lines, self._talking = self._talking, {}
        for line in lines:
            line.flush()

    def _breathe(self, breaths: int, cpu_before_s: float = -math.inf) -> None:
        cpu_s = time.thread_time()
        if breaths and cpu_s - cpu_before_s > _IDLE_SHARE * _BREATH_S:
            self._next = self._loop.call_later(_BREATH_S, self._breathe, breaths - 1, cpu_s)
        else:
            self._round()

    def _wake(self) -> None:
        self._loop.remove_reader(self._selector.fileno())
        self._round()

    def _shake_hands(self, newcomers: list[Line | None]) -> bool:
        """None stands for the listener, which comes last. Returns whether there was time for them all."""
        until_s = time.perf_counter() + _HANDSHAKES_S
        for line in filter(None, newcomers):
            line.deliver(line.fetch())
            if time.perf_counter() > until_s:
                return False
        if None in newcomers:
            self._accept(until_s)
        return time.perf_counter() < until_s

    def _accept(self, until_s: float) -> None:
        while time.perf_counter() < until_s:
            try:
                plain, _ = self._listener.accept()
            except BlockingIOError:
                return
            except OSError as error:
                log.warning("cannot accept a node's connection: %s", error)
                return
            with plain, contextlib.suppress(OSError):
                if _has_hung_up(plain):
                    continue
                plain.setblocking(False)
                secured = self._tls.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
                line = Line(secured, self._selector, self._protocol(), self._has_output)
                line.deliver(line.fetch())


def _has_hung_up(plain: socket.socket) -> bool:
    poller = select.poll()
    poller.register(plain, _HUNG_UP)
    return bool(poller.poll(0))
