"""etcd is lost under load, and every promise holds across the rebuild."""

from collections import Counter

import pytest

from switchback.backup import log_ends
from verification.simulation.scenario import run_seed

SEEDS, GROUP = 6, 3


@pytest.mark.parametrize("first", range(1, SEEDS, GROUP))
def test_every_promise_holds(first):
    results = [run_seed(seed, rebuilding=True) for seed in range(first, first + GROUP)]
    assert {result.seed: result.failures for result in results if result.failures} == {}
    counts = sum((result.counts for result in results), Counter())
    assert counts["rebuild.done"] == 2 * GROUP and counts["rebuild.took_uncommitted_step"]


def test_the_checker_finds_a_rebuild_that_prefers_a_fenced_owner_s_tail(monkeypatch):
    """About one seed in four stores such a tail. The first that shows the bug must pass without it."""
    take_step = log_ends.LogEnds._take_step

    def by_length(self, step):
        shard = log_ends.shard_name(step.segment.cluster, step.segment.note.start)
        if self._is_current(step) and step.rank[1] >= self._last.get(shard, step).rank[1]:
            self._last.pop(shard, None)
            take_step(self, step)

    with monkeypatch.context() as patch:
        patch.setattr(log_ends.LogEnds, "_take_step", by_length)
        seed = next(seed for seed in range(1, 31) if "promise 3" in run_seed(seed, rebuilding=True).failures)
    assert not run_seed(seed, rebuilding=True).failures
