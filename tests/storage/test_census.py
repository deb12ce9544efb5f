"""The list of all packs that a check of the logs takes."""

import tracemalloc
from unittest.mock import AsyncMock, Mock

import pytest

from benchmarks.many_packs import Others, name_of, size_of
from switchback.segments.replicated import census
from switchback.segments.replicated.transport import Copy
from verification.simulation.loop import simulated


@simulated
async def test_it_takes_under_twelve_bytes_a_pack_once_its_buckets_are_in_use(monkeypatch):
    monkeypatch.setattr(census, "hash", lambda pack: hash(pack) & ~0x3FFC0, raising=False)  # 64 buckets
    others = Others(10_000, 3)
    live = {peer.name: others.to(peer) for peer in others.peers()}
    tracemalloc.start()
    try:
        found = await census.Census.of(live, {})
        own = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, census.__file__)])
    finally:
        tracemalloc.stop()
    assert sum(trace.size for trace in own.traces) < 12 * 10_000
    assert all(found.held(name_of(number)) == ((0, size_of(number)),) for number in range(10_000))


@simulated
async def test_it_joins_the_good_spans_of_all_copies():
    def holding(*good):
        return Mock(inventory=AsyncMock(return_value=Mock(more=False, copies={"p": Copy(good)})))

    live = {"a": holding((0, 5), (20, 30)), "b": holding((0, 8)), "c": holding((8, 10), (20, 30))}
    found = await census.Census.of(live, {})
    assert (found.held("p"), found.held("q")) == (((0, 10), (20, 30)), ())


@pytest.mark.parametrize(("pages", "releases"), [(99, 0), (250, 2)])
@simulated
async def test_only_a_long_list_makes_it_release_the_heap_s_freed_pages(pages, releases, monkeypatch):
    monkeypatch.setattr(census, "release_freed_pages", release := Mock(wraps=census.release_freed_pages))
    answers = [Mock(more=left > 1, copies={}) for left in range(pages, 0, -1)]
    await census.Census.of({"a": Mock(inventory=AsyncMock(side_effect=answers))}, {})
    assert release.call_count == releases
