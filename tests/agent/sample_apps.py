"""The same few routes in each framework, under the middleware, for real app servers to load.

The node is a stand-in that appends each measurement to the file that `MEASUREMENTS` names.
Each route that is called leaves a file of its name beside that.
"""

import asyncio
import json
import os
import time
from pathlib import Path
from types import SimpleNamespace

from switchback.agent.middleware import AsgiMiddleware, WsgiMiddleware, current

PAUSE_S = 0.3


def as_called_by(module):
    exec("async def call(app, *arguments): await app(*arguments)", names := {"__name__": module})
    return names["call"]


class ListeningNode:
    cluster = "a"
    signing_keys = caller_keys = ()
    config = SimpleNamespace(node_token="secret")

    def __init__(self, write=None):
        self.rows = []
        self.open_requests = SimpleNamespace()
        self._write = write or self.rows.append

    def now(self):
        return None

    def begin(self):
        recorded = []

        def record(**metrics):
            if not recorded:
                recorded.append(metrics)
                self._write(metrics)

        return SimpleNamespace(record=record, token=b"stamps")

    peek = begin


def _append(metrics):
    with open(os.environ["MEASUREMENTS"], "a") as file:
        file.write(json.dumps(metrics) + "\n")


def _wrapped(middleware, app):
    return middleware(app, ListeningNode(_append), skip=["/health"]) if "MEASUREMENTS" in os.environ else app


def _note(name):
    if "MEASUREMENTS" in os.environ and name != "health":
        current().metrics[name] = 1
        Path(os.environ["MEASUREMENTS"]).with_name(name).touch()
    if name == "impatient" and not os.environ["FRAMEWORK"].endswith(("starlette", "plain-asgi")):
        time.sleep(PAUSE_S)
    if name == "crash":
        raise RuntimeError("planted")


def _chunks():
    yield b"one"
    time.sleep(PAUSE_S)
    yield b"two"


async def _async_chunks():
    yield b"one"
    until_s = time.monotonic() + PAUSE_S
    while (left_s := until_s - time.monotonic()) > 0:  # uvloop's timers can fire a millisecond early.
        await asyncio.sleep(left_s)
    yield b"two"


def _plain():
    def app(environ, start_response):
        _note(name := environ["PATH_INFO"][1:])
        start_response("200 OK", [("Content-Type", "text/plain")])
        if name == "file" and "wsgi.file_wrapper" in environ:
            return environ["wsgi.file_wrapper"](open(__file__, "rb"))
        return _chunks() if name in ("stream", "leave") else [b"whole"]

    return _wrapped(WsgiMiddleware, app)


def _plain_asgi():
    async def app(scope, receive, send):
        """It never listens for a client that leaves."""
        if scope["type"] != "http":
            return
        _note(name := scope["path"].rpartition("/")[2])
        await asyncio.sleep(PAUSE_S * (name == "impatient"))
        await send({"type": "http.response.start", "status": 200, "headers": []})
        if name in ("stream", "leave", "impatient"):
            async for chunk in _async_chunks():
                await send({"type": "http.response.body", "body": chunk, "more_body": True})
        await send({"type": "http.response.body", "body": b""})

    return _wrapped(AsgiMiddleware, app)


def _flask():
    import flask

    app = flask.Flask(__name__)

    @app.route("/<name>")
    def view(name):
        _note(name)
        if name == "file":
            return flask.send_file(__file__)
        return _chunks() if name in ("stream", "leave") else "whole"

    app.wsgi_app = _wrapped(WsgiMiddleware, app.wsgi_app)
    return app


def _starlette():
    from starlette.applications import Starlette
    from starlette.responses import FileResponse, PlainTextResponse, StreamingResponse
    from starlette.routing import Route

    async def view(request):
        _note(name := request.path_params["name"])
        await asyncio.sleep(PAUSE_S * (name == "impatient"))
        if name == "leave":
            await request.body()  # Raises, as the client hangs up before it has sent it.
        if name == "file":
            return FileResponse(__file__)
        return StreamingResponse(_async_chunks()) if name == "stream" else PlainTextResponse("whole")

    return _wrapped(AsgiMiddleware, Starlette(routes=[Route("/{name}", view)]))


def _django(is_async):
    from django.conf import settings
    from django.core.asgi import get_asgi_application
    from django.core.wsgi import get_wsgi_application
    from django.http import FileResponse, HttpResponse, StreamingHttpResponse
    from django.urls import path

    def view(request, name):
        _note(name)
        if name == "file":
            return FileResponse(open(__file__, "rb"))
        if name in ("stream", "leave"):
            return StreamingHttpResponse(_async_chunks() if is_async else _chunks())
        return HttpResponse("whole")

    settings.configure(ROOT_URLCONF=(path("<name>", view),), ALLOWED_HOSTS=["*"], SECRET_KEY="unused")
    if is_async:
        return _wrapped(AsgiMiddleware, get_asgi_application())
    return _wrapped(WsgiMiddleware, get_wsgi_application())


if framework := os.environ.get("FRAMEWORK"):
    makers = {"plain": _plain, "plain-asgi": _plain_asgi, "flask": _flask, "starlette": _starlette}
    app = makers[framework]() if framework in makers else _django(framework == "django-asgi")
