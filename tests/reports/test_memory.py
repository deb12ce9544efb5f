"""What a reader needs to analyze an experiment."""

import tracemalloc

import pytest

from switchback.analysis.panel import Panel
from tests.reports.logs import Owner, history


def peak_bytes(seals):
    tracemalloc.start()
    try:
        Panel.of(iter(seals))
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The analysis holds every block at once.")
async def test_the_memory_of_an_analysis_does_not_grow_with_the_experiment(meta, store):
    owner = Owner(meta, store, "a", history(blocks=400))
    await owner.run(400)
    peak_bytes(owner.seals[:2])
    assert peak_bytes(owner.seals) < 2 * peak_bytes(owner.seals[:40])
