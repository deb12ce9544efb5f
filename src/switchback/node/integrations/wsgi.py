"""The WSGI middleware. `_wsgi.c` serves a request, and comes here for what is rare, or is no list."""

import io
import os
import stat
import sys
from collections.abc import Callable, Iterable
from typing import Any

from switchback.node._middleware import Body, MiddlewareBase, WsgiVisitBase
from switchback.node.integrations.hang_ups import has_hung_up
from switchback.node.integrations.middleware import Middleware
from switchback.node.integrations.visit import Visit

WsgiApp = Callable[[dict[str, Any], Callable[..., Any]], Iterable[bytes]]

_REFUSALS = TypeError, ValueError, AssertionError, AttributeError
"""What a WSGI server raises for an answer that it will not send. Anything else tells of the connection."""


class _WsgiVisit(Visit, WsgiVisitBase):
    __slots__ = ()

    def _wrap(self, body: Iterable[bytes], file_wrapper: object = None) -> Iterable[bytes]:
        if isinstance(body, bytes):  # Against the standard, but uWSGI sends it.
            self._add(body)
            self.finish(failed=self._is_broken)
        elif not _is_file(body, file_wrapper):
            return (_SizedBody if hasattr(body, "__len__") else Body)(self, body)
        elif _is_stream(file := _wrapped_by(body)):
            self._may_be_longer = True
            return Body(self, body)
        else:
            _finish_on_close(self, body, _falls_short(body if file is None else file, self._declared_bytes))
        return body

    def _watch_write(self, data: bytes) -> object:
        self._add(data)
        try:
            return self._write(data)
        except OSError:
            self._note_hang_up()
            raise

    def _has_hung_up(self) -> bool:
        return has_hung_up(self._environ)

    def _takes_only_bytes(self) -> bool:
        """Other servers send any buffer, or raise. uWSGI skips all but bytes, unless it is told otherwise."""
        options = getattr(sys.modules.get("uwsgi"), "opt", ())
        return "wsgi-accept-buffer" not in options and "wsgi-accept-buffers" not in options

    def _note_server_error(self) -> None:
        """A server that fails to send a body closes it while its exception is on the way."""
        if isinstance(error := sys.exception(), _REFUSALS):
            self.finish(failed=True)
        elif isinstance(error, Exception):
            self._note_hang_up()


class WsgiMiddleware(Middleware[WsgiApp]):
    _visits = _WsgiVisit
    __call__ = MiddlewareBase._serve_wsgi

    def _as_served(self, path: str) -> str:
        """WSGI gives a path's bytes as Latin-1."""
        return path.encode(errors="surrogateescape").decode("latin-1")


class _SizedBody(Body):
    """From a length of 1, a server can work out `Content-Length`."""

    __slots__ = ()

    def __len__(self) -> int:
        return len(self._body)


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


def _falls_short(file: Any, declared_bytes: int | None) -> bool:
    """Of a longer file, the server sends as much as was declared."""
    try:
        if isinstance(file, io.BytesIO):
            return len(file.getvalue()) - file.tell() < (declared_bytes or 0)
        if isinstance(getattr(file, "raw", file), io.FileIO):
            return bool(os.fstat(file.fileno()).st_size - file.tell() < (declared_bytes or 0))
    except OSError:  # It is a pipe.
        pass
    except ValueError:  # It is closed.
        return declared_bytes != 0
    return False


def _finish_on_close(visit: _WsgiVisit, file: Any, is_short: bool) -> None:
    """A server uses `sendfile` only if it gets its own object back."""
    close = getattr(file, "close", None)

    def finish_and_close() -> None:
        visit._note_server_error()
        visit.finish(failed=is_short)
        if close:
            file.close = close
            visit._within(close)

    try:
        file.close = finish_and_close
    except AttributeError:  # The server's wrapper is native code, which takes no hook.
        visit.finish(failed=is_short)
