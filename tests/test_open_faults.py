"""Open faults of access, memory and sharing, each at the lowest level that shows it."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from switchback.backup.segments import FolderSegments
from switchback.cli.agent import _address
from switchback.clock import Fix, Interval
from switchback.errors import InputError
from switchback.node.dating import vague_spans_us
from switchback.schedule.versions import History
from switchback.segments.pack import HEADER
from switchback.segments.store import Ref
from switchback.server.results.exposure import exposures
from switchback.server.results.reach import Owing, Reach
from switchback.wire.rounding import Use
from tests.schedule.world import T0, S, experiment

is_open = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The agent's ports have no TLS.")
def test_an_agent_takes_no_token_in_clear_from_a_network(monkeypatch):
    monkeypatch.setenv("SWITCHBACK_AGENT_TOKEN", "secret")
    with pytest.raises(InputError):
        _address("--listen", "[::]:8016")


@is_open
async def test_a_restore_s_memory_does_not_grow_with_the_segments_of_one_pack():
    segments = FolderSegments(Mock(lacking=lambda _: []))
    for at in range(0, 100_000, 1000):
        offsets = (HEADER.size + each * (HEADER.size + 100) for each in range(at, at + 1000))
        await segments.fill([Ref("pack", offset, 100, b"") for offset in offsets])
    assert len(segments.frames["pack"]) < 10_000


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
