"""One OTLP app, while its agent is upgraded. `tests/upgrade/test_old_agents.py` refuses older ones."""

import json

from switchback.agent.series.otlp import by_source, parse_export
from switchback.ledger.records import Join, Leave
from switchback.ledger.sources import uncounted_from_us
from switchback.wire.series import SourceReport
from switchback.wire.vouch import CacheReport
from tests.agent.series.meters import PYTHON, request
from tests.ledger.driver import Driver, us

APP = request(**PYTHON, **{"service.name": "fares", "service.instance.id": "a"})
(NAME,) = by_source(parse_export(json.dumps(APP).encode(), True, frozenset()))


def read_by_both():
    (driver := Driver()).open(0)
    driver.apply(Join("old", NAME, "source", us(0)))
    driver.at(10).apply(Join("new", NAME, "source", us(10)))
    return driver


def test_an_old_agent_and_a_new_one_do_not_both_count_an_app():
    state = read_by_both().ledger.state
    assert uncounted_from_us(state, NAME, "old") and uncounted_from_us(state, NAME, "new") is None


def test_an_app_is_not_named_missing_once_its_upgraded_agent_reads_it():
    driver = read_by_both()
    driver.send("old", 10, cache=CacheReport(source=SourceReport(unread=((us(9), us(900)),))))
    driver.apply(Leave("old", None))
    for at_s in 15, 60:
        driver.at(at_s).send("new", at_s, cache=CacheReport(source=SourceReport()))
    assert [each.to_us for each in driver.ledger.seal("e", 0).missing] == [us(15)]
