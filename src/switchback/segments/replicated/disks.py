"""Segments on the servers' own disks: the SegmentStore that joins the writer, the readers and repair."""

import asyncio
import contextlib
import functools
import math
import random
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from switchback import spans
from switchback.errors import UnavailableError
from switchback.hedge import first_answer
from switchback.segments import pack as packs
from switchback.segments.expiry import Expiry
from switchback.segments.layout import COPIES, layout_follower, region_of
from switchback.segments.replicated.census import Census
from switchback.segments.replicated.folder import Disk
from switchback.segments.replicated.inventory import Survey
from switchback.segments.replicated.local import LocalPacks
from switchback.segments.replicated.repair import Repair
from switchback.segments.replicated.transport import Replica, Transport
from switchback.segments.replicated.writer import SLOWEST_BYTES_PER_S, Writer
from switchback.segments.store import FIRST_GROUP, Losses, PackGroup, Peer, Ref, SegmentKind

GET_PATIENCE_S = 0.1
GET_TURNS = 16
"""Of the caller's own loop, which a read takes however quick its server is."""
GET_TIMEOUT_S = 4.0
USUAL_BYTES_PER_S = 50 << 20
SLOW_DISK_S = 5.0
"""Once a peer has outrun the local disk, peers are asked first for this long."""
CLOSE_GRACE_S = 1.0

Ask = Callable[[], Awaitable[bytes]]


class DiskHealth(msgspec.Struct, frozen=True, kw_only=True):
    stored_bytes: int
    free_bytes: int
    packs: int
    """On this server, as are the two above."""
    short_packs: int | None
    """Of those that this server holds or is offered: with fewer than three whole copies on servers that
    answer (or than there are servers), or in fewer zones than they could be. None until it has checked its
    own files and compared inventories."""
    lost_bytes: int
    """In the whole install: named by the logs, with no good copy on a server that answers."""
    logs_checked: bool = False
    """Since the last change to the servers or their disks. Until then, `lost_bytes` is what was lost before,
    and 0 proves nothing."""
    exposed_packs: int = 0
    """Of the short packs, those that one more loss of a server or a zone could take."""
    full: bool
    failure: str
    """Why the disk cannot be written, other than being full. Empty if it can."""
    bucket: str = ""
    """The URL of the S3 store, if segments go there. Then only `full` and `failure` say anything."""


class DiskSegments:
    """`peers` lists every server of the install that has not been removed, with or without this one.

    `rng` names the packs, so it must never repeat itself, across servers or restarts.
    """

    def __init__(
        self,
        name: str,
        disk: Disk,
        peers: Callable[[], Sequence[Peer]],
        copies_needed: int,
        transport: Transport,
        rng: random.Random | None = None,
    ) -> None:
        if not 1 <= copies_needed <= COPIES:
            raise ValueError(f"copies_needed must be from 1 to {COPIES}")
        rng = rng or random.SystemRandom()
        self.local = LocalPacks(name, disk, f"{rng.getrandbits(64):016x}", self._lost_bytes)
        """What other servers call."""
        self._name = name
        self._peers = peers
        self._transport = transport
        self._layout = layout_follower(peers, copies_needed)
        self._writer = Writer(name, self._live, self._layout, rng)
        self.survey = Survey(
            name, lambda: [name, *self._others()], self._live, self._layout, self.local.offers
        )
        self.repair = Repair(self.local, self.survey, self._live)
        self._checked: tuple[int | None, int] = None, 0
        """The changes after which the logs were last checked, and the bytes that were lost then."""
        self._last_source = ""
        self._own = OwnDisk()

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        return await self._writer.put(kind, segments, group)

    async def get(self, ref: Ref) -> bytes:
        named, layout = self._others(), self._layout()
        here = region_of(layout.zones.get(self._name, ""))
        placed = (named[name] for name in layout.order(ref.pack, named))
        others = sorted(placed, key=lambda peer: self._promise(peer, ref, here), reverse=True)
        asks = [functools.partial(read_checked, self._transport.to(peer), peer.name, ref) for peer in others]
        own = functools.partial(read_checked, self.local, self._name, ref)
        winner, segment = await self._own.or_else(ref, own, asks)
        if winner is not None:
            self._last_source = others[winner].name
        return segment

    async def run(self) -> None:
        """Repair and scrub until cancelled."""
        await self.repair.run()

    async def expire(self, expiry: Expiry) -> None:
        """Delete this server's copies of those packs, and neither repair nor report anyone's."""
        await self.survey.expire(expiry)
        await self.local.expire(expiry)

    async def census(self) -> Census:
        return await Census.of(self._live(), self.survey.views)

    def changes(self) -> int:
        """It grows whenever a last copy may have been lost, or found."""
        return self.survey.changes + self.local.damages

    def logs_replaced(self) -> None:
        self.survey.changes += 1

    def logs_checked(self, changes: int, lost_bytes: int) -> None:
        self._checked = changes, lost_bytes

    def losses(self) -> Losses:
        ends = {
            pack: max((spans.end_of(copy.damaged) for copy in self.survey.copies(pack).values()), default=0)
            for pack in self.survey.lost_bytes
        }
        return Losses(ends, self._checked[1])

    def health(self) -> DiskHealth:
        local, survey, lost_bytes = self.local, self.survey, self._lost_bytes()
        damaged = {} if lost_bytes == 0 else survey.lost_bytes
        offered = (pack for pack in survey.offered() if pack not in local.copies)
        known = not (survey.is_behind or local.unread)
        return DiskHealth(
            stored_bytes=local.stored_bytes,
            free_bytes=local.free_bytes,
            packs=len(local.copies),
            short_packs=len(survey.short) + len({*damaged, *local.unreadable, *offered} - survey.short)
            if known
            else None,
            lost_bytes=self._checked[1],
            logs_checked=lost_bytes is not None,
            exposed_packs=len(survey.exposed),
            full=local.full,
            failure=local.failure,
        )

    async def close(self) -> None:
        """Call after cancelling `run`. Skipping it loses nothing, and makes the next start read more."""
        await self._writer.close(CLOSE_GRACE_S)
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(CLOSE_GRACE_S):
                await self.local.save()

    def _lost_bytes(self) -> int | None:
        return self._checked[1] if self._checked[0] == self.changes() else None

    def _others(self) -> dict[str, Peer]:
        return {peer.name: peer for peer in self._peers() if peer.name != self._name}

    def _live(self) -> dict[str, Replica]:
        others = {name: self._transport.to(peer) for name, peer in self._others().items() if peer.live}
        return {self._name: self.local, **others}

    def _promise(self, peer: Peer, ref: Ref, here: str) -> tuple[bool, ...]:
        """Higher for a peer that is more likely to answer with the segment, and soon."""
        view = self.survey.views.get(peer.name)
        holds = view is not None and view.present and spans.end_of(view.good(ref.pack)) > 0
        return peer.live, holds, region_of(peer.zone) == here, peer.name == self._last_source


class OwnDisk:
    """A server's own disk is asked for a segment before any other, unless one has just outrun it."""

    def __init__(self) -> None:
        self._slow_until_s = -math.inf

    async def or_else(self, ref: Ref, own: Ask, others: Sequence[Ask]) -> tuple[int | None, bytes]:
        """With the index of the other that answered, if one did."""
        now_s = asyncio.get_running_loop().time

        async def read_own() -> bytes:
            try:
                return await own()
            except asyncio.CancelledError:
                self._slow_until_s = now_s() + SLOW_DISK_S
                raise

        asks = [*others, read_own] if now_s() < self._slow_until_s else [read_own, *others]
        winner, segment = await first_good_copy(ref, asks)
        return None if asks[winner] is read_own else others.index(asks[winner]), segment


async def first_good_copy(ref: Ref, asks: Sequence[Ask]) -> tuple[int, bytes]:
    packs.check_place(ref.pack, ref.offset, ref.size)
    patience_s = GET_PATIENCE_S + ref.size / USUAL_BYTES_PER_S
    timeout_s = GET_TIMEOUT_S + ref.size / SLOWEST_BYTES_PER_S
    try:
        return await first_answer(asks, patience_s, timeout_s, turns=GET_TURNS)
    except UnavailableError as error:
        raise UnavailableError(f"cannot read {ref.pack} at offset {ref.offset}: {error}") from error


async def read_checked(replica: Replica, name: str, ref: Ref) -> bytes:
    segment = await replica.read(ref.pack, ref.offset, ref.size)
    if packs.matches(ref, segment):
        return segment
    if segment:
        await replica.doubt(ref.pack, ref.offset, ref.size)
    raise UnavailableError(f"{name} has no good copy")
