"""The agent's reader of a query, on a store that has a row for each request. It needs a real ledger."""

import asyncio
import math

from msgspec.structs import replace

from switchback.agent.query.command import Answer
from switchback.agent.query.reader import follow
from switchback.errors import FormatError, UnavailableError
from switchback.ledger import sealing
from switchback.ledger.payload import read_batch
from switchback.ledger.records import Mark
from switchback.ledger.sources import check_owner
from switchback.server.ingest.open_blocks import open_blocks
from tests.agent.series.meters import S, T
from tests.contracts.sources.ledgers import Ledgers
from tests.contracts.sources.servers import now_s, until

OPENS_SOURCES_IN = "agent/query/reader.py"
WAIT_S = 700
"""Over two blocks."""


class Store:
    def __init__(self, story):
        self._story = story
        self.fails = lambda metric, from_s: False

    def holds(self, cluster, from_s, to_s, by_s=math.inf):
        arrived = [each for each in self._story.of(cluster) if each.arrives_s(from_s) <= by_s]
        return Answer(
            *(
                sum(each.counters(to_s)[name] - each.counters(from_s)[name] for each in arrived)
                for name in ("asked_total", "failed_total")
            )
        )

    async def ask(self, metric, cluster, window):
        await asyncio.sleep(0.5)
        from_s, to_s = (each / S - T for each in window)
        if self.fails(metric, from_s):
            raise UnavailableError("psql exited with 2")
        rows, total = self.holds(cluster, from_s, to_s, now_s())
        return Answer(rows, float(total))


class QueryLedgers(Ledgers):
    """They refuse the rows of a stream that is not the owner, and give up on a silent one, as servers do."""

    is_cut_off = staticmethod(lambda source: False)

    def _advance(self):
        super()._advance()
        for stream in list(sealing.gone(self._ledger.state, [self._record.experiment], {})):
            self._ledger.apply(Mark(stream, gone=True, by=None))

    def _answer(self, source):
        if self.is_cut_off(source):
            return
        for entry in list(source.spool.backlog.entries.values()):
            try:
                check_owner(self._ledger.state, source.name, read_batch(entry.data))
            except FormatError:
                source.spool.backlog.remove(entry)
        super()._answer(source)

    def _grant(self, source):
        if not self.is_cut_off(source):
            self._advance()
            super()._grant(source)

    def _with_more(self, grant):
        state = self._ledger.state
        stream = state.roster.streams[grant.stream]
        return replace(grant, open_blocks=open_blocks(state, stream, {"e": self._record}))

    def sources(self, cluster, name="warehouse"):
        """Such an agent has no stream of its own."""
        return super(Ledgers, self).sources(cluster, name)


async def run_agent(sources, store, from_s, to_s):
    await until(from_s)
    following = asyncio.create_task(follow(sources, store, WAIT_S * S))
    await asyncio.wait([following, asyncio.create_task(until(to_s))], return_when="FIRST_COMPLETED")
    assert following.cancel(), following.result()
    await asyncio.wait([following])


async def read(story, servers, monkeypatch, store=None):
    *runs, (last_s, _) = story.agent_runs
    for span in *runs, (last_s, story.until_s + WAIT_S):
        await run_agent(servers.sources("a"), store or Store(story), *span)
