"""Compares an experiment's seals with the clients' record. It uses none of the ledger's code.

Latencies are random, and their sums are compared exactly, so a lost measurement cannot hide behind a repeated
one. A seal may fall short only if it names a node whose disk went, and only by what that node had unanswered.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from switchback.api.blocks import SealedBlock
from switchback.fleet.report import LostNode, Row
from switchback.fleet.tally import LATENCY_UNITS_PER_MS

RowsByBlock = defaultdict[tuple[str, int], list[Row]]


class Reconciliation(msgspec.Struct, kw_only=True):
    exact: int = 0
    """Seals that equal the record in every count and sum."""
    naming: int = 0
    """Seals that name a node as missing."""
    short: int = 0
    """Measurements that were recorded in the sealed blocks, and are neither in them nor late."""
    problems: list[str] = []


def reconcile(
    record: Sequence[Row], seals: Sequence[SealedBlock], lost: Sequence[LostNode]
) -> Reconciliation:
    """`record` has the rows of the seals' experiment, from every machine of the fleet."""
    found, (sure, unsure) = Reconciliation(), by_block(record)
    lost_by_stream = {node.stream: node.lost for node in lost}
    for seal in seals:
        key, named = (seal.cluster, seal.block), {gap.stream: gap.node for gap in seal.missing}
        expected, shown = recorded_figures(sure[key]), sealed_figures(seal)
        spare = total(seal) + seal.late - sum(row.count for row in sure[key])
        may_lack = sum(lost_by_stream.get(stream, 0) for stream in named)
        if innocent := sorted(node for stream, node in named.items() if stream not in lost_by_stream):
            found.problems.append(f"{key} names {innocent[:5]}, which lost no disk")
        elif not -may_lack <= spare <= sum(row.count for row in unsure[key]):
            found.problems.append(f"{key} is off by {spare}, and the nodes that it names lost {may_lack}")
        elif not named and (seal.late or figures_differ(shown, expected, unsure[key])):
            found.problems.append(f"{key} has {shown} and {seal.late} late, for {expected}")
        found.exact += shown == expected
        found.naming += bool(named)
    for cluster in sorted({seal.cluster for seal in seals}):
        mine = {seal.block: total(seal) + seal.late for seal in seals if seal.cluster == cluster}
        rows = [row for row in record if row.cluster == cluster]
        least = sum(row.count for row in rows if row.block in mine and row.last_block in mine)
        most = sum(row.count for row in rows if row.block in mine or row.last_block in mine)
        stored, may_lack = sum(mine.values()), sum(node.lost for node in lost if node.cluster == cluster)
        found.short += max(0, least - stored)
        if not least - may_lack <= stored <= most:
            found.problems.append(f"{cluster} has {stored} of {least}, and its nodes lost {may_lack}")
    return found


def by_block(record: Iterable[Row]) -> tuple[RowsByBlock, RowsByBlock]:
    """The rows that are surely in each block, and those that may be."""
    sure: RowsByBlock = defaultdict(list)
    unsure: RowsByBlock = defaultdict(list)
    for row in record:
        if row.unsure_until_block is None:
            sure[row.cluster, row.block].append(row)
        else:
            for block in range(row.block, row.last_block + 1):
                unsure[row.cluster, block].append(row)
    return sure, unsure


def total(seal: SealedBlock) -> int:
    return seal.counts.included + seal.counts.washout + seal.counts.excluded


def category(row: Row) -> str:
    """`included`, `washout`, or the reason for which it is excluded."""
    if row.status != "confirmed":
        return row.status or "no_stamp"
    if row.stamp_block != row.block:
        return "mixed"
    return "included" if row.kept else "washout"


def figures_differ(shown: Mapping[str, float], expected: Mapping[str, float], unsure: Sequence[Row]) -> bool:
    names = {*shown, *expected}
    loose = names if any(row.status == "confirmed" for row in unsure) else set(map(category, unsure))
    gaps = {name: shown.get(name, 0) - expected.get(name, 0) for name in names}
    return any(gap < 0 or (gap > 0 and name not in loose) for name, gap in gaps.items())


def recorded_figures(rows: Sequence[Row]) -> dict[str, float]:
    counts: Counter[str] = Counter()
    for row in rows:
        counts[kind := category(row)] += row.count
        for window in {"included": ("included", "confirmed"), "washout": ("confirmed",)}.get(kind, ()):
            counts[f"{window} latency_ms"] += row.latency_units
            counts.update({f"{window} {metric}": round(row.sums[metric]) for metric in ("hit", "error")})
    return {k: n / LATENCY_UNITS_PER_MS if k.endswith("_ms") else n for k, n in counts.items() if n}


def sealed_figures(seal: SealedBlock) -> dict[str, float]:
    figures: dict[str, float] = {"included": seal.counts.included, "washout": seal.counts.washout}
    for metric, totals in seal.metrics.items():
        figures |= {f"included {metric}": totals.sum, f"confirmed {metric}": totals.confirmed_sum}
    return {name: value for name, value in (figures | seal.excluded).items() if value}
