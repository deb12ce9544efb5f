"""A source's watermark passes a time only if that is counted, excluded or named. The test is its server."""

import asyncio
import json
from collections import deque
from random import Random
from unittest.mock import AsyncMock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from switchback.agent.series import receiver
from switchback.agent.series.cadence import Cadence
from switchback.agent.series.duplicate_targets import DuplicateTargets
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.points import Reading
from switchback.agent.series.share import Share
from switchback.agent.series.source import Source
from switchback.agent.series.sources import Sources
from switchback.agent.stream import new_spool
from switchback.clock import Interval, TimeBounds
from switchback.errors import UnavailableError
from switchback.node.link.config import LinkConfig
from switchback.node.link.link import Link
from switchback.node.spool.folder import MemoryFolder
from switchback.spans import union
from switchback.wire.messages import ExperimentGrant, Grant, GrantedRun
from switchback.wire.series import UNTIL_READ_US
from tests.agent.series.meters import S, T, counter, exports, ratio, request, us
from tests.agent.series.test_increases import ONE, SEEN

OTHER = ratio("other", "other", "other")


def experiment(name, rule, at_s, until_s):
    """Its blocks last 10 s from second 0. A grant at `at_s` reaches to `until_s`."""
    first = max(at_s - 10, 0) // 10
    run = GrantedRun(1, first, bytes(until_s // 10 - first), ({}, {}), (rule,) if rule else ())
    return ExperimentGrant(name, us(0), 10 * S, 900 * S, us(until_s), False, (run,))


class Line:
    """Between an agent's sources and their server. It is their clock too."""

    def __init__(self, monkeypatch, folder):
        self.now_s, self.sent, cut = -20, [], Source.cut

        def record(source, rows, seen, watermark_us):
            self.sent.append((watermark_us, seen.report.source if seen.report else None))
            cut(source, rows, seen, watermark_us)

        async def never(*_):
            await asyncio.Event().wait()

        self.is_up = True
        monkeypatch.setattr(Source, "cut", record)
        monkeypatch.setattr(Link, "connected", property(lambda _: self.is_up))
        self.keep_up = lambda: monkeypatch.setattr(Link, "caught_up", True)
        self.sources = Sources(
            LinkConfig("c", "token", ("127.0.0.1:1",), never, self, Random(0)), folder, "p"
        )

    def monotonic_us(self):
        return round((self.now_s + 1000) * S)

    def wall_us(self):
        return us(self.now_s)

    def source(self):
        return Source(
            self.sources, new_spool(self.sources.link_config, MemoryFolder(), "0" * 32, "t", "source")
        )

    def grant(self, source, *experiments, **more):
        self.is_up = True
        source.on_time_bounds(TimeBounds(self.monotonic_us(), Interval(self.wall_us(), self.wall_us()), 0))
        grant = Grant(source.spool.origin.stream, 1, experiments, **{"uncounted_from_us": us(-600)} | more)
        source.link.take_grant(grant, self.monotonic_us())

    def scrape(self, source, until_s, is_answered):
        """If it is not answered, it finds the connection broken after 10 s."""
        began_s = self.now_s
        while self.now_s < until_s:
            self.is_up = is_answered or self.now_s < began_s + 10
            self.now_s += 1
            if (rules := source.rules).rules:
                page = parse_exposition(f"asked_total {self.now_s + 20}".encode(), rules)
                asyncio.run(source.see(Reading(page, *[self.wall_us()] * 2, (0, 0), True), rules, 30 * S))
                asyncio.run(source.settle())
            else:
                source.rest(patience_us=0)
            if is_answered:
                source.on_ack(source.spool.progress.next_seq)

    @property
    def watermark_s(self):
        return round(max((watermark_us for watermark_us, _ in self.sent), default=0) / S - T)

    def named(self, metric):
        reports = [report for _, report in self.sent if report]
        uncertain = [(e.from_us, e.to_us) for each in reports for e in each.uncertain if e.metric == metric]
        spans = union(uncertain, *(each.unread for each in reports))
        return [(max(round(start / S - T), 0), round(end / S - T)) for start, end in spans if end > us(0)]


@pytest.fixture
def line(monkeypatch, tmp_path):
    return Line(monkeypatch, tmp_path)


@pytest.mark.parametrize("has_ended", [False, True])
def test_the_time_past_a_stale_grant_is_waited_for_and_then_named(line, has_ended):
    line.grant(source := line.source(), experiment("e", ONE, 0, 30))
    line.scrape(source, 55, is_answered=True)
    assert line.watermark_s == 30
    line.grant(source, *[experiment("e", ONE, 55, 90)] * (not has_ended))
    assert line.watermark_s == 55 or has_ended
    assert line.named("one") == [(30, 55)]


@pytest.mark.parametrize("before", ["nothing", "no series", "other series"])
def test_an_experiment_that_begins_while_it_is_cut_off_waits_and_then_names_it(line, before):
    rule = OTHER if before == "other series" else None
    old = [experiment("old", rule, 0, 900)] * (before != "nothing")
    line.grant(source := line.source(), *old)
    line.scrape(source, -5, is_answered=True)
    line.scrape(source, 45, is_answered=False)
    assert line.watermark_s < 0
    line.grant(source, *old, experiment("e", ONE, 45, 90))
    assert line.named("one") == [(0, 45)] and not line.named("other")
    line.scrape(source, 50, is_answered=True)
    assert line.watermark_s == 50


def test_an_experiment_that_begins_and_ends_while_it_is_cut_off_names_it(line):
    line.grant(source := line.source())
    line.scrape(source, 45, is_answered=False)
    line.grant(source)
    assert line.named("one") == [(0, 45)]


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_source_that_has_its_schedule_names_nothing(line, is_cut_off):
    line.grant(source := line.source(), experiment("e", ONE, 0, 60))
    line.scrape(source, 45, is_answered=not is_cut_off)
    assert line.watermark_s == 45 or is_cut_off
    line.grant(source, experiment("e", ONE, 45, 90))
    assert line.watermark_s == 45 and not line.named("one")


@pytest.mark.parametrize("has_stopped_too", [False, True])
def test_a_target_that_outlives_its_agent_is_named_until_it_is_read(line, has_stopped_too):
    line.grant(source := line.source(), experiment("e", ONE, 0, 60))
    line.scrape(source, 5, is_answered=True)
    if has_stopped_too:
        source.meter.note_refusal(us(5))
    source.end("handed_over")
    assert line.named("one") == [(5, 905 if has_stopped_too else round(UNTIL_READ_US / S - T))]


def test_deltas_that_are_refused_while_no_server_answers_are_named(line, monkeypatch):
    monkeypatch.setattr(receiver, "_GRANT_WITHIN_S", 0)
    monkeypatch.setattr("switchback.agent.series.sources.CLOSE_TIMEOUT_S", 0)

    async def export():
        line.grant(own := line.source(), granted := experiment("e", ONE, 0, 60))
        running = asyncio.create_task((port := receiver.Receiver(own, line.sources)).run())
        await asyncio.sleep(0)
        line.grant(*line.sources.open, granted)
        line.now_s, body = 25, json.dumps(request(counter("asked_total", (15, 25, 7), delta=True)))
        with pytest.raises(UnavailableError):
            await port._take_all(body.encode(), True, None, False)
        port.stop()
        await running

    asyncio.run(export())
    assert line.named("one") == [(15, 25)]


@pytest.mark.parametrize("away_from_s", [None, 22])
def test_a_port_that_comes_back_names_the_time_in_which_it_took_no_export(line, monkeypatch, away_from_s):
    monkeypatch.setattr("switchback.agent.series.sources.CLOSE_TIMEOUT_S", 0)

    async def run():
        line.now_s = 27
        running = asyncio.create_task((port := receiver.Receiver(line.source(), line.sources)).run())
        await asyncio.sleep(0)
        granted = experiment("e", ONE, 27, 60)
        line.grant(*line.sources.open, granted, away_from_us=away_from_s and us(away_from_s))
        port.stop()
        await running

    asyncio.run(run())
    assert line.named("one") == [(22, 27)] * bool(away_from_s)


@pytest.mark.parametrize("rule", [ONE, SEEN], ids=["added", "observed"])
@pytest.mark.parametrize("exports_s", [(25,), (25, 35, 45)])
@pytest.mark.parametrize("first_export", [None, "unheard", "refused", "unwanted"])
def test_a_first_value_follows_its_declaration_though_the_port_may_have_missed_an_export(
    line, monkeypatch, first_export, exports_s, rule
):
    """The series begins at second 14. It has an export at second 25, and may have had one at 15."""
    monkeypatch.setattr("switchback.agent.series.sources.CLOSE_TIMEOUT_S", 0)
    headers = {"Content-Type": "application/json", "User-Agent": "OTel-OTLP-Exporter-Python"}
    posted = make_mocked_request("POST", "/v1/metrics", headers)
    granted = experiment("e", rule, 0, 60)

    async def export(port, at_s):
        body = request(counter("asked_total", (14, at_s, 50_000)), **{"telemetry.sdk.language": "python"})
        monkeypatch.setattr(receiver, "read_body", AsyncMock(return_value=json.dumps(body).encode()))
        line.now_s, exporting = at_s, asyncio.create_task(port._export(posted))
        while not exporting.done():
            for source in line.sources.open:
                line.grant(source, granted)
            await asyncio.sleep(0)
        await exporting

    async def run():
        line.now_s = 20 if first_export == "unheard" else 0
        port = receiver.Receiver(own := line.source(), line.sources)
        running = asyncio.create_task(port.run())
        await asyncio.sleep(0)
        if first_export == "refused":
            with pytest.raises(UnavailableError):
                await export(port, 15)
        elif first_export == "unwanted":
            line.grant(own)
            line.now_s, body = 15, json.dumps(request(counter("asked_total", (14, 15, 50_000))))
            await port._take_all(body.encode(), True, None, False)
        line.grant(own, granted)
        for at_s in exports_s:
            await export(port, at_s)
        port.stop()
        await running

    asyncio.run(run())
    ends_s = [to_s for from_s, to_s in line.named("one") if from_s <= 14]
    assert (25 in ends_s if len(exports_s) > 1 else any(to_s >= 25 for to_s in ends_s)) == (rule is SEEN)


def exported_once(line, count, rule=ONE):
    """A process adds to a counter just before its only export, at second 5."""
    line.grant(source := line.source(), experiment("e", rule, 0, 30))
    line.now_s, body = 5, request(counter("asked_total", (4.999, 5, count), delta=True))
    (export,) = exports(body, source.rules)
    asyncio.run(source.see(Reading(export.page, us(5), us(5), (0, 0), False), source.rules, 190 * S))
    asyncio.run(source.settle())
    return source


@pytest.mark.parametrize("is_answered", [False, True])
def test_a_death_that_is_known_only_after_the_experiment_is_named_whole(line, is_answered):
    """Answers that are late get a later span named first."""
    source = exported_once(line, 200)
    for line.now_s in range(6, 195):
        if line.now_s % 10 == 0:
            line.grant(source, *[experiment("e", ONE, line.now_s, 30)] if line.now_s < 30 else ())
        line.is_up = is_answered or line.now_s < 100
        source.rest(patience_us=None)
        source.on_ack(source.spool.progress.next_seq)
    source.end("unread")
    assert line.named("one") == [(5, 194)]


def test_no_block_stops_waiting_for_an_idle_process_before_its_first_value_is_named(line):
    source = exported_once(line, 200, SEEN)
    line.now_s = 215
    line.grant(source, experiment("e", SEEN, 215, 300))
    source.idle(190 * S)
    assert line.watermark_s == 25
    assert any(each.most == 200 for _, report in line.sent if report for each in report.uncertain)


@pytest.mark.parametrize(
    ("is_local", "start", "is_named"), [(False, "", True), (False, T, False), (True, "", False)]
)
def test_a_standby_is_named_unless_something_shows_that_the_owner_reads_its_process(
    line, is_local, start, is_named
):
    """A start time goes to the servers, which compare it with the owner's."""
    share = Share("u", source := line.source(), duplicate_targets := DuplicateTargets(), is_local=is_local)
    duplicate_targets.add("u", [])
    line.keep_up()
    for line.now_s in 0, 5, 10:
        line.grant(source, experiment("e", ONE, 0, 60), uncounted_from_us=None)
        body = "asked_total 5\n" + f"process_start_time_seconds {start}\n" * bool(start)
        assert not share.of(Reading(parse_exposition(body.encode(), source.rules), 0, 0, (0, 0), True))
        source.rest(patience_us=None)
    assert line.named("one") == [(0, 10)] * is_named
    assert ("Export process_start_time_seconds" in source.problem) == is_named
    assert any(report.stood_by for _, report in line.sent if report) == bool(start)


def test_a_name_that_was_ambiguous_in_one_experiment_is_free_in_the_next(line):
    meanings, source = line.sources.peers.meanings, line.source()
    meanings[ONE, "asked_total"] = {"a counter", "a histogram"}
    line.grant(source, experiment("e", ONE, 0, 30))
    assert meanings
    line.now_s = 4000
    line.grant(source)
    assert not meanings


def test_an_idle_source_that_reported_nothing_while_time_was_ahead_counts_afterwards(line):
    source, rows, ahead_us = line.source(), [], us(3600)
    source.spool.on_rows = rows.extend
    line.grant(source)
    source.report_now()
    source.on_time_bounds(TimeBounds(line.monotonic_us(), Interval(ahead_us, ahead_us), 0))
    source.rest(patience_us=0)
    line.grant(source, experiment("e", ratio("asked", "asked", "asked"), 0, 60))
    line.scrape(source, 30, is_answered=True)
    assert rows


@pytest.mark.parametrize(
    ("peers_s", "missing_after_s", "gone_s"),
    [([1, 1], 45, 45), ([20, 20], 45, 70), ([1, 1], 1800, 190), ([], 45, 190)],
    ids=["quick peers", "slow peers", "the default", "no peers"],
)
def test_a_guess_at_the_timer_of_a_process_that_exported_once_ends_with_missing_after(
    line, peers_s, missing_after_s, gone_s
):
    granted = experiment("e", ONE, 0, 30)
    run = replace(granted.runs[0], missing_after_us=missing_after_s * S)
    line.grant(source := line.source(), replace(granted, runs=(run,)))
    cadence = Cadence(deque(each * S for each in peers_s))
    cadence.take(*exports(request(counter("asked_total", (4.5, 5, 100))), source.rules))
    exporter = receiver._Exporter(None, cadence, 0)
    assert [exporter.has_gone(source, each * S) for each in (gone_s - 1, gone_s)] == [False, True]
