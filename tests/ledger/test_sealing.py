"""A block seals only when every stream has reported or is named missing, and never changes afterwards."""

import pytest

from switchback.ledger import sealing
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Leave, Mark, Resume
from switchback.wire.batch import Dropped
from switchback.wire.messages import LateAnswer
from tests.ledger.driver import T0, Driver, S, rows, stamp


@pytest.fixture
def driver():
    """Stream `a` has reported all of block 0, and `b` its first 20 seconds."""
    driver = Driver()
    driver.open(0)
    driver.join("a")
    driver.join("b")
    driver.at(20).send("b", 20, rows([stamp(0)], [19]))
    driver.at(60).send("a", 60)
    return driver


def spans(seal):
    return [(m.stream, (m.from_us - T0) / S, (m.to_us - T0) / S, m.reason) for m in seal.missing]


def test_it_waits_for_the_last_watermark(driver):
    assert driver.at(600).seal() == []
    assert [waiting.streams for waiting in sealing.waiting(driver.ledger.state)] == [["b"]]
    driver.send("b", 59.999999)
    assert driver.settle(600) == []
    driver.send("b", 60)
    (seal,) = driver.settle(604)
    assert ([member.stream for member in seal.roster], seal.missing) == (["a", "b"], ())


def test_silence_makes_a_stream_missing_and_what_it_delivered_counts(driver):
    assert driver.at(1819).seal() == []
    (seal,) = driver.at(1820).seal()
    assert (spans(seal), seal.counts["included"]) == ([("b", 20, 60, "silent")], 1)


def test_time_without_a_working_owner_is_not_silence(driver):
    assert driver.at(100_000, worked=100).seal() == []


def test_a_stream_that_is_catching_up_is_never_missing(driver):
    driver.at(5000)
    assert list(driver.ledger.due(queued={"b"})) == []
    driver.send("b", 21)
    driver.apply(Mark("b", gone=False, by="admin"))
    for second in range(5001, 5020):
        driver.at(second).send("b", second - 4979)
        assert driver.seal() == []


@pytest.mark.parametrize("gone", [False, True])
def test_an_operator_can_mark_a_stream(driver, gone):
    driver.at(70).apply(Mark("b", gone, "admin"))
    assert spans(driver.seal()[0]) == [("b", 20, 60, "operator")]
    driver.at(120).open(2)
    driver.at(180).send("a", 180)
    assert spans(driver.settle(180)[0]) == ([] if gone else [("b", 120, 180, "operator")])


def test_a_closed_stream_is_not_missing(driver):
    driver.apply(Leave("b", None))
    (seal,) = driver.settle(60)
    assert (len(seal.roster), seal.missing) == (2, ())


def test_losses_are_named(driver):
    driver.send("b", 30, dropped=[Dropped(T0 + 22 * S, T0 + 25 * S, 7)])
    driver.send("b", 40, skip=3)
    driver.apply(Leave("b", T0 + 45 * S))
    (seal,) = driver.settle(60)
    assert spans(seal) == [("b", 22, 25, "dropped"), ("b", 30, 40, "lost"), ("b", 40, 45, "lost")]
    assert seal.missing[0].count == 7


def test_nodes_born_during_an_outage_have_time_to_register(driver):
    driver.at(600).send("b", 600)
    assert driver.at(602.9).seal() == []
    driver.join("c", born=40)
    assert driver.at(610).seal() == []
    driver.send("c", 610, rows([], [45]))
    (seal,) = driver.settle(610)
    assert (len(seal.roster), seal.counts["excluded"]) == (3, 1)


def test_a_new_owner_waits_for_nodes_even_with_an_empty_roster():
    driver = Driver()
    driver.at(600, worked=0).open(0)
    driver.apply(Resume())
    assert driver.at(602, worked=2).seal() == []
    assert len(driver.at(603, worked=3).seal()) == 1


def test_lateness_is_decided_for_each_measurement_and_experiment(driver):
    driver.open(0, "slow", 3600 * S, missing_after_us=9000 * S)
    driver.open(1)
    driver.at(70).apply(Mark("b", gone=False, by="admin"))
    (seal,) = driver.seal()
    (note,) = driver.send("b", 70, rows([stamp(0), stamp(0, "slow")], [50, 59, 60, 65]))
    assert (note.experiment, note.block, note.count, seal.counts["included"]) == ("e", 0, 2, 1)
    answer = LateAnswer(1, 2, {"e": 2}, ((T0, T0 + 60 * S),))
    assert Ledger.restore(driver.ledger.checkpoint()).state.late == {"b": [answer]}
    driver.at(3600).send("a", 3600)
    driver.send("b", 3600)
    totals = {seal.plan.experiment: sum(seal.counts.values()) for seal in driver.settle(3600)}
    assert totals == {"e": 2, "slow": 4}


def test_a_block_that_reached_the_log_after_its_start_says_so(driver):
    driver.open(0, "stalled")
    driver.send("b", 60)
    assert spans(driver.settle(60)[1]) == [("", 0, 19.000001, "unscheduled")]


def test_ended_streams_leave_the_roster_but_keep_their_dedupe_mark(driver):
    driver.apply(Leave("b", None))
    driver.settle(60)
    assert list(driver.ledger.state.roster.streams) == ["a"]
    assert driver.ledger.state.progress["b"].next_seq == 1


@pytest.mark.parametrize(("reported_at", "closes"), [(60, False), (60.5, False), (68, False), (68, True)])
def test_it_seals_three_seconds_after_the_last_report(driver, reported_at, closes):
    driver.at(reported_at)
    driver.apply(Leave("b", None)) if closes else driver.send("b", reported_at)
    driver.at(reported_at + 2).send("a", reported_at + 2)
    assert sealing.next_step_us(driver.ledger.state, 0) == T0 + (reported_at + 3) * S
    assert driver.at(reported_at + 2.999).seal() == []
    assert len(driver.at(reported_at + 3).seal()) == 1


def test_steps_come_quickly_for_a_while_when_a_report_is_overdue(driver):
    steps_s = [
        (sealing.next_step_us(driver.at(at).ledger.state, S // 4) or T0) - T0 for at in (60, 61.5, 64, 65)
    ]
    assert steps_s == [61.25 * S, 61.75 * S, 64.25 * S, 0]


def test_silence_is_normal_until_a_report_is_overdue():
    driver = Driver()
    driver.open(0, block_us=1200 * S, missing_after_us=4 * S)
    driver.join("a")
    driver.at(1198).send("a", 1198)
    assert driver.at(1212).seal() == []
    assert spans(driver.at(1213).seal()[0]) == [("a", 1198, 1200, "silent")]
