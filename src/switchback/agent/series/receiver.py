"""The OTLP port: a source for each process that exports, for as long as it does."""

import asyncio
import contextlib
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from resource import RLIMIT_NOFILE, getrlimit
from weakref import WeakKeyDictionary

from aiohttp import web
from google.protobuf import json_format
from google.protobuf.message import Message
from google.rpc.status_pb2 import Status
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceResponse

from switchback.agent.series import identity
from switchback.agent.series.cadence import EXPORT_TIMEOUT_US, REMEMBERED, Cadence
from switchback.agent.series.machine import here, is_local
from switchback.agent.series.otlp import Export, Resource, by_source, exports_of, is_wanted, parse_export
from switchback.agent.series.points import Line, Page, Reading
from switchback.agent.series.rules import Rules
from switchback.agent.series.skew import Skew, latest_us
from switchback.agent.series.source import MAX_SOURCES, Source, warn_once
from switchback.agent.series.sources import Sources
from switchback.agent.stream import AgentStream
from switchback.clock import SECOND_US, Interval
from switchback.errors import InputError, UnavailableError
from switchback.node.stamper import FOREVER_US
from switchback.service.bodies import read_body
from switchback.wire.source_names import name_of

MAX_BODY_BYTES = 20 << 20
"""What the protocol recommends, after decompression."""
REST_WITHIN_US = SECOND_US
"""The rest of an export that was split over several requests is awaited this long, or longer if it is due."""
LINE_KEPT_S = 600
"""For an idle connection, which shows that an SDK has had nothing to send."""
LOST = (
    "An export of deltas may not have arrived. If the process was only idle, have it export a gauge too, so "
    "that it is heard in every interval"
)
SECOND_AGENT = (
    "Another agent owns this exporter, so what it sends here is named missing. Give each process its own "
    "service.instance.id, and send it to one agent."
)
_GRANT_WITHIN_S, _VOUCHED_EVERY_S = 5.0, 0.25
_PROTOBUF, _JSON = "application/x-protobuf", "application/json"
_SAMPLED = 8
_TURNS = 16
_DESCRIPTORS = 5
"""For each exporter. An agent that runs out of them must stop."""
_JSON_COST = 8
"""A byte of it takes about as long to parse as so many of protobuf."""
_YIELD_EVERY_US = SECOND_US // 20

Resources = dict[str, Resource]


class _NotTakenError(UnavailableError):
    """It will not pass soon, so it must not hold up the other sources in a request."""


class _LostError(UnavailableError):
    """No stream has taken it, or will name its time."""


class _FullError(_NotTakenError, _LostError):
    pass


@dataclass(eq=False)
class _Line:
    """A connection straight from a process's SDK, since the last request that was refused on it."""

    transport: asyncio.Transport
    sources: set[str] = field(default_factory=set)
    """The first two that it has carried. With two, it is a proxy's, and says nothing of who wrote what."""
    is_kept: bool = True

    def note(self, names: Iterable[str]) -> None:
        if len(self.sources) < 2:
            self.sources.update(islice(names, 2))

    def is_beside(self, other: Line) -> bool:
        assert isinstance(other, _Line)
        is_second = other.transport is not self.transport and not other.transport.is_closing()
        return is_second and len(self.sources) == len(other.sources) == 1


@dataclass
class _Exporter:
    opened: "asyncio.Future[Source]"
    cadence: Cadence
    heard_us: int
    """When it last had anything new, on the monotonic clock. Blocks wait for it until its patience ends."""
    arrived_us: int = 0
    """When it last sent anything."""
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """For any work on its source, which may go on in a thread."""
    skew: Skew = field(default_factory=Skew)
    line: _Line | None = None
    connected_us: int = 0
    """When its line was last seen open."""
    first_us: int = 0
    """The time of its first export."""
    shows_restarts: bool = False
    was_taken: bool = False
    """Its last request was."""
    turns: deque[_Line] = field(default_factory=lambda: deque(maxlen=_TURNS))
    """The lines of its latest requests."""

    @property
    def is_connected(self) -> bool:
        return bool(self.line and not self.line.transport.is_closing())

    def has_gone(self, source: Source, silent_us: int) -> bool:
        """One that may be idle is noted as such. No guess at a timer outlasts `missing_after`."""
        cadence, runs = self.cadence, (run for each in source.grant_state.experiments for run in each.runs)
        missing_after_us = max((run.missing_after_us for run in runs), default=0) or FOREVER_US
        most_us = max(missing_after_us, cadence.least_patience_us)
        if silent_us < (patience_us := min(cadence.patience_us, most_us)):
            return False
        if self.is_connected and cadence.may_idle and source.owns:
            source.idle(patience_us)
            return False
        return not self.is_connected or silent_us >= min(cadence.patience_while_connected_us, most_us)

    def refusals(self, export: Export, rules: Rules) -> identity.Refusals:
        """A new process has no counter until it has served something."""
        self.first_us = self.first_us or export.end_us
        self.shows_restarts |= identity.shows_restarts(export.page)
        is_new = export.end_us - self.first_us < self.cadence.patience_us
        is_dated, has_twin = self.shows_restarts or is_new, _has_twin(self.turns)
        return identity.of_export(export.page, self.line, rules, is_dated=is_dated, has_twin=has_twin)


class Receiver:
    def __init__(self, stream: AgentStream, sources: Sources) -> None:
        self._stream = stream
        self._sources = sources
        self._clock = sources.link_config.clock
        self._exporters: dict[str, _Exporter] = {}
        self._quiet: dict[str, Cadence] = {}
        """Of the latest sources to have gone. They may only be idle."""
        self._gaps_us: dict[str, deque[int]] = {}
        """By service."""
        self._latest: deque[tuple[bytes, bool, _Line | None]] = deque(maxlen=_SAMPLED)
        self._lines: WeakKeyDictionary[object, _Line] = WeakKeyDictionary()
        self._tasks: asyncio.TaskGroup | None = None
        self._port: Source | None = None
        """A stream with no series, which names what is lost before an exporter has a stream to name it."""
        self._stopping = asyncio.Event()

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/v1/metrics", self._export)]

    def stop(self) -> None:
        self._stopping.set()

    async def run(self) -> None:
        """Return once stopped, and every source is closed."""
        name = name_of("OTLP port", f"{self._sources.agent}'s ")
        async with (
            asyncio.TaskGroup() as self._tasks,
            self._sources.opened(name, "reader", first_shard=True) as port,
        ):
            self._port, port.needs_schedule = port, True
            while not self._stopping.is_set():
                if all(
                    each.opened.done() and each.opened.result().ready for each in self._exporters.values()
                ):
                    port.vouch(was_unread=False)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._stopping.wait(), _VOUCHED_EVERY_S)
            self._port = None
            port.end("complete")

    async def sample(self, rules: Rules) -> list[tuple[Page, Rules]]:
        """What the sources in the latest requests have for these rules."""
        pages, wall_us = dict[tuple[str, frozenset[str]], Page](), self._clock.wall_us()
        lines = defaultdict[str, list[_Line | None]](list)
        for body, is_json, line in list(self._latest):
            with contextlib.suppress(InputError):
                _, exports = await self._parsed(body, is_json, rules, wall_us)
                pages |= {(name, each.names): each.page for name, its in exports.items() for each in its}
                for name in exports:
                    lines[name].append(line)
        by_name: dict[str, Page] = {}
        for (name, _), page in pages.items():
            whole = by_name.setdefault(name, Page())
            whole.points += page.points
            whole.levels += page.levels
            whole.refused |= page.refused
            whole.is_gauge |= page.is_gauge
            whole.is_anonymous = page.is_anonymous
        is_dated = any(map(identity.shows_restarts, pages.values()))  # The sample may lack a part of each.
        for name, page in by_name.items():
            line, has_twin = lines[name][-1], _has_twin(filter(None, lines[name]))
            page.unidentified = identity.of_export(page, line, rules, is_dated=is_dated, has_twin=has_twin)
        return [(page, rules) for page in by_name.values()]

    async def _parsed(
        self, body: bytes, is_json: bool, rules: Rules, wall_us: int
    ) -> tuple[Resources, dict[str, list[Export]]]:
        size_bytes = len(body) * (_JSON_COST if is_json else 1)
        resources = await self._sources.parsed(size_bytes, partial(_resources, body, is_json, rules))
        return resources, await self._sources.parsed(
            size_bytes, lambda: {name: exports_of(each, rules, wall_us) for name, each in resources.items()}
        )

    async def _keep(self, name: str, exporter: _Exporter) -> None:
        cadence, now_us = exporter.cadence, self._clock.monotonic_us
        async with self._sources.opened(name) as source:
            exporter.opened.set_result(source)
            source.due_us = cadence.due_us
            while not self._stopping.is_set():
                exporter.connected_us = now_us() if exporter.is_connected else exporter.connected_us
                async with exporter.turn:
                    if exporter.has_gone(source, now_us() - exporter.heard_us):
                        break
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._stopping.wait(), REST_WITHIN_US / SECOND_US)
                async with exporter.turn:
                    if (meter := source.meter) and not meter.is_settled:
                        wait_us = EXPORT_TIMEOUT_US if meter.increases.lacks_series else REST_WITHIN_US
                        if now_us() - exporter.arrived_us >= wait_us:
                            await source.settle()
                    source.rest(patience_us=None)
            async with exporter.turn:
                del self._exporters[name]
            self._quiet[name] = cadence
            for kept in self._quiet, self._gaps_us:
                if len(kept) > MAX_SOURCES:
                    del kept[next(iter(kept))]
            goes_on = self._stopping.is_set() and not cadence.said_goodbye()
            is_kept = exporter.line and exporter.line.is_kept
            connected_us = exporter.connected_us - exporter.arrived_us if is_kept else None
            source.end("handed_over" if goes_on else cadence.ending(connected_us))

    async def _export(self, request: web.Request) -> web.Response:
        if (kind := request.content_type) not in (_PROTOBUF, _JSON):
            return refusal(request, 415, f"Send {_PROTOBUF} or {_JSON}.")
        line = self._lines.pop(request.protocol, None) or _line_of(request)
        try:
            body = await read_body(request, MAX_BODY_BYTES)
            response = await self._take_all(body, kind == _JSON, line, is_local(request.remote or ""))
        except web.HTTPError as error:
            return refusal(request, error.status, error.text or "")
        except InputError as error:
            warn_once(f"An export was refused: {error}")
            raise
        if line:
            self._lines[request.protocol] = line
        return _answer(kind, 200, response)

    async def _take_all(
        self, body: bytes, is_json: bool, line: _Line | None, is_near: bool
    ) -> ExportMetricsServiceResponse:
        if self._stopping.is_set() or not (self._stream.ready and (arrived := self._stream.now())):
            raise UnavailableError("The agent is stopping, or has not reached a Switchback server yet.")
        wall_us, rules = self._clock.wall_us(), self._sources.past.wanted(self._stream.grant_state, 0)
        found, exports = await self._parsed(body, is_json, rules, wall_us)
        names = {
            name: here(name) if is_near and not each.says_where else name for name, each in found.items()
        }
        resources = {names[name]: each for name, each in found.items()}
        exports = {names[name]: its for name, its in exports.items()}
        self._latest.append((body, is_json, line))
        if line:
            line.note(resources)
        wanted = {name: its for name, its in exports.items() if any(_is_wanted(each.page) for each in its)}
        if rules.names and not wanted and self._exporters.keys().isdisjoint(exports):
            warn_once(
                f"An export has none of {', '.join(sorted(rules.names))}. If none has, check the names."
            )
        taken = {
            name: its for name, its in exports.items() if its and (name in wanted or name in self._exporters)
        }
        if self._port and any(_has_deltas(its) for its in wanted.values()):
            self._port.note_deltas()
        offset_us = arrived.middle_us - wall_us
        takes = (
            self._take(n, resources[n], its, rules, arrived, offset_us, line) for n, its in taken.items()
        )
        outcomes = await asyncio.gather(*takes, return_exceptions=True)
        for its, outcome in zip(taken.values(), outcomes, strict=True):
            if isinstance(outcome, _LostError):
                self._name_lost(its, arrived, offset_us)
        accepted, refused = 0, list[str]()
        for its, outcome in zip(taken.values(), outcomes, strict=True):
            if outcome and not (isinstance(outcome, _NotTakenError) and not all(outcomes)):
                raise outcome
            count = sum(len(each.page.points) + len(each.page.levels) for each in its)
            accepted += 0 if outcome else count
            refused += [str(outcome)] * count if outcome else []
            refused += (f"{series.name} {why}." for each in its for series, why in each.page.refused.items())
        response = ExportMetricsServiceResponse()
        if refused and not accepted:
            raise InputError(refused[0])
        if refused:
            response.partial_success.rejected_data_points = len(refused)
            response.partial_success.error_message = refused[0]
        return response

    def _name_lost(self, exports: list[Export], arrived: Interval, offset_us: int) -> None:
        """An SDK soon gives up on an export, and its deltas are then in no other."""
        starts_us = [point.start_us for each in exports for _, point in each.page.points if point.delta]
        from_us = min(
            [*filter(None, starts_us), *(each.end_us for each in exports if each.end_us)], default=0
        )
        if self._port and from_us:
            self._port.doubt((min(from_us + offset_us, arrived.low_us), arrived.high_us), "")

    async def _take(
        self,
        name: str,
        resource: Resource,
        exports: list[Export],
        rules: Rules,
        arrived: Interval,
        offset_us: int,
        line: _Line | None,
    ) -> None:
        """`offset_us` turns the agent's wall clock into fleet time."""
        exporter = self._exporters.get(name) or self._open(name, resource.service)
        source = await asyncio.shield(exporter.opened)
        await source.until_ready(_GRANT_WITHIN_S)
        async with exporter.turn:
            if self._exporters.get(name) is not exporter or not source.rules.names <= rules.names:
                raise UnavailableError("The agent is stopping, or is just learning of an experiment.")
            await self._count(exporter, exports, arrived, offset_us, line)

    async def _count(
        self,
        exporter: _Exporter,
        exports: list[Export],
        arrived: Interval,
        offset_us: int,
        line: _Line | None,
    ) -> None:
        source = exporter.opened.result()
        cadence, exporter.arrived_us = exporter.cadence, self._clock.monotonic_us()
        end_us = latest_us([each.end_us for each in exports if each.end_us], arrived.middle_us - offset_us)
        if not end_us or end_us > cadence.end_us:
            exporter.heard_us = exporter.arrived_us
        if source.is_anothers:
            source.say(SECOND_AGENT, may_be_another=True)
            raise _NotTakenError(SECOND_AGENT)
        if not (source.ready and (cadence.end_us or (source.owns and source.has_room))):
            raise _LostError("No server answers.")
        if source.meter and self._port:  # The port's last stream may have counted it, under another name.
            source.meter.increases.note_counted_until(self._port.away_from_us)
        source.say("")
        # A gap in a busy process's deltas is a death if its connection has broken too.
        broke_off = bool(exporter.line) and not (exporter.is_connected or cadence.may_idle)
        # With no Collector to lose it, and no refusal, an export that is missed shows an outage.
        is_heard = bool(exporter.line and line and exporter.was_taken)
        exporter.line, exporter.was_taken = line, False
        exporter.turns.extend([line] if line else [])
        delay_us = arrived.high_us - end_us if end_us else offset_us
        least_us, most_us = exporter.skew.shifts_us(delay_us, offset_us)
        yielded_us = self._clock.monotonic_us()
        for export in exports:
            if self._clock.monotonic_us() - yielded_us > _YIELD_EVERY_US:
                await asyncio.sleep(0)
                yielded_us = self._clock.monotonic_us()
            if cadence.is_next(export) or not export.end_us:
                await source.settle()
            at_us = min(export.end_us, end_us)
            span = (at_us + least_us, at_us + most_us) if at_us else arrived
            reading = Reading(export.page, *span, (least_us, most_us), False, line)
            export.page.unidentified = exporter.refusals(export, source.rules)
            await source.see(reading, source.rules, cadence.patience_us)
            if (broke_off and cadence.has_restarted(export)) or (is_heard and cadence.has_missed(export)):
                source.doubt((cadence.end_us + least_us, at_us + most_us), "", died=True)
            if export.end_us and (lost := cadence.take(export, line)):
                source.doubt((lost[0] + least_us, lost[1] + most_us), LOST, died=broke_off)
                if source.meter:
                    source.meter.shown.note_gap(lost[1] + most_us)
        exporter.was_taken, source.due_us = True, cadence.due_us
        was_news, exporter.arrived_us = exporter.heard_us == exporter.arrived_us, self._clock.monotonic_us()
        exporter.heard_us = exporter.arrived_us if was_news else exporter.heard_us

    def _open(self, name: str, service: str) -> _Exporter:
        if not self._tasks or self._stopping.is_set():
            raise UnavailableError("The agent is stopping.")
        most = min(MAX_SOURCES, getrlimit(RLIMIT_NOFILE)[0] // _DESCRIPTORS)
        if len(self._exporters) >= most:
            warn_once(limit := f"The agent has its limit of {most:,} sources.")
            raise _FullError(limit)
        peers_us = self._gaps_us.setdefault(service, deque(maxlen=4 * REMEMBERED))
        cadence = self._quiet.pop(name, None) or Cadence(peers_us)
        exporter = _Exporter(asyncio.get_running_loop().create_future(), cadence, self._clock.monotonic_us())
        self._exporters[name] = exporter
        self._tasks.create_task(self._keep(name, exporter))
        return exporter


def _resources(body: bytes, is_json: bool, rules: Rules) -> Resources:
    """A Collector may pass on any number of resources that no rule reads."""
    resources = by_source(parse_export(body, is_json, rules.names))
    if len(resources) > MAX_SOURCES:
        resources = {name: each for name, each in resources.items() if is_wanted(each, rules.names)}
    if len(resources) > 2 * MAX_SOURCES:
        raise InputError(f"It has {len(resources):,} exporters, and an agent reads up to {MAX_SOURCES:,}.")
    return resources


def _line_of(request: web.Request) -> _Line | None:
    """A Collector or a proxy can lose an export and keep its connection."""
    headers = request.headers
    is_sdk = headers.get("User-Agent", "").startswith(("OTel-", "OTel "))
    is_relayed = any(name in headers for name in ("Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Proto"))
    transport = request.transport if is_sdk and not is_relayed else None
    return _Line(transport, is_kept=request.keep_alive) if transport else None


def _has_twin(lines: Iterable[_Line]) -> bool:
    """Two of them are open. A process that has gone, or has dialled again, has closed its last."""
    still_open = [each for each in lines if not each.transport.is_closing()]
    return any(still_open[-1].is_beside(each) for each in still_open)


def _has_deltas(exports: list[Export]) -> bool:
    return any(point.delta for each in exports for _, point in each.page.points)


def _is_wanted(page: Page) -> bool:
    return bool(page.points or page.levels or page.refused or page.is_gauge)


def refusal(request: web.Request, status: int, text: str) -> web.Response:
    """The protocol has every error be a `Status`, in the encoding of the request."""
    return _answer(_JSON if request.content_type == _JSON else _PROTOBUF, status, Status(message=text))


def _answer(kind: str, status: int, message: Message) -> web.Response:
    body = json_format.MessageToJson(message).encode() if kind == _JSON else message.SerializeToString()
    return web.Response(status=status, body=body, content_type=kind)
