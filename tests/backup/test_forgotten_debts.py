"""A backup from before an experiment's start knows of no control that its agents came to owe."""

from types import SimpleNamespace

import pytest

from switchback.schedule.changes import end_by_restore
from switchback.server.ingest.senders import Senders
from switchback.server.results.exposure import exposures, reach_of
from switchback.wire.vouch import CacheReport, CacheState
from tests.ledger.driver import Driver
from tests.reports.logs import T0, S, history


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an agent stores its debt only from the start on"
)
def test_halt_names_a_cache_whose_debt_a_restore_has_forgotten():
    state, before_us = Driver().ledger.state, T0 - 60 * S
    state.cluster = "a"
    state.caches.take("v", CacheReport(state=CacheState(before_us, driven=(("e", 1),))), [], before_us)
    ended = end_by_restore(history(), {}, T0 + 60 * S)
    reach = reach_of(SimpleNamespace(state=state, senders=Senders()))
    assert [each.name for each in exposures(ended, [], [reach], [])] == ["v"]
