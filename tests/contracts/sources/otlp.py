"""The agent's OTLP port, with cumulative exports that come through a Collector."""

import asyncio
import contextlib
import json
import math

from switchback.agent.series.receiver import Receiver
from switchback.errors import SwitchbackError
from tests.agent.series.meters import PYTHON, counter, level, request
from tests.contracts.sources.servers import until
from tests.contracts.sources.story import BEGINS_S, EVERY_S

OPENS_SOURCES_IN = "agent/series/receiver.py"


def export(process, at_s, **resource):
    at_s = process.sampled_s(at_s)
    counters = (
        counter(name, (process.from_s, at_s, value)) for name, value in process.counters(at_s).items()
    )
    gauges = (level(name, at_s, value) for name, value in process.gauges(at_s).items())
    resource |= PYTHON | {"service.name": "fares", "host.name": process.address}
    resource |= {"service.instance.id": f"{process.address} {process.from_s}"} if process.says_who else {}
    return json.dumps(request(*counters, *gauges, **resource)).encode()


async def _export(process, receiver, until_s):
    turns = range(1, math.ceil((min(process.to_s, until_s) - process.from_s) / EVERY_S))
    times_s = [at_s for turn in turns if process.answers(at_s := process.from_s + turn * EVERY_S)]
    times_s += [process.to_s] * (process.ends == "in order" and process.to_s < until_s)
    for at_s in (each for each in times_s if each > BEGINS_S + 1):
        await until(process.arrives_s(at_s) + 0.01)
        for collector in "xy"[: 1 + process.is_doubled]:
            with contextlib.suppress(SwitchbackError):
                await receiver._take_all(export(process, at_s, via=collector), True, None, False)


async def read(story, servers, monkeypatch):
    async with asyncio.TaskGroup() as tasks:
        receivers = {}
        for cluster in story.clusters:
            sources = servers.sources(cluster)
            receivers[cluster] = Receiver(servers.own_stream(sources), sources)
            tasks.create_task(receivers[cluster].run())
        for each in story.processes:
            tasks.create_task(_export(each, receivers[each.cluster], story.until_s))
        await until(story.until_s)
        for each in receivers.values():
            each.stop()
