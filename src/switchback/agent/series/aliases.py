"""OTLP resources that are one process under several names. No I/O.

A Collector adds attributes, and may begin to do so in the middle of a process's life. Two Collectors may each
pass on a copy, with attributes of their own. The process's `service.instance.id` stays the same throughout.
"""

from dataclasses import dataclass

from switchback.agent.series.otlp import Resource
from switchback.agent.series.source import MAX_SOURCES

_IDENTITY = "service_namespace", "service_name", "service_instance_id"
_KEPT = 8 * MAX_SOURCES


@dataclass(eq=False)
class _Process:
    name: str
    identity: tuple[str, ...]
    labels: dict[str, str]
    """All that any of its names has had."""


class Aliases:
    def __init__(self) -> None:
        self._by_name: dict[str, _Process] = {}
        self._by_export: dict[int, _Process] = {}

    def merged(self, resources: dict[str, Resource]) -> dict[str, Resource]:
        """Each process under its first name, and with each export once."""
        found: dict[str, Resource] = {}
        taken = set(resources)
        for name, resource in resources.items():
            if not resource.labels.get(_IDENTITY[-1]):
                found[name] = resource
                continue
            process = self._process(name, resource, taken)
            taken.add(process.name)
            process.labels = resource.labels | process.labels
            parts = found[process.name].parts if process.name in found else []
            earlier = [each.scope_metrics for each in parts]
            parts += (each for each in resource.parts if each.scope_metrics not in earlier)
            found[process.name] = Resource(resource.service, process.labels, parts)
        for kept in self._by_name, self._by_export:
            while len(kept) > _KEPT:
                del kept[next(iter(kept))]  # type: ignore[arg-type]
        return found

    def _process(self, name: str, resource: Resource, taken: set[str]) -> _Process:
        """Resources of one request that say different things are parts of a process, and are all counted."""
        labels = resource.labels
        identity = tuple(labels.get(key, "") for key in _IDENTITY)
        scopes = (scope for part in resource.parts for scope in part.scope_metrics)
        export = hash((identity, *(scope.SerializeToString() for scope in scopes)))
        own = self._by_name.pop(name, None)
        agreeing = (
            each
            for each in self._by_name.values()
            if each.identity == identity
            and each.name not in taken
            and all(labels.get(key, value) == value for key, value in each.labels.items())
        )
        process = self._by_export.get(export) or own or next(agreeing, _Process(name, identity, labels))
        self._by_name[name] = self._by_export[export] = process
        return process
