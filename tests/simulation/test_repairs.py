"""Sequences of repairs keep every seal, row and stop, or say what they lose."""

import pytest

from switchback.backup import rosters
from verification.simulation.scenario import run_repairs


@pytest.mark.parametrize("seed", [*range(1, 7), 72])
def test_no_repair_loses_what_it_does_not_name(seed):
    result = run_repairs(seed)
    assert result.failures == {} and result.counts["seals"]


def test_the_record_shows_a_give_up_that_forgets_its_nodes(monkeypatch):
    """The first seed that shows the bug must pass without it."""
    records_for = rosters.records_for
    with monkeypatch.context() as patch:
        patch.setattr(rosters, "records_for", lambda state, _, now_us, __: records_for(state, {}, now_us, 0))
        seed = next(seed for seed in range(1, 41) if {"rows", "stops"} & run_repairs(seed).failures.keys())
    assert not run_repairs(seed).failures
