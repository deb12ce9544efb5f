"""What a restore presumes that an agent owes. The experiment runs from second 0 to 1,000."""

import msgspec
import pytest

from switchback.agent.targets.pending import PendingRestore
from switchback.agent.targets.target import Reading
from switchback.backup.owed import presume
from switchback.ledger.records import Join
from switchback.schedule.changes import create, halt
from switchback.wire.node_report import NodeReport
from switchback.wire.vouch import CacheReport, CacheState
from tests.ledger.driver import Driver, us
from tests.schedule.world import experiment

OWED = PendingRestore().adding({"pool": 4}, [{"pool": 16}])


def restored(pending, backup_s, restored_s, drives=("pool",), halted=False):
    (cluster := Driver()).apply(Join("stream", "cache", "agent", us(-100)))
    state = cluster.ledger.state
    state.roster.streams["stream"].report = NodeReport(drives=drives)
    state.targets.take(
        "cache", CacheReport(state=CacheState(us(0), pending_restore=pending.encode(), agent=7)), [], us(0)
    )
    fields = {"weights": {state.cluster: 1.0}, "control": {"pool": 4}, "treatment": {"pool": 16}}
    record = create({}, experiment(name="e", start_us=us(0), **fields), us(-60), "", "")[0]
    assert record.end_us == us(1000)
    presume(state, [halt(record, us(5), "") if halted else record], us(backup_s), us(restored_s))
    return msgspec.json.decode(state.targets.state_of("cache").pending_restore or b"{}", type=PendingRestore)


@pytest.mark.parametrize("pending", [PendingRestore(), OWED])
def test_control_is_owed_for_an_experiment_that_the_restore_cuts_short(pending):
    assert restored(pending, -10, 500) == OWED


@pytest.mark.parametrize("pending", [PendingRestore(), OWED])
def test_a_treatment_that_may_have_been_shipped_is_named_and_left_alone(pending):
    pending, treated = restored(pending, -10, 2000), Reading({"pool": 16})
    assert pending.not_back(treated) and not pending.to_restore(treated)
    assert not pending.not_back(Reading({"pool": 4}))
    assert OWED.merged(pending).to_restore(treated) == {"pool": 4}


def test_nothing_is_presumed_of_what_the_lost_history_cannot_have_run():
    assert not restored(PendingRestore(), -20, -10) and not restored(PendingRestore(), 1500, 2000)
    assert not restored(PendingRestore(), -10, 500, drives=("other",))
    assert restored(OWED, 10, 2000, halted=True) == OWED
