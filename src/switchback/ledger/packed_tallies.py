"""Taking the bulk of an open block's tally out of memory, and putting it back before the block closes.

A block may wait for a silent node for days, while the other nodes' rows go on being stored.

1. `TallyPacked` takes all that grows with the metrics out of a tally, and keeps it there as a few compressed
   bytes. Later rows are summed anew, and may be packed in turn.
2. `TallyArchived` says that the oldest of those are in the archive. The tally keeps one pointer to them all.
3. `TallyRecalled` adds everything back. It carries what the archive had, so a replay needs no archive.
4. No block closes with anything packed or archived.

Counts, sums and histograms are exact, so none of this changes a seal.
"""

from collections.abc import Sequence

import msgspec
import zstandard

from switchback.ledger.records import TallyArchived, TallyRecalled
from switchback.ledger.tally import ExcludedTally, MetricTally, OutlastingTally, Tally
from switchback.schedule.plan import BlockPlan
from switchback.wire.frames import decode
from switchback.wire.stamp import Arm


class PackedTally(msgspec.Struct, array_like=True, omit_defaults=True):
    """Each field is a `Tally`'s."""

    metrics: dict[str, MetricTally] = {}
    excluded: dict[str, list[int]] = {}
    excluded_metrics: dict[str, ExcludedTally] = {}
    asked: dict[str, int] = {}
    unasked: dict[str, int] = {}
    outlasting: dict[Arm, OutlastingTally] = {}


_decoder = msgspec.msgpack.Decoder(PackedTally)


def summaries_in(tally: Tally) -> int:
    """How many it has in memory."""
    outlasting = sum(len(each.metrics) for each in tally.outlasting.values()) if tally.outlasting else 0
    return len(tally.metrics) + len(tally.excluded_metrics) + outlasting


def pack(tally: Tally) -> None:
    tally.packed = (*tally.packed, _take_out(tally))


def note_archived(tally: Tally, record: TallyArchived) -> None:
    tally.packed, tally.archived = tally.packed[record.count :], record.page


def recall(tally: Tally, record: TallyRecalled) -> None:
    for each in filter(None, (record.packed, *tally.packed)):
        _put_back(tally, each)
    tally.packed, tally.archived = (), None


def merged(plan: BlockPlan, some: Sequence[bytes]) -> bytes:
    """One packed tally in place of several of the same block."""
    if len(some) == 1:
        return some[0]
    whole = Tally(plan, 0)
    for each in some:
        _put_back(whole, each)
    return _take_out(whole)


def _take_out(tally: Tally) -> bytes:
    taken = PackedTally(*(getattr(tally, field) for field in PackedTally.__struct_fields__))
    for field in PackedTally.__struct_fields__:
        setattr(tally, field, {})
    return zstandard.compress(msgspec.msgpack.encode(taken), 1)


def _put_back(tally: Tally, packed: bytes) -> None:
    taken = decode(_decoder, zstandard.decompress(packed), "packed tally")
    tally.absorb(Tally(tally.plan, 0, **msgspec.structs.asdict(taken)))
