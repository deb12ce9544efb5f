"""Whether a page is of the same process, and the same server behind it, as the last. No I/O."""

from collections import deque
from typing import Literal

from switchback.agent.series.points import CLOCK_SLACK_US, MEMORY, UP, Page, Reading
from switchback.agent.series.turnover import REPLACED_WITHIN_US
from switchback.spans import Span
from switchback.wire.series import is_same_start

Change = Literal["restarted", "returned"]
"""A new process has answered, or one that lived beside the last."""


class Lives:
    def __init__(self) -> None:
        self.is_anonymous = False
        """It is scraped, and its page does not say which process gave it."""
        self.was_refused = False
        """Nothing listened at its address, so whatever answers next may be a new process."""
        self._started_us = self._newest_start_us = 0
        self.restarted: set[str] = set()
        """Of the instances on the latest page, if that passes on other processes' samples."""
        self._starts_us: dict[tuple[str, str], int] = {}
        self._absences: dict[tuple[str, str], int] = {}
        """The pages in a row that have lacked each. A process that has crashed misses some."""
        self._unlisted_us: dict[tuple[str, str], int | None] = {}
        """For those that have had an `up`, since when pages have lacked it. A crash leaves it there, as 0."""
        self._servers: deque[str] = deque(maxlen=MEMORY)

    def see(self, reading: Reading, read_us: int) -> Change | None:
        """The last settled reading was at `read_us`."""
        started_us, server, servers = reading.page.started_us, reading.page.server, self._servers
        self.is_anonymous = reading.whole and reading.page.is_anonymous
        change: Change | None = None
        self._see_instances(reading.page.starts_us)
        self._forget_scaled_in(reading)
        if reading.page.starts_us:
            change = "restarted" if self.restarted else None
        elif started_us and self._started_us and not is_same_start(started_us, self._started_us):
            born_us = started_us + reading.shifts_us[1] + CLOCK_SLACK_US
            change = "restarted" if started_us > self._newest_start_us and born_us >= read_us else "returned"
        elif server and servers and server != servers[-1]:
            change = "returned" if server in servers else "restarted"
        elif self.was_refused and self.is_anonymous:
            change = "restarted"
        self._started_us, self._newest_start_us = started_us, max(self._newest_start_us, started_us)
        self.was_refused = False
        if server and not (servers and server == servers[-1]):
            servers.append(server)
        return change

    def _see_instances(self, starts_us: dict[tuple[str, str], int]) -> None:
        before_us = self._starts_us
        both, absent = before_us.keys() & starts_us.keys(), before_us.keys() - starts_us.keys()
        self.restarted = {each[0] for each in both if not is_same_start(before_us[each], starts_us[each])}
        self._absences = {each: self._absences.get(each, 0) + 1 for each in absent}
        self._starts_us = {each: before_us[each] for each in absent if self._absences[each] < MEMORY}
        self._starts_us |= starts_us

    def _forget_scaled_in(self, reading: Reading) -> None:
        """As in `turnover`, one that leaves the list and is not soon replaced has not died."""
        ups = (dict(each.labels) for each in reading.page.ups if self._starts_us and each.name == UP.name)
        listed = {(labels.get("instance", ""), labels.get("job", "")) for labels in ups}
        before_us, self._unlisted_us = self._unlisted_us, dict.fromkeys(listed & self._starts_us.keys())
        for each in (before_us.keys() - listed) & self._absences.keys() & self._starts_us.keys():
            since_us = self._unlisted_us[each] = before_us[each] or reading.low_us
            if reading.low_us - since_us > REPLACED_WITHIN_US:
                del self._starts_us[each]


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
