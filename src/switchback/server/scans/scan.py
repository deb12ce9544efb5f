"""What `audit` and `export` share: a request to read one cluster's log, and the seals published on it."""

from collections.abc import AsyncIterator
from typing import Literal

import msgspec

from switchback.api.scans import Expired
from switchback.ledger.seal import Seal
from switchback.log.chain import Head, read_reports
from switchback.log.expiry import whole_since_us
from switchback.schedule.versions import History
from switchback.segments.expiry import Expiry
from switchback.segments.store import SegmentStore


class Scan(msgspec.Struct, frozen=True):
    kind: Literal["audit", "export"]
    history: History
    cluster: str
    head: Head
    first_block: int
    digests: dict[int, str]
    """The blocks to cover, with the digests that `blocks` shows for them at this head."""
    late: dict[int, int]
    """Their late counts, at this head."""
    expiry: Expiry = Expiry()
    lost_spans_us: tuple[tuple[int, int], ...] = ()
    """The cluster's blocks that a restore lost, in any experiment. The log has dropped them."""

    @property
    def since_us(self) -> int:
        return self.history.experiment.start_of(self.first_block)


async def unexpired(store: SegmentStore, scan: Scan) -> tuple[Scan, Expired | None]:
    """The part of the scan whose raw measurements are all there, and the blocks before it."""
    since_us = await whole_since_us(store, scan.head, scan.since_us, scan.expiry)
    if since_us == scan.since_us:
        return scan, None
    first = scan.history.experiment.block_at(since_us - 1) + 1
    gone = [block for block in scan.digests if block < first]
    rest = msgspec.structs.replace(
        scan,
        first_block=first,
        digests={block: digest for block, digest in scan.digests.items() if block >= first},
        late={block: count for block, count in scan.late.items() if block >= first},
    )
    return rest, Expired(scan.cluster, min(gone), max(gone), len(gone)) if gone else None


async def published_seals(store: SegmentStore, scan: Scan) -> AsyncIterator[Seal]:
    """The scan's seals as the chain of reports has them, newest first."""
    left = set(scan.digests)
    ref = scan.head.reports
    while left and ref is not None:
        link = await read_reports(store, ref)
        for seal in reversed(link.reports):
            if (
                isinstance(seal, Seal)
                and seal.plan.experiment == scan.history.name
                and seal.plan.block in left
            ):
                left.remove(seal.plan.block)
                yield seal
        ref = link.previous
