"""An export that comes through two Collectors counts once, and two that only look alike both count."""

import asyncio
import contextlib
import json
from collections import Counter

import pytest

from switchback.agent.series.copies import Copies
from switchback.agent.series.otlp import by_source, exports_of, parse_export
from switchback.agent.series.receiver import Receiver
from switchback.agent.series.rules import rules_of
from switchback.agent.series.source import Source
from switchback.errors import InputError
from tests.agent.series.meters import counter, level, request, us
from tests.agent.series.test_first_values import NODE, PYTHON
from tests.agent.series.test_gauges import MEMORY
from tests.agent.series.test_increases import ONE
from tests.agent.series.test_known_issues import same_bytes_as
from tests.agent.series.test_outages import Line, experiment

TIMES_S, FINE_S, ID = (10, 20, 30, 40), 123e-6, {"service.instance.id": "a"}


@pytest.fixture
def port(monkeypatch, tmp_path):
    """Takes requests, each with its time, and returns the count and the spans that are named before 40 s."""
    monkeypatch.setattr("switchback.agent.series.source.CLOSE_TIMEOUT_S", 0)
    line, stored, cut, granted = (
        Line(monkeypatch, tmp_path),
        Counter(),
        Source.cut,
        experiment("e", ONE, 0, 90),
    )

    def count(source, rows, *more):
        stored.update(one=sum(len(each.columns.get("one", ())) for each in rows))
        cut(source, rows, *more)

    async def run(requests):
        line.now_s = 0
        line.grant(own := line.source(), granted)
        running = asyncio.create_task((receiver := Receiver(own, line.sources)).run())
        await asyncio.sleep(0)
        for line.now_s, body in requests:
            taking = asyncio.create_task(receiver._take_all(json.dumps(body).encode(), True, None, False))
            while not taking.done():
                for source in line.sources.open:
                    line.grant(source, granted)
                await asyncio.sleep(0)
            with contextlib.suppress(InputError):
                await taking
        receiver.stop()
        await running
        return stored["one"], [span for span in line.named("one") if span[0] < 40]

    monkeypatch.setattr(Source, "cut", count)
    return lambda requests: asyncio.run(run(requests))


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


SAME_CUTS, OTHER_CUTS = (
    [["xabc", "yabc"], ["xab", "yab", "xc", "yc"]],
    [["xabc", "ya", "ybc"], ["ya", "xab", "xc", "ybc"]],
)


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize("cuts", SAME_CUTS, ids=str)
def test_identical_copies_count_once(port, cuts, delta):
    assert port(copies(cuts, delta, PYTHON | ID, FINE_S)) == (120, [])


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize("cuts", SAME_CUTS, ids=str)
def test_identical_copies_with_rounded_times_count_once(port, cuts, delta):
    assert port(copies(cuts, delta, NODE | ID)) == (120, [])


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize("cuts", OTHER_CUTS, ids=str)
@pytest.mark.parametrize(
    ("resource", "late_s"),
    [(NODE | ID, 0), (PYTHON | ID, FINE_S), (PYTHON, FINE_S)],
    ids=["rounded", "fine", "no id"],
)
def test_what_only_may_be_a_copy_is_named_and_never_counted_twice(port, resource, late_s, cuts, delta):
    count, named = port(copies(cuts, delta, resource, late_s))
    assert 0 < count <= 120 and named == [(0, named[-1][1])] and named[-1][1] >= 40


def test_copies_whose_first_parts_do_not_overlap_are_joined_later(port):
    count, named = port(copies(["xa", "yc", "xc", "ya"], False, PYTHON | ID, FINE_S))
    assert count == 80 and named


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize(("sdk", "late_s"), [(NODE, 0), (PYTHON, FINE_S)], ids=["two providers", "regrouped"])
def test_resources_with_one_id_and_one_time_both_count_once_a_value_has_differed(port, sdk, late_s, delta):
    def both(at_s, tenant, pace):
        resource = sdk | ID | {"tenant": tenant}
        _, equal = part(at_s, "a", delta, resource, late_s=late_s)
        _, own = part(at_s, "b", delta, resource, late_s=late_s, pace=pace if at_s == 10 or not delta else 10)
        return at_s + 0.1, {"resourceMetrics": equal["resourceMetrics"] + own["resourceMetrics"]}

    requests = [both(at_s, *each) for at_s in TIMES_S for each in (("s", 10), ("t", 20))]
    assert port(requests) == (170 if delta else 200, [])


@pytest.mark.parametrize("delta", [False, True])
@pytest.mark.parametrize("how", [{"pace": 30}, {"late_s": 0.001}], ids=str)
def test_providers_that_were_taken_for_copies_are_parted_and_that_time_is_named(port, how, delta):
    def requests(until_s):
        for at_s in range(10, until_s + 1, 10):
            yield part(at_s, "a", delta, NODE | ID | {"tenant": "s"})
            yield part(at_s, "a", delta, NODE | ID | {"tenant": "t"}, **(how if at_s > 10 else {}))

    count, named = port(requests(40))
    assert count == 40 + how.get("pace", 10) * (3 if delta else 2) and named == [(0, 20)]


@same_bytes_as("copies, or retries")
@pytest.mark.parametrize("tenants", ["st", "ss"])
def test_providers_with_one_id_that_count_alike_in_the_same_millisecond_both_count(port, tenants):
    requests = [part(at_s, "a", True, NODE | ID | {"tenant": each}) for at_s in TIMES_S for each in tenants]
    count, named = port(requests)
    assert count == 80 or named


@pytest.mark.parametrize("delta", [False, True])
def test_providers_with_ids_of_their_own_both_count_however_alike(port, delta):
    requests = [
        part(at_s, "a", delta, NODE | {"service.instance.id": each}) for at_s in TIMES_S for each in "st"
    ]
    assert port(requests) == (80, [])


def test_copies_of_deltas_that_have_lost_an_attribute_are_still_copies(port):
    requests = [
        part(at_s, "a", True, PYTHON | ID | {"via": via}, late_s=FINE_S, pace=pace)
        for at_s in TIMES_S
        for via, pace in (("x", 3), ("y", 3), ("x", 4), ("y", 4))
    ]
    assert port(requests) == (28, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No point comes twice.")
def test_exports_that_are_spread_over_two_collectors_count_once(port):
    vias = zip(TIMES_S, "xyxy", strict=True)
    requests = [part(at_s, "a", False, NODE | ID | {"via": via}) for at_s, via in vias]
    assert port(requests)[0] <= 40


def repeated(resource, start_of, *names):
    """How many points are taken for copies in the second of two resources, whose gauges are equal."""
    copies, rules = Copies(), rules_of(frozenset([ONE, MEMORY]))
    for index, db in enumerate("ab"):
        counters = (counter(name, (start_of(index), 10 + FINE_S, 7)) for name in names)
        body = request(level("memory.bytes", 10 + FINE_S, 10), *counters, db=db, **resource)
        found = by_source(parse_export(json.dumps(body).encode(), True, rules.names))
        exports = {name: exports_of(each, rules, us(10)) for name, each in found.items()}
        (likeness,) = copies.compare(found, exports).values()
    return sum(map(len, likeness.repeated.values()))


def test_equal_gauges_are_copies_only_beside_an_equal_count():
    assert repeated(PYTHON | ID, lambda index: index, "asked_total") == 0
    assert (
        repeated(PYTHON | ID, lambda _: 0, "asked_total") == repeated(NODE, lambda _: 0, "asked_total") == 2
    )


@same_bytes_as("equal gauges that a Collector has regrouped")
def test_a_gauge_alone_that_comes_through_two_collectors_is_named():
    assert repeated(NODE, lambda _: 0)
