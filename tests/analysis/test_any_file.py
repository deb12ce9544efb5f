"""Every legal file has an answer at every look, and a plain loss is never left running."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.analysis.verdicts.halting_verdict import halting_verdict
from switchback.errors import InputError
from switchback.schedule.files import parse_experiment
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_paused_quantiles import paused
from tests.analysis.worlds import recorded

pytestmark = pytest.mark.filterwarnings("error")
VALUES = {
    "lognormal": lambda random, shape: random.lognormal(3, 0.3, shape),
    "constant": lambda random, shape: np.full(shape, 20.0),
    "flags": lambda random, shape: 1.0 * (random.random(shape) < 0.02),
    "zeros": lambda random, shape: np.zeros(shape),
    "signed": lambda random, shape: random.normal(0, 5, shape),
    "tiny": lambda random, shape: random.lognormal(-25, 1, shape),
    "wild": lambda random, shape: random.pareto(0.7, shape),
}


def drawn_file(random):
    """Times are drawn on a scale of logarithms, around the block's length, where the rules have edges."""

    def one_of(*choices):
        return choices[random.integers(len(choices))]

    def about(low, high):
        return np.exp(random.uniform(np.log(low), np.log(high)))

    block_ms = one_of(1000, 60_000, 1_200_000, 3_600_000, 6 * 3_600_000, 86_400_000)
    washout_ms = int(block_ms * one_of(0, 0, 0.01, 0.25, 0.5, 0.9))
    settles = f'settles_within = "{int(washout_ms + block_ms * about(0.001, 30))}ms"'
    hold = f'hold = "{2 * block_ms * int(about(1, 30))}ms"'
    return f"""
        name = "drawn"
        clusters = {{ {", ".join(f"c{at} = {about(0.01, 100)}" for at in range(one_of(1, 1, 2, 3, 5)))} }}
        start = 2030-01-01T00:00:00Z
        block = "{block_ms}ms"
        washout = "{washout_ms}ms"
        duration = "{2 * block_ms * int(about(2, 150))}ms"
        seed = {random.integers(1000)}
        coin = "{one_of("staged", "staged", "staged", "matched", "fleet", "mixed", "independent")}"
        primary = "ms{one_of("", "", ".p50", ".p99")}"
        {one_of("", settles, settles, 'settles_within = "0s"')}
        {one_of("", "", "", hold, 'hold = "none"')}
        [metrics]
        ms = {{ better = "{one_of("lower", "higher")}"{one_of("", ", margin = 0.2", ', margin = "2%"')} }}
        {one_of("", "", 'share = { better = "lower", numerator = "other", denominator = "ms" }')}
        {one_of("", 'other = { better = "lower", quantiles = [0.9] }', 'other = { better = "higher" }')}
    """


def legal_experiment(random):
    while True:
        try:
            return parse_experiment(drawn_file(random).encode(), "drawn").experiment.newly_laid_out()
        except InputError:
            continue


def looks(plan, sealed, ends):
    record = ExperimentRecord.begin(plan)
    return (results(Panel.of(each for each in sealed if each.plan.block < end), record) for end in ends)


@pytest.mark.parametrize("seed", range(40))
def test_a_drawn_file_has_an_answer_at_any_look(seed):
    plan = legal_experiment(random := np.random.default_rng(seed))
    kinds = {name: VALUES[random.choice(list(VALUES))] for name in plan.recorded_metrics}
    factor, shape = random.choice([1, 1.05, 0.85, 0, 30]), (SLICES, random.choice([1, 5, 60]))
    lost, pauses = random.choice([0, 0, 0.05, 0.6], 2)

    def draw(random, seal):
        return {name: factor**seal.plan.arm * kind(random, shape) for name, kind in kinds.items()}

    def with_mishaps(seal):
        if random.random() < lost:
            return replace(seal, confirmed=(0,) * SLICES, metrics={})
        if random.random() < pauses and len(kinds) == 1:
            return paused(seal, random.lognormal(3, 0.3, shape), random.integers(1, SLICES + 1))
        return seal

    sealed = list(map(with_mishaps, recorded(plan, draw)))
    for found in looks(plan, sealed, [*random.integers(plan.blocks, size=3), plan.blocks - 2, plan.blocks]):
        ends = [each for each in (found.low, found.high) if each is not None]
        assert found.headline and np.isfinite(ends).all() and ends == sorted(ends)


@pytest.mark.parametrize("settles_within", ["1ms", "2m", "5m", "6m", "25m", "59m", "1h", "61m"])
@pytest.mark.parametrize(("factor", "verdict"), [(1.05, "worse"), (0.85, "better")])
def test_a_time_to_settle_of_about_a_block_or_less_gives_an_early_verdict(settles_within, factor, verdict):
    file = f"""
        name = "brief"
        clusters = ["a"]
        start = 2030-01-01T00:00:00Z
        block = "1h"
        washout = "0s"
        settles_within = "{settles_within}"
        duration = "200h"
        seed = 1
        primary = "ms"
        metrics.ms.better = "lower"
    """
    plan = parse_experiment(file.encode(), "brief").experiment.newly_laid_out()
    sealed = recorded(
        plan, lambda random, seal: {"ms": factor**seal.plan.arm * random.normal(20, 1, (SLICES, 30))}
    )
    *_, found = looks(plan, sealed, (14, 30, 60))
    assert found.verdict == verdict and bool(halting_verdict(found)) == (verdict == "worse")
