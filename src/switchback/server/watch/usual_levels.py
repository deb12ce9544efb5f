"""What the harm watch takes for usual, stored beside each experiment for the server that watches next.

A watch that had to learn it afresh would take harm that began meanwhile for usual.
"""

import logging

import msgspec
import numpy as np
import zstandard

from switchback import formats
from switchback.clock import SECOND_US
from switchback.metadata.store import MetaStore
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.cells import Cells
from switchback.server.watch.rules.signals import Floats, Signal, signals_of
from switchback.server.watch.rules.suspending import Suspender

USUAL_LEVELS = "usual-levels/"
STORE_EVERY_US = 5 * MINUTE_US
FRESH_FOR_US = STORE_EVERY_US + MINUTE_US
"""Older ones show that nobody has watched for over a minute."""
GOOD_FOR_US = 60 * MINUTE_US
"""Past this, the latest seals know better, unless they may be of harm that has outlasted treatment."""
_SCORES_GOOD_FOR_US = MINUTE_US
MAX_BYTES = 1_000_000
"""Some 20,000 clusters times metrics. A larger experiment's next watch has only the seals."""
_STEP, _UNKNOWN = 0.02, -(2**15)

log = logging.getLogger(__name__)


class StoredLevels(msgspec.Struct, frozen=True, kw_only=True):
    format: formats.UsualLevels = 4
    version: int
    """The number of the one whose clusters and signals these are."""
    at_us: int
    levels: bytes
    """`Monitor.levels`, as little-endian doubles, compressed."""
    scores: bytes = b""
    """`Monitor.scores` likewise, from a watch that may not last until an episode has begun or ended."""
    day: bytes = b""
    """`Traffic.day`, as 16-bit logarithms in steps of `_STEP`, compressed. Empty if it did not fit."""

    @classmethod
    def of(cls, suspender: Suspender, now_us: int, with_scores: bool = False) -> "StoredLevels":
        monitor, version = suspender.monitor, suspender.on_treatment.version.number
        scores = _packed(monitor.scores()) if with_scores else b""
        steps = (np.log(monitor.traffic.day().clip(1e-12)) / _STEP).round()
        day = zstandard.compress(np.nan_to_num(steps, nan=_UNKNOWN).astype("<i2").tobytes())
        return cls(version=version, at_us=now_us, levels=_packed(monitor.levels()), scores=scores, day=day)

    def give_to(self, suspender: Suspender, record: ExperimentRecord) -> None:
        monitor, then = suspender.monitor, record.versions[self.version - 1].experiment
        age_us = monitor.since_s * SECOND_US - self.at_us
        if self.day and (counts := [each.is_traffic for each in signals_of(then)]).count(True):
            steps = np.frombuffer(zstandard.decompress(self.day), "<i2").reshape(
                len(then.weights) * sum(counts), -1
            )
            day = np.where(steps == _UNKNOWN, np.nan, np.exp(steps * _STEP).round(9))
            rows = monitor.traffic.rows_in(
                np.array(counts), len(then.weights), Cells(then, suspender.on_treatment.version.experiment)
            )
            monitor.traffic.recall_day(np.where(rows[:, None] < 0, np.nan, day[rows]), age_us / SECOND_US)
        monitor.restore(self._unpacked(self.levels, suspender, record), age_us <= FRESH_FOR_US)

    def give_scores_to(self, suspender: Suspender, record: ExperimentRecord, now_us: int) -> None:
        if self.scores and now_us - self.at_us <= _SCORES_GOOD_FOR_US:
            suspender.carry_on(self._unpacked(self.scores, suspender, record), self.at_us)

    def _unpacked(self, packed: bytes, suspender: Suspender, record: ExperimentRecord) -> Floats:
        then = record.versions[self.version - 1].experiment
        values = np.frombuffer(zstandard.decompress(packed), "<f8")
        signals = _in_format(self.format, signals_of(then))
        cells = Cells(then, suspender.on_treatment.version.experiment, signals)
        return cells.moved(values.reshape(-1, len(then.weights), len(signals)), np.nan)


def _packed(values: Floats) -> bytes:
    return zstandard.compress(values.astype("<f8").tobytes())


def _in_format(number: int, signals: list[Signal]) -> list[Signal]:
    """Those that it has. 1 lacks even infinite values, and the default rule beside a limit."""
    signals = [each for each in signals if number > 2 or not (each.trip.lacks or each.only_clears)]
    if number > 1:
        return signals
    limited = {(each.trip.metric, each.sign, "twice_as_bad") for each in signals if each.limit is not None}
    valid = (each for each in signals if not each.trip.infinite)
    return [each for each in valid if (each.trip.metric, each.sign, each.trip.rule) not in limited]


class UsualLevels:
    def __init__(self, meta: MetaStore) -> None:
        self._meta = meta

    async def read(self, record: ExperimentRecord, now_us: int) -> StoredLevels | None:
        name = record.name
        if (
            entry := (await self._meta.transact(read=[USUAL_LEVELS + name])).entries.get(USUAL_LEVELS + name)
        ) is None:
            return None
        try:
            stored = msgspec.msgpack.decode(entry.value, type=StoredLevels)
        except msgspec.DecodeError as error:  # As from a later release, during an upgrade.
            log.warning("what is usual for %s will be learned again: %s", name, error)
            return None
        return stored if now_us - stored.at_us <= GOOD_FOR_US or record.suspended(now_us) else None

    async def write(self, name: str, stored: StoredLevels) -> None:
        if len(value := msgspec.msgpack.encode(stored)) > MAX_BYTES:
            value = msgspec.msgpack.encode(msgspec.structs.replace(stored, day=b""))
        if len(value) <= MAX_BYTES:
            await self._meta.transact(put={USUAL_LEVELS + name: value})

    async def forget(self, name: str) -> None:
        await self._meta.transact(delete=[USUAL_LEVELS + name])
