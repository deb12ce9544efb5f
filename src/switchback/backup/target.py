"""The install that a backup is restored into, as the holder of its `install.toml` reaches it."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TYPE_CHECKING, TypeVar

import msgspec

from switchback.backup.folder import BackupFolder
from switchback.backup.segments import each
from switchback.deploy.copies import Progress
from switchback.deploy.install import Install
from switchback.deploy.remote import running_peers
from switchback.errors import FormatError, UnavailableError
from switchback.metadata.store import Outcome
from switchback.metadata.transaction import checked
from switchback.segments import pack as packs
from switchback.segments import recent
from switchback.segments.layout import COPIES, Layout
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.replicated.transport import Replica
from switchback.segments.store import FIRST_GROUP, PackGroup, Peer, Ref, SegmentKind
from switchback.server.http.time import ask_time
from switchback.server.process import open_bucket
from switchback.spans import Spans, minus, union
from switchback.wording.format import count

if TYPE_CHECKING:
    from switchback.segments.s3 import S3Segments

T = TypeVar("T")

TRIES = 5
CALL_TIMEOUT_S = 60
SMALL_PACK_BYTES = 4 << 20
_ASK_TIME_EVERY_S = 0.2


async def insist(attempt: Callable[[], Awaitable[T]]) -> T:
    """Whatever goes through here is safe to repeat."""
    for pause_s in range(TRIES):
        await asyncio.sleep(pause_s)
        try:
            return await attempt()
        except UnavailableError as error:
            failure = error
    raise failure


async def timed(call: Awaitable[T]) -> T:
    try:
        return await asyncio.wait_for(call, CALL_TIMEOUT_S)
    except TimeoutError:
        raise UnavailableError(f"a server gave no answer in {CALL_TIMEOUT_S} s") from None


class Target:
    def __init__(self, install: Install, cleanup: contextlib.AsyncExitStack) -> None:
        manifest = install.manifest()
        self._peers = running_peers(install.bundle(manifest.servers[0].name).tls(), manifest.servers)
        home, self.layout = self._peers[0].name, Layout.of(self._peers, min(2, len(self._peers)))
        self._transport = HttpsTransport(install.bundle(home).tls(), manifest.server_token)
        cleanup.push_async_callback(self._transport.close)
        self.bucket: S3Segments | None = (
            open_bucket(manifest.s3, manifest.id, self.transact) if manifest.s3 else None
        )
        self._may_lose = not manifest.s3.is_known_to_sync if manifest.s3 else False
        self._made: dict[str, bytes] = {}
        """The objects of `put`, if the store may lose them."""
        self.disks = RemoteSegments(home, lambda: self._peers, min(2, len(self._peers)), self._transport)
        cleanup.push_async_callback(self.disks.close)

    def replicas(self) -> dict[str, Replica]:
        return {peer.name: self._transport.to(peer) for peer in self._peers}

    async def now_us(self) -> int:
        return await self._time_us(self._peers[0])

    async def await_time(self, time_us: int) -> None:
        """Until no server has an earlier one."""
        deadline_s = time.monotonic() + CALL_TIMEOUT_S
        for peer in self._peers:
            while await self._time_us(peer) < time_us:
                if time.monotonic() > deadline_s:
                    raise UnavailableError(f"{peer.name} has not taken up the backup's time")
                await asyncio.sleep(_ASK_TIME_EVERY_S)

    async def _time_us(self, peer: Peer) -> int:
        async def ask() -> int:
            if (now := (await timed(ask_time(self._transport, peer))).fleet) is None:
                raise UnavailableError(f"{peer.name} does not know fleet time")
            return now.high_us

        return await insist(ask)

    async def transact(
        self,
        *,
        expect: Mapping[str, int] | None = None,
        put: Mapping[str, bytes] | None = None,
        read: Sequence[str] = (),
    ) -> Outcome:
        """A compare may fail because an earlier try of this very call succeeded."""
        body = msgspec.msgpack.encode(checked(expect, put, (), read))
        answer = await insist(lambda: timed(self._transport.call(self._peers[0], "POST", "metadata", body)))
        return msgspec.msgpack.decode(answer, type=Outcome)

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        refs = await insist(lambda: (self.bucket or self.disks).put(kind, segments, group))
        if refs and self._may_lose:
            self._made[refs[0].pack], _ = packs.encode(refs[0].pack, 0, segments)
        return refs

    async def await_written_out(
        self,
        progress: Progress,
        folder: BackupFolder | None = None,
        sizes: Mapping[str, int] = {},
        needed: Mapping[str, Spans] = {},
    ) -> None:
        """Until every object has been read back after a power cut could take it. See `segments.recent`."""
        if not (self._may_lose and (folder or self._made) and (bucket := self.bucket)):
            return
        made, lost = list(self._made), set[str]()

        async def put_again(pack: str) -> None:
            data = self._made[pack]
            await insist(lambda: bucket.put_pack(pack, data, ((0, len(data)),), lost.add))

        for _ in range(TRIES):
            progress(f"Waiting {recent.WRITTEN_OUT_S:.0f} s for the store to write its objects to disk.")
            await asyncio.sleep(recent.WRITTEN_OUT_S)
            lost.clear()
            if folder:
                await self.take_packs(folder, sizes, needed, lost.add)
            await each(put_again, made, 16)
            if not lost:
                return
            progress(f"The store had lost {count(len(lost), 'object')}, which it has been given again.")
            sizes = {pack: sizes[pack] for pack in lost if pack not in self._made}
            made = [pack for pack in lost if pack in self._made]
        raise UnavailableError("the store keeps losing objects.")

    async def put_back_recent(self, folder: str) -> None:
        """Each server gives that folder of the bucket what a power cut has taken from it."""

        async def ask(peer: Peer) -> None:
            await insist(lambda: timed(self._transport.call(peer, "POST", "put-back", folder.encode())))

        await each(ask, self._peers if self._may_lose else (), COPIES)

    async def take_packs(
        self,
        folder: BackupFolder,
        sizes: Mapping[str, int],
        needed: Mapping[str, Spans],
        on_lack: Callable[[str], None] = lambda _: None,
    ) -> None:
        """Return once each is in the bucket, or is synced on three servers (or on the only one).

        A disk may give other bytes than it did for the check, so the `needed` frames are checked again.
        """

        async def take(pack: str) -> None:
            bucket, good = self.bucket, union()
            whole = await asyncio.to_thread(folder.read, pack, 0, sizes[pack]) if bucket else b""

            async def read(offset: int, size: int) -> bytes:
                if bucket:
                    return whole[offset : offset + size]
                return await asyncio.to_thread(folder.read, pack, offset, size)

            async for window in packs.walk(pack, (0, sizes[pack]), read):
                good = union(good, window.good)
                for span in () if bucket else window.good:
                    await self._write(pack, span[0], window.part(span))
            if left := minus(needed.get(pack, ()), good):
                raise FormatError(
                    f"packs/{pack} passed its check, and then read wrongly at offset {left[0][0]:,}."
                )
            if bucket:
                await insist(lambda: bucket.put_pack(pack, whole, good, on_lack))

        await each(take, (pack for pack, size in sizes.items() if size <= SMALL_PACK_BYTES), 16)
        await each(take, (pack for pack, size in sizes.items() if size > SMALL_PACK_BYTES), 3)

    async def _write(self, pack: str, offset: int, frames: bytes) -> None:
        async def write(peer: Peer) -> None:
            await insist(lambda: timed(self._transport.to(peer).write(pack, offset, frames)))

        named = {peer.name: peer for peer in self._peers}
        await each(write, [named[name] for name in self.layout.holders(pack, named)], COPIES)
