"""A seal counts the times that a stream left treatment by itself."""

from switchback.ledger.ledger import Ledger
from switchback.wire.batch import OwnSuspension
from tests.ledger.driver import Driver, us


def test_each_counts_in_its_own_experiment_and_block():
    driver = Driver()
    driver.open(0)
    driver.at(60).open(1)
    driver.join("a", born=0)
    told = OwnSuspension("e", 1, "error", us(70)), OwnSuspension("other", 1, "error", us(30))
    driver.at(130).send("a", 125, suspensions=told)
    ledger = Ledger.restore(driver.ledger.checkpoint())
    assert [ledger.seal("e", block).own_suspensions for block in (0, 1)] == [0, 1]
