"""What could go wrong only in the middleware's C, and how it learns of a hang-up from uvicorn."""

import asyncio
import contextlib
import gc
import sys
from collections import UserDict
from unittest.mock import Mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from uvicorn.protocols.http.h11_impl import RequestResponseCycle

from switchback.agent.middleware import AsgiMiddleware, WsgiMiddleware, current
from tests.agent.sample_apps import ListeningNode, as_called_by
from verification.simulation.loop import simulated

START = {"type": "http.response.start", "status": 200, "headers": [(b"content-length", b"2")]}
BODY = {"type": "http.response.body", "body": b"ok"}
NAMES = "content-length", b"Content-Length", b"baggage", b"expect", "X-Sendfile", "\ud800", b""
KINDS = [f"http.response.{each}" for each in ("start", "body", "pathsend", "trailers")]
FIELDS = "status", "headers", "body", "more_body", "trailers", "more_trailers"
ANYTHING = st.recursive(
    st.none() | st.integers() | st.floats() | st.text() | st.binary() | st.sampled_from([*NAMES, b"9" * 30]),
    lambda inner: st.lists(inner, max_size=3) | st.tuples(st.sampled_from(NAMES), inner),
)
call = as_called_by("uvicorn.server")


async def ignore(_):
    pass


def at_once(coroutine):
    with pytest.raises(StopIteration):
        coroutine.send(None)


def uvicorns_cycle():
    unused = Mock(they_are_waiting_for_100_continue=False)
    return RequestResponseCycle(*[unused] * 6, False, [], asyncio.Event(), unused)


@pytest.mark.parametrize("sent_first", range(4))
@pytest.mark.parametrize(
    "header",
    [
        (b"content-length", b"9999"),
        (b"content-length", b"10000"),
        (b"Transfer-Encoding", b"chunked"),
        (b"Upgrade", b"h2c"),
    ],
)
@simulated
async def test_under_uvicorn_only_a_long_body_is_read_ahead_and_a_hang_up_is_seen_alike(header, sent_first):
    async def app(scope, receive, send):
        for number, message in enumerate((START, BODY | {"more_body": True}, BODY | {"body": b""}, None)):
            if number == sent_first:
                await asyncio.sleep(1)
                cycle.disconnected = True
                cycle.message_event.set()
                await asyncio.sleep(1)
                assert current().client_left == bool(message)
            if message:
                await send(message)

    node, cycle = ListeningNode(), uvicorns_cycle()
    await call(AsgiMiddleware(app, node), {"type": "http", "headers": [header]}, cycle.receive, ignore)
    assert [(row["error"], row["abandoned"]) for row in node.rows] == [(False, sent_first < 2)]
    assert cycle.flow.resume_reading.called == (header[1] != b"9999")


@simulated
async def test_a_request_behind_which_uvicorn_has_stopped_reading_is_read_ahead():
    """As when a line break follows its body."""

    async def app(scope, receive, send):
        await asyncio.sleep(1)
        await send(START)
        await send(BODY)

    (cycle := uvicorns_cycle()).flow.read_paused = True
    await call(AsgiMiddleware(app, ListeningNode()), {"type": "http", "headers": []}, cycle.receive, ignore)
    assert cycle.flow.resume_reading.called


@given(
    scope=st.dictionaries(st.sampled_from(["headers", "method", "path", "root_path"]), ANYTHING),
    messages=st.lists(
        st.fixed_dictionaries({"type": st.sampled_from(KINDS)}, optional=dict.fromkeys(FIELDS, ANYTHING))
    ),
    mapping=st.sampled_from([dict, UserDict]),
)
def test_whatever_an_asgi_server_gives_or_takes_raises_nothing_and_counts_once(scope, messages, mapping):
    async def app(scope, receive, send):
        for message in messages:
            await send(mapping(message))
        current().baggage()

    middleware = AsgiMiddleware(app, node := ListeningNode(), ["/health"])
    at_once(call(middleware, mapping(scope, type="http"), uvicorns_cycle().receive, ignore))
    assert len(node.rows) == 1


@given(
    environ=st.dictionaries(
        st.sampled_from(["HTTP_BAGGAGE", "PATH_INFO", "SCRIPT_NAME", "REQUEST_METHOD", "uwsgi.version"]),
        ANYTHING,
    ),
    answer=st.lists(ANYTHING, max_size=3),
    chunks=st.lists(ANYTHING),
    kind=st.sampled_from([list, tuple, iter]),
)
def test_whatever_a_wsgi_server_gives_or_takes_passes_unchanged_and_counts_once(
    environ, answer, chunks, kind
):
    def app(environ, start_response):
        start_response(*answer)
        current().baggage()
        return kind(chunks)

    body = WsgiMiddleware(app, node := ListeningNode(), ["/health"])(environ, lambda *_: None)
    assert list(body) == chunks
    body.close()
    assert len(node.rows) == 1


@pytest.mark.parametrize("kind", [list, tuple, iter])
def test_a_body_that_is_dropped_in_a_cycle_still_counts(kind):
    def app(environ, start_response):
        start_response(status="200 OK", headers=[])
        current().metrics[7] = 1
        return kind([b"a"])

    environ = {}
    environ["body"] = WsgiMiddleware(app, node := ListeningNode())(environ, lambda **_: None)
    del environ
    gc.collect()
    assert [(row["error"], row["7"]) for row in node.rows] == [(False, 1)]


def test_no_request_leaks_memory_or_a_reference():
    async def asgi(scope, receive, send):
        current().metrics[7] = 1
        await send(START)
        await send(scope["last"])

    def wsgi(environ, start_response):
        start_response("200 OK", headers)(chunk)
        return environ["kind"]([chunk])

    def serve():
        for last, kind in zip((BODY, START, None, BODY), (list, tuple, iter, int), strict=True):
            with contextlib.suppress(StopIteration, TypeError):
                call(apps[0], scope | {"last": last}, cycle.receive, ignore).send(None)
            with (
                contextlib.suppress(TypeError),
                contextlib.closing(apps[1](environ | {"kind": kind}, start)) as body,
            ):
                list(body)

    def held():
        gc.collect()
        return [
            sys.getrefcount(each) for each in (node, cycle, chunk, headers, *headers, start, scope["path"])
        ]

    node, cycle, chunk, start = ListeningNode(len), uvicorns_cycle(), bytes(9), lambda *_: len
    apps, headers = (AsgiMiddleware(asgi, node), WsgiMiddleware(wsgi, node)), [(b"baggage", b"a=1")] * 2
    scope = {"type": "http", "path": "/a/b", "root_path": "/a", "headers": headers}
    environ = {"SCRIPT_NAME": "/a", "PATH_INFO": scope["path"], "HTTP_BAGGAGE": "a=1"}
    serve()
    references, blocks = held(), sys.getallocatedblocks()
    for _ in range(1000):
        serve()
    assert held() == references and sys.getallocatedblocks() < blocks + 500
