"""Whether a page is of the same process, and the same server behind it, as the last. No I/O."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from switchback.agent.series.points import CLOCK_SLACK_US, MEMORY, UP, Page, Reading, Series, target_of
from switchback.agent.series.turnover import REPLACED_WITHIN_US
from switchback.clock import SECOND_US
from switchback.spans import Span
from switchback.wire.series import is_same_start

Change = Literal["restarted", "returned"]
"""A new process has answered, or one that lived beside the last."""
Target = tuple[str, str]
_UPTIME_LAG_S = 60
"""A server may renew its uptime only so often."""


@dataclass
class _Instance:
    """A process whose samples a page passes on, as `/federate` does."""

    start_us: int
    alive_us: int
    absences: int = 0
    """The pages in a row that have lacked it, since `left_us`. A process that has crashed misses some."""
    left_us: int = 0
    unlisted_us: int = 0
    """Since when they have lacked its `up`, which a crash would leave there as 0. See `turnover`."""


class Lives:
    def __init__(self) -> None:
        self.is_anonymous = False
        """It is scraped, and its page does not say which process gave it."""
        self.was_refused = False
        """Nothing listened at its address, so whatever answers next may be a new process."""
        self._started_us = self._newest_start_us = 0
        self.restarted: dict[Target, int] = {}
        """If the latest page passes on other processes' samples: the last sign of life of each that has."""
        self._instances: dict[Target, _Instance] = {}
        self._uptime: tuple[float, int] | None = None
        """On the last page, and when that was read."""
        self._servers: deque[str] = deque(maxlen=MEMORY)

    def see(self, reading: Reading, read_us: int) -> Change | None:
        """The last settled reading was at `read_us`."""
        started_us, server, servers = reading.page.started_us, reading.page.server, self._servers
        self.is_anonymous = reading.whole and reading.page.is_anonymous
        change: Change | None = None
        self._see_instances(reading)
        if reading.page.starts_us:
            change = "restarted" if self.restarted else None
        elif started_us and self._started_us and not is_same_start(started_us, self._started_us):
            born_us = started_us + reading.shifts_us[1] + CLOCK_SLACK_US
            change = "restarted" if started_us > self._newest_start_us and born_us >= read_us else "returned"
        elif server and servers and server != servers[-1]:
            change = "returned" if server in servers else "restarted"
        elif self.was_refused and self.is_anonymous:
            change = "restarted"
        elif self.is_anonymous:
            change = self._by_uptime(reading)
        self._uptime = None if reading.page.uptime_s is None else (reading.page.uptime_s, reading.low_us)
        self._started_us, self._newest_start_us = started_us, max(self._newest_start_us, started_us)
        self.was_refused = False
        if server and not (servers and server == servers[-1]):
            servers.append(server)
        return change

    def _by_uptime(self, reading: Reading) -> Change | None:
        if not self._uptime or reading.page.uptime_s is None:
            return None
        grown_s = reading.page.uptime_s - self._uptime[0]
        if grown_s > (reading.high_us - self._uptime[1]) / SECOND_US + _UPTIME_LAG_S:
            return "returned"
        return "restarted" if grown_s < 0 else None

    def awaited_from_us(self, now_us: int) -> list[int]:
        """A process that has left the page may have crashed, which only its return can show."""
        absent = (each for each in self._instances.values() if each.absences)
        return [each.alive_us for each in absent if now_us - each.left_us <= REPLACED_WITHIN_US]

    def forget_absent(self, is_too_late: Callable[[int], bool]) -> None:
        """By their last signs of life. A death that can no longer count in its own block counts in none."""
        self._instances = {
            target: each
            for target, each in self._instances.items()
            if not (each.absences and is_too_late(each.alive_us))
        }

    def _see_instances(self, reading: Reading) -> None:
        page, now_us, before = reading.page, reading.low_us, self._instances
        listed = {target_of(each) for each in page.ups if each.name == UP.name}
        self.restarted = {
            target: before[target].alive_us
            for target, start_us in page.starts_us.items()
            if target in before and not is_same_start(before[target].start_us, start_us)
        }
        self._instances = {
            target: _Instance(start_us, page.sampled_us[target] + reading.shifts_us[0])
            for target, start_us in page.starts_us.items()
        }
        for target in before.keys() - page.starts_us.keys():
            each = before[target]
            each.absences, each.left_us = each.absences + 1, each.left_us or now_us
            each.unlisted_us = (each.unlisted_us or now_us) if target not in listed else 0
            was_scaled_in = each.unlisted_us and now_us - each.unlisted_us > REPLACED_WITHIN_US
            if each.absences < MEMORY and not was_scaled_in:
                self._instances[target] = each


class Crashes:
    """Of the workers behind one page. Their counts outlive them, so only their supervisor can tell."""

    def __init__(self) -> None:
        self._counts: dict[Series, float] | None = None

    def have_grown(self, page: Page) -> bool:
        """A series that is new on a page which passes on others' samples may have any past."""
        before, self._counts = self._counts, page.crashes
        return before is not None and any(
            count > before.get(series, count if page.starts_us else 0)
            for series, count in page.crashes.items()
        )


class Starts:
    """Of an OTLP source's cumulative series that no rule reads. Its gauges say nothing of its life."""

    def __init__(self) -> None:
        self._latest: dict[str, Span] = {}
        """By metric, since a new process may begin with other series."""
        self._lasting: set[str] = set()
        """Those that have kept a start from one export to the next. Some begin afresh in each."""

    def have_moved(self, page: Page) -> bool:
        """Each that it had before has begun again since, as in a new process."""
        moved = []
        for name, point in {series.name: point for series, point in page.unwanted if not point.delta}.items():
            start_us, end_us = self._latest.get(name, (0, 0))
            if end_us >= point.end_us or not (end_us or len(self._latest) < MEMORY):
                continue
            if name in self._lasting:
                moved.append(end_us < point.start_us)
            elif start_us == point.start_us > 0:
                self._lasting.add(name)
            self._latest[name] = point.start_us, point.end_us
        return bool(moved) and all(moved)
