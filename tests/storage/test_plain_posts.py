"""The client for etcd keeps its connections, and says truly whether a request can have left."""

import asyncio
import socket
from contextlib import asynccontextmanager

import pytest
from aiohttp import web

from switchback.errors import UnavailableError
from switchback.http_client import NotSentError, RefusedError, plain_posts
from switchback.http_client.pooled import HttpClient
from switchback.service.listener import serving
from tests.storage.tls import Tls

pytestmark = pytest.mark.wall_clock


@asynccontextmanager
async def posting(folder):
    """The server does what the body says, or else repeats it in chunks."""
    tls, app, listener = Tls(folder), web.Application(client_max_size=1 << 30), socket.socket()
    listener.bind(("127.0.0.1", 0))
    callers, url = [], f"https://127.0.0.1:{listener.getsockname()[1]}/kv"

    async def answer(request):
        callers.append(request.transport)
        if (body := await request.read()) == b"refuse":
            return web.Response(status=400, text="no leader")
        await (response := web.StreamResponse()).prepare(request)
        await response.write(body)
        if body == b"break off":
            request.transport.abort()
        if body == b"hang":
            await asyncio.Event().wait()
        return response

    app.router.add_post("/kv", answer)
    listener.listen()
    async with serving(app, listener, tls.serving()), HttpClient(tls.calling()) as http:
        yield lambda body, timeout_s=None: http.post_plainly("it", url, body, timeout_s), callers


async def test_calls_share_a_connection_until_it_ends_or_is_idle_for_long(tmp_path, monkeypatch):
    async with posting(tmp_path) as (post, callers):
        for body in b"one", bytes(9 << 20), b"":
            assert await post(body) == body
        with pytest.raises(UnavailableError, match="it refused: no leader"):
            await post(b"refuse")
        monkeypatch.setattr(plain_posts, "IDLE_S", 0)
        assert await post(b"last") == b"last"
        assert len(set(callers)) == 1
        while not callers[0].is_closing():
            await asyncio.sleep(0.01)
        assert await asyncio.gather(post(b"a"), post(b"b")) == [b"a", b"b"]
        assert len(set(callers)) == 3


@pytest.mark.parametrize(("body", "timeout_s"), [(b"break off", None), (b"hang", 0.05)])
async def test_half_an_answer_is_none_and_no_later_call_gets_the_rest(tmp_path, body, timeout_s):
    async with posting(tmp_path) as (post, _):
        await post(b"first")
        with pytest.raises(UnavailableError) as caught:
            await post(body, timeout_s)
        assert not isinstance(caught.value, NotSentError)
        assert await post(b"next") == b"next"


async def test_a_request_has_not_left_if_there_was_no_connection(tmp_path):
    with socket.socket() as port:
        port.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{port.getsockname()[1]}/kv"
        async with HttpClient(Tls(tmp_path).calling(), connect_timeout_s=0.2) as http:
            with pytest.raises(RefusedError):
                await http.post_plainly("it", url, b"", None)
            port.listen()
            with pytest.raises(NotSentError, match="takes no call in time"):
                await http.post_plainly("it", url, b"", None)
