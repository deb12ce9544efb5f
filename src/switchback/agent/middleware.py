"""ASGI and WSGI middleware: one measurement for each HTTP request, with its latency and whether it failed."""

from switchback.node.integrations.asgi import AsgiMiddleware
from switchback.node.integrations.visit import Visit, current, running
from switchback.node.integrations.wsgi import WsgiMiddleware

__all__ = ["AsgiMiddleware", "Visit", "WsgiMiddleware", "current", "running"]
