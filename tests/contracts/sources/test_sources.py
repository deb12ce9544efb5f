"""What every kind of source must do. Each fault stands beside a healthy twin, which counts everything.

1. A crash, an eviction or an outage is a death, wherever in the block it falls.
2. Late data is waited for, for each cluster by itself.
3. What is absent, stale, renamed or doubled is named, and never filled in or read as 0.
4. A source that does not say who it is gets a clear refusal.
"""

from pathlib import Path

import pytest

import switchback
from tests.contracts.sources.drivers import DRIVERS
from tests.contracts.sources.story import DEPTH, EVERY_S, FAILING, PACE, Process, fleet

WHEN_S = {"washout": 323, "kept window": 453, "last moments": 594}
"""In block 1."""
anywhere = pytest.mark.parametrize("at_s", WHEN_S.values(), ids=WHEN_S)


def assert_counted(story, seen, blocks=None, cluster="a"):
    """But for the interval of each process that crosses either end of the kept window."""
    for block in blocks or range(story.blocks):
        values, edges = seen.values("error", block), 2 * EVERY_S * PACE * len(story.of(cluster))
        assert (
            story.requests(block, cluster) - edges
            <= len(values)
            <= story.requests(block, cluster) + edges / 2
        )
        assert sum(values) / len(values) == pytest.approx(FAILING[block % 2], abs=0.002)


def deaths_in(story, seen):
    return [block for block in seen.deaths if block < story.blocks]


def test_each_kind_of_source_has_a_driver():
    root = Path(switchback.__file__).parent
    opening = {
        str(each.relative_to(root)) for each in root.rglob("*.py") if "sources.opened(" in each.read_text()
    }
    assert opening == {each.OPENS_SOURCES_IN for each in DRIVERS.values()}


def test_a_steady_fleet_is_counted_whole(read):
    seen = read(story := fleet())["a"]
    assert_counted(story, seen)
    assert not deaths_in(story, seen)
    for block in range(story.blocks):
        assert seen.values("queue", block) == [DEPTH] * 2 * 24
        assert not seen.named("error", block) and not seen.named("queue", block)


@anywhere
def test_a_crash_is_a_death(read, at_s):
    story = fleet(Process("p", to_s=at_s, ends="crash"), Process("p", from_s=at_s + 3))
    assert deaths_in(story, read(story)["a"]) == [1]


@anywhere
def test_a_deploy_is_no_death(read, at_s):
    seen = read(story := fleet(Process("p", to_s=at_s), Process("q", from_s=at_s - 20)))["a"]
    assert not deaths_in(story, seen)
    assert_counted(story, seen)


def test_late_data_is_waited_for_by_its_own_cluster(read):
    story = fleet(Process("p", cluster="b", late=((440, 465),)))
    seen = read(story)
    assert_counted(story, seen["a"])
    assert_counted(story, seen["b"], cluster="b")
