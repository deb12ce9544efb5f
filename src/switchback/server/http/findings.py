"""What a server asks its reader about the seals. `reader_link` makes the calls."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
from aiohttp import web

from switchback.analysis.results import results
from switchback.api.status import Concern
from switchback.errors import SwitchbackError
from switchback.schedule.versions import ExperimentRecord, decode_record
from switchback.segments.replicated.https import ROOT
from switchback.server.catalog.catalog import Catalog
from switchback.server.http.questions import Answer, Question
from switchback.server.results.fleet import exclusions, latest_seals
from switchback.server.results.reader import Reader
from switchback.server.results.stand_ins import StandIns
from switchback.server.results.team_view import readers_of
from switchback.server.results.verdicts import basis_of, beside, judged_or_failed
from switchback.service.http import json_response

log = logging.getLogger(__name__)


def routes(catalog: Catalog, reader: Reader, stand_ins: StandIns) -> list[web.RouteDef]:
    async def exclusions_of(record: ExperimentRecord) -> list[Concern]:
        return list(exclusions(await latest_seals(reader, record), [record]))

    finders: dict[str, Callable[[ExperimentRecord], Awaitable[object]]] = {
        "basis": lambda record: basis_of(record, reader),
        "exclusions": lambda record: reader.remembered(record, exclusions_of),
    }

    def history_of(question: Question) -> ExperimentRecord:
        """The answer is about the server's own copy. If ours is equal, it has its design worked out."""
        ours, theirs = catalog.records.get(question.experiment), bytes(question.record)
        return ours if ours and ours.encode() == theirs else decode_record(theirs)

    async def verdict(request: web.Request) -> web.Response:
        record = history_of(question := msgspec.json.decode(await request.read(), type=Question))
        others, hidden = beside(record, catalog, {*readers_of(catalog), *question.readers})
        find = partial(reader.analyze, record, results, others, hidden)
        return json_response(await judged_or_failed(record.name, stand_ins.current(record, hidden, find)))

    async def answer(number: int, question: Question) -> Answer:
        try:
            found = await finders[question.kind](history_of(question))
            return Answer(number, msgspec.Raw(msgspec.json.encode(found)))
        except SwitchbackError as error:
            return Answer(number, error=str(error))
        except Exception:  # One experiment's fault must not hide what is found of the others.
            log.exception("Failed to find the %s of %s", question.kind, question.experiment)
            return Answer(number, error="The server failed on this request. Its log has the cause.")

    async def many(request: web.Request) -> web.StreamResponse:
        questions = msgspec.json.decode(await request.read(), type=list[Question])
        await (response := web.StreamResponse()).prepare(request)
        with contextlib.suppress(ConnectionError):
            for ready in asyncio.as_completed([answer(*each) for each in enumerate(questions)]):
                await response.write(msgspec.json.encode(await ready) + b"\n")
        return response

    async def works(_: web.Request) -> web.Response:
        await catalog.read()
        return json_response(True)

    return [web.post(f"{ROOT}/findings/{each.__name__}", each) for each in (verdict, many, works)]
