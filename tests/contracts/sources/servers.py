"""Stands in for the servers, on virtual time, and keeps all that an agent's streams send them."""

import asyncio
import math
from collections import defaultdict
from random import Random

from switchback.agent.series.source import Source
from switchback.agent.series.sources import Sources
from switchback.agent.stream import new_spool
from switchback.clock import Interval, TimeBounds
from switchback.node.link.config import LinkConfig
from switchback.node.link.link import Link
from switchback.node.spool.folder import MemoryFolder
from switchback.spans import union
from switchback.wire.messages import ExperimentGrant, Grant, GrantedRun
from switchback.wire.stamp import Status
from tests.agent.series.meters import S, T, us
from tests.contracts.sources.story import BEGINS_S, BLOCK_S, WASHOUT_S

LEASE_S, GRANTED_EVERY_S = 900, 5


def now_s():
    return BEGINS_S + asyncio.get_running_loop().time()


async def until(at_s):
    await asyncio.sleep(max(at_s - now_s(), 0))


class Clock:
    def monotonic_us(self):
        return round((now_s() + 10_000) * S)

    def wall_us(self):
        return us(now_s())


def _block_of(at_us):
    return math.floor((at_us / S - T) / BLOCK_S)


class Seen:
    """What one cluster's streams have sent."""

    def __init__(self):
        self._values = defaultdict(list)
        self._unread, self._uncertain, self.died_us = defaultdict(list), defaultdict(list), []
        self.vanished = []
        """The block of each process that left a store. A verdict is withheld if those follow the arm."""
        self.problems = set()
        """All that `status` would have said at some time."""
        self._watermarks_us = defaultdict(int)

    def take(self, stream, rows, report, watermark_us):
        for each in rows:
            assert min(each.times_us) >= self._watermarks_us[stream], "A row came after its watermark."
            is_confirmed = each.stamps and each.stamps[0].status is Status.CONFIRMED
            for metric, values in each.columns.items() if is_confirmed else ():
                for at_us, value in zip(each.times_us, values, strict=False):
                    if (at_us / S - T) % BLOCK_S >= WASHOUT_S:
                        self._values[metric, each.stamps[0].block].append(value)
        if report:
            self._unread[stream] += report.unread
            self.vanished += (_block_of(each.last_us) for each in report.vanished)
            for each in report.uncertain:
                self._uncertain[each.metric].append((each.from_us, each.to_us))
            self.problems |= {each.text for each in report.state.problems} if report.state else set()
        self._watermarks_us[stream] = max(self._watermarks_us[stream], watermark_us)

    def values(self, metric, block):
        """The valid ones of its kept window."""
        return [each for each in self._values[metric, block] if math.isfinite(each)]

    @property
    def deaths(self):
        """The block of each."""
        starts_us = [from_us for spans in self._unread.values() for from_us, _ in union(spans)]
        return sorted(block for at_us in starts_us + self.died_us if (block := _block_of(at_us)) >= 0)

    def named(self, metric, block):
        """The spans of its kept window, in seconds, that are named missing for any reason."""
        low_s, high_s = block * BLOCK_S + WASHOUT_S, (block + 1) * BLOCK_S
        spans = union(self._uncertain[metric], *self._unread.values())
        spans = [(max(from_us / S - T, low_s), min(to_us / S - T, high_s)) for from_us, to_us in spans]
        return [span for span in spans if span[0] < span[1]]


class Servers:
    """Each stream owns its source, has a grant for the story's experiment, and is answered at once."""

    def __init__(self, story, monkeypatch, folder):
        self.seen = {cluster: Seen() for cluster in story.clusters}
        self._story, self._folder, self._clock = story, folder, Clock()
        self._wakes, self._own = {}, {}
        servers, opened, cut = self, Source.__init__, Source.cut

        def open_source(source, sources, spool):
            opened(source, sources, spool)
            source.link.run = lambda: servers._serve(source)

        def record(source, rows, seen, watermark_us):
            report = seen.report.source if seen.report else None
            its = servers.seen[source.link.cluster]
            progress = source.spool.progress
            its.died_us += (each.alive_us + progress.offset_us for each in progress.deaths or ())
            its.take(source.spool.origin.stream, rows, report, watermark_us)
            cut(source, rows, seen, watermark_us)

        monkeypatch.setattr(Source, "__init__", open_source)
        monkeypatch.setattr(Source, "cut", record)
        monkeypatch.setattr(Source, "has_room", True)
        monkeypatch.setattr(Link, "connected", True)
        monkeypatch.setattr(Link, "caught_up", True)
        monkeypatch.setattr(Link, "poke", lambda link, hurry=False: servers._wake(link))
        monkeypatch.setattr(Link, "renew", lambda link: None)
        monkeypatch.setattr("switchback.agent.series.sources.new_folder", lambda *_: MemoryFolder())

    def sources(self, cluster, name="agent"):
        """Those of a new agent. Open a stream with its `opened`."""
        config = LinkConfig(cluster, "token", ("127.0.0.1:1",), None, self._clock, Random(0))
        return Sources(config, self._folder, name)

    def own_stream(self, sources):
        """The agent's own, which runs until the story ends."""
        source = Source(sources, new_spool(sources.link_config, MemoryFolder(), "0" * 32, "agent", "reader"))
        self._own[source] = asyncio.create_task(source.link.run())
        return source

    def _wake(self, link):
        if wake := self._wakes.get(link):
            wake.set()

    async def _serve(self, source):
        wake = self._wakes[source.link] = asyncio.Event()
        granted_s = -math.inf
        while not source.spool.progress.ended:
            wake.clear()
            self._answer(source)
            if now_s() >= granted_s + GRANTED_EVERY_S:
                granted_s = now_s()
                self._grant(source)
            timer = asyncio.get_running_loop().call_later(GRANTED_EVERY_S + 0.001, wake.set)
            await wake.wait()
            timer.cancel()
        self._answer(source)

    def _answer(self, source):
        source.on_ack(source.spool.progress.next_seq)

    def _grant(self, source):
        clock, first = self._clock, max(int(now_s() - 10) // BLOCK_S, 0)
        arms = bytes(block % 2 for block in range(first, first + 6))
        run = GrantedRun(1, first, arms, ({}, {}), self._story.rules, WASHOUT_S * S)
        experiment = ExperimentGrant(
            "e", us(0), BLOCK_S * S, LEASE_S * S, us(now_s() + LEASE_S), False, (run,)
        )
        source.on_time_bounds(TimeBounds(clock.monotonic_us(), Interval(clock.wall_us(), clock.wall_us()), 0))
        grant = Grant(source.spool.origin.stream, 1, (experiment,), uncounted_from_us=us(BEGINS_S))
        source.link.take_grant(grant, clock.monotonic_us())
