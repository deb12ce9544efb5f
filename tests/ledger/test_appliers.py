"""A seal says how many measurements came from nodes that never asked for the arm."""

import pytest

from switchback.ledger.ledger import Ledger
from switchback.ledger.merge import merge
from switchback.ledger.records import Join
from switchback.wire.node_report import NodeReport
from switchback.wire.stamp import Status
from switchback.wire.vouch import CacheReport
from tests.ledger.driver import Driver, rows, stamp, us

ASKS_ANOTHER = CacheReport(node=NodeReport(("another",)))


def shard(role, report, *groups):
    (driver := Driver()).open(0)
    driver.apply(Join(role, role, role, us(0)))
    driver.at(65).send(role, 65, *groups, cache=report)
    return driver


def sealed(*shards):
    return merge("c", 0, [Ledger.restore(each.ledger.checkpoint()).close("e", 0) for each in shards])


@pytest.mark.parametrize(
    ("role", "records", "unasked"),
    [("app", True, 3), ("app", False, 0), ("cache", True, 0)],
    ids=["a canary", "a backend", "a cache"],
)
def test_only_a_node_that_serves_the_others_asks_for_them(role, records, unasked):
    washout_and_kept, excluded = (
        rows([stamp(0)], [1, 20, 30, 40]),
        rows([stamp(0, status=Status.MIXED)], [30]),
    )
    asking = shard(role, None, *[rows([stamp(0)], [30])] * records)
    assert sealed(asking, shard("app", ASKS_ANOTHER, washout_and_kept, excluded)).unasked == unasked


def test_a_node_s_rows_lack_the_arm_only_until_it_asks():
    driver = shard("app", ASKS_ANOTHER, rows([stamp(0)], [20]))
    driver.send("app", 65, rows([stamp(0)], [30, 40]), cache=CacheReport(node=NodeReport(("e",))))
    assert sealed(driver).unasked == 1


@pytest.mark.parametrize(("report", "driven"), [(NodeReport((), ("size",)), ("size",)), (None, None)])
def test_a_seal_says_what_agents_drive_though_an_app_has_asked(report, driven):
    seal = sealed(shard("agent", CacheReport(node=report)), shard("app", None))
    assert (seal.applied, seal.driven) == (None, driven)
    assert sealed(shard("app", None)).driven == ()


def test_rows_that_an_adopter_salvaged_are_neither_asked_nor_unasked():
    for report in ASKS_ANOTHER, None:
        driver = shard("app", report, rows([stamp(0)], [20]))
        driver.send("app", 65, rows([stamp(0)], [30]))
        assert sealed(driver).unasked == 0
