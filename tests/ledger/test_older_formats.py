"""A log of an older format replays to the seals that its own servers made, whatever its nodes sent."""

import pytest

from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Join, Upgrade
from switchback.ledger.seal import LATEST_FORMAT
from switchback.wire.batch import ClientChange, Dropped, OwnSuspension
from switchback.wire.series import NameUse, SourceReport, SourceState, Vanishing
from switchback.wire.stamp import Arm
from switchback.wire.vouch import CacheReport, Vouch
from tests.ledger.driver import Driver, S, rows, stamp, us

LATER = {
    "suspensions": ({}, {"suspensions": (OwnSuspension("e", 1, "x", us(30)),)}),
    "clients": ({}, {"clients": (ClientChange("job", us(2)),)}),
    "a client's loss": (
        {"dropped": (Dropped(us(8), us(9), 0),)},
        {"dropped": (Dropped(us(8), us(9), 0, "job"),)},
    ),
    "vanished": (
        {"cache": CacheReport(source=SourceReport())},
        {"cache": CacheReport(source=SourceReport(vanished=(Vanishing(us(30), "{}", 1),)))},
    ),
    "central": (
        {"cache": CacheReport(source=SourceReport(state=SourceState()))},
        {"cache": CacheReport(source=SourceReport(state=SourceState(central=True)))},
    ),
}


def begun(format):
    (driver := Driver(format)).open(0)
    driver.join("a", born=0)
    return driver.at(70)


def sealed(driver):
    return Ledger.restore(driver.ledger.checkpoint()).seal("e", 0)


@pytest.mark.parametrize("field", LATER)
@pytest.mark.parametrize("format", [5, 6, LATEST_FORMAT])
def test_a_field_of_format_7_changes_no_older_seal(format, field):
    digests = set()
    for fields in LATER[field]:
        (driver := begun(format)).send("a", 65, **fields)
        digests.add(sealed(driver).digest())
    assert len(digests) == (2 if format == LATEST_FORMAT else 1)


def test_a_block_that_was_open_at_the_upgrade_has_no_count_of_only_its_end():
    (driver := begun(6)).apply(Upgrade(LATEST_FORMAT))
    driver.send("a", 65, **LATER["clients"][1], **LATER["suspensions"][1])
    assert ((seal := sealed(driver)).format, seal.clients, seal.own_suspensions) == (6, None, 0)


@pytest.mark.parametrize(("format", "from_s"), [(5, 44.998), (6, 44.998), (LATEST_FORMAT, 59.998)])
def test_a_doubt_in_the_guard_window_reaches_back_over_a_gauge_only_before_format_7(format, from_s):
    driver = begun(format)
    driver.apply(Join("agent", "cache", "agent", us(0)))
    driver.send("a", 65, cache=CacheReport(source=SourceReport(ticks=(us(20), us(50), 15 * S))))
    driver.send("agent", 65, cache=CacheReport((Vouch("e", 1, Arm.CONTROL, us(0), us(59.998)),)))
    assert [doubt.from_us for doubt in sealed(driver).doubts] == [us(from_s)]


@pytest.mark.parametrize("format", [7, LATEST_FORMAT])
@pytest.mark.parametrize("field", ["names", "unrecorded_each"])
def test_a_field_of_format_8_changes_no_seal_of_0_8_0(format, field):
    state = SourceState(names=(NameUse("x", 1, steady=1),))
    later = {"names": {"cache": CacheReport(source=SourceReport(state=state))}, "unrecorded_each": {field: 3}}
    digests = set()
    for fields in {}, later[field]:
        usual = {"cache": CacheReport(source=SourceReport(state=SourceState())), "unrecorded": ()}
        (driver := begun(format)).send("a", 65, rows([stamp(0)], [30]), **usual | fields)
        digests.add(sealed(driver).digest())
    assert len(digests) == (2 if format == LATEST_FORMAT else 1)
