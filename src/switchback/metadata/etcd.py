"""Metadata in etcd 3.4 to 3.7, through its JSON gateway.

A member holds a request for 7 s when the leader has just died, and for ever when it is paused. So each
attempt has a short timeout, and a failure turns later calls to the next member. A write goes to another
member only if it provably never left: once sent it may commit, and a second try would then report a failed
compare for a write that happened. Reads are linearizable, and are simply asked again.

So a write that goes to the wrong member costs its whole timeout. After a failure, writes therefore wait for a
scout: reads sent to every member in quick turns, whose first answer shows who has a quorum. A write that
went to a leader as it died is given up as soon as there is another.

A call that is given up costs its connection. So a process that is short of CPU stretches all these times,
or it would spend what it has on handshakes that are too slow in their turn.

Each value has a checksum under another prefix, which every transaction writes and reads with it. If a copy
cannot be believed by itself, the other members are asked for theirs at the same revision. And no answer
counts without a second member's word: see `second_member`, and for commits `etcd_echo`.
"""

import asyncio
import contextlib
import functools
import logging
import ssl
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Any, NamedTuple

import aiohttp
import msgspec

from switchback.errors import RemovedError, UnavailableError
from switchback.hedge import first_answer
from switchback.http_client import NotSentError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.checksums import in_place_of
from switchback.metadata.etcd_copies import Copy, believed, stored_checksum
from switchback.metadata.etcd_echo import Echo, Echoes
from switchback.metadata.etcd_layout import Layout, Reply, decode_reply, decode_watched
from switchback.metadata.etcd_pages import Pair, pairs
from switchback.metadata.second_member import Checksums, OutvotedError, SecondMembers
from switchback.metadata.store import MAX_OPERATIONS, REMOVED, Entry, Expected, Outcome
from switchback.metadata.transaction import Transaction, checked
from switchback.slowness import Timeout

PREFIX = "switchback/1/"
"""Of every key. The number is the version of the layout."""
TIMEOUT_S = 1.0
"""Unless writes have been slow."""
CONNECT_TIMEOUT_S = 0.5
READ_ATTEMPT_S = 0.5
"""After this a read is also sent to the next member."""
SCOUT_EVERY_S = 0.1
_RETURN_AFTER_S = 30
"""Calls that have turned from the nearest member try it again this often."""
_HEAD_START_S = 0.01
_PROMPT_S = 0.3
"""A healthy write takes less, also between regions."""
_SCOUT = msgspec.json.encode({"key": b"\0"})
_TRANSACT = "/v3/kv/txn"

log = logging.getLogger(__name__)


class MemberHealth(NamedTuple):
    problem: str
    """Empty if it answers, votes, has a leader and no alarm."""
    size_bytes: int | None = None


class EtcdMeta:
    """`endpoints` are client URLs, the nearest first. `tls` holds the authority and a client certificate.

    A server's processes name it in `server`. Once that is removed, none of their writes commits.
    """

    def __init__(
        self, endpoints: Sequence[str], tls: ssl.SSLContext, prefix: str = PREFIX, server: str = ""
    ) -> None:
        self._server = server
        self.endpoints = tuple(endpoints)
        self.stretch: Callable[[], float] = lambda: 1
        self._http = HttpClient(tls, connect_timeout_s=CONNECT_TIMEOUT_S, stretch=lambda: self.stretch())
        self._layout = Layout(prefix)
        self._timeout = Timeout()
        self._second_members = SecondMembers(self.endpoints, self._read_checksums, self._voters)
        self._echoes = Echoes(self.endpoints, prefix, self._watch_echoes)
        self._current = self._term = 0
        self._lost = False
        self._scouting: asyncio.Task[str] | None = None
        self._returning: asyncio.Task[None] | None = None
        self._adding_checksums: asyncio.Task[None] | None = None
        self._confirming: set[asyncio.Task[None]] = set()
        self._watches: set[aiohttp.ClientResponse] = set()

    async def transact(
        self,
        *,
        expect: Expected | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        transaction = checked(expect, put, delete, read)
        # A member that has lost a key would let it be made again.
        created = [key for key in transaction.put if transaction.expect.get(key) == 0]
        if created and (await self._run(checked(None, None, (), created), also_confirm=created)).entries:
            return (await self._run(checked(None, None, (), read)))._replace(succeeded=False)
        return await self._run(transaction)

    async def watch(self, key: str) -> AsyncIterator[None]:
        """A member that has lost the others falls silent, so a watch ends when calls turn to another."""
        endpoint = self.endpoints[self._current]
        body = msgspec.json.encode({"create_request": self._layout.span(key)})
        try:
            async with asyncio.timeout(TIMEOUT_S * self.stretch()):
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

    async def _watch_echoes(self, endpoint: str, key: str) -> AsyncIterator[list[Entry]]:
        body = msgspec.json.encode({"create_request": {"key": key.encode()}})
        try:
            async with asyncio.timeout(self._timeout_s()):
                response = await self._http.start(f"etcd at {endpoint}", "POST", endpoint + "/v3/watch", body)
            with contextlib.closing(response):
                async for line in response.content:
                    yield decode_watched(line)
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"the watch on etcd at {endpoint} broke off: {error!r}") from error

    async def status(self, endpoint: str) -> dict[str, Any]:
        """What that member says of itself."""
        answer = await self._post(endpoint, "/v3/maintenance/status", b"{}", TIMEOUT_S * self.stretch())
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

    async def _problem(self, endpoint: str) -> str:
        health, is_confirmed = await asyncio.gather(self.health(endpoint), self._leader_confirms(endpoint))
        return health.problem or ("" if is_confirmed else "no leader confirms its vote")

    async def _leader_confirms(self, endpoint: str) -> bool:
        """A member that lost its seat in a cut names a leader for some seconds more."""
        try:
            await self._probe(endpoint)
        except UnavailableError:
            return False
        return True

    async def problems(self, names: Sequence[str]) -> dict[str, str]:
        """Of each member, by name. `names` are the endpoints'. While seats move, etcd has others too."""
        named = dict(zip(names, self.endpoints, strict=False))

        async def of(members: Mapping[str, str]) -> dict[str, str]:
            found = await asyncio.gather(*map(self._problem, members.values()))
            return dict(zip(members, found, strict=True))

        async def of_others() -> dict[str, str]:
            voters = await self._voters()
            return await of({name: url for name, url in voters.items() if url not in self.endpoints})

        ours, others = await asyncio.gather(of(named), of_others())
        return ours | others

    async def _voters(self) -> dict[str, str]:
        """Their client URLs, by name. A vacant seat has only a peer's URL, whose port is the next one."""
        voters = {}
        with contextlib.suppress(UnavailableError):
            _, answer = await self._ask_any("/v3/cluster/member/list", b"{}")
            for member in msgspec.json.decode(answer)["members"]:
                host, _, port = min(member["peerURLs"]).rpartition(":")
                url = member.get("clientURLs", [f"{host}:{int(port) - 1}"])[0]
                if not member.get("isLearner"):
                    voters[member.get("name") or url.removeprefix("https://")] = url
        return voters

    async def close(self) -> None:
        for task in filter(
            None, (self._scouting, self._returning, self._adding_checksums, *self._confirming)
        ):
            task.cancel()
        self._second_members.close()
        self._echoes.close()
        self._timeout.close()
        await self._http.close()

    async def _run(self, transaction: Transaction, also_confirm: Sequence[str] = ()) -> Outcome:
        bars = (REMOVED + self._server,) if self._server and transaction.writes else ()
        if self._current and (self._returning is None or self._returning.done()):
            self._returning = asyncio.create_task(self._return_to_nearest())
        try:
            member, reply, read = await self._confirmed_by_second(transaction, bars)
        except OutvotedError:
            if transaction.writes:
                raise
            member, reply, read = await self._confirmed_by_second(transaction, bars)
        copies = dict.fromkeys(also_confirm, Copy()) | await self._copies_in(reply, member, read)
        if unsure := {key: copy for key, copy in copies.items() if not copy.is_sound(key)}:
            copies |= await self._confirm(unsure, member, read, reply.revision)
        entries = {key: copy.value for key, copy in copies.items() if copy.value}
        if entries.keys() & bars:
            raise RemovedError(self._server)
        if not (reply.succeeded or transaction.expect):
            raise UnavailableError(f"etcd at {self.endpoints[member]} has refused a write for no reason")
        return Outcome(reply.succeeded, reply.revision, entries)

    async def _confirmed_by_second(
        self, transaction: Transaction, bars: tuple[str, ...]
    ) -> tuple[int, Reply, tuple[str, ...]]:
        """Returns who answered, the answer, and the keys that it has."""
        if transaction.writes and self._lost:
            await self._scout()
        send, early = self._send_once, None
        if not transaction.writes:
            send = self._ask_any
            early = self._second_members.read_early(self.endpoints[self._current], transaction.read)
        with self._awaiting_echo(transaction) as echo:
            member, answer = await send(_TRANSACT, self._layout.request(transaction, bars=bars, echo=echo))
            reply = decode_reply(answer)
            self._term = reply.term
            giver = self.endpoints[member]
            if echo and reply.succeeded and await self._echoes.confirms(echo, giver, reply.revision):
                return member, reply, ()
        read = transaction.read if reply.succeeded else transaction.read * bool(transaction.expect) + bars
        changed = [*transaction.put, *transaction.delete][:1]  # One shows whether the commit was made.
        given = self._layout.checksums_in(reply.checksums)
        for key in transaction.put.keys() & changed:
            given[key] = Entry(stored_checksum(key, transaction.put[key]), reply.revision)
        says_all, timeout_s = reply.succeeded or not changed, self._timeout_s()
        try:
            await self._second_members.check(
                giver, [*changed, *read], given if says_all else None, reply.revision, timeout_s, early
            )
        except OutvotedError as error:
            if error.by in self.endpoints:
                self._turn_to(self.endpoints.index(error.by))
            raise
        return member, reply, read

    def _awaiting_echo(self, transaction: Transaction) -> contextlib.AbstractContextManager[Echo | None]:
        """An echo vouches for a transaction's compares, and not for what it reads."""
        if transaction.expect and transaction.put and not transaction.read:
            return self._echoes.awaiting(self.endpoints[self._current], self._term)
        return contextlib.nullcontext()

    async def _read_checksums(self, url: str, keys: Sequence[str], revision: int) -> tuple[int, Checksums]:
        body = self._layout.checksums_request(keys, revision)
        reply = decode_reply(await self._post(url, _TRANSACT, body, self._timeout_s()))
        return reply.revision, self._layout.checksums_in(reply.pages)

    async def _copies_in(self, reply: Reply, member: int, read: Sequence[str]) -> dict[str, Copy]:
        """That member gives the rest of a long range too."""
        values: list[Pair] = []
        for key, page in zip(read, reply.values, strict=False):
            values += page.kvs
            if page.more:
                ask = functools.partial(self._ask, member, "/v3/kv/range")
                rest = page.kvs[-1].key + b"\0", self._layout.span(key)["range_end"]
                values += [pair async for pair in pairs(ask, *rest, reply.revision)]
        return self._layout.copies(values, (pair for page in reply.checksums for pair in page.kvs))

    async def _confirm(
        self, unsure: dict[str, Copy], giver: int, read: Sequence[str], revision: int
    ) -> dict[str, Copy]:
        """What to believe in place of those copies. The other members are asked at once, as one may hang."""
        members, answers, reasons = len(self.endpoints), {giver: unsure}, []
        body = self._layout.request(checked(None, None, (), read), revision)

        async def ask(member: int) -> None:
            try:
                reply = decode_reply(await self._ask(member, _TRANSACT, body))._replace(revision=revision)
                answers[member] = await self._copies_in(reply, member, read)
            except UnavailableError as error:
                reasons.append(str(error))

        def current(key: str) -> list[Copy]:
            """The giver's checksum has been witnessed, so a copy with another is damaged or stale."""
            copies = (answer.get(key, Copy()) for answer in answers.values())
            return [copy for copy in copies if copy.checksum == unsure[key].checksum]

        def choose() -> dict[str, Copy]:
            return {key: copy for key in unsure if (copy := believed(key, current(key), members))}

        asking = {asyncio.create_task(ask(member)) for member in range(members) if member != giver}
        for task in asking:  # Each runs to its end, since to cancel a call closes its connection.
            self._confirming.add(task)
            task.add_done_callback(self._confirming.discard)
        while len(chosen := choose()) < len(unsure) and asking:
            _, asking = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
        if wrong := [key for key, copy in chosen.items() if copy != unsure[key]]:
            log.error("etcd at %s has a damaged copy of %r", self.endpoints[giver], wrong[0])
            self._turn_to(next(m for m in answers if answers[m].get(wrong[0], Copy()) == chosen[wrong[0]]))
        if members > 1 and (self._adding_checksums is None or self._adding_checksums.done()):
            unchecked = [(key, copy) for key, copy in chosen.items() if any(copy) and not copy.is_sound(key)]
            self._adding_checksums = asyncio.create_task(self._add_checksums(unchecked))
        for key in sorted(unsure.keys() - chosen.keys()):
            if reasons:
                self._turn_from(giver)
                raise UnavailableError(f"no second etcd member confirms {key!r}: {'; '.join(reasons)}")
            chosen[key] = Copy(Entry(in_place_of(key, "etcd"), (unsure[key].value or Entry(b"", 0)).revision))
        return chosen

    async def _add_checksums(self, copies: Sequence[tuple[str, Copy]]) -> None:
        """For what an earlier release left, so that one member will do from now on. No value is written."""
        with contextlib.suppress(UnavailableError):
            for at in range(0, len(copies), MAX_OPERATIONS):
                await self._send_once(_TRANSACT, self._layout.checksums_for(copies[at : at + MAX_OPERATIONS]))

    def _timeout_s(self) -> float:
        return self._timeout.seconds(TIMEOUT_S * self.stretch())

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
        if reasons := await asyncio.shield(self._start_scout()):
            raise UnavailableError(f"no etcd member has a quorum: {reasons}")

    def _start_scout(self) -> asyncio.Task[str]:
        if self._scouting is None or self._scouting.done():
            self._scouting = asyncio.create_task(self._find_quorum())
        return self._scouting

    async def _find_quorum(self) -> str:
        """Returns why not, if it does not."""
        turns = [turn % len(self.endpoints) for turn in range(round(TIMEOUT_S / SCOUT_EVERY_S))]
        timeout_s = self._timeout_s()
        try:
            asks = [functools.partial(self._probe, self.endpoints[member]) for member in turns]
            winner, _ = await first_answer(asks, SCOUT_EVERY_S * self.stretch(), timeout_s)
        except UnavailableError as error:
            return str(error)
        self._turn_to(turns[winner])
        self._lost = False
        return ""

    async def _probe(self, endpoint: str) -> None:
        """A linearizable read needs the leader's answer, which no removed member or learner gets."""
        await self._post(endpoint, "/v3/kv/range", _SCOUT, self._timeout_s())

    async def _return_to_nearest(self) -> None:
        """If it answers first, three times running. One with a slow disk can be quick by chance."""
        await asyncio.sleep(_RETURN_AFTER_S)
        with contextlib.suppress(UnavailableError):
            await self._probe(self.endpoints[0])
            for _ in range(3):
                probes = [functools.partial(self._probe, self.endpoints[m]) for m in (0, self._current)]
                if (await first_answer(probes, _HEAD_START_S, TIMEOUT_S))[0]:
                    return
                await asyncio.sleep(_PROMPT_S)
            self._turn_to(0)

    async def _ask(self, member: int, path: str, body: bytes) -> bytes:
        return await self._attempt(member, path, body, self._timeout_s())

    async def _attempt(self, member: int, path: str, body: bytes, timeout_s: float) -> bytes:
        try:
            return await self._post(self.endpoints[member], path, body, timeout_s)
        except UnavailableError:
            self._turn_from(member)
            raise

    async def _write_to(self, member: int, path: str, body: bytes) -> bytes:
        """Timeouts grow to fit a slow member, so a slow write also starts the search for a quicker one."""
        searching = asyncio.get_running_loop().call_later(READ_ATTEMPT_S * self.stretch(), self._start_scout)
        try:
            async with asyncio.timeout(None) as until_election:
                watching = asyncio.create_task(self._end_at_election(member, self._term, until_election))
                try:
                    writing = self._post(self.endpoints[member], path, body, None)
                    return await self._timeout.run(writing, TIMEOUT_S * self.stretch())
                finally:
                    watching.cancel()
                    searching.cancel()
        except TimeoutError as error:
            if until_election.expired():
                raise UnavailableError("etcd has chosen a new leader") from error
            self._turn_from(member)
            raise UnavailableError(f"etcd at {self.endpoints[member]} did not answer in time") from error
        except UnavailableError:
            self._turn_from(member)
            raise

    async def _end_at_election(self, member: int, term: int, limit: asyncio.Timeout) -> None:
        """A member holds writes while it knows no leader, and those get a moment to commit."""

        async def ask() -> dict[str, Any]:
            with contextlib.suppress(UnavailableError):
                return await self.status(self.endpoints[member])
            return {}

        await asyncio.sleep(_PROMPT_S * self.stretch())
        while term and (status := await asyncio.shield(ask())):  # To cancel it would close its connection.
            if "leader" in status and int(status["raftTerm"]) > term:
                self._term = int(status["raftTerm"])
                return limit.reschedule(asyncio.get_running_loop().time() + SCOUT_EVERY_S)
            await asyncio.sleep(SCOUT_EVERY_S)

    async def _send_once(self, path: str, body: bytes) -> tuple[int, bytes]:
        """Returns the member that answered, too."""
        *others, last = self._rotation()
        loop = asyncio.get_running_loop()
        give_up = loop.time() + TIMEOUT_S
        for member in others:
            try:
                return member, await self._write_to(member, path, body)
            except NotSentError:
                if loop.time() >= give_up:
                    raise
        return last, await self._write_to(last, path, body)

    async def _ask_any(self, path: str, body: bytes) -> tuple[int, bytes]:
        members, timeout_s = self._rotation(), self._timeout_s()
        asks = [functools.partial(self._attempt, member, path, body, timeout_s) for member in members]
        try:
            winner, answer = await first_answer(asks, READ_ATTEMPT_S * self.stretch(), timeout_s)
        except UnavailableError:
            self._turn_from(members[0])
            raise
        if winner:
            self._turn_to(members[winner])
        return members[winner], answer

    async def _post(self, endpoint: str, path: str, body: bytes, timeout_s: float | None) -> bytes:
        return await self._http.post_plainly(f"etcd at {endpoint}", endpoint + path, body, timeout_s)
