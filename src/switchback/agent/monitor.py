"""What the agent says about itself: health, metrics and a description of its API."""

import functools
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from switchback.agent.http_errors import Failure, answer
from switchback.agent.series.source import Source
from switchback.agent.stream import AgentStream
from switchback.agent.targets.observer import Observer
from switchback.clock import SECOND_US
from switchback.service.exposition import EXPOSITION, Scrape
from switchback.service.http import Health
from switchback.service.openapi import Operation, described, document
from switchback.wire.stops import stops_in
from switchback.wire.vouch import Vouch

_ABOUT = "OFREP to decide, and a batched call to record. The token is needed only if the agent was given one."


class AgentState(msgspec.Struct, kw_only=True):
    ready: bool
    connected: bool
    problem: str
    cache_confirmed: dict[str, str]
    acknowledged: int
    late: int
    waiting_batches: int
    sources: dict[str, str]
    """Why each is not being read. Empty text if it is."""


class Monitor:
    def __init__(
        self,
        stream: AgentStream,
        observers: Callable[[], Sequence[Observer]],
        sources: Collection[Source],
    ) -> None:
        self.statuses = Counter({200: 0, 202: 0, 503: 0})
        self._stream = stream
        self._observers = observers
        self._sources = sources

    def beside(self, others: list[web.RouteDef]) -> list[web.RouteDef]:
        """Those routes and its own, with a description of them all."""
        description = functools.cache(lambda: document("Switchback agent", _ABOUT, routes, Failure))

        async def live(_: web.Request) -> web.Response:
            return answer(200, Health(True))

        async def ready(_: web.Request) -> web.Response:
            return answer(self._readiness(), Health(self._stream.ready))

        async def state(_: web.Request) -> web.Response:
            return answer(self._readiness(), self._state())

        async def metrics(request: web.Request) -> web.Response:
            return await self._scrape().response(request)

        async def openapi(_: web.Request) -> web.Response:
            return answer(200, description())

        own: list[tuple[str, Handler, str, dict[int, Any]]] = [
            ("/health/live", live, "Answers whenever the process does.", {200: Health}),
            ("/health/ready", ready, "200 once it has had a grant.", {200: Health, 503: Health}),
            ("/health", state, "Readiness, with details.", {200: AgentState, 503: AgentState}),
            ("/metrics", metrics, "Metrics, for Prometheus.", {200: EXPOSITION}),
            ("/openapi.json", openapi, "This description.", {200: dict[str, Any]}),
        ]
        routes = list(others)
        for path, handler, summary, answers in own:
            operation = Operation(handler.__name__, summary, answers, public=handler in (live, ready))
            routes.append(described(web.get(path, handler), operation))
        return routes

    def _readiness(self) -> int:
        return 200 if self._stream.ready else 503

    def _state(self) -> AgentState:
        link, spool = self._stream.link, self._stream.spool
        return AgentState(
            ready=self._stream.ready,
            connected=link.connected,
            problem="" if link.connected else link.dialer.problem,
            cache_confirmed=self._confirmed(),
            acknowledged=spool.acknowledged,
            late=spool.late,
            waiting_batches=len(spool.backlog.entries),
            sources={source.name: source.problem for source in self._sources},
        )

    def _scrape(self) -> Scrape:
        stream, spool, scrape = self._stream, self._stream.spool, Scrape()
        scrape.gauge("agent_ready", "1 once it has had a grant and fleet time.", stream.ready)
        scrape.gauge("agent_connected", "1 while it is connected to a server.", stream.link.connected)
        for name, count in ("acknowledged", spool.acknowledged), ("late", spool.late):
            scrape.counter("agent_measurements", "Measurements, by the server's answer.", count, answer=name)
        for code, count in self.statuses.items():
            scrape.counter("agent_responses", "Answers to apps' calls, by status.", count, code=str(code))
        scrape.gauge("agent_backlog_batches", "Batches that await an answer.", len(spool.backlog.entries))
        scrape.gauge("agent_spool_free_bytes", "Room under the spool's limit.", spool.backlog.room_bytes)
        states = Counter(
            "standby" if each.is_anothers else "unread" if each.problem else "read" for each in self._sources
        )
        for state in "read", "unread", "standby":
            scrape.gauge(
                "agent_sources", "Targets, exporters and lists, by state.", states[state], state=state
            )
        if now := stream.now():
            error_s = (now.high_us - now.low_us) / 2 / SECOND_US
            scrape.gauge("agent_clock_error_seconds", "The most that its fleet time can be off.", error_s)
            for name, confirmed in self._confirmations(now.middle_us).items():
                meaning = "1 if what it drives reads back as this running experiment's arm."
                scrape.gauge("agent_cache_confirmed", meaning, confirmed, experiment=name)
        labelled = Scrape()
        labelled.merge(scrape, cluster=stream.link.cluster)
        labelled.include_process()
        return labelled

    def _confirmed(self) -> dict[str, str]:
        """By experiment, the arm that every cache reads back as."""
        each = [
            {(name, self._name_of(span)) for name, span in one.confirmed.items()} for one in self._observers()
        ]
        return dict(sorted(set.intersection(*each))) if each else {}

    def _name_of(self, span: Vouch) -> str:
        for grant in self._stream.grant_state.experiments:
            for run in grant.runs:
                if run.names and (grant.name, run.version) == (span.experiment, span.version):
                    return run.names[span.arm]
        return span.arm.label

    def _confirmations(self, now_us: int) -> dict[str, bool]:
        """By experiment, of those that drive the cache now."""
        observers, confirmed = self._observers(), self._confirmed()
        return {
            grant.name: grant.name in confirmed
            for grant in self._stream.grant_state.experiments
            for run in grant.runs
            if not stops_in(grant)
            and any((grant.name, run.version) not in observer.unaffected for observer in observers)
            and 0 <= (now_us - grant.start_us) // grant.block_us - run.first_block < len(run.arms)
        }
