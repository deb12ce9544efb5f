"""Routes that pause and resume experiments."""

import asyncio
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, NamedTuple

import msgspec
from aiohttp import web
from blake3 import blake3

from switchback.api.pauses import LONGEST_US, PartialPause, Paused, PauseRequest, Resumed, ResumeRequest
from switchback.errors import InputError, UnavailableError
from switchback.schedule import changes, rules
from switchback.schedule.durations import parse_duration_us
from switchback.schedule.pause_costs import cost_of
from switchback.schedule.pauses import MAX_IN_FORCE, Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import Credential
from switchback.server.catalog.scope import Scope, check_patterns
from switchback.server.halting.alerts import ALERTED, Alert, Firing, Notification
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.halting.halts import AskedHalt, Halts, KnownExperiment, answering_in_time
from switchback.server.http.base import began_us, caller, open_to_teams, stops_treatment
from switchback.server.http.routes import post
from switchback.server.results.team_view import summary_within
from switchback.wire.stops import pause_name
from switchback.wording.format import listed

_ANSWERS: dict[type, int] = {Paused: 200, PartialPause: 503}
_ID_BYTES = 6


class _Choice(msgspec.Struct, frozen=True):
    experiment: str = ""
    cluster: list[str] = []
    duration: str = ""


class _Asked(NamedTuple):
    """Of one experiment."""

    stop: str = ""
    """The name of its pause. Empty if it needs none, or can take no more."""
    is_beyond_token: bool = False
    """Some of the clusters that were asked for are not the caller's."""
    is_full: bool = False
    is_dormant: bool = False
    """It has none of those clusters, but an edit may add one."""


def routes(
    catalog: Catalog,
    halts: Halts,
    disk: HaltDisk,
    pass_on: Callable[[str, AskedHalt], Coroutine[Any, Any, None]] | None = None,
) -> list[web.RouteDef]:
    tasks: set[asyncio.Task[Any]] = set()

    def begin(work: Coroutine[Any, Any, Any]) -> None:
        tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(tasks.discard)

    def ask(
        name: str, pause: Pause, scope: Scope, asked: AskedHalt, firing: Firing | None
    ) -> dict[str, _Asked]:
        """By experiment. It goes by the last read, which the pause's own commit may replace."""
        every = {each: its for each, its in halts.last_read.experiments.items() if name in ("", each)}
        reached = {each for each, its in every.items() if _covered(pause, scope, its)}
        found, asking = dict.fromkeys(reached, _Asked()), list[AskedHalt]()
        for each, known in every.items() if reached else ():
            if known.halted or not (own := _within(pause, scope, known)):
                continue
            waiting = [one for one in catalog.unstored_pauses(each) if one.id != own.id]
            if firing:
                if not (news := firing.news(one for one in (*known.alerted, *waiting) if one.id != own.id)):
                    continue
                own = msgspec.structs.replace(own, alerts=news)
            others = {one.id for one in (*known.pauses, *waiting) if one.id != own.id}
            if each in reached and len(others) >= MAX_IN_FORCE:
                found[each] = _Asked(is_full=True)
                continue
            is_beyond = any(pause.covers(one) and not scope.covers(one) for one in known.clusters)
            found[each] = _Asked(pause_name(each, own.id), is_beyond, is_dormant=each not in reached)
            asking.append(msgspec.structs.replace(asked, pause=(each, own)))
        for stop, its in zip(halts.ask_pauses(asking), asking, strict=True):
            if pass_on and not halts.is_dormant(its):
                begin(pass_on(stop, its))
        begin(disk.save())
        return found

    async def take(
        by: Credential, name: str, body: PauseRequest, firing: Firing | None = None
    ) -> Paused | PartialPause:
        """For the experiment of that name, or with none for all."""
        check_patterns(body.clusters)
        catalog.check_restored()
        asked = halts.asked_now(by.id)
        pause = Pause(
            id=_pause_id(by, body.request),
            from_us=asked.asked_us,
            clusters=body.clusters,
            by=by.id,
            by_name=by.name,
            reason=changes.halt_reason(body.reason),
            ends_us=body.for_us and asked.asked_us + body.for_us,
        )
        found, last_read = ask(name, pause, by.scope, asked, firing), halts.last_read
        try:
            async with answering_in_time():
                await catalog.read()
                if halts.last_read != last_read:  # An experiment may be newer than that read.
                    found |= ask(name, pause, by.scope, asked, firing)
                await halts.commit_pauses(its.stop for its in found.values())
        except UnavailableError as error:
            if not (held := sorted(each for each, its in found.items() if not its.is_dormant)):
                raise
            text = f"It holds on this server, which commits it when it can. {error}"
            beyond = [each for each in held if found[each].is_beyond_token]
            return PartialPause(text, pause.id, held, await disk.save(), beyond)
        seen, now_us = catalog.within(by.scope, shared=True), catalog.known_now().middle_us
        # An edit may have added one of the clusters meanwhile.
        woken = {each for each, its in seen.records.items() if any(one.id == pause.id for one in its.pauses)}
        names = sorted(each for each, its in found.items() if each in woken or not its.is_dormant)
        records = [seen.record_of(name)] if name and not body.clusters else list(map(seen.record_of, names))
        if name and not records:
            raise InputError(f"{seen.record_of(name).name} is not running on {listed(body.clusters)}.")
        paused = {one.name: found.get(one.name, _Asked()) for one in records if one.paused(now_us)}
        if full := [each for each, its in paused.items() if its.is_full]:
            raise InputError(
                f"{listed(full)} has {MAX_IN_FORCE} pauses in force, the limit. Halt it instead."
            )
        costs = {}
        for record in records:
            if own := next((one for one in record.paused(now_us) if one.id == pause.id), None):
                costs[record.name] = cost_of(record, own, own.ends_us or now_us + 1)
                await asyncio.sleep(0)  # A hundred at once would hold up this server's heartbeat.
        summaries = [summary_within(each, now_us, by.scope) for each in records]
        beyond = sorted(each for each, its in paused.items() if its.is_beyond_token)
        return Paused(pause.id, summaries, costs, beyond)

    @stops_treatment
    async def pause(request: web.Request, body: PauseRequest) -> Paused | PartialPause:
        """Put its nodes on control for now. With no quorum that holds on this server, which answers 503."""
        rules.check_name("name", request.match_info["name"])
        return await take(caller(request), request.match_info["name"], body)

    @stops_treatment
    async def pause_all(request: web.Request, body: PauseRequest) -> Paused | PartialPause:
        """Pause every experiment, on those clusters or on all that the token covers."""
        return await take(caller(request), "", body)

    @stops_treatment
    async def alertmanager(request: web.Request, body: Notification, query: _Choice) -> Paused | PartialPause:
        """Pause for a webhook of Alertmanager, once for each alert that begins to fire. It never resumes."""
        if not 0 < (for_us := parse_duration_us(query.duration) if query.duration else 1) <= LONGEST_US:
            raise InputError("`duration` must be more than 0, and at most a year.")
        by = caller(request)
        firing = Firing(body, (query, by.scope.patterns), lambda alert: _id_in_0_8(by, alert, query))
        if not firing.alerts and not body.truncated_alerts:
            return Paused("", [])
        alerts = sorted(
            firing.alerts.values(), key=lambda each: (each.starts_at, sorted(each.labels.items()))
        )
        names = listed(sorted({each.labels.get("alertname", "an alert") for each in alerts}))
        summary = alerts[-1].annotations.get("summary", "") if alerts else ""
        asked = PauseRequest(
            reason=f"{ALERTED} {names}. {summary}".strip(" .:"),
            clusters=tuple(query.cluster),
            for_us=for_us if query.duration else None,
            request=firing.request,
        )
        return await take(by, query.experiment, asked, firing)

    async def lift(name: str, by: Credential, request: str, meant: frozenset[str]) -> Resumed:
        waiting = halts.uncommitted.items()
        await halts.commit_pauses([key for key, one in waiting if one.pause and one.pause[0] == name])
        record = await catalog.resume(name, by.id, request, meant)
        lifted = [each for each in record.pauses if each.lifted_in == request]
        now_us = catalog.known_now().middle_us
        summaries = [Summary.of(record, now_us)] if lifted else []
        later = [
            f"{name} was paused after this was asked for, {one.who_and_why}." for one in record.paused(now_us)
        ]
        return Resumed(summaries, list(_notes(record, lifted)), later)

    async def resume(request: web.Request, body: ResumeRequest) -> Resumed:
        """Lift its pauses, or the stop that a restore made. A halt and the harm watch's suspensions stay."""
        name, by = request.match_info["name"], caller(request)
        meant = await catalog.pauses_meant(name, by.id, body.request, began_us(request, catalog))
        return await lift(name, by, body.request, meant)

    @open_to_teams
    async def resume_all(request: web.Request, body: ResumeRequest) -> Resumed:
        """Resume every experiment that is paused. One that a restore stopped is resumed only by its name."""
        meant = await catalog.pauses_meant("", caller(request).id, body.request, began_us(request, catalog))
        now_us, found = catalog.known_now().middle_us, Resumed([], [], [])
        for name, record in list(catalog.within(caller(request).scope).records.items()):
            is_retry = any(each.lifted_in == body.request for each in record.pauses)
            is_paused = bool(record.paused(now_us) or catalog.unstored_pauses(name))
            is_paused |= record.halted_us is None and any(not each.until_us for each in record.dormant_pauses)
            if record.can_resume and now_us < record.experiment.end_us:
                found.refused.append(
                    f"A restore stopped {name}, and forgot any halt that followed the backup. "
                    f"If there was none, run `switchback resume {name}`."
                )
            elif is_retry or (is_paused and now_us < record.experiment.end_us):
                try:
                    one = await lift(name, caller(request), body.request, meant)
                except InputError as error:
                    one = Resumed([], refused=[str(error)])
                found = Resumed(
                    found.experiments + one.experiments, found.notes + one.notes, found.refused + one.refused
                )
        return found

    return [
        post("/v1/pause", pause_all, _ANSWERS),
        post("/v1/resume", resume_all),
        post("/v1/alertmanager", alertmanager, _ANSWERS),
        post("/v1/experiments/{name}/pause", pause, _ANSWERS),
        post("/v1/experiments/{name}/resume", resume),
    ]


def _pause_id(by: Credential, request: str) -> str:
    return blake3(f"{by.id} {request}".encode()).hexdigest(_ID_BYTES)


def _id_in_0_8(by: Credential, alert: Alert, query: _Choice) -> str:
    """Of the pause that 0.8.0 stored for a notification whose newest alert was this."""
    occasion = msgspec.json.encode((alert.labels, alert.starts_at, query), order="sorted")
    return _pause_id(by, blake3(occasion).hexdigest())


def _covered(pause: Pause, scope: Scope, known: KnownExperiment) -> list[str]:
    return sorted(each for each in known.clusters if pause.covers(each) and scope.covers(each))


def _within(pause: Pause, scope: Scope, known: KnownExperiment) -> Pause | None:
    """As far as the token reaches. None if that leaves no cluster."""
    if scope.is_whole:
        return pause
    if not pause.clusters:
        return msgspec.structs.replace(pause, clusters=scope.patterns)
    # Where one pattern lies within the other, it stays a pattern, and covers clusters that join later.
    asked = Scope(pause.clusters)
    patterns = (*filter(scope.covers, pause.clusters), *filter(asked.covers, scope.patterns))
    rest = (each for each in _covered(pause, scope, known) if not (patterns and Scope(patterns).covers(each)))
    clusters = tuple(dict.fromkeys((*patterns, *rest)))
    return msgspec.structs.replace(pause, clusters=clusters) if clusters else None


def _notes(record: ExperimentRecord, lifted: list[Pause]) -> Iterator[str]:
    for one in lifted:
        if not one.is_restore:
            if cost := cost_of(record, one, one.until_us or 0):
                yield f"{record.name} was paused {one.who_and_why}. {cost}"
        elif not record.webhook:
            yield f"Backups hold no webhook. If {record.name} had one, `switchback edit FILE` puts it back."
