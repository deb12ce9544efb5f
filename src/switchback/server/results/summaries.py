"""Summaries: what readers need of the shards' chains of reports, stored once for all servers.

    key summaries/N -> Directory -> Index -> Index -> ...     one chain for each experiment
                                      `-> Chunk: lines, panel part, late notes

The directory says how far each shard's chain has been summarized. Everything here is immutable, is checked by
its digest as any segment is, and can be made again from the chains. So a backup leaves it out, and a release
that changes a format starts afresh under another key.
"""

import asyncio
import functools
import math
from collections.abc import Sequence
from typing import TypeVar

import msgspec
import zstandard

from switchback import formats
from switchback.analysis.inputs import panel_parts
from switchback.ledger.seal import Outlasting, Seal
from switchback.log.parts import get_whole, put_whole
from switchback.schedule.plan import KEPT
from switchback.segments.store import Ref, SegmentStore
from switchback.wire.frames import decode

T = TypeVar("T")

FORMAT = formats.SUMMARIES
SUMMARIES = f"summaries/{FORMAT}.{panel_parts.FORMAT}"
INDEX_CHUNKS = 64


class Line(msgspec.Struct, frozen=True, array_like=True):
    """As much of a seal as a list of them needs."""

    seal: Seal
    """Without its metrics, its labels and its lists of streams, clients and deaths."""
    digest: str
    totals: dict[str, tuple[int, float, int, float, int]]
    """The fields of `api.blocks.Totals`."""
    excluded_totals: dict[str, tuple[int, float]]
    """Counts and sums in the kept window."""
    roster_size: int
    has_missing: bool
    source: Ref | None
    """The reports that hold the whole seal."""

    @classmethod
    def of(cls, seal: Seal, source: Ref | None = None) -> "Line":
        plan = msgspec.structs.replace(seal.plan, labels=())
        brief = msgspec.structs.replace(
            seal, plan=plan, roster=(), missing=(), gone=(), metrics={}, excluded_metrics={}, by_label={}
        )
        deaths = seal.deaths and msgspec.structs.replace(seal.deaths, listed=())
        clients = seal.clients and msgspec.structs.replace(seal.clients, listed=())
        outlasting = seal.outlasting and tuple(
            Outlasting(each.arm, each.count, {}) for each in seal.outlasting
        )
        brief = msgspec.structs.replace(
            brief,
            unlisted_gone=seal.gone_count,
            deaths=deaths,
            vanished=seal.vanished and msgspec.structs.replace(seal.vanished, listed=()),
            outlasting=outlasting,
            clients=clients,
        )
        totals = {
            name: (m.count, m.sum, sum(m.slice_counts), math.fsum(m.slice_sums), sum(m.slice_invalid))
            for name, m in seal.metrics.items()
        }
        excluded = {
            name: (sum(m.slice_counts[KEPT]), sum(m.slice_sums[KEPT]))
            for name, m in seal.excluded_metrics.items()
        }
        return cls(
            brief,
            seal.digest(),
            totals,
            excluded,
            len(seal.roster) + seal.unlisted,
            bool(seal.missing),
            source,
        )


Lines = dict[str, bytes]
"""By cluster, an encoded `dict[int, Line]` by block."""


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    first_block: int
    end_block: int
    lines: Ref
    part: Ref
    late: Ref | None
    """A list of late notes. They may be about any block."""


class Index(msgspec.Struct, frozen=True, array_like=True):
    previous: Ref | None = None
    """The index that has the chunks before these."""
    chunks: list[Chunk] = []
    sealed_until: dict[str, int] = {}
    """By cluster. A cluster seals its blocks in order."""
    unpaired: dict[str, Ref] = {}
    """The source of a cluster's last seal, if that begins a pair. Its histograms are in no part yet."""
    late: int = 0


class Directory(msgspec.Struct, frozen=True, array_like=True):
    cursors: dict[str, Ref] = {}
    """By shard, the last link of reports that is summarized."""
    indexes: dict[str, Ref] = {}
    """By experiment."""


async def store_all(store: SegmentStore, values: Sequence[object]) -> list[Ref]:
    packed = await asyncio.to_thread(
        lambda: [zstandard.compress(msgspec.msgpack.encode(v), 1) for v in values]
    )
    return await put_whole(functools.partial(store.put, "kept"), packed)


async def load(store: SegmentStore, ref: Ref, shape: type[T]) -> T:
    data = await get_whole(store, ref)
    await asyncio.sleep(0)  # A store may answer without ever yielding.
    return unpack(data, shape)


def unpack(data: bytes, shape: type[T]) -> T:
    return decode(msgspec.msgpack.Decoder(shape), zstandard.decompress(data), "summary")
