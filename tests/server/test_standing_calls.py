"""A repeated GET keeps one connection, also to a server that restarts, or that is of an earlier release."""

import asyncio
import socket
from contextlib import asynccontextmanager, closing

import pytest
from aiohttp import web

from switchback.errors import UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.segments.replicated.standing_calls import StandingCalls
from switchback.service.listener import serving
from switchback.service.standing_calls import answering, take_over
from tests.storage.tls import Tls


@asynccontextmanager
async def asking(handler, folder, method="GET"):
    tls, app, listener = Tls(folder), web.Application(), socket.create_server(("127.0.0.1", 0))
    app.router.add_route(method, "/", handler)
    url = f"https://127.0.0.1:{listener.getsockname()[1]}/"
    async with serving(app, listener, tls.serving()), HttpClient(tls.calling()) as http:
        with closing(StandingCalls(http)) as calls:
            yield lambda path="", question=b"": calls.get("it", url + path, question)


async def test_only_the_first_call_on_a_connection_is_a_request(tmp_path):
    requests = []

    def answer(request):
        requests.append(request)
        return len(requests)

    async with asking(answering(answer), tmp_path) as ask:
        assert [await ask() for _ in range(3)] == [b"1", b"2", b"3"]
        assert requests[0] is requests[2]
        requests[0].transport.abort()
        assert await ask() == b"4"
        assert sorted(await asyncio.gather(ask(), ask())) == [b"5", b"6"]
        with pytest.raises(UnavailableError, match="it refused: 404"):
            await ask("other")


async def test_a_server_of_an_earlier_release_answers_each_as_a_request(tmp_path):
    async def answer(_):
        return web.Response(body=b"plain")

    async with asking(answer, tmp_path) as ask:
        assert [await ask() for _ in range(3)] == [b"plain"] * 3


async def test_each_question_gets_its_own_answer_and_one_that_fails_gets_none(tmp_path):
    async def shout(question):
        if not question:
            raise UnavailableError("nothing to shout")
        return question.upper()

    async def handle(request):
        return take_over(request, shout)

    async with asking(handle, tmp_path) as ask:
        assert [await ask(question=each) for each in (b"a", b"b")] == [b"A", b"B"]
        with pytest.raises(UnavailableError):
            await ask()
        assert await asyncio.gather(ask(question=b"c"), ask(question=b"d")) == [b"C", b"D"]


async def test_a_server_that_takes_only_a_post_gets_the_question_as_one(tmp_path):
    async def shout(request):
        return web.Response(body=(await request.read()).upper())

    async with asking(shout, tmp_path, "POST") as ask:
        assert [await ask(question=each) for each in (b"a", b"b")] == [b"A", b"B"]
