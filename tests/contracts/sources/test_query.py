"""A query, held to the promises about late, absent and doubled data, through the real ledger and analysis."""

import asyncio
import math
from dataclasses import replace
from itertools import pairwise

import pytest
from msgspec import structs

from switchback.schedule.pauses import Pause
from switchback.schedule.plan import KEPT
from tests.agent.series.meters import S, T, us
from tests.contracts.sources import query
from tests.contracts.sources.ledgers import ARMS, BLOCKS, history_of
from tests.contracts.sources.query import WAIT_S, QueryLedgers, Store, run_agent
from tests.contracts.sources.servers import now_s
from tests.contracts.sources.story import BEGINS_S, BLOCK_S, Process, Story
from verification.simulation.loop import simulate

METRICS = """
[metrics]
error = { better = "lower", query = "warehouse" }
refund = { better = "lower", query = "warehouse" }
"""
STEADY = Story((Process("p", arms=ARMS, pace=4),), blocks=BLOCKS)
END_S, MISSING_AFTER_S = STEADY.until_s + WAIT_S, 1800


@pytest.fixture
def run(monkeypatch, tmp_path):
    monkeypatch.setattr("switchback.agent.query.reader._LOOK_US", 2 * S)

    def running(story=STEADY, store=None, agents=None, **history):
        async def main():
            record = structs.replace(history_of(METRICS), **history)
            servers = QueryLedgers(story, monkeypatch, tmp_path, record)
            await (agents(servers) if agents else query.read(story, servers, monkeypatch, store))
            servers.found = None if history else await servers.verdict()
            return servers

        return simulate(main())

    return running


def inexact(servers, metric="error", story=STEADY):
    """The blocks in which some slice differs from the whole store."""
    store, found = Store(story), []
    for seal in servers.seals:
        edges_s, summary = [each / S - T for each in seal.plan.edges_us()], seal.metrics[metric]
        held = [store.holds("a", *span) for span in pairwise(edges_s)]
        if held != list(zip(summary.slice_counts, summary.slice_sums, strict=True)):
            found.append(seal.plan.block)
    return found


def named(servers):
    return sorted({seal.plan.block for seal in servers.seals if seal.missing})


def test_a_steady_store_is_counted_exactly_and_the_first_line_says_what_it_cannot_show(run):
    servers = run()
    assert inexact(servers) == inexact(servers, "refund") == named(servers) == []
    assert all(WAIT_S * S <= each.sealed_us - each.plan.end_us < (WAIT_S + 30) * S for each in servers.seals)
    headline = servers.found.headline
    assert headline.startswith("Ship it."), (headline, servers.found.reasons)
    assert "crashes or hung requests, which a query does not show" in headline
    assert "harm to error or refund in rows that reached the store late or never" in headline


@pytest.mark.parametrize(("arrives_s", "short"), [(1050, []), (1500, [1])], ids=["in time", "a backfill"])
def test_late_rows_are_waited_for_and_a_backfill_changes_no_seal(run, arrives_s, short):
    late = Process("late", arms=ARMS, pace=1, late=((360, arrives_s),))
    servers = run(story := replace(STEADY, processes=(*STEADY.processes, late)))
    assert inexact(servers, story=story)[:1] == short


def test_an_outage_of_the_store_loses_nothing(run):
    store = Store(STEADY)
    store.fails = lambda *_: 1500 < now_s() < 1500 + MISSING_AFTER_S - 200
    servers = run(store=store)
    assert inexact(servers) == named(servers) == []
    assert any("Blocks wait" in each and "psql exited with 2" in each for each in servers.seen["a"].problems)


def test_a_window_that_is_never_answered_is_named_and_has_no_value(run):
    store = Store(STEADY)
    store.fails = lambda metric, from_s: metric == "refund" and from_s == 360
    servers = run(store=store)
    assert inexact(servers) == [] and inexact(servers, "refund") == named(servers) == [1]
    seal = servers.seals[1]
    (gap,), span = seal.missing, seal.plan.edges_us()[KEPT.start : KEPT.start + 2]
    assert (gap.reason, [gap.from_us, gap.to_us]) == ("uncertain", span)
    assert seal.metrics["refund"].slice_counts[KEPT.start] == 0


def test_a_guardrail_that_fails_under_treatment_does_not_ship(run):
    store = Store(STEADY)
    store.fails = lambda metric, from_s: metric == "refund" and ARMS[int(from_s // BLOCK_S)]

    async def agents(servers):
        await run_agent(servers.sources("a"), store, BEGINS_S, END_S + MISSING_AFTER_S)

    assert run(agents=agents).found.verdict == "withheld"


def test_a_guardrail_whose_rows_vanish_under_treatment_does_not_ship(run):
    """Its mean is the same, as when the count is of bookings and the sum is their price."""

    class Fewer(Store):
        async def ask(self, metric, cluster, window):
            answer = await super().ask(metric, cluster, window)
            rows = answer.rows // (1 + ARMS[int((window[0] / S - T) // BLOCK_S)])
            return answer._replace(rows=rows, total=9.0 * rows) if metric == "refund" else answer

    assert run(store=Fewer(STEADY)).found.verdict == "withheld"


def test_an_agent_that_restarts_loses_nothing_and_counts_nothing_twice(run):
    servers = run(replace(STEADY, agent_away=((420, 450), (1061, 1062), (2000, 3500))))
    assert inexact(servers) == named(servers) == []


def test_an_agent_that_stays_away_is_named_for_as_long(run):
    servers = run(replace(STEADY, agent_away=((1100, 4000),)))
    assert inexact(servers) == named(servers) == list(range(1, 14))


@pytest.mark.parametrize("cut_s", [(1500, math.inf), (1500, 2100), (1500, 1515)])
def test_a_second_agent_takes_over_from_a_silent_one(run, cut_s):
    """The first goes on asking while it is cut off, and delivers it all if it returns."""

    async def agents(servers):
        first, second = servers.sources("a"), servers.sources("a")
        servers.is_cut_off = lambda source: source._sources is first and cut_s[0] <= now_s() < cut_s[1]
        await asyncio.gather(
            run_agent(first, Store(STEADY), BEGINS_S, END_S), run_agent(second, Store(STEADY), 100, END_S)
        )

    servers = run(agents=agents)
    assert inexact(servers) == named(servers) == []


def test_a_pause_excludes_its_own_time_and_not_what_is_asked_during_it(run):
    servers = run(pauses=(Pause(id="p", from_us=us(1270), until_us=us(1400)),))
    assert inexact(servers) == [4]
    assert {reason: sum(each) for reason, each in servers.seals[4].excluded.items()} == {"suspended": 4 * 130}
