"""Traffic that leaves with all its nodes, in order, has not vanished under treatment."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Join, Leave, Open
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.state import State
from switchback.schedule.experiment import Metric
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.deltas import Deltas
from switchback.server.watch.readings import Readings
from switchback.server.watch.reporters import Reporters, reporters_of
from switchback.server.watch.rules.suspending import Suspender
from tests.halting.watch_rig import plan
from tests.schedule.world import T0, S

APP, AGENT = "a" * 32, "b" * 32


STAYS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="An idle relay passes for a node.")
ENDINGS = "in order", "hangs", "loses rows", "beside an agent", "returns and hangs"


@pytest.mark.parametrize("ending", [*ENDINGS, pytest.param("behind a relay", marks=STAYS)])
def test_only_a_load_that_ends_in_order_is_not_suspended(ending):
    ledger = Ledger(State(LATEST_FORMAT, "a"), is_unlogged=True)
    record = ExperimentRecord.begin(plan("e", 0, {"x": Metric("lower")}))
    suspender, random = Suspender(record.versions[0], T0), np.random.default_rng(0)
    cells = suspender.on_treatment.rows, suspender.signals
    events = {5: [Join(APP, "app", "app", T0)], 600: [Leave(APP, None)]}
    events[5] += [Join(AGENT, "agent", "agent", T0)] * (ending == "beside an agent")
    events[5] += map(Open, Schedule(replace(record, horizon=1)).plans("a", 0, T0 + S))
    events[600] = {"hangs": [], "behind a relay": [], "loses rows": [Leave(APP, T0 + 600 * S)]}.get(
        ending, events[600]
    )
    events[900] = [Join("c" * 32, "app", "app", T0 + 900 * S)] * (ending == "returns and hangs")
    for second in range(5, 1200, 5):
        ledger.advance(T0 + second * S, second * S)
        for event in events.get(second, ()):
            ledger.apply(event)
        if ending == "behind a relay":
            relay = ledger.state.roster.streams[APP]
            relay.clients, relay.heard_worked_us = {"app": T0} if second <= 600 else {}, second * S
        count = random.poisson(500) * (second <= 600)
        readings = Readings({"a": Deltas({"x": (count, count)}, 5, reporters=reporters_of(ledger.state))})
        expected = readings.expected(*cells)
        found, _ = suspender.look(record, readings.of(*cells), T0 + second * S, expected=expected)
        record = replace(record, suspensions=found)
    minutes = [(one.from_us - T0) // (60 * S) for one in record.suspensions[:1]]
    assert minutes == {"in order": [], "behind a relay": [], "returns and hangs": [15]}.get(ending, [10])


@pytest.mark.parametrize("looks", [2, 3, 5])
@pytest.mark.parametrize("share_served", [1, 0.2])
def test_short_jobs_get_credit_for_the_requests_that_come_as_they_close(looks, share_served):
    """One look in so many falls between two jobs. From ten minutes on, they serve a share of the usual."""
    record = ExperimentRecord.begin(plan("e", 0, {"x": Metric("lower")}))
    suspender = Suspender(record.versions[0], T0)
    cells = suspender.on_treatment.rows, suspender.signals
    for second in range(5, 1200, 5):
        has_left = second // 5 % looks == 0
        count = 1000 * has_left * (share_served if second > 600 else 1)
        readings = Readings({"a": Deltas({"x": (count, count)}, 5, reporters=Reporters(has_left=has_left))})
        expected = readings.expected(*cells)
        found, _ = suspender.look(record, readings.of(*cells), T0 + second * S, expected=expected)
        record = replace(record, suspensions=found)
    is_after_the_fall = [one.from_us > T0 + 600 * S for one in record.suspensions[:1]]
    assert is_after_the_fall == [True] * (share_served < 1)


def test_an_empty_list_in_one_shard_does_not_speak_for_the_unread_sources_of_another():
    empty, unread = Reporters(has_sources=False), Reporters(is_read=False)
    assert not empty.beside(unread).is_read and not unread.beside(empty).is_read
    assert empty.beside(Reporters(has_sources=False, is_read=False)).is_read
