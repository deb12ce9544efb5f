"""What the ASGI and the WSGI middleware share. Each makes one measurement for each HTTP request.

The measurement ends with the response. The app and the server see each other as they would without it.
`_middleware.c` says which requests are measured, and `_visit.c` which are errors or abandoned.
"""

import time
from collections.abc import Callable, Collection
from typing import ClassVar, Generic, TypeVar

from switchback.clock import SECOND_US
from switchback.node._middleware import MiddlewareBase
from switchback.node.integrations.baggage import StampCarrier
from switchback.node.integrations.visit import Visit
from switchback.node.sdk import Node

App = TypeVar("App")

_REREAD_S = 0.1


class Middleware(MiddlewareBase, Generic[App]):
    _visits: ClassVar[type[Visit]]

    def __init__(self, app: App, node: Node, skip: Collection[str] = ()) -> None:
        """`skip` lists paths that are not measured, such as a health check's."""
        paths = frozenset(map(self._as_served, [skip] if isinstance(skip, str) else skip))
        carrier = StampCarrier(
            node.cluster,
            node.config.node_token,
            _rough_clock(node),
            lambda: node.signing_keys + node.caller_keys,
        )
        super().__init__(app, node, carrier, paths, self._visits)
        node.has_middleware = node.open_requests.is_measuring = True

    def _as_served(self, path: str) -> str:
        return path


def _rough_clock(node: Node) -> Callable[[], int]:
    """Fleet time in whole seconds, which is all that a signature needs."""
    reading = 0.0, 0

    def now_s() -> int:
        nonlocal reading
        if (monotonic_s := time.monotonic()) >= reading[0]:
            now = node.now()
            reading = monotonic_s + _REREAD_S, now.middle_us // SECOND_US if now else int(time.time())
        return reading[1]

    return now_s
