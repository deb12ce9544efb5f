"""The real ledger, with the real harm watch looking at it. Its suspensions are only noted."""

import asyncio

from msgspec.structs import replace

from switchback.server.ingest.views import view_of
from switchback.server.results import nodes
from switchback.server.results.owners import _first_waiting, _roster_summary
from switchback.server.watch.deltas import Differences, ShardTotals
from switchback.server.watch.harm_watch import LOOK_EVERY_S
from switchback.server.watch.readings import Readings
from switchback.server.watch.reporters import reporters_of, watermarks_us
from switchback.server.watch.rules.suspending import Suspender
from tests.agent.series.meters import S, T, us
from tests.contracts.sources.ledgers import Ledgers
from tests.contracts.sources.servers import now_s, until


class Watched(Ledgers):
    @property
    def suspensions(self):
        return self._watched.suspensions

    @property
    def suspended_s(self):
        return [one.from_us / S - T for one in self.suspensions]

    async def watch(self):
        self._watched, differences, self.concerns = self._record, Differences(), []
        await until(-LOOK_EVERY_S)
        differences.take([self._totals()])
        suspender = Suspender(self._record.versions[0], us(0))
        cells = suspender.on_treatment.rows, suspender.signals
        while now_s() < self._story.until_s - 2 * LOOK_EVERY_S:
            await asyncio.sleep(LOOK_EVERY_S)
            readings = Readings(differences.take([self._totals()]), differences.companions)
            told = {name: getattr(readings, name)(*cells) for name in ("squares", "stalled", "expected")}
            found, _ = suspender.look(self._watched, readings.of(*cells), us(now_s()), **told)
            self._watched = replace(self._watched, suspensions=found)
            self.concerns += self._waits()

    def _waits(self):
        """As `status` tells of them."""
        view = view_of(state := self._ledger.state, 1, state.roster.streams)
        records, now_us = {"e": self._record}, us(now_s())
        waiting = nodes.with_overdue(records, list(_first_waiting(view)), now_us)
        rosters = [_roster_summary(view)] if view.streams else []
        return [each.text for each in nodes.of_silence(records, waiting, rosters, now_us)]

    def _totals(self):
        self._advance()
        state = self._ledger.state
        return ShardTotals(
            "a",
            1,
            state.worked_us,
            dict(self._ledger.running_totals()),
            kinds=self._ledger.kinds(),
            watermarks_us=watermarks_us(state.roster),
            reporters=replace(reporters_of(state), has_left=False),  # Something else applies the setting.
        )
