"""ASGI and WSGI middleware: one measurement for each HTTP request, with its latency and whether it failed.

The measurement ends with the response. The app and the server see each other as they would without it.
"""

import asyncio
import contextlib
import io
import logging
import os
import stat
import sys
import traceback
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sized
from typing import Any, Generic, TypeVar

from switchback.node.integrations.baggage import StampCarrier
from switchback.node.integrations.hang_ups import has_hung_up
from switchback.node.integrations.read_ahead import Message, ReadAhead, Receive, is_server
from switchback.node.integrations.visit import Visit, current, open_visit, running
from switchback.node.sdk import Node

__all__ = ["AsgiMiddleware", "Visit", "WsgiMiddleware", "current", "running"]

Send = Callable[[Message], Awaitable[None]]
AsgiApp = Callable[[Message, Receive, Send], Awaitable[None]]
WsgiApp = Callable[[dict[str, Any], Callable[..., Any]], Iterable[bytes]]
App = TypeVar("App")

_BODY_MESSAGES = ("http.response.body", "http.response.zerocopysend", "http.response.pathsend")
_CONTENT_LENGTH = {"content-length", b"content-length"}
_SENT_BY_PROXY = {
    spelling
    for name in (
        "x-sendfile",
        "x-sendfile2",
        "x-accel-redirect",
        "x-lighttpd-send-file",
        "x-litespeed-location",
    )
    for spelling in (name, name.encode())
}
"""With one of these headers, the proxy in front of the app supplies the body."""
_EXHAUSTED = object()
_LATE_ERROR_S = 0.02
"""Starlette's own middleware ends a stream that has raised as if it were whole, and raises just after."""
_PATIENT_MS = 50
"""Only a slower WSGI request pays a system call to learn whether its client is still there."""

_log = logging.getLogger("switchback")


class _Middleware(Generic[App]):
    def __init__(self, app: App, node: Node, skip: Collection[str] = ()) -> None:
        """`skip` lists paths that are not measured, such as a health check's."""
        self._app, self._node = app, node
        self._skip = frozenset([skip] if isinstance(skip, str) else skip)
        self._carrier = StampCarrier(
            node.cluster, node.config.node_token, lambda: node.signing_keys + node.caller_keys
        )
        node.has_middleware = node.open_requests.is_measuring = True

    def _measures(self, prefix: str, path: str) -> bool:
        """An app that is mounted in another may have the middleware too. Then the outer one measures."""
        return not (open_visit(self._node) or path in self._skip or prefix + path in self._skip)


class AsgiMiddleware(_Middleware[AsgiApp]):
    _has_warned = False

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        outer, visit, exchange, ahead = open_visit(), None, None, None
        prefix = scope.get("root_path", "").rstrip("/")
        if scope["type"] == "http" and self._measures(prefix, _below(prefix, scope["path"])):
            baggage = b",".join([value for name, value in scope["headers"] if name.lower() == b"baggage"])
            visit = Visit(self._node, self._carrier, baggage.decode("latin-1"))
            exchange = _Exchange(visit, receive, send, _Length(scope.get("method", "")))
            receive, send = exchange.receive, exchange.send
            if (loop := asyncio._get_running_loop()) and is_server(sys._getframe().f_back):
                ahead = ReadAhead(
                    loop, receive, any(name.lower() == b"expect" for name, _ in scope["headers"])
                )
                receive = ahead.receive
            else:
                visit.sees_client = False
                self._warn()
        running.set(visit or outer)
        try:
            await self._app(scope, receive, send)
        except Exception as error:
            if exchange:
                exchange.record_held(raised=not _is_from_a_background_task(error))
            raise
        finally:
            running.set(outer)
            if ahead:
                ahead.stop()
            if exchange:
                exchange.record_held()
            if visit and not visit.ended:
                visit.finish(failed=True)

    def _warn(self) -> None:
        if not self._has_warned:
            self._has_warned = True
            _log.warning(
                "The middleware cannot see whether clients get their answers, so `abandoned` is unknown. "
                "Make it the outermost layer, under uvicorn, Hypercorn or Granian on asyncio."
            )


def _is_from_a_background_task(error: Exception) -> bool:
    """Starlette runs one only after a whole response."""
    frames = traceback.walk_tb(error.__traceback__)
    return any(frame.f_globals.get("__name__") == "starlette.background" for frame, _ in frames)


def _below(prefix: str, path: str) -> str:
    """Some servers put `root_path` in front of `path`, and some leave that to the proxy."""
    if prefix and f"{path}/".startswith(f"{prefix}/"):
        return path.removeprefix(prefix) or "/"
    return path


class _Length:
    """Whether a response has ended short of its `Content-Length`."""

    __slots__ = ("_method", "declared_bytes", "sent_bytes")

    def __init__(self, method: str) -> None:
        self._method = method
        self.declared_bytes: int | None = None
        self.sent_bytes = 0

    def declare(self, status: int, headers: object) -> None:
        """Headers that can be read only once are left to the server."""
        self.declared_bytes = None
        if self._method == "HEAD" or status < 200 or status in (204, 304):
            self.declared_bytes = 0
        elif isinstance(headers, list | tuple):
            for name, value in headers:
                if (name := name.lower()) in _SENT_BY_PROXY:
                    self.declared_bytes = 0
                    break
                if name in _CONTENT_LENGTH:
                    with contextlib.suppress(ValueError):
                        self.declared_bytes = int(value)

    def add(self, chunk: object) -> None:
        self.sent_bytes += len(chunk) if isinstance(chunk, Sized) else 0

    @property
    def is_short(self) -> bool:
        return self.sent_bytes < (self.declared_bytes or 0)


class _Exchange:
    """Watches the messages of one ASGI request."""

    __slots__ = ("_has_trailers", "_held", "_is_closed", "_length", "_receive", "_send", "_visit")

    def __init__(self, visit: Visit, receive: Receive, send: Send, length: _Length) -> None:
        self._visit, self._receive, self._send, self._length = visit, receive, send, length
        self._has_trailers = self._is_closed = False
        self._held: dict[str, float] | None = None
        """The metrics of a stream that has ended, while the app may yet raise."""

    async def receive(self) -> Message:
        message = await self._receive()
        self._is_closed |= message["type"] == "http.disconnect"
        if self._is_closed and not self._visit.ended:  # Later, it may be the server's own close.
            has_it_all = self._length.declared_bytes is not None and not self._length.is_short
            self._visit.client_left = True
            self._visit.abandoned |= not has_it_all
        return message

    async def send(self, message: Message) -> None:
        visit, kind = self._visit, message.get("type")
        if kind == "http.response.trailers":
            last = not message.get("more_trailers")
        else:
            last = kind in _BODY_MESSAGES and not (message.get("more_body") or self._has_trailers)
        if last:  # The server may start the connection's next request before it returns.
            visit.end()
        if kind == "http.response.body":
            self._length.add(message.get("body"))
        elif kind in _BODY_MESSAGES:  # The server reads a file, whose length is not known here.
            self._length.declared_bytes = 0
        failed = True
        try:
            await self._send(message)
            failed = False
        except OSError:
            visit.client_left = visit.abandoned = True
            raise
        finally:
            if last:
                visit.client_left |= failed and self._is_closed  # The app gave up the send because of it.
                self._finish(failed or self._length.is_short, message)
        if kind == "http.response.start":
            self._length.declare(int(message["status"]), message.get("headers"))
            self._has_trailers = bool(message.get("trailers"))
            if not visit.client_left:
                visit.status = int(message["status"])

    def _finish(self, failed: bool, last: Message) -> None:
        length, loop = self._length, asyncio._get_running_loop()
        may_be_cut_short = length.declared_bytes is None and length.sent_bytes and not last.get("body")
        if may_be_cut_short and loop and not (failed or self._visit.client_left):
            self._held = self._visit.outcome(failed=False)
            loop.call_later(_LATE_ERROR_S, self.record_held)
        else:
            self._visit.finish(failed)

    def record_held(self, *, raised: bool = False) -> None:
        if held := self._held:
            self._held = None
            if raised and "error" not in self._visit.metrics:
                held["error"] = True
            self._visit.request.record(**held)


class WsgiMiddleware(_Middleware[WsgiApp]):
    def __call__(self, environ: dict[str, Any], start_response: Callable[..., Any]) -> Iterable[bytes]:
        prefix, path = _decoded(environ.get("SCRIPT_NAME", "")), _decoded(environ.get("PATH_INFO", ""))
        if not self._measures(prefix, path or "/"):
            return self._app(environ, start_response)
        visit = Visit(self._node, self._carrier, environ.get("HTTP_BAGGAGE", ""))
        length = _Length(environ.get("REQUEST_METHOD", ""))

        def watch(status: str, *rest: Any, **options: Any) -> Callable[[bytes], object]:
            write = start_response(status, *rest, **options)
            length.declare(int(status[:3]), rest[0] if rest else options.get("headers"))
            if not visit.status and visit.age_ms > _PATIENT_MS and has_hung_up(environ):
                visit.client_left = visit.abandoned = True
            if not visit.client_left:
                visit.status = int(status[:3])
            return lambda data: _write(visit, length, write, data)

        file_wrapper = environ.get("wsgi.file_wrapper")
        body: Iterable[bytes] = _within(visit, self._app, environ, watch)
        if isinstance(body, list):
            return _ListBody(visit, length, body)
        if isinstance(body, bytes):  # Against the standard, but uWSGI sends it.
            length.add(body)
            visit.finish(failed=length.is_short)
            return body
        if _is_file(body, file_wrapper) and not _is_stream(file := _wrapped_by(body)):
            left_bytes = _left_bytes(file)
            _finish_on_close(
                visit, body, left_bytes is not None and left_bytes < (length.declared_bytes or 0)
            )
            return body
        return (_SizedBody if isinstance(body, Sized) else _Body)(visit, length, body)


def _decoded(path: str) -> str:
    """WSGI gives a path's bytes as Latin-1."""
    return path if path.isascii() else path.encode("latin-1", "replace").decode(errors="replace")


def _write(visit: Visit, length: _Length, write: Callable[[bytes], object], data: bytes) -> object:
    length.add(data)
    try:
        return write(data)
    except OSError:
        visit.client_left = visit.abandoned = True
        raise


def _is_file(body: object, file_wrapper: object) -> bool:
    """Most servers' `wsgi.file_wrapper` is a class. That of uWSGI is a function that returns the file."""
    if isinstance(file_wrapper, type):
        return isinstance(body, file_wrapper)
    return file_wrapper is not None and hasattr(body, "read")


def _wrapped_by(wrapper: object) -> Any:
    """None if the server does not show it."""
    return getattr(wrapper, "filelike", getattr(wrapper, "file", None))


def _is_stream(file: Any) -> bool:
    """One can break off, so its chunks must be watched. No server could use `sendfile` on it."""
    try:
        return not (isinstance(file, io.BytesIO | None) or stat.S_ISREG(os.fstat(file.fileno()).st_mode))
    except (AttributeError, OSError, TypeError, ValueError):
        return True


def _left_bytes(file: Any) -> int | None:
    with contextlib.suppress(OSError, ValueError):
        if isinstance(file, io.BytesIO):
            return len(file.getvalue()) - file.tell()
        if isinstance(getattr(file, "raw", file), io.FileIO):
            return int(os.fstat(file.fileno()).st_size - file.tell())
    return None


def _finish_on_close(visit: Visit, file: Any, is_short: bool) -> None:
    """A server uses `sendfile` only if it gets its own object back."""
    close = getattr(file, "close", None)

    def finish_and_close() -> None:
        visit.finish(failed=is_short)
        if close:
            file.close = close
            _within(visit, close)

    try:
        file.close = finish_and_close
    except AttributeError:  # The server's wrapper is native code, which takes no hook.
        visit.finish(failed=is_short)


class _Body:
    """A response ends when the server has taken its last chunk, or closes it, or drops it."""

    def __init__(self, visit: Visit, length: _Length, body: Any) -> None:
        self._visit, self._length, self._body = visit, length, body

    def __iter__(self) -> Iterator[bytes]:
        visit = self._visit
        chunks = _within(visit, iter, self._body)
        while (chunk := _within(visit, next, chunks, _EXHAUSTED)) is not _EXHAUSTED:
            self._length.add(chunk)
            yield chunk
        visit.finish(failed=not visit.status or self._length.is_short)

    def close(self) -> None:
        self._finish()
        if close := getattr(self._body, "close", None):
            _within(self._visit, close)

    def _finish(self) -> None:
        if not self._visit.ended:
            self._visit.abandoned |= self._length.declared_bytes is None or self._length.is_short
            self._visit.finish(failed=False)

    __del__ = _finish


class _SizedBody(_Body):
    """From a length of 1, a server can work out `Content-Length`."""

    def __len__(self) -> int:
        return len(self._body)


class _ListBody(_Body, list[bytes]):
    """Granian sends a list in one piece."""

    def __init__(self, visit: Visit, length: _Length, body: list[bytes]) -> None:
        _Body.__init__(self, visit, length, body)
        self.extend(body)
        for chunk in body:
            length.add(chunk)

    def _finish(self) -> None:
        if not self._visit.ended:
            self._visit.finish(failed=self._length.is_short)

    __del__ = _finish

    def __iter__(self) -> Iterator[bytes]:
        yield from list.__iter__(self)
        self._visit.finish(failed=not self._visit.status or self._length.is_short)


def _within(visit: Visit, call: Callable[..., Any], *arguments: object) -> Any:
    outer = running.set(visit)
    try:
        return call(*arguments)
    except BaseException:
        visit.finish(failed=True)
        raise
    finally:
        running.reset(outer)
