"""From one source's readings to increases. No I/O, and no clock.

There is one rule. An increase is the difference between two values of one series, in one life of one process,
each with a known time. A series has the value 0 when it says that it began, or when its own process last
lacked it. An increase from that 0 is marked as first, and `counters` says whether it counts. Whatever else
may have been counted is a doubt, with its span and its cause. So a total is too low only in named spans.

A process's start says when a life ends, but nothing of where its counters began: an exporter's counters are
those of the server behind it.
"""

import math
from collections import Counter, deque
from collections.abc import Hashable, Iterator

import msgspec

from switchback.agent.series.counters import BASELINE
from switchback.agent.series.deltas import FORGOTTEN, Deltas, starts_of
from switchback.agent.series.expiry import Expiry
from switchback.agent.series.intervals import DOWN, LATE, STALE, Increase, UncertainSpan
from switchback.agent.series.lives import Lives
from switchback.agent.series.peers import INHERITED, Peers
from switchback.agent.series.points import (
    CLOCK_SLACK_US,
    MAX_SERIES,
    MEMORY,
    Labels,
    Page,
    Point,
    Reading,
    Series,
    identity_of,
    target_of,
)
from switchback.agent.series.rules import Rules
from switchback.agent.series.servers import Down, Servers
from switchback.agent.series.tracks import Track
from switchback.clock import SECOND_US

MAX_WAIT_US = 900 * SECOND_US
"""For a series that has its own times."""
_YOUNG_US = 60 * SECOND_US
"""An older series is not counted from 0. Its whole past would be stored in one block, as excluded."""
_FALLS, _SOON = 3, 8
"""So many falls, each within so many readings of the last, are no resets."""
_LEAP = 10
"""An increase of this many times the largest before may be a change of process."""
_PROBES, _CHECKS = 8, 2
"""The readings that follow a first or a surprising one at once, and those that follow one now and then.
Workers that share the traffic evenly, and answer by turns, fall only between readings that close."""
_CHECKED_EVERY = 8
"""Or every `MEMORY` readings, if the start of a process is given finely enough to tell workers apart."""
_IDLE = 3
"""A series that has not moved in so many readings, and then goes away, has only expired."""
_REGROWN = 2
"""A new process may have so small a count again by its first reading."""
_DELTAS_KEPT = 5
"""Times the longest interval, which is over three exports."""

HIDDEN = "has a series that went away, so what it counted meanwhile is unknown"
FELL = "fell, or came from another process. It counts again from its new value"
RESTARTED = "began again, so what it counted just before is unknown"
TURNS = (
    "keeps falling, so it is not counted. If several processes answer at this address, give each its own, or "
    'use the multiprocess mode of its client. If it is a gauge, add gauge = "mean"'
)
TWICE = "has several series with the same labels. Keep the attribute that tells them apart"
_WITHIN_ITS_VALUE = LATE, HIDDEN, INHERITED
"""What is unknown for these causes is no more than the series now has."""


class Increases:
    """`see` each reading, and `settle` when a set of them is complete."""

    def __init__(self, uncounted_from_us: int, listed_us: int, peers: Peers) -> None:
        """Nobody has counted anything after the first time. Before the second, the source was not listed."""
        self.uncounted_from_us = uncounted_from_us
        self.read_us: int | None = None
        """The earliest that the latest settled reading can have been taken."""
        self.complete_us = 0
        """No increase that is still expected can end before this."""
        self.usual_us = 0
        """An increase over a longer time than this has missed a reading."""
        self.lives, self.expiry = Lives(), Expiry()
        self.probes = 0
        """So many more readings at once would show whether the unsettled ones are of several processes."""
        self._listed_us = listed_us
        self._tracks: dict[Hashable, Track] = {}
        """An export's by their start too, since a process and the next may overlap."""
        self._latest_starts_ns: dict[Hashable, int] = {}
        self._fallen: set[Hashable] = set()
        self._deltas, self._peers, self._source = Deltas(), peers, object()
        self._forgotten: set[Hashable] = set()
        """Series whose tracks were dropped. They would not be new if they came back."""
        self._expired: dict[Hashable, Series] = {}
        """Those of them that went away in their process's present life."""
        self._scopes: dict[Labels, range] = {}
        """The latest rounds in a row in which each resource and scope had a cumulative point."""
        self._unclear_in = self._changed_in = 0
        """The last rounds in which a page may have hidden a series, and in which the process changed."""
        self._rules: Rules | None = None
        self._selected_us = 0
        """When the rules or the target's labels last changed. What came before was under other labels."""
        self._flips: deque[int] = deque([-MEMORY] * 2, maxlen=2)
        """The last rounds in which an earlier process answered again."""
        self._servers, self.down = Servers(), Down()
        """The second has those that the latest page shows to be dead."""
        self._resets: list[UncertainSpan] = []
        self._checked_in, self._checked_us = -MEMORY, 0
        """When several readings at once last agreed on counts that were not all zero."""
        self._round, self._longest_us = 1, 0
        self._reading: Reading | None = None
        self._increases: list[Increase] = []
        self._doubts: list[UncertainSpan] = []

    @property
    def series(self) -> int:
        return len(self._tracks)

    @property
    def is_full(self) -> bool:
        return len(self._tracks) > 2 * MAX_SERIES

    @property
    def has_fallen(self) -> bool:
        return bool(self._fallen)

    @property
    def is_shared(self) -> bool:
        """Its pages have lately named several processes by turns."""
        return self._round - self._flips[0] < MEMORY

    @property
    def is_moving(self) -> bool:
        return any(track.moved for track in self._tracks.values())

    @property
    def lacks_series(self) -> bool:
        """Some that were in the last export are not in the unsettled ones."""
        return any(track.seen < self._round and not track.absent for track in self._tracks.values())

    def _key_of(self, series: Series) -> Hashable:
        identity = identity_of(series)
        return series if series in self._tracks else (identity, self._latest_starts_ns.get(identity, 0))

    def note_counted_until(self, time_us: int) -> None:
        """What began before this may have been counted under another name, or under other labels."""
        self._selected_us = max(self._selected_us, time_us)

    def note_partial(self) -> None:
        """The next export is of one writer among several, so a series that it lacks may exist."""
        self._unclear_in = self._round

    def see(self, reading: Reading, rules: Rules, longest_us: int) -> bool:
        """Readings are no more than `longest_us` apart, unless one is missed. True if it has restarted."""
        self._reading, self._longest_us = reading, longest_us
        page, whole, tracks = reading.page, reading.whole, self._tracks
        self._probe_if(self.read_us is None)
        if rules is not self._rules:
            self._rules, self._selected_us = rules, max(self._selected_us, self.read_us or 0)
            self._scopes.clear()
        if change := self.lives.see(reading, self.read_us or 0):
            self._change(reading, restarted=change == "restarted")
        has_turned = any(tracks[key].falls > 1 for key in self._fallen)
        down = self._servers.see(reading)
        if page.refused or down or page.may_be_cut or has_turned or len(self._forgotten) >= MAX_SERIES:
            self._unclear_in = self._round
        present, starts_us = set[Series](), starts_of(page)
        down = self.down = down.without_servers_of(self._moved(page, rules))
        for series, point in page.points:
            if not rules.uses(series) or series in down:
                continue
            present.add(series)
            if point.delta:
                self._see_delta(series, point, reading, starts_us.get(point.end_us, 0))
                continue
            identity = identity_of(series)
            key = series if whole else (identity, point.start_ns)
            if (track := tracks.get(key)) is None:
                track = tracks[key] = Track(series, point, self._unseen_from_us(point, reading))
                self._begin(track, point, reading, was_lacking=True)
                if self._expired.pop(identity, None):
                    self._note_return(series, point, reading)
                latest_ns = self._latest_starts_ns.get(identity, 0)
                self._latest_starts_ns[identity] = max(latest_ns, point.start_ns)
            elif (
                not whole and point.end_us <= track.end_us
            ):  # A retry, unless another writer shares its name.
                if point.end_us == track.end_us and point.count != track.last.count:
                    track.base, track.why, track.seen = None, TWICE, self._round
                continue
            elif point.end_us and point.end_us == track.end_us and not track.absent:
                continue
            else:
                self._follow(key, track, point, reading)
            track.series, (track.low_us, track.high_us) = series, reading.span_of(point)
            track.end_us, track.heard_us = point.end_us, reading.high_us
            track.seen, track.absent = self._round, False
            if point.end_us > track.latest_end_us:
                track.latest_end_us = point.end_us
        for shared in () if whole else {series.shared for series, point in page.points if not point.delta}:
            self._scopes[shared] = range(
                self._scopes.get(shared, range(self._round, 0)).start, self._round + 1
            )
        self._deltas.forget_before(reading.high_us - reading.shifts_us[1] - _DELTAS_KEPT * longest_us)
        refused = {series: why for series, why in page.refused.items() if rules.uses(series)}
        from_us = self._unseen_from_us(Point(), reading)
        self._doubts += (
            UncertainSpan(series, from_us, reading.high_us, why) for series, why in refused.items()
        )
        for track in tracks.values() if refused or down or (whole and len(present) < len(tracks)) else ():
            if track.series in refused:
                track.base, track.why, track.absent = None, refused[track.series], True
            elif track.series not in present and (whole or track.series in down):
                track.base, track.why = None, track.why if track.base is None else HIDDEN
                self._miss(track, reading.high_us)
        every = MEMORY if (is_fine := page.started_us % SECOND_US) else _CHECKED_EVERY
        if whole and self._round - self._checked_in >= every and any(each.grown for each in tracks.values()):
            self.probes = max(self.probes, _CHECKS if self._checked_us or is_fine else _PROBES)
        return change == "restarted"

    def settle(self) -> tuple[list[Increase], list[UncertainSpan]]:
        if (reading := self._reading) is None:
            return [], []
        increases, doubts, round_ = self._increases, self._doubts, self._round
        taking_turns = self._taking_turns()
        if self._rules:
            self.expiry.settle(self._rules)
        self.complete_us, self.usual_us = reading.low_us, self._longest_us
        shown, gone, kept_count = set[str](), [], False
        fresh, overdue = set[str](), list[Track]()
        for key, track in self._tracks.items():
            if track.seen == round_ and not track.absent:
                if key in taking_turns or track.series.name in taking_turns:
                    track.base, track.why = None, TURNS
                    track.from_us = min(track.from_us, self._checked_us or track.from_us)
                kept_count = kept_count or bool(track.base and track.base.count > _REGROWN)
                self._settle(track)
            if track.absent:
                gone.append(key)
                continue
            shown.add(track.series.name)
            if track.end_us and not self._await(track, reading):
                overdue.append(track)
            else:
                fresh.add(track.series.name)
        for track in overdue if reading.whole else ():  # One series may have ended, but not all.
            if track.moved and track.series.name not in fresh:
                doubts.append(UncertainSpan(track.series, track.low_us, reading.high_us, STALE, most=0))
        for key in gone:
            track = self._tracks[key]
            span = self.read_us or track.low_us, reading.high_us
            if track.series in self.down:
                doubts.append(UncertainSpan(track.series, *span, DOWN, died=True))
                continue
            if reading.whole and track.series.name not in shown:  # One idle series may expire, but not all.
                doubts.append(UncertainSpan(track.series, *span, HIDDEN))
            if round_ - track.seen > MEMORY:
                self.uncounted_from_us = max(self.uncounted_from_us, track.high_us)
                self._fallen.discard(key)
                if len(self._forgotten) < MAX_SERIES:
                    self._forgotten.add(identity_of(track.series))
                    if track.why == HIDDEN:
                        self._expired[identity_of(track.series)] = track.series
                if self._latest_starts_ns.get(identity_of(track.series), 0) <= track.newest_start_ns:
                    self._latest_starts_ns.pop(identity_of(track.series), None)
                del self._tracks[key]
        hides_restarts = self.lives.is_anonymous or (reading.page.exported and not reading.page.server)
        if self._resets and hides_restarts and reading.whole and not (kept_count or taking_turns):
            doubts += self._resets  # All its counters began again, so the process or its server did.
            for track in (each for each in self._tracks.values() if each.absent):
                track.last, track.why = Point(), RESTARTED
            self._expired.clear()
            self.expiry.note_restart()
        if self.probes and (increases or taking_turns):
            self._checked_in, self._checked_us = round_, reading.low_us
        self.read_us, self.probes, self._resets = max(self.read_us or 0, reading.low_us), 0, []
        self._scopes = {shared: rounds for shared, rounds in self._scopes.items() if round_ in rounds}
        self._round, self._reading, self._increases, self._doubts = round_ + 1, None, [], []
        return increases, doubts

    def _settle(self, track: Track) -> None:
        series, track.moved = track.series, False
        track.was_growing = bool(track.base is not None and track.grown and not track.is_first)
        if track.base is not None:
            if track.grown:
                is_undated = track.is_first and track.is_undated
                grown = Increase(series, track.grown, track.from_us, track.high_us, track.low_us, is_undated)
                self._add(grown, is_first=track.is_first)
                track.moved, track.moved_in = True, self._round
                track.most = max(track.most, track.grown.count)
        elif track.last or track.why not in _WITHIN_ITS_VALUE:
            most = track.last.count if track.why in _WITHIN_ITS_VALUE else math.inf
            self._doubts.append(UncertainSpan(series, track.from_us, track.high_us, track.why, most))
            track.moved_in = self._round
        if track.base is not None and track.end_us:  # Its own pace may be slower than that of the readings.
            self.usual_us = max(self.usual_us, min(2 * track.gap_us, MAX_WAIT_US))
            track.gap_us = track.low_us - track.from_us
        track.base, track.from_us = track.last, track.low_us
        track.grown, track.is_first = None, False

    def _add(self, increase: Increase, *, is_first: bool) -> None:
        if is_first:
            series, point, from_us, to_us, *_ = increase
            point = msgspec.structs.replace(point, is_first=True)
            increase, from_us = increase._replace(point=point), min(from_us, to_us - 1)
            self._doubts.append(UncertainSpan(series, from_us, to_us, BASELINE, point.count, first=point))
        self._increases.append(increase)

    def _await(self, track: Track, reading: Reading) -> bool:
        """Blocks wait for the next sample of a series that has its own times. False once that is overdue."""
        if reading.high_us - track.heard_us < max(self._longest_us, min(3 * track.gap_us, MAX_WAIT_US)):
            self.complete_us = min(self.complete_us, track.low_us)
            return True
        if not reading.whole:
            died = self._latest_starts_ns.get(identity_of(track.series), 0) > track.last.start_ns
            self._miss(track, track.high_us + (track.gap_us or self._longest_us), died)
        return False

    def _miss(self, track: Track, to_us: int, died: bool = False) -> None:
        if not track.absent and (track.grown or died or track.seen - track.moved_in < _IDLE):
            why = RESTARTED if died else HIDDEN
            self._doubts.append(UncertainSpan(track.series, track.from_us, to_us, why, died=died))
        track.absent, track.moved, track.grown = True, False, None

    def _moved(self, page: Page, rules: Rules) -> Iterator[Series]:
        """An exporter may go on showing a dead server's last counts. An app's own counts of a server move."""
        for series, point in page.points:
            track = self._tracks.get(self._key_of(series))
            if rules.uses(series) and not (track and track.last.count == point.count):
                yield series

    def _change(self, reading: Reading, restarted: bool) -> None:
        """Another process has answered: a new one, or else one that lived beside the last."""
        # A recording rule may have dropped the job.
        targets = {*self.lives.restarted, *((instance, "") for instance, _ in self.lives.restarted)}
        others = (each for each in self._expired.items() if target_of(each[1]) not in targets)
        self._expired = dict(others if targets else ())
        if restarted:
            self.expiry.note_restart()
        for key, track in self._tracks.items():
            if self.lives.restarted and target_of(track.series) not in targets:
                continue
            if restarted:
                self._doubts.append(
                    UncertainSpan(track.series, track.from_us, reading.high_us, RESTARTED, died=True)
                )
                track.base, track.why, track.falls, track.last = None, RESTARTED, 0, Point()
                track.absent = True
            else:
                self._fall(key, track, 0.0, 0.0)
                track.came_back = True
        self._flips.extend([] if restarted else [self._round])
        self._changed_in = self._round
        self._probe_if(True)

    def _probe_if(self, is_surprising: bool) -> None:
        if is_surprising and self._reading and self._reading.whole:
            self.probes = _PROBES

    def _unseen_from_us(self, point: Point, reading: Reading) -> int:
        """Since when something may have been counted by a series that is seen for the first time."""
        if self.read_us is not None:
            return min(self.read_us, reading.span_of(point)[0])
        started_us = point.start_us or reading.page.started_us
        born_us = started_us and started_us + reading.shifts_us[0] - CLOCK_SLACK_US * reading.whole
        return min(max(self.uncounted_from_us, born_us or self._listed_us), reading.span_of(point)[0])

    def _begin(self, track: Track, point: Point, reading: Reading, was_lacking: bool = False) -> bool:
        """Count it from 0, if it began lately, and nobody can have counted it yet."""
        if was_lacking and self.read_us and self._was_absent(track.series, point, reading):
            track.count_from_zero(point, self.read_us, is_undated=True)
            return True
        born_us = point.start_us + reading.shifts_us[0]
        earliest_us = born_us - CLOCK_SLACK_US * reading.whole
        is_old = reading.high_us - born_us > max(self._longest_us, _YOUNG_US)
        is_new = track.newest_start_ns < point.start_ns and 0 < point.start_us < (point.end_us or math.inf)
        track.newest_start_ns = max(track.newest_start_ns, point.start_ns)
        if not is_new or is_old:
            return False
        is_inherited = self._peers.is_inherited(self._source, track.series, point, reading)
        if earliest_us < max(self.uncounted_from_us, self._selected_us):
            return False
        if is_inherited:
            track.why = INHERITED
            return False
        track.count_from_zero(point, min(born_us, self.read_us or earliest_us))
        return True

    def _note_return(self, series: Series, point: Point, reading: Reading) -> None:
        if reading.whole and point and not point.start_us and self._was_clear():
            self.expiry.note_return(series)

    def _was_clear(self) -> bool:
        """The last reading hid no series, and was of the same process under the same rules."""
        is_selected = self._selected_us < (self.read_us or 0)
        return is_selected and self._round > max(self._unclear_in + 1, self._changed_in)

    def _was_absent(self, series: Series, point: Point, reading: Reading) -> bool:
        """The last reading would have shown it, and it has no later start of its own to go by.

        An exporter's page may hide a series, since those are another's. An export may have lost a part, so
        two must have had its scope. That is for the SDKs that date every series from their own start.
        """
        if reading.whole:
            is_shown = not (point.start_us or point.end_us or series.name.startswith(reading.page.exported))
        else:
            is_shown = (
                self._round - 2 in self._scopes.get(series.shared, ())
                and 0 < point.start_us < (self.read_us or 0) - reading.shifts_us[1]
                and identity_of(series) not in self._latest_starts_ns
            )
        return is_shown and identity_of(series) not in self._forgotten and self._was_clear()

    def _follow(self, key: Hashable, track: Track, point: Point, reading: Reading) -> None:
        last = track.last
        was_skipped = self._round - track.seen <= _IDLE and point.count >= last.count  # As by a lost sample.
        if track.absent and track.why == HIDDEN and not (track.was_growing or was_skipped):
            self._note_return(track.series, point, reading)
        if track.base is None and track.absent and (track.why == RESTARTED or not last):
            track.last = point
            self._begin(track, point, reading, was_lacking=track.why == RESTARTED)
            return
        if point.start_us != last.start_us and point.start_us and last.start_us:
            from_us = track.from_us
            if self._begin(track, point, reading):
                if track.absent and track.why == HIDDEN:  # It had expired. If it was moving, that is named.
                    return
                self._doubts.append(doubt := UncertainSpan(track.series, from_us, reading.high_us, RESTARTED))
                self._resets.append(doubt._replace(died=True))
                return
        elif point.total == last.total and point.buckets == last.buckets:
            return
        elif (step := point.minus(last)) is not None and not self._is_out_of_turn(track, point):
            if step:  # A sum that has grown before its buckets waits for them.
                if track.base is not None:
                    grown = step if track.base is last else point.minus(track.base)
                    track.grown = point if track.is_first else grown
                track.last, count = point, step.count
                if count > _LEAP * _LEAP:
                    self._probe_if(count > _LEAP * track.most)
            return
        if point.count > last.count + _LEAP * track.most:
            track.came_back = track.fell_between[0] > _LEAP * track.most
        elif not self._has_just_fallen(track) and point.count < min(last.count, 2 * track.most):
            self._resets.append(
                UncertainSpan(track.series, track.from_us, reading.high_us, RESTARTED, died=True)
            )
        self._fall(key, track, point.count, last.count)
        track.last = point

    def _is_out_of_turn(self, track: Track, point: Point) -> bool:
        """Its time has gone back, or it has jumped to where it fell from, as if another process answered."""
        low, high = track.fell_between
        jumped = bool(track.falls) and low < high <= point.count and 2 * track.last.count < low + high
        jumped = jumped and point.count - track.last.count > _REGROWN
        return jumped or 0 < point.end_us <= track.latest_end_us

    def _has_just_fallen(self, track: Track) -> bool:
        return bool(track.falls) and self._round - track.fell <= _SOON

    def _fall(self, key: Hashable, track: Track, to: float, start: float) -> None:
        if track.falls < _FALLS and not (self._has_just_fallen(track) or track.came_back):
            track.falls = 0
        self._probe_if(track.falls < _FALLS)
        track.base, track.why, track.fell_between = None, FELL, (to, start)
        track.falls, track.fell = track.falls + 1, self._round
        self._fallen.add(key)

    def _taking_turns(self) -> set[object]:
        """The series that keep falling, and the names of which several do."""
        for key in list(self._fallen):
            if self._round - self._tracks[key].fell > MEMORY:
                self._tracks[key].falls, self._tracks[key].came_back = 0, False
                self._fallen.remove(key)
        keys = {key for key in self._fallen if self._tracks[key].falls >= _FALLS}
        names = Counter(self._tracks[key].series.name for key in keys)
        return {*keys, *(name for name, count in names.items() if count > 1)}

    def _see_delta(self, series: Series, point: Point, reading: Reading, start_us: int) -> None:
        """`start_us` is that of its export, with which it is stamped."""
        low_us, high_us = reading.span_of(point)
        from_us = point.start_us + reading.shifts_us[0] if point.start_us else self.read_us or 0
        from_us, deltas = min(from_us, low_us), self._deltas
        if point and deltas.is_repeated(series, point):
            return
        if point and deltas.may_be_forgotten(point):
            self._doubts.append(UncertainSpan(series, from_us, high_us, FORGOTTEN, point.count))
            return
        is_first = not deltas.follows(series, point)
        deltas.note(series, point)
        is_inherited = self._peers.is_inherited(self._source, series, point, reading)
        if point and from_us >= self.uncounted_from_us and is_inherited:
            self._doubts.append(UncertainSpan(series, from_us, high_us, INHERITED, point.count))
        elif point and from_us >= self.uncounted_from_us:
            if start_us:
                from_us = min(from_us, max(start_us + reading.shifts_us[0], self.read_us or 0))
            self._add(Increase(series, point, from_us, high_us, low_us), is_first=is_first)
        elif point and low_us > self.uncounted_from_us:
            self._doubts.append(UncertainSpan(series, self.uncounted_from_us, high_us, LATE, point.count))
