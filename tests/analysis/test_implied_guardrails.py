"""A file that lists only its latency, over nodes that may also record `error` and `abandoned`."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.schedule.experiment import Metric
from switchback.schedule.implied import IMPLIED, with_implied
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, recorded, summary

REQUESTS = SLICES, 200


def judged(rates, records=lambda seal: True, seed=1, **changes):
    """`rates` has each flag's share under control and under treatment. Treatment is a fifth faster."""
    plan = with_implied(experiment(seed=seed, **changes), None)

    def draw(random, seal):
        values = {"latency_ms": random.normal(20 - 4 * seal.plan.arm, 2, REQUESTS)}
        flags = {name: random.random(REQUESTS) < by_arm[seal.plan.arm] for name, by_arm in rates.items()}
        unrecorded = {name: np.zeros((SLICES, 0)) for name in plan.metrics}
        return unrecorded | values | (flags if records(seal) else {})

    return answer(recorded(plan, draw), ExperimentRecord.begin(plan))


def names(found):
    return [row.name for row in found.metrics]


@pytest.mark.parametrize("name", IMPLIED)
@pytest.mark.parametrize("rates", [(0, 0.3), (0.01, 0.03)])
def test_a_treatment_that_fails_requests_is_harmful(name, rates):
    found = judged(dict.fromkeys(IMPLIED, (0, 0)) | {name: rates})
    assert found.verdict == "harmful" and name in found.headline


@pytest.mark.parametrize("rate", [0, 0.0001, 0.01, 0.2])
def test_a_sound_treatment_still_ships(rate):
    found = judged(dict.fromkeys(IMPLIED, (rate, rate)))
    assert (found.verdict, names(found)) == ("better", ["latency_ms", *IMPLIED])


def test_a_run_that_never_records_them_reads_as_if_they_were_not_there():
    found = judged({})
    assert (found.verdict, names(found)) == ("better", ["latency_ms"])
    assert not any(
        name in text for name in IMPLIED for text in (found.headline, *found.reasons, *found.notes)
    )


@pytest.mark.parametrize(("rates", "verdict"), [((0.01, 0.01), "better"), ((0.01, 0.3), "harmful")])
def test_they_guard_wherever_they_are_recorded(rates, verdict):
    assert judged({"error": rates}, lambda seal: seal.cluster == "cache-01").verdict == verdict


def test_a_middleware_that_was_tried_for_an_hour_withholds_nothing():
    assert judged({"error": (0, 0)}, lambda seal: seal.plan.block == 7).verdict == "better"


def test_errors_that_only_treatment_records_do_not_ship():
    assert judged({"error": (1, 1)}, lambda seal: seal.plan.arm).verdict == "withheld"


def beneath_another_layer(plan, in_clusters, rates=(0, 0)):
    """There the middleware records `abandoned` as unknown."""

    def draw(random, seal):
        flags = random.random(REQUESTS) < rates[seal.plan.arm]
        return {"latency_ms": random.normal(20 - 4 * seal.plan.arm, 2, REQUESTS), "abandoned": flags}

    unknown = replace(summary(np.zeros((SLICES, 0))), slice_invalid=(REQUESTS[1],) * SLICES)
    sealed = [
        replace(seal, metrics=seal.metrics | {"abandoned": unknown}) if seal.cluster in in_clusters else seal
        for seal in recorded(plan, draw)
    ]
    return answer(sealed, ExperimentRecord.begin(plan))


@pytest.mark.parametrize("clusters", [0, 1, 4])
def test_hang_ups_that_a_middleware_could_not_see_are_in_the_first_line(clusters):
    plan = with_implied(experiment(), None)
    found = beneath_another_layer(plan, list(plan.weights)[:clusters])
    assert found.verdict == "better" and ("middleware is not outermost" in found.headline) == bool(clusters)


def test_hang_ups_that_other_middlewares_saw_are_still_harm():
    assert (
        beneath_another_layer(with_implied(experiment(), None), ["cache-00"], (0, 0.3)).verdict == "harmful"
    )


def test_a_listed_guardrail_on_hang_ups_that_nobody_could_see_is_withheld():
    plan = experiment(metrics={"latency_ms": Metric("lower"), "abandoned": Metric("lower")})
    found = beneath_another_layer(plan, plan.weights)
    assert found.verdict == "withheld" and "outermost" in " ".join(found.next_steps)


def test_a_file_can_turn_one_off():
    plan = with_implied(replace(experiment(), unguarded=("abandoned",)), None)
    assert list(plan.metrics) == ["latency_ms", "error"]
