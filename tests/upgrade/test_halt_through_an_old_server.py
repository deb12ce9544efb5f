"""A server of 0.4.0 can take a halt, and knows only the fields that its release had."""

from types import SimpleNamespace

import pytest

from switchback.server.ingest.senders import Senders
from switchback.server.results.exposure import exposures, reach_of
from tests.ledger.test_drivers import Cluster
from tests.reports.logs import history


@pytest.mark.parametrize(
    ("connected", "said", "named"),
    [(False, {}, True), (False, {"owed": False}, False), (True, {}, False), (True, {"failure": "No."}, True)],
    ids=["killed", "on control", "driving", "failing"],
)
def test_a_driver_that_may_be_left_on_treatment_is_in_the_list_that_it_reads(connected, said, named):
    (cluster := Cluster()).report("a", (50, 90), (61, 90), **said)
    senders = SimpleNamespace(agents=Senders().agents, by_stream={"a"} if connected else set())
    state = cluster.state
    state.cluster = "a"
    reach = reach_of(SimpleNamespace(state=state, senders=senders))
    assert reach.flippers == ["a"] * named
    assert len(list(exposures(history(), [], [reach], []))) == said.get("owed", True)
