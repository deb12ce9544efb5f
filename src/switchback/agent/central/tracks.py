"""From a cluster's counters to their increases. No I/O, and no clock.

An increase is the difference between two samples of one series. A series is new if a scrape of its process
lacked it just before, and `series.counters` then says what its first value counts for. Any other first value
is a baseline, and so is one after a fall. Whatever else may have been counted is a `Loss`.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import msgspec

from switchback.agent.central.samples import Timeline
from switchback.agent.central.stored import Process, process_of
from switchback.agent.series.counters import counting
from switchback.agent.series.intervals import Increase
from switchback.agent.series.points import MAX_AGE_US, Point, Series
from switchback.agent.series.rules import Rules


class Loss(NamedTuple):
    series: Series
    from_us: int
    to_us: int
    amount: float
    """What it counted meanwhile. After its last sample, that can only be estimated by the increase before."""


@dataclass
class Changes:
    increases: list[Increase] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    ended: list[tuple[Series, int]] = field(default_factory=list)
    """The series that vanished or fell, each with the time of its last sample before that."""


class _Track(msgspec.Struct, gc=False):
    process: Process
    last: Point
    time_us: int
    gap_us: int = 0
    grown: float = 0
    """These two are of its last interval."""
    is_live: bool = True


class Tracks:
    def __init__(self, wait_us: int) -> None:
        """The store has each series' next sample within `wait_us` of its last."""
        self._wait_us = wait_us
        self._tracks: dict[Series, _Track] = {}

    def taken_us(self, series: Series) -> int:
        return track.time_us if (track := self._tracks.get(series)) else 0

    def live(self) -> Iterator[Series]:
        return (series for series, track in self._tracks.items() if track.is_live)

    def take(self, timelines: dict[Series, Timeline], rules: Rules, whole_us: int) -> Changes:
        """The store has every sample before `whole_us`."""
        changes, by_process = Changes(), defaultdict[Process, dict[Series, Timeline]](dict)
        for series, timeline in timelines.items():
            track = self._tracks.get(series)
            by_process[track.process if track else process_of(series)][series] = timeline
        for process, its in by_process.items():
            self._take_process(process, its, rules, whole_us, changes)
        for series, track in [each for each in self._tracks.items() if each[1].time_us < whole_us]:
            if track.is_live:
                track.is_live = False
                if rules.uses(series):
                    changes.ended.append((series, track.time_us))
                    changes.losses.append(
                        Loss(series, track.time_us, track.time_us + track.gap_us, track.grown)
                    )
            elif track.time_us < whole_us - MAX_AGE_US and track.process not in by_process:
                del self._tracks[series]  # While its process lives, it could come back and look new.
        return changes

    def skip_to(self, time_us: int) -> None:
        """The time before this is named as a whole, so no series has vanished in it."""
        for track in self._tracks.values():
            track.is_live &= track.time_us >= time_us

    def _take_process(
        self,
        process: Process,
        timelines: dict[Series, Timeline],
        rules: Rules,
        whole_us: int,
        changes: Changes,
    ) -> None:
        """A scrape waits for all its series, so that an error is counted with its request."""
        latest_us = (
            each.points[-1].end_us if each.points else self.taken_us(s) for s, each in timelines.items()
        )
        ready_us = min((each for each in latest_us if each >= whole_us), default=whole_us)
        scrapes: dict[int, int] | None = None
        for series, timeline in timelines.items():
            track = self._tracks.get(series)
            for point in timeline.points:
                if point.end_us > ready_us and not (track and track.time_us < whole_us):
                    break
                if track:
                    self._follow(series, track, point, changes)
                    continue
                scrapes = _scrapes_before(timelines) if scrapes is None else scrapes
                track = self._tracks[series] = _Track(process, point, point.end_us)
                is_new = process[1] and timeline.times_us[0] == point.end_us
                self._begin(series, point, scrapes.get(point.end_us) if is_new else None, rules, changes)

    def _begin(
        self, series: Series, point: Point, lacked_us: int | None, rules: Rules, changes: Changes
    ) -> None:
        first, to_us = msgspec.structs.replace(point, is_first=True), point.end_us
        if lacked_us and point:
            changes.increases.append(Increase(series, first, lacked_us, to_us, to_us))
        if not lacked_us or counting(rules, series, first) != rules.uses(series):
            changes.losses.append(Loss(series, lacked_us or to_us - self._wait_us, to_us, point.count))

    def _follow(self, series: Series, track: _Track, point: Point, changes: Changes) -> None:
        from_us, to_us, step = track.time_us, point.end_us, point.minus(track.last)
        if step is None:
            changes.ended += [(series, from_us)] * track.is_live
            changes.losses.append(Loss(series, from_us, to_us, track.grown + point.count))
        elif not track.is_live or to_us - from_us > self._wait_us:
            changes.losses.append(Loss(series, from_us, to_us, step.count))
        else:
            track.gap_us, track.grown = to_us - from_us, step.count
            if step:
                changes.increases.append(Increase(series, step, from_us, to_us, to_us))
            else:  # A sum that has grown before its buckets waits for them.
                point = track.last
        track.last, track.time_us, track.is_live = point, to_us, True


def _scrapes_before(timelines: dict[Series, Timeline]) -> dict[int, int]:
    """For each time at which a process was scraped, the time before."""
    return {later: earlier for each in timelines.values() for earlier, later in pairwise(each.times_us)}
