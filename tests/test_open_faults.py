"""Open faults of access, memory and sharing, each at the lowest level that shows it."""

import pytest
from msgspec.structs import replace

from switchback.clock import Fix, Interval
from switchback.node.dating import vague_spans_us
from switchback.schedule.versions import History
from switchback.server.results.exposure import exposures
from switchback.server.results.reach import Owing, Reach
from switchback.wire.rounding import Use
from tests.schedule.world import T0, S, experiment

is_open = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")


@is_open
def test_short_blocks_cost_a_far_node_nothing_in_the_middle_of_a_neighbour_s_long_block():
    uses = [Use(0, 100 * S, block_us, block_us // 10, {}) for block_us in (20 * S, S)]
    assert not list(vague_spans_us(Fix(0, Interval(0, 160_000)), uses, 9 * S, 11 * S))


@is_open
def test_a_halt_is_not_blamed_for_a_change_that_its_successor_is_making():
    first = replace(History.begin(experiment()), horizon=4, halted_us=T0 + S)
    converging = Owing("pool", ["policy"], True, "Its cluster is excluded until the change is serving.", True)
    reach = Reach("a", [converging], [], 0, [])
    assert not list(exposures(first, [experiment(name="second")], [reach], (), T0 + 3600 * S))
