"""Worse or missing evidence never helps treatment: not to ship, and not to keep running."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.verdicts.halting_verdict import halting_verdict
from switchback.ledger.seal import Outlasting, OutlastingSummary
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_counts import counted, dying
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, seals, summary

pytestmark = pytest.mark.filterwarnings("error")
REQUESTS = 1000
METRICS = {
    "latency_ms": Metric("lower", (0.9,), margin_percent=10),
    "db_ms": Metric("lower", (0.99,), margin_percent=10),
    "error": Metric("lower", margin=0.001),
    "ok": Metric("higher", margin=0.001),
}
STOPPED, RUNNING, SHIPS = "stopped", "running", "ships"


@dataclasses.dataclass(frozen=True)
class Run:
    """What treatment does. Its latency is steadier than control's, whose mean is 20."""

    seed: int = 2
    primary: str = "latency_ms"
    sealed_pairs: int = 20
    latency_ms: float = 17
    db_ms: float = 20
    deaths: int = 0
    hangs: float = 0
    invalid: tuple[str, float] = ("", 0)
    skipped: tuple[str, float] = ("", 0)
    mixed: float = 0
    """In both arms, as is the next."""
    never_in_first_cluster: str = ""
    deaths_unreported: bool = False

    def results(self):
        plan = experiment(2, 20, self.seed, metrics=METRICS, primary=self.primary, coin="fleet", hold_us=0)
        random, blank = (
            np.random.default_rng(self.seed),
            seals(plan, range(2 * self.sealed_pairs), requests=1),
        )
        return answer([self._sealed(seal, random) for seal in blank], ExperimentRecord.begin(plan))

    def outcome(self):
        found = self.results()
        ships = found.verdict in ("better", "no_difference")
        return SHIPS if ships else STOPPED if halting_verdict(found) else RUNNING

    def _sealed(self, seal, random):
        arm, shape = seal.plan.arm, (SLICES, REQUESTS)
        spread, failed = random.uniform(-1, 1, shape), random.random(shape) < 0.0003
        values = {
            "latency_ms": self.latency_ms + spread if arm else 20 + 12 * spread,
            "db_ms": random.normal(self.db_ms if arm else 20, 1.5, shape),
            "error": 1.0 * failed,
            "ok": 1.0 - failed,
        }
        metrics = {}
        for name, drawn in values.items():
            invalid, skipped = (
                round(REQUESTS * arm * s * (n == name)) for n, s in (self.invalid, self.skipped)
            )
            if (name, seal.cluster) == (self.never_in_first_cluster, "cache-00"):
                invalid, skipped = 0, REQUESTS
            metrics[name] = replace(summary(drawn[:, invalid + skipped :]), slice_invalid=(invalid,) * SLICES)
        mixed = {"mixed": (round(REQUESTS * self.mixed),) * SLICES} if self.mixed else {}
        seal = replace(seal, format=5, metrics=metrics, confirmed=(REQUESTS,) * SLICES, excluded=mixed)
        seal = replace(seal, deaths=None) if self.deaths_unreported else dying(seal, self.deaths * arm)
        return counted(seal, SLICES * REQUESTS * self.hangs * arm)


def objections(found):
    return {c.name for row in found.metrics for c in row.checks if c.status == "failed"}


@pytest.mark.parametrize("primary", ["latency_ms", "latency_ms.p90"])
@pytest.mark.parametrize(("fault", "check"), [({"deaths": 1}, "deaths"), ({"hangs": 0.008}, "unrecorded")])
def test_a_slightly_slower_mean_excuses_nothing(primary, fault, check):
    assert Run(primary=primary, latency_ms=20.8).outcome() == SHIPS
    found = Run(primary=primary, latency_ms=20.8, **fault).results()
    assert found.verdict == found.metrics[0].verdict == "withheld" and objections(found) == {check}


@pytest.mark.parametrize("primary", ["latency_ms", "latency_ms.p90"])
def test_treatments_deaths_leave_a_loss_standing(primary):
    assert Run(primary=primary, latency_ms=40, deaths=1).results().verdict == "worse"


@pytest.mark.parametrize("name", ["db_ms", "error", "ok"])
@pytest.mark.parametrize(("how", "check"), [("invalid", "invalid"), ("skipped", "recorded")])
def test_a_guardrail_does_not_clear_without_the_values_that_could_harm_it(name, how, check):
    found = Run(**{how: (name, 0.008)}).results()
    assert (found.verdict, objections(found)) == ("withheld", {check})


@pytest.mark.parametrize("how", ["invalid", "skipped"])
def test_too_few_absent_values_to_harm_a_guardrail_withhold_nothing(how):
    assert Run(**{how: ("db_ms", 0.002)}).outcome() == SHIPS


def test_a_primary_quantile_does_not_ship_over_its_own_invalid_values():
    found = Run(primary="latency_ms.p90", invalid=("latency_ms", 0.004)).results()
    assert (found.verdict, objections(found)) == ("withheld", {"invalid"})


@pytest.mark.parametrize("name", METRICS)
def test_nothing_ships_on_a_metric_that_a_cluster_never_records(name):
    found = Run(never_in_first_cluster=name).results()
    assert found.verdict == "withheld"
    assert f"value of {name} came from cache-00, with 50.00% of the requests" in found.headline


@pytest.mark.parametrize("latency_ms", [23, 34])
def test_a_loss_stops_treatment_while_its_verdict_is_withheld(latency_ms):
    run = Run(latency_ms=latency_ms, mixed=0.03, sealed_pairs=12)
    assert (run.results().verdict, run.outcome()) == ("withheld", STOPPED)


@pytest.mark.parametrize("latency_ms", [17, 20, 21])
def test_a_withheld_run_with_no_loss_beyond_its_margin_goes_on(latency_ms):
    assert Run(latency_ms=latency_ms, mixed=0.03, sealed_pairs=12).outcome() == RUNNING


@pytest.mark.parametrize("seed", range(40))
def test_no_fault_that_is_added_moves_a_run_towards_shipping(seed):
    random = np.random.default_rng(seed)

    def one_of(*choices):
        return choices[random.integers(len(choices))]

    run = Run(seed, one_of("latency_ms", "latency_ms.p90"), one_of(12, 20), one_of(17, 19.4, 20, 20.6, 34))
    faults = {
        "latency_ms": run.latency_ms + one_of(1.2, 3.6, 15),
        "db_ms": one_of(21, 30),
        "deaths": 1,
        "hangs": one_of(0.0005, 0.008, 0.1),
        "invalid": (one_of(*METRICS), one_of(0.002, 0.008, 0.12)),
        "skipped": (one_of(*METRICS), one_of(0.002, 0.008, 0.5)),
        "mixed": 0.03,
        "never_in_first_cluster": one_of(*METRICS),
    }
    outcomes = [run.outcome()]
    for field in random.permutation(list(faults)).tolist()[:5]:
        run = dataclasses.replace(run, **{field: faults[field]})
        outcomes.append(run.outcome())
        assert outcomes == sorted(outcomes, key=[SHIPS, RUNNING, STOPPED].index), run
    blank = dataclasses.replace(run, deaths_unreported=True)
    assert blank.outcome() in (STOPPED, RUNNING if outcomes[-1] == SHIPS else outcomes[-1]), run


@pytest.mark.parametrize(("dear_ms", "verdict"), [(30, "withheld"), (36, "harmful"), (60, "harmful")])
def test_dearer_misses_are_harm_only_if_control_had_fewer_as_dear(dear_ms, verdict):
    """Treatment turns the cheapest misses into hits, on which `db_ms` is not recorded."""
    plan = experiment(1, 20, metrics={"latency_ms": Metric("lower"), "db_ms": Metric("lower", (0.5,))})
    random, sealed = np.random.default_rng(1), []
    for seal in seals(plan, range(24), requests=200):
        misses = [dear_ms] * 30 + [10] * 20 if seal.plan.arm else [30] * 30 + [10] * 50
        db_ms = summary(random.normal(misses, 1, (SLICES, len(misses))))
        sealed.append(replace(seal, metrics=seal.metrics | {"db_ms": db_ms}))
    found = answer(sealed, ExperimentRecord.begin(plan))
    assert (found.verdict, bool(halting_verdict(found))) == (verdict, verdict == "harmful")


@pytest.mark.parametrize("primary", ["latency_ms", "cpu_ms"])
@pytest.mark.parametrize(("stuck_ms", "halts"), [(3000, False), (30, True)])
def test_controls_stuck_requests_explain_a_loss_only_if_they_outweigh_it(primary, stuck_ms, halts):
    plan = experiment(
        1, 20, primary=primary, metrics=dict.fromkeys(("latency_ms", "cpu_ms"), Metric("lower"))
    )
    sealed, sound = seals(plan, range(24), 1.3, 200), seals(plan, range(24), 1, 200)
    stuck = Outlasting(0, 20, {"latency_ms": OutlastingSummary(20, 20.0 * stuck_ms, (), ())})
    for block, seal in enumerate(sealed):
        metrics = seal.metrics | {"cpu_ms": sound[block].metrics["cpu_ms"]}
        after_control = block > 0 and not sealed[block - 1].plan.arm
        sealed[block] = replace(seal, format=5, metrics=metrics, outlasting=(stuck,) * after_control)
    found = answer(sealed, ExperimentRecord.begin(plan))
    assert (found.verdict in ("worse", "harmful"), bool(halting_verdict(found))) == (halts, halts)


def with_mix(control, treatment, better="lower", writes_none=False):
    """Each arm records these values of a guardrail, in 200 requests."""
    plan = experiment(1, 20, metrics={"latency_ms": Metric("lower"), "x": Metric(better)})
    random, sealed = np.random.default_rng(1), []
    for seal in seals(plan, range(24), requests=200):
        values = treatment if seal.plan.arm else control
        x = summary(random.normal(values, 1, (SLICES, len(values))))
        x = replace(x, slice_invalid=((200 - len(values)) * writes_none,) * SLICES)
        sealed.append(replace(seal, metrics=seal.metrics | {"x": x}))
    found = answer(sealed, ExperimentRecord.begin(plan))
    assert bool(halting_verdict(found)) == (found.verdict == "harmful")
    return found.verdict


def test_more_calls_excuse_no_fall_in_their_rate_of_success():
    plan = experiment(1, 20, metrics={"latency_ms": Metric("lower"), "ok": Metric("higher")})
    random, sealed = np.random.default_rng(1), []
    for seal in seals(plan, range(24), requests=200):
        calls, failing = (120, 0.25) if seal.plan.arm else (80, 0.1)
        ok = summary(1.0 * (random.random((SLICES, calls)) > failing))
        sealed.append(replace(seal, metrics=seal.metrics | {"ok": ok}))
    assert halting_verdict(answer(sealed, ExperimentRecord.begin(plan))).verdict == "harmful"


def test_skipping_a_metric_that_control_nearly_always_records_excuses_no_harm():
    assert with_mix([30] * 20 + [10] * 176, [30] * 15 + [10] * 65) == "harmful"


@pytest.mark.parametrize(
    "mix",
    [
        ([30] * 30 + [10] * 50, [30] * 30 + [10] * 20, "lower", True),
        ([30] * 30, [30] * 30 + [20] * 30, "higher"),
    ],
    ids=["none-on-a-hit", "more-small-orders"],
)
def test_a_sound_change_of_mix_is_not_harmful(mix):
    assert with_mix(*mix) == "withheld"


@pytest.mark.parametrize(
    "mix",
    [
        ([30] * 30 + [10] * 50, [36] * 30 + [10] * 20, "lower", True),
        ([30] * 30, [26] * 30 + [20] * 30, "higher"),
        ([30] * 30, [30] * 30 + [0] * 30, "higher"),
        ([10] * 30, [10] * 30 + [30] * 30, "lower"),
    ],
    ids=["dearer-misses", "large-orders-shrink", "more-failures", "more-slow-queries"],
)
def test_a_change_of_mix_excuses_no_harm(mix):
    assert with_mix(*mix) == "harmful"
