"""A commit and its server's heartbeat are one transaction.

An owner hands its commit to its server. If the last heartbeat is half a second old, the next is made at once,
with the commit in it. A heartbeat goes alone when no commit has come for a second.
"""

import asyncio
import os
import pickle
import sys
from typing import Any

from switchback.errors import UnavailableError
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.store import Outcome
from switchback.server.placement import heartbeat_loop
from switchback.server.placement.heartbeat import SERVERS

_DUE_AFTER_S = 0.5
_plain = EtcdMeta.transact


def _send(writer: asyncio.StreamWriter, message: object) -> None:
    writer.write(len(data := pickle.dumps(message)).to_bytes(4) + data)


async def _receive(reader: asyncio.StreamReader) -> Any:
    return pickle.loads(await reader.readexactly(int.from_bytes(await reader.readexactly(4))))


class Owner:
    def __init__(self) -> None:
        self._link: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def transact(self, meta: EtcdMeta, **parts: Any) -> Outcome:
        if not any(key.startswith("owners/") for key in parts.get("put") or ()):
            return await _plain(meta, **parts)
        try:
            link, self._link = self._link or await asyncio.open_unix_connection(_path(os.getppid())), None
            _send(link[1], parts)
            outcome: Outcome | None = await _receive(link[0])
        except (OSError, EOFError) as error:
            raise UnavailableError("the server took no commit") from error
        self._link = link
        if outcome is None:
            raise UnavailableError("the server could not commit")
        return outcome


class Server:
    def __init__(self) -> None:
        self.loop: Any = None
        self._beat_s, self._is_beating = 0.0, False
        self._rider: tuple[dict[str, Any], asyncio.Future[Outcome | None]] | None = None

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        while True:
            try:
                commit, outcome = await _receive(reader), None
                if self._rider or self._is_beating or loop.time() < self._beat_s + _DUE_AFTER_S:
                    outcome = await _plain(self.loop._meta, **commit)
                else:
                    self._rider = commit, (answer := loop.create_future())
                    self.loop._news.set()
                    outcome = await answer
            except UnavailableError:
                outcome = None
            except (OSError, EOFError):
                return writer.close()
            _send(writer, outcome)

    async def transact(self, meta: EtcdMeta, **parts: Any) -> Outcome:
        if not any(key.startswith(SERVERS) for key in parts.get("put") or ()):
            return await _plain(meta, **parts)
        rider, self._rider, outcome = self._rider, None, None
        self._beat_s, self._is_beating = asyncio.get_running_loop().time(), True
        try:
            if rider:
                put = rider[0]["put"] | parts["put"]
                outcome = await _plain(meta, expect=rider[0]["expect"], put=put, read=parts["read"])
            return outcome if outcome and outcome.succeeded else await _plain(meta, **parts)
        finally:
            self._is_beating = False
            if rider:
                rider[1].set_result(outcome and outcome._replace(entries={}))


def _path(server_pid: int) -> str:
    """In the server's bundle, which only its user can open."""
    return os.path.join(os.path.dirname(sys.orig_argv[3]), f"riding-{server_pid}")


def install(role: str) -> None:
    if role == "owner":
        owner = Owner()
        EtcdMeta.transact = lambda meta, **parts: owner.transact(meta, **parts)  # type: ignore[method-assign]
    elif role == "main":
        server, run = Server(), heartbeat_loop.HeartbeatLoop.run

        async def run_with_riders(loop: Any, brief: Any) -> None:
            server.loop = loop
            async with await asyncio.start_unix_server(server.serve, _path(os.getpid())):
                await run(loop, brief)

        EtcdMeta.transact = lambda meta, **parts: server.transact(meta, **parts)  # type: ignore[method-assign]
        heartbeat_loop.HeartbeatLoop.run = run_with_riders  # type: ignore[assignment]
        vars(heartbeat_loop)["until_next_s"] = lambda *_: float("inf")
