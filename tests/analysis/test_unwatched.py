"""Nothing ships where a crash would have gone unseen, and a verdict says what hangs it could miss."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.table import Schedule
from switchback.analysis.verdicts.decision import analyze
from switchback.ledger.seal import Deaths, Member, Requests
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_counts import SHIPPED, SHORT, counted, outcome
from tests.analysis.test_results import answer
from tests.analysis.test_silences import doubts
from tests.analysis.worlds import World, experiment, keeping, recorded, seals

pytestmark = pytest.mark.filterwarnings("error")
ONE_UNWATCHED, BLIND = Deaths(0, (), 1), ("withheld", {"unwatched"})
SOURCE, AGENT = Member("s" * 32, "app-1", "source"), Member("a" * 32, "agent", "app")


@pytest.mark.parametrize("deaths", [None, ONE_UNWATCHED])
def test_nothing_ships_where_nobody_would_have_reported_a_death(deaths):
    sealed = [replace(seal, deaths=deaths) for seal in seals(SHORT)]
    found = answer(sealed, ExperimentRecord.begin(SHORT))
    assert found.headline.endswith("withheld because nobody would have seen a crash in cache-00.")
    assert '"client"' in found.next_steps[0] and outcome(sealed, SHORT) == BLIND
    assert outcome(sealed[:-2], SHORT) == ("undecided", {"unwatched"})


@pytest.mark.parametrize("series", ["", "took"])
def test_a_verdict_from_existing_metrics_says_which_deaths_they_hide(series):
    metrics = {name: replace(metric, series=series) for name, metric in SHORT.metrics.items()}
    found = answer(seals(SHORT), ExperimentRecord.begin(replace(SHORT, metrics=metrics)))
    assert found.verdict == "better" and any("death" in each for each in found.caveats) == bool(series)


def test_a_loss_stands_though_nobody_would_have_reported_a_death():
    assert outcome([replace(seal, deaths=None) for seal in seals(SHORT, factor=1.3)], SHORT)[0] == "worse"


@pytest.mark.parametrize(("blocks", "expected"), [(2, SHIPPED), (8, SHIPPED), (10, BLIND)])
def test_a_run_ships_once_most_of_it_was_watched(blocks, expected):
    sealed = [replace(s, deaths=ONE_UNWATCHED) if s.plan.block < blocks else s for s in seals(SHORT)]
    assert outcome(sealed, SHORT) == expected


@pytest.mark.parametrize(("hours", "expected"), [([60], SHIPPED), (range(40, 80), BLIND)])
def test_the_end_of_the_longest_hold_must_have_been_watched(hours, expected):
    plan = experiment(1, pairs=168, seed=2, coin="staged", settles_within_us=None)
    stay = stays(Schedule.of(plan.design).arms[0])
    sealed = [replace(s, deaths=ONE_UNWATCHED) if stay[s.plan.block] in hours else s for s in seals(plan)]
    assert outcome(sealed, plan) == expected


@pytest.mark.parametrize(
    ("roster", "deaths", "expected"),
    [
        ((SOURCE, replace(AGENT, role="reader")), None, SHIPPED),
        ((SOURCE, AGENT), ONE_UNWATCHED, SHIPPED),
        ((SOURCE, AGENT), Deaths(0, (), 2), BLIND),
    ],
    ids=["scraped", "beside-named-clients", "beside-unnamed-clients"],
)
def test_a_source_is_watched_by_its_agent(roster, deaths, expected):
    assert outcome([replace(seal, roster=roster, deaths=deaths) for seal in seals(SHORT)], SHORT) == expected


@pytest.mark.parametrize(("rows", "expected"), [(0, SHIPPED), (3, SHIPPED), (300, BLIND)])
def test_an_unwatched_app_matters_by_the_rows_that_it_may_have_sent(rows, expected):
    requests = Requests(SLICES * 50 - rows, 0)
    sealed = [replace(seal, deaths=ONE_UNWATCHED, requests=requests) for seal in seals(SHORT)]
    assert outcome(sealed, SHORT) == expected


def with_traffic(noise, gain, hangs=0):
    plan = experiment(1, 20)

    def draw(random, seal):
        requests = round(1000 * random.lognormal(0, noise) * (1 - hangs * seal.plan.arm))
        return {"latency_ms": (1 - gain * seal.plan.arm) * random.lognormal(2, 0.5, (SLICES, requests))}

    return recorded(plan, draw), plan


@pytest.mark.parametrize(
    ("noise", "gain", "says"), [(0.4, 0.02, True), (0.01, 0.02, False), (0.4, 0.3, False)]
)
def test_a_verdict_says_so_if_uncounted_hangs_could_explain_its_gain(noise, gain, says):
    sealed, plan = with_traffic(noise, gain)
    for each, expected in ((sealed, says), ([*map(counted, sealed)], False)):
        found = answer(each, ExperimentRecord.begin(plan))
        assert found.verdict == "better" and ("hung unseen" in " ".join(found.reasons)) == expected


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("hangs", "expected"), [(0, SHIPPED), (0.03, ("withheld", {"traffic"}))])
def test_the_daily_cycle_hides_no_hangs_that_nobody_counts(hangs, expected, seed):
    table = World(effect=-3).table(experiment(4, 168, seed, coin="staged", settles_within_us=None))
    load = 1 + 0.5 * np.sin(np.arange(336) * np.pi / 12 + seed)
    found = analyze(keeping(table, load * (1 - hangs * table.schedule.arms)))
    assert (found.verdict, doubts(found)) == expected
