"""ASGI and WSGI middleware: one measurement for each HTTP request, with its latency and whether it failed.

The measurement ends with the response. The app and the server see each other as they would without it.

- An answer is an error if the server cannot send it as it is: its body is not bytes, or not of its length.
- A request is abandoned if its client left before it had the whole answer. After that it may leave.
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
_ChunkTypes = tuple[type[Sized], ...]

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
_BUFFERS = bytes, bytearray, memoryview
_EXHAUSTED = object()
_LATE_ERROR_S = 0.02
"""Starlette's own middleware ends a stream that has raised as if it were whole, and raises just after."""
_PATIENT_MS = 50
"""A WSGI request pays a system call this often at most, to learn whether its client is still there."""
_REFUSALS = TypeError, ValueError, AssertionError, AttributeError
"""What a WSGI server raises for an answer that it will not send. Anything else tells of the connection."""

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
    """Counts a response's bytes against its `Content-Length`."""

    __slots__ = ("_has_body", "_is_spoiled", "_method", "_types", "declared_bytes", "has_begun", "sent_bytes")

    def __init__(self, method: str, types: _ChunkTypes = _BUFFERS) -> None:
        self._method, self._types = method, types
        self.declared_bytes: int | None = None
        self.sent_bytes = 0
        self._has_body = True
        self._is_spoiled = self.has_begun = False

    def declare(self, status: int, headers: object) -> None:
        """Headers that can be read only once are left to the server."""
        self.declared_bytes, self._has_body = None, True
        if self._method == "HEAD" or status < 200 or status in (204, 304):
            self.expect_no_body()
        elif isinstance(headers, list | tuple):
            for name, value in headers:
                if (name := name.lower()) in _SENT_BY_PROXY:
                    self.expect_no_body()
                    break
                if name in _CONTENT_LENGTH:
                    with contextlib.suppress(ValueError):
                        self.declared_bytes = int(value)

    def expect_no_body(self) -> None:
        self.declared_bytes, self._has_body = 0, False

    def add(self, chunk: object) -> None:
        self.has_begun = True
        if isinstance(chunk, self._types):
            self.sent_bytes += len(chunk)
        elif chunk is not None and not (isinstance(chunk, str) and not chunk):
            self._is_spoiled = True  # Some servers leave it out without a word.

    @property
    def is_short(self) -> bool:
        return self.sent_bytes < (self.declared_bytes or 0)

    @property
    def is_complete(self) -> bool:
        """A client can tell that it has it all."""
        return self.declared_bytes is not None and not self.is_short

    @property
    def is_broken(self) -> bool:
        return self._has_body and (self._is_spoiled or self.declared_bytes not in (None, self.sent_bytes))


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
            self._visit.client_left = True
            self._visit.abandoned |= not self._length.is_complete
        return message

    async def send(self, message: Message) -> None:
        visit, kind = self._visit, message.get("type")
        if kind == "http.response.trailers":
            last = not message.get("more_trailers")
        else:
            last = kind in _BODY_MESSAGES and not (message.get("more_body") or self._has_trailers)
        if last:  # The server may start the connection's next request before it returns.
            visit.end()
        had_it_all = self._length.has_begun and self._length.is_complete
        if kind == "http.response.body":
            self._length.add(message.get("body"))
        elif kind in _BODY_MESSAGES:  # The server reads a file, whose length is not known here.
            self._length.expect_no_body()
        failed = True
        try:
            await self._send(message)
            failed = False
        except OSError:
            visit.client_left = True
            visit.abandoned |= not had_it_all
            raise
        finally:
            if last:
                visit.client_left |= failed and self._is_closed  # The app gave up the send because of it.
                self._finish(failed or self._length.is_broken, message)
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
        response = _Response(visit, environ, start_response)
        file_wrapper = environ.get("wsgi.file_wrapper")
        body: Iterable[bytes] = _within(visit, self._app, environ, response.start)
        response.look_for_client()
        if isinstance(body, list):
            return _ListBody(response, body)
        if isinstance(body, bytes):  # Against the standard, but uWSGI sends it.
            response.length.add(body)
            visit.finish(failed=response.length.is_broken)
            return body
        if _is_file(body, file_wrapper):
            file = _wrapped_by(body)
            if not _is_stream(file):
                _finish_on_close(
                    response, body, _falls_short(body if file is None else file, response.length)
                )
                return body
            return _FileBody(response, body)
        return (_SizedBody if isinstance(body, Sized) else _Body)(response, body)


class _Response:
    """Watches one WSGI response, and its client."""

    __slots__ = ("_environ", "_looked_ms", "_start", "_write", "length", "visit")

    def __init__(self, visit: Visit, environ: dict[str, Any], start: Callable[..., Any]) -> None:
        self.visit, self._environ, self._start = visit, environ, start
        self.length = _Length(environ.get("REQUEST_METHOD", ""), _chunk_types(environ))
        self._looked_ms = 0.0

    def start(self, status: str, *rest: Any, **options: Any) -> Callable[[bytes], object]:
        self._write: Callable[[bytes], object] = self._start(status, *rest, **options)
        self.length.declare(int(status[:3]), rest[0] if rest else options.get("headers"))
        self.look_for_client()
        if not self.visit.client_left:
            self.visit.status = int(status[:3])
        return self.write

    def write(self, data: bytes) -> object:
        self.look_for_client()
        self.length.add(data)
        try:
            return self._write(data)
        except OSError:
            self.visit.client_left = self.visit.abandoned = True
            raise

    def look_for_client(self) -> None:
        """Call it whenever the app hands over. The first write to a client that has gone does not fail."""
        visit, length = self.visit, self.length
        if (age_ms := visit.age_ms) > self._looked_ms + _PATIENT_MS:
            self._looked_ms = age_ms
            if not (length.has_begun and length.is_complete) and has_hung_up(self._environ):
                visit.client_left = visit.abandoned = True

    def note_server_error(self) -> None:
        """A server that fails to send a body closes it while its exception is on the way."""
        if isinstance(error := sys.exception(), _REFUSALS):
            self.visit.finish(failed=True)
        elif isinstance(error, Exception):
            self.visit.client_left = self.visit.abandoned = True


def _chunk_types(environ: dict[str, Any]) -> _ChunkTypes:
    """Other servers send any buffer, or raise. uWSGI skips all but bytes, unless it is told otherwise."""
    if "uwsgi.version" not in environ:
        return _BUFFERS
    options = getattr(sys.modules.get("uwsgi"), "opt", ())
    return _BUFFERS if "wsgi-accept-buffer" in options or "wsgi-accept-buffers" in options else (bytes,)


def _decoded(path: str) -> str:
    """WSGI gives a path's bytes as Latin-1."""
    return path if path.isascii() else path.encode("latin-1", "replace").decode(errors="replace")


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


def _falls_short(file: Any, length: _Length) -> bool:
    """Of a longer file, the server sends as much as was declared."""
    try:
        if isinstance(file, io.BytesIO):
            return len(file.getvalue()) - file.tell() < (length.declared_bytes or 0)
        if isinstance(getattr(file, "raw", file), io.FileIO):
            return bool(os.fstat(file.fileno()).st_size - file.tell() < (length.declared_bytes or 0))
    except OSError:  # It is a pipe.
        pass
    except ValueError:  # It is closed.
        return length.declared_bytes != 0
    return False


def _finish_on_close(response: _Response, file: Any, is_short: bool) -> None:
    """A server uses `sendfile` only if it gets its own object back."""
    visit, close = response.visit, getattr(file, "close", None)

    def finish_and_close() -> None:
        response.note_server_error()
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

    _is_taken = False

    def __init__(self, response: _Response, body: Any) -> None:
        self._response, self._visit, self._length = response, response.visit, response.length
        self._body = body

    def __iter__(self) -> Iterator[bytes]:
        visit = self._visit
        chunks = _within(visit, iter, self._body)
        while (chunk := _within(visit, next, chunks, _EXHAUSTED)) is not _EXHAUSTED:
            self._response.look_for_client()
            self._length.add(chunk)
            yield chunk
        self._response.look_for_client()
        self._note_taken()

    def _note_taken(self) -> None:
        """Of an empty body, the server has yet to send the headers, which it may refuse."""
        self._is_taken = True
        if self._length.has_begun:
            self._finish()

    def close(self) -> None:
        if not self._visit.ended:
            self._response.note_server_error()
            self._finish()
        if close := getattr(self._body, "close", None):
            _within(self._visit, close)

    def _is_broken(self) -> bool:
        return self._length.is_broken

    def _finish(self) -> None:
        visit = self._visit
        if visit.ended:
            return
        if self._is_taken or self._length.is_complete:
            visit.finish(failed=not visit.status or self._is_broken())
        else:
            visit.abandoned = True
            visit.finish(failed=False)

    __del__ = _finish


class _FileBody(_Body):
    """A file may be longer than its response."""

    def _is_broken(self) -> bool:
        return self._length.is_broken and not self._length.is_complete


class _SizedBody(_Body):
    """From a length of 1, a server can work out `Content-Length`."""

    def __len__(self) -> int:
        return len(self._body)


class _ListBody(_Body, list[bytes]):
    """Granian sends a list in one piece."""

    def __init__(self, response: _Response, body: list[bytes]) -> None:
        _Body.__init__(self, response, body)
        self.extend(body)
        for chunk in body:
            response.length.add(chunk)
        self._is_taken = True

    def __iter__(self) -> Iterator[bytes]:
        yield from list.__iter__(self)
        self._note_taken()


def _within(visit: Visit, call: Callable[..., Any], *arguments: object) -> Any:
    outer = running.set(visit)
    try:
        return call(*arguments)
    except BaseException:
        visit.finish(failed=True)
        raise
    finally:
        running.reset(outer)
