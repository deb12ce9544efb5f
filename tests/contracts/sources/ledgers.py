"""The real schedule, ledger and analysis, so that a story gets its verdict."""

import asyncio
from datetime import UTC, datetime

from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.clock import Interval, TimeBounds
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Deliver, Join, Leave, Open, Upgrade
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.sources import away_from_us, uncounted_from_us
from switchback.ledger.state import State
from switchback.schedule.files import parse_experiment
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.messages import Grant
from tests.agent.series.meters import S, T, us
from tests.contracts.sources.servers import Servers, now_s
from tests.contracts.sources.story import BEGINS_S, BLOCK_S, WASHOUT_S

BLOCKS = 16
METRICS = """
[metrics]
error = { better = "lower", series = "failed_total", per = "asked_total", counter = "added" }
queue = { better = "lower", series = "depth", gauge = "mean" }
"""


def history_of(metrics, primary="error"):
    file = f"""
name = "e"
clusters = ["a"]
start = {datetime.fromtimestamp(T, UTC).isoformat()}
block = "{BLOCK_S}s"
washout = "{WASHOUT_S}s"
settles_within = "{WASHOUT_S}s"
duration = "{BLOCKS * BLOCK_S}s"
seed = 1
primary = "{primary}"
[arms]
control = {{ size = 1 }}
treatment = {{ size = 2 }}
{metrics}"""
    return replace(
        ExperimentRecord.begin(parse_experiment(file.encode(), "e.toml").experiment), horizon=BLOCKS
    )


ARMS = Schedule(history_of(METRICS)).runs("a", 0, BLOCKS)[0].arms
TREATED = [block for block, arm in enumerate(ARMS) if arm]


class Ledgers(Servers):
    """For a story with the one cluster `a`."""

    def __init__(self, story, monkeypatch, folder, record):
        super().__init__(story, monkeypatch, folder)
        self._record, self._schedule, self._opened = record, Schedule(record), 0
        self._ledger, self.seals = Ledger(State(LATEST_FORMAT, "a"), is_unlogged=True), []
        self._delivered, self._agents = {}, 0
        self._apply(Upgrade(LATEST_FORMAT))

    def sources(self, cluster, name="agent"):
        """An agent's own stream takes back what that agent had left."""
        self._agents += 1
        self._apply(Join(stream := f"{self._agents:032x}", name, "agent", us(now_s())))
        self._apply(Leave(stream, None))
        return super().sources(cluster, name)

    async def verdict(self):
        await asyncio.sleep(10)
        self._advance()
        assert len(self.seals) == BLOCKS
        seals = (replace(each, applied=None) for each in self.seals)  # No agent here drives a setting.
        return results(Panel.of(seals), self._record)

    def _advance(self):
        self._ledger.advance(us(now_s()), round((now_s() - BEGINS_S) * S))
        for plan in self._schedule.plans("a", self._opened, us(now_s())):
            self._ledger.apply(Open(plan))
            self._opened += 1
        self.seals += [self._ledger.seal(each.experiment, each.block) for each in list(self._ledger.due())]

    def _apply(self, record):
        self._advance()
        self._ledger.apply(record)

    def _answer(self, source):
        origin = source.spool.origin
        if source not in self._own and origin.stream not in self._delivered:
            self._apply(Join(origin.stream, origin.node, origin.role, origin.born_us + origin.own_offset_us))
            self._delivered[origin.stream] = 0
        for entry in [] if source in self._own else list(source.spool.backlog.entries.values()):
            self._apply(Deliver(entry.data, 0, False))
            source.spool.backlog.remove(entry)
        if source.spool.progress.ended:
            self._apply(Leave(origin.stream, None))
        super()._answer(source)

    def _grant(self, source):
        clock, state, origin = self._clock, self._ledger.state, source.spool.origin
        granted = tuple(filter(None, [self._schedule.grant("a", us(now_s()))]))
        source.on_time_bounds(TimeBounds(clock.monotonic_us(), Interval(clock.wall_us(), clock.wall_us()), 0))
        grant = Grant(origin.stream, 1, granted)
        if source not in self._own:
            grant = replace(
                grant,
                uncounted_from_us=uncounted_from_us(state, origin.node, origin.stream),
                away_from_us=away_from_us(state, origin.stream),
            )
        source.link.take_grant(self._with_more(grant), clock.monotonic_us())

    def _with_more(self, grant):
        return grant
