"""Every route that gives a verdict tells the analysis of the other experiments on the same clusters."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from switchback.api.credentials import token_hash
from switchback.errors import UnavailableError
from switchback.server.catalog.credentials import Credential
from switchback.server.http import base, blocks, findings, pages
from switchback.server.http.questions import Question
from switchback.server.results.stand_ins import StandIns
from tests.reports.logs import new_record

ROUTES = {
    "/results": lambda catalog, reader: blocks.routes(catalog, reader, Mock(), Mock(), StandIns(int)),
    "/overview": lambda catalog, reader: pages.routes(catalog, Mock(), reader, Mock(), Mock()),
    "/findings/verdict": lambda catalog, reader: findings.routes(catalog, reader, StandIns(int)),
}


@pytest.mark.parametrize("path", ROUTES)
@pytest.mark.parametrize(("clusters", "hidden"), [((), set()), (("a", "b"), {"shared"})], ids=["all", "team"])
async def test_a_route_passes_on_the_neighbours(path, clusters, hidden):
    """A team's verdict allows for them all, and names only its own. So does a headline that it may read."""
    all_four = (
        new_record("e"),
        new_record("f"),
        new_record("g", clusters=["far"]),
        new_record("shared", ["a", "far"]),
    )
    records = {each.name: each for each in all_four}
    caller = Credential(sha256=token_hash("ours"), role="reader", clusters=clusters)
    no_readers = (
        Credential(sha256=token_hash("app"), role="node", clusters=("a", "b")),
        replace(caller, clusters=("far",)),
    )
    access = SimpleNamespace(credentials=dict(enumerate([caller, *no_readers])))
    catalog = SimpleNamespace(records=records, record_of=records.get, access=access)
    reader = SimpleNamespace(analyze=AsyncMock(side_effect=UnavailableError))
    (route,) = (each for each in ROUTES[path](catalog, reader) if getattr(each, "path", "").endswith(path))
    request = make_mocked_request(route.method, "/", match_info={"name": "e"})
    request[base._CALLER] = caller
    request.read = AsyncMock(return_value=msgspec.json.encode(Question.of("verdict", records["e"])))
    with pytest.raises(UnavailableError):
        await route.handler(request)
    ours, _, others, unnamed = reader.analyze.call_args.args
    assert (ours.name, [each.name for each in others], unnamed) == ("e", ["f", "shared"], hidden)


async def test_an_answer_is_worked_out_again_when_the_neighbours_change(reader, a):
    analysis = Mock(side_effect=lambda panel, ours, others: len(others))
    await a.run(2)
    answers = [await reader.analyze(new_record(), analysis, (new_record("f"),) * n) for n in (0, 0, 1)]
    assert answers == [0, 0, 1] and analysis.call_count == 2
