"""An agent that the backup did not know of."""

import pytest

from switchback.agent.targets.cut_short import owing_for_cut_short
from switchback.agent.targets.state import State
from switchback.server.catalog.restore_state import Restoration
from switchback.wire.messages import ExperimentGrant, Grant, GrantedRun
from switchback.wire.vouch import CacheState

ARMS = {"policy": "lru", "size": 1, "pool": 4}, {"policy": "lfu", "size": 1, "pool": 8}


def owed(start_us=10, halted=True, last=None, install_epoch=100):
    runs = (GrantedRun(version=1, first_block=0, arms=b"\0\1", settings=ARMS),)
    grant = Grant(
        "stream", 1, (ExperimentGrant("e", start_us, 5, 5, 200, halted, runs),), install_epoch=install_epoch
    )
    pending = owing_for_cut_short(State(), ["policy", "size"], grant, last).pending
    return pending.control, pending.applied


@pytest.mark.parametrize("last", [None, CacheState(50)])
def test_the_first_agent_after_a_restore_owes_control_of_its_own_settings(last):
    assert owed(last=last) == ({"policy": "lru"}, {"policy": ["lfu"]})


@pytest.mark.parametrize("case", [{"start_us": 150}, {"halted": False}, {"last": CacheState(120)}])
def test_no_other_does(case):
    assert owed(**case) == ({}, {})


def test_a_wall_clock_that_was_ahead_at_init_makes_no_experiment_seem_restored():
    initialized = Restoration(done=True, revisions_before=10**6)
    restored = Restoration(done=True, backup="b", at_us=100, revisions_before=10**6 + 50)
    assert (
        owed(install_epoch=initialized.install_epoch)
        == owed(150, install_epoch=restored.install_epoch)
        == ({}, {})
    )
    assert owed(install_epoch=restored.install_epoch) == owed() != ({}, {})
    assert initialized.install_epoch != Restoration(done=True, revisions_before=10**6 + 1).install_epoch
