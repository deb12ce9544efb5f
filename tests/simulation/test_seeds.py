"""A few hundred seeds keep every promise, and one seed is one history."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from verification.simulation.scenario import run_seed
from verification.simulation.servers import STEPS

SEEDS, GROUP = 400, 10


def command(*arguments, **environment):
    return subprocess.run(
        [sys.executable, "-m", "verification.simulation", *arguments],
        cwd=Path(__file__).parents[2],
        env={**os.environ, **environment},
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize("first", range(1, SEEDS, GROUP))
def test_every_promise_holds(first):
    results = [run_seed(seed) for seed in range(first, first + GROUP)]
    failures = {(each.seed, check): said for each in results for check, said in each.failures.items()}
    assert failures == {}
    counts = sum((result.counts for result in results), Counter())
    assert counts["tally.included"] and counts["tally.excluded"] and counts["seals"]


@pytest.mark.parametrize("step", STEPS)
def test_a_crash_at_every_step(step):
    crashes = 0
    for seed in range(1, 30):
        result = run_seed(seed, crash_at=step)
        assert result.failures == {}, (
            f"python -m verification.simulation --seeds {seed} --crash-at {step} --trace"
        )
        if (crashes := crashes + result.counts[f"crash@{step}"] + result.counts[f"power_loss@{step}"]) >= 4:
            return
    pytest.fail(f"only {crashes} crashes at {step}")


def test_a_seed_is_one_history_whatever_ran_before():
    first = [run_seed(seed).fingerprint for seed in (1, 2, 3)]
    assert [run_seed(seed, trace=True).fingerprint for seed in (3, 2, 1)] == first[::-1]
    assert len(set(first)) == 3


def test_a_seed_is_one_history_in_any_process():
    one, other = (command("--seeds", "5-14", "--trace", PYTHONHASHSEED=value) for value in ("1", "2"))
    assert one.returncode == 0, one.stderr
    assert one.stdout.splitlines()[:-1] == other.stdout.splitlines()[:-1]
    assert f"seed 9: history {run_seed(9).fingerprint}" in one.stdout
    assert all(word in one.stdout for word in ("FAULT", "HEALING", "SEAL", "owning the shard"))


@pytest.mark.parametrize("seeds", ["", "9-3", "1-", "many"])
def test_a_bad_range_is_refused(seeds):
    result = command("--seeds", seeds)
    assert result.returncode == 2 and "such as 1-500" in result.stderr
