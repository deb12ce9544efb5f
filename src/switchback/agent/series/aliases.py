"""OTLP resources that are one process under several names. No I/O.

A Collector adds attributes, and may begin to do so in the middle of a process's life. Two Collectors may each
pass on a copy, with attributes of their own. The process's `service.instance.id` stays the same throughout.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

from switchback.agent.series.cadence import USUAL_EVERY_US
from switchback.agent.series.copies import Likeness
from switchback.agent.series.otlp import Identity, Resource
from switchback.agent.series.source import MAX_SOURCES
from switchback.spans import Span

_KEPT = 8 * MAX_SOURCES


@dataclass(eq=False)
class _Process:
    name: str
    identity: Identity
    labels: dict[str, str]
    """All that any of its names has had."""
    barred: set[str] = field(default_factory=set)
    """Names that have been seen to differ from it."""
    has_points: bool = False
    joined_us: int = 0
    """When it first had a second name."""
    regrouped: Span | None = None
    """As in `Resource`."""


class Aliases:
    def __init__(self) -> None:
        self._by_name: dict[str, _Process] = {}
        self._by_export: dict[int, _Process] = {}

    def name_of(self, name: str) -> str:
        """That of its process."""
        return self._by_name[name].name if name in self._by_name else name

    def merged(
        self, resources: dict[str, Resource], likenesses: Mapping[str, Likeness] = {}, wall_us: int = 0
    ) -> dict[str, Resource]:
        """Each process under its first name, and with each export once."""
        found: dict[str, Resource] = {}
        taken = set(resources)
        for name, likeness in likenesses.items():
            for other in likeness.apart:
                self._part(name, other, wall_us)
        for name, resource in resources.items():
            if not resource.identity[-1]:
                found[name] = resource
                continue
            process = self._process(name, resource, taken, likenesses.get(name) or Likeness(), wall_us)
            taken.add(process.name)
            process.labels = resource.labels | process.labels
            parts = found[process.name].parts if process.name in found else []
            earlier = [each.scope_metrics for each in parts]
            parts += (each for each in resource.parts if each.scope_metrics not in earlier)
            found[process.name] = Resource(resource.service, process.labels, parts, process.regrouped)
        for kept in self._by_name, self._by_export:
            while len(kept) > _KEPT:
                del kept[next(iter(kept))]  # type: ignore[arg-type]
        return found

    def _part(self, name: str, other: str, wall_us: int) -> None:
        """If they were taken for one, what they had in common was counted only once."""
        if (process := self._by_name.get(other)) and process is self._by_name.get(name):
            leaving, staying = (other, name) if name == process.name else (name, other)
            span = process.joined_us - USUAL_EVERY_US, wall_us
            self._by_name[leaving] = _Process(leaving, process.identity, {}, {staying}, True, regrouped=span)
        for one, barred in (name, other), (other, name):
            if (process := self._by_name.get(one)) and len(process.barred) < MAX_SOURCES:
                process.barred.add(barred)

    def _join(self, own: _Process, process: _Process, wall_us: int) -> None:
        """Until now, what they had in common may have been counted twice."""
        self._by_name |= {key: process for key, each in self._by_name.items() if each is own}
        self._by_export |= {key: process for key, each in self._by_export.items() if each is own}
        if own.has_points:
            process.regrouped = wall_us - USUAL_EVERY_US, wall_us

    def _process(
        self, name: str, resource: Resource, taken: set[str], likeness: Likeness, wall_us: int
    ) -> _Process:
        """Resources of one request that say different things are parts of a process, and are all counted."""
        labels, identity = resource.labels, resource.identity
        scopes = (scope for part in resource.parts for scope in part.scope_metrics)
        export = hash((identity, *(scope.SerializeToString() for scope in scopes)))
        own = self._by_name.pop(name, None)
        alike = self._by_export.get(export)
        agreeing = (
            each
            for each in self._by_name.values()
            if each.identity == identity
            and each.name not in taken
            and name not in each.barred
            and all(labels.get(key, value) == value for key, value in each.labels.items())
        )
        process = (
            (alike if alike and name not in alike.barred else None)
            or own
            or next(agreeing, _Process(name, identity, labels, set(likeness.apart)))
        )
        if own and own is not process:
            self._join(own, process, wall_us)
        if process.name != name:
            process.joined_us = process.joined_us or wall_us
        process.has_points |= likeness.has_points
        self._by_name[name] = self._by_export[export] = process
        return process
