"""Other servers' calls to this server's packs. `segments/replicated/https.py` makes them."""

import asyncio
import contextlib
import functools
import re
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, cast

import msgspec
from aiohttp import web

from switchback.errors import DiskFullError, FormatError, UnavailableError
from switchback.segments.pack import check_place
from switchback.segments.replicated.channel import SHARES_BUFFER, UPGRADE, Channel, Place
from switchback.segments.replicated.https import ROOT
from switchback.segments.replicated.local import LocalPacks
from switchback.segments.replicated.write_buffer import WriteBuffer, open_offered
from switchback.service.standing_calls import take_over
from switchback.wire.frames import decode

if TYPE_CHECKING:
    from switchback.segments.s3 import S3Segments

BODY_TIMEOUT_S = 60.0
_PLACE = msgspec.msgpack.Decoder(Place)
_NAMES = msgspec.msgpack.Decoder(list[str])
_ASKED = msgspec.msgpack.Decoder(tuple[str, int, str])
_NUMBER = re.compile(r"[0-9]{1,18}")


def routes(local: LocalPacks) -> list[web.RouteDef]:
    serving: set[asyncio.Task[None]] = set()

    def guarded(
        call: Callable[[web.Request], Awaitable[bytes | web.Response | None]],
    ) -> Callable[[web.Request], Awaitable[web.Response]]:
        async def handle(request: web.Request) -> web.Response:
            if request.query.get("server") != local.name:
                return web.Response(status=421, text=f"this address belongs to the server {local.name}")
            try:
                answer = await call(request)
                return answer if isinstance(answer, web.Response) else web.Response(body=answer)
            except FormatError as error:
                return web.Response(status=400, text=str(error))
            except UnavailableError as error:
                return web.Response(status=507 if isinstance(error, DiskFullError) else 503, text=str(error))

        return handle

    async def write(request: web.Request) -> None:
        pack, offset, size = request.match_info["pack"], _number(request, "offset"), request.content_length
        if not size:
            raise FormatError("a write needs frames, and their Content-Length")
        check_place(pack, offset, size)
        try:
            async with asyncio.timeout(BODY_TIMEOUT_S):
                frames = await request.content.readexactly(size)
        except (OSError, asyncio.IncompleteReadError, web.RequestPayloadError) as error:
            raise FormatError("the frames did not all arrive") from error
        await local.write(pack, offset, frames)

    async def channel(request: web.Request) -> web.Response:
        if request.transport is None or request.headers.get("Upgrade") != UPGRADE["Upgrade"]:
            raise FormatError("a channel needs an Upgrade header")
        channel, shared = Channel(request.transport), open_offered(request.query.get("buffer", ""))
        serving.add(task := asyncio.create_task(_serve(channel, shared, request.protocol, local)))
        task.add_done_callback(serving.discard)
        return web.Response(status=101, headers=UPGRADE | ({SHARES_BUFFER: "yes"} if shared else {}))

    async def probe(request: web.Request) -> None:
        await local.probe("kept" if request.query.get("shelf") == "kept" else "raw")

    async def inventory(request: web.Request) -> bytes | web.Response:
        asked = request.query.get("run", ""), _number(request, "cursor"), request.query.get("asker", "")
        return take_over(request, inventory_again) or msgspec.msgpack.encode(await local.inventory(*asked))

    async def inventory_again(question: bytes) -> bytes:
        return msgspec.msgpack.encode(await local.inventory(*decode(_ASKED, question, "question")))

    async def look_up(request: web.Request) -> bytes:
        names = decode(_NAMES, await request.read(), "list of packs")
        return msgspec.msgpack.encode(await local.look_up(names))

    return [
        web.put(ROOT + "/packs/{pack}", guarded(write)),
        web.get(ROOT + "/packs/{pack}", guarded(lambda request: local.read(*_place(request)))),
        web.post(ROOT + "/packs/{pack}/doubt", guarded(lambda request: local.doubt(*_place(request)))),
        web.get(ROOT + "/channel", guarded(channel)),
        web.post(ROOT + "/probe", guarded(probe)),
        web.post(ROOT + "/scrub", guarded(lambda _: local.scrub())),
        web.get(ROOT + "/inventory", guarded(inventory)),
        web.post(ROOT + "/copies", guarded(look_up)),
    ]


def bucket_routes(bucket: "S3Segments") -> list[web.RouteDef]:
    """A server that keeps its packs in a bucket may need room on its disk too."""

    async def probe(_: web.Request) -> web.Response:
        try:
            await bucket.require_room("raw")
        except UnavailableError as error:
            return web.Response(status=507, text=str(error))
        return web.Response()

    async def put_back(request: web.Request) -> web.Response:
        """Before a rebuild, which alone knows the folder that the recent objects belong in."""
        await bucket.in_folder(await request.text()).settle(0)
        return web.Response()

    return [web.post(ROOT + "/probe", probe), web.post(ROOT + "/put-back", put_back)]


async def _serve(
    channel: Channel, shared: WriteBuffer | None, former: web.RequestHandler, local: LocalPacks
) -> None:
    room_for = None if shared else functools.partial(_room_for, WriteBuffer())
    try:
        with contextlib.suppress(TimeoutError, UnavailableError, FormatError):
            while True:
                channel.room_for = room_for  # The disk has done with the last frames.
                await _take_write(channel, shared, former, local)
    finally:
        channel.abort()


def _room_for(buffer: WriteBuffer, place: memoryview, size: int) -> memoryview | None:
    with contextlib.suppress(FormatError):
        return buffer.room_for(decode(_PLACE, place, "place").offset, size)
    return None


async def _take_write(
    channel: Channel, shared: WriteBuffer | None, former: web.RequestHandler, local: LocalPacks
) -> None:
    async with asyncio.timeout(2 * BODY_TIMEOUT_S):
        place = decode(_PLACE, await channel.receive(), "place")
        former.keep_alive(False)  # Or it would close the connection for bringing no HTTP request.
        in_buffer = shared.room_for(place.offset, place.shared_bytes) if shared else None
        frames = in_buffer or await channel.receive()
    try:
        await local.write(place.pack, place.offset, cast(bytes, frames))  # Nothing changes them meanwhile.
    except (FormatError, UnavailableError) as error:
        channel.send(str(error).encode() or b"failed")
    else:
        channel.send(b"")


def _number(request: web.Request, name: str) -> int:
    text = request.query.get(name, "")
    if not _NUMBER.fullmatch(text):
        raise FormatError(f"{name} must be a whole number")
    return int(text)


def _place(request: web.Request) -> tuple[str, int, int]:
    return request.match_info["pack"], _number(request, "offset"), _number(request, "size")
