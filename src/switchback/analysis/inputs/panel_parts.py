"""What the analysis takes from seals, in parts that are made once and can be merged into any panel.

A part has a row of numbers for each seal. Histograms are most of a seal, so they are merged over clusters as
soon as a cluster has both blocks of a pair. Merging is exact: a panel does not depend on how its seals were
divided into parts, and so every server gives the same answer.
"""

from array import array
from collections import Counter
from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np

from switchback import formats
from switchback.analysis.estimates.quantiles import pair_scales
from switchback.analysis.inputs.absences import Absences, absences_of
from switchback.analysis.inputs.other_writers import between_like_readings, overwritten
from switchback.analysis.inputs.table import Floats, Histograms, Integers, ran_its_arm
from switchback.analysis.verdicts.suspicion import as_scheduled
from switchback.ledger.seal import CACHE_UNCONFIRMED, ExcludedSummary, MetricSummary, Seal, UnconfirmedSpan
from switchback.schedule.plan import KEPT
from switchback.wire.stamp import Arm, Status

FORMAT = formats.PANEL_PART
"""Servers store parts, so a release that derives anything else from a seal must raise this."""

SLICES_USED = KEPT.stop
"""No estimate uses the guard window."""
METRIC_FIELDS = 2 * SLICES_USED + 14
"""Each slice's count and sum, the kept values that are invalid or unbucketed, and six kinds left out."""
LABEL_FIELDS = 2
"""The kept window's count and sum. There may be hundreds of these series, so they have no slices."""
_STUCK = (
    Status.APPLYING.label,
    Status.APPLY_FAILED.label,
    Status.MIXED.label,
    "wrong_stamp",
    CACHE_UNCONFIRMED,
)
"""Reasons that may mean treatment in a control block. Every other unconfirmed node runs control."""
_CAUSES = {
    "other_write": "something else wrote the configuration of {} several times between two readings",
    "overwritten": "a deploy tool put {} back on control",
    "converging": "{} was still converging after the washout",
    "stuck": "a change of {} was stuck",
    "turnover": "the keys of {} had not turned over often enough by the end of the washout",
}
_COUNT_UNITS = 1024
"""Scaled counts are rounded to whole 1,024ths, so that their sums are exact in any order."""
_NO_BUCKETS = np.zeros((0, 0))

_BATCH_BUCKETS = 4096

_Buckets = tuple[Sequence[int], Sequence[int]]
"""A histogram's buckets, and their counts."""


class Tallies(NamedTuple):
    """Measurements by cluster and block. The first three are as in `Table`."""

    confirmed: Floats
    excluded: Floats
    off_arm: Floats
    whole: Floats
    """With the washout."""
    cause: Floats
    """Numbers the main cause of exclusion."""
    applied: Floats
    units: Floats
    names: Floats
    driven: Floats
    """These four number the seal's fields of those names, as JSON, among the same texts."""
    suspended: Floats
    """With the washout. Every other number takes them to be confirmed."""
    mixed: Floats
    """Of the excluded. This and the next are 0 if the seal says which arm began its `mixed` requests."""
    mixed_in_washout: Floats
    mixed_in_guard: Floats
    outlasted_control: Floats
    """Measurements whose requests began in an earlier block on that arm."""
    outlasted_treatment: Floats
    counted: Floats
    """Of the whole, those from nodes that count their requests as they begin."""
    unrecorded: Floats
    unwatched: Floats
    """How many apps would not have reported a death."""
    unasked: Floats
    """Of the confirmed."""
    overwritten: Floats
    rewritten: Floats
    """These two are as in `Table`."""


SEAL_FIELDS = len(Tallies._fields) + len(Absences._fields)


class Rows(msgspec.Struct, frozen=True, array_like=True):
    places: bytes
    """Each row's cluster, as an index, and its block."""
    values: bytes

    def arrays(self, fields: int) -> tuple[Integers, Integers, Floats]:
        """The clusters, the blocks, and the values by field and row."""
        clusters, blocks = np.frombuffer(self.places, "<i8").reshape(-1, 2).T
        return clusters, blocks, np.frombuffer(self.values, "<f8").reshape(fields, -1)


class MetricPart(msgspec.Struct, frozen=True, array_like=True):
    rows: Rows
    buckets: list[int]
    pairs: dict[int, bytes]
    """Counts by row of `PairHistograms`, and the first so many of `buckets`."""


class PanelPart(msgspec.Struct, frozen=True, array_like=True):
    clusters: list[str] = []
    causes: list[str] = []
    rows: Rows = Rows(b"", b"")
    """The fields of `Tallies`, and then of `Absences`."""
    digests: bytes = b""
    metrics: dict[str, MetricPart] = {}
    by_label: dict[str, MetricPart] = {}


class PairHistograms:
    """One metric's histograms by pair. A bucket gets a column when first seen.

    Two rows hold the short pairs by arm. If it is kept `by_block`, four more hold each block by arm.
    """

    def __init__(self, by_block: bool) -> None:
        self._rows = 6 if by_block else 2
        self._columns: dict[int, int] = {}
        self._pairs: dict[int, Floats] = {}
        self._batch = array("q"), array("q"), array("d")
        """Not merged yet: each block's pair, arm and number of buckets, then the buckets and their counts."""

    def add(self, pair: int, blocks: list[tuple[Arm, _Buckets | None]]) -> None:
        """The blocks are in order. A call to numpy costs as much as a histogram, so they go in batches."""
        places, buckets, counts = self._batch
        for arm, histogram in blocks:
            places.extend((pair, min(arm, Arm.TREATMENT), len(histogram[0]) if histogram else 0))
            if histogram:
                buckets.extend(histogram[0])
                counts.extend(histogram[1])
        if len(places) + len(buckets) > _BATCH_BUCKETS:
            self._merge_batch()

    def _merge_batch(self) -> None:
        places, buckets, counts = map(np.asarray, self._batch)
        self._batch = array("q"), array("q"), array("d")
        if not len(buckets):
            return
        pairs, arms, lengths = places.reshape(-1, 3).T
        block = np.repeat(np.arange(len(lengths)), lengths)
        sizes = np.bincount(block, counts, len(lengths)).astype(float).reshape(-1, 2)
        scales = (pair_scales(sizes) * (arms[::2] != arms[1::2])[:, None]).ravel()
        keys, key_of = np.unique(buckets, return_inverse=True)
        distinct, pair_of = np.unique(pairs, return_inverse=True)
        cells = pair_of[block], self._columns_of(keys.tolist())[key_of]
        added = np.zeros((self._rows, len(distinct), len(self._columns)))
        np.add.at(added, (arms[block], *cells), np.rint(scales[block] * _COUNT_UNITS * counts) / _COUNT_UNITS)
        if self._rows > 2:
            np.add.at(added, (2 + block % 2 * 2 + arms[block], *cells), counts)
        for row in np.flatnonzero(added.any(axis=(0, 2))):
            self._of(int(distinct[row]))[:] += added[:, row]

    def _columns_of(self, buckets: Sequence[int]) -> Integers:
        columns = self._columns
        try:
            return np.fromiter(map(columns.__getitem__, buckets), np.int64, len(buckets))
        except KeyError:
            return np.array([columns.setdefault(key, len(columns)) for key in buckets], np.int64)

    def merge(self, part: MetricPart, sign: int) -> None:
        columns = self._columns_of(part.buckets)
        for pair, data in part.pairs.items():
            counts = np.frombuffer(data, "<f8").reshape(self._rows, -1)
            self._of(pair)[:, columns[: counts.shape[1]]] += sign * counts

    def as_part(self, rows: Rows) -> MetricPart:
        self._merge_batch()
        pairs = {pair: counts.astype("<f8").tobytes() for pair, counts in self._pairs.items()}
        return MetricPart(rows, list(self._columns), pairs)

    def over(self, pairs: range) -> Histograms:
        keys = np.array(list(self._columns), np.int64)
        counts = np.zeros((len(pairs), self._rows, len(keys)))
        for row, pair in enumerate(pairs):
            if (merged := self._pairs.get(pair)) is not None:
                counts[row, :, : merged.shape[1]] = merged
        used = np.flatnonzero(counts.any(axis=(0, 1)))
        order = used[np.argsort(keys[used])]
        blocks = counts[:, 2:, order].reshape(len(pairs), 2, 2, len(order)) if self._rows > 2 else None
        return Histograms(keys[order], counts[:, :2, order], blocks)

    def _of(self, pair: int) -> Floats:
        merged = self._pairs.setdefault(pair, _NO_BUCKETS)
        if merged.shape != (self._rows, len(self._columns)):
            self._pairs[pair] = np.zeros((self._rows, len(self._columns)))
            self._pairs[pair][: len(merged), : merged.shape[1]] = merged
        return self._pairs[pair]


class _GrowingRows:
    def __init__(self, fields: int) -> None:
        self._fields, self._places, self._values = fields, array("q"), array("d")

    def append(self, place: tuple[int, int], values: Sequence[float]) -> None:
        self._places.extend(place)
        self._values.extend(values)

    def frozen(self) -> Rows:
        values = np.array(self._values, "<f8").reshape(-1, self._fields)
        return Rows(np.array(self._places, "<i8").tobytes(), values.T.tobytes())


class PartBuilder:
    """Takes each seal once, in any order."""

    def __init__(self) -> None:
        self._clusters: dict[str, int] = {}
        self._causes: dict[str, int] = {}
        self._rows = _GrowingRows(SEAL_FIELDS)
        self._digests = bytearray()
        self._metrics: dict[str, tuple[_GrowingRows, PairHistograms]] = {}
        self._label_keys: set[str] = set()
        self._unpaired: dict[tuple[str, int], tuple[Arm, dict[str, _Buckets]]] = {}

    def add(self, seal: Seal, digest: str) -> None:
        self.add_histograms(seal)
        measured, has_histograms = seal.metrics, _has_histograms(seal)
        suspended, seal = sum(seal.excluded.get(Status.SUSPENDED.label, ())), as_scheduled(seal)
        place = self._clusters.setdefault(seal.cluster, len(self._clusters)), seal.plan.block
        confirmed = sum(seal.confirmed[KEPT])
        by_reason = {reason: sum(counts[KEPT]) for reason, counts in seal.excluded.items()}
        excluded = sum(by_reason.values())
        off_arm = excluded if seal.plan.arm == Arm.TREATMENT else sum(by_reason.get(why, 0) for why in _STUCK)
        off_arm -= 0 if suspended else _unplaced(seal)
        numbered = seal.applied, seal.units, seal.names, seal.driven
        fields = (msgspec.json.encode(each).decode() for each in numbered)
        texts = [
            self._causes.setdefault(each, len(self._causes)) for each in (_exclusion_cause(seal), *fields)
        ]
        rewritten = between_like_readings(seal)
        tallies = confirmed, excluded, off_arm - rewritten, sum(seal.counts.values()), *texts, suspended
        requests = (seal.requests.recorded, seal.requests.unrecorded) if seal.requests else (0, 0)
        by_others = overwritten(seal), rewritten
        absences = absences_of(seal, confirmed + excluded)
        self._rows.append(
            place,
            (*tallies, *_mixed(seal), *requests, _unwatched_apps(seal), seal.unasked, *by_others, *absences),
        )
        self._digests += bytes.fromhex(digest)
        for name, summary in seal.metrics.items():
            by_slice = *summary.slice_counts[:SLICES_USED], *summary.slice_sums[:SLICES_USED]
            others = seal.excluded_metrics.get(name)
            left_out = *_left_out(summary, others), *_carried_over(seal, name), *_guard(summary, others)
            left_out += _outlasting(seal, name)
            unbucketed = summary.count - measured[name].count * has_histograms if suspended else 0
            invalid = sum(summary.slice_invalid[KEPT])
            self._metric(name)[0].append(place, (*by_slice, invalid, unbucketed, *left_out))
        for key, summary in seal.by_label.items():
            self._metric(key, by_label=True)[0].append(place, (summary.count, summary.sum))

    def add_histograms(self, seal: Seal) -> None:
        """By itself, this is for a seal whose row is in an earlier part, and whose pair is completed here."""
        pair, buckets = seal.plan.block // 2, dict[str, _Buckets]()
        if _has_histograms(seal):
            for name, summary in (seal.metrics | seal.by_label).items():
                self._metric(name, name in seal.by_label)
                buckets[name] = summary.buckets, summary.bucket_counts
        if other := self._unpaired.pop((seal.cluster, pair), None):
            for name in {*buckets, *other[1]}:
                both = [(seal.plan.arm, buckets.get(name)), (other[0], other[1].get(name))]
                self._metric(name)[1].add(pair, both[::-1] if seal.plan.block % 2 else both)
        else:
            self._unpaired[seal.cluster, pair] = seal.plan.arm, buckets

    def build(self) -> PanelPart:
        metrics = {name: merged.as_part(rows.frozen()) for name, (rows, merged) in self._metrics.items()}
        by_label = {key: metrics.pop(key) for key in sorted(self._label_keys)}
        return PanelPart(
            list(self._clusters),
            list(self._causes),
            self._rows.frozen(),
            bytes(self._digests),
            metrics,
            by_label,
        )

    def _metric(self, name: str, by_label: bool = False) -> tuple[_GrowingRows, PairHistograms]:
        if name not in self._metrics:
            rows = _GrowingRows(LABEL_FIELDS if by_label else METRIC_FIELDS)
            self._metrics[name] = rows, PairHistograms(not by_label)
            if by_label:
                self._label_keys.add(name)
        return self._metrics[name]


def _has_histograms(seal: Seal) -> bool:
    """Only confirmed values have buckets, and with too few of them a block has no histogram."""
    excluded = sum(sum(counts[KEPT]) for counts in seal.excluded.values())
    return bool(ran_its_arm(sum(seal.confirmed[KEPT]), excluded))


def _unwatched_apps(seal: Seal) -> int:
    """A source's death is named as `unread`, though it reports none."""
    sources = sum(member.role == "source" for member in seal.roster)
    streams = seal.deaths.unwatched if seal.deaths else len(seal.serving()) + seal.unlisted
    return max(streams - sources - seal.unlisted * bool(sources), 0)


def _kept_doubts(seal: Seal) -> list[UnconfirmedSpan]:
    plan, doubts = seal.plan, (*seal.doubts, *seal.shard_doubts)
    from_us, to_us = plan.start_us + plan.washout_us, plan.end_us - plan.guard_us
    return [each for each in doubts if each.from_us < to_us and each.to_us > from_us]


def _unplaced(seal: Seal) -> int:
    """The kept window's `mixed` rows that say nothing of the arm, since they were made from series.

    Such an increase may have begun before the window, as a new process's first does. The arm in the window is
    told by vouches. So these are not off their arm, unless something else shows that any request was.
    """
    mixed = sum(seal.excluded.get(Status.MIXED.label, ())[KEPT])
    if not mixed or seal.outlasting is None or not any(member.role == "source" for member in seal.roster):
        return 0
    has_stamps = seal.outlasting or (seal.requests and seal.requests.recorded)
    has_other_reasons = seal.excluded.keys() - {Status.MIXED.label, CACHE_UNCONFIRMED}
    return 0 if has_stamps or has_other_reasons or _kept_doubts(seal) else mixed


def _exclusion_cause(seal: Seal) -> str:
    if CACHE_UNCONFIRMED in seal.excluded:
        edges_us, kept_us = seal.plan.edges_us(), Counter[str]()
        for each in seal.causes:
            span_us = min(each.to_us, edges_us[KEPT.stop]) - max(each.from_us, edges_us[KEPT.start])
            if span_us > 0 and each.cause in _CAUSES:
                kept_us[_CAUSES[each.cause].format(each.target)] += span_us
        if kept_us:
            return max(kept_us, key=kept_us.__getitem__)
    doubts = _kept_doubts(seal) or (seal.doubts if len(seal.excluded) == 1 else ())
    if CACHE_UNCONFIRMED in seal.excluded and doubts:
        return f"{doubts[0].cache} was down or unconfirmed"
    reason = max(seal.excluded, key=lambda each: sum(seal.excluded[each]), default="")
    return reason and f"requests were excluded as `{reason}`"


def _mixed(seal: Seal) -> tuple[int, ...]:
    """The five fields of `Tallies` from `mixed` on."""
    counts = seal.excluded.get(Status.MIXED.label, ())
    in_guard = sum(counts[KEPT.stop :])
    if seal.outlasting is None:
        return sum(counts[KEPT]), sum(counts[: KEPT.start]), in_guard, 0, 0
    return 0, 0, in_guard, *(sum(each.count for each in seal.outlasting if each.arm == arm) for arm in Arm)


def _outlasting(seal: Seal, name: str) -> tuple[float, ...]:
    """For each arm, the count and sum of the measurements that it began in an earlier block."""
    totals = [0.0] * 2 * len(Arm)
    for each in seal.outlasting or ():
        if each.arm <= Arm.TREATMENT and (summary := each.metrics.get(name)):
            totals[2 * each.arm : 2 * each.arm + 2] = summary.count, summary.sum
    return tuple(totals)


def _carried_over(seal: Seal, name: str) -> tuple[float, float]:
    """Without `outlasting`: the excluded count and sum in the washout's slices with `mixed` requests."""
    mixed, excluded = seal.excluded.get(Status.MIXED.label, ())[: KEPT.start], seal.excluded_metrics.get(name)
    if not (mixed and excluded and seal.outlasting is None):
        return 0, 0
    return sum(compress(excluded.slice_counts, mixed)), sum(compress(excluded.slice_sums, mixed))


def _guard(summary: MetricSummary, excluded: ExcludedSummary | None) -> tuple[float, float]:
    """The count and sum in the guard window, confirmed or not."""
    both = (summary, excluded) if excluded else (summary,)
    return (
        sum(sum(each.slice_counts[KEPT.stop :]) for each in both),
        sum(sum(each.slice_sums[KEPT.stop :]) for each in both),
    )


def _left_out(summary: MetricSummary, excluded: ExcludedSummary | None) -> tuple[float, ...]:
    """The excluded count and sum in the kept window, then all counts and sums outside it."""
    counts, sums = (excluded.slice_counts, excluded.slice_sums) if excluded else ((), ())
    outside = (
        sum(own[: KEPT.start] + own[KEPT.stop :] + more[: KEPT.start] + more[KEPT.stop :])
        for own, more in ((summary.slice_counts, counts), (summary.slice_sums, sums))
    )
    return sum(counts[KEPT]), sum(sums[KEPT]), *outside
