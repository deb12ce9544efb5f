"""Which resources the OTLP port takes for one source, and what it does when an export comes twice."""

import asyncio
import contextlib
import json
import math
from collections import Counter, defaultdict
from unittest.mock import Mock

import pytest

from switchback.agent.series.receiver import Receiver, _Line
from switchback.agent.series.source import Source
from switchback.errors import InputError, UnavailableError
from tests.agent.series.meters import NODE, PYTHON, counter, level, request, us
from tests.agent.series.test_gauges import MEMORY
from tests.agent.series.test_increases import ONE
from tests.agent.series.test_outages import Line, experiment

TIMES_S, FINE_S, ID = (10, 20, 30, 40), 123e-6, {"service.instance.id": "a"}


@pytest.fixture
def line(monkeypatch, tmp_path):
    monkeypatch.setattr("switchback.agent.series.sources.CLOSE_TIMEOUT_S", 0)
    return Line(monkeypatch, tmp_path)


@pytest.fixture
def port(monkeypatch, line):
    """Takes requests, each with its time, and returns the valid count and what is named before 40 s."""
    stored, cut = Counter(), Source.cut

    def count(source, rows, *more):
        for name, values in (pair for each in rows for pair in each.columns.items()):
            stored[name] += sum(map(math.isfinite, values))
        cut(source, rows, *more)

    async def run(requests, rule=ONE, **told):
        line.now_s, granted = 0, experiment("e", rule, 0, 90)
        line.grant(own := line.source(), granted)
        running = asyncio.create_task((receiver := Receiver(own, line.sources)).run())
        await asyncio.sleep(0)
        for line.now_s, body, *direct in requests:
            sent, connection = json.dumps(body).encode(), direct[0] if direct else None
            taking = asyncio.create_task(receiver._take_all(sent, True, connection, False))
            while not taking.done():
                for source in line.sources.open:
                    line.grant(source, granted, **told)
                await asyncio.sleep(0)
            with contextlib.suppress(InputError, UnavailableError):
                await taking
            for source in line.sources.open:
                line.grant(source, granted, **told)
                source.rest(patience_us=None)
        receiver.stop()
        await running
        return stored[rule.metric], [span for span in line.named(rule.metric) if span[0] < 40]

    monkeypatch.setattr(Source, "cut", count)
    return lambda *given, **told: asyncio.run(run(*given, **told))


def part(at_s, routes, delta, resource, *, pace=10, late_s=0.0, start_s=0.0):
    """Each route has `pace` requests in each interval."""
    span = (at_s - 10 + (late_s if at_s > 10 else start_s) if delta else start_s), at_s + late_s
    points = ((*span, pace if delta else pace * at_s // 10, {"route": each}) for each in routes)
    return at_s + 0.1, request(counter("asked_total", *points, delta=delta), **resource)


def copies(cuts, delta, resource, late_s=0.0):
    """`cuts` are the requests of one export: each has its Collector, and then its routes."""
    return [
        part(at_s, routes, delta, resource | {"via": via}, late_s=late_s, start_s=late_s)
        for turn, at_s in enumerate(TIMES_S)
        for via, *routes in cuts[:: -1 if turn % 2 else 1]
    ]


def direct(requests):
    """Each resource comes over a connection of its own, straight from its SDK."""
    lines = defaultdict(lambda: _Line(Mock(is_closing=lambda: False)))
    return [(at_s, body, lines[str(body["resourceMetrics"][0]["resource"])]) for at_s, body in requests]


def assert_refused(outcome):
    count, named = outcome
    assert not count and named[0][0] <= 10 and named[0][1] >= 40


CUTS = [["xabc", "yabc"], ["xab", "yab", "xc", "yc"], ["xabc", "ya", "ybc"], ["xa", "yc", "xc", "ya"]]
both = pytest.mark.parametrize("delta", [False, True])


@both
@pytest.mark.parametrize("cuts", CUTS, ids=str)
@pytest.mark.parametrize(
    ("resource", "late_s"),
    [(NODE | ID, 0), (PYTHON | ID, FINE_S), (PYTHON, FINE_S), (NODE, 0)],
    ids=["rounded", "fine", "no id", "rounded, no id"],
)
def test_what_comes_through_two_collectors_is_named_and_never_counted_twice(
    port, resource, late_s, cuts, delta
):
    count, named = port(copies(cuts, delta, resource, late_s))
    routes = {route for each in cuts for route in each[1:]}
    assert count <= 40 * len(routes) and named == [(0, named[-1][1])] and named[-1][1] >= 40


@both
@pytest.mark.parametrize("how", [{}, {"pace": 30}, {"late_s": 0.005}], ids=str)
def test_providers_with_one_id_are_named_however_alike(port, how, delta):
    requests = [
        part(at_s, "a", delta, NODE | ID | {"tenant": tenant}, **its)
        for at_s in TIMES_S
        for tenant, its in (("s", {}), ("t", how))
    ]
    count, named = port(requests)
    assert count <= 10 and named == [(0, named[-1][1])] and named[-1][1] >= 40


@both
def test_providers_with_ids_of_their_own_both_count_however_alike(port, delta):
    requests = [
        part(at_s, "a", delta, NODE | {"service.instance.id": each}) for at_s in TIMES_S for each in "st"
    ]
    assert port(direct(requests) if delta else requests) == (80, [])


@both
def test_resources_with_no_id_are_sources_of_their_own(port, delta):
    requests = [
        part(at_s, "a", delta, NODE | {"process.pid": str(pid)}, late_s=pid / 100, start_s=pid / 100)
        for at_s in TIMES_S
        for pid in (1, 2)
    ]
    assert port(direct(requests)) == (80, [])


@both
@pytest.mark.parametrize("resource", [PYTHON | ID, PYTHON], ids=["an id", "none"])
def test_the_very_same_export_is_a_retry(port, resource, delta):
    requests = copies(["xabc", "xabc"], delta, resource, FINE_S)
    assert port(requests if resource != PYTHON and not delta else direct(requests)) == (120, [])


def test_exports_that_are_spread_over_two_collectors_are_counted_or_named_once(port):
    vias = zip(TIMES_S, "xyxy", strict=True)
    count, named = port([part(at_s, "a", False, NODE | ID | {"via": via}) for at_s, via in vias])
    assert count == 10 and named[0][0] <= 10 and named[0][1] >= 40


@pytest.mark.parametrize(
    ("sdk", "start_s"),
    [(PYTHON, FINE_S), (NODE, 0)],
    ids=["fine", "rounded"],
)
def test_a_process_with_no_id_that_is_spread_over_two_collectors_is_not_counted_twice(port, sdk, start_s):
    vias = zip(TIMES_S, "xyxy", strict=True)
    assert_refused(port([part(at_s, "a", False, sdk | {"via": via}, start_s=start_s) for at_s, via in vias]))


@pytest.mark.parametrize("own", ["process.pid", "k8s.pod.name", "container.id"])
def test_processes_that_say_they_are_two_both_count_though_they_share_every_millisecond(port, own):
    requests = [part(at_s, "a", False, NODE | {own: each}) for at_s in TIMES_S for each in "12"]
    assert port(direct(requests)) == (80, [])


def test_hosts_that_share_one_start_by_chance_both_count(port):
    def export(at_s, host):
        points = (1, at_s + host, at_s, {"route": "a"}), (2 + host, at_s + host, at_s, {"route": "b"})
        return at_s + host + 0.1, request(counter("asked_total", *points), **NODE | {"host.name": str(host)})

    assert port(direct(export(at_s, host) for at_s in TIMES_S for host in (0, 1))) == (160, [])


def test_a_process_with_no_id_that_moves_to_another_collector_is_refused(port):
    vias = zip(TIMES_S, "xyyy", strict=True)
    assert_refused(
        port([part(at_s, "a", False, PYTHON | {"via": via}, start_s=FINE_S) for at_s, via in vias])
    )


@both
def test_providers_with_one_resource_that_count_alike_in_the_same_millisecond_are_named(port, delta):
    """A Collector's deltas are refused."""
    count, named = port([part(at_s, "a", delta, NODE | ID) for at_s in TIMES_S for _ in range(2)])
    assert count == (0 if delta else 40) and named[0][0] <= 0.1 and named[0][1] >= 40


@pytest.mark.parametrize("ids", ["ab", "aa"], ids=["a proxy", "workers with one id"])
def test_open_connections_show_several_writers_unless_they_also_carry_other_sources(port, ids):
    """Two processes use two connections by turns."""
    lines = [_Line(Mock(is_closing=lambda: False)) for _ in ids]
    requests = [
        (
            *part(at_s, "a", False, NODE | {"service.instance.id": own}, late_s=index / 100),
            lines[index ^ turn % 2],
        )
        for turn, at_s in enumerate(TIMES_S)
        for index, own in enumerate(ids)
    ]
    count, named = port(requests)
    assert (count, bool(named)) == ((80, False) if ids == "ab" else (10, True))


@pytest.mark.parametrize(
    "resource",
    [NODE | ID, PYTHON, NODE],
    ids=["an id", "fine times", "neither"],
)
def test_a_gauge_alone_that_comes_through_two_collectors_is_named(port, resource):
    late_s = FINE_S * (resource is PYTHON)
    requests = [
        (at_s + 0.1, request(level("memory.bytes", at_s + late_s, 5), via=via, **resource))
        for at_s in TIMES_S
        for via in "xy"
    ]
    count, named = port(requests, MEMORY)
    assert count <= 30 and named and named[0][0] <= 10 and named[0][1] >= 40


def test_an_exporter_that_another_agent_owns_is_named(port, line):
    line.keep_up()
    count, named = port([part(at_s, "a", False, NODE | ID) for at_s in TIMES_S], uncounted_from_us=None)
    assert not count and named == [(10, 40)]
    states = [report.state for _, report in line.sent if report and report.state]
    assert any("its own service.instance.id" in each.text for state in states for each in state.problems)


def test_what_the_port_s_last_stream_may_have_counted_under_another_name_is_not_counted_again(port):
    requests = [part(at_s, "a", False, NODE | ID, start_s=-5) for at_s in TIMES_S]
    assert port(requests, away_from_us=us(-2))[0] == 30


@both
def test_a_port_tells_the_servers_once_it_has_taken_a_delta(port, line, delta):
    port([part(10, "a", delta, NODE | ID)])
    told = {report.state.takes_deltas_for for _, report in line.sent if report and report.state}
    assert told - {""} == ({"p"} if delta else set())


def test_a_port_takes_no_more_exporters_than_it_has_descriptors_for(port, monkeypatch):
    monkeypatch.setattr("switchback.agent.series.receiver.getrlimit", lambda _: (10, 10))
    count, named = port(direct(part(10, "a", True, NODE | {"service.instance.id": each}) for each in "stu"))
    assert count == 20 and named
