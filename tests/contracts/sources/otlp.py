"""The agent's OTLP port, with cumulative exports that come through a Collector, or `direct` from each SDK."""

import asyncio
import contextlib
import json
import math
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

from switchback.agent.series.receiver import Receiver, _Line
from switchback.errors import SwitchbackError
from tests.agent.series.meters import PYTHON, counter, level, request
from tests.contracts.sources.servers import until
from tests.contracts.sources.story import BEGINS_S

OPENS_SOURCES_IN = "agent/series/receiver.py"


def export(process, at_s, **resource):
    at_s = process.sampled_s(at_s)
    counters = (
        counter(name, (process.from_s, at_s, value)) for name, value in process.counters(at_s).items()
    )
    gauges = (level(name, at_s, value) for name, value in process.gauges(at_s).items())
    resource |= PYTHON | {"service.name": process.job, "host.name": process.address}
    resource |= {"service.instance.id": f"{process.address} {process.from_s}"} if process.says_who else {}
    return json.dumps(request(*counters, *gauges, **resource)).encode()


def _connection():
    return _Line(Mock(is_closing=lambda: False))


async def _export(process, receivers, until_s, is_direct):
    turns = range(1, math.ceil((min(process.to_s, until_s) - process.from_s) / process.every_s))
    times_s = [at_s for turn in turns if process.answers(at_s := process.from_s + turn * process.every_s)]
    times_s += [process.to_s] * (process.ends == "in order" and process.to_s < until_s)
    lines = {via: _connection() if is_direct else None for via in "xy"[: 1 + process.is_doubled]}
    for at_s in (each for each in times_s if each > BEGINS_S + 1):
        await until(process.arrives_s(at_s) + 0.01)
        for via, line in lines.items():
            with contextlib.suppress(SwitchbackError):
                await receivers[process.cluster]._take_all(export(process, at_s, via=via), True, line, False)
    for line in filter(None, lines.values()) if process.to_s < until_s else ():
        await until(process.to_s + 0.1)
        line.transport.is_closing = lambda: True


async def read(story, servers, monkeypatch, is_direct=False):
    async def follow(cluster):
        for from_s, to_s in story.agent_runs:
            await until(from_s)
            sources = servers.sources(cluster)
            receivers[cluster] = Receiver(servers.own_stream(sources), sources)
            running = asyncio.create_task(receivers[cluster].run())
            await until(to_s)
            receivers[cluster].stop()
            await running

    receivers = {}
    exporting = (_export(each, receivers, story.until_s, is_direct) for each in story.processes)
    await asyncio.gather(*map(follow, story.clusters), *exporting)


direct = SimpleNamespace(OPENS_SOURCES_IN=OPENS_SOURCES_IN, read=partial(read, is_direct=True))
