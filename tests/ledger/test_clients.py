"""Seals count and name a relay's clients."""

import pytest

from switchback.analysis.inputs.absences import Absences, absences_of
from switchback.ledger.ledger import Ledger
from switchback.ledger.seal import Clients
from switchback.ledger.tally import MAX_LISTED_CLIENTS
from switchback.server.results.blocks import detail
from switchback.wire.batch import ClientChange, Dropped
from tests.ledger.driver import Driver, us


@pytest.fixture
def driver():
    driver = Driver()
    driver.open(0)
    driver.at(60).open(1)
    for stream in "ab":
        driver.join(stream, born=0)
    return driver.at(130)


def sealed(driver):
    driver.ledger = Ledger.restore(driver.ledger.checkpoint())
    return [driver.ledger.seal("e", block) for block in (0, 1)]


def test_a_block_names_the_clients_that_lived_in_it(driver):
    driver.send("a", 30, clients=(ClientChange("early", us(1)), ClientChange("always", us(2))))
    driver.send("a", 125, clients=(ClientChange("early", us(50), True), ClientChange("later", us(70))))
    driver.send("b", 125, clients=(ClientChange("always", us(80)),))
    first, second = sealed(driver)
    assert first.clients == Clients(2, ("always", "early"))
    assert (detail(second).clients, detail(second).unlisted_clients) == (["always", "later"], 0)


def test_a_clients_loss_is_missing_under_its_own_name(driver):
    lost = Dropped(us(5), us(6), 7, "full"), Dropped(us(8), us(9), 0, "killed"), Dropped(us(10), us(11), 1)
    driver.send("a", 125, dropped=lost)
    driver.send("b", 125)
    assert [(gap.node, gap.reason, gap.count) for gap in sealed(driver)[0].missing] == [
        ("full", "dropped", 7),
        ("killed", "lost", None),
        ("node-a", "dropped", 1),
    ]


def test_clients_that_are_lost_together_cost_what_their_whole_relay_would(driver):
    driver.send("a", 30, dropped=tuple(Dropped(us(25), us(26), 0, f"job-{n}") for n in range(100)))
    driver.send("a", 125, dropped=(Dropped(us(85), us(86), 0, "alone"),))
    driver.send("b", 125)
    many, one = (Absences(*absences_of(seal, 1000)) for seal in sealed(driver))
    assert 0 < many.certain == one.certain < 0.1 and many.fell_silent == one.fell_silent == 1


def test_a_block_with_no_relay_has_no_clients(driver):
    assert [seal.clients for seal in sealed(driver)] == [None, None]


def test_the_list_is_cut_short_but_not_the_count(driver):
    for first in range(0, 3000, 500):
        names = [f"job-{number:04}" for number in range(first, first + 500)]
        driver.send(
            "a", 5, clients=tuple(ClientChange(n, us(9), left) for n in names for left in (False, True))
        )
    clients = sealed(driver)[0].clients
    assert (clients.count, len(clients.listed)) == (3000, MAX_LISTED_CLIENTS)
