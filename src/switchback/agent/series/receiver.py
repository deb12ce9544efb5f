"""The OTLP port: a source for each resource that exports, for as long as it does."""

import asyncio
import contextlib
import statistics
from collections import deque
from dataclasses import dataclass, field

from aiohttp import web
from google.protobuf import json_format
from google.protobuf.message import Message
from google.rpc.status_pb2 import Status
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceResponse

from switchback.agent.series.otlp import by_source, parse_export, points_of
from switchback.agent.series.points import Point, Reading, Series
from switchback.agent.series.source import MAX_SOURCES, Source, Sources, warn_once
from switchback.agent.series.stamps import granted_rules
from switchback.agent.stream import AgentStream
from switchback.clock import SECOND_US, Interval
from switchback.errors import InputError, UnavailableError
from switchback.service.bodies import read_body

MAX_BODY_BYTES = 20 << 20
"""What the protocol recommends, after decompression."""
USUAL_EVERY_US = 60 * SECOND_US
"""The SDKs' default, until a source has shown its own."""
MISSED_EXPORTS = 3
"""After this many, and no sooner than an exporter's own timeout, a source has gone."""
EXPORT_TIMEOUT_US = 10 * SECOND_US
MAX_AHEAD_US, MAX_AGE_US = 60 * SECOND_US, 3600 * SECOND_US
_GRANT_WITHIN_S = 5.0
_PROTOBUF, _JSON = "application/x-protobuf", "application/json"
_REMEMBERED = 16


@dataclass
class _Exporter:
    opened: "asyncio.Future[Source]"
    heard_us: int
    """When it last had anything new, on the monotonic clock. Blocks wait for it until its patience ends."""
    end_us: int = 0
    """Of its latest point, by its own clock."""
    gaps_us: deque[int] = field(default_factory=lambda: deque(maxlen=_REMEMBERED))
    delays_us: deque[int] = field(default_factory=lambda: deque(maxlen=_REMEMBERED))
    """From a point's own time to its arrival. Its clock is behind fleet time by no more than the least."""

    @property
    def patience_us(self) -> int:
        every_us = statistics.median_high(self.gaps_us) if self.gaps_us else USUAL_EVERY_US
        return MISSED_EXPORTS * every_us + EXPORT_TIMEOUT_US


class Receiver:
    def __init__(self, stream: AgentStream, sources: Sources) -> None:
        self._stream = stream
        self._sources = sources
        self._clock = sources.link_config.clock
        self._exporters: dict[str, _Exporter] = {}
        self._tasks: asyncio.TaskGroup | None = None
        self._stopping = asyncio.Event()

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/v1/metrics", self._export)]

    def stop(self) -> None:
        self._stopping.set()

    async def run(self) -> None:
        """Return once stopped, and every source is closed."""
        async with asyncio.TaskGroup() as self._tasks:
            await self._stopping.wait()

    async def _keep(self, name: str, exporter: _Exporter) -> None:
        async with self._sources.opened(name) as source:
            exporter.opened.set_result(source)
            while (
                not self._stopping.is_set()
                and self._clock.monotonic_us() - exporter.heard_us < exporter.patience_us
            ):
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._stopping.wait(), 1)
                source.rest(expected=False)
            del self._exporters[name]
            source.end(lost=True, handing_over=self._stopping.is_set())

    async def _export(self, request: web.Request) -> web.Response:
        kind = request.content_type
        if kind not in (_PROTOBUF, _JSON):
            return _answer(_PROTOBUF, 415, Status(message=f"Send {_PROTOBUF} or {_JSON}."))
        try:
            body = await read_body(request, MAX_BODY_BYTES)
            if self._stopping.is_set() or not (self._stream.ready and (arrived := self._stream.now())):
                raise UnavailableError("The agent is stopping, or has not reached a Switchback server yet.")
            wall_us = self._clock.wall_us()
            names = granted_rules(self._stream.grant_state).names
            async with self._sources.turn():  # A refusal is final, so it comes before anything counts.
                resources = by_source(parse_export(body, kind == _JSON, names))
                exports = [
                    (name, _timely(points_of(each, names), wall_us)) for name, each in resources.items()
                ]
            if names and not any(points for _, points in exports):
                warn_once(
                    f"An export has none of {', '.join(sorted(names))}. If none ever has, check the names."
                )
            takes = (
                self._take(*each, names, arrived, arrived.middle_us - wall_us) for each in exports if each[1]
            )
            for outcome in await asyncio.gather(*takes, return_exceptions=True):
                if outcome:
                    raise outcome
        except web.HTTPError as error:
            return _answer(kind, error.status, Status(message=error.text or ""))
        except (InputError, web.RequestPayloadError) as error:
            warn_once(f"An export was refused: {error}")
            return _answer(kind, 400, Status(message=str(error)))
        except UnavailableError as error:
            return _answer(kind, 503, Status(message=str(error)))
        return _answer(kind, 200, ExportMetricsServiceResponse())

    async def _take(
        self,
        name: str,
        points: list[tuple[Series, Point]],
        names: frozenset[str],
        arrived: Interval,
        wall_offset_us: int,
    ) -> None:
        if (exporter := self._exporters.get(name)) is None:
            if len(self._exporters) >= MAX_SOURCES or not self._tasks or self._stopping.is_set():
                raise UnavailableError(f"The agent is stopping, or has its limit of {MAX_SOURCES:,} sources.")
            opened = asyncio.get_running_loop().create_future()
            exporter = self._exporters[name] = _Exporter(opened, self._clock.monotonic_us())
            self._tasks.create_task(self._keep(name, exporter))
        source = await asyncio.shield(exporter.opened)
        await source.until_ready(_GRANT_WITHIN_S)
        if self._exporters.get(name) is not exporter or not source.rules.names <= names:
            raise UnavailableError("The agent is stopping, or is just learning of an experiment.")
        end_us = max(point.end_us for _, point in points)
        if end_us > exporter.end_us:
            exporter.delays_us.append(arrived.high_us - end_us)
            if exporter.end_us:
                exporter.gaps_us.append(end_us - exporter.end_us)
            exporter.end_us, exporter.heard_us = end_us, self._clock.monotonic_us()
        # Its clock may agree with the agent's, and the rest be delay. Or the least delay is all its clock's.
        late_us = min(arrived.high_us - end_us, *exporter.delays_us)
        shift_us = min(wall_offset_us, late_us)
        reading = Reading(points, end_us + shift_us, end_us + late_us, shift_us, whole=False)
        source.see(reading, source.rules, exporter.patience_us)


def _timely(points: list[tuple[Series, Point]], wall_us: int) -> list[tuple[Series, Point]]:
    for series, point in points:
        if not -MAX_AGE_US <= point.end_us - wall_us <= MAX_AHEAD_US:
            raise InputError(
                f"A point of {series.name} is over an hour old, or over a minute ahead of the agent's clock."
            )
    return points


def _answer(kind: str, status: int, message: Message) -> web.Response:
    body = json_format.MessageToJson(message).encode() if kind == _JSON else message.SerializeToString()
    return web.Response(status=status, body=body, content_type=kind)
