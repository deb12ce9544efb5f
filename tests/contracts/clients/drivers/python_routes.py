"""The contract's routes, under each of Python's middlewares and a real server."""

import asyncio
import select
import socket
import threading
import time
from itertools import count

from switchback.agent.middleware import AsgiMiddleware, WsgiMiddleware, current

PAUSE_S = 0.1
STREAMED = "chunks", "break", "endless", "stall"
LENGTHS = {"short": "6", "long": "4", "302": "0", "misled": "0"}
HEADERS = {
    "cookie": [("set-cookie", "a=" + "x" * 6000)],
    "302": [("location", "/" + "x" * 6000)],
    "misled": [("location", "/\0\N{EURO SIGN}")],
}


def begin(route, number):
    """Returns the status and the headers."""
    if route != "health":
        current().metrics |= {"n": int(number), "treated": current().arm("eviction") != "control"}
    if route == "raise":
        raise RuntimeError("planted")
    length = [] if route in STREAMED else [("content-length", LENGTHS.get(route, "5"))]
    status = int(route) if route.isdigit() else 302 if route == "misled" else 200
    baggage = [("baggage", current().baggage())] if route == "baggage" else []
    return status, length + baggage + HEADERS.get(route, [])


def body(route):
    for _ in count() if route == "endless" else range(route not in ("302", "304", "misled")):
        yield "fares" if route == "refused" else b"fares"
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
    while route in ("linger", "stall") and (await receive())["type"] != "http.disconnect":
        pass
    await send({"type": "http.response.body"})


def wsgi(environ, start_response):
    status, headers = begin(route := environ["PATH_INFO"][1:], environ["QUERY_STRING"])
    if route == "drop":
        return []
    if route == "outlast":
        select.select([environ["werkzeug.socket"]], [], [])
    time.sleep(PAUSE_S * (route in ("pause", "outlast")))
    start_response(f"{status} Planted", headers)
    if route in ("linger", "stall"):
        return lingering(environ["werkzeug.socket"])
    return body(route) if route in STREAMED else list(body(route))


def lingering(connection):
    yield b"fares"
    select.select([connection], [], [])
    time.sleep(PAUSE_S)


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
