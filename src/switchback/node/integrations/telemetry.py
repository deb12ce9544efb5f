"""Shares the `baggage` header with OpenTelemetry, whose instrumentation would otherwise overwrite it.

This is imported only in an app that has loaded OpenTelemetry itself.
"""

from typing import Any

from opentelemetry.context import Context
from opentelemetry.propagate import get_global_textmap, inject, set_global_textmap
from opentelemetry.propagators import textmap

from switchback.node.integrations.baggage import HEADER, PREFIX, joined


class KeepingPropagator(textmap.TextMapPropagator):
    """The app's own propagator, but a header from `Visit.baggage` is added to and not replaced."""

    def __init__(self, inner: textmap.TextMapPropagator) -> None:
        self._inner = inner

    def extract(
        self, carrier: Any, context: Context | None = None, getter: Any = textmap.default_getter
    ) -> Context:
        return self._inner.extract(carrier, context, getter)

    def inject(
        self, carrier: Any, context: Context | None = None, setter: Any = textmap.default_setter
    ) -> None:
        given = _our_header(carrier) if setter is textmap.default_setter else None
        self._inner.inject(carrier, context, setter)
        if given:
            name, header = given
            both = joined(header.partition(",")[0], carrier.get(HEADER, ""), header)
            del carrier[name]
            carrier[HEADER] = both

    @property
    def fields(self) -> set[str]:
        return self._inner.fields


def _our_header(carrier: Any) -> tuple[str, str] | None:
    for name in (HEADER, HEADER.title()):
        if name in carrier and isinstance(header := carrier[name], str) and header.startswith(PREFIX):
            return name, header
    return None


def telemetry_baggage() -> str:
    """OpenTelemetry's members of the moment. From now on its instrumentation keeps ours."""
    if not isinstance(propagator := get_global_textmap(), KeepingPropagator):
        set_global_textmap(KeepingPropagator(propagator))
    headers: dict[str, str] = {}
    inject(headers)
    return headers.get(HEADER, "")
