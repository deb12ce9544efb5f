"""Metadata in etcd 3.4 to 3.7, through its JSON gateway.

A member holds a request for 7 s when the leader has just died, and for ever when it is paused. So each
attempt has a short timeout, and a failure turns later calls to the next member. A write goes to another
member only if it provably never left: once sent it may commit, and a second try would then report a failed
compare for a write that happened. Reads are linearizable, and are simply asked again.

So a write that goes to the wrong member costs its whole timeout. After a failure, writes therefore wait for a
scout: reads sent to every member in quick turns, whose first answer shows who has a quorum.
"""

import asyncio
import functools
import ssl
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import Any, NamedTuple

import aiohttp
import msgspec

from switchback.errors import UnavailableError
from switchback.hedge import first_answer
from switchback.http_client import NotSentError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.etcd_pages import FIRST_PAGE_KEYS, Page, Pair, pairs
from switchback.metadata.store import Entry, Outcome
from switchback.metadata.transaction import Transaction, checked, end_of
from switchback.slowness import Timeout

PREFIX = "switchback/1/"
"""Of every key. The number is the version of the layout."""
TIMEOUT_S = 1.0
"""Unless writes have been slow."""
CONNECT_TIMEOUT_S = 0.5
READ_ATTEMPT_S = 0.5
"""After this a read is also sent to the next member."""
SCOUT_EVERY_S = 0.1
_SCOUT = msgspec.json.encode({"key": b"\0"})


class _Header(msgspec.Struct):
    revision: int


class _Response(msgspec.Struct):
    response_range: Page | None = None


class _Reply(msgspec.Struct):
    """The gateway leaves out zero values, and writes 64-bit integers as strings."""

    header: _Header
    succeeded: bool = False
    responses: tuple[_Response, ...] = ()


_REPLY = msgspec.json.Decoder(_Reply, strict=False)


class MemberHealth(NamedTuple):
    problem: str
    """Empty if it answers, votes, has a leader and no alarm."""
    size_bytes: int | None = None


class EtcdMeta:
    """`endpoints` are client URLs, the nearest first. `tls` holds the authority and a client certificate."""

    def __init__(self, endpoints: Sequence[str], tls: ssl.SSLContext, prefix: str = PREFIX) -> None:
        self.endpoints = tuple(endpoints)
        self._http = HttpClient(tls, connect_timeout_s=CONNECT_TIMEOUT_S)
        self._prefix = prefix
        self._timeout = Timeout()
        self._current = 0
        self._lost = False
        self._scouting: asyncio.Task[str] | None = None
        self._watches: set[aiohttp.ClientResponse] = set()

    async def transact(
        self,
        *,
        expect: Mapping[str, int] | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        transaction = checked(expect, put, delete, read)
        body = msgspec.json.encode(self._request(transaction))
        if transaction.writes:
            if self._lost:
                await self._scout()
            answer = await self._send_once("/v3/kv/txn", body)
        else:
            answer = await self._ask_any("/v3/kv/txn", body)
        try:
            reply = _REPLY.decode(answer)
        except msgspec.DecodeError as error:
            raise UnavailableError(f"etcd's answer is malformed: {error}") from error
        pages = [each.response_range for each in reply.responses if each.response_range is not None]
        found: list[Pair] = []
        for key, page in zip(transaction.read, pages, strict=False):
            found += page.kvs
            if page.more:
                ask = functools.partial(self._ask_any, "/v3/kv/range")
                rest = page.kvs[-1].key + b"\0", (self._prefix + end_of(key)).encode()
                found += [pair async for pair in pairs(ask, *rest, reply.header.revision)]
        entries = {
            pair.key.decode().removeprefix(self._prefix): Entry(pair.value, pair.mod_revision)
            for pair in found
        }
        return Outcome(reply.succeeded, reply.header.revision, entries)

    async def watch(self, key: str) -> AsyncIterator[None]:
        """A member that has lost the others falls silent, so a watch ends when calls turn to another."""
        endpoint = self.endpoints[self._current]
        body = msgspec.json.encode({"create_request": self._span(key)})
        try:
            async with asyncio.timeout(TIMEOUT_S):
                response = await self._http.start(f"etcd at {endpoint}", "POST", endpoint + "/v3/watch", body)
            self._watches.add(response)
            try:
                while response.ok and endpoint == self.endpoints[self._current]:
                    if not await response.content.readany():
                        return
                    yield
            finally:
                self._watches.remove(response)
                response.close()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"the watch on etcd at {endpoint} broke off: {error!r}") from error

    async def status(self, endpoint: str) -> dict[str, Any]:
        """What that member says of itself."""
        answer = await self._post(endpoint, "/v3/maintenance/status", b"{}", TIMEOUT_S)
        return msgspec.json.decode(answer, type=dict[str, Any])

    async def health(self, endpoint: str) -> MemberHealth:
        try:
            status = await self.status(endpoint)
        except UnavailableError:
            return MemberHealth("it gives no answer")
        problem = "; ".join(status.get("errors", ()))
        if "leader" not in status:
            problem = "it has no leader"
        elif status.get("isLearner"):
            problem = "it is still catching up"
        return MemberHealth(problem, int(status["dbSize"]))

    async def close(self) -> None:
        if self._scouting is not None:
            self._scouting.cancel()
        self._timeout.close()
        await self._http.close()

    def _stored(self, key: str) -> bytes:
        return (self._prefix + key).encode()

    def _span(self, key: str) -> dict[str, Any]:
        return {
            "key": self._stored(key),
            "range_end": self._stored(end_of(key)) if key.endswith("/") else b"",
        }

    def _request(self, transaction: Transaction) -> dict[str, Any]:
        stored, span = self._stored, self._span
        compares = [
            {"key": stored(key), "target": "MOD", "result": "EQUAL", "mod_revision": str(revision)}
            for key, revision in transaction.expect.items()
        ]
        puts = [{"request_put": {"key": stored(k), "value": value}} for k, value in transaction.put.items()]
        deletes = [{"request_delete_range": {"key": stored(key)}} for key in transaction.delete]
        # etcd answers a transaction with no operations from one member's memory, which may be stale.
        keys = transaction.read if transaction.read or transaction.writes else ("\0",)
        limit = {} if transaction.writes else {"limit": FIRST_PAGE_KEYS}
        reads = [{"request_range": span(key) | limit} for key in keys]
        return {"compare": compares, "success": [*puts, *deletes, *reads], "failure": reads}

    def _rotation(self) -> list[int]:
        count = len(self.endpoints)
        return [(self._current + step) % count for step in range(count)]

    def _turn_from(self, member: int) -> None:
        """Calls that fail together turn away only once."""
        if self._current == member:
            self._turn_to((member + 1) % len(self.endpoints))
            self._lost = True

    def _turn_to(self, member: int) -> None:
        if member != self._current:
            self._current = member
            for response in self._watches:
                response.close()

    async def _scout(self) -> None:
        """Writers share one, or their connections would swamp a member that is only slow."""
        if self._scouting is None or self._scouting.done():
            self._scouting = asyncio.create_task(self._find_quorum())
        if reasons := await asyncio.shield(self._scouting):
            raise UnavailableError(f"no etcd member has a quorum: {reasons}")

    async def _find_quorum(self) -> str:
        """Returns why not, if it does not."""
        turns = [turn % len(self.endpoints) for turn in range(round(TIMEOUT_S / SCOUT_EVERY_S))]
        timeout_s = self._timeout.seconds(TIMEOUT_S)
        ask = functools.partial(self._post, path="/v3/kv/range", body=_SCOUT, timeout_s=timeout_s)
        try:
            asks = [functools.partial(ask, self.endpoints[member]) for member in turns]
            winner, _ = await first_answer(asks, SCOUT_EVERY_S, timeout_s)
        except UnavailableError as error:
            return str(error)
        self._turn_to(turns[winner])
        self._lost = False
        return ""

    async def _attempt(self, member: int, path: str, body: bytes, timeout_s: float) -> bytes:
        try:
            return await self._post(self.endpoints[member], path, body, timeout_s)
        except UnavailableError:
            self._turn_from(member)
            raise

    async def _write_to(self, member: int, path: str, body: bytes) -> bytes:
        try:
            return await self._timeout.run(self._post(self.endpoints[member], path, body, None), TIMEOUT_S)
        except TimeoutError as error:
            self._turn_from(member)
            raise UnavailableError(f"etcd at {self.endpoints[member]} did not answer in time") from error
        except UnavailableError:
            self._turn_from(member)
            raise

    async def _send_once(self, path: str, body: bytes) -> bytes:
        *others, last = self._rotation()
        loop = asyncio.get_running_loop()
        give_up = loop.time() + TIMEOUT_S
        for member in others:
            try:
                return await self._write_to(member, path, body)
            except NotSentError:
                if loop.time() >= give_up:
                    raise
        return await self._write_to(last, path, body)

    async def _ask_any(self, path: str, body: bytes) -> bytes:
        members, timeout_s = self._rotation(), self._timeout.seconds(TIMEOUT_S)
        asks = [functools.partial(self._attempt, member, path, body, timeout_s) for member in members]
        try:
            winner, answer = await first_answer(asks, READ_ATTEMPT_S, timeout_s)
        except UnavailableError:
            self._turn_from(members[0])
            raise
        if winner:
            self._turn_to(members[winner])
        return answer

    async def _post(self, endpoint: str, path: str, body: bytes, timeout_s: float | None) -> bytes:
        return await self._http.call(f"etcd at {endpoint}", endpoint + path, body, timeout_s=timeout_s)
