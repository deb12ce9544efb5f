"""Open bugs of measuring with existing metrics. Each case that fails has a twin without its trigger."""

import math

import pytest

from switchback.errors import UnavailableError
from tests.agent.series.test_hard_cases import expiring
from tests.contracts.sources import central
from tests.contracts.sources.ledgers import ARMS, BLOCKS
from tests.contracts.sources.servers import now_s
from tests.contracts.sources.story import BLOCK_S, Process, Story, fleet


def open_bug(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("says_when_it_began", [True, open_bug(False, "A first return is only named.")])
def test_the_errors_of_a_series_first_return_do_not_read_as_zero(says_when_it_began):
    count, errors = expiring([2, 2], says_when_it_began).included("error", 1)
    assert errors == 2 or not count


@pytest.mark.parametrize("kind", ["central"])
@pytest.mark.parametrize(
    "name", ["another", open_bug("depth", "Only a refusal is taken for one metric's own.")]
)
def test_a_query_that_times_out_holds_up_no_other_metric(read, monkeypatch, name):
    ask = central.Store.ask

    async def slow(store, path, fields, kind):
        if name in fields["query"] and now_s() > 100:
            raise UnavailableError("Prometheus refused the query: query timed out")
        return await ask(store, path, fields, kind)

    monkeypatch.setattr(central.Store, "ask", slow)
    assert read(fleet(blocks=2))["a"].values("error", 1)


@pytest.mark.parametrize("kind", ["scraped"])
@pytest.mark.parametrize("last_s", [30, open_bug(0.5, "Doubtful deaths are all dated early, or all late.")])
def test_crashes_in_treatments_first_and_last_moments_do_not_ship(judge, last_s):
    flips = [block for block in range(1, BLOCKS) if ARMS[block] != ARMS[block - 1]]
    ends_s = [block * BLOCK_S + (0.5 if ARMS[block] else -last_s) for block in flips]
    lives = zip([-1000.25, *(each + 0.25 for each in ends_s)], [*ends_s, math.inf], strict=True)
    crashing = (Process("p", from_s, to_s, "crash", pace=1) for from_s, to_s in lives)
    assert judge(Story((Process("steady"), *crashing))).verdict == "withheld"
