"""However sparse, constant or extreme the data, the analysis answers with finite numbers and no warning."""

import contextlib
import json
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from switchback.analysis.estimates.quantiles import merge_blocks
from switchback.analysis.inputs.infer_design import infer_design
from switchback.analysis.inputs.table import NO_ARM, Schedule, Series, Table
from switchback.analysis.plans import pilot, planning
from switchback.analysis.verdicts.decision import analyze
from switchback.errors import InputError
from switchback.schedule.experiment import Metric
from tests.analysis.worlds import HOUR_US, experiment
from tests.ledger.keys import bucket_keys

pytestmark = pytest.mark.filterwarnings("error")
KEYS = bucket_keys(np.array([-1e100, -3.0, 0.0, 1.0, 7.0, 1e100]))


def odd_table(random: np.random.Generator) -> Table:
    def pick(*choices: object) -> object:
        return choices[random.integers(len(choices))]

    plan = experiment(
        pick(1, 2, 3, 17),
        pick(3, 6, 7, 15, 33, 70),
        int(random.integers(1000)),
        coin=pick("matched", "fleet", "independent"),
    )
    schedule = Schedule.of(plan.design)
    blocks, slices = schedule.arms.shape, pick(1, 2, 7)
    lost = random.random(pick(blocks, (blocks[0], 1), (1, blocks[1]))) < pick(0, 0, 0.05, 0.5, 0.95, 1)
    counts = random.poisson(pick(0.2, 5, 1e9), (*blocks, slices)) * ~lost[..., None] * 1.0
    held = np.repeat(~schedule.short, 2, axis=1)
    values = pick(0, 1, -5) + pick(0, 1) * random.normal(size=counts.shape)
    values += (schedule.arms * (pick(0, 3) + pick(0, 30) * held))[..., None]
    histograms = random.poisson(pick(0, 0.1, 50), (*blocks, len(KEYS))) * pick(1.0, KEYS == 0) * 1.0
    metric = Metric("lower", (0.01, 0.99), pick(None, 1.0))
    series = Series(
        counts, counts * values * pick(1, 1e-200, 1e95), metric, merge_blocks(KEYS, histograms, schedule)
    )
    if pick(False, True):
        with contextlib.suppress(InputError):
            schedule, _ = infer_design(np.where(counts.any(axis=2), schedule.arms, NO_ARM).astype(np.int8))
    table = Table(tuple(plan.weights), schedule, int(random.integers(slices)), "m", {"m": series})
    return replace(
        table,
        stage=pick("running", "planned_end", "other_end"),
        excluded=pick(None, random.poisson(0.1, blocks) * 1.0),
        missing=pick(None, np.zeros(blocks), random.random(blocks).round()),
    )


@pytest.mark.parametrize("seed", range(4))
def test_any_table_gets_an_answer(seed: int) -> None:
    random = np.random.default_rng(seed)
    for _ in range(200):
        table = odd_table(random)
        found = analyze(table)
        json.dumps(msgspec.to_builtins(found), allow_nan=False)
        assert found.reasons
        assert found.low is None or found.low <= found.effect <= found.high
        with contextlib.suppress(InputError):
            slices = table.series["m"].counts.shape[2]
            past = pilot.from_table(table, HOUR_US, [HOUR_US * i // slices for i in range(slices + 1)])
            question = planning.Question(HOUR_US, 0, duration_us=100 * HOUR_US)
            plan = planning.plan(np.array(past.counts), np.array(past.sums), HOUR_US, question)
            json.dumps(msgspec.to_builtins(plan), allow_nan=False)
