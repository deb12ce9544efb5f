"""The request that the middleware is serving, and how an app's code finds it.

It is found through a context variable. A context outlives its request: a task that a handler starts inherits
it, and asyncio can hand it to a connection's later requests. So a visit knows when it has ended, and from
then on holds no arm. A forked child would never see it end, so there it has ended already.
"""

import sys

from switchback.errors import InputError
from switchback.node._middleware import VisitBase, open_visit, running
from switchback.node.integrations.baggage import joined
from switchback.node.request import Request
from switchback.node.stamper import Settings

__all__ = ["Visit", "current", "open_visit", "running"]


class Visit(VisitBase):
    """The request being served. A caller's signed stamps can exclude it as mixed, but not change its arm."""

    __slots__ = ()

    def arm(self, experiment: str) -> str:
        return self._deciding().arm(experiment)

    def settings(self, experiment: str) -> Settings:
        return self._deciding().settings(experiment)

    def label(self, /, **labels: str | int | None) -> None:
        """Give the measurement labels, such as its route."""
        self.request.label(**labels)

    def baggage(self) -> str:
        """The `baggage` header for a call to another service."""
        token = self.node.peek().token if self.ended else self._token
        if "opentelemetry.propagate" not in sys.modules:
            return self._carrier.header(token, self._baggage)
        from switchback.node.integrations.telemetry import telemetry_baggage

        return joined(self._carrier.header(token), telemetry_baggage(), self._baggage or "")

    def _compare(self, baggage: str) -> None:
        if doubt := self._carrier.doubt_in(baggage, self._token):
            self.request.merge(doubt)

    def _deciding(self) -> Request:
        return self.node.peek() if self.ended else self.request


def current() -> Visit:
    if (visit := running.get()) is None:
        raise InputError(
            "No request is being measured here. Wrap the app in the middleware, and check `skip`."
        )
    return visit
