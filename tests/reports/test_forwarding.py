"""A server analyzes another's experiment if that one fails, but not if it is only slow."""

import ssl
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from switchback.errors import UnavailableError
from switchback.server.http import blocks, pages, reader_link
from switchback.server.http.base import application
from switchback.server.http.reader_link import ReaderLink
from switchback.server.results.stand_ins import StandIns
from tests.reports.logs import new_record


def reader_that_raises(error):
    catalog, reader = Mock(read=AsyncMock(), revision=1), Mock(analyze=AsyncMock(side_effect=error))
    catalog.records, catalog.record_of = {}, new_record
    survey = Mock(look=AsyncMock(return_value=Mock(status=Mock(attention=[], servers=[]))))
    routes = blocks.routes(catalog, reader, None, None, StandIns(int))
    routes += pages.routes(catalog, None, reader, None, survey)
    return reader, TestServer(application(catalog, "server", routes))


@pytest.mark.parametrize("path", ["/v1/experiments/e/results", "/v1/pages/experiments/e"])
@pytest.mark.parametrize(("method", "encoding"), [("GET", "identity"), ("GET", "gzip"), ("HEAD", "identity")])
@pytest.mark.parametrize(("error", "own_analyses"), [(TimeoutError, 0), (UnavailableError("No quorum."), 1)])
async def test_a_reader_that_is_catching_up_keeps_its_experiment(
    monkeypatch, path, method, encoding, error, own_analyses
):
    monkeypatch.setattr(reader_link, "_CHECK_EVERY_S", 600)
    dealt, dealt_server = reader_that_raises(error)
    own, own_server = reader_that_raises(error)
    async with dealt_server, own_server:
        core = Mock()
        core.membership.name = "s1"
        core.membership.assignment.reader_of().api_url = str(dealt_server.make_url(""))
        core.readers.reports.return_value = {"": Mock(member=Mock(api_url=str(own_server.make_url(""))))}
        link, app = ReaderLink(core, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), "server"), web.Application()
        app.add_routes(link.routes())
        async with TestClient(TestServer(app)) as client:
            headers = {"Authorization": "Bearer user", "Accept-Encoding": encoding}
            response = await client.request(method, path, headers=headers)
        await link.close()
    assert response.status == 503 or response.headers["Switchback-Page"] == "unavailable"
    assert (dealt.analyze.await_count, own.analyze.await_count) == (1, own_analyses)
