"""ASGI and WSGI middleware: one measurement for each HTTP request, with its latency and whether it failed.

The measurement ends with the response. The app and the server see each other as they would without it.
"""

from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, MutableMapping, Sized
from typing import Any, Generic, TypeVar

from switchback.node.integrations.baggage import StampCarrier
from switchback.node.integrations.visit import Visit, current, open_visit, running
from switchback.node.sdk import Node

__all__ = ["AsgiMiddleware", "Visit", "WsgiMiddleware", "current", "running"]

Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
AsgiApp = Callable[[Message, Receive, Send], Awaitable[None]]
WsgiApp = Callable[[dict[str, Any], Callable[..., Any]], Iterable[bytes]]
App = TypeVar("App")

_BODY_MESSAGES = ("http.response.body", "http.response.zerocopysend", "http.response.pathsend")
_EXHAUSTED = object()


class _Middleware(Generic[App]):
    def __init__(self, app: App, node: Node, skip: Collection[str] = ()) -> None:
        """`skip` lists paths that are not measured, such as a health check's."""
        self._app, self._node = app, node
        self._skip = frozenset([skip] if isinstance(skip, str) else skip)
        self._carrier = StampCarrier(node.cluster, node.config.node_token)

    def _measures(self, outer: Visit | None, prefix: str, path: str) -> bool:
        """An app that is mounted in another may have the middleware too. Then the outer one measures."""
        return not ((outer and outer.node is self._node) or path in self._skip or prefix + path in self._skip)


class AsgiMiddleware(_Middleware[AsgiApp]):
    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        outer, visit = open_visit(), None
        prefix = scope.get("root_path", "").rstrip("/")
        if scope["type"] == "http" and self._measures(outer, prefix, _below(prefix, scope["path"])):
            baggage = b",".join([value for name, value in scope["headers"] if name.lower() == b"baggage"])
            visit = Visit(self._node, self._carrier, baggage.decode("latin-1"))
            exchange = _Exchange(visit, receive, send)
            receive, send = exchange.receive, exchange.send
        running.set(visit or outer)
        try:
            await self._app(scope, receive, send)
        finally:
            running.set(outer)
            if visit and not visit.ended:
                visit.finish(failed=True)


def _below(prefix: str, path: str) -> str:
    """Some servers put `root_path` in front of `path`, and some leave that to the proxy."""
    if prefix and f"{path}/".startswith(f"{prefix}/"):
        return path.removeprefix(prefix) or "/"
    return path


class _Exchange:
    """Watches the messages of one ASGI request."""

    __slots__ = ("_has_trailers", "_receive", "_send", "_visit")

    def __init__(self, visit: Visit, receive: Receive, send: Send) -> None:
        self._visit, self._receive, self._send = visit, receive, send
        self._has_trailers = False

    async def receive(self) -> Message:
        message = await self._receive()
        if message["type"] == "http.disconnect":
            self._visit.client_left = True
        return message

    async def send(self, message: Message) -> None:
        visit, kind = self._visit, message.get("type")
        if kind == "http.response.trailers":
            last = not message.get("more_trailers")
        else:
            last = kind in _BODY_MESSAGES and not (message.get("more_body") or self._has_trailers)
        if last:  # The server may start the connection's next request before it returns.
            visit.ended = True
        failed = True
        try:
            await self._send(message)
            failed = False
        except OSError:
            visit.client_left = True
            raise
        finally:
            if last:
                visit.finish(failed)
        if kind == "http.response.start":
            self._has_trailers = bool(message.get("trailers"))
            if not visit.client_left:
                visit.status = int(message["status"])


class WsgiMiddleware(_Middleware[WsgiApp]):
    def __call__(self, environ: dict[str, Any], start_response: Callable[..., Any]) -> Iterable[bytes]:
        prefix, path = _decoded(environ.get("SCRIPT_NAME", "")), _decoded(environ.get("PATH_INFO", ""))
        if not self._measures(open_visit(), prefix, path or "/"):
            return self._app(environ, start_response)
        visit = Visit(self._node, self._carrier, environ.get("HTTP_BAGGAGE", ""))

        def watch(status: str, *rest: Any, **options: Any) -> Callable[[bytes], object]:
            write = start_response(status, *rest, **options)
            if not visit.client_left:
                visit.status = int(status[:3])
            return lambda data: _write(visit, write, data)

        file_wrapper = environ.get("wsgi.file_wrapper")
        body: Iterable[bytes] = _within(visit, self._app, environ, watch)
        if isinstance(body, list):
            return _ListBody(visit, body)
        if isinstance(body, bytes):  # Against the standard, but uWSGI sends it.
            visit.finish(failed=False)
            return body
        if _is_file(body, file_wrapper):
            _finish_on_close(visit, body)
            return body
        return (_SizedBody if isinstance(body, Sized) else _Body)(visit, body)


def _decoded(path: str) -> str:
    """WSGI gives a path's bytes as Latin-1."""
    return path if path.isascii() else path.encode("latin-1", "replace").decode(errors="replace")


def _write(visit: Visit, write: Callable[[bytes], object], data: bytes) -> object:
    try:
        return write(data)
    except OSError:
        visit.client_left = True
        raise


def _is_file(body: object, file_wrapper: object) -> bool:
    """Most servers' `wsgi.file_wrapper` is a class. That of uWSGI is a function that returns the file."""
    if isinstance(file_wrapper, type):
        return isinstance(body, file_wrapper)
    return file_wrapper is not None and hasattr(body, "read")


def _finish_on_close(visit: Visit, file: Any) -> None:
    """A server uses `sendfile` only if it gets its own object back."""
    close = getattr(file, "close", None)

    def finish_and_close() -> None:
        visit.finish(failed=False)
        if close:
            file.close = close
            _within(visit, close)

    try:
        file.close = finish_and_close
    except AttributeError:  # The server's wrapper is native code, which takes no hook.
        visit.finish(failed=False)


class _Body:
    """A response ends when the server has taken its last chunk, or closes it, or drops it."""

    def __init__(self, visit: Visit, body: Any) -> None:
        self._visit, self._body = visit, body

    def __iter__(self) -> Iterator[bytes]:
        visit = self._visit
        chunks = _within(visit, iter, self._body)
        while (chunk := _within(visit, next, chunks, _EXHAUSTED)) is not _EXHAUSTED:
            yield chunk
        visit.finish(failed=not visit.status)

    def close(self) -> None:
        self._finish()
        if close := getattr(self._body, "close", None):
            _within(self._visit, close)

    def _finish(self) -> None:
        if not self._visit.ended:
            self._visit.finish(failed=False)

    __del__ = _finish


class _SizedBody(_Body):
    """From a length of 1, a server can work out `Content-Length`."""

    def __len__(self) -> int:
        return len(self._body)


class _ListBody(_Body, list[bytes]):
    """Granian sends a list in one piece."""

    def __init__(self, visit: Visit, body: list[bytes]) -> None:
        _Body.__init__(self, visit, body)
        self.extend(body)

    def __iter__(self) -> Iterator[bytes]:
        yield from list.__iter__(self)
        self._visit.finish(failed=not self._visit.status)


def _within(visit: Visit, call: Callable[..., Any], *arguments: object) -> Any:
    outer = running.set(visit)
    try:
        return call(*arguments)
    except BaseException:
        visit.finish(failed=True)
        raise
    finally:
        running.reset(outer)
