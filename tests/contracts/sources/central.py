"""The agent's reader of a central store, which a Prometheus fills by scraping."""

import asyncio
import json
import math
import re
from collections import defaultdict

import msgspec

from switchback.agent.central.options import CentralOptions
from switchback.agent.central.reader import ClusterReader
from switchback.agent.central.store import Answer
from switchback.schedule.selectors import matches, parse_selectors
from tests.agent.series.meters import S, T
from tests.contracts.sources.servers import now_s, until
from tests.contracts.sources.story import BEGINS_S, EVERY_S, Story

OPENS_SOURCES_IN = "agent/central/agent.py"
WAIT_S, LOOKBACK_S = Story.wait_s, 300


class Store:
    """As the real ones do, it leaves staleness markers out of a range, and obeys them at an instant."""

    def __init__(self, story):
        self._samples, self._new_series_s = defaultdict(list), story.new_series_s
        for cluster, address in {(each.cluster, each.address) for each in story.processes}:
            its = [each for each in story.of(cluster) if each.address == address]
            for job in its[0].job, *["pods"] * its[0].is_doubled:
                self._scrape(its, {"cluster": cluster, "job": job, "instance": address}, story.until_s)
        for cluster in story.clusters:  # It runs beside the store, so it is never late.
            for at_s in range(BEGINS_S, story.until_s, EVERY_S):
                self._add("up", {"cluster": cluster, "job": "probe", "instance": "gateway"}, at_s, at_s, 1)

    def _add(self, name, labels, at_s, arrives_s, value):
        samples = self._samples[frozenset({"__name__": name, **labels}.items())]
        if not (samples and samples[-1][0] >= at_s):
            samples.append((at_s, arrives_s, value))

    def _scrape(self, processes, labels, until_s):
        was_listed, every_s = False, processes[0].every_s
        for at_s in range(BEGINS_S - 100 + sum(labels["instance"].encode()) % every_s, until_s, every_s):
            process = next((each for each in reversed(processes) if each.from_s <= at_s), processes[0])
            arrives_s, is_listed = process.arrives_s(at_s), process.is_listed(at_s)
            if is_listed or was_listed:
                self._add("up", labels, at_s, arrives_s, int(process.answers(at_s)) if is_listed else None)
            was_listed = is_listed
            if is_listed and process.answers(at_s):
                sampled_s = process.sampled_s(at_s) - 0.001 * bool(process.stale)
                for name, value in (process.counters(sampled_s) | process.gauges(sampled_s)).items():
                    self._add(name, labels, sampled_s, arrives_s, value)
                if any(from_s <= at_s < to_s for from_s, to_s in process.has_route):
                    self._add("asked_total", labels | {"route": "/idle"}, sampled_s, arrives_s, 0)
                if process.says_who:
                    self._add("process_start_time_seconds", labels, at_s, arrives_s, T + process.from_s)

    async def ask(self, _path, fields, kind):
        await asyncio.sleep(0.002)
        selector, seconds = re.fullmatch(r"(.*?)(?:\[(\d+)s\])?", fields["query"]).groups()
        names, rest = re.fullmatch(r'(?:\{__name__=~")?([^"{]*)(?:",|\{)(.*)\}', selector).groups()
        (wanted,), to_s, result = parse_selectors(f"x{{{rest}}}"), float(fields["time"]) - T, []
        from_s, now = to_s - int(seconds or LOOKBACK_S), now_s()
        for labels, samples in self._samples.items():
            if re.fullmatch(names, (metric := dict(labels))["__name__"]) and matches(wanted.matchers, metric):
                is_shown = samples[0][1] + self._new_series_s <= now
                its = [each for each in samples if from_s < each[0] <= to_s and each[1] <= now and is_shown]
                its = [
                    [T + at_s, str(value)]
                    for at_s, _, value in its[None if seconds else -1 :]
                    if value is not None
                ]
                result += (
                    [{"metric": metric, **({"values": its} if seconds else {"value": its[0]})}] if its else []
                )
        return Answer(msgspec.json.decode(json.dumps({"result": result}), type=kind), [], math.floor(T + now))


async def read(story, servers, monkeypatch):
    store, turns = Store(story), asyncio.Semaphore(4)
    options = CentralOptions(None, "agent", None, "http://store", "cluster", None, story.wait_s * S, None)

    async def follow(cluster):
        for from_s, to_s in story.agent_runs:
            await until(from_s)
            async with servers.sources(cluster).opened("store") as source:
                reading = asyncio.create_task(ClusterReader(source, store, {}, turns, options, 0).run())
                await asyncio.wait([reading, asyncio.create_task(until(to_s))], return_when="FIRST_COMPLETED")
                assert reading.cancel(), reading.result()
                source.end("handed_over")

    monkeypatch.setattr("random.uniform", lambda low, high: (low + high) / 2)
    await asyncio.gather(*map(follow, story.clusters))
