"""The request that the middleware is serving, and how an app's code finds it.

It is found through a context variable. A context outlives its request: a task that a handler starts inherits
it, and asyncio can hand it to a connection's later requests. So a visit knows when it has ended, and from
then on holds no arm. A forked child would never see it end, so there it has ended already.
"""

import math
import os
import sys
import time
from contextvars import ContextVar

from switchback.errors import InputError
from switchback.node.integrations.baggage import StampCarrier, joined
from switchback.node.request import Request
from switchback.node.sdk import Node
from switchback.node.stamper import Settings

REFUSALS = 408, 429
"""With the statuses from 500 on, those by which a server gives up on a sound request."""

running: ContextVar["Visit | None"] = ContextVar("switchback", default=None)


class Visit:
    """The request being served. A caller's signed stamps can exclude it as mixed, but not change its arm."""

    __slots__ = (
        "_baggage",
        "_began_ns",
        "_carrier",
        "_open_in_pid",
        "_token",
        "abandoned",
        "client_left",
        "metrics",
        "node",
        "outer",
        "request",
        "sees_client",
        "status",
    )

    def __init__(self, node: Node, carrier: StampCarrier, baggage: str) -> None:
        self.node = node
        self.outer = open_visit()
        """An app may be mounted in one that another node measures."""
        self.request = node.begin()
        self.metrics: dict[str, float] = {}
        """Add your own. They are recorded with those of the middleware, and can replace them."""
        self.status = 0
        """Of the response that the client got. 0 until there is one."""
        self.client_left = False
        """Whatever the app does after that is no error: frameworks cancel the handler, or raise in it."""
        self.abandoned = False
        """The client left before the response had ended, so a crash after that shows only here."""
        self.sees_client = True
        """If not, `abandoned` is unknown, and a hang-up that does show is an error."""
        self._open_in_pid = os.getpid()
        self._carrier = carrier
        self._baggage = baggage
        self._token = self.request.token
        """As this node applied it. Passing a caller's doubt on would let an outsider keep it circling."""
        self._began_ns = time.perf_counter_ns()
        if carrier.key in baggage and (token := carrier.token_in(baggage, self._now_us())) is not None:
            self.request.merge(token)

    @property
    def ended(self) -> bool:
        return self._open_in_pid != os.getpid()

    @property
    def age_ms(self) -> float:
        return (time.perf_counter_ns() - self._began_ns) / 1e6

    def end(self) -> None:
        self._open_in_pid = 0

    def arm(self, experiment: str) -> str:
        return self._deciding().arm(experiment)

    def settings(self, experiment: str) -> Settings:
        return self._deciding().settings(experiment)

    def label(self, /, **labels: str | int | None) -> None:
        """Give the measurement labels, such as its route."""
        self.request.label(**labels)

    def baggage(self) -> str:
        """The `baggage` header for a call to another service."""
        member = self._carrier.member(self.node.peek().token if self.ended else self._token, self._now_us())
        if "opentelemetry.propagate" not in sys.modules:
            return joined(member, self._baggage)
        from switchback.node.integrations.telemetry import telemetry_baggage

        return joined(member, telemetry_baggage(), self._baggage)

    def finish(self, failed: bool) -> None:
        """Only the first call counts. `failed` says that the app raised, or left its response unfinished."""
        self.request.record(**self.outcome(failed))

    def outcome(self, failed: bool) -> dict[str, float]:
        """End it, and give the metrics to record."""
        self.end()
        error = self.status >= 500 or self.status in REFUSALS or (failed and not self.client_left)
        metrics: dict[str, float] = {"latency_ms": self.age_ms, "error": error, "abandoned": self.abandoned}
        if not self.sees_client:
            metrics["error"], metrics["abandoned"] = error or self.abandoned, math.nan
        for name, value in list(self.metrics.items()):
            metrics[name if isinstance(name, str) else str(name)] = value
        return metrics

    def _deciding(self) -> Request:
        return self.node.peek() if self.ended else self.request

    def _now_us(self) -> int:
        now = self.node.now()
        return now.middle_us if now else time.time_ns() // 1000


def current() -> Visit:
    if (visit := running.get()) is None:
        raise InputError(
            "No request is being measured here. Wrap the app in the middleware, and check `skip`."
        )
    return visit


def open_visit(node: Node | None = None) -> Visit | None:
    """The innermost request being served whose response has not ended, of `node` if that is given."""
    visit = running.get()
    while visit and node and visit.node is not node:
        visit = visit.outer
    return None if visit is None or visit.ended else visit
