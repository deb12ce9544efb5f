"""The contract's routes, under each of Python's middlewares and a real server."""

import asyncio
import select
import socket
import threading
import time
from itertools import count

from switchback.agent.middleware import AsgiMiddleware, WsgiMiddleware, current

PAUSE_S = 0.1
STREAMED = "chunks", "break", "endless"


def begin(route, number):
    """Returns the status and the headers."""
    if route != "health":
        current().metrics |= {"n": int(number), "treated": current().arm("eviction") != "control"}
    if route == "raise":
        raise RuntimeError("planted")
    length = [] if route in STREAMED else [("content-length", "6" if route == "short" else "5")]
    return int(route) if route.isdigit() else 200, length


def body(route):
    for _ in count() if route == "endless" else range(route != "304"):
        yield b"fares"
    if route == "break":
        raise RuntimeError("planted")


async def asgi(scope, receive, send):
    status, headers = begin(route := scope["path"][1:], scope["query_string"])
    if route == "drop":
        return
    await asyncio.sleep(1.1 * PAUSE_S * (route == "pause"))
    while route == "outlast" and (await receive())["type"] != "http.disconnect":
        pass
    encoded = [(name.encode(), value.encode()) for name, value in headers]
    await send({"type": "http.response.start", "status": status, "headers": encoded})
    for chunk in body(route):
        await send({"type": "http.response.body", "body": chunk, "more_body": True})
        await asyncio.sleep(0)
        if current().client_left:
            return
    await send({"type": "http.response.body"})


def wsgi(environ, start_response):
    status, headers = begin(route := environ["PATH_INFO"][1:], environ["QUERY_STRING"])
    if route == "drop":
        return []
    if route == "outlast":
        select.select([environ["werkzeug.socket"]], [], [])
    time.sleep(PAUSE_S * (route in ("pause", "outlast")))
    start_response(f"{status} Planted", headers)
    return body(route)


def listen(node, server):
    listener = socket.create_server(("127.0.0.1", 0))
    if server == "asgi":
        import uvicorn

        app = AsgiMiddleware(asgi, node, skip=["/health"])
        config = uvicorn.Config(app, lifespan="off", interface="asgi3", log_level="critical")
        serve = uvicorn.Server(config).run, ([listener],)
    else:
        from werkzeug.serving import make_server

        app = WsgiMiddleware(wsgi, node, skip=["/health"])
        serve = make_server("127.0.0.1", 0, app, threaded=True, fd=listener.fileno()).serve_forever, ()
    threading.Thread(target=serve[0], args=serve[1], daemon=True).start()
    return listener.getsockname()[1]
