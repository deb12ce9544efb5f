"""What says who a source is, and what `create --check` makes of one that does not."""

import json
from unittest.mock import Mock

import pytest

from switchback.agent.preview import previews
from switchback.agent.series import identity
from switchback.agent.series.fetch import Answer
from switchback.agent.series.receiver import Receiver, _Line
from switchback.agent.series.scraper import _page
from tests.agent.series.meters import Bench, T, counter, gauge, level, ratio, request, rules, us
from verification.simulation.loop import simulate

ONE, MEMORY, ID = ratio("m", "asked", "asked"), gauge("m", "memory"), {"service.instance.id": "a"}
FEDERATED = f'asked_total{{instance="a"}} 5 {T}000\nprocess_start_time_seconds{{instance="a"}} {T} {T}000\n'


@pytest.mark.parametrize(
    ("text", "why"),
    [
        ("asked_total 5\n", identity.NO_START),
        (f"asked_total 5\nprocess_start_time_seconds {T}\n", ""),
        (f"asked_total 5\nshop_process_start_time_seconds {T}\n", ""),
        (f"asked_total 5\nasked_created {T}\n", ""),
        ("asked_total 5\nnode_uptime_seconds 9\n", identity.NO_START),
        (
            'asked_total 5\nprocess_uptime_seconds{p="a"} 9\nprocess_uptime_seconds{p="b"} 7\n',
            identity.NO_START,
        ),
        (FEDERATED, identity.NOT_FEDERATED),
        (f'{FEDERATED}up{{instance="b"}} 1 {T}000\n', identity.NOT_FEDERATED),
        (f'{FEDERATED}up{{instance="a"}} 1 {T}000\n', ""),
    ],
)
def test_the_check_refuses_a_page_that_does_not_say_though_another_does(text, why):
    bodies = text, f"asked_total 5\nprocess_start_time_seconds {T}\n"
    pages = [(_page(Answer(each.encode(), "text/plain", None), rules(ONE)), rules(ONE)) for each in bodies]
    (found,) = previews([ONE], pages, [], 0)
    assert found.problem.removesuffix(".") == why and found.sources == 2


def test_a_page_that_no_metric_reads_need_not_say():
    assert not _page(Answer(b"other_total 5\n", "text/plain", None), rules(ONE)).unidentified


CUMULATIVE, DELTA, GAUGE = (
    counter("asked", (0, 9, 5)),
    counter("asked", (0, 9, 5), delta=True),
    level("memory", 9, 5),
)


@pytest.mark.parametrize(
    ("rule", "metrics", "resource", "way", "why"),
    [
        (ONE, [CUMULATIVE], ID, "relayed", ""),
        (ONE, [CUMULATIVE], {}, "relayed", identity.NO_ID),
        (ONE, [CUMULATIVE], {}, "reconnecting", identity.NO_ID),
        (ONE, [DELTA], {}, "direct", ""),
        (ONE, [DELTA], ID, "relayed", identity.RELAYED_DELTAS),
        (MEMORY, [GAUGE], {}, "direct", ""),
        (MEMORY, [GAUGE], ID, "relayed", identity.UNDATED),
        (MEMORY, [GAUGE, CUMULATIVE], ID, "relayed", ""),
        (MEMORY, [GAUGE, level("up", 9, 1)], ID, "relayed", ""),
    ],
)
def test_the_check_refuses_an_export_that_does_not_say(rule, metrics, resource, way, why):
    async def parsed(_, parse):
        return parse()

    sources = Mock(parsed=parsed)
    sources.link_config.clock.wall_us = lambda: us(10)
    receiver, line = (
        Receiver(None, sources),
        None if way == "relayed" else _Line(Mock(), is_kept=way == "direct"),
    )
    receiver._latest.append((json.dumps(request(*metrics, **resource)).encode(), True, line))
    (found,) = previews([rule], simulate(receiver.sample(rules(rule))), [], 0)
    assert found.problem.removesuffix(".") == why


@pytest.mark.parametrize("restarts", [False, True])
def test_a_counter_s_own_start_shows_a_restart(restarts):
    bench = Bench(ONE, asks_who=True)
    for at_s in range(0, 100, 10):
        start_s = 45 if restarts and at_s > 45 else -500
        bench.scrape(at_s, f"asked_total {at_s - start_s}\nasked_created {T + start_s}")
    assert bool(bench.unread) == restarts and bench.included("m")[0] == (80 if restarts else 90)


@pytest.mark.parametrize("leaves_s", [35, 60, 999])
def test_a_dead_container_s_last_sample_is_not_in_a_sum(leaves_s):
    bench = Bench(gauge("m", "container_memory"), uncounted_from_s=0, asks_who=True)
    for at_s in range(0, 200, 5):
        text = f'container_memory{{id="a"}} 100 {us(at_s) // 1000}\n'
        text += f'container_memory{{id="b"}} 60 {us(min(at_s, 20)) // 1000}\n' * (at_s < leaves_s)
        bench.scrape(at_s, text)
    assert bench.values["m"][0] == [160] * 25 + [100] * 75 and not bench.named("m")
    assert bench.watermark_us == us(195), "No block waits for it."


def test_a_process_that_is_sampled_more_slowly_than_its_neighbour_is_not_stale():
    bench = Bench(MEMORY, uncounted_from_s=0)
    for at_s in range(0, 400, 5):
        lines = (
            f'memory{{instance="{every_s}"}} 5 {us(at_s - at_s % every_s) // 1000}\n' for every_s in (5, 60)
        )
        bench.scrape(at_s, "".join(lines))
    assert len(bench.values["m"][2]) + len(bench.excluded["m"][2]) == 200 and not bench.named("m")


@pytest.mark.parametrize(("run_id", "has_died"), [("", True), ("a" * 40, False)])
def test_a_server_whose_counters_all_begin_again_has_died_unless_its_run_id_stays(run_id, has_died):
    """Its exporter's start says nothing of it."""
    bench = Bench(ratio("m", "db_asked", "db_asked"), asks_who=True)
    for at_s in range(0, 100, 10):
        text = f'db_up 1\ndb_instance_info{{run_id="{run_id}"}} 1\ndb_asked_total {at_s - 45 * (at_s > 45)}'
        bench.scrape(at_s, text, -50.5)
    assert bool(bench.unread) == has_died and bench.named("m") == [(40, 50)]
