"""The SegmentStore of a worker, which writes to no disk itself. It writes to its own server and two more.

It does read its server's disk. A replay reads hundreds of segments, and a call for each costs more than the
replay.
"""

import contextlib
import functools
import random
from collections.abc import Callable, Sequence

from switchback.errors import UnavailableError
from switchback.segments import pack as packs
from switchback.segments.layout import layout_follower, region_of
from switchback.segments.replicated.disks import CLOSE_GRACE_S, OwnDisk, read_checked
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.transport import Replica, Transport
from switchback.segments.replicated.writer import Writer
from switchback.segments.store import FIRST_GROUP, PackGroup, Peer, Ref, SegmentKind

_REMEMBERED_PACKS = 1000


class RemoteSegments:
    def __init__(
        self,
        home: str,
        peers: Callable[[], Sequence[Peer]],
        copies_needed: int,
        transport: Transport,
        rng: random.Random | None = None,
        disk: FolderDisk | None = None,
    ) -> None:
        self._peers = peers
        self._transport = transport
        self._layout = layout_follower(peers, copies_needed)
        self._writer = Writer(home, self._live, self._layout, rng or random.SystemRandom())
        self._home = home
        self._sources: dict[str, str] = {}
        """By pack, who last gave a segment of it. Otherwise they are asked in the order that a writer
        picks."""
        self._disk, self._own = disk, OwnDisk()

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        return await self._writer.put(kind, segments, group)

    async def get(self, ref: Ref) -> bytes:
        packs.check_place(ref.pack, ref.offset, ref.size)
        if self._disk and packs.matches(
            ref, found := self._disk.read_from_memory(ref.pack, ref.offset, ref.size)
        ):
            return found
        first = self._sources.get(ref.pack, "" if self._disk else self._home)
        named = {peer.name: peer for peer in self._peers()}
        layout = self._layout()
        order = layout.order(ref.pack, named, lambda name: name != first)
        here = region_of(layout.for_pack(ref.pack).zones.get(self._home, ""))  # Empty outside a pack's home.
        peers = sorted(map(named.__getitem__, order), key=lambda p: (not p.live, region_of(p.zone) != here))
        asks = [functools.partial(self._read, peer, ref) for peer in peers]
        winner, segment = await self._own.or_else(ref, functools.partial(self._read_disk, ref), asks)
        if winner is not None:
            self._sources[ref.pack] = peers[winner].name
            if len(self._sources) > _REMEMBERED_PACKS:
                del self._sources[next(iter(self._sources))]
        return segment

    async def close(self) -> None:
        await self._writer.close(CLOSE_GRACE_S)

    def _live(self) -> dict[str, Replica]:
        return {peer.name: self._transport.to(peer) for peer in self._peers() if peer.live}

    async def _read_disk(self, ref: Ref) -> bytes:
        """A damaged copy is asked of its server too, which then mends it."""
        with contextlib.suppress(OSError):
            segment = await self._disk.read(ref.pack, ref.offset, ref.size) if self._disk else b""
            if packs.matches(ref, segment):
                return segment
            if segment and (home := next((each for each in self._peers() if each.name == self._home), None)):
                return await self._read(home, ref)
        raise UnavailableError("this machine has no good copy")

    async def _read(self, peer: Peer, ref: Ref) -> bytes:
        return await read_checked(self._transport.to(peer), peer.name, ref)
