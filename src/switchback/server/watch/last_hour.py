"""What each cluster has reported inside blocks in the last hour, by when the watch saw it.

The stored totals by the minute cover only the time outside every block. With these, an experiment that
begins while another runs knows what is usual too. Only the time keeper's reader sees every cluster, so it
keeps them, and the other watches ask it.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import compress
from typing import NamedTuple

from switchback.ledger.fold import FIRST_MINUTES_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.deltas import Deltas
from switchback.server.watch.rules.before import EARLIER_MINUTES, LATEST_MINUTES
from switchback.server.watch.rules.on_treatment import OnTreatment
from switchback.server.watch.rules.probes import BLUR_US
from switchback.server.watch.rules.signals import Totals

_EARLIER_ONE_IN = 5
"""Of the minutes before the latest, a sample is enough."""
_NEW_AT_ONCE = 2000
"""Clusters whose schedules are drawn in one look. All of a large install's would hold up a takeover."""


class Seen(NamedTuple):
    cluster: str
    minute: int
    totals: Totals
    outdated: bool
    """It was under a treatment that has since been withdrawn, and may have been harm."""


class LastHour:
    def __init__(self) -> None:
        self._totals: defaultdict[str, dict[tuple[int, frozenset[str]], Totals]] = defaultdict(dict)
        """By cluster, and then by minute and the experiments whose treatment it ran."""
        self._treated_us: defaultdict[str, dict[str, int]] = defaultdict(dict)
        """By cluster and experiment, when it last ran treatment, if reports from then may still come."""
        self._on_treatment: dict[str, OnTreatment] = {}
        self._before: dict[str, tuple[int, list[Seen]]] = {}
        """By experiment, when its version was first seen to run, and all that its clusters had by then."""

    def follow(self, running: Iterable[ExperimentRecord], now_us: int) -> None:
        """Call this before the look's `add`."""
        old, self._on_treatment, new_clusters = self._on_treatment, {}, 0
        self._before = {name: its for name, its in self._before.items() if its[0] > now_us - FIRST_MINUTES_US}
        for record in running:
            version = record.version_at(record.experiment.block_at(now_us))
            if (
                on_treatment := old.get(record.name)
            ) is None or on_treatment.version.digest != version.digest:
                if new_clusters >= _NEW_AT_ONCE:
                    continue
                on_treatment = OnTreatment(version)
                new_clusters += len(on_treatment.rows)
                self._before[record.name] = now_us, list(self.of(on_treatment.rows))
            on_treatment.advance(record, now_us)
            self._on_treatment[record.name] = on_treatment

    def treated(self) -> Iterator[tuple[str, str]]:
        for name, on_treatment in self._on_treatment.items():
            yield from ((cluster, name) for cluster in compress(on_treatment.rows, on_treatment.treated))

    def before(self, record: ExperimentRecord) -> list[Seen]:
        """Without what came after its start, if that was just now."""
        if (known := self._before.get(record.name)) is None:
            return list(self.of(record.clusters()))
        running = record.clusters_at(record.experiment.block_at(known[0]))
        return [*known[1], *self.of(record.clusters().difference(running))]

    def add(self, deltas: Mapping[str, Deltas], treated: Iterable[tuple[str, str]], now_us: int) -> None:
        """`treated` has each cluster and experiment that runs treatment now."""
        minute = now_us // MINUTE_US
        for cluster, name in treated:
            self._treated_us[cluster][name] = now_us
        for cluster, (grown, *_) in deltas.items():
            last_hour = {name: us for name, us in self._treated_us[cluster].items() if us >= now_us - BLUR_US}
            kept = {key: its for key, its in self._totals[cluster].items() if _is_kept(key[0], minute)}
            totals = dict(kept.get(key := (minute, frozenset(last_hour)), {}))
            for name, (count, total) in grown.items():
                if count:
                    before = totals.get(name, (0, 0))
                    totals[name] = before[0] + count, before[1] + total
            self._treated_us[cluster], self._totals[cluster] = last_hour, kept | {key: totals}

    def of(self, clusters: Collection[str]) -> Iterator[Seen]:
        """What is added afterwards does not change them. None is outdated if all would be."""
        for cluster in clusters:
            its, running = self._totals[cluster], self._treated_us[cluster].keys()
            any_current = any(totals and treated <= running for (_, treated), totals in its.items())
            for (minute, treated), totals in its.items():
                yield Seen(cluster, minute, totals, any_current and not treated <= running)


def _is_kept(minute: int, now: int) -> bool:
    return now - minute < LATEST_MINUTES + EARLIER_MINUTES * (minute % _EARLIER_ONE_IN == 0)
