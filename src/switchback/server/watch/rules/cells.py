"""Which clusters and signals two versions of an experiment share, so that an edit forgets nothing usual."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from switchback.schedule.experiment import Experiment
from switchback.schedule.thresholds import made_of
from switchback.server.watch.rules.signals import Signal, signals_of


class Cells:
    def __init__(self, old: Experiment, new: Experiment, old_signals: list[Signal] | None = None) -> None:
        rows = {cluster: row for row, cluster in enumerate(sorted(old.weights))}
        columns: dict[tuple[object, ...], int] = {}
        for column, signal in enumerate(old_signals or signals_of(old)):
            columns[_meaning(old, signal)] = columns[_meaning(old, signal), signal.trip.rule] = column
        meanings = [(_meaning(new, signal), signal.trip.rule) for signal in signals_of(new)]
        self.rows = np.array([rows.get(cluster, -1) for cluster in sorted(new.weights)], int)
        self.columns = np.array([columns.get(each, columns.get(each[0], -1)) for each in meanings], int)
        """For each of the new version's, the old one's. It is -1 if there was none."""

    def moved(self, values: NDArray[Any], unknown: float) -> NDArray[Any]:
        """The last two axes are cluster and signal."""
        padded = np.pad(values, [(0, 0)] * (values.ndim - 2) + [(0, 1), (0, 1)], constant_values=unknown)
        return np.asarray(padded[..., self.rows[:, None], self.columns])


def _meaning(experiment: Experiment, signal: Signal) -> tuple[object, ...]:
    """What it measures, whatever its threshold."""
    if signal.trip.infinite or signal.trip.lacks:
        return (signal.trip,)
    metric = experiment.metrics[signal.trip.metric]
    if signal.is_traffic:
        return (frozenset(signal.counted),)
    return signal.top, signal.bottom, signal.sign, *made_of(metric)
