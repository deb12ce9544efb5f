"""What is watched for harm in an experiment."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from switchback.ledger.fold import infinities_of, presence_of, squares_of
from switchback.schedule.experiment import Experiment
from switchback.schedule.shares import has_doubtful_margin_by_totals
from switchback.schedule.versions import Trip
from switchback.wire.labels import MARK

REQUESTS = MARK + "requests"
"""In totals, the count of the most frequent metric that is recorded with the primary. None has this name."""
_NO_DENOMINATOR = 1e-6
"""In measurements, a look with only a numerator. It is heard, but a ratio's evidence is its denominators."""
Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]
Totals = Mapping[str, tuple[float, float]]
"""By recorded metric: a count and a sum."""


def over(top: Floats, bottom: Floats) -> Floats:
    return np.divide(top, bottom, out=np.full_like(top, np.nan), where=bottom > 0)


def lower_median(values: Floats) -> Floats:
    """Along the last axis, of what is not NaN."""
    known = np.count_nonzero(values == values, axis=-1, keepdims=True)
    return np.take_along_axis(np.sort(values), (known - 1) // 2, axis=-1)[..., 0]


class Signal(NamedTuple):
    trip: Trip
    sign: int
    """1 if harm raises it, and -1 if harm lowers it."""
    top: str
    bottom: str = ""
    """Set for a ratio."""
    limit: float | None = None
    counted: tuple[str, ...] = ()
    """Traffic is the most frequent of these, since a request need not record every metric."""
    margin: float = 0
    margin_share: float = 0
    """The harm that the user accepts, in the metric's units or as a share of what is usual."""
    doubts_margin: bool = False
    """The first of those does not hold if the metric turns out to be a share. See `schedule.shares`."""
    is_spread: bool = False
    """An agent makes its values, by sharing out a counter's increase."""
    only_clears: bool = False
    """It is the primary's own count, among series. While that holds, a busier one has only saved work."""
    from_series: bool = False
    """Sources report its traffic, and not apps."""

    @property
    def is_traffic(self) -> bool:
        return self.trip.rule == "traffic_vanished" and not self.trip.lacks

    @property
    def is_of_values(self) -> bool:
        """It judges the metric's mean, and not how many values there are of some kind."""
        return not (self.is_traffic or self.trip.infinite or self.trip.lacks)

    def read(self, totals: Totals, seconds: float) -> tuple[float, float, float]:
        """A sum, what to divide it by, and the number of measurements. Arrays will do, here and below."""
        if self.is_traffic:
            return (
                np.max([totals[name][0] for name in self.counted if name in totals] or 0, 0),
                seconds,
                seconds,
            )
        count, total = totals.get(self.top, (0, 0))
        if self.bottom:
            below, divisor = totals.get(self.bottom, (0, 0))
            return total, divisor, below + _NO_DENOMINATOR * (below == 0) * (count > 0)
        return total, count, count

    def squares(self, totals: Totals) -> float:
        """Of its values, in all. For a ratio, only what the sizes of its denominators cannot explain."""
        (total, divisor, _), parts = self.read(totals, 0), (self.top, self.bottom)
        if self.trip.infinite or self.trip.lacks:
            return total  # They are flags.
        top, bottom = (np.sqrt(np.maximum(totals.get(squares_of(name), (0, 0))[1], 0)) for name in parts)
        known = divisor > 0
        return known * np.maximum(top - abs(total) * bottom / np.where(known, divisor, 1), 0) ** 2  # type: ignore[no-any-return]


def signals_of(experiment: Experiment) -> list[Signal]:
    """A limit adds to the default rule. Neither can see `None` or infinite values, so those are counted.

    A gauge has a row for each source, so its count is not traffic, and the mean of its rows is not its sum.
    Nobody promised to record an implied metric, so it is not missed.
    """
    signals = []
    for name, metric in experiment.metrics.items():
        parts, worse = metric.ratio or (name, ""), 1 if metric.better == "lower" else -1
        if metric.halt_above is not None:
            signals.append(Signal(Trip(metric=name, rule="halt_above"), 1, *parts, metric.halt_above))
        if metric.halt_below is not None:
            signals.append(Signal(Trip(metric=name, rule="halt_below"), -1, *parts, metric.halt_below))
        if experiment.auto_halt and metric.gauge != "sum":
            default = Signal(Trip(metric=name, rule="twice_as_bad"), worse, *parts, margin=metric.margin or 0)
            share = (metric.margin_percent or 0) / 100
            doubts = has_doubtful_margin_by_totals(name, metric)
            signals.append(default._replace(margin_share=share, doubts_margin=doubts))
    signals = [each._replace(is_spread=bool(experiment.metrics[each.trip.metric].per)) for each in signals]
    watched = dict.fromkeys(part for signal in signals for part in (signal.top, signal.bottom) if part)
    promised = {name: metric for name, metric in experiment.metrics.items() if not metric.implied}
    recorded = (each for each in signals if (its := promised.get(each.trip.metric)) and not its.series)
    needed = dict.fromkeys(signal.bottom or signal.top for signal in recorded)
    counting = [name for name, metric in promised.items() if not metric.gauge]
    if experiment.auto_halt and counting:
        name = experiment.primary_metric if experiment.primary_metric in counting else counting[0]
        counts = {each: (experiment.metrics[each].ratio or (each,))[-1] for each in counting}
        own, scraped = counts[name], [counts[each] for each in counting if experiment.metrics[each].series]
        counted = scraped if experiment.metrics[name].series else [own, REQUESTS]
        trip, from_series = Trip(metric=name, rule="traffic_vanished"), bool(experiment.metrics[name].series)
        signals.append(Signal(trip, -1, own, counted=tuple(counted), from_series=from_series))
    signals += [
        Signal(Trip(metric=name, rule="twice_as_bad", infinite=True), 1, infinities_of(name))
        for name in watched
    ]
    signals += [
        Signal(Trip(metric=name, rule="traffic_vanished", lacks="values"), -1, presence_of(name))
        for name in needed
    ]
    of_several = (each for each in signals if len(set(each.counted) - {REQUESTS}) > 1)
    return signals + [each._replace(counted=(each.top,), only_clears=True) for each in of_several]
