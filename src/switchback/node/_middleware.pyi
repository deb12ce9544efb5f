from collections.abc import Awaitable, Callable, Iterable, Iterator, MutableMapping
from contextvars import ContextVar
from typing import Any, Self, TypeAlias

from switchback.node._request import Request
from switchback.node.integrations.baggage import StampCarrier
from switchback.node.integrations.visit import Visit
from switchback.node.sdk import Node

_Message: TypeAlias = MutableMapping[str, Any]

running: ContextVar[Visit | None]

def open_visit(node: Node | None = None, /) -> Visit | None:
    """The innermost request being served whose response has not ended, of `node` if that is given."""

class MiddlewareBase:
    """For ASGI, a subclass gives `_split`, `_is_server` and `_tells_of_hang_ups`."""

    def __init__(
        self, app: object, node: Node, carrier: StampCarrier, skip: frozenset[str], visits: type[Visit], /
    ) -> None: ...
    @property
    def _app(self) -> Any: ...
    def _open_asgi(self, scope: _Message, receive: object, send: object, /) -> Any:
        """A visit, which is running until its `_close`. None for what is not measured."""

    def _serve_wsgi(
        self, environ: dict[str, Any], start_response: Callable[..., Any], /
    ) -> Iterable[bytes]: ...

class VisitBase:
    """A middleware makes it. If its request has baggage, it calls the subclass's `_compare`."""

    metrics: dict[str, float]
    """Add your own. They are recorded with those of the middleware, and can replace them."""
    sees_client: bool
    """If not, `abandoned` is unknown, and a hang-up that does show is an error."""

    @property
    def node(self) -> Node: ...
    @property
    def request(self) -> Request: ...
    @property
    def outer(self) -> Visit | None:
        """An app may be mounted in one that another node measures."""

    @property
    def status(self) -> int:
        """Of the response that the client got. 0 until there is one."""

    @property
    def client_left(self) -> bool:
        """Whatever the app does after that is no error: frameworks cancel the handler, or raise in it."""

    @property
    def abandoned(self) -> bool:
        """The client left before the response had ended, so a crash after that shows only here."""

    @property
    def ended(self) -> bool: ...
    @property
    def _carrier(self) -> StampCarrier: ...
    @property
    def _baggage(self) -> str | None: ...
    @property
    def _token(self) -> bytes:
        """As this node applied it. Passing a caller's doubt on would let an outsider keep it circling."""

    def finish(self, failed: bool) -> None:
        """Only the first call counts. `failed` says that the app raised, or left its response unfinished."""

    def _outcome(self) -> dict[str, float]:
        """End it as one that has not failed, and give the metrics to record."""

class AsgiVisitBase(VisitBase):
    """In place of `finish`, it calls the subclass's `_hold` for a stream whose app may yet raise."""

    _held: dict[str, float] | None
    """The metrics of a stream that has ended, while the app may yet raise."""

    def _receive(self) -> Awaitable[_Message]: ...
    def _send(self, message: _Message, /) -> Awaitable[None]: ...
    @property
    def _expects_continue(self) -> bool: ...
    @property
    def _server(self) -> object:
        """What tells it of a hang-up, or None."""

    def _close(self) -> None: ...
    def _note_closed(self) -> None: ...
    def _before_send(self, message: _Message, /) -> int:
        """What it found, for one of the next two."""

    def _after_send(self, found: int, message: _Message, /) -> None: ...
    def _after_failed_send(self, found: int, is_hang_up: bool, /) -> None: ...

class WsgiVisitBase(VisitBase):
    """A subclass gives all that is rare: see `wsgi._WsgiVisit`."""

    _write: Callable[[bytes], object]
    _may_be_longer: bool
    """Than its `Content-Length`, as a file may."""

    @property
    def _environ(self) -> dict[str, Any]: ...
    @property
    def _declared_bytes(self) -> int | None: ...
    @property
    def _is_broken(self) -> bool: ...
    def _within(self, call: Callable[[], object], /) -> None:
        """Call the app's code as part of this visit, which fails if that raises."""

    def _add(self, chunk: object, /) -> None: ...
    def _note_hang_up(self) -> None: ...

class Body:
    def __new__(cls, visit: WsgiVisitBase, body: Iterable[bytes], /) -> Self: ...
    @property
    def _body(self) -> Any: ...
    def __iter__(self) -> Iterator[bytes]: ...
    def close(self) -> None: ...
