"""Series that vanish from a central store withhold a verdict only if they fall on one arm."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.ledger.seal import Vanished
from switchback.schedule.plan import KEPT
from switchback.wire.series import Vanishing
from tests.analysis.test_results import SEALS, answer


def judged(count):
    def central(seal):
        return replace(seal, format=5, central=1, vanished=Vanished(int(count(seal)), ()))

    return answer(map(central, SEALS))


def test_ordinary_churn_withholds_nothing_and_results_say_what_the_arms_rest_on():
    random = np.random.default_rng(0)
    for rate in (0.05, 0.5, 40) * 5:
        found = judged(lambda _, rate=rate: random.poisson(rate))
        assert found.verdict == "better" and "no request's stamp" in found.notes[0]


def test_a_flip_may_replace_pods():
    arms = {(seal.cluster, seal.plan.block): seal.plan.arm for seal in SEALS}
    found = judged(lambda seal: 9 * (seal.plan.arm != arms.get((seal.cluster, seal.plan.block - 1), 0)))
    assert found.verdict == "better"


@pytest.mark.parametrize(("arm", "name"), [(0, "control"), (1, "treatment")])
def test_vanishings_that_fall_on_one_arm_withhold_the_verdict(arm, name):
    random = np.random.default_rng(0)
    found = judged(lambda seal: random.poisson(1) + (seal.plan.arm == arm))
    assert found.verdict == "withheld" and f"vanish mostly under {name}" in found.reasons[0]


def test_one_cluster_s_are_not_drowned_by_the_churn_of_others():
    random = np.random.default_rng(0)
    found = judged(lambda seal: seal.plan.arm if seal.cluster == "cache-02" else random.poisson(400))
    assert found.verdict == "withheld" and "In cache-02" in found.reasons[0]


@pytest.mark.parametrize("crashes", [False, True])
@pytest.mark.parametrize("in_washout", [False, True])
def test_churn_cannot_drown_a_crash_at_the_same_time_into_each_treatment_block(crashes, in_washout):
    random = np.random.default_rng(0)

    def central(seal):
        edges_us = seal.plan.edges_us()
        from_us, to_us = edges_us[0 if in_washout else KEPT.start], edges_us[KEPT.stop]
        times_us = random.integers(from_us, to_us, random.poisson(random.exponential(4))).tolist()
        times_us += [from_us + 10**6] * (crashes and seal.plan.arm and seal.cluster == "cache-02")
        listed = tuple(Vanishing(at_us, "up", 1) for at_us in sorted(times_us))
        return replace(seal, format=7, central=1, vanished=Vanished(len(listed), listed))

    found = answer(map(central, SEALS))
    assert found.verdict == ("withheld" if crashes else "better")
    assert ("at the same time into blocks on treatment" in found.reasons[0]) == crashes
