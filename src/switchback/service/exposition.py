"""The answer to one scrape by Prometheus. It can be sent between processes, and merged."""

import asyncio
from collections.abc import Iterable, Iterator

import msgspec
from aiohttp import web
from prometheus_client import REGISTRY, Metric
from prometheus_client.exposition import choose_encoder

from switchback.service.openapi import Media

EXPOSITION = Media("text/plain")


class Family(msgspec.Struct, array_like=True):
    meaning: str
    kind: str
    samples: list[tuple[str, dict[str, str], float]] = []


class Scrape(msgspec.Struct):
    families: dict[str, Family] = {}

    def gauge(self, name: str, meaning: str, value: float | None, /, **labels: str) -> None:
        """A value that is not known is left out."""
        if value is not None:
            name = f"switchback_{name}"
            self._family(name, meaning, "gauge").samples.append((name, labels, float(value)))

    def counter(self, name: str, meaning: str, value: float, /, **labels: str) -> None:
        name = f"switchback_{name}"
        self._family(name, meaning, "counter").samples.append((f"{name}_total", labels, float(value)))

    def include(self, metrics: Iterable[Metric]) -> None:
        for metric in metrics:
            family = self._family(metric.name, metric.documentation, metric.type)
            samples = (each for each in metric.samples if each.name != f"{metric.name}_created")
            family.samples += [(each.name, each.labels, float(each.value)) for each in samples]

    def include_process(self) -> None:
        """The usual `process_` metrics: CPU, memory, open files and the time of the start."""
        self.include(metric for metric in REGISTRY.collect() if metric.name.startswith("process_"))

    def merge(self, other: "Scrape", **more: str) -> None:
        for name, family in other.families.items():
            samples = self._family(name, family.meaning, family.kind).samples
            samples += [(sample, labels | more, value) for sample, labels, value in family.samples]

    def collect(self) -> Iterator[Metric]:
        for name, family in sorted(self.families.items()):
            metric = Metric(name, family.meaning, family.kind)
            for sample in family.samples:
                metric.add_sample(*sample)
            yield metric

    async def response(self, request: web.Request) -> web.Response:
        encode, content_type = choose_encoder(request.headers.get("Accept", ""))
        body = await asyncio.to_thread(encode, self)
        return web.Response(body=body, headers={"Content-Type": content_type})

    def _family(self, name: str, meaning: str, kind: str) -> Family:
        return self.families.get(name) or self.families.setdefault(name, Family(meaning, kind))
