"""A quantile of the fleet moves with the mix of clusters, and that is no effect."""

import pytest

from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_ratios import HELD, held_blocks
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, recorded

pytestmark = pytest.mark.filterwarnings("error")


def drained(seed, blocks, left, pairs=37, factor=1.0):
    """The slower of two clusters keeps this many requests in a slice, of 100."""
    metrics = {"latency_ms": Metric("lower", (0.9,))}
    plan = experiment(2, pairs, seed, primary="latency_ms.p90", metrics=metrics, **HELD)

    def draw(random, seal):
        slow = seal.cluster == "cache-01"
        requests = left if slow and seal.plan.block in blocks else 100
        median = (40 if slow else 20) * factor**seal.plan.arm
        return {"latency_ms": median * random.lognormal(0, 0.25, (SLICES, requests))}

    return answer(recorded(plan, draw), ExperimentRecord.begin(plan))


@pytest.mark.parametrize("left", [0, 30, 400], ids=["drained", "partly drained", "failed over to"])
def test_a_change_of_mix_for_one_hold_gives_no_verdict(left):
    held = held_blocks(37)
    for seed in range(5):
        found = drained(seed, held[12:24], left)
        assert found.verdict == "undecided" and found.low < 0 < found.high


def test_a_gain_is_found_beside_a_drain():
    found = drained(1, held_blocks(60)[:12], 0, pairs=60, factor=0.9)
    assert found.verdict == "better" and found.metrics[0].relative.low < -0.1 < found.metrics[0].relative.high
