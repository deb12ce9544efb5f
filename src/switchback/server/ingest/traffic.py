"""How fast a shard's nodes send, for their shares of a step and the forecast of the disk.

A node's rate is its measurements over the time that its watermarks have covered on this connection. So it is
known from the first batch, and a backlog that arrives all at once does not raise it.
"""

from collections.abc import Collection

from switchback.clock import SECOND_US
from switchback.log.chain import CHAPTER_SEGMENTS
from switchback.schedule.forecast import Column, Traffic
from switchback.timing import COMMIT_TICK_US
from switchback.wire.batch import Batch, Group
from switchback.wire.limits import MAX_METRICS
from switchback.wire.rounding import EXACT_BITS

_MANTISSA_BITS = {"f": 23, "d": EXACT_BITS}
_SAMPLED_METERS = 50
"""For the widths of columns. Looking at all of them took a tenth of an owner's time."""
_RECORD_BYTES = 10
_SEGMENT_BYTES = 270
_CHECKPOINT_BYTES = 5000
_CHECKPOINT_BYTES_A_STREAM = 170
"""About what the log adds to the batches. A segment's share includes its line in a chapter."""


class Meter:
    """Of one connection."""

    __slots__ = "batches", "groups", "header_bytes", "last_count", "measurements", "payload_bytes", "span_us"

    def __init__(self) -> None:
        self.measurements = self.batches = self.span_us = 0
        self.groups: tuple[Group, ...] = ()
        self.last_count = self.header_bytes = self.payload_bytes = 0
        """These and `groups` are of the last batch that had measurements."""

    @property
    def measurements_per_s(self) -> float:
        return self.measurements * SECOND_US / max(SECOND_US, self.span_us)

    def add(self, batch: Batch, count: int, size_bytes: int, span_us: int) -> None:
        self.measurements += count
        self.batches += 1
        self.span_us += span_us
        if count:
            self.groups, self.last_count, self.payload_bytes = batch.groups, count, len(batch.payload)
            self.header_bytes = size_bytes - self.payload_bytes


def traffic_of(cluster: str, meters: Collection[Meter]) -> Traffic:
    traffic, batches_per_s = Traffic(cluster), 0.0
    sending = [meter for meter in meters if meter.groups and meter.span_us]
    step = len(sending) // _SAMPLED_METERS + 1
    sampled_per_s = 0.0
    for number, meter in enumerate(sending):
        span_s = max(1, meter.span_us / SECOND_US)
        per_s = meter.measurements_per_s
        repeats_per_s = per_s / meter.last_count
        batches_per_s += meter.batches / span_s
        traffic.measurements_per_s += per_s
        traffic.bytes_per_s += repeats_per_s * meter.payload_bytes
        traffic.bytes_per_s += meter.batches / span_s * (meter.header_bytes + _RECORD_BYTES)
        if number % step == 0:
            sampled_per_s += per_s
            for group in meter.groups:
                _add_columns(traffic.columns, group, repeats_per_s * group.count)
    for column in traffic.columns.values():
        scale = traffic.measurements_per_s / sampled_per_s
        column.per_s, column.bits_per_s = column.per_s * scale, column.bits_per_s * scale
        column.exact_bits_per_s *= scale
    checkpoint_bytes = _CHECKPOINT_BYTES + len(meters) * _CHECKPOINT_BYTES_A_STREAM
    commits_per_s = min(batches_per_s, SECOND_US / COMMIT_TICK_US)
    traffic.bytes_per_s += commits_per_s * (_SEGMENT_BYTES + checkpoint_bytes / CHAPTER_SEGMENTS)
    return traffic


def _add_columns(columns: dict[str, Column], group: Group, per_s: float) -> None:
    """A node that sends format 1 rounds nothing, so no precision changes what it takes."""
    for name, letter, packing in zip(group.metrics, group.types, group.packing[1:], strict=False):
        if letter in _MANTISSA_BITS and (name in columns or len(columns) < MAX_METRICS):
            bits = max(0, min(_MANTISSA_BITS[letter] - packing.shift, packing.code_bits))
            column = columns.setdefault(name, Column())
            column.per_s += per_s
            column.bits_per_s += per_s * bits
            column.exact_bits_per_s += per_s * (_MANTISSA_BITS[letter] if bits == packing.kept_bits else bits)
