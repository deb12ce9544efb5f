"""A restore has ended a screen, and the backup knew of no agent."""

from switchback.agent.targets.cut_short import owing_for_cut_short
from switchback.agent.targets.state import State
from switchback.wire.messages import ExperimentGrant, Grant, GrantedRun


def test_the_first_agent_owes_control_of_whatever_any_candidate_changes():
    arms = {"policy": "lru", "size": 1}, {"policy": "lfu", "size": 1}, {"policy": "random", "size": 2}
    screen = ExperimentGrant("e", 10, 5, 5, 200, True, (GrantedRun(1, 0, b"\0\1\2", arms),))
    grant = Grant("stream", 1, (screen,), install_epoch=100)
    pending = owing_for_cut_short(State(), ["policy", "size"], grant, None).pending
    assert (pending.control, pending.applied) == (arms[0], {"policy": ["lfu", "random"], "size": [2]})
