"""From one source's readings to its rows, the spans that it names, and the reasons. No I/O, and no clock.

A fault in a series touches only the metrics that are made of it.
"""

import math
from collections import Counter, defaultdict

from switchback.agent.series.counters import begins_at_zero, counting
from switchback.agent.series.increases import Increases
from switchback.agent.series.intervals import Increase, Interval, UncertainSpan
from switchback.agent.series.kin import Kinship, lacking
from switchback.agent.series.levels import Level, Levels
from switchback.agent.series.lives import Crashes, Starts
from switchback.agent.series.matching import Finding
from switchback.agent.series.name_clashes import NameClashes
from switchback.agent.series.pasts import Pasts
from switchback.agent.series.peers import Peers
from switchback.agent.series.points import Reading
from switchback.agent.series.row_maker import UNREAD, RowMaker, Settled
from switchback.agent.series.rules import Rules
from switchback.agent.series.stale_names import StaleNames
from switchback.agent.series.stamps import Stamps
from switchback.agent.series.writers import REPEATED, SEVERAL, Writers
from switchback.spans import Span, union
from switchback.wire.series import Uncertain, added_up

SLIGHT = 0.1
"""A ratio of what is known stands, if no more than this share of its measurements can be unknown."""
SHARED = "Several processes answer by turns. Give each its own address"
_MATCHED_EVERY = 16


class Meter(RowMaker):
    def __init__(self, uncounted_from_us: int, listed_us: int, opened_us: int, peers: Peers) -> None:
        """Its stream began at `opened_us`. The other two times are those of `Increases`."""
        super().__init__(peers)
        self._opened_us = opened_us
        self.increases = Increases(uncounted_from_us, listed_us, peers)
        self.is_settled = True
        self.complete_us = 0
        """Nothing that is still expected can be timed before this."""
        self._levels, self._kinship = Levels(peers.taken_up_us), Kinship(peers.kins)
        self._starts, self._name_clashes, self.shown = Starts(), NameClashes(), StaleNames()
        self._name_clash_doubts: list[UncertainSpan] = []
        self._matched: set[tuple[object, ...]] = set()
        self._pasts, self._writers, self._ahead = Pasts(), Writers(), Interval([], set())
        self._crashes = Crashes()
        self._unidentified: dict[str, str] = {}
        self._was_unidentified: dict[str, str] = {}
        """As in `Page`, for the unsettled readings and for those before. An increase rests on both."""
        self._readings = self._longest_us = 0
        self._silence: tuple[int, int] | None = None
        """Since when it has not answered, and from when an answer is too late for that to go unnamed."""
        self._unread: list[Span] = []
        self._unsettled = 0
        self._first_export_us: int | None = None
        """Until the next has shown for how long its process had lived. Then 0."""

    @property
    def series(self) -> int:
        """About how many its work goes through."""
        return max(self.increases.series + self._levels.series, self._unsettled)

    @property
    def has_failed(self) -> bool:
        """Its latest scrape did."""
        return self.increases.lives.was_refused or bool(
            self._silence and self._silence[1] <= self._silence[0]
        )

    @property
    def withheld(self) -> Span | None:
        """Of the increases that are settled, and not yet in rows."""
        times_us = [*(each.from_us for each in self._ahead.increases), *self._held_from_us]
        return (min(times_us), self._now_us) if times_us else None

    @property
    def _held_from_us(self) -> list[int]:
        return [] if (from_us := self._pasts.held_from_us) is None else [from_us]

    def see(self, reading: Reading, rules: Rules, longest_us: int) -> None:
        """An interval over `longest_us` has missed a reading, and is excluded."""
        self.is_settled, self._longest_us, self._now_us = (
            False,
            longest_us,
            max(self._now_us, reading.high_us),
        )
        silence, self._silence, read_us = self._silence, None, self.increases.read_us
        if silence and reading.high_us >= silence[1]:
            self._unread.append((silence[0], reading.high_us))
        if not reading.whole:
            reading, doubts = self._name_clashes.sift(reading)
            self._name_clash_doubts += doubts
            self._writers.see(reading, rules, longest_us)
        if self._writers.several.from_us is not None:
            self.increases.note_partial()
        restarted = self.increases.see(reading, rules, longest_us) | self._starts.have_moved(reading.page)
        if restarted:
            self.forget_process()
            self._kinship.note_restart()
            self._levels.note_restart()
        if restarted and self._levels.has_shown_any:
            self._levels.interrupt()
            from_us = min([read_us or reading.low_us, *self.increases.lives.restarted.values()])
            self._unread = [*union(self._unread, [(from_us, reading.high_us)])]
        if self._crashes.have_grown(reading.page) and read_us:
            self._unread = [*union(self._unread, [(read_us, reading.high_us)])]
        self._unidentified |= reading.page.unidentified
        self._levels.see(reading, rules, longest_us, self.increases.down)
        self.shown.see(reading, longest_us)
        self._kinship.others.see(reading.page.body)
        self._readings, page = self._readings + 1, reading.page
        self._first_read_us = self._first_read_us or reading.low_us
        if self._first_export_us is None and not reading.whole:
            self._first_export_us = reading.low_us
        self._unsettled += len(page.points) + len(page.refused)
        if self._readings % _MATCHED_EVERY == 0 or self._readings.bit_count() == 1:
            self._matched.clear()
        # A page of the same size nearly always has the same series.
        start_us = next((point.start_us for _, point in page.points[:1] if not point.delta), 0)
        size = rules, len(page.points), len(page.levels), page.started_us or start_us, page.kinds
        if size not in self._matched:
            self._matched.add(size)
            self._matching.see(page, rules, reading.whole)

    def forget_process(self) -> None:
        """A process vouches for the names of a ratio only while it is being read."""
        self._matching.forget()
        self._matched.clear()

    def note_refusal(self, at_us: int) -> None:
        """Nothing listens at its address. One that has never answered may only be starting."""
        self.forget_process()
        self.increases.lives.was_refused = True
        self._levels.interrupt(at_us)
        if read_us := self.increases.read_us:
            self._silence = read_us, 0

    def note_silence(self, at_us: int, patience_us: int) -> None:
        """There is no reading for some other reason. That is an outage if it lasts for `patience_us`."""
        self.forget_process()
        since_us, late_us = self._silence or (self.increases.read_us or at_us, math.inf)
        self._silence = since_us, int(min(late_us, since_us + patience_us))

    def doubt_gauges(self, span: Span, stamps: Stamps, why: str = UNREAD) -> list[Uncertain]:
        """For a time in which the source lived, and gave no gauge, and so no `up`."""
        rules = {rule for at_us in span for rule in stamps.rules_at(at_us).rules if rule.tick_us}
        metrics = sorted({rule.metric for rule in rules if self._levels.has_shown_any})
        return [self._doubt(metric, span, why) for metric in metrics]

    def settle(self, stamps: Stamps, earliest_us: int, final: bool = False) -> Settled:
        """No row is timed before `earliest_us`. Nothing is held back from a `final` call."""
        read_us, settled = self.increases.read_us, Settled(0)
        settled.unread, self._unread, self._unsettled = self._unread, [], 0
        increases, doubts = self.increases.settle()
        if lapsed := self.shown.settle():
            self._matching.lapse(lapsed)
            self._matched.clear()
        self._usual_us = self.increases.usual_us
        self._review_names()
        self._name_what_its_kin_have(increases, stamps, read_us, settled)
        self._refuse_unidentified(read_us, settled)
        self.is_settled = True
        if (from_us := self._writers.several.from_us) is not None:
            span = max(from_us, self.increases.uncounted_from_us), self._now_us
            settled.uncertain += self.doubt_gauges(span, stamps, SEVERAL)
        if (from_us := self._writers.mixed.from_us) is not None:
            from_us = min([from_us, *(each.from_us for each in increases)])
            span = max(from_us, self.increases.uncounted_from_us), self._now_us
            settled.uncertain += self.doubt_all(span, SEVERAL, stamps)
            increases, doubts = [], [each._replace(why="", died=False) for each in doubts]
        if (from_us := self._writers.repeated_from_us) is not None:
            span = max(from_us, self.increases.uncounted_from_us), self._now_us
            settled.uncertain += self.doubt_all(span, REPEATED, stamps)
        self._writers.note_named(self._now_us)
        doubts, self._name_clash_doubts = doubts + self._name_clash_doubts, []
        new = Interval(increases, self._name(doubts, increases, read_us, stamps, settled))
        sifted = self._pasts.sift(new, stamps.rules_at(self._now_us), final)
        for (counted, invalid), doubts in sifted:
            invalid |= self._name(doubts, counted, None if counted else read_us, stamps, settled)
        *earlier, latest = (each.counted for each in sifted)
        for interval in *earlier, self._ready(latest, final):
            self._make_rows(interval, stamps, earliest_us, settled)
        last_us, complete_us = self._last_span[1], self.increases.complete_us
        if final or (complete_us > last_us and stamps.period_at(complete_us) != stamps.period_at(last_us)):
            self._drop_waiting(settled)
        self._causes |= {metric: (why, self._now_us) for metric, why in self._columns.problems.items()}
        self._columns.problems.clear()
        kept = (each for interval in (*earlier, latest) for each in interval.increases)
        counts = self._spread.take(kept, stamps, earliest_us, self.increases.usual_us)
        self._settle_gauges(stamps, earliest_us, read_us, counts, settled)
        self._name_gauges_before_first_export(stamps, read_us, settled)
        self.complete_us = min(complete_us, self._levels.complete_us)
        awaited_us = [] if final else self.increases.lives.awaited_from_us(self._now_us)
        settled.watermark_us = min([self.complete_us, *self._held_from_us, *awaited_us])
        open_blocks = stamps.blocks_at(passed_us := max(settled.watermark_us, earliest_us))
        self.increases.lives.forget_absent(lambda us: us < passed_us and stamps.blocks_at(us) != open_blocks)
        return settled

    def _name_what_its_kin_have(
        self, increases: list[Increase], stamps: Stamps, read_us: int | None, settled: Settled
    ) -> None:
        """Its requests get invalid values. A gauge and a cost are not made of those, so they are named."""
        rules, now_us = stamps.rules_at(self._now_us), self._now_us
        gauges = {use.rule for series in self._levels.in_use() for use in rules.gauge_uses(series)}
        self._kinship.see(increases, gauges, self.shown.has, rules, stamps.listings, now_us, self._longest_us)
        self.lacked, self.names = self._kinship.lacked(), added_up(self._kinship.told(stamps.listings))
        for side in sorted({each.side for each in self.lacked}, key=lacking):
            self._findings[side.rule.metric] = Finding("blind", lacking(side), "invalid")
            if (side.rule.tick_us or side.rule.spread_us) and read_us and read_us < now_us:
                settled.uncertain.append(self._doubt(side.rule.metric, (read_us, now_us), ""))

    def _refuse_unidentified(self, read_us: int | None, settled: Settled) -> None:
        span = read_us or max(self._opened_us, self.increases.uncounted_from_us), self._now_us
        refused = self.increases.expiry.refused | self._was_unidentified | self._unidentified
        for metric, why in sorted(refused.items()):
            self._findings[metric] = Finding("blind", why, "invalid")
            settled.uncertain += [self._doubt(metric, span, "")] * (span[0] < span[1])
        if not self.is_settled:
            self._was_unidentified, self._unidentified = self._unidentified, {}

    def _ready(self, interval: Interval, final: bool) -> Interval:
        """A request waits one reading for its error, if that is in a series whose samples come later."""
        (ready, invalid), ahead, complete_us = self._ahead, list[Increase](), self.increases.complete_us
        for each in interval.increases:
            is_ahead = each.low_us - complete_us > (each.low_us - each.from_us) // 10 > 0
            (ahead if is_ahead and not final else ready).append(each)
        self._ahead = Interval(ahead, interval.invalid if ahead else set())
        return Interval(ready, invalid | interval.invalid)

    def _name(
        self,
        doubts: list[UncertainSpan],
        increases: list[Increase],
        read_us: int | None,
        stamps: Stamps,
        settled: Settled,
    ) -> set[str]:
        """Return the ratios that would be misleading without what is in doubt."""
        unknown: dict[str, float] = defaultdict(float)
        rules = stamps.rules_at(self._now_us)
        for series, from_us, to_us, why, most, died, first in doubts:
            uses = {use for at_us in (from_us, to_us) for use in stamps.rules_at(at_us).uses(series)}
            uses = {use for use in uses if not (first and begins_at_zero(use.rule.counter, first))}
            for metric in {use.rule.metric for use in uses}:
                named = self._doubt(metric, (from_us, to_us), why and f"{series.name} {why}", most)
                settled.unread += [(from_us, to_us)] * died
                settled.uncertain += [named] * (not died)
                sides = {(use.is_per, use.suffix) for use in uses if use.rule.metric == metric}
                # A histogram's own sum and count make a true mean, whatever other series are absent.
                is_whole = sides & {(False, "_sum")} and sides & {(True, "_count"), (True, "")}
                if not is_whole and to_us > (read_us or 0):
                    unknown[metric] += most
        known = Counter[str]()
        for each in increases if unknown else ():
            counted = counting(rules, each.series, each.point)
            known.update({use.rule.metric: int(each.point.count) for use in counted if use.is_per})
        return {metric for metric, most in unknown.items() if most > SLIGHT * known[metric]}

    def _name_gauges_before_first_export(self, stamps: Stamps, read_us: int | None, settled: Settled) -> None:
        """An SDK first exports when its process has already lived for an interval."""
        first_us, next_us = self._first_export_us, self.increases.read_us or 0
        if first_us and read_us and next_us > read_us:
            self._first_export_us, lived_us = 0, min(next_us - first_us, self._longest_us)
            if (from_us := max(first_us - lived_us, self.increases.uncounted_from_us)) < first_us:
                settled.uncertain += self.doubt_gauges((from_us, first_us), stamps, why="")

    def _settle_gauges(
        self, stamps: Stamps, earliest_us: int, read_us: int | None, counts: list[Level], settled: Settled
    ) -> None:
        levels = self._levels.settle(earliest_us, stamps.rules_at, stamps.gauge_period_at, stamps.ticks_us)
        if not (is_shared := self.increases.is_shared) and self._writers.several.from_us is None:
            self._add_levels(levels + counts, stamps, settled)
        for series, from_us, to_us, why, _, died, _ in self._levels.doubts():
            its_rules = stamps.rules_at(from_us), stamps.rules_at(to_us)
            named = {use.rule for each in its_rules for use in each.gauge_uses(series)}
            spans = [self._doubt(rule.metric, (from_us, to_us), f"{series.name} {why}") for rule in named]
            settled.unread += [(from_us, to_us)] * (died and bool(spans))
            settled.uncertain += spans * (not died)
        span = read_us or max(self._opened_us, self.increases.uncounted_from_us), self._now_us
        for rule in stamps.rules_at(self._now_us).rules:
            if rule.tick_us and is_shared:
                settled.uncertain.append(self._doubt(rule.metric, span, SHARED))
            elif rule.tick_us and span[1] - span[0] > (self._longest_us if read_us else rule.tick_us):
                settled.uncertain.append(self._doubt(rule.metric, span, UNREAD))
