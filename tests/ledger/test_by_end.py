"""Looking blocks up by their ends gives what a look at every open block gives."""

from math import inf

from hypothesis import given
from hypothesis import strategies as st

from switchback.ledger import sealing
from switchback.ledger.roster import RosterEntry
from switchback.ledger.state import State
from switchback.ledger.tally import Tally
from switchback.log.lanes import is_overdue
from switchback.server.ingest.tally_archiver import overdue
from switchback.timing import NEWBORN_WAIT_US
from tests.ledger.driver import S, plan, us

TRANSIT_US = 200_000
times = st.builds(lambda second, off: us(second) + off, st.integers(0, 900), st.integers(-1, 1))
opens = st.tuples(st.integers(0, 8), st.sampled_from([1, 7, 60, 400]), st.integers(0, 12))
changes = st.lists(st.lists(opens | st.integers(0, 20), max_size=4), max_size=8)


def next_step_by_all(state):
    times_us = []
    for tally in state.tallies:
        held_us = state.at_us + tally.held_until_worked_us - state.worked_us
        expected_us = sealing._reported_us(tally.plan) + TRANSIT_US
        is_awaited = any(sealing.awaited(state, tally.plan))
        if is_awaited and expected_us <= state.at_us < expected_us + sealing.AWAY_US:
            expected_us = state.at_us + TRANSIT_US
        times_us += expected_us, max(held_us, sealing._soonest_us(state, tally.plan))
    return min((each for each in times_us if each > state.at_us), default=None)


@given(changes, times, times, times | st.just(inf), st.booleans(), st.booleans())
def test_as_blocks_open_and_close(changes, at_us, watermark_us, until_us, has_ended, has_clients):
    state = State(8, "c", at_us, worked_us=10 * S, served_apps_us=at_us if has_clients else None)
    stream = state.roster.streams["s"] = RosterEntry("n", "app", 0, watermark_us, 0, 10 * S)
    stream.ended_us = watermark_us if has_ended else None
    for between_looks in changes:
        for change in between_looks:
            if isinstance(change, tuple):
                block, length_s, held_s = change
                state.tallies.append(Tally(plan(block, f"e{length_s}", length_s * S), held_s * S))
            elif state.tallies:
                del state.tallies[change % len(state.tallies)]
        late = [each for each in state.tallies if is_overdue(each.plan, at_us)]
        assert list(map(id, overdue(state))) == list(map(id, sorted(late, key=lambda t: t.plan.end_us)))
        assert sealing.next_step_us(state, TRANSIT_US) == next_step_by_all(state)
        held_us = [
            max(each.held_until_worked_us, state.worked_us + NEWBORN_WAIT_US)
            if each.plan.end_us <= until_us and stream.owes(each.plan)
            else each.held_until_worked_us
            for each in state.tallies
        ]
        sealing.note_report(state, stream, until_us)
        assert [each.held_until_worked_us for each in state.tallies] == held_us
