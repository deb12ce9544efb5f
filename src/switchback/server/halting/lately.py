"""What each cluster has reported inside blocks in the last few minutes, by when the watch saw it.

The stored totals by the minute cover only the time outside every block. With these, an experiment that
begins while another runs knows what is usual too.
"""

from collections.abc import Collection, Iterator, Mapping

from switchback.analysis.halting.before import LATEST_MINUTES
from switchback.analysis.halting.signals import Totals
from switchback.schedule.experiment import MINUTE_US
from switchback.server.halting.growth import Growth


class Lately:
    def __init__(self) -> None:
        self._minutes: dict[int, dict[str, Totals]] = {}

    def add(self, growth: Mapping[str, Growth], now_us: int) -> None:
        minute = now_us // MINUTE_US
        self._minutes = {old: its for old, its in self._minutes.items() if minute - old < LATEST_MINUTES}
        clusters = self._minutes.setdefault(minute, {})
        for cluster, (grown, _) in growth.items():
            totals = dict(clusters.get(cluster, {}))
            for name, (count, total) in grown.items():
                before = totals.get(name, (0, 0))
                totals[name] = before[0] + count, before[1] + total
            clusters[cluster] = totals

    def of(self, clusters: Collection[str]) -> Iterator[tuple[str, int, Totals]]:
        """With the minute. What is added afterwards does not change them."""
        for minute, its in self._minutes.items():
            yield from ((cluster, minute, its[cluster]) for cluster in clusters if cluster in its)
