"""After a cluster's outage, sealing waits long enough for the nodes that were born during it."""

import pytest

from switchback.clock import SECOND_US
from switchback.ledger import sealing
from switchback.timing import BATCH_INTERVAL_US, NEWBORN_WAIT_US, seal_delay_us
from verification.simulation.loop import simulate
from verification.simulation.outage import CUT_OFF, KINDS, SPARED, outage

SHORT = [(159, 0.7, 5), (125, 1.2, 3), (62, 1.7, 1), (128, 1.7, 3), (113, 2.3, 3)]
"""Outages too short to be noticed used to get no grace, and these left a node out."""


def check(run):
    assert (run.failures, run.left_out, run.late) == ({}, 0, 0)
    assert run.slowest_return_us < NEWBORN_WAIT_US
    assert run.seals[CUT_OFF].sealed_us > run.healed_us and not run.seals[CUT_OFF].missing


def test_ten_minutes_cut_off():
    check(run := simulate(outage(1, "partition", 600)))
    assert len(run.seals[CUT_OFF].roster) == 9
    spared = run.seals[SPARED]
    assert spared.sealed_us < spared.plan.end_us + seal_delay_us(spared.plan.end_us - spared.plan.start_us)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("servers", [1, 3, 5])
def test_every_kind_of_outage(kind, servers):
    for seed, lasts_s in enumerate([2, 4, 20]):
        check(simulate(outage(seed, kind, lasts_s, servers)))
        check(simulate(outage(seed, kind, lasts_s, servers, newborns=1)))


@pytest.mark.parametrize(("seed", "lasts_s", "servers"), SHORT)
def test_a_short_outage(seed, lasts_s, servers):
    check(simulate(outage(seed, "partition", lasts_s, servers)))


@pytest.mark.parametrize("lasts_s", [0.5, 1.5, 3, 5, 8])
def test_a_cut_shorter_than_the_interval_makes_nothing_late(lasts_s):
    assert lasts_s * SECOND_US < BATCH_INTERVAL_US
    for seed in range(12):
        check(simulate(outage(seed, "partition", lasts_s, servers=(1, 3)[seed % 2], newborns=1)))


@pytest.mark.parametrize(
    ("lasts_s", "name", "bug"), [(12, "NEWBORN_WAIT_US", 0), (5, "note_report", lambda *_: None)]
)
def test_with_less_grace_nodes_are_left_out(lasts_s, name, bug, monkeypatch):
    monkeypatch.setattr(sealing, name, bug)
    runs = (simulate(outage(seed, "partition", lasts_s, servers=1, newborns=1)) for seed in range(200))
    assert any(run.left_out and run.late for run in runs)
