"""A paused request has a count and a sum, and no bucket. No quantile may rest on a guess at one."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.signal import lfilter

from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Schedule
from switchback.analysis.results import results
from switchback.ledger.seal import ExcludedSummary
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import HOUR_US, experiment, recorded, summary

pytestmark = pytest.mark.filterwarnings("error")
FLEETS = {"one": ((1, 200),), "uneven": ((1, 200), (1.3, 100), (2.5, 60)), "outpost": ((1, 500), (6, 4))}
"""Each cluster's level, and its requests in a slice."""
CHANGES = {
    "nothing": lambda stay: (1, 0.6),
    "gain": lambda stay: (0.8, 0.6),
    "median-rises-late": lambda stay: (0.92, 0.6) if stay < 6 else (1.1, 0.4),
}
"""By the blocks on treatment: the factor on the median, and the spread."""


def in_holds_on_control(arms):
    since, left = stays(1 - arms), stays(1 - arms[::-1])[::-1]
    return (since > 1) & (since + left > 8)


def paused(seal, values, slices):
    """The seal of these values, by slice and request, if the first so many slices were paused."""
    whole, is_paused = summary(values), np.arange(SLICES) < slices
    rest = summary(np.where(is_paused[:, None], 0, values))
    counts, sums = np.array(whole.slice_counts), np.array(whole.slice_sums)
    zeros = int(counts[KEPT] @ is_paused[KEPT])
    own = replace(
        rest,
        count=rest.count - zeros,
        buckets=rest.buckets[zeros > 0 :],
        bucket_counts=rest.bucket_counts[zeros > 0 :],
        slice_counts=tuple((counts * ~is_paused).tolist()),
    )
    left_out = ExcludedSummary(*(tuple((each * is_paused).tolist()) for each in (counts, sums)))
    return replace(
        seal,
        confirmed=own.slice_counts,
        excluded={"suspended": left_out.slice_counts},
        metrics={"ms": own},
        excluded_metrics={"ms": left_out},
    )


def plan_of(q, fleet, seed, coin):
    fields = {"primary": f"ms.p{100 * q:g}", "metrics": {"ms": Metric("lower", (q,))}}
    return experiment(len(FLEETS[fleet]), 120, seed, coin=coin, settles_within_us=12 * HOUR_US, **fields)


def judged(change, q, where, fleet="one", seed=1, coin="staged", slices=SLICES):
    """`where` takes a cluster's row and its arms, and gives the blocks that are paused."""
    plan = plan_of(q, fleet, seed, coin).newly_laid_out()
    arms, rows, drawn = Schedule.of(plan.design).arms, list(plan.weights), []
    stay, is_paused = stays(arms), [where(row, its) for row, its in enumerate(arms)]
    wander = np.exp(lfilter([1], [1, -0.8], np.random.default_rng(seed).normal(0, 0.015, plan.blocks)))

    def draw(random, seal):
        row, block = rows.index(seal.cluster), seal.plan.block
        level, requests = FLEETS[fleet][row]
        is_treated = seal.plan.arm and not is_paused[row][block]
        factor, spread = CHANGES[change](stay[row, block]) if is_treated else (1, 0.6)
        values = level * factor * wander[block] * random.lognormal(3, spread, (SLICES, requests))
        drawn.append((values, slices * is_paused[row][block]))
        return {"ms": values}

    sealed = [
        paused(seal, *its) if its[1] else seal for seal, its in zip(recorded(plan, draw), drawn, strict=True)
    ]
    return results(Panel.of(sealed), ExperimentRecord.begin(plan))


@cache
def truth(change, q, fleet):
    """What a launch would do to that quantile of all requests."""

    def quantile(factor, spread):
        random = np.random.default_rng(0)
        drawn = (level * factor * random.lognormal(3, spread, 20_000 * n) for level, n in FLEETS[fleet])
        return np.quantile(np.concatenate([*drawn]), q)

    return quantile(*CHANGES[change](12)) - quantile(1, 0.6)


def one_hold(row, arms):
    held = in_holds_on_control(arms)
    return held & (np.cumsum(np.diff(1 * held, prepend=0) > 0) == 2)


PAUSES = {
    "every-hold": lambda row, arms: in_holds_on_control(arms),
    "one-hold": one_hold,
    "all-but-the-busiest": lambda row, arms: in_holds_on_control(arms) & (row > 0),
    "only-the-busiest": lambda row, arms: in_holds_on_control(arms) & (row == 0),
    "all-of-control": lambda row, arms: arms == 0,
    "every-third-on-control": lambda row, arms: (arms == 0) & (np.arange(len(arms)) % 3 == 0),
    "treatment-in-the-rest": lambda row, arms: in_holds_on_control(1 - arms) & (row > 0),
}
CASES = [
    *(
        ("one", pause, "staged")
        for pause in ("every-hold", "one-hold", "all-of-control", "every-third-on-control")
    ),
    *(
        ("uneven", pause, coin)
        for pause in ("all-but-the-busiest", "only-the-busiest")
        for coin in ("staged", "matched")
    ),
    *(("outpost", pause, "staged") for pause in ("all-but-the-busiest", "treatment-in-the-rest")),
]


@pytest.mark.parametrize(("change", "q"), [("median-rises-late", 0.5), ("gain", 0.99), ("nothing", 0.99)])
def test_no_pause_takes_a_quantile_from_the_truth(change, q):
    """One of ten intervals may miss it by chance. With no bound on a launch, it is only the short run's."""
    missed = []
    for fleet, pause, coin in CASES:
        found, true = judged(change, q, PAUSES[pause], fleet, coin=coin), truth(change, q, fleet)
        assert found.verdict in ("undecided", "worse" if true > 0 else "better" if true < 0 else ""), pause
        if found.metrics[0].launch.low is not None and not found.low <= true <= found.high:
            missed.append((fleet, pause, coin))
    assert len(missed) <= 1, missed


@pytest.mark.parametrize("slices", [KEPT.start, KEPT.start + 1, SLICES - 2])
def test_a_pause_in_part_of_each_block_moves_no_quantile(slices):
    found = judged("nothing", 0.99, PAUSES["every-hold"], slices=slices)
    assert found.verdict == "undecided" and found.low <= 0 <= found.high


def test_a_quantile_is_unproven_while_one_cluster_has_no_histograms_on_control():
    found = judged("gain", 0.99, lambda row, arms: (arms == 0) & (row == 2), "uneven")
    assert found.verdict == "undecided" and "most of the short pairs of cache-02" in str(found.reasons)


@pytest.mark.parametrize("q", [0.5, 0.99])
@pytest.mark.parametrize(
    ("fleet", "pause"), [("one", "one-hold"), ("uneven", "one-hold"), ("one", "every-third-on-control")]
)
def test_a_sound_run_that_was_paused_on_control_still_ships(fleet, pause, q):
    found = judged("gain", q, PAUSES[pause], fleet)
    assert found.headline.startswith("Ship it.") and found.low <= truth("gain", q, fleet) <= found.high
    assert "have no histogram" in str(found.reasons)
