"""A restore halts every experiment, and to give it up undoes that."""

from msgspec.structs import replace

from switchback.agent.series.stamps import Past
from switchback.clock import SECOND_US as S
from switchback.node.stamper import GrantState
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.stamp import Status


def test_only_what_was_read_before_the_halt_was_undone_stays_excluded():
    running = ExperimentGrant("e", 0, 10 * S, 60 * S, 60 * S, False, (GrantedRun(1, 0, b"\1\0", ({}, {})),))
    past = Past()
    past.remember(GrantState((replace(running, halted=True),)), 3 * S)
    past.remember(GrantState((running,)), 5 * S)
    assert not past.grants["e"].halted
    for arm in 0, 1:
        found = [past.status_in("e", arm, (at * S, (at + 1) * S)) is not Status.CONFIRMED for at in (1, 4, 5)]
        assert found == [True, True, False]
