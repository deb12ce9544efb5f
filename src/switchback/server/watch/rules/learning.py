"""Control runs for a moment where nothing else can show what is usual for a metric.

Fifty times the latency and a service that was always that slow send the same numbers. Only control can tell
them apart, and its first block may be an hour away. So it is with a level from only one minute before the
start, which one outlier value may have made fifty times too high.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.versions import Suspension, Trip
from switchback.server.watch.rules.first_moment import PLAIN_WITHIN_US
from switchback.server.watch.rules.monitor import Monitor
from switchback.server.watch.rules.on_treatment import OnTreatment
from switchback.server.watch.rules.signals import Signal

LEARNING_US = 120 * SECOND_US
"""For reports from before it to arrive, and for control then to show itself better."""


def to_learn_what_is_usual(
    signals: Sequence[Signal],
    monitor: Monitor,
    on_treatment: OnTreatment,
    earlier: Sequence[Suspension],
    now_us: int,
) -> Suspension | None:
    """Once for each cluster and metric, unless the schedule brings control as soon.

    It leaves a limit the time to show that it was broken from the start.
    """
    unknown, until_us = monitor.needs_control, now_us + LEARNING_US
    if not unknown.any() or until_us >= on_treatment.version.experiment.end_us:
        return None
    due = (
        on_treatment.treated
        & (now_us >= on_treatment.flipped_us + PLAIN_WITHIN_US)
        & ~monitor.bad.any(axis=1)
    )
    for signal, rows in zip(signals, (unknown & due[:, None]).T, strict=True):
        if not rows.any() or signal.trip != Trip(metric=signal.trip.metric, rule="twice_as_bad"):
            continue
        trip = replace(signal.trip, lacks="usual")
        for one in (each for each in earlier if each.trip == trip):
            rows &= ~on_treatment.covered_by(one)
        for row, name in zip(np.flatnonzero(rows), on_treatment.named(rows), strict=True):
            rows[row] = on_treatment.is_scheduled(name, now_us, until_us)
        if clusters := on_treatment.named(rows):
            return Suspension(
                trip=trip,
                from_us=now_us,
                clusters=clusters,
                worst_cluster=clusters[0],
                treated_us=int(on_treatment.flipped_us[rows][0]),
                harmed_us=now_us,
                suspect=False,
            )
    return None
