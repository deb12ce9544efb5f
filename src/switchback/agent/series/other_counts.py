"""What a scraped page counts besides the series that are wanted. No I/O.

A process that lacks a name has either renamed it, or has nothing to count in it. The rest of its page tells
the two apart, since the work that was counted in the old name is then counted in another:

1. It works if any counter, histogram or summary has moved, but for those of the runtime and of the scrape.
2. A name is in step with its requests if it grew by `_IN_STEP` as much, over `_REQUESTS` and `_READINGS`.

Where there is no page to read, as over OTLP and from a central store, nothing is known. Pages are read only
while an answer is due.
"""

import contextlib
import re
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

_REQUESTS, _READINGS = 100, 20
_IN_STEP = 0.5
_MOST_BYTES = 1 << 20
_GAUGE = re.compile(rb"\n#[ \t]+TYPE[ \t]+([\w:]+)[ \t]+gauge\b")
_SAMPLE = re.compile(
    rb'\n[ \t]*+([\w:]++)(?:[ \t]*+(\{(?:[^"}\n]++|"(?:[^"\\\n]++|\\.)*+")*+\})|(?=[ \t]))[ \t]*+([^\s#]++)'
)
_OF_NO_WORK = re.compile(
    rb"go_(gc|memstats|sched|cgo|cpu_classes|godebug|sync)_|process_(cpu|network|runtime|uptime)_"
    rb"|promhttp_metric_handler_|python_gc_|jvm_|nodejs_|dotnet_|.*_(bucket|sum|created)\Z"
)

Totals = Mapping[str, float]


def stem_of(name: str) -> str:
    return name.removesuffix("_count").removesuffix("_total")


def _totals_of(body: bytes) -> Totals:
    gauges, totals = set(_GAUGE.findall(body)), defaultdict[bytes, float](float)
    for name, labels, number in _SAMPLE.findall(body):
        with contextlib.suppress(ValueError):
            if (value := float(number)) == value and b'quantile="' not in labels:
                totals[name] += value
    counted = (name for name in totals if name not in gauges and not _OF_NO_WORK.match(name))
    return {name.decode(): totals[name] for name in counted}


@dataclass
class _Window:
    totals: Totals
    """At its start."""
    requests: float = 0.0
    readings: int = 0


class OtherCounts:
    """For one source."""

    def __init__(self) -> None:
        self.is_known = False
        """Its latest page can be read here: it is small, and has no name in quotes."""
        self.in_step: dict[str, frozenset[str]] = {}
        """By the metric that counts the requests, the stems of the names that have kept step with them."""
        self._body: bytes | None = None
        self._totals: Totals | None = None
        self._last: Totals | None = None
        self._windows: dict[str, _Window | None] = {}
        """None once this process has been measured."""

    def see(self, body: bytes | None) -> None:
        self.is_known = body is not None and len(body) <= _MOST_BYTES and b"\n{" not in body
        self._body, self._totals = body if self.is_known else None, None

    def note_restart(self) -> None:
        self._windows.clear()

    def may_have_worked(self) -> bool:
        """Since this was last asked."""
        if (totals := self._read()) is None:
            return not self.is_known
        last, self._last = self._last, totals
        return last is not None and any(total != last.get(name, 0) for name, total in totals.items())

    def measure(self, requests: Mapping[str, float]) -> None:
        """`requests` are those of the latest reading, by metric."""
        for metric, count in requests.items():
            if metric not in self._windows:
                if (totals := self._read()) is not None:
                    self._windows[metric] = _Window(totals)
            elif window := self._windows[metric]:
                window.requests += count
                window.readings += 1
                is_due = window.requests >= _REQUESTS and window.readings >= _READINGS
                if is_due and (totals := self._read()) is not None:
                    least = _IN_STEP * window.requests
                    grown = (
                        name for name, now in totals.items() if now - window.totals.get(name, 0) >= least
                    )
                    self.in_step[metric] = self.in_step.get(metric, frozenset()).union(map(stem_of, grown))
                    self._windows[metric] = None

    def drop_page(self) -> None:
        self._body = self._totals = None

    def _read(self) -> Totals | None:
        if self._totals is None and self._body is not None:
            self._totals = _totals_of(self._body)
        return self._totals
