"""What one sync from Git costs an experiment."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.ledger.seal import CACHE_UNCONFIRMED, Explained, UnconfirmedSpan
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_counts import dying
from tests.analysis.worlds import experiment, seals, summary

PLAN, PEAK_PAIR, CALM_PAIR = experiment(1, 100), 50, 20


def synced(seal, share, cause="overwritten", **fields):
    """This share of its requests is excluded."""
    plan, lost = seal.plan, int(seal.confirmed[0] * share)
    (rest,) = seals(PLAN, range(plan.block, plan.block + 1), requests=seal.confirmed[0] - lost, **fields)
    span = "shop/deployment/fares", plan.end_us - int((plan.end_us - plan.start_us) * share), plan.end_us
    excluded = {CACHE_UNCONFIRMED: (lost,) * len(seal.confirmed)}
    return replace(
        rest, excluded=excluded, doubts=(UnconfirmedSpan(*span),), causes=(Explained(*span, cause),)
    )


def after_a_sync(pair, share, harm=lambda seal: seal, **how):
    sealed = [
        harm(synced(seal, share, **how)) if each == pair and seal.plan.arm else seal
        for each in range(PLAN.blocks // 2)
        for seal in seals(PLAN, range(2 * each, 2 * each + 2), requests=200 - 2 * abs(each - PEAK_PAIR))
    ]
    return results(Panel.of(sealed), ExperimentRecord.begin(PLAN))


@pytest.mark.parametrize("share", [0.3, 0.5, 0.9])
@pytest.mark.parametrize("pair", [CALM_PAIR, PEAK_PAIR], ids=["at a calm time", "at the peak"])
def test_one_sync_costs_only_its_span(pair, share):
    found = after_a_sync(pair, share)
    assert found.verdict == "better", found.reasons


@pytest.mark.parametrize("how", [{"factor": 3}, {"cause": "stuck"}], ids=["it broke", "it was stuck"])
def test_a_rollback_of_a_treatment_that_failed_at_the_peak_withholds_the_verdict(how):
    found = after_a_sync(PEAK_PAIR, 0.9, **how)
    assert found.verdict == "withheld" and "under strain" in found.headline


def hung(seal):
    return replace(seal, confirmed=(0,) * SLICES, metrics={})


@pytest.mark.parametrize("harm", [hung, dying])
def test_so_does_a_rollback_of_one_whose_failure_nobody_recorded(harm):
    found = after_a_sync(PEAK_PAIR, 0.9, harm)
    assert found.verdict == "withheld" and "under strain" in found.headline


@pytest.mark.parametrize(("failing", "verdict"), [(0.01, "better"), (1, "withheld")])
def test_so_does_a_rollback_of_one_that_failed_fast_when_only_the_latency_showed_strain(failing, verdict):
    random = np.random.default_rng(1)

    def served(seal):
        pair = seal.plan.block // 2
        seal = synced(seal, 0.9) if (is_synced := pair == PEAK_PAIR and seal.plan.arm) else seal
        shape, median = (SLICES, seal.confirmed[0]), (20 - abs(pair - PEAK_PAIR) / 5) * 0.8**seal.plan.arm
        metrics = {
            "latency_ms": summary(median * random.lognormal(0, 0.02, shape)),
            "error": summary(1.0 * (random.random(shape) < (failing if is_synced else 0.01))),
        }
        return replace(seal, plan=replace(seal.plan, metrics=tuple(metrics)), metrics=metrics)

    plan = replace(PLAN, metrics=PLAN.metrics | {"error": Metric("lower", margin=0.01)})
    assert (
        results(Panel.of(map(served, seals(PLAN, requests=200))), ExperimentRecord.begin(plan)).verdict
        == verdict
    )
