"""Seals say who died and which requests went unrecorded, and whether that was measured at all."""

import msgspec
import pytest

from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Join, Leave, Unlist
from switchback.ledger.seal import Death, Deaths, Explained, Requests
from switchback.ledger.tally import MAX_LISTED_DEATHS
from switchback.server.results.blocks import detail, summarize
from switchback.server.scans.export_seals import sealed_table
from switchback.wire import batch as wire
from switchback.wire.stamp import Arm, Status
from switchback.wire.vouch import CacheReport, CacheState, Cause
from tests.ledger.driver import Driver, S, rows, stamp, us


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


def test_what_no_stream_measures_is_not_zero(driver):
    driver.send("a", 125, rows([stamp(0)], [30]))
    first, _ = sealed(driver)
    assert (first.deaths, first.requests, first.outlasting) == (None, None, ())
    assert (summarize(first, 0).deaths, summarize(first, 0).requests) == (None, None)


def test_a_seal_says_how_much_of_its_block_was_measured(driver):
    driver.send("a", 125, rows([stamp(0)], [30, 40]), deaths=(), unrecorded=())
    driver.send("b", 125, rows([stamp(0)], [30]))
    first, second = sealed(driver)
    assert (first.deaths, first.requests, first.counts["included"]) == (Deaths(0, (), 1), Requests(2, 0), 3)
    assert second.requests == Requests(0, 0)


def test_rows_whose_deaths_nobody_reports_make_their_block_unwatched(driver):
    driver.send("a", 10, deaths=())
    for second in 90, 100:
        own = CacheReport(unwatched_us=(us(second), us(second) + 1))
        driver.send("a", second, rows([stamp(1)], [second]), deaths=(), cache=own)
    driver.send("b", 125, deaths=())
    assert [seal.deaths.unwatched for seal in sealed(driver)] == [0, 1]


def test_a_stream_that_has_stopped_counting_its_requests_has_not_counted_zero(driver):
    driver.send("a", 50, rows([stamp(0)], [30]), unrecorded=())
    driver.send("a", 125, rows([stamp(1)], [90]))
    assert [seal.requests for seal in sealed(driver)] == [Requests(1, 0), None]


def test_a_death_counts_though_no_row_was_lost(driver):
    driver.send("a", 65, deaths=())
    driver.send(
        "a", None, rows([stamp(1)], [70]), deaths=(wire.Death("node-a", us(71), us(75)),), shift_us=-S
    )
    driver.apply(Leave("a", None))
    driver.send("b", 125, deaths=())
    first, second = sealed(driver)
    assert (first.deaths.count, second.missing) == (0, ())
    assert second.deaths == Deaths(1, (Death("a", "node-a", us(70), us(74)),), 0)
    assert (summarize(second, 0).deaths.count, detail(second).died[0].node) == (1, "node-a")


def test_a_death_cannot_hide_behind_its_stream_s_watermark(driver):
    driver.send("a", 62, deaths=())
    driver.send("a", 125, deaths=(wire.Death("child", us(50)),))
    assert [seal.deaths.listed for seal in sealed(driver)] == [(), (Death("a", "child", us(62), us(130)),)]


@pytest.mark.parametrize(
    ("format", "is_sealed", "counts"), [(7, False, [1, 0, 1]), (7, True, [0, 0, 1]), (6, False, [0, 1, 1])]
)
def test_an_inherited_death_counts_in_each_open_block_that_holds_it_and_in_no_other(
    format, is_sealed, counts
):
    (driver := Driver(format)).open(0)
    driver.open(0, "neighbour", 120 * S)
    driver.at(60).open(1)
    first = is_sealed and driver.ledger.seal("e", 0)
    driver.at(70).join("a")
    driver.at(125).send("a", 125, deaths=(wire.Death("web", us(50), us(65), is_inherited=True),))
    seals = (
        first or driver.ledger.seal("e", 0),
        driver.ledger.seal("e", 1),
        driver.ledger.seal("neighbour", 0),
    )
    assert [seal.deaths.count if seal.deaths else 0 for seal in seals] == counts
    assert seals[2].deaths.listed[0].alive_us == us(50 if format == 7 else 70)


def test_the_list_of_deaths_may_be_cut_short_but_never_their_count(driver):
    driver.send("a", 125, deaths=tuple(wire.Death(f"c{n}", us(50) - n) for n in range(MAX_LISTED_DEATHS + 5)))
    deaths = sealed(driver)[0].deaths
    assert (deaths.count, len(deaths.listed)) == (MAX_LISTED_DEATHS + 5, MAX_LISTED_DEATHS)
    assert deaths.listed[0].node == f"c{MAX_LISTED_DEATHS + 4}"


def test_streams_that_the_roster_has_no_room_for_still_count(driver):
    driver.send("a", 50, deaths=(), unrecorded=())
    driver.send("b", 50)
    for record in Leave("a", None), Leave("b", None), Unlist():
        driver.apply(record)
    first, _ = sealed(driver)
    assert (first.deaths, first.requests) == (Deaths(0, (), 1), Requests(0, 0))


def test_requests_that_never_end_count_in_the_block_in_which_they_began(driver):
    driver.send("a", 50, unrecorded=(wire.Unrecorded("e", 0, 7), wire.Unrecorded("other", 0, 100)))
    driver.send("b", 55, rows([stamp(0)], [52, 53]), unrecorded=(wire.Unrecorded("e", 0, -2),))
    driver.send("b", 125, rows([stamp(1)], [90]), unrecorded=(wire.Unrecorded("e", 1, -1),))
    first, second = sealed(driver)
    assert (first.requests, first.requests.begun, second.requests) == (Requests(2, 5), 7, Requests(1, 0))


def test_a_request_that_outlasts_its_block_is_kept_under_the_arm_that_it_began_in(driver):
    other_stamp, stopped = stamp(1, status=Status.MIXED), stamp(0, status=Status.SUSPENDED)
    slow = rows([stamp(0)], [59, 61, 100], [1, 2, 40])
    driver.send("a", 125, slow, rows([other_stamp], [90]), rows([stopped], [61]))
    first, second = sealed(driver)
    (outlasting,) = second.outlasting
    assert (first.outlasting, outlasting.arm, outlasting.count) == ((), Arm.CONTROL, 2)
    assert (outlasting.metrics["x"].sum, outlasting.metrics["x"].bucket_counts) == (42, (1, 1))
    assert (sum(second.excluded["mixed"]), summarize(second, 0).outlasting) == (3, {"control": 2})


def test_a_seal_has_the_cause_that_an_agent_gave_for_not_vouching(driver):
    driver.apply(Join("g", "pool", "agent", us(0)))
    driver.send("g", 125, cache=CacheReport(causes=(Cause(us(55), us(70), "converging"),)))
    first, second = sealed(driver)
    assert first.causes == (Explained("pool", us(55), us(60), "converging"),)
    assert [(each.from_us, each.to_us) for each in detail(second).causes] == [(us(60), us(70))]


@pytest.mark.parametrize(("is_retired", "named"), [(False, [[50], [60]]), (True, [[], []])])
def test_a_server_that_left_unread_is_named_until_it_is_retired(driver, is_retired, named):
    driver.apply(Join("g", "pool", "agent", us(0)))
    left = CacheState(us(50), "down", may_return=True)
    driver.send("g", 125, cache=CacheReport(retired_us=us(50), state=left))
    if is_retired:
        driver.send("g", 126, cache=CacheReport(retired_us=us(126), state=CacheState(us(126))))
    assert driver.ledger.state.targets.troubles("c", (), [], us(130)) == []  # No restore is pending.
    causes = [[(each.cause, each.from_us) for each in seal.causes] for seal in sealed(driver)]
    assert causes == [[("unreached", us(second)) for second in some] for some in named]


@pytest.mark.parametrize("field", ["deaths", "requests", "outlasting", "causes"])
def test_each_is_in_the_digest_and_the_export(driver, field):
    driver.apply(Join("g", "pool", "agent", us(0)))
    driver.send("g", 125, cache=CacheReport(causes=(Cause(us(55), us(70), "stuck"),)))
    deaths, unrecorded = (wire.Death("c", us(70)),), (wire.Unrecorded("e", 1, 4),)
    driver.send("a", 125, rows([stamp(0)], [61]), deaths=deaths, unrecorded=unrecorded)
    _, seal = sealed(driver)
    assert msgspec.structs.replace(seal, **{field: ()}).digest() != seal.digest()
    (row,) = sealed_table([seal], {}, ()).to_pylist(maps_as_pydicts="strict")
    assert (row["deaths"], row["begun"], row["outlasting"], len(row["causes"])) == (1, 5, {"control": 1}, 1)
