"""`analyze` takes a file's lengths and numbers as they are, and `plan` plans for what will be judged."""

from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.plans import planning, rehearsal
from switchback.analysis.results import pilot
from switchback.schedule.experiment import MINUTE_US, Metric
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis import test_results
from tests.analysis.test_files import ANALYZE, BY_TIMES, CLEAN, HEADER, answer, as_csv, renumbered, run  # noqa: F401
from tests.analysis.worlds import HOUR_US, World, experiment, recorded

pytestmark = pytest.mark.filterwarnings("error")
UNDECLARED = BY_TIMES[:-2]


def held(hold_blocks, pairs):
    plan = experiment(2, pairs, coin="fleet", hold_us=hold_blocks * HOUR_US)
    return as_csv(World(noise=0.02).table(plan))


def every(minutes, text):
    return renumbered(
        text,
        lambda block: (datetime(2027, 2, 1, tzinfo=UTC) + timedelta(minutes=minutes * block)).isoformat(),
    )


@pytest.mark.parametrize(("minutes", "verdict"), [(1, "undecided"), (20, "better")])
def test_a_files_times_give_its_block(answer, minutes, verdict):  # noqa: F811
    text = held(40, 400)
    found = answer(every(minutes, text), *UNDECLARED)
    assert found["verdict"] == verdict and found == answer(text, *UNDECLARED, "--block", f"{minutes}m")


def test_analyze_refuses_a_block_that_the_times_contradict(run):  # noqa: F811
    result = run(every(1, CLEAN), *ANALYZE, "--block", "20m")
    assert result.exit_code == 1 and "are 1m apart" in result.stderr


@pytest.mark.parametrize("options", [(), ("--settles-within", "15m")])
def test_numbered_blocks_need_their_length(run, answer, options):  # noqa: F811
    text = CLEAN if options else held(4, 60)
    refused = run(text, *UNDECLARED, *options)
    assert refused.exit_code == 1 and "Give --block" in refused.stderr and not refused.stdout
    assert answer(text, *UNDECLARED, *options, "--block", "20m")["verdict"] == "undecided"


@pytest.mark.parametrize(
    ("count", "total", "control"),
    [
        ("20113", '"402,260"', None),
        ("20.113", "402", None),
        ("20.000", "402", None),
        ("20.113", "402.260", None),
        ("20.113", '"402,26"', 0.02),
        ("20113", "402.260", 0.02),
        ('"20,113"', '"402,260"', 20),
        ("20.1135", "402.27", 20),
    ],
)
def test_a_mark_that_could_be_thousands_is_refused_between_commas_too(run, answer, count, total, control):  # noqa: F811
    text = HEADER + "".join(f"{row.rsplit(',', 2)[0]},{count},{total}\n" for row in CLEAN.splitlines()[1:])
    if control is None:
        assert "could be a decimal or thousands" in run(text).stderr
    else:
        assert answer(text)["metrics"][0]["control"] == pytest.approx(control)


def test_history_by_the_hour_plans_as_fine_history_does():
    counts = np.full((1, 56 * 288), 30_000.0)
    sums = 1.0 * np.random.default_rng(0).binomial(30_000, 0.01, counts.shape)
    question = planning.Question(HOUR_US, HOUR_US // 2, duration_us=200 * HOUR_US, settles_within_us=0)
    fine = planning.plan(counts, sums, 5 * MINUTE_US, question)
    hourly = planning.plan(
        *(each.reshape(1, -1, 12).sum(axis=2) for each in (counts, sums)), HOUR_US, question
    )
    assert hourly.detectable == pytest.approx(fine.detectable, rel=0.12)


def piloted(primary, draw, pairs=40, seed=1):
    plan = experiment(1, pairs, seed, primary=primary, metrics={"latency_ms": Metric("lower", (0.5, 0.99))})
    return recorded(
        plan, lambda random, seal: {"latency_ms": draw(random, seal.plan.arm)}
    ), ExperimentRecord.begin(plan)


def test_a_pilot_plans_for_its_primary_quantile():
    def draw(factor):
        return lambda random, arm: factor**arm * random.lognormal(3, 0.8, (SLICES, 100))

    sealed, record = piloted("latency_ms.p99", draw(1))
    found = pilot(Panel.of(sealed), record)
    question = planning.Question(HOUR_US, HOUR_US // 2, duration_us=40 * HOUR_US, settles_within_us=0)
    plan = planning.plan(np.array(found.counts), np.array(found.sums), HOUR_US, question)
    assert plan.level == pytest.approx(np.exp(3 + 0.8 * 2.326), rel=0.05)
    gain = draw(1 - plan.detectable / plan.level)
    runs = (test_results.answer(*piloted("latency_ms.p99", gain, 20, seed)) for seed in range(2, 42))
    assert sum(each.metrics[0].verdict == "better" for each in runs) >= 28


def test_a_pilot_keeps_the_washout_that_a_quantile_needs():
    cold = (np.arange(SLICES) < KEPT.start - 1)[:, None]
    sealed, record = piloted(
        "latency_ms.p50",
        lambda random, arm: random.normal(np.where(cold, 30, 16) if arm else 19, 2, (SLICES, 99)),
    )
    assert pilot(Panel.of(sealed), record).washout_us == HOUR_US // 2


def test_a_plan_for_days_of_one_second_blocks_rehearses_short_runs(monkeypatch):
    real, counts = rehearsal.analyze, np.full((1, 50), 500.0)

    def short_only(table):
        assert table.pairs < 10_000
        return real(table)

    monkeypatch.setattr(rehearsal, "analyze", short_only)
    sums = counts * np.random.default_rng(0).normal(19, 0.1, counts.shape)
    hour, days = (
        planning.plan(
            counts, sums, 10**6, planning.Question(10**6, 500_000, duration_us=us, settles_within_us=0)
        )
        for us in (HOUR_US // 4, 100 * HOUR_US)
    )
    assert hour.detectable / days.detectable == pytest.approx(20, rel=0.3)
