"""An experiment that goes on after some of its blocks were lost."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from switchback.analysis.results import sealed_everywhere
from switchback.errors import InputError
from switchback.schedule import changes
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import decode_record
from switchback.server.halting.announcements import Announced
from switchback.server.halting.unconfirmed import exposures
from switchback.server.results import halted
from tests.backup.test_epoch import BLOCK_US, T0, new_record

RESTORED_US, LATER_US = T0 + 100 * BLOCK_US, T0 + 200 * BLOCK_US + 1


def stopped(blocks=1000):
    return changes.end_by_restore(
        replace(new_record(blocks=blocks), horizon=60), {"a": 9, "b": 12}, RESTORED_US
    )


def resumed(before, now_us=LATER_US):
    return changes.resume({"e": before}, before, now_us, "me")


def test_the_blocks_of_the_gap_are_never_planned_again():
    after = resumed(stopped())
    assert decode_record(after.encode()) == after == resumed(after) and after.state(LATER_US) == "running"
    assert (after.lost_in("a"), after.lost_in("b")) == (((9, 202),), ((12, 202),))
    assert [plan.block for plan in Schedule(after).plans("a", 8, T0 + 203 * BLOCK_US)] == [8, 202, 203]
    assert Schedule(after).grant("a", LATER_US).expires_us > LATER_US
    assert after.lost_pairs() == set(range(4, 101))


@pytest.mark.parametrize(("sealed", "end"), [((9, 12), 202), ((205, 12), 202), ((205, 207), 204)])
def test_results_do_not_wait_for_lost_blocks(sealed, end):
    assert sealed_everywhere(resumed(stopped()), lambda cluster, _: sealed[cluster == "b"]) == end


def test_it_waits_for_the_old_leases_and_needs_a_pair_to_run():
    with pytest.raises(InputError, match="grants from before the restore"):
        resumed(stopped(), stopped().leases_end_us - 1)
    with pytest.raises(InputError, match="no pair of blocks left"):
        resumed(stopped(blocks=202))


def test_a_halt_is_final_whether_it_came_before_the_restore_or_after():
    before = changes.halt(replace(new_record(blocks=1000), horizon=60), T0 + 13 * BLOCK_US, "me")
    after = changes.halt(stopped(), RESTORED_US + 1, "me")
    assert Schedule(after).grant("a", RESTORED_US).halted
    for each in changes.end_by_restore(before, {"a": 9, "b": 12}, RESTORED_US), after:
        with pytest.raises(InputError, match="which is final"):
            resumed(each)


def test_status_advises_no_halt_of_a_run_that_could_be_resumed(monkeypatch):
    monkeypatch.setattr(halted, "exposures_of", lambda *_: [Mock(text="A cache has not confirmed control.")])
    for_good = replace(stopped(), loss=replace(stopped().loss, halted_us=RESTORED_US))
    catalog = Mock(records={"e": stopped(), "f": for_good}, now=lambda: Mock(middle_us=RESTORED_US))
    assert [concern.command for concern in halted.of_halts(catalog, [])] == ["", "switchback halt f"]


def test_a_resume_tells_nodes_that_the_restore_s_pause_is_lifted():
    (name,) = Schedule(stopped()).grant("a", RESTORED_US).pauses
    grant = Schedule(resumed(stopped())).grant("a", LATER_US)
    assert (grant.pauses, grant.lifted, grant.suspended) == ((), (name,), False)


def test_a_halt_of_a_restored_run_keeps_the_warning_of_lost_edits():
    after = changes.halt(stopped(), RESTORED_US + 1, "me")
    assert Schedule(after).grant("a", RESTORED_US).halted
    (exposure,) = exposures(after, [], [], set(), after.leases_end_us + BLOCK_US)
    assert "lost any edit" in exposure.text


def test_a_halt_after_a_resume_is_announced():
    told = Announced().after_halt(stopped(), RESTORED_US).after_halt(after := resumed(stopped()), LATER_US)
    assert not told.halted and told.after_halt(changes.halt(after, LATER_US, "me"), LATER_US).halted
