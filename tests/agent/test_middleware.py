"""The middleware against the ASGI, WSGI and baggage standards, with no server."""

import asyncio
import contextlib
import io
import math
import os
import re
from enum import Enum
from itertools import islice
from types import SimpleNamespace
from wsgiref.util import FileWrapper

import httpx
import pytest
import requests
from opentelemetry import baggage, context, propagate
from opentelemetry.instrumentation.requests import RequestsInstrumentor
from starlette.applications import Starlette
from starlette.background import BackgroundTask
from starlette.middleware.base import BaseHTTPMiddleware
from starlette.middleware.cors import CORSMiddleware
from starlette.middleware.gzip import GZipMiddleware
from starlette.responses import PlainTextResponse, StreamingResponse
from starlette.routing import Route

from switchback.agent.middleware import AsgiMiddleware, WsgiMiddleware, current
from switchback.node.integrations.baggage import MAX_BYTES, MAX_MEMBERS
from switchback.node.integrations.visit import open_visit
from tests.agent.sample_apps import ListeningNode, as_called_by
from verification.simulation.loop import simulated

START = {"type": "http.response.start", "status": 200}
BODY = {"type": "http.response.body"}
REQUEST, DISCONNECT = {"type": "http.request"}, {"type": "http.disconnect"}
CHUNK = REQUEST | {"body": bytes(64 << 10), "more_body": True}


@pytest.fixture
def node():
    return ListeningNode()


def ask(app, send=None, has_left=lambda: False, **scope):
    async def receive():
        while not has_left():
            await asyncio.sleep(0)
        return {"type": "http.disconnect"}

    scope = {"type": "http", "path": "/", "headers": []} | scope
    asyncio.run(as_called_by("uvicorn.server")(app, scope, receive, send or (lambda _: asyncio.sleep(0))))


async def answer(scope, receive, send):
    await send(START)
    await send(BODY)


@pytest.mark.parametrize(
    "messages",
    [
        [START, BODY | {"more_body": True}, BODY],
        [START, {"type": "http.response.pathsend"}],
        [
            START,
            {"type": "http.response.zerocopysend", "more_body": True},
            {"type": "http.response.zerocopysend"},
        ],
        [START | {"trailers": True}, BODY, {"type": "http.response.trailers"}],
        [{"type": "http.response.early_hint"}, START, BODY],
    ],
)
def test_an_asgi_measurement_ends_with_the_last_message(node, messages):
    async def app(scope, receive, send):
        for message in messages:
            assert not node.rows
            await send(message)
        assert len(node.rows) == 1
        raise KeyError("in background work")

    with pytest.raises(KeyError):
        ask(AsgiMiddleware(app, node))
    assert [row["error"] for row in node.rows] == [False]


@pytest.mark.parametrize("messages", [[], [START], [START, BODY | {"more_body": True}]])
@pytest.mark.parametrize("client_left", [False, True])
def test_an_unfinished_response_is_an_error_unless_the_client_left(node, messages, client_left):
    async def app(scope, receive, send):
        for message in messages:
            await send(message)
        if client_left:
            await receive()

    ask(AsgiMiddleware(app, node), has_left=lambda: client_left)
    assert [row["error"] for row in node.rows] == [not client_left]
    assert [row["abandoned"] for row in node.rows] == [client_left]


def test_a_crash_after_the_client_has_left_shows_as_abandoned(node):
    async def app(scope, receive, send):
        await receive()
        raise KeyError

    with pytest.raises(KeyError):
        ask(AsgiMiddleware(app, node), has_left=lambda: True)
    assert [(row["error"], row["abandoned"]) for row in node.rows] == [(False, True)]


async def serve(app, node, incoming, headers=(), caller="uvicorn.server"):
    """Returns what the server has not been asked for."""

    async def receive():
        if isinstance(message := incoming.pop(0) if incoming else await asyncio.Future(), Exception):
            raise message
        return message

    scope, incoming = {"type": "http", "path": "/", "headers": headers}, list(incoming)
    with contextlib.suppress(KeyError):
        await as_called_by(caller)(AsgiMiddleware(app, node), scope, receive, lambda _: asyncio.sleep(0))
    await asyncio.sleep(1)
    assert len(asyncio.all_tasks()) == 1
    return incoming


@pytest.mark.parametrize("raises", [False, True])
@pytest.mark.parametrize("leaves", [False, True])
@simulated
async def test_a_hang_up_is_seen_though_the_handler_never_listens(node, leaves, raises):
    async def app(scope, receive, send):
        await asyncio.sleep(1)
        await answer({}[0] if raises else scope, receive, send)

    await serve(app, node, [REQUEST, *[DISCONNECT] * leaves])
    assert [(row["error"], row["abandoned"]) for row in node.rows] == [(raises and not leaves, leaves)]


@simulated
async def test_an_outer_layer_can_read_the_body_that_the_app_did_not(node):
    assert await serve(lambda *_: asyncio.sleep(1), node, [REQUEST], caller="starlette") == [REQUEST]


@pytest.mark.parametrize("outer", [[], [CORSMiddleware, GZipMiddleware]])
@simulated
async def test_a_hang_up_is_seen_under_add_middleware(node, outer):
    async def slow(_):
        await asyncio.sleep(1)
        return PlainTextResponse("late")

    app, incoming = Starlette(routes=[Route("/", slow)]), iter([REQUEST, DISCONNECT])
    app.add_middleware(AsgiMiddleware, node=node)
    for layer in outer:
        app.add_middleware(layer)
    scope = {"type": "http", "method": "GET", "path": "/", "headers": []}
    await as_called_by("uvicorn.server")(
        app, scope, lambda: asyncio.sleep(0, next(incoming)), lambda _: asyncio.sleep(0)
    )
    assert node.rows[0]["abandoned"]


@pytest.mark.parametrize("reads", [False, True])
@simulated
async def test_beneath_another_layer_no_request_is_said_to_have_reached_its_client(node, caplog, reads):
    async def app(scope, receive, send):
        for _ in range(2 * reads):
            await receive()
        await answer(scope, receive, send)

    await serve(app, node, [REQUEST, DISCONNECT], caller="starlette")
    (row,) = node.rows
    assert math.isnan(row["abandoned"]) and row["error"] == reads and "outermost" in caplog.text


@pytest.mark.parametrize("last", [DISCONNECT, ValueError("too large")])
@simulated
async def test_an_app_that_reads_late_gets_all_that_the_server_gave_in_order(node, last):
    async def app(scope, receive, send):
        await asyncio.sleep(1)
        for _ in given:
            got.extend(await asyncio.gather(receive(), return_exceptions=True))

    given, got = [*(CHUNK | {"number": number} for number in range(50)), REQUEST, last, last], []
    await serve(app, node, given)
    assert got == given


@pytest.mark.parametrize(("headers", "read"), [([], 16), ([(b"expect", b"100-continue")], 0)])
@simulated
async def test_little_is_read_of_a_body_that_the_app_does_not_want(node, headers, read):
    assert len(await serve(lambda *_: asyncio.sleep(1), node, [CHUNK] * 50, headers)) == 50 - read


@pytest.mark.parametrize("sent", [b"a", b"ab"])
@simulated
async def test_a_client_that_has_every_byte_may_leave_before_the_last_message(node, sent):
    async def app(scope, receive, send):
        await send(START | {"headers": [(b"content-length", b"2")]})
        await send(BODY | {"body": sent, "more_body": True})
        await receive()
        await send(BODY)

    await serve(app, node, [DISCONNECT], [(b"expect", b"100-continue")])
    assert [row["abandoned"] for row in node.rows] == [sent == b"a"]


@simulated
async def test_a_stream_that_raises_is_an_error_though_the_server_closes_in_its_last_send(node):
    async def app(scope, receive, send):
        listening = asyncio.create_task(receive())
        for message in START, BODY | {"body": b"a", "more_body": True}, end:
            await send(message)
        await listening
        raise KeyError

    async def send(message):
        if message is end:
            incoming.put_nowait(DISCONNECT)
            await asyncio.sleep(0.001)

    incoming, end = asyncio.Queue(), {"type": "http.response.body"}
    with pytest.raises(KeyError):
        scope = {"type": "http", "path": "/", "headers": []}
        await as_called_by("uvicorn.server")(AsgiMiddleware(app, node), scope, incoming.get, send)
    assert [(row["error"], row["abandoned"]) for row in node.rows] == [(True, False)]


@simulated
async def test_a_last_send_that_is_cancelled_for_a_hang_up_is_no_error(node):
    async def app(scope, receive, send):
        await send(START)
        sending = asyncio.create_task(send(BODY))
        await receive()
        sending.cancel()
        await asyncio.wait([sending])

    async def send(message):
        if message is BODY:
            incoming.put_nowait(DISCONNECT)
            await asyncio.Event().wait()

    incoming = asyncio.Queue()
    await AsgiMiddleware(app, node)({"type": "http", "path": "/", "headers": []}, incoming.get, send)
    assert [row["error"] for row in node.rows] == [False]


def test_a_client_that_leaves_with_its_whole_answer_has_abandoned_nothing(node):
    async def app(scope, receive, send):
        receivers.append(receive)
        await answer(scope, receive, send)

    async def send(message):
        if message == BODY:
            await receivers.pop()()

    receivers = []
    ask(AsgiMiddleware(app, node), send, has_left=lambda: not receivers)
    assert [row["abandoned"] for row in node.rows] == [False]


@pytest.mark.parametrize("headers", [[], [("Content-Length", "2")]])
@pytest.mark.parametrize("chunks", [1, 3])
def test_a_wsgi_body_that_is_closed_before_its_end_is_abandoned(node, headers, chunks):
    def app(environ, start_response):
        start_response("200 OK", headers)
        yield from (b"a", b"b")

    body = WsgiMiddleware(app, node)({}, lambda *_: None)
    list(islice(body, chunks))
    body.close()
    assert [(row["error"], row["abandoned"]) for row in node.rows] == [(False, chunks == 1)]


@pytest.mark.parametrize("header", ["X-Sendfile", "X-Accel-Redirect"])
@pytest.mark.parametrize("order", [1, -1])
def test_an_answer_that_the_proxy_completes_is_no_error(node, header, order):
    headers = [("Content-Length", "4"), (header, "/file")][::order]

    async def asgi(scope, receive, send):
        await send(START | {"headers": [(name.lower().encode(), value.encode()) for name, value in headers]})
        await send(BODY)

    def wsgi(environ, start_response):
        start_response("200 OK", headers)
        return []

    ask(AsgiMiddleware(asgi, node))
    list(WsgiMiddleware(wsgi, node)({}, lambda *_: None))
    assert [(row["error"], row["abandoned"]) for row in node.rows] == [(False, False)] * 2


@pytest.mark.parametrize(
    ("method", "status", "sent", "error"),
    [
        ("GET", 200, b"ab", True),
        ("GET", 200, b"abcd", False),
        ("HEAD", 200, b"", False),
        ("GET", 304, b"", False),
    ],
)
def test_a_body_that_ends_short_of_its_length_is_an_error(node, method, status, sent, error):
    async def asgi(scope, receive, send):
        await send(START | {"status": status, "headers": [(b"content-length", b"4")]})
        await send(BODY | {"body": sent})

    ask(AsgiMiddleware(asgi, node), method=method)
    for kind in list, iter:

        def wsgi(environ, start_response, kind=kind):
            start_response(f"{status} Words", [("Content-Length", "4")])(sent[:1])
            return kind([sent[1:]])

        list(WsgiMiddleware(wsgi, node)({"REQUEST_METHOD": method}, lambda *_: len))
    assert [row["error"] for row in node.rows] == [error] * 3


@pytest.mark.parametrize("raises", ["in the body", "later", "never"])
def test_a_stream_that_raises_beneath_starlette_s_own_middleware_is_an_error(node, raises):
    async def body():
        yield b"ok"
        if raises == "in the body":
            raise KeyError(raises)

    async def later():
        while not node.rows:
            await asyncio.sleep(0.001)
        raise KeyError(raises)

    async def receive():
        await asyncio.Event().wait()

    response = StreamingResponse(body(), background=BackgroundTask(later) if raises == "later" else None)
    inner = BaseHTTPMiddleware(response, lambda request, call_next: call_next(request))
    scope = {"type": "http", "method": "GET", "path": "/", "headers": [], "query_string": b""}
    with contextlib.suppress(KeyError):
        asyncio.run(AsgiMiddleware(inner, node)(scope, receive, lambda _: asyncio.sleep(0)))
    assert [row["error"] for row in node.rows] == [raises == "in the body"]


@simulated
@pytest.mark.parametrize("has_a_layer", [False, True])
async def test_a_background_task_that_raises_at_once_leaves_a_whole_stream_no_error(node, has_a_layer):
    async def body():
        yield b"ok"

    async def task():
        raise KeyError

    app = StreamingResponse(body(), background=BackgroundTask(task))
    app = BaseHTTPMiddleware(app, lambda request, call_next: call_next(request)) if has_a_layer else app
    scope = {"type": "http", "method": "GET", "path": "/", "headers": [], "query_string": b""}
    with pytest.raises(KeyError):
        await AsgiMiddleware(app, node)(scope, asyncio.Event().wait, lambda _: asyncio.sleep(0))
    assert [row["error"] for row in node.rows] == [False]


def test_a_metric_s_name_may_be_a_member_of_an_enum(node):
    metric = Enum("Metric", {"HIT": "hit"}, type=str)
    list(WsgiMiddleware(lambda *_: current().metrics.update({metric.HIT: 1}) or [], node)({}, None))
    assert node.rows[0]["hit"] == 1


def test_a_forked_child_is_in_none_of_its_parent_s_requests(node):
    def app(environ, start_response):
        if not (pid := os.fork()):
            os._exit(0 if current().ended and open_visit() is None else 1)
        assert os.waitpid(pid, 0)[1] == 0 and open_visit() is current()
        return []

    list(WsgiMiddleware(app, node)({}, None))
    assert len(node.rows) == 1


def test_a_write_to_a_client_that_left_is_no_error(node):
    def broken(_):
        raise BrokenPipeError

    with pytest.raises(BrokenPipeError):
        ask(AsgiMiddleware(answer, node), broken)
    with pytest.raises(BrokenPipeError):
        WsgiMiddleware(lambda _, start: start("200 OK", [])(b"x"), node)({}, lambda *_: broken)
    assert [row["error"] for row in node.rows] == [False, False]


@pytest.mark.parametrize(
    ("root_path", "path", "measured"),
    [
        ("/api", "/api/health", 0),
        ("/api", "/health", 0),
        ("/he", "/health", 0),
        ("/api", "/api/x", 1),
        ("", "/", 1),
    ],
)
def test_skip_names_the_apps_own_paths(node, root_path, path, measured):
    ask(AsgiMiddleware(answer, node, skip="/health"), root_path=root_path, path=path)
    assert len(node.rows) == measured


def test_skip_matches_a_wsgi_path_that_is_not_ascii(node):
    environ = {"PATH_INFO": "/santé".encode().decode("latin-1")}
    list(WsgiMiddleware(lambda *_: [], node, skip=["/santé"])(environ, None))
    assert not node.rows


def test_an_app_that_is_wrapped_twice_is_measured_once(node):
    def wsgi(environ, start_response):
        start_response("200 OK", [])
        return [b""]

    ask(AsgiMiddleware(AsgiMiddleware(answer, node), node))
    list(WsgiMiddleware(WsgiMiddleware(wsgi, node), node)({}, lambda *_: None))
    assert len(node.rows) == 2


def test_the_server_gets_its_own_file_wrapper_back_and_closing_it_ends_the_request(node):
    made = FileWrapper(file := io.BytesIO(b"text"))
    body = WsgiMiddleware(lambda *_: made, node)({"wsgi.file_wrapper": FileWrapper}, None)
    assert body is made and not node.rows
    body.close()
    assert file.closed and len(node.rows) == 1


@pytest.mark.parametrize("kind", ["stream", "broken stream", "memory", "file"])
@pytest.mark.parametrize("declared", [4, 5])
def test_a_file_response_that_breaks_off_or_is_short_is_an_error(node, tmp_path, kind, declared):
    def app(environ, start_response):
        start_response("200 OK", [("Content-Length", str(declared))])
        chunks = [b"text"] if kind == "broken stream" else [b"", b"text"]
        stream = SimpleNamespace(read=lambda _: chunks.pop())
        return FileWrapper({"memory": io.BytesIO(b"text"), "file": file}.get(kind, stream))

    (tmp_path / "file").write_bytes(b"text")
    with (tmp_path / "file").open("rb") as file, contextlib.suppress(IndexError):
        body = WsgiMiddleware(app, node)({"wsgi.file_wrapper": FileWrapper}, lambda *_: None)
        with contextlib.closing(body):
            assert list(body) == [b"text"] and isinstance(body, FileWrapper) == (kind != "stream")
    assert [row["error"] for row in node.rows] == [declared == 5 or kind == "broken stream"]


@pytest.mark.parametrize("kind", [list, iter])
@pytest.mark.parametrize("chunk", ["text", bytearray(b"text"), b"text", ""])
def test_a_chunk_that_uwsgi_skips_is_an_error(node, kind, chunk):
    def app(environ, start_response):
        start_response("200 OK", [])
        return kind([chunk])

    list(WsgiMiddleware(app, node)({"uwsgi.version": b"2"}, lambda *_: None))
    assert [row["error"] for row in node.rows] == [not isinstance(chunk, bytes) and chunk != ""]


@pytest.mark.parametrize("state", ["closed", "short", "whole"])
def test_a_file_that_uwsgi_cannot_send_whole_is_an_error(node, tmp_path, state):
    def app(environ, start_response):
        start_response("200 OK", [("Content-Length", "5" if state == "short" else "4")])
        if state == "closed":
            file.close()
        return file

    (tmp_path / "file").write_bytes(b"text")
    with (tmp_path / "file").open("rb") as file:
        WsgiMiddleware(app, node)({"wsgi.file_wrapper": lambda file: file}, lambda *_: None).close()
    assert [row["error"] for row in node.rows] == [state != "whole"]


@pytest.mark.parametrize("kind", [list, iter, lambda chunks: FileWrapper(io.BytesIO(*chunks))])
@pytest.mark.parametrize("error", [TypeError, BrokenPipeError])
def test_what_the_server_raises_as_it_sends_is_an_error_or_a_hang_up(node, kind, error):
    def app(environ, start_response):
        start_response("200 OK", [("Content-Length", "1")])
        return kind([b"a"])

    sent = WsgiMiddleware(app, node)({"wsgi.file_wrapper": FileWrapper}, lambda *_: None)
    with pytest.raises(error), contextlib.closing(sent):
        next(iter(sent))
        raise error
    assert [(row["error"], row["abandoned"]) for row in node.rows] == [
        (error is TypeError, error is not TypeError)
    ]


def test_a_list_stays_a_list_and_ends_when_it_is_sent(node):
    body = WsgiMiddleware(lambda *_: [b"a"], node)({}, None)
    assert body == [b"a"] and not node.rows
    body.close()
    assert len(node.rows) == 1


def passed_on(node, incoming):
    return WsgiMiddleware(lambda *_: [current().baggage()], node)({"HTTP_BAGGAGE": incoming}, None)[0]


def test_a_caller_cannot_break_an_outgoing_call(node):
    header = passed_on(node, "user = a%20b;p=1;q, name=é,x=a\r\n b,=,switchback.a=old ,switchback.us=QQ")
    assert header.split(",")[1:] == ["user = a%20b;p=1;q", "switchback.us=QQ"]
    httpx.Request("GET", "http://127.0.0.1/", headers={"baggage": header})
    assert passed_on(node, ",".join(f"k{n}=1" for n in range(500))).count(",") == MAX_MEMBERS - 1
    full = passed_on(node, ",".join(f"k{n}={'x' * 195}" for n in range(41)))
    assert MAX_BYTES - 200 < len(full) <= MAX_BYTES < 8000


def test_our_member_travels_beside_those_of_opentelemetry(node):
    sent = []

    class Capture(requests.adapters.BaseAdapter):
        def send(self, request, **_):
            sent.append(request.headers["baggage"])
            raise requests.ConnectionError

    def app(environ, start_response):
        (session := requests.Session()).mount("http://", Capture())
        headers = {"baggage": current().baggage()}
        token = context.attach(baggage.set_baggage("switchback.a", "old", baggage.set_baggage("user", "ann")))
        for given in (headers, {}):
            with contextlib.suppress(requests.ConnectionError):
                session.get("http://127.0.0.1/", headers=given)
        sent.append(current().baggage())
        context.detach(token)
        return []

    before = propagate.get_global_textmap()
    RequestsInstrumentor().instrument()
    try:
        WsgiMiddleware(app, node)({"HTTP_BAGGAGE": "trip=7"}, None)
    finally:
        RequestsInstrumentor().uninstrument()
        propagate.set_global_textmap(before)
    for ours, *others in (sent[0].split(","), sent[2].split(",")):
        assert re.fullmatch(r"switchback\.a=[\w-]{18}", ours) and others == ["user=ann", "trip=7"]
    assert sent[1] == "user=ann,switchback.a=old"
