"""One look's growth as arrays. Experiments share clusters and metrics, so each column is made only once."""

from collections.abc import Callable, Collection, Mapping, Sequence
from functools import cache
from itertools import chain

import numpy as np

from switchback.ledger.fold import squares_of
from switchback.server.watch.deltas import Deltas
from switchback.server.watch.rules.signals import REQUESTS, Flags, Floats, Signal
from switchback.server.watch.rules.traffic import Expected

_SILENT = Deltas({}, 0, (True, True))


class Readings:
    def __init__(
        self, deltas: Mapping[str, Deltas], companions: Callable[[str, str], set[str]] = lambda *_: set()
    ) -> None:
        """`companions` gives the metrics that a cluster has recorded together with one."""
        self._deltas, self._companions = {**deltas, "": _SILENT}, companions
        self._rows = {cluster: row for row, cluster in enumerate(deltas)}
        self._seconds = np.array([each.seconds for each in self._deltas.values()], float)
        self._stalled = np.array([each.stalled for each in self._deltas.values()])
        told = (each.reporters for each in self._deltas.values())
        self._reporters = np.array([(each.due_s, not each.is_read, each.has_left) for each in told])
        self._totals, self._requests = cache(self._totals_of), cache(self._requests_with)

    def of(self, clusters: Collection[str], signals: Sequence[Signal]) -> Floats:
        """By part, cluster and signal."""
        columns = np.array([self._column(each) for each in signals]).reshape(-1, 3, len(self._deltas))
        return np.asarray(columns.transpose(1, 2, 0)[:, [self._rows.get(name, -1) for name in clusters]])

    def squares(self, clusters: Collection[str], signals: Sequence[Signal]) -> Floats:
        """By cluster and signal."""
        columns = np.array([each.squares(self._of_parts(each)) for each in signals])  # type: ignore[arg-type]
        return np.asarray(
            columns.reshape(-1, len(self._deltas)).T[[self._rows.get(name, -1) for name in clusters]]
        )

    def stalled(self, clusters: Collection[str], signals: Sequence[Signal]) -> Flags:
        """By cluster: none of the streams that would report its traffic has said anything."""
        from_series = any(each.from_series for each in signals)
        return self._stalled[[self._rows.get(name, -1) for name in clusters], int(from_series)]

    def expected(self, clusters: Collection[str], signals: Sequence[Signal]) -> Expected:
        from_series = any(each.from_series for each in signals)
        due_s, unread, has_left = self._reporters[[self._rows.get(name, -1) for name in clusters]].T
        return Expected(due_s * from_series, unread * from_series > 0, has_left > 0)

    def _column(self, signal: Signal) -> Floats:
        names = filter(None, (signal.top, signal.bottom, *signal.counted))
        totals = {
            name: self._requests(signal.top) if name == REQUESTS else self._totals(name) for name in names
        }
        return np.array(signal.read(totals, self._seconds))  # type: ignore[arg-type]

    def _of_parts(self, signal: Signal) -> dict[str, Floats]:
        parts = list(filter(None, (signal.top, signal.bottom)))
        return {name: self._totals(name) for name in (*parts, *map(squares_of, parts))}

    def _totals_of(self, metric: str) -> Floats:
        pairs = [totals.get(metric, (0, 0)) for totals, *_ in self._deltas.values()]
        return np.fromiter(chain.from_iterable(pairs), float).reshape(-1, 2).T

    def _requests_with(self, metric: str) -> Floats:
        """A request need not record the primary. But measurements of another kind are not its traffic."""
        found = [
            max((totals[name] for name in self._companions(cluster, metric) & totals.keys()), default=(0, 0))
            for cluster, (totals, *_) in self._deltas.items()
        ]
        return np.array(found, float).T
