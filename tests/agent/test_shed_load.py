"""A request that an app refuses in order to shed load has failed for its caller."""

import asyncio

import pytest

from switchback.agent.middleware import AsgiMiddleware
from tests.agent.sample_apps import ListeningNode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a status of 500 or more is an error")
async def test_a_request_that_is_shed_with_429_is_an_error():
    async def app(scope, receive, send):
        await send({"type": "http.response.start", "status": 429})
        await send({"type": "http.response.body"})

    scope = {"type": "http", "path": "/", "headers": []}
    await AsgiMiddleware(app, node := ListeningNode())(
        scope, asyncio.Event().wait, lambda _: asyncio.sleep(0)
    )
    (row,) = node.rows
    assert row["error"]
