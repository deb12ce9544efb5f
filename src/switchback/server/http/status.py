"""Routes about the present: the servers, a cluster's roster, and marks. Any server answers for any shard."""

import msgspec
from aiohttp import web

from switchback.api.blocks import Arms, Marked, MarkRequest, Node
from switchback.api.checks import CheckRequest, ClusterCheck, Exposure, Receipts
from switchback.api.status import Status
from switchback.errors import InputError, UnavailableError
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.server.catalog.scope import WHOLE, Scope, check_patterns
from switchback.server.core import Core
from switchback.server.halting.halt_status import stop_name
from switchback.server.http.base import (
    caller,
    open_to_halt_role,
    open_to_teams,
    stops_treatment,
    works_offline,
)
from switchback.server.http.routes import get, post
from switchback.server.results.halted import exposures_of, left_behind
from switchback.server.results.owners import Owners, nodes_of
from switchback.server.results.survey import Survey, recent
from switchback.server.results.team_view import exposures_within
from switchback.wire.vouch import MAX_QUESTION_BYTES, CacheFinding


class _Stops(msgspec.Struct, frozen=True):
    experiment: list[str] = []
    pause: str = ""
    """Its id. Without one, or for an experiment that is over, the answer is about the halt or the end."""
    explain: int = 0
    """With 1, say why each node of the first experiment owes no receipt."""
    ended: int = 0
    """With 1, add every experiment that is over and has left something on treatment."""
    cluster: list[str] = []
    """Patterns. With some, the answer is about those clusters alone."""


def routes(core: Core, owners: Owners, survey: Survey) -> list[web.RouteDef]:
    @works_offline
    @open_to_halt_role
    @open_to_teams
    async def status(request: web.Request) -> Status:
        """The servers, the experiments, and what needs attention."""
        scope = caller(request).scope
        records = recent(core.catalog.within(scope))
        return (await survey.look(records, records, scope)).status

    async def nodes(request: web.Request) -> list[Node]:
        """A cluster's roster."""
        return nodes_of(await owners.view(request.match_info["cluster"]))

    async def mark(request: web.Request, body: MarkRequest) -> Marked:
        """Mark streams missing or gone, so that blocks stop waiting for them."""
        return await owners.mark(request.match_info["cluster"], body, caller(request).id)

    async def check_caches(request: web.Request, body: Arms) -> list[CacheFinding]:
        """Ask a cluster's agents whether their caches are on this control, and would take this treatment."""
        return (await check(request, CheckRequest(body.control, body.treatment))).caches

    async def check(request: web.Request, body: CheckRequest) -> ClusterCheck:
        """What a cluster's nodes and agents read now, and which of these settings they would apply."""
        if len(msgspec.json.encode(body)) > MAX_QUESTION_BYTES:
            raise InputError(f"The arms and the selectors take over {MAX_QUESTION_BYTES:,} bytes.")
        return await owners.check(request.match_info["cluster"], body)

    @open_to_halt_role
    @open_to_teams
    async def exposure(request: web.Request) -> list[Exposure]:
        """What may still be on a halted experiment's treatment."""
        scope, name = caller(request).scope, request.match_info["name"]
        if core.catalog.within(scope, shared=True).record_of(name).halted_us is None:
            await core.catalog.read()  # Another server may have just taken the halt.
        record = core.catalog.within(scope, shared=True).record_of(name)
        return exposures_within(exposures_of(core.catalog, record, await owners.reports()), scope)

    def pause_of(record: ExperimentRecord, id: str) -> Pause | None:
        is_over = (now := core.catalog.now()) and record.state(now.low_us) == "finished"
        if not id or is_over or record.halted_us is not None:
            return None
        known = (*record.pauses, *core.catalog.unstored_pauses(record.name))
        if pause := next((each for each in known if each.id == id), None):
            return pause
        raise UnavailableError(f"This server has not heard of that pause of {record.name}.")

    @stops_treatment
    async def receipts(request: web.Request, query: _Stops) -> Receipts:
        """What may still be on treatment after a pause or a halt. For a pause, it needs no quorum."""
        scope = caller(request).scope
        if not core.catalog.revision:
            raise UnavailableError("This server has had no quorum since it started.")
        if not (query.experiment or query.ended):
            raise InputError("The query needs `experiment`, or `ended=1`.")
        check_patterns(query.cluster)
        seen, explained = core.catalog.within(scope, shared=True), ""
        for first in map(seen.record_of, query.experiment[:1]):
            explained = stop_name(first, pause_of(first, query.pause)) if query.explain else ""
        reports = await owners.reports(explained=explained)
        seen = core.catalog.within(scope, shared=True)
        # With no fleet time, each experiment that was named says so.
        adds_ended = query.ended and (core.catalog.now() or not query.experiment)
        found = left_behind(core.catalog, reports, scope) if adds_ended else {}
        for record in map(seen.record_of, query.experiment):
            pause = pause_of(record, query.pause)
            if (
                pause.until_us
                if pause
                else record.state(core.catalog.known_now().low_us) in ("waiting", "running")
            ):
                found[record.name] = [Exposure("cluster", "", "", "It is running, or has been resumed.")]
            else:
                found[record.name] = exposures_of(core.catalog, record, reports, pause)
        asked = Scope(tuple(query.cluster)) if query.cluster else WHOLE
        shown = {
            name: exposures_within(
                [each for each in its if not each.cluster or asked.covers(each.cluster)], scope
            )
            for name, its in found.items()
        }
        passed_over = (one for report in reports for each in report.halt_statuses for one in each.passed_over)
        return Receipts(shown, [one for one in passed_over if scope.covers(one.cluster)])

    return [
        get("/v1/status", status),
        get("/v1/receipts", receipts),
        get("/v1/clusters/{cluster}/nodes", nodes),
        post("/v1/clusters/{cluster}/marks", mark),
        post("/v1/clusters/{cluster}/cache-check", check_caches),
        post("/v1/clusters/{cluster}/check", check),
        get("/v1/experiments/{name}/exposure", exposure),
    ]
