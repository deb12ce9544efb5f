"""Fleet time goes back, at an operator's word, on production servers in a simulated world."""

from switchback.clock import SECOND_US
from switchback.ledger import sources
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Join, Rewind, Step, Upgrade
from switchback.ledger.seal import LATEST_FORMAT
from switchback.schedule.grants import Schedule
from tests.reports.logs import T0, history

HOUR_US = 3600 * SECOND_US


def test_caches_and_sources_that_were_met_in_the_future_count_from_the_present():
    ledger, ahead_us = Ledger.empty("a"), T0 + HOUR_US
    joins = [Join("1" * 32, "pool", "agent", ahead_us), Join("2" * 32, "app:9100", "source", ahead_us)]
    ledger.replay(Step(ahead_us, 0, [Upgrade(LATEST_FORMAT), *joins]))
    sources.claim(ledger.state, "2" * 32)
    assert "pool" in ledger.state.caches.known
    ledger.replay(Step(T0 - SECOND_US, 0, [Rewind()]))
    ledger = Ledger.restore(ledger.checkpoint())
    (plan,) = Schedule(history()).plans("a", 0, T0)
    assert [(doubt.from_us, doubt.to_us) for doubt in ledger.state.caches.doubts(plan)] == [(T0, plan.end_us)]
    assert sources.uncounted_from_us(ledger.state, "app:9100", "2" * 32) < T0
