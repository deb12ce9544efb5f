"""The store on real files and sockets. Faults that need control of time are in test_repair.py."""

import asyncio
import errno
import fcntl
import itertools
import os
import random
import shutil

import aiohttp
import pytest

from switchback.config import TLS_NAME
from switchback.errors import UnavailableError
from switchback.segments import pack
from switchback.segments.replicated import repair
from switchback.segments.replicated.channel import Channel
from switchback.segments.replicated.folder import DIRECT_FROM_BYTES, FolderDisk
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.replicated.write_buffer import BUFFER_BYTES, open_offered
from switchback.server.http import peer
from switchback.service import listener
from tests.storage.servers import TOKEN, Servers
from tests.storage.waiting import once_available, until

PACK = "raw-" + "0" * 32
FRAME = pack.encode(PACK, 0, [b"segment"])[0]


@pytest.fixture
async def servers(tmp_path, monkeypatch):
    monkeypatch.setattr(repair, "ROUND_S", 0.1)
    servers = Servers(tmp_path)
    yield servers
    await servers.close()


@pytest.fixture
async def three(servers):
    for name in "abc":
        await servers.start(name)
    return servers


async def test_every_server_reads_what_one_put_and_holds_the_same_file(three):
    rng = random.Random(1)
    segments = [rng.randbytes(size) for size in (0, 1, 30_000, 3 << 20, 9 << 20, 5)]
    refs = await once_available(lambda: three.stores["a"].put("raw", segments))
    for store in three.stores.values():
        assert [await once_available(lambda: store.get(ref)) for ref in refs] == segments  # noqa: B023
    await until(lambda: len(set(three.files(refs[0].pack))) == 1)


async def test_the_embedded_server_reads_its_segments_after_a_restart(servers):
    store = await servers.start("a", copies_needed=1)
    (raw,), (kept,) = await store.put("raw", [b"raw"]), await store.put("kept", [b"kept"])
    await servers.stop("a")
    store = await servers.start("a", copies_needed=1)
    assert [await store.get(raw), await store.get(kept)] == [b"raw", b"kept"]
    assert (await store.put("raw", [b"more"]))[0].pack not in (raw.pack, kept.pack)
    await until(lambda: store.health().short_packs == 0)
    assert store.health().packs == 3


async def test_one_server_down_is_survived_and_two_are_not(three):
    await three.stop("c")
    (ref,) = await three.stores["a"].put("raw", [b"one"])
    await three.stop("b")
    with pytest.raises(UnavailableError, match="cannot reach b"):
        await three.stores["a"].put("raw", [b"two"])
    assert await (await three.start("c")).get(ref) == b"one"


async def test_a_folder_that_is_deleted_under_a_running_server_is_refilled(three):
    (ref,) = await three.stores["a"].put("raw", [b"x" * 100_000])
    await until(lambda: len(set(three.files(ref.pack))) == 1)
    (three.folder / "b").rename(three.folder / "gone")
    shutil.rmtree(three.folder / "gone")
    await three.stores["a"].put("raw", [b"y"])
    await until(lambda: len(set(three.files(ref.pack))) == 1)
    assert three.files(ref.pack)[1].count(b"x" * 100_000) == 1


async def test_a_corrupt_frame_is_read_from_a_peer_and_then_patched(three):
    refs = await three.stores["a"].put("kept", [b"first", b"second"])
    await until(lambda: len(set(three.files(refs[0].pack))) == 1)
    original = three.files(refs[0].pack)
    with (three.folder / "a" / refs[0].pack).open("r+b") as file:
        file.seek(refs[0].offset)
        file.write(b"F")
    assert await three.stores["a"].get(refs[0]) == b"first"
    await until(lambda: three.files(refs[0].pack) == original)


async def test_one_server_under_two_names_is_not_two_copies(servers):
    store = await servers.start("a")
    servers.peers["b"] = servers.peers["a"]._replace(name="b")
    with pytest.raises(UnavailableError, match="belongs to the server a"):
        await store.put("raw", [b"x"])


@pytest.mark.parametrize(
    ("status", "method", "path", "token", "body"),
    [
        (401, "PUT", f"packs/{PACK}?server=a&offset=0", "wrong", FRAME),
        (401, "GET", f"packs/{PACK}?server=a&offset=0&size=1", "é", None),
        (401, "POST", f"packs/{PACK}/doubt?server=a&offset=0&size=1", "", None),
        (401, "GET", "inventory?server=a&cursor=0", "", None),
        (401, "GET", "channel?server=a", "wrong", None),
        (421, "GET", "channel?server=b", TOKEN, None),
        (400, "GET", "channel?server=a", TOKEN, None),
        (401, "POST", "probe?server=a", TOKEN[:-1], None),
        (400, "GET", "packs/..%2Fa%2Fprobe?server=a&offset=0&size=1", TOKEN, None),
        (400, "GET", "packs/index-1?server=a&offset=0&size=1", TOKEN, None),
        (400, "GET", f"packs/{PACK}?server=a&offset=-1&size=1", TOKEN, None),
        (400, "GET", f"packs/{PACK}?server=a&offset=0&size={1 << 29}", TOKEN, None),
        (400, "PUT", f"packs/{PACK}?server=a&offset={1 << 40}", TOKEN, FRAME),
        (400, "PUT", f"packs/{PACK}?server=a&offset=1", TOKEN, FRAME),
        (400, "PUT", f"packs/{PACK}?server=a&offset=0", TOKEN, FRAME[:-1]),
        (400, "PUT", f"packs/{PACK}?server=a&offset=0", TOKEN, None),
    ],
    ids=lambda value: "frames" if isinstance(value, bytes) else None,
)
async def test_a_bad_call_is_refused_and_stores_nothing(servers, status, method, path, token, body):
    await servers.start("a")
    url, headers = f"{servers.peers['a'].url}{ROOT}/{path}", {"Authorization": f"Bearer {token}"}
    tls = {"ssl": servers.tls.calling(), "server_hostname": TLS_NAME}
    async with aiohttp.ClientSession() as session:
        response = await session.request(method, url, headers=headers, data=body, **tls)
    assert response.status == status
    assert servers.files(PACK) == [None]


@pytest.fixture(params=["a", "another"])
async def caller(servers, request):
    transport = HttpsTransport(servers.tls.calling(), TOKEN, home=request.param)
    yield lambda: transport.to(servers.peers["a"])
    await transport.close()


def large_frame(offset, fill):
    return pack.encode(PACK, offset, [fill * DIRECT_FROM_BYTES])[0]


@pytest.mark.parametrize("has_channels", [True, False])
async def test_large_writes_are_stored_or_refused_one_by_one(servers, caller, monkeypatch, has_channels):
    routes = peer.routes
    unused = "PUT" if has_channels else "/channel"
    monkeypatch.setattr(peer, "routes", lambda *a: [r for r in routes(*a) if unused not in r.method + r.path])
    await servers.start("a")
    size = len(large_frame(0, b"a"))
    frames = [large_frame(n * size, bytes([n])) for n in range(9)]
    with pytest.raises(UnavailableError, match="a refused: no whole frame"):
        await caller().write(PACK, 1, frames[0])
    await asyncio.gather(*(caller().write(PACK, n * size, frames[n]) for n in range(1, 9)))
    await caller().write(PACK, 0, frames[0])
    assert servers.files(PACK) == [b"".join(frames)]
    await servers.stop("a")
    with pytest.raises(UnavailableError, match="cannot reach a"):
        await caller().write(PACK, 0, frames[0])


async def test_writes_of_any_size_follow_each_other_on_a_channel(servers, caller):
    await servers.start("a")
    stored = b""
    for size in 1, 200_000, BUFFER_BYTES, 5000, 3 << 20, 0:
        frames, _ = pack.encode(PACK, len(stored), [os.urandom(size)])
        await caller().write(PACK, len(stored), frames)
        stored += frames
    assert servers.files(PACK) == [stored]


@pytest.mark.skipif(not hasattr(os, "memfd_create"), reason="this Python cannot share a buffer")
@pytest.mark.parametrize(("home", "is_sent"), [("a", False), ("another", True)])
async def test_only_frames_for_another_server_pass_through_a_socket(servers, monkeypatch, home, is_sent):
    await servers.start("a")
    sent, send = [], Channel.send
    monkeypatch.setattr(
        Channel, "send", lambda self, *messages: (sent.extend(messages), send(self, *messages))
    )
    transport, frames = HttpsTransport(servers.tls.calling(), TOKEN, home), large_frame(0, b"a")
    await transport.write(servers.peers["a"], PACK, 0, frames)
    await transport.close()
    assert servers.files(PACK) == [frames] and (frames in sent) == is_sent


def test_only_a_buffer_that_is_on_offer_is_opened(tmp_path):
    with open(tmp_path / "other", "wb") as other:
        other.truncate(BUFFER_BYTES)
        assert not any(map(open_offered, ["", "../x", f"{os.getpid()}-{other.fileno()}-{'0' * 32}"]))


async def test_a_channel_outlasts_the_ports_limit_on_idle_callers(servers, caller, monkeypatch):
    monkeypatch.setattr(listener, "IDLE_TIMEOUT_S", 1)
    local = (await servers.start("a")).local
    write = local.write

    async def slow(*arguments):
        await asyncio.sleep(0.4)
        await write(*arguments)

    monkeypatch.setattr(local, "write", slow)
    size = len(large_frame(0, b"a"))
    frames = [large_frame(n * size, bytes([n])) for n in range(6)]
    for n, frame in enumerate(frames):
        await caller().write(PACK, n * size, frame)
    assert servers.files(PACK) == [b"".join(frames)]


async def test_the_answer_to_an_abandoned_write_is_not_taken_for_the_next(servers, caller, monkeypatch):
    local = (await servers.start("a")).local
    arrived, release = asyncio.Event(), asyncio.Event()

    async def write(name, offset, frames):
        arrived.set()
        await release.wait()
        if offset:
            raise UnavailableError("the disk failed")

    monkeypatch.setattr(local, "write", write)
    abandoned = asyncio.create_task(caller().write(PACK, 0, large_frame(0, b"a")))
    await arrived.wait()
    abandoned.cancel()
    await asyncio.wait([abandoned])
    release.set()
    with pytest.raises(UnavailableError, match="the disk failed"):
        await caller().write(PACK, 1, large_frame(1, b"b"))


async def test_a_write_returns_only_after_its_file_and_folders_are_synced(tmp_path, monkeypatch):
    synced = []
    for call in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, call, lambda file: synced.append(os.fstat(file).st_ino))
    folder = tmp_path / "packs"
    disk = FolderDisk(folder)
    assert [await disk.write("x", 0, b"ab"), await disk.write("x", 2, b"c")] == [0, 2]
    await FolderDisk(folder).write("x", 3, b"d")
    file = folder / "x"
    assert synced == [path.stat().st_ino for path in (tmp_path, folder, file, file, folder, file)]


async def test_a_failed_sync_is_not_acknowledged(servers, monkeypatch):
    def fail(file):
        raise OSError(errno.EIO, "Input/output error")

    store = await servers.start("a", copies_needed=1)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", fail)
        with pytest.raises(UnavailableError, match="Input/output error"):
            await store.put("raw", [b"x"])
        assert (store.health().stored_bytes, store.health().failure) == (0, "Input/output error")
    (ref,) = await once_available(lambda: store.put("raw", [b"y"]))
    assert await store.get(ref) == b"y"


@pytest.mark.parametrize("can_skip_the_cache", [True, False])
async def test_neighbouring_writes_of_any_size_and_order_make_one_file(
    tmp_path, monkeypatch, can_skip_the_cache
):
    def no_direct(file, command, flags):
        if flags:
            raise OSError(errno.EINVAL, "Invalid argument")

    if not can_skip_the_cache:
        monkeypatch.setattr(fcntl, "fcntl", no_direct)
    rng, disk = random.Random(1), FolderDisk(tmp_path)
    parts = [rng.randbytes(size) for size in (1 << 18, 1, 5 << 20, 4095, 200_001, 300_000, 7, 1 << 17)]
    writes = list(zip(itertools.accumulate(map(len, parts), initial=0), parts, strict=False))
    rng.shuffle(writes)
    await asyncio.gather(*(disk.write("x", offset, part) for offset, part in writes))
    assert (tmp_path / "x").read_bytes() == b"".join(parts)


@pytest.mark.parametrize("offset", [0, 1, 4096, 3_000_001, 4_999_999, 5_000_000, 6_000_001])
@pytest.mark.parametrize("size", [200_001, 2 << 20, 4_500_000])
async def test_a_read_from_the_disk_itself_gives_the_same_bytes(tmp_path, offset, size):
    (tmp_path / "pack").write_bytes(data := random.Random(1).randbytes(5_000_000))
    assert await FolderDisk(tmp_path).read("pack", offset, size, cached=False) == data[offset : offset + size]
