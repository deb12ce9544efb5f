"""What every kind of source must do. Each fault stands beside a healthy twin, which counts everything.

1. A crash, an eviction or an outage is a death, wherever in the block it falls.
2. Late data is waited for, for each cluster by itself.
3. What is absent, stale, renamed or doubled is named, and never filled in or read as 0.
4. A source that does not say who it is gets a clear refusal.
"""

import asyncio
import math
from pathlib import Path

import pytest

import switchback
from switchback.agent.options import Scraping
from switchback.agent.series.fetch import Answer
from tests.contracts.sources import scraped
from tests.contracts.sources.drivers import DRIVERS
from tests.contracts.sources.ledgers import BLOCKS, METRICS, TREATED
from tests.contracts.sources.servers import Servers, now_s
from tests.contracts.sources.story import (
    BLOCK_S,
    DEPTH,
    EVERY_S,
    FAILING,
    PACE,
    RULES,
    SIZE,
    Process,
    Story,
    fleet,
)
from verification.simulation.loop import simulate

WHEN_S = {"washout": 323, "kept window": 453, "last moments": 594}
"""In block 1."""
anywhere = pytest.mark.parametrize("at_s", WHEN_S.values(), ids=WHEN_S)


def assert_counted(story, seen, blocks=None, cluster="a"):
    """But for the interval of each process that crosses either end of the kept window."""
    for block in blocks or range(story.blocks):
        values, edges = seen.values("error", block), 2 * EVERY_S * PACE * len(story.of(cluster))
        assert (
            story.requests(block, cluster) - edges
            <= len(values)
            <= story.requests(block, cluster) + edges / 2
        )
        assert sum(values) / len(values) == pytest.approx(FAILING[block % 2], abs=0.002)


def deaths_in(story, seen):
    return [block for block in seen.deaths if block < story.blocks]


def test_each_kind_of_source_has_a_driver():
    root = Path(switchback.__file__).parent
    opening = {
        str(each.relative_to(root)) for each in root.rglob("*.py") if "sources.opened(" in each.read_text()
    }
    assert opening == {each.OPENS_SOURCES_IN for each in DRIVERS.values()}


def test_a_steady_fleet_is_counted_whole(read):
    seen = read(story := fleet())["a"]
    assert_counted(story, seen)
    assert not deaths_in(story, seen)
    for block in range(story.blocks):
        assert seen.values("queue", block) == [DEPTH] * 2 * 24
        assert not seen.named("error", block) and not seen.named("queue", block)


@anywhere
def test_a_crash_is_a_death(read, at_s):
    story = fleet(Process("p", to_s=at_s, ends="crash"), Process("p", from_s=at_s + 3))
    assert deaths_in(story, read(story)["a"]) == [1]


@anywhere
def test_an_eviction_is_a_death(read, kind, at_s):
    """A store has the samples of a deploy, so it lists the process as vanished, which is judged alike."""
    story = fleet(Process("p", to_s=at_s, ends="eviction"), Process("q", from_s=at_s + 12))
    seen = read(story)["a"]
    assert (seen.vanished if kind == "central" else deaths_in(story, seen)) == [1]


@anywhere
@pytest.mark.parametrize("lasts_s", [12, 25, 45])
def test_an_outage_is_a_death(read, kind, at_s, lasts_s):
    """An export may be slow by its timeout. A Collector may lose two, and the next makes up for them."""
    story = fleet(Process("p", outages=((at_s, at_s + lasts_s),)))
    shown_from_s = {"sdk": 25, "collector": 45}.get(kind, 0)
    seen = read(story)["a"]
    assert deaths_in(story, seen) == [1] * (lasts_s >= shown_from_s)
    assert_counted(story, seen, blocks=[0, 3])


@anywhere
@pytest.mark.parametrize("is_replaced", [True, False], ids=["a deploy", "scaling in"])
def test_an_orderly_end_is_no_death(read, at_s, is_replaced):
    story = fleet(Process("p", to_s=at_s), *[Process("q", from_s=at_s - 20)] * is_replaced)
    seen = read(story)["a"]
    assert not deaths_in(story, seen)
    assert_counted(story, seen)


def test_an_agent_that_restarts_in_order_is_no_death(read):
    seen = read(story := fleet(agent_away=((420, 450),)))["a"]
    assert not deaths_in(story, seen)
    assert_counted(story, seen, blocks=[0, 2, 3])


def test_late_data_is_waited_for_by_its_own_cluster(read):
    story = fleet(Process("p", cluster="b", late=((440, 465),)))
    seen = read(story)
    for cluster in story.clusters:
        assert_counted(story, seen[cluster], cluster=cluster)
        assert not deaths_in(story, seen[cluster])


def covers(spans, from_s, to_s):
    return any(start_s <= from_s and to_s <= end_s for start_s, end_s in spans)


def test_an_absent_gauge_is_not_filled_in(read):
    seen = read(fleet(Process("p", lacks_gauge=((400, 500),))))["a"]
    assert len(seen.values("queue", 1)) == pytest.approx(3 * 24 - 10, abs=1)
    assert set(seen.values("queue", 1)) == {DEPTH}
    assert covers(seen.named("queue", 1), 410, 490)
    assert not seen.named("queue", 2)


def test_a_gauge_that_moves_to_a_new_leader_is_not_missing(read, kind):
    """But an export may only have left it out."""
    seen = read(Story((Process("p", lacks_gauge=((340, 9000),)), Process("q", lacks_gauge=((-900, 330),)))))[
        "a"
    ]
    assert seen.values("queue", 2) == [DEPTH] * 24
    assert bool(seen.named("queue", 2)) == (kind in ("sdk", "collector"))


def test_a_stale_sample_is_absent_and_named(read):
    seen = read(fleet(Process("p", stale=((400, 560),))))["a"]
    assert len(seen.values("queue", 1)) == pytest.approx(3 * 24 - 16, abs=2)
    assert covers(seen.named("queue", 1), 420, 550)
    assert covers(seen.named("error", 1), 420, 550)


def test_a_renamed_counter_is_not_read_as_zero(read):
    seen = read(Story((Process("p", renamed_s=400),)))["a"]
    assert len(seen.values("error.unmatched", 2)) == len(seen.values("error", 2))
    assert covers(seen.named("error", 1), 401, 409)
    assert any("No series is named failed_total" in each for each in seen.problems)


@pytest.mark.parametrize("name", ["asked_total", "failed_total", "depth"])
def test_a_name_that_a_deploy_takes_from_one_process_is_named(read, name):
    seen = read(fleet(Process("new", from_s=100, lacks=(name,)), rules=(*RULES, SIZE)))["a"]
    assert any(f"It serves requests without {name}" in each for each in seen.problems)
    assert_counted(fleet(*[Process("new")] * (name == "depth")), seen, blocks=[2, 3])
    assert covers(seen.named("queue", 2), 661, 880) == (name == "depth")


def test_so_is_a_count_of_requests_that_one_process_never_had(read):
    seen = read(fleet(Process("p", lacks=("asked_total", "failed_total")), rules=(*RULES, SIZE)))["a"]
    assert any("It serves requests without asked_total" in each for each in seen.problems)


@pytest.mark.parametrize(
    "lacking",
    [
        [Process("p", from_s=100, lacks=("asked_total", "failed_total", "depth"), job="search")],
        [Process("p", from_s=100, lacks=("served_total", "sent_total", "asked_total", "failed_total"))],
        [Process(f"p{at_s}", from_s=at_s, lacks=("failed_total", "depth")) for at_s in (-900, 100)],
    ],
    ids=["another service", "other work", "a name that only some ever had"],
)
def test_a_name_is_not_asked_of_a_process_that_is_not_like_those_that_have_it(read, lacking):
    seen = read(fleet(*lacking, rules=(*RULES, SIZE)))["a"]
    assert not any("without" in each for each in seen.problems)
    assert not seen.named("queue", 2) and not seen.named("error", 2)


def test_what_is_read_twice_counts_once_or_is_named(read):
    seen = read(story := Story((Process("p", is_doubled=True),)))["a"]
    for block in range(story.blocks):
        assert (
            len(seen.values("error", block)) <= story.requests(block)
            and len(seen.values("queue", block)) <= 24
        )
        if not seen.named("error", block):
            assert_counted(story, seen, blocks=[block])


def test_a_source_that_does_not_say_who_it_is_is_refused(read, kind):
    """A store's `up` says so for it, and so does an SDK's own connection."""
    seen = read(story := Story((Process("p", says_who=False),)))["a"]
    if remedy := {"scraped": "Export process_start_time_seconds", "collector": "its own id"}.get(kind):
        assert any(remedy in each for each in seen.problems)
        for metric in "error", "queue":
            assert not seen.values(metric, 1) and covers(seen.named(metric, 1), 360, 600)
    else:
        assert_counted(story, seen)


@pytest.mark.parametrize("kind", ["sdk"])
@pytest.mark.parametrize("says_who", [True, False])
def test_processes_that_export_one_resource_are_refused(read, says_who):
    story = Story(tuple(Process("p", from_s, says_who=says_who) for from_s in (-1000.25, -996.5)))
    seen = read(story)["a"]
    assert any("export the same resource" in each for each in seen.problems) != says_who
    if says_who:
        assert_counted(story, seen)
    else:
        assert not seen.values("error", 1) and covers(seen.named("error", 1), 360, 600)


@pytest.mark.parametrize("kind", ["scraped"])
def test_a_name_that_moves_is_followed_with_no_death(kind, monkeypatch, tmp_path):
    """The old process idles, and answers on any connection that was kept."""
    old, new = Process("old", idle=((450, math.inf),)), Process("new", 440, idle=((0, 450),))
    dialled = {}

    def there():
        return old if now_s() < 450 else new

    async def fetch(session, *_):
        await asyncio.sleep(0.002)
        return Answer(scraped.page(dialled.setdefault(session, there()), now_s()), "text/plain", None)

    async def places(_):
        return {(there().address, 80, "/metrics", "")}

    async def main():
        scraped.answer_with(fetch, monkeypatch)
        monkeypatch.setattr("switchback.agent.series.scraper._places", places)
        servers = Servers(story, monkeypatch, tmp_path)
        scraping = Scraping(("http://shop:80/metrics",), (), (), EVERY_S * 10**6)
        await scraped.run_agent(servers, *story.agent_runs, scraping)
        return servers.seen["a"]

    story = Story((old, new))
    assert_counted(story, seen := simulate(main()), blocks=[0, 2, 3])
    assert not deaths_in(story, seen)


@pytest.mark.parametrize("kind", ["scraped"])
@pytest.mark.parametrize("at_s", [450, 453, 456])
def test_an_orderly_end_is_no_death_under_a_list_at_a_url(read, monkeypatch, at_s):
    """Each process lives for two seconds after it leaves the list."""
    monkeypatch.setattr(Process, "is_listed", lambda each, now_s: each.from_s <= now_s < each.to_s - 2)
    story = Story((Process("p", to_s=at_s), Process("q", from_s=at_s - 12)), 2)
    assert not deaths_in(story, read(story)["a"])


def at(block, offset_s):
    return block * BLOCK_S + offset_s


def test_deploys_scaling_in_and_a_reboot_ship(judge):
    """Each treated block does without an idle process. The first host reboots with the agent."""
    deployed = (Process(f"v{n}", at(4 * n, 140) - 700 * (not n), at(4 * n + 4, 170)) for n in range(4))
    spare = (Process(f"s{b}", at(b, 2), at(b + 1, 25), pace=0) for b in range(BLOCKS) if b not in TREATED)
    rebooted = Process("host", to_s=at(5, 100)), Process("host", from_s=at(5, 160))
    found = judge(fleet(*deployed, *spare, *rebooted, agent_away=((at(5, 103), at(5, 165)),)))
    assert found.headline.startswith("Ship it."), (found.headline, found.reasons)


@pytest.mark.parametrize("fault", ["crash", "outage"])
def test_deaths_under_treatment_do_not_ship(judge, fault):
    """They fall in the washout, so the kept windows are whole."""
    starts_s = [-1000.25, *(at(block, 13) for block in TREATED)]
    lives = zip(starts_s, [*(each - 3 for each in starts_s[1:]), math.inf], strict=True)
    crashing = [Process("p", from_s, to_s, "crash") for from_s, to_s in lives]
    failing = Process("p", outages=tuple((at(block, 5), at(block, 50)) for block in TREATED))
    found = judge(Story((Process("steady"), *(crashing if fault == "crash" else [failing]))))
    assert found.verdict == "withheld", found.headline
    assert "8 under treatment, 0 under control" in " ".join(found.reasons)


SIZED = f"""{METRICS}
size = {{ better = "lower", series = "sent_total", per = "served_total", counter = "added", margin = 1 }}
"""


@pytest.mark.parametrize("lacks", [(), ("served_total", "sent_total"), ("sent_total",)])
def test_a_guardrail_that_a_deploy_renames_on_one_process_does_not_ship(judge, lacks):
    """Both arms lack it alike."""
    found = judge(fleet(Process("new", from_s=400, lacks=lacks)), SIZED)
    assert found.verdict == ("withheld" if lacks else "better"), found.headline
    assert ("from whose series size cannot be made" in " ".join(found.reasons)) == bool(lacks)


def test_an_idle_replica_that_has_yet_to_show_its_counters_ships(judge):
    found = judge(fleet(Process("spare", from_s=700, pace=0, lacks=("asked_total", "failed_total"))))
    assert found.verdict == "better", (found.headline, found.reasons)


@pytest.mark.parametrize("gauge", ["mean", "sum"])
def test_a_gauge_that_one_process_lacks_under_treatment_does_not_ship(judge, gauge):
    spans = tuple((at(block, 5), at(block + 1, 5)) for block in TREATED)
    found = judge(fleet(Process("p", lacks_gauge=spans)), METRICS.replace('"mean"', f'"{gauge}", margin = 1'))
    assert found.verdict == "withheld", found.headline
