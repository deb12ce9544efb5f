"""The judge is checked too: its truths are true, it stands apart from the analysis, and it can say no."""

import ast
import json
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest

from tests.ledger.keys import bucket_keys
from verification import calibration
from verification.calibration import estimator, latency, layout, library
from verification.calibration.scoring import Answer, misleading, sound
from verification.calibration.seals import seals
from verification.calibration.suites import loss, peer
from verification.calibration.world import Run, World

PACKAGE = Path(calibration.__file__).parent


def test_only_the_doors_import_the_analysis() -> None:
    def imports(path: Path) -> list[str]:
        nodes = ast.walk(ast.parse(path.read_text()))
        return [ast.unparse(node) for node in nodes if isinstance(node, ast.Import | ast.ImportFrom)]

    users = [path.name for path in PACKAGE.rglob("*.py") if any("analysis" in line for line in imports(path))]
    assert sorted(users) == ["estimator.py"]


def test_latency_histograms_and_truths_agree_with_single_requests() -> None:
    random, count, stretches = np.random.default_rng(0), 2_000_000, np.array([0.8, 1.5])
    slow = random.random(count) < 0.2
    requests = random.lognormal(np.log(np.where(slow, 30, 2)), np.where(slow, 0.6, 0.35))
    assert requests.mean() == pytest.approx(latency.MEAN_MS, rel=0.005)
    assert requests.var() / requests.mean() ** 2 == pytest.approx(latency.VARIANCE_RATIO, rel=0.02)

    requests *= np.where(np.arange(count) < count // 4, *stretches)
    counts = np.array([count // 4, 3 * count // 4])
    truth = latency.quantile(0.99, counts * 1.0, stretches)
    assert truth == pytest.approx(np.quantile(requests, 0.99), rel=0.005)
    drawn = latency.histograms(counts, stretches, random).sum(axis=0).cumsum()
    counted = np.sort(bucket_keys(requests)).searchsorted(latency.KEYS, "right")
    assert np.abs(drawn - counted).max() < 0.002 * count


@pytest.mark.parametrize("metric", layout.BETTER)
def test_the_truth_is_always_on_less_always_off(metric: str, monkeypatch: pytest.MonkeyPatch) -> None:
    experiment = layout.experiment(40, (60, 30), 2, 0, (metric,))

    def always(arm: int) -> Run:
        monkeypatch.setattr(layout, "scheduled_arms", lambda _: np.full((40, 48), arm, np.int8))
        return World.draw(experiment, np.random.default_rng(0)).run()

    off, on = always(0), always(1)
    launch = on.sums[metric].sum() / on.counts.sum() - off.sums[metric].sum() / off.counts.sum()
    assert on.truth == pytest.approx(launch, rel=0.03)


def test_drawn_histories_are_held_when_the_runs_own_schedule_would_be() -> None:
    def held(arms: layout.Arms) -> list[list[bool]]:
        return (arms[:, 0::2] == arms[:, 1::2]).tolist()

    source = library.Library().experiment((60, 30))
    for seed in range(5):
        run = layout.experiment(40, (60, 30), 14, seed, coin=library.COIN)
        rows = library.draw_rows(source, run, np.random.default_rng(seed))
        arms = layout.scheduled_arms(source)[rows]
        assert len(set(rows)) == 40
        assert held(arms) == held(layout.scheduled_arms(run))
        assert ((arms[0::2] != arms[1::2]) | (np.ptp(arms, axis=0) == 0)).all()


def test_seals_give_the_answer_that_arrays_do() -> None:
    experiment = layout.experiment(4, (60, 30), 7, 0, ("latency_ms", "hit"), quantiles=(0.99,))
    run = World.draw(experiment, np.random.default_rng(0)).run()
    sealed = estimator.from_panel(estimator.panel_of(seals(run)), experiment)
    for one, other in zip(sealed.metrics, estimator.at_end(run).metrics, strict=True):
        assert one.low is not None
        assert (one.low, one.high) == pytest.approx((other.low, other.high), abs=1e-3 * (one.high - one.low))


def test_an_estimator_that_never_withholds_fails_the_loss_case(monkeypatch: pytest.MonkeyPatch) -> None:
    real = estimator.at_end

    def credulous(run: Run) -> estimator.Results:
        results = real(run)
        mean = msgspec.structs.replace(results.metrics[0], verdict="better")
        return msgspec.structs.replace(results, metrics=(mean,))

    monkeypatch.setattr(estimator, "at_end", credulous)
    monkeypatch.setattr("switchback.analysis.verdicts.rows.stretched", lambda interval, move: interval)
    assert loss.case(4, 0.05, 1.0).figures(range(20))[0].value < 0.2


@pytest.mark.parametrize(("half_width", "outcome"), [(1.5, "miss"), (2.05, "pass"), (3.0, "miss")])
def test_intervals_too_narrow_or_too_wide_miss(half_width: float, outcome: str) -> None:
    errors = np.random.default_rng(0).standard_normal(5000)
    answers = [Answer(0, error - half_width, error + half_width, "undecided", "") for error in errors]
    assert sound(answers)[0].outcome == outcome


def test_withholding_everything_passes_only_where_the_experiment_misleads() -> None:
    answers = [Answer(1, 5, 6, "withheld", "")] * 10
    assert misleading(answers)[0].outcome == "pass"
    assert [figure.outcome for figure in sound(answers)] == ["miss", "miss"]


def test_blocks_needed_follow_the_textbook_formula() -> None:
    se = 2 * peer.EFFECT
    effects = np.random.default_rng(0).normal(peer.EFFECT, se, 100_000)
    answers = [
        Answer(peer.EFFECT, effect - 1.96 * se, effect + 1.96 * se, "undecided", "") for effect in effects
    ]
    assert peer.blocks_needed(answers) == pytest.approx(144 * 7.85 * 4, rel=0.02)


def test_the_command_gives_the_same_figures_on_any_number_of_processes() -> None:
    def figures(jobs: int) -> list[dict[str, object]]:
        arguments = ["nothing/4c-60/30", "--seeds", "6", "--jobs", str(jobs), "--json"]
        command = [sys.executable, "-m", "verification.calibration", *arguments]
        done = subprocess.run(command, cwd=PACKAGE.parents[1], capture_output=True, text=True)
        report = json.loads(done.stdout)
        assert done.returncode == bool(report["missed"])
        assert "at most 5.0%" in done.stderr
        return list(report["figures"])

    assert figures(1) == figures(2) != []
