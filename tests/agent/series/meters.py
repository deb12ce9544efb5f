"""A source's meter with no network, under an experiment whose blocks last 100 s and begin at `T`."""

import json
import math
from collections import Counter, defaultdict, deque

import pytest

from switchback.agent.series import identity
from switchback.agent.series.cadence import Cadence
from switchback.agent.series.exposition import parse_exposition
from switchback.agent.series.meter import Meter
from switchback.agent.series.otlp import by_source, exports_of, parse_export
from switchback.agent.series.peers import Peers
from switchback.agent.series.points import Reading
from switchback.agent.series.rules import UNLISTED, rules_of
from switchback.agent.series.stamps import Past, Stamps
from switchback.clock import Interval, TimeBounds
from switchback.node.stamper import GrantState
from switchback.spans import union
from switchback.wire.messages import ExperimentGrant, GrantedRun
from switchback.wire.series import SeriesRule
from switchback.wire.stamp import Status

S = 1_000_000
T = 1_800_000_000
PYTHON, NODE = ({"telemetry.sdk.language": each} for each in ("python", "nodejs"))
MS = SeriesRule("ms", "took", "", 1000.0, ("low", "high"))


def ratio(metric, series, per, counter="added"):
    return SeriesRule(metric, series, per, 1.0, None, unmatched=f"{metric}.unmatched", counter=counter)


def gauge(metric, series):
    return SeriesRule(metric, series, "", 1.0, None, tick_us=S)


ERROR = ratio("error", 'asked_total{code=~"5.."}', "asked_total")


def same_bytes_as(what):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"It has the same bytes as {what}.")


def us(time_s):
    return round((T + time_s) * S)


def rules(*each):
    return rules_of(frozenset(each))


def counter(name, *points, delta=False, **more):
    """Each point is its start, its end, its value, and perhaps its attributes."""
    points = [
        {"startTimeUnixNano": us(start) * 1000, "timeUnixNano": us(end) * 1000, "asDouble": value}
        | {"attributes": attributes(**(labels[0] if labels else {}))}
        for start, end, value, *labels in points
    ]
    return {
        "name": name,
        "sum": {"isMonotonic": True, "aggregationTemporality": 2 - delta, "dataPoints": points},
    } | more


def level(name, at_s, value):
    return {"name": name, "gauge": {"dataPoints": [{"timeUnixNano": us(at_s) * 1000, "asDouble": value}]}}


def attributes(**labels):
    return [{"key": key, "value": {"stringValue": value}} for key, value in labels.items()]


def request(*metrics, scope=None, **resource):
    scopes = [{"scope": scope or {}, "metrics": metrics}]
    return {"resourceMetrics": [{"resource": {"attributes": attributes(**resource)}, "scopeMetrics": scopes}]}


def exports(body, wanted, at_s=0):
    (resource,) = by_source(parse_export(json.dumps(body).encode(), True, wanted.names)).values()
    return exports_of(resource, wanted, us(at_s))


class Line:
    """A connection straight from an SDK. By default it is closed before its process opens the next."""

    is_kept = True

    def __init__(self, stays_open=False):
        self.stays_open = stays_open

    def is_beside(self, other):
        return other is not self and other.stays_open


class Bench:
    def __init__(
        self,
        *its_rules,
        uncounted_from_s=-600,
        listings=UNLISTED,
        peers=None,
        opened_s=0,
        washout_s=0,
        asks_who=False,
    ):
        """With `asks_who`, it refuses a source that does not say who it is, as an agent does."""
        self._asks_who = asks_who
        self.listings, self._washout_us = listings, washout_s * S
        self.line = Line()
        """As if the exports came on one connection, straight from an SDK. None for any other way."""
        self.meter = Meter(us(uncounted_from_s), 0, us(opened_s), peers or Peers())
        self.cadence, self._past = Cadence(deque()), Past()
        self.watermark_us, self._now_s, self._rules = 0, 0, its_rules
        self.values = defaultdict(lambda: defaultdict(list))
        """Of the confirmed rows, by metric and block."""
        self.excluded = defaultdict(lambda: defaultdict(list))
        self.is_suspended = False
        self.ticks_s = defaultdict(list)
        self.reaches = []
        self.stored, self.unread, self.uncertain = Counter(), [], defaultdict(list)

    @property
    def rules(self):
        return rules(*self._rules).under(self.listings)

    def scrape(self, at_s, text, started_s=None, probes=lambda: None, takes_s=0, has_length=True):
        """`probes` gives the page again, for as long as it returns one."""
        self._now_s = at_s + takes_s
        for probe in range(9):
            text += "" if started_s is None else f"\nprocess_start_time_seconds {T + started_s}"
            page = parse_exposition(text.encode(), self.rules)
            page.may_be_cut = not has_length
            page.keep_timely(us(at_s))
            page.unidentified = identity.of_page(page, self.rules) if self._asks_who else {}
            self.meter.see(Reading(page, us(at_s), us(at_s + takes_s) + 1, (0, 0), True), self.rules, 30 * S)
            if probe >= self.meter.increases.probes or (text := probes()) is None:
                break
        self.settle(final=False)

    def export(self, *metrics, **fields):
        for export in exports(request(*metrics, **fields), self.rules, self._now_s + 300):
            if self.cadence.is_next(export):
                self.settle(final=False)
            self._now_s = max(self._now_s, export.end_us / S - T)
            span, page = (export.end_us, export.end_us), export.page
            if self._asks_who:
                is_dated = identity.shows_restarts(page)
                page.unidentified = identity.of_export(page, self.line, self.rules, is_dated=is_dated)
            reading = Reading(export.page, *span, (0, 0), False, self.line)
            self.meter.see(reading, self.rules, self.cadence.patience_us)
            if lost := self.cadence.take(export, self.line):
                self.uncertain[""].append(lost)

    def settle(self, final=True):
        """As a server's, the grant has only the blocks from ten seconds ago on."""
        now_us, first = us(self._now_s), max(int(self._now_s - 10) // 100, 0)
        arms = bytes(block % 2 for block in range(first, first + 5))
        run = GrantedRun(1, first, arms, ({}, {}), self._rules, self._washout_us)
        expires_us = 0 if self.is_suspended else now_us + 200 * S
        grant = ExperimentGrant("e", us(0), 100 * S, 200 * S, expires_us, False, (run,), self.is_suspended)
        stamps = Stamps(
            GrantState((grant,), 0, TimeBounds(0, Interval(now_us, now_us))), 0, self._past, self.listings
        )
        settled = self.meter.settle(stamps, self.watermark_us, final)
        for rows in (rows for part in settled.parts for rows in part.rows):
            assert min(rows.times_us) >= self.watermark_us
            for metric, values in rows.columns.items():
                self.stored[metric] += len(values)
                if (stamp := rows.stamps[0]).status is Status.CONFIRMED:
                    assert {(at_us - us(0)) // (100 * S) for at_us in rows.times_us} == {stamp.block}
                    assert stamp.arm == stamp.block % 2
                    self.values[metric][stamp.block] += values
                    self.ticks_s[metric] += [at_us / S - T for at_us in rows.times_us]
                else:
                    self.excluded[metric][stamp.block] += values
        self.reaches += (part.ticks for part in settled.parts if part.ticks)
        self.watermark_us = max(self.watermark_us, settled.watermark_us)
        self.unread += settled.unread
        for span in settled.uncertain:
            self.uncertain[span.metric].append((span.from_us, span.to_us))
        return self

    def included(self, metric, block=None):
        """The count and the sum of the valid values."""
        blocks = self.values[metric].values() if block is None else [self.values[metric][block]]
        valid = [value for values in blocks for value in values if math.isfinite(value)]
        return len(valid), math.fsum(valid)

    def named(self, metric):
        """In seconds."""
        spans = union(self.unread, self.uncertain[metric], self.uncertain[""])
        return [tuple(round(at_us / S - T, 3) for at_us in span) for span in spans]

    def is_refused(self, metric, why):
        """It has no valid value, its time is named, and `status` says what to change."""
        return not self.settle().included(metric)[0] and bool(self.named(metric)) and why in self.said(metric)

    def said(self, metric):
        return " ".join(each.text for each in self.meter.problems() if each.metric == metric)
