"""From a store's answers about one cluster to its rows and named spans. No I/O, and no clock.

The user gives one bound: the store has a series' next sample within `wait_us` of its last. Samples are
counted as they come, and the watermark stays that far behind the cluster's newest. So it stands still while
the store is down or lags, and a series whose last sample it passes has vanished.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from operator import attrgetter

from switchback.agent.central import naming
from switchback.agent.central.gauges import Gauges
from switchback.agent.central.samples import Samples, Window
from switchback.agent.central.stored import Stored
from switchback.agent.central.tracks import Tracks
from switchback.agent.series.intervals import Increase, Interval
from switchback.agent.series.levels import Level
from switchback.agent.series.peers import Peers
from switchback.agent.series.points import Series
from switchback.agent.series.row_maker import RowMaker, Settled
from switchback.agent.series.rows import MAX_ROWS
from switchback.agent.series.rules import Rules
from switchback.agent.series.stamps import Stamps
from switchback.spans import Span, union

ALL_GONE = "All its series have vanished from Prometheus"


class ClusterMeter(RowMaker):
    def __init__(self, from_us: int, wait_us: int, by: str, replica_label: str | None) -> None:
        """Nobody has counted anything after `from_us`."""
        super().__init__(Peers())
        self.watermark_us = self.newest_us = self._first_read_us = from_us
        self._wait_us = self._usual_us = wait_us
        self._by = by
        self._samples, self._tracks, self._gauges = Samples(replica_label), Tracks(wait_us), Gauges(wait_us)
        self._shown: set[str] = set()
        """The metrics that have had a series."""
        self._matched: tuple[Rules, set[Series], set[Series]] | None = None
        self._rounds = 0

    @property
    def asks_from_us(self) -> int:
        """Its first answer reaches further back, to show which series are old, and what parts they have."""
        return self.watermark_us - 2 * self._wait_us * (not self._rounds)

    def take(self, answer: Iterable[Stored], rules: Rules, stamps: Stamps, to_us: int) -> Settled:
        """`answer` has all that the store holds for `rules`, from `asks_from_us` until `to_us`."""
        from_us, self._now_us = self.watermark_us, to_us

        def taken_us(series: Series, is_gauge: bool) -> int:
            return max((self._gauges if is_gauge else self._tracks).taken_us(series), from_us - 1)

        window = self._samples.window(answer, rules, taken_us, to_us - self._wait_us)
        self.newest_us = max(self.newest_us, min(window.newest_us, to_us))
        whole_us = self.watermark_us = max(from_us, self.newest_us - self._wait_us)
        self._rounds += 1
        self._match(window, rules)
        changes, settled = self._tracks.take(window.counters, rules, whole_us), Settled(whole_us)
        ended = changes.ended + self._gauges.take(window.gauges, rules, stamps, whole_us)
        settled.vanished = naming.vanishings(ended, self._by)
        settled.uncertain += naming.uncertain(changes.losses, rules, stamps, from_us)
        for increases in _in_turns(changes.increases):
            self._make_rows(Interval(increases, set()), stamps, from_us, settled)
        counts = self._spread.take(changes.increases, stamps, from_us, self._wait_us)
        levels = self._gauges.settle(from_us, whole_us)
        self._add_levels(levels + counts, stamps, settled)
        self._name_metrics_with_no_series((from_us, whole_us), rules, settled)
        self._name_empty_ticks((from_us, whole_us), levels, stamps, settled)
        settled.uncertain += (self._doubt(m, (from_us, whole_us), why) for m, why in window.refused.items())
        return settled

    def skip_to(self, to_us: int, stamps: Stamps) -> Settled:
        """Stop waiting for the time before this, and name it."""
        from_us, settled = self.watermark_us, Settled(max(self.watermark_us, to_us))
        if from_us < to_us:
            self.watermark_us, settled.unread = to_us, [(from_us, to_us)]
            self._add_levels(self._gauges.settle(from_us, to_us), stamps, settled)
            self._tracks.skip_to(to_us)
            self._gauges.skip_to(to_us)
        return settled

    def _match(self, window: Window, rules: Rules) -> None:
        """An answer has every series that lives, so a ratio's names hold only while answers show them."""
        shown = rules, set(window.counters), set(window.gauges)
        if self._findings or shown != self._matched:
            self._matched = shown
            self._matching.forget()
            self._matching.see(window.page(), rules)
            self._review_names()

    def _name_metrics_with_no_series(self, span: Span, rules: Rules, settled: Settled) -> None:
        """That is no zero: their exporter may be down, while the cluster's other series go on."""
        uses = {rules.uses(series) for series in self._tracks.live()}
        uses |= {rules.gauge_uses(series) for series in self._gauges.live()}
        live = {use.rule.metric for its in uses for use in its if use.is_per or not use.rule.per}
        self._shown = (self._shown | live) & {rule.metric for rule in rules.rules}
        settled.uncertain += (self._doubt(metric, span, ALL_GONE) for metric in sorted(self._shown - live))

    def _name_empty_ticks(self, span: Span, levels: list[Level], stamps: Stamps, settled: Settled) -> None:
        filled, empty = (
            {(each.rule.metric, each.time_us) for each in levels},
            defaultdict[str, list[Span]](list),
        )
        for tick_us in stamps.ticks_us:
            for at_us in range(span[0] + -span[0] % tick_us, span[1], tick_us):
                for rule in stamps.rules_at(at_us).rules:
                    if (
                        rule.tick_us == tick_us
                        and rule.metric in self._shown
                        and (rule.metric, at_us) not in filled
                    ):
                        empty[rule.metric].append((at_us, at_us + tick_us))
        for metric, spans in empty.items():
            settled.uncertain += (self._doubt(metric, each, "") for each in union(spans))


def _in_turns(increases: list[Increase]) -> Iterator[list[Increase]]:
    """Those that share rows: about one scrape of each process, or fewer if that would be too many rows."""
    turn, count = list[Increase](), 0.0
    for each in sorted(increases, key=attrgetter("to_us")):
        if turn and each.to_us > turn[-1].to_us and (each.from_us >= turn[0].to_us or count > MAX_ROWS / 4):
            yield turn
            turn, count = [], 0.0
        turn.append(each)
        count += each.point.count
    if turn:
        yield turn
