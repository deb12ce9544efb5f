"""Storms in which an operator also pauses and resumes."""

from collections import Counter

import pytest

from switchback.schedule import grants
from switchback.server.halting import halt_status
from verification.simulation.scenario import run_seed

SEEDS, GROUP = 24, 8


@pytest.mark.parametrize("first", range(1, SEEDS, GROUP))
def test_every_promise_holds(first):
    results = [run_seed(seed, pausing=True) for seed in range(first, first + GROUP)]
    assert {result.seed: result.failures for result in results if result.failures} == {}
    counts = sum((result.counts for result in results), Counter())
    assert all(counts[name] for name in ("pause.done", "pause.confirmed", "resume.done"))


def every_node_is_taken_to_have_heard(patch):
    patch(halt_status, "_excuse", lambda *_: "receipt")


def grants_leave_out_a_stored_pause(patch):
    patch(grants.Schedule, "pauses", lambda *_: ())


@pytest.mark.parametrize("plant", [every_node_is_taken_to_have_heard, grants_leave_out_a_stored_pause])
def test_the_checker_finds(plant, monkeypatch):
    plant(monkeypatch.setattr)
    assert any("pauses" in run_seed(seed, pausing=True).failures for seed in range(1, SEEDS))
