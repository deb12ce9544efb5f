"""Routes that create, edit, halt and show experiments."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Collection, Coroutine
from typing import Annotated, Any

import msgspec
from aiohttp import web

from switchback.errors import InputError, UnavailableError
from switchback.schedule import changes, rules, turnover
from switchback.schedule.assignment import Coin
from switchback.schedule.changes import Change, SetAsideChange
from switchback.schedule.experiment import DEFAULT_COIN, Experiment
from switchback.schedule.forecast import DiskForecast
from switchback.schedule.starts import soonest_start_us
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Listing, PartialHalt, ScheduleView, Summary, schedule_view
from switchback.server.catalog.catalog import Catalog, Seen
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.halting.halts import AskedHalt, Halts, answering_in_time
from switchback.server.http.base import (
    began_us,
    caller,
    open_to_halt_role,
    open_to_teams,
    require_clusters,
    stops_treatment,
)
from switchback.server.http.routes import get, post
from switchback.server.placement.shares import check_share
from switchback.server.results.disk_forecast import Forecaster
from switchback.server.results.team_view import summary_within
from switchback.wire.limits import Instant


class SubmittedExperiment(Experiment, frozen=True, kw_only=True):
    start_us: int | None  # type: ignore[assignment]
    """Null is `start = "now"`: a new experiment starts as soon as it can, and any other keeps its own."""
    coin: Coin | None = None  # type: ignore[assignment]
    """With none, an experiment that exists keeps its own, whatever the default is for a new one."""


class Submission(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    experiment: SubmittedExperiment
    request: Annotated[str, msgspec.Meta(min_length=1, max_length=64)] = msgspec.field(
        default_factory=lambda: secrets.token_hex(16)
    )
    """The same on every try of one request."""
    webhook: str | None = None
    """Where to post the experiment's events. An edit removes it with "", and keeps it with null."""
    force: bool = False
    """Go ahead even if the disks are forecast to fill."""


class Incident(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    from_us: Instant
    to_us: Instant
    reason: str


class _Why(msgspec.Struct, frozen=True):
    reason: str = ""


class _Window(msgspec.Struct, frozen=True):
    cluster: list[str] = []
    first_block: int | None = None
    blocks: int | None = None


def routes(
    catalog: Catalog,
    halts: Halts,
    disk: HaltDisk,
    forecaster: Forecaster | None = None,
    pass_on: Callable[[str, AskedHalt], Coroutine[Any, Any, None]] | None = None,
    catch_up: Callable[[int], Awaitable[None]] | None = None,
) -> list[web.RouteDef]:
    passing: set[asyncio.Task[None]] = set()

    def now_us() -> int:
        return catalog.known_now().middle_us

    def submitted(request: web.Request, body: Submission) -> Experiment:
        require_clusters(request, body.experiment.weights)
        if body.webhook:
            rules.check_webhook(body.webhook)
        stored = catalog.records.get(body.experiment.name)
        fields = msgspec.structs.asdict(body.experiment)
        fields["coin"] = fields["coin"] or (stored.experiment.coin if stored else DEFAULT_COIN)
        if fields["start_us"] is None:
            fields["start_us"] = (
                stored.experiment.start_us if stored else soonest_start_us(body.experiment, now_us())
            )
        experiment = Experiment(**fields)
        rules.check(experiment)
        check_share(caller(request).scope, catalog.records, experiment, now_us())
        return experiment

    async def admit(experiment: Experiment, force: bool) -> DiskForecast | None:
        """Refuse what the caches' turnover or the disks do not allow, if the owners report in time."""
        if not forecaster or (reports := await forecaster.reports_before(experiment)) is None:
            return None
        stored, caches = catalog.records.get(experiment.name), (c for each in reports for c in each.turnovers)
        if objection := turnover.objection(experiment, caches, stored.experiment if stored else None):
            raise InputError(objection)
        return forecaster.admit(experiment, reports, force)

    @open_to_halt_role
    @open_to_teams
    async def listing(request: web.Request) -> Listing:
        """Every experiment that the token could stop."""
        seen = catalog.within(scope := caller(request).scope, shared=True)
        summaries = [summary_within(each, now_us(), scope) for each in seen.records.values()]
        return Listing(summaries, dict(seen.broken))

    @open_to_teams
    async def records(request: web.Request) -> list[ExperimentRecord]:
        """Every experiment's versions, as stored."""
        seen = catalog.within(caller(request).scope)
        return [record.public() for record in seen.records.values()]

    async def show(request: web.Request) -> Summary:
        """One experiment."""
        return Summary.of(catalog.record_of(request.match_info["name"]), now_us())

    async def schedule(request: web.Request, query: _Window) -> ScheduleView:
        """Each cluster's arms. With `blocks` alone, those around the present."""
        record = catalog.record_of(request.match_info["name"])
        return schedule_view(record, now_us(), query.cluster, query.first_block, query.blocks)

    @open_to_teams
    async def create(request: web.Request, body: Submission) -> Change:
        """Create an experiment."""
        try:
            check_not_anothers(request, body)
            return await created(request, body)
        finally:
            check_not_anothers(request, body)  # Another call may have just created it.

    def check_not_anothers(request: web.Request, body: Submission) -> None:
        """Names are the whole install's, so a team learns that one is taken. It learns nothing else."""
        require_clusters(request, body.experiment.weights)
        stored = catalog.records.get(body.experiment.name)
        if stored and not caller(request).scope.covers_all(stored.named_clusters()):
            raise rules.refuse("name", f"{stored.name} is taken. Choose a new name.")

    async def created(request: web.Request, body: Submission) -> Change:
        experiment = submitted(request, body)
        found = None
        if experiment.name not in catalog.records:
            found = await admit(experiment, body.force)
            if body.experiment.start_us is None:
                experiment = submitted(request, body)  # The forecast took some time.
            elif catch_up:
                await catch_up(experiment.start_us)
        change = await catalog.create(experiment, caller(request).id, body.request, body.webhook or "")
        return msgspec.structs.replace(change, disk=found)

    async def edit(request: web.Request, body: Submission) -> Change:
        """Change the blocks that no grant covers yet."""
        return await edited(request, body, await first_seen(request, body))

    async def first_seen(request: web.Request, body: Submission) -> Seen:
        _check_name(request, body)
        require_clusters(request, body.experiment.weights)
        name, author = body.experiment.name, caller(request).id
        return await catalog.edit_seen(name, author, body.request, began_us(request, catalog))

    async def edited(request: web.Request, body: Submission, seen: Seen) -> Change:
        experiment = submitted(request, body)
        found = await admit(experiment, body.force) if experiment.name in catalog.records else None
        change = await catalog.edit(experiment, caller(request).id, body.request, body.webhook, seen)
        return msgspec.structs.replace(change, disk=found)

    @open_to_teams
    async def apply(request: web.Request, body: Submission) -> Change:
        """Create it, or else edit it. If it says this already nothing changes, even after its end or halt."""
        seen = await first_seen(request, body)
        if body.experiment.name not in catalog.within(caller(request).scope).records:
            try:
                return await create(request, body)
            except InputError:  # Another call may have just created it.
                if body.experiment.name not in catalog.within(caller(request).scope).records:
                    raise
        stored = catalog.record_of(body.experiment.name)
        same = changes.unchanged(stored, submitted(request, body))
        return same if same and body.webhook in (None, stored.webhook) else await edited(request, body, seen)

    async def set_aside(request: web.Request, body: Incident) -> SetAsideChange:
        """Set aside the pairs of blocks that an unrelated incident touched, for good."""
        name, author = request.match_info["name"], caller(request).id
        return await catalog.set_aside(name, body.from_us, body.to_us, body.reason, author)

    @stops_treatment
    async def halt(request: web.Request, query: _Why) -> Summary | PartialHalt:
        """Put every node on control, for good. With no quorum it holds on this server, which answers 503."""
        name = request.match_info["name"]
        rules.check_name("name", name)
        scope, known = caller(request).scope, halts.last_read.experiments.get(name)
        if not scope.covers_any(known.clusters if known else ()):
            await catalog.read()  # The last read may be older than the experiment, or than an edit.
            catalog.within(scope, shared=True).record_of(name)
        catalog.check_restored()
        asked = halts.asked_now(caller(request).id, changes.halt_reason(query.reason))
        halts.ask(name, asked)
        saving = asyncio.create_task(disk.save())
        if pass_on and name in halts.last_read.experiments:
            passing.add(task := asyncio.create_task(pass_on(name, asked)))
            task.add_done_callback(passing.discard)
        try:
            async with answering_in_time():
                return summary_within(await halts.commit(name), now_us(), scope)
        except UnavailableError:
            names = [
                key for key, its in halts.last_read.experiments.items() if scope.covers_any(its.clusters)
            ]
            return _partial(name, names, synced=await saving)

    return [
        get("/v1/histories", records),
        get("/v1/experiments", listing),
        post("/v1/experiments", create),
        get("/v1/experiments/{name}", show),
        get("/v1/experiments/{name}/schedule", schedule),
        post("/v1/experiments/{name}/edit", edit),
        post("/v1/experiments/{name}/apply", apply),
        post("/v1/experiments/{name}/set-aside", set_aside),
        post("/v1/experiments/{name}/halt", halt, {Summary: 200, PartialHalt: 503}),
    ]


def _check_name(request: web.Request, body: Submission) -> None:
    if body.experiment.name != request.match_info["name"]:
        raise InputError("The experiment's `name` differs from the one in the path. A name cannot change.")


def _partial(name: str, known: Collection[str], synced: bool) -> PartialHalt:
    text = "The halt is partial. With no quorum, this server stops only the nodes that reach it."
    if not synced:
        text += " It cannot write the halt to its disk, so it would forget it in a restart."
    if name not in known:
        text += f" It has not heard of {name}, so check the name.{rules.suggestion(name, known)}"
    return PartialHalt(text, partial=True, synced=synced)
