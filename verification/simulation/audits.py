"""The production `audit`, over what a run has stored, with nothing expired and with some packs expired."""

from collections.abc import Sequence
from random import Random

import msgspec

from switchback.api.scans import Audited
from switchback.errors import UnavailableError
from switchback.log.chain import HEADS, Head, decode_head
from switchback.log.retention import needs
from switchback.segments.expiry import Expiry
from switchback.segments.pack import lane_of
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind
from switchback.server.scans.audit import audit
from switchback.server.scans.scan import Scan
from verification.simulation.rawlog import Stored
from verification.simulation.servers import Install

_EXPIRIES = 12


class _Disks:
    """Reads any disk, and refuses what has expired."""

    def __init__(self, install: Install, expiry: Expiry) -> None:
        self._disks = [machine.disk for machine in install.machines.values()]
        self._expiry = expiry

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        raise UnavailableError("an audit only reads")

    async def get(self, ref: Ref) -> bytes:
        for disk in () if self._expiry.covers(ref.pack) else self._disks:
            if disk.holds(ref):
                return bytes(disk.durable[ref.pack][ref.offset : ref.offset + ref.size])
        raise UnavailableError(f"{ref.pack} is on no disk")


async def problems(install: Install, stored: Stored, random: Random) -> list[str]:
    """Shards share packs with others that pin them, so any pack may expire before any other."""
    found = []
    for cluster, log in stored.logs.items():
        heads = {
            name.partition("/")[2]: decode_head(install.metadata.entries[HEADS + name].value)
            for name in install.shards_of(cluster)
        }
        needed = set[str]()
        for head in heads.values():
            needed |= (await needs(_Disks(install, Expiry()), cluster, head, Expiry()))[1]
        packs = {pack for machine in install.machines.values() for pack in machine.disk.durable}
        spare = sorted(pack for pack in packs - needed if not lane_of(pack).or_install)
        gone = random.sample(spare, min(_EXPIRIES, len(spare)))
        for expiry in (
            Expiry(),
            *(Expiry(0, frozenset(packs - {pack}), {lane_of(pack).keep_s: 1}) for pack in gone),
        ):
            record = random.choice(list(stored.final.values()))
            digests = {s.plan.block: s.digest() for s in log.seals if s.plan.experiment == record.name}
            last = random.randrange(record.blocks)
            digests = {block: digest for block, digest in digests.items() if block <= last}
            scan = _scan(Scan("audit", record, cluster, Head(), 0, digests, {}, expiry), heads)
            async for event in audit(_Disks(install, expiry), scan):
                if isinstance(event, Audited):
                    install.evidence.counts["audit.expired" if event.expired else "audit.whole"] += 1
                    found += [f"{cluster} {record.name} {p.block}: {p.problem}" for p in event.problems]
    return found


def _scan(scan: Scan, heads: dict[str, Head]) -> Scan:
    others = {start: head for start, head in heads.items() if start}
    return msgspec.structs.replace(scan, head=heads[""], others=others)
