"""Segments in an S3-compatible store, which keeps the copies. Each put is one object: a small, whole pack.

An object's name is never used for other bytes, so a request may be repeated or raced against itself, and
one that lands after its writer gave up is only litter. The log's heads stay in the metadata, so the store
needs no conditional write, and only expiry and `wait` list it. It must serve whatever it has acknowledged,
but for the `recent` objects that a power cut can take.
"""

import asyncio
import atexit
import contextlib
import logging
import math
import os
import random
import re
import secrets
import sys
import time
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from datetime import timedelta
from typing import TypeVar

from switchback.errors import DiskFullError, InputError, UnavailableError
from switchback.hedge import first_answer
from switchback.segments import pack as packs
from switchback.segments.bucket import Bucket
from switchback.segments.expiry import Expiry
from switchback.segments.recent import WRITTEN_OUT_S, RecentObjects
from switchback.segments.replicated.disks import USUAL_BYTES_PER_S, DiskHealth
from switchback.segments.replicated.writer import SLOWEST_BYTES_PER_S
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind
from switchback.slowness import LONGEST_S, Timeout
from switchback.spans import Spans

try:
    from obstore.exceptions import BaseError, PermissionDeniedError, UnauthenticatedError
    from obstore.store import S3Store
except ModuleNotFoundError as error:
    raise InputError("An S3 store needs a library: pip install '.[s3]' in Switchback's source.") from error

T = TypeVar("T")

PATIENCE_S = 0.7
"""Then the same request is sent again, beside the first."""
TIMEOUT_S = 4.0
"""Unless the store has been slow."""
PROBE_EVERY_S = 10.0
PROBE_AGAIN_S = 1.0
"""After one that failed."""
SWEEP_TIMEOUT_S = 60.0
"""To list and delete a thousand objects."""
_PROBE_BYTES = b"Switchback writes this to test the store.\n"
_FAILURES = (BaseError, OSError)
_NO_USE_SINGLY = "AccessDenied", "SlowDown"
_DELETES_AT_ONCE = 32
_SETTLED_AT_ONCE = 8
log = logging.getLogger(__name__)


@atexit.register
def _await_library_threads() -> None:
    """One that has just woken the loop aborts the process, if it runs again only while Python shuts down."""
    while any(
        frame.f_code.co_name == "call_soon_threadsafe"
        for top in sys._current_frames().values()
        for frame, _ in traceback.walk_stack(top)
    ):
        time.sleep(0.001)


class Listing:
    """The packs in a bucket, as `named` asks for those on disks."""

    all_answer = True

    def __init__(self, sizes: dict[str, int]) -> None:
        self.sizes = sizes

    def held(self, pack: str) -> Spans:
        return ((0, size),) if (size := self.sizes.get(pack)) else ()


class S3Segments:
    def __init__(
        self,
        bucket: Bucket,
        install: str,
        recent: RecentObjects | None = None,
        folder: Callable[[], Awaitable[str | None]] | None = None,
    ) -> None:
        """`folder` finds this history's own inside the install's, or None while that may change."""
        self._bucket, self._install, self._find_folder = bucket, install, folder
        self._url = bucket.url
        self._recent = recent
        self._settle_at_s: dict[str, float] = {}
        """By the name of each recent copy."""
        self._may_have_lost = True
        """The store has failed, or this server has started, since every copy was last compared."""
        self._open_at(install)
        self._failure = ""
        self._full = False
        self._written_s = -math.inf
        self._swept = self._expiry = Expiry()
        self._timeout = Timeout()

    def _open_at(self, path: str) -> None:
        self._path = path
        self._store = _open(self._bucket, path, TIMEOUT_S + packs.MAX_PACK_BYTES / SLOWEST_BYTES_PER_S)
        self._singly = _open(self._bucket, path, 2 * TIMEOUT_S, bulk_delete=False)

    async def _enter_folder(self) -> None:
        if self._find_folder and (folder := await self._find_folder()) is not None:
            if folder and self._find_folder is not None:
                self._open_at(f"{self._install}/{folder}")
            self._find_folder = None

    def in_folder(self, folder: str) -> "S3Segments":
        """Of the same install, whatever its metadata says."""

        async def given() -> str:
            return folder

        return S3Segments(self._bucket, self._install, self._recent, given)

    async def folders(self) -> list[str]:
        """The install's own, as "", and those inside it."""
        store = _open(self._bucket, self._install, SWEEP_TIMEOUT_S)
        with _unavailable():
            return ["", *(await store.list_with_delimiter_async())["common_prefixes"]]

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        packs.check_sizes(segments)
        await self.require_room(kind)
        pack = packs.new_name(kind, random.SystemRandom(), group)
        data, refs = packs.encode(pack, 0, segments)
        if refs:
            packs.check_place(pack, refs[-1].offset, refs[-1].size)
            await self._enter_folder()
            await self._write(key_of(pack), data)
            await self._on_disk(lambda recent: recent.add(pack, data))
        return refs

    async def require_room(self, kind: SegmentKind) -> None:
        if await self._lacks_room(kind):
            raise DiskFullError("this server's disk has no room for copies of recent objects")

    async def put_pack(
        self, pack: str, data: bytes, good: Spans, on_lack: Callable[[str], None] = lambda _: None
    ) -> None:
        """Add the `good` frames of a backup's pack. `on_lack` comes first, since a write that fails may land.

        In the install's first folder, an object of that name may have others, which stay.
        """
        await self._enter_folder()
        try:
            before = await self._read_object(key := key_of(pack), len(data))
        except UnavailableError:  # A power cut may have left only its name.
            if self._path == self._install:
                raise
            before = b""
        after = bytearray(before.ljust(len(data), b"\0"))
        for start, end in good:
            after[start:end] = data[start:end]
        if after != before:
            on_lack(pack)
            await self._write(key, bytes(after))

    async def get(self, ref: Ref) -> bytes:
        packs.check_place(ref.pack, ref.offset, ref.size)
        await self._enter_folder()
        key = key_of(ref.pack)

        async def ask() -> bytes:
            with _unavailable():
                data = await self._store.get_range_async(key, start=ref.offset, length=ref.size)
            if not packs.matches(ref, segment := bytes(data)):
                raise UnavailableError("the bytes there are damaged")
            return segment

        if packs.matches(ref, b""):  # HTTP has no empty range.
            return b""
        try:
            return await self._hedged(ask, ref.size)
        except UnavailableError as error:
            raise UnavailableError(f"cannot read {key} from {self._url}: {error}") from error

    async def listing(self) -> Listing:
        await self._enter_folder()
        sizes = {}
        try:
            async for page in self._store.list(chunk_size=1000):
                sizes.update({pack: item["size"] for item in page if (pack := _pack_at(item["path"]))})
        except _FAILURES as error:
            raise UnavailableError(f"cannot list {self._url}: {_reason(error)}") from error
        return Listing(sizes)

    async def read(self, pack: str, offset: int, size: int) -> bytes:
        """Unchecked."""
        await self._enter_folder()
        with _unavailable():
            return bytes(await self._store.get_range_async(key_of(pack), start=offset, length=size))

    async def expire(self, expiry: Expiry) -> None:
        """Every server sweeps, so that none is special. They list only the folders of expired periods."""
        self._expiry = expiry
        if expiry == self._swept or not expiry:
            return
        await self._enter_folder()
        refusal = ""
        try:
            async with asyncio.timeout(SWEEP_TIMEOUT_S) as deadline:
                async for keys in self._expired_keys(expiry):
                    # One object under a legal hold must not keep all the rest.
                    refusal = await self._delete(keys) or refusal
                    deadline.reschedule(asyncio.get_running_loop().time() + SWEEP_TIMEOUT_S)
        except _FAILURES as error:
            refusal = _reason(error)
        if refusal:
            raise UnavailableError(f"cannot delete from {self._url}: {refusal}")
        self._swept = expiry

    async def run(self, server: str, on_probe: Callable[[bool], None] = lambda _: None) -> None:
        """Keep `health` true while there is nothing to write."""
        while True:
            if self._failure or time.monotonic() - self._written_s > PROBE_EVERY_S:
                with contextlib.suppress(UnavailableError):
                    await self._probe(_new_key(f"probes/{server}"))
            on_probe(not self._failure)
            await asyncio.sleep(PROBE_AGAIN_S if self._failure else PROBE_EVERY_S)

    async def keep_settling(self) -> None:
        while True:
            try:
                await self.settle(time.monotonic())
            except (UnavailableError, OSError) as error:
                log.debug("cannot compare the recent objects now: %s", error)
            await asyncio.sleep(PROBE_AGAIN_S)

    async def settle(self, now_s: float) -> None:
        """Put back the recent objects that the store has lost, and drop the copies that it no longer can."""
        if not (recent := self._recent):
            return
        names, later_s = await asyncio.to_thread(recent.names), now_s + WRITTEN_OUT_S
        self._settle_at_s = due_s = {name: self._settle_at_s.get(name, later_s) for name in names}
        compares_all, self._may_have_lost = self._may_have_lost, False
        left = iter([name for name in names if compares_all or due_s[name] <= now_s])

        async def drain() -> None:
            for name in left:
                if (copy := await asyncio.to_thread(recent.read, name)) and await self._put_back(*copy):
                    del due_s[name]
                    self._may_have_lost |= not compares_all
                elif due_s[name] <= now_s:
                    await asyncio.to_thread(recent.drop, name)

        for error in await asyncio.gather(
            *(drain() for _ in range(_SETTLED_AT_ONCE)), return_exceptions=True
        ):
            if error:
                raise error

    async def _put_back(self, pack: str, data: bytes) -> bool:
        """Return whether that was needed. A store that has kept only an object's name fails to serve it."""
        await self._enter_folder()
        with contextlib.suppress(UnavailableError):
            if self._expiry.covers(pack) or await self._read_object(key_of(pack), len(data)) == data:
                return False
        await self._put_object(key_of(pack), data)
        log.warning("%s did not serve %s, so it was put there again", self._url, key_of(pack))
        return True

    async def _lacks_room(self, kind: SegmentKind) -> bool:
        lacks_room = bool(await self._on_disk(lambda recent: not recent.has_room(kind)))
        if kind == "raw":
            self._full = lacks_room
        return lacks_room

    async def _on_disk(self, work: Callable[[RecentObjects], T]) -> T | None:
        try:
            return await asyncio.to_thread(work, self._recent) if self._recent else None
        except OSError as error:
            self._failure = f"cannot keep copies of recent objects: {error}"
            raise UnavailableError(self._failure) from error

    async def _read_object(self, key: str, size: int) -> bytes:
        """Empty if there is none."""

        async def ask() -> bytes:
            with _unavailable(), contextlib.suppress(FileNotFoundError):
                return bytes(await (await self._store.get_async(key)).bytes_async())
            return b""

        return await self._hedged(ask, size)

    def health(self) -> DiskHealth:
        return DiskHealth(
            stored_bytes=0,
            free_bytes=0,
            packs=0,
            short_packs=0,
            lost_bytes=0,
            full=self._full,
            failure=self._failure,
            bucket=self._url,
        )

    async def _delete(self, keys: list[str]) -> str:
        """Return why some remain, if any do. Not every store has DeleteObjects, but all have DELETE."""
        try:
            await self._store.delete_async(keys)
        except _FAILURES as error:
            if _reason(error) in _NO_USE_SINGLY:
                return _reason(error)
        else:
            return ""
        turns = asyncio.Semaphore(_DELETES_AT_ONCE)

        async def delete(key: str) -> str:
            try:
                async with turns:
                    with contextlib.suppress(FileNotFoundError):  # Another server was first.
                        await self._singly.delete_async(key)
            except BaseError as error:
                return _reason(error)
            return ""

        return max(await asyncio.gather(*map(delete, keys)))

    async def _expired_keys(self, expiry: Expiry) -> AsyncIterator[list[str]]:
        """A thousand at most at a time, which is what S3 lists or deletes in one request."""
        for folder in (await self._store.list_with_delimiter_async("raw"))["common_prefixes"]:
            if (any_pack := _pack_at(f"{folder}/{0:032x}")) and expiry.covers(any_pack):
                async for page in self._store.list(folder, chunk_size=1000):
                    keys = (item["path"] for item in page)
                    yield [key for key in keys if (pack := _pack_at(key)) and expiry.covers(pack)]

    async def _hedged(self, ask: Callable[[], Awaitable[T]], size: int) -> T:
        least_s = TIMEOUT_S + size / SLOWEST_BYTES_PER_S
        timeout_s = self._timeout.seconds(least_s)
        answer = first_answer([ask, ask], PATIENCE_S + size / USUAL_BYTES_PER_S, least_s + LONGEST_S)
        try:
            return (await self._timeout.run(answer, least_s))[1]
        except TimeoutError as error:
            raise UnavailableError(f"no answer within {timeout_s:.3g} s") from error

    async def _probe(self, key: str) -> None:
        """An owner must read its shard's log before it writes, so both are tried."""

        async def read() -> None:
            with _unavailable():
                await store.get_range_async(key, start=0, length=len(_PROBE_BYTES))

        await self._lacks_room("raw")
        store, singly = self._store, self._singly  # It may enter its folder meanwhile.
        await self._put_object(key, _PROBE_BYTES)
        try:
            await self._hedged(read, 0)
        except UnavailableError as error:
            self._failure = f"cannot read from {self._url}: {error}"
        else:
            self._failure = ""
        with contextlib.suppress(*_FAILURES):  # Only retention needs the right to delete, and it says so.
            await asyncio.wait_for(singly.delete_async(key), TIMEOUT_S)

    async def _write(self, key: str, data: bytes) -> None:
        await self._put_object(key, data)
        self._failure, self._written_s = "", time.monotonic()

    async def _put_object(self, key: str, data: bytes) -> None:
        store = self._store

        async def ask() -> None:
            with _unavailable():
                await store.put_async(key, data, use_multipart=False)

        try:
            await self._hedged(ask, len(data))
        except UnavailableError as error:
            self._failure, self._may_have_lost = f"cannot write to {self._url}: {error}", True
            raise UnavailableError(self._failure) from error


def key_of(pack: str) -> str:
    """`kept/<id>` or `raw/<period>/<id>`. A lane, if there is one, follows the period after a dash."""
    kind, *group, name = pack.split("-")
    return f"raw/{'-'.join(group) or 0}/{name}" if kind == "raw" else f"{kind}/{name}"


def _new_key(prefix: str) -> str:
    """For a test object. Stores limit the versions of one key, and how often it is written."""
    return f"{prefix}-{secrets.token_hex(8)}"


def _pack_at(key: str) -> str | None:
    pack = key.replace("raw/0/", "raw/").replace("/", "-")
    return pack if packs.is_name(pack) and key_of(pack) == key else None


def check_bucket(bucket: Bucket, install: str) -> None:
    """Write an object, read part of it back, list and delete, or say what to fix. It blocks."""
    try:
        store, key = _open(bucket, install, timeout_s=2 * TIMEOUT_S), _new_key("probe")
        store.put(key, _PROBE_BYTES, use_multipart=False)
        if bytes(store.get_range(key, start=1, length=5)) != _PROBE_BYTES[1:6]:
            raise InputError(f"{bucket.url} returned other bytes than were written. Is it an S3 store?")
        if not _lists(store, key):
            raise InputError(
                f"{bucket.url} does not list what was written. The bucket goes after the host, and not in "
                "it: https://s3.REGION.amazonaws.com/BUCKET."
            )
        if why := _cannot_delete(store, key) and _cannot_delete(
            _open(bucket, install, 2 * TIMEOUT_S, bulk_delete=False), key
        ):
            raise InputError(f"{bucket.url} cannot delete objects ({why}), so raw data would never expire.")
    except FileNotFoundError as error:
        raise InputError(f"{bucket.endpoint} has no bucket {bucket.name}. Create it first.") from error
    except (PermissionDeniedError, UnauthenticatedError) as error:
        if _reason(error) == "RequestTimeTooSkewed":
            raise InputError(f"{bucket.url} refused the time of day. Set this machine's clock.") from error
        raise InputError(
            f"{bucket.url} refused the keys ({_reason(error)}). Check AWS_ACCESS_KEY_ID and "
            "AWS_SECRET_ACCESS_KEY, and that the bucket exists and lets them write and read."
        ) from error
    except (*_FAILURES, ValueError) as error:
        raise InputError(
            f"Cannot use {bucket.url}: {_reason(error)}. Check the address, AWS_REGION ({bucket.region}) "
            "and, for a private certificate authority, AWS_CA_BUNDLE."
        ) from error


def _cannot_delete(store: S3Store, key: str) -> str:
    try:
        store.delete(key)
    except (FileNotFoundError, PermissionDeniedError):
        pass  # Only retention needs the right to delete, and it says so.
    except _FAILURES as error:
        return "" if _reason(error) == "AccessDenied" else _reason(error)
    return ""


def _lists(store: S3Store, key: str) -> bool:
    try:
        return any(item["path"] == key for item in store.list_with_delimiter()["objects"])
    except _FAILURES as error:
        return _reason(error) != "NoSuchKey"  # Only retention needs the right to list, and it says so.


def _open(bucket: Bucket, install: str, timeout_s: float, *, bulk_delete: bool = True) -> S3Store:
    os.environ.setdefault("TOKIO_WORKER_THREADS", "2")  # The library would start one for each core.
    # It also reads these, and a stray one could send segments or keys elsewhere.
    plain = bucket.endpoint.startswith("http:")
    names = [n for n in os.environ if n.startswith("AWS_") or (plain and n.lower().endswith("_proxy"))]
    hidden = {name: os.environ.pop(name) for name in names}
    try:
        return S3Store(
            bucket.name,
            prefix=f"{bucket.prefix}/{install}".lstrip("/"),
            endpoint=bucket.endpoint,
            region=bucket.region,
            access_key_id=bucket.access_key_id,  # With keys, it never asks a metadata service for any.
            secret_access_key=bucket.secret_access_key,
            disable_bulk_delete=not bulk_delete,
            client_options={
                "allow_http": plain,
                "timeout": timedelta(seconds=timeout_s),
                **({"root_certificate": bucket.authority} if bucket.authority else {}),
            },
            retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=TIMEOUT_S)},
        )
    finally:
        os.environ.update(hidden)


@contextlib.contextmanager
def _unavailable() -> Iterator[None]:
    try:
        yield
    except _FAILURES as error:
        raise UnavailableError(_reason(error)) from error


def _reason(error: Exception) -> str:
    """The library's message is a page long. Keep the store's own code, or else the innermost cause."""
    text = str(error)
    if causes := re.findall(r"<Code>(\w+)</Code>|\(code: (\w+)\)", text) or re.findall(
        r'InvalidCertificate\(\s*(\w+)|message: "([^"]+)"|(TimedOut)', text
    ):
        return "".join(causes[-1])
    return text.partition("\n")[0][:300] or type(error).__name__
