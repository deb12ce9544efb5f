"""A seal names the series that vanished from a central store."""

from switchback.ledger.ledger import Ledger
from switchback.ledger.seal import MAX_LISTED_VANISHINGS, Vanished
from switchback.wire.series import SourceReport, SourceState, Vanishing
from switchback.wire.vouch import CacheReport
from tests.ledger.driver import Driver, us


def test_the_list_may_be_cut_short_but_never_the_count():
    driver = Driver()
    driver.open(0)
    driver.at(60).open(1)
    driver.join("a", born=0)
    early = Vanishing(us(0), '{pod="p"}', 3)
    later = [Vanishing(us(50) + n, '{pod="q"}', 1) for n in range(MAX_LISTED_VANISHINGS)]
    for told in later, [early]:
        report = SourceReport(state=SourceState(central=True), vanished=tuple(told))
        driver.at(130).send("a", 125 * (told is not later), cache=CacheReport(source=report))
    ledger = Ledger.restore(driver.ledger.checkpoint())
    first, second = (ledger.seal("e", block) for block in (0, 1))
    assert first.vanished == Vanished(len(later) + 1, (early, *later[:-1]))
    assert (first.central, second.central, second.vanished) == (1, 1, None)
