"""After a restore, whatever can no longer count is answered late."""

from switchback.ledger.lost import lose
from switchback.ledger.records import Lost
from switchback.schedule.changes import create, end_by_restore
from switchback.schedule.experiment import Experiment, Metric
from switchback.wire.stamp import Status
from tests.ledger.driver import BLOCK, T0, Driver, S, rows, stamp


def test_only_what_fell_in_a_lost_block_is_late():
    experiment = Experiment(
        name="e",
        weights={"c": 1},
        start_us=T0,
        block_us=BLOCK,
        washout_us=0,
        blocks=100,
        seed=1,
        primary="x",
        metrics={"x": Metric("lower")},
    )
    driver = Driver()
    driver.open(0)
    driver.at(130)
    lose(
        driver.ledger, [end_by_restore(create({}, experiment, T0 - BLOCK, "", "")[0], {"c": 0}, T0 + 130 * S)]
    )
    driver.at(200).join("a")

    def late(stamps, seconds):
        return {(n.experiment, n.block): n.count for n in driver.send("a", 200, rows(stamps, seconds))}

    assert late([], [-1, 10, 70, 129, 130, 150]) == {("e", 0): 1, ("e", 1): 1, ("e", 2): 1}
    assert late([stamp(2)], [125, 150]) == {("e", 2): 2}
    assert late([stamp(2, status=Status.HALTED)], [150]) == {}
    assert late([stamp(2, "made-after-the-backup")], [150]) == {("made-after-the-backup", 2): 1}


def test_a_gap_drops_its_open_blocks_and_the_next_block_counts():
    driver = Driver()
    driver.open(0)
    driver.at(50).join("a")
    driver.ledger.apply(Lost("e", 0, 2))
    assert (driver.ledger.state.unsealed(), driver.ledger.state.opened) == ([], {"e": 1})
    driver.at(130).open(2)
    assert [(note.block, note.count) for note in driver.send("a", 120, rows([stamp(1)], [70, 80]))] == [
        (1, 2)
    ]
    assert driver.send("a", 130, rows([stamp(2)], [125])) == []
    assert sum(driver.ledger.tally("e", 2).confirmed) == 1
