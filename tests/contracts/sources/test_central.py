"""What only a central store can get wrong. Its driver's store also has a probe that is never late."""

import pytest

from switchback.agent.central.store import QueryRefusedError
from switchback.wire.series import SeriesRule
from tests.agent.series.meters import S, T, us
from tests.contracts.sources import central
from tests.contracts.sources.servers import Seen, now_s
from tests.contracts.sources.story import BLOCK_S, PACE, RULES, SIZE, Process, Story, fleet
from tests.contracts.sources.test_sources import anywhere, assert_counted, deaths_in

LONG = ((400, 700),)
"""Over seven times `--samples-within`, and under `missing_after`."""


@pytest.fixture
def kind():
    return "central"


@pytest.fixture
def stored(monkeypatch):
    """Passes each sample through a function, which gives those to store in its place."""
    add = central.Store._add

    def change(into):
        def changed(store, *sample):
            for each in into(*sample):
                add(store, *each)

        monkeypatch.setattr(central.Store, "_add", changed)

    return change


@pytest.fixture
def reports(monkeypatch):
    """Each with the time at which it was sent, and its watermark."""
    sent, take = [], Seen.take

    def note(seen, stream, rows, report, watermark_us):
        sent.extend([(now_s(), watermark_us / S - T, report)] * bool(report))
        take(seen, stream, rows, report, watermark_us)

    monkeypatch.setattr(Seen, "take", note)
    return sent


def assert_whole(story, seen):
    assert_counted(story, seen)
    assert not deaths_in(story, seen) and not seen.vanished
    assert not any(seen.named(rule.metric, block) for rule in story.rules for block in range(story.blocks))


def test_a_live_probe_does_not_seal_a_late_cluster(read):
    story = Story((Process("p", late=LONG), Process("q", late=LONG)))
    assert_whole(story, read(story)["a"])


def test_nor_one_whose_samples_are_late_from_before_the_agent_began(read):
    story = Story((Process("p", late=((-900, 200),)),))
    assert_whole(story, read(story)["a"])


@pytest.mark.parametrize("label", ["job", "shard", "prometheus_replica"])
def test_one_scraper_s_live_samples_do_not_seal_another_s_late_ones(read, stored, label):
    stored(lambda name, labels, *rest: [(name, labels | {label: labels["instance"][0]}, *rest)])
    assert_whole(story := fleet(Process("p", late=LONG)), read(story)["a"])


def test_one_that_never_comes_is_named_after_missing_after_and_the_others_count(read, stored):
    stored(lambda name, labels, *rest: [(name, labels | {"shard": labels["instance"][0]}, *rest)])
    seen = read(fleet(Process("p", late=((400, 9000),)), blocks=8))["a"]
    assert (
        seen.named("error", 1)
        and seen.named("error", 2)
        and seen.vanished == [1]
        and not deaths_in(fleet(), seen)
    )
    assert_counted(fleet(), seen, [2, 3])


@pytest.mark.parametrize("shows", ["its marker", "its route"])
def test_a_process_that_has_left_holds_no_block_up(read, stored, reports, shows):
    if shows == "its marker":
        stored(lambda name, labels, *rest: [(name, labels | {"node": labels["instance"]}, *rest)])
    else:
        stored(lambda *sample: [sample] * (sample[-1] is not None))
    seen = read(fleet(Process("p", to_s=590)))["a"]
    assert seen.vanished == [1]
    assert all(at_s - watermark_s < 2 * central.WAIT_S for at_s, watermark_s, _ in reports if at_s > 0)


@anywhere
@pytest.mark.parametrize("later_s", [12, 20, -22, None], ids=["evicted", "slowly", "deployed", "scaled in"])
def test_a_process_that_leaves_while_it_is_down_has_died_if_it_is_then_replaced(read, at_s, later_s):
    at_s = min(at_s, 550) if later_s == 20 else at_s  # Across a flip, a replacement must come sooner.
    leaving = Process("p", to_s=at_s + 27, outages=((at_s, 9000),))
    story = fleet(leaving, *([Process("q", from_s=at_s + later_s)] if later_s else []))
    assert deaths_in(story, read(story)["a"]) == [1] * (later_s in (12, 20))


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_washout_s_vanishing_counts_only_if_it_is_replaced(read, is_replaced):
    story = fleet(Process("p", to_s=330, ends="eviction"), *[Process("q", from_s=335)] * is_replaced)
    assert read(story)["a"].vanished == [1] * is_replaced


@pytest.mark.parametrize("crashes", [0, 1])
def test_a_worker_s_crash_that_its_supervisor_counts_is_a_death(read, stored, crashes):
    def into(name, labels, at_s, arrives_s, value):
        yield name, labels, at_s, arrives_s, value
        if name == "asked_total":
            yield "process_crashes_total", labels, at_s, arrives_s, 3 + crashes * (at_s > 450)

    stored(into)
    story = Story((Process("p"),))
    assert deaths_in(story, read(story)["a"]) == [1] * crashes


def test_a_process_that_is_listed_before_it_answers_has_not_died(read):
    story = fleet(Process("p", from_s=400, outages=((400, 500),)))
    assert not deaths_in(story, read(story)["a"])


@pytest.mark.parametrize("is_full", [True, False])
def test_errors_in_an_overflow_series_are_no_zeros(read, stored, is_full):
    def into(name, labels, at_s, arrives_s, value):
        own = {"otel_metric_overflow": "true"} if is_full else {"code": "500"}
        if name == "failed_total":
            yield "asked_total", labels | own, at_s, arrives_s, value
        else:
            yield name, labels | {"code": "200"} if name == "asked_total" else labels, at_s, arrives_s, value

    stored(into)
    rule = SeriesRule(
        "error", 'asked_total{code="500"}', 'asked_total{code="200"}', 1.0, None, counter="added"
    )
    seen = read(story := fleet(rules=(rule,)))["a"]
    if is_full:
        assert not seen.values("error", 1) and any("overflow" in each for each in seen.problems)
    else:
        assert_whole(story, seen)


@pytest.mark.parametrize("label", ["code", "status"])
def test_a_numerator_that_lacks_its_selector_s_label_is_no_zero(read, stored, label):
    stored(lambda name, labels, *rest: [(name, labels | ({label: "404"} if "fail" in name else {}), *rest)])
    rule = SeriesRule("error", 'failed_total{code="500"}', "asked_total", 1.0, None, counter="added")
    seen = read(fleet(rules=(rule,)))["a"]
    assert set(seen.values("error", 1)) == ({0} if label == "code" else set())
    assert any("has the label code" in each for each in seen.problems) == (label != "code")


def test_a_ratio_of_two_jobs_is_refused_as_one_of_two_sources_is(read, stored):
    def into(name, labels, *rest):
        yield from [(name, labels, *rest)] * (name != "failed_total")
        yield from [(name, labels | {"job": "node"}, *rest)] * (name in ("failed_total", "up"))

    stored(into)
    seen = read(fleet())["a"]
    assert len(seen.values("error", 1)) == len(seen.values("error.unmatched", 1))
    assert any("Both sides of a ratio must come from one source" in each for each in seen.problems)


def test_two_jobs_on_one_address_count_once_if_the_selector_chooses_one(read):
    rule = SeriesRule(
        "error", 'failed_total{job="pods"}', 'asked_total{job="pods"}', 1.0, None, counter="added"
    )
    story = Story((Process("p", is_doubled=True),), rules=(rule,))
    assert_whole(story, read(story)["a"])
    seen = read(Story(story.processes, rules=RULES))["a"]
    assert not seen.values("error", 1) and any("two jobs" in each for each in seen.problems)


def test_a_second_scraper_s_lower_count_a_moment_later_loses_nothing(read, stored):
    def into(name, labels, at_s, arrives_s, value):
        yield name, labels, at_s, arrives_s, value
        yield name, labels, at_s + 0.002, arrives_s, value - 2 if name == "asked_total" else value

    stored(into)
    assert_whole(story := fleet(), read(story)["a"])


def test_any_other_dip_is_named_by_its_interval_and_not_by_the_counter_s_past(read, stored, reports):
    def into(name, labels, at_s, arrives_s, value):
        dips = name == "asked_total" and 450 <= at_s < 460
        yield name, labels, at_s, arrives_s, value - 10 * PACE - 2 if dips else value

    stored(into)
    seen = read(story := Story((Process("p", from_s=-90_000),)))["a"]
    named = (each for *_, report in reports for each in report.uncertain if us(0) < each.from_us < us(900))
    assert not deaths_in(story, seen) and 0 < sum(each.most for each in named) <= 30 * PACE


def test_a_new_series_that_the_store_shows_late_still_counts(read, stored):
    """As in VictoriaMetrics. Its first failure is in a kept window."""
    first_s = BLOCK_S + 100

    def into(name, labels, at_s, arrives_s, value):
        if name == "failed_total":
            yield name, labels | {"code": "500"}, at_s, arrives_s, 0
            new = name, labels | {"code": "503"}, at_s, max(arrives_s, first_s + 25), 7
            yield from [new] * (at_s >= first_s)
        else:
            yield name, labels, at_s, arrives_s, value

    stored(into)
    seen = read(fleet())["a"]
    assert sum(seen.values("error", 1)) == 2 * 7 and not seen.named("error", 1)


@pytest.mark.parametrize("refused", ["depth", "failed", "cluster"], ids=["a gauge", "a numerator", "all"])
def test_a_query_that_is_refused_costs_only_its_own_metric(read, monkeypatch, refused):
    """A store that refuses all has failed, so blocks wait for it."""
    ask = central.Store.ask

    async def refusing(store, path, fields, kind):
        if refused in fields["query"] and 320 < now_s() < 800:
            raise QueryRefusedError("Prometheus refused the query")
        return await ask(store, path, fields, kind)

    monkeypatch.setattr(central.Store, "ask", refusing)
    seen, whole = (read(story := fleet(rules=(*RULES, SIZE)))["a"], 2 * 240 * PACE)
    own = {"depth": "queue", "failed": "error"}.get(refused)
    for metric, count in ("error", whole), ("size", whole), ("queue", 48):
        assert len(seen.values(metric, 1)) == pytest.approx(count * (metric != own), rel=0.05)
        assert bool(seen.named(metric, 1)) == (metric == own)
    assert_counted(story, seen, [3])
    assert not deaths_in(story, seen) and any("refused" in each for each in seen.problems)
