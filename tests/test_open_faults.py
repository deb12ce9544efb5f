"""Open faults of access, memory and sharing, each at the lowest level that shows it."""

import pytest

from switchback.clock import Fix, Interval
from switchback.node.dating import vague_spans_us
from switchback.wire.rounding import Use
from tests.schedule.world import S

is_open = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")


@is_open
def test_short_blocks_cost_a_far_node_nothing_in_the_middle_of_a_neighbour_s_long_block():
    uses = [Use(0, 100 * S, block_us, block_us // 10, {}) for block_us in (20 * S, S)]
    assert not list(vague_spans_us(Fix(0, Interval(0, 160_000)), uses, 9 * S, 11 * S))
