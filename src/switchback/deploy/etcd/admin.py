"""etcd's administrative calls, over its JSON gateway."""

import asyncio
import functools
import re
import time
from base64 import b64decode
from collections.abc import AsyncIterator
from contextlib import closing, suppress
from typing import Any

import aiohttp
import msgspec

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.keys import BARRIER, launcher_key
from switchback.errors import InputError, UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.etcd import PREFIX
from switchback.metadata.etcd_pages import Pair, pairs
from switchback.metadata.store import REMOVED
from switchback.wire.addresses import host_and_port

TIMEOUT_S = 3.0
RECOVERED = "recovered-at/"
"""Begins the key that each recovery leaves. Its date follows twice, so that damage shows."""
_UNSETTLED_VERSION = "3.0.0"
_HANGS_UP_WITHIN_S = 20.0
"""etcd gives a blocked write 5 s, and then its farewell as long."""
EVERY_KEY = b"\0", b"\0"


class EtcdMember(msgspec.Struct, frozen=True):
    """One entry of etcd's list of members."""

    id: int
    peer_url: str
    learner: bool = False
    used: bool = True
    """Whether a member has ever announced itself in it."""
    marker: str = ""
    """A second URL, which `placeholder_members` gives it. etcd lets only a member that names both take the
    seat."""
    name: str = ""

    @property
    def server(self) -> Server:
        host, port = host_and_port(self.peer_url.removeprefix("https://"))
        return Server(name=self.name or f"{self.id:x}", host=host, port=port - 4, etcd=True)

    @property
    def vacant(self) -> bool:
        return bool(self.marker) and not self.used

    @property
    def urls(self) -> str:
        return f"{self.peer_url},{self.marker}" if self.marker else self.peer_url


def decode_etcd_members(answer: bytes) -> list[EtcdMember]:
    return [
        EtcdMember(
            entry["id"],
            url,
            entry.get("isLearner", False),
            "clientURLs" in entry,
            "".join(marker),
            entry.get("name", ""),
        )
        for entry in msgspec.json.decode(answer) or ()
        for url, *marker in [sorted(entry["peerURLs"])]
    ]


class EtcdAdmin:
    def __init__(self, http: HttpClient) -> None:
        self._http = http

    async def call(self, member: Server, path: str, timeout_s: float = TIMEOUT_S, **request: object) -> Any:
        url = f"{member.etcd_url}/v3/{path}"
        return msgspec.json.decode(await self._request(url, msgspec.json.encode(request), timeout_s))

    def pairs(self, member: Server, revision: int, keys: tuple[bytes, bytes]) -> AsyncIterator[Pair]:
        return pairs(functools.partial(self._request, f"{member.etcd_url}/v3/kv/range"), *keys, revision)

    async def hand_lead(self, leader: Server, successor: Server) -> None:
        successor_id = (await self.status(successor))["header"]["member_id"]
        await self.call(leader, "maintenance/transfer-leadership", targetID=successor_id)

    async def barrier(self, member: Server) -> int:
        """Commit a log entry through `member`, and return the store's revision."""
        answer = await self.call(member, "kv/deleterange", TIMEOUT_S, **BARRIER)
        return int(answer["header"]["revision"])

    async def etcd_cluster_id(self, member: Server) -> int:
        """That of the quorum which `member` is in. See `history`."""
        return int((await self.call(member, "kv/range", TIMEOUT_S, **BARRIER))["header"]["cluster_id"])

    async def mark_recovered(self, via: Server) -> None:
        """See `epoch_markers`."""
        date = f"{time.time_ns() // 1000:016x}"
        await self.call(via, "kv/put", key=launcher_key(f"{RECOVERED}{date}/{date}"))

    async def last_recovery(self, member: Server) -> int:
        """The date of the latest that it has applied, or 0."""
        key, end = launcher_key(RECOVERED), launcher_key(RECOVERED + "~")
        found = await self.call(member, "kv/range", key=key, range_end=end, serializable=True)
        return max((int(b64decode(each["key"])[-16:], 16) for each in found.get("kvs", ())), default=0)

    async def mark_removed(self, via: Server, name: str) -> None:
        await self.call(via, "kv/put", key=launcher_key(f"removed/{name}"))

    async def is_removed(self, via: Server, name: str) -> bool:
        """A restore leaves only the servers' mark, and 0.6.0 left only the launchers'."""
        for key in launcher_key(f"removed/{name}"), (PREFIX + REMOVED + name).encode():
            if "kvs" in await self.call(via, "kv/range", key=key):
                return True
        return False

    async def check_not_removed(self, via: Server, name: str) -> None:
        if await self.is_removed(via, name):
            raise InputError(
                f"{name} was removed from this install. To add the machine again, make a new bundle."
            )

    async def status(self, member: Server) -> Any:
        return await self.call(member, "maintenance/status", timeout_s=0.5)

    async def leads(self, member: Server) -> bool:
        with suppress(UnavailableError):
            status = await self.status(member)
            return bool(status.get("leader") == status["header"]["member_id"])
        return False

    async def etcd_members(self, member: Server) -> list[EtcdMember]:
        """As `member` knows them. Its peer port answers without a quorum, unlike its client port."""
        if not (
            etcd_members := decode_etcd_members(await self._request(f"{member.etcd_peer_url}/members", None))
        ):
            raise UnavailableError(f"etcd on {member.name} has not read its list of members yet")
        return etcd_members

    async def hang_up(self, member: Server, etcd_member: EtcdMember) -> None:
        """Return once `member` has closed the connections on which it writes to that seat's member.

        etcd closes one when the same peer opens another, so this opens each kind in that peer's name. The
        first byte on it shows that the old one is closed. Raft allows for the messages that are lost here.
        """
        status = await self.status(member)
        headers = {
            "X-Etcd-Cluster-ID": f"{int(status['header']['cluster_id']):x}",
            "X-Raft-To": f"{int(status['header']['member_id']):x}",
            "X-Server-From": f"{etcd_member.id:x}",
            "X-Server-Version": status["version"],
            "X-Min-Cluster-Version": _UNSETTLED_VERSION,
        }

        async def replace(kind: str) -> None:
            url = f"{member.etcd_peer_url}/raft/stream/{kind}/{etcd_member.id:x}"
            with closing(await self._http.start(member.name, "GET", url, headers=headers)) as response:
                await response.content.readany()

        try:
            async with asyncio.timeout(_HANGS_UP_WITHIN_S):
                await asyncio.gather(replace("message"), replace("msgapp"))
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(
                f"etcd on {member.name} still writes to {etcd_member.id:x}: {error!r}"
            ) from error

    async def cluster_version(self, member: Server) -> tuple[int, int]:
        """Until every member has run once, etcd has settled on none, and the member's own stands for it."""
        answer = msgspec.json.decode(await self._request(f"{member.etcd_peer_url}/version", None))
        version = answer["etcdserver" if answer["etcdcluster"] == _UNSETTLED_VERSION else "etcdcluster"]
        if not (match := re.match(r"(\d+)\.(\d+)", version)):
            raise UnavailableError(f"etcd on {member.name} does not know its cluster's version yet")
        return int(match[1]), int(match[2])

    async def _request(self, url: str, body: bytes | None, timeout_s: float = TIMEOUT_S) -> bytes:
        if body is None:
            return await self._http.call(url, url, timeout_s=timeout_s)
        return await self._http.post_plainly(url, url, body, timeout_s)
