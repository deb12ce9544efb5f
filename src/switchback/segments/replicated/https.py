"""Calls to other servers, over HTTPS. `server/http/peer.py` answers those about packs."""

import asyncio
import contextlib
import functools
import ssl
from collections.abc import Sequence
from typing import NamedTuple, TypeVar
from urllib.parse import quote
from weakref import WeakValueDictionary

import aiohttp
import msgspec

from switchback.errors import UnavailableError
from switchback.http_client import excerpt
from switchback.http_client.pooled import HttpClient
from switchback.segments.replicated.channel import SHARES_BUFFER, UPGRADE, Channel, Place
from switchback.segments.replicated.detached_calls import Errands
from switchback.segments.replicated.standing_calls import StandingCalls
from switchback.segments.replicated.transport import Copy, Inventory, Replica
from switchback.segments.replicated.write_buffer import WriteBuffer, offered
from switchback.segments.store import Peer, SegmentKind

T = TypeVar("T")
ROOT = "/peer/v1"
CHANNEL_USED_FOR_S = 45.0
"""Less than its server waits for a write."""
GETS_AT_ONCE = 12
"""Of one kind, to one server."""
_MOST_IDLE_CHANNELS = 4
_INVENTORY = msgspec.msgpack.Decoder(Inventory)
_COPIES = msgspec.msgpack.Decoder(dict[str, Copy])


class _Opened(NamedTuple):
    channel: Channel
    response: aiohttp.ClientResponse
    """It holds the connection."""
    until_s: float
    shared: WriteBuffer | None

    def send(self, pack: str, offset: int, frames: bytes) -> None:
        if self.shared and (room := self.shared.room_for(offset, len(frames))):
            room[:] = frames
            self.channel.send(msgspec.msgpack.encode(Place(pack, offset, len(frames))))
        else:
            self.channel.send(msgspec.msgpack.encode(Place(pack, offset)), frames)

    def close(self) -> None:
        self.channel.abort()
        self.response.close()


class HttpsTransport:
    def __init__(self, tls: ssl.SSLContext, server_token: str, home: str = "") -> None:
        """`home` is the server that this process belongs to."""
        self._home = home
        self._http = HttpClient(tls, server_token)
        self._standing = StandingCalls(self._http)
        self._idle: dict[tuple[str, str], list[_Opened]] = {}
        self._errands: WeakValueDictionary[tuple[str, str], Errands] = WeakValueDictionary()
        """Only those in use, since each start of a worker brings a new address."""

    def to(self, peer: Peer) -> Replica:
        return _Remote(self, peer)

    async def call(
        self, peer: Peer, method: str, path: str, body: bytes | None = None, **query: str | int
    ) -> bytes:
        """Call `path` under ROOT. The caller sets the timeout. Any status but 200 is UnavailableError.

        Each call names its server, so that one disk behind two addresses never counts as two copies.
        """
        url, query = f"{peer.url}{ROOT}/{path}", {"server": peer.name, **query}
        call = functools.partial(self._http.call, peer.name, url, body, method=method, query=query)
        return await (self._errands_for(peer, path).run(call) if method == "GET" else call())

    async def ask(self, peer: Peer, path: str, question: bytes, **query: str | int) -> bytes:
        """As `call`, for what is asked again and again: see `StandingCalls.get`."""
        url = f"{peer.url}{ROOT}/{path}?server={quote(peer.name, safe='')}"
        call = functools.partial(self._standing.get, peer.name, url, question, query)
        return await self._errands_for(peer, path).run(call)

    async def write(self, peer: Peer, pack: str, offset: int, frames: bytes) -> None:
        idle = self._idle.setdefault((peer.name, peer.url), [])
        if not (opened := await self._channel(peer, idle)):
            await self.call(peer, "PUT", f"packs/{pack}", frames, offset=offset)
            return
        try:
            opened.send(pack, offset, frames)
            failure = await opened.channel.receive()
        except BaseException as error:
            for each in opened, *idle:  # The others would probably hang too.
                each.close()
            idle.clear()
            if isinstance(error, UnavailableError):
                raise UnavailableError(f"cannot reach {peer.name}: {error}") from error
            raise
        idle.append(opened)
        if len(idle) > _MOST_IDLE_CHANNELS:
            idle.pop(0).close()
        if failure:
            raise UnavailableError(f"{peer.name} refused: {excerpt(bytes(failure))}")

    async def close(self) -> None:
        for errands in list(self._errands.values()):
            await errands.close()
        for idle in self._idle.values():
            while idle:
                idle.pop().close()
        self._standing.close()
        await self._http.close()

    def _errands_for(self, peer: Peer, path: str) -> Errands:
        return self._errands.setdefault((peer.url, path.partition("/")[0]), Errands(GETS_AT_ONCE))

    async def _channel(self, peer: Peer, idle: list[_Opened]) -> _Opened | None:
        """None if the server will not open one. The ordinary call then works, or says why not."""
        now_s = asyncio.get_running_loop().time()
        while idle:
            if (opened := idle.pop()).channel.open and now_s < opened.until_s:
                return opened
            opened.close()
        url, query = f"{peer.url}{ROOT}/channel", {"server": peer.name}
        with offered() if peer.name == self._home else contextlib.nullcontext() as offer:
            query |= {"buffer": offer[0]} if offer else {}
            response = await self._http.start(peer.name, "GET", url, query=query, headers=UPGRADE)
        if response.status == 101 and response.connection and (transport := response.connection.transport):
            shared = offer[1] if offer and SHARES_BUFFER in response.headers else None
            return _Opened(Channel(transport), response, now_s + CHANNEL_USED_FOR_S, shared)
        response.release()
        return None


class _Remote:
    def __init__(self, transport: HttpsTransport, peer: Peer) -> None:
        self._call = functools.partial(transport.call, peer)
        self._ask = functools.partial(transport.ask, peer)
        self._write = functools.partial(transport.write, peer)
        self._name = peer.name

    async def write(self, pack: str, offset: int, frames: bytes) -> None:
        await self._write(pack, offset, frames)

    async def probe(self, kind: SegmentKind) -> None:
        await self._call("POST", "probe", shelf=kind)

    async def read(self, pack: str, offset: int, size: int) -> bytes:
        return await self._call("GET", f"packs/{pack}", offset=offset, size=size)

    async def doubt(self, pack: str, offset: int, size: int) -> None:
        await self._call("POST", f"packs/{pack}/doubt", offset=offset, size=size)

    async def scrub(self) -> None:
        await self._call("POST", "scrub")

    async def inventory(self, run: str, cursor: int, asker: str = "") -> Inventory:
        question = msgspec.msgpack.encode((run, cursor, asker))
        answer = await self._ask("inventory", question, run=run, cursor=cursor, asker=asker)
        return self._decoded(_INVENTORY, answer)

    async def look_up(self, names: Sequence[str]) -> dict[str, Copy]:
        return self._decoded(_COPIES, await self._call("POST", "copies", msgspec.msgpack.encode(names)))

    def _decoded(self, decoder: "msgspec.msgpack.Decoder[T]", answer: bytes) -> T:
        try:
            return decoder.decode(answer)
        except msgspec.DecodeError as error:
            raise UnavailableError(f"{self._name} sent a malformed inventory: {error}") from error
