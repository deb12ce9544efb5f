"""Two machines whose `on_flip` drives one cache. Each spool folder stands for a machine."""

import threading
import time

import pyarrow.parquet as pq
import pytest

import switchback
from switchback.clock import SECOND_US as S
from switchback.ledger.restores import Restores
from switchback.wire.node_report import Flips
from tests.waiting import until

ARMS = "control.on = 0\ntreatment.on = 1"


def test_no_measurement_counts_while_another_machines_exit_has_undone_treatment(rig):
    cache, done = {"on": 0}, threading.Event()

    def machine(name):
        (folder := rig.folder / name).mkdir()
        node = switchback.connect(
            "a", spool_dir=folder, on_flip=lambda _, __, settings: cache.update(settings)
        )
        assert node.wait_ready(60)
        return node

    def serve():
        while not done.wait(0.001):
            request = staying.begin()
            request.record(x=cache["on"] == request.settings("e").get("on"))

    def arm_early_in_a_block():
        now_us = time.time() * 1e6
        (stamp,) = staying.begin().stamps or [None]
        return stamp and 0.1 < (now_us - start_us) / (3 * S) % 1 < 0.3 and stamp.arm.label

    rig.create(block="3s", clusters=("a",), arms=ARMS, more="auto_halt = false")
    start_us, staying = rig.json("schedule", "e")["start_us"], machine("staying")
    (app := threading.Thread(target=serve)).start()
    try:
        for arm in "treatment", "control":
            leaving = machine(arm)
            until(lambda: arm_early_in_a_block() == arm)  # noqa: B023
            leaving.close()
        rig.sealed_past("e", "a", time.time())
    finally:
        done.set()
        app.join()
        staying.close()
    rig.cli("export", "e", rig.folder / "out")
    rows = pq.read_table(rig.folder / "out/raw").to_pylist()
    assert [row for row in rows if row["tally"] == "included" and not row["metrics"]["x"]] == []
    doubted = [row for row in rows if row["reason"] == "cache_unconfirmed"]
    assert {row["stamp_arm"] for row in doubted} == {"control", "treatment"} and len(doubted) < len(rows) / 2
    assert rig.json("audit", "e")["ok"]


def report(restores, stream, at_s, machine, born_s=0, **said):
    restores.take(stream, Flips(machine, **said), born_s * S, at_s * S, at_s * S)


@pytest.mark.parametrize(("machine", "spans"), [(2, ((10 * S, 13 * S),)), (1, ())])
@pytest.mark.parametrize("known", [True, False])
def test_the_doubt_lasts_until_other_machines_have_applied_their_arm_again(machine, spans, known):
    restores = Restores()
    if known:
        report(restores, "staying", 5, machine)
    restores.take("leaving", Flips(1, 1, 10 * S), 0, 11 * S, 11 * S)
    restores.leave("leaving")
    report(restores, "staying", 12, machine)
    report(restores, "staying", 20, machine, obeyed_us=restores.latest_us or 0, applied_us=13 * S)
    assert restores.in_doubt(0, 20 * S) == spans


def test_a_node_that_is_cut_off_is_taken_to_restore_control_as_its_lease_ends():
    restores = Restores()
    report(restores, "cut off", 5, 1, lapse_us=(30 * S, 40 * S))
    report(restores, "staying", 35, 2)
    assert restores.in_doubt(0, 35 * S) == ((30 * S, 35 * S),) and restores.latest_us is None
    report(restores, "staying", 41, 2)
    report(restores, "staying", 60, 2, obeyed_us=restores.latest_us, applied_us=42 * S)
    assert restores.in_doubt(0, 60 * S) == ((30 * S, 42 * S),)
