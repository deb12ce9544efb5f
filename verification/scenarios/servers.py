"""What the scenarios ask of their three servers."""

import asyncio
import contextlib
from typing import Any

import msgspec

from switchback.api.status import ServerStatus, Status
from switchback.cli.client import Client
from switchback.deploy.remote import fetch, not_ready
from switchback.errors import UnavailableError
from switchback.metadata.etcd import EtcdMeta
from switchback.segments.replicated.https import ROOT
from switchback.server.fleet_time.keeper import Reading
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from switchback.server.placement.heartbeat_loop import ASSIGNED
from verification.harness import servers
from verification.harness.network import SERVERS
from verification.scenarios.findings import BUSIEST


class Servers(servers.Servers):
    def status(self) -> dict[str, ServerStatus]:
        return {each.name: each for each in Client(self.config).get("/v1/status", type=Status).servers}

    def ready(self, name: str) -> bool:
        return not_ready(self.bundle(name).tls(), self.manifest().server(name)) is None

    def redundant(self) -> bool:
        """Every server is ready, its etcd member votes, and none knows of a pack that lacks a copy."""
        return all(map(self.ready, SERVERS)) and all(
            each.storage and each.storage.short_packs == 0 and not each.storage.lost_bytes
            for each in self.status().values()
        )

    def worst_to_lose(self) -> str:
        """The owner of the busiest cluster, which this also makes etcd's leader and the assigner."""
        owner = next((name for name, each in self.status().items() if BUSIEST in each.shards), None)
        if owner is None:
            raise UnavailableError(f"{BUSIEST} has no owner")
        states = {name: self._etcd(name, "status") for name in SERVERS}
        for name, state in states.items():
            if name != owner and state.get("leader") == state["header"]["member_id"]:
                self._etcd(name, "transfer-leadership", targetID=states[owner]["header"]["member_id"])
        asyncio.run(self._make_assigner(owner))
        return owner

    def leads_etcd(self, name: str) -> bool:
        state = self._etcd(name, "status")
        return bool(state.get("leader") == state["header"]["member_id"])

    def etcd_answers(self) -> bool:
        """Whether some member serves a read that needs a quorum."""
        for name in SERVERS:
            with contextlib.suppress(UnavailableError):
                url = f"{self.manifest().server(name).etcd_url}/v3/kv/range"
                return bool(fetch(self.bundle(name).tls(), url, {"key": "AA=="}))
        return False

    def clocks(self, name: str) -> Reading:
        manifest = self.manifest()
        url = f"{manifest.server(name).api_url}{ROOT}/time"
        answer = fetch(self.bundle(name).tls(), url, token=manifest.server_token)
        return msgspec.json.decode(answer, type=Reading)

    async def _make_assigner(self, name: str) -> None:
        meta = EtcdMeta([self.manifest().server(name).etcd_url], self.bundle(name).tls())
        async with contextlib.AsyncExitStack() as cleanup:
            cleanup.push_async_callback(meta.close)
            last = (await meta.transact(read=[ASSIGNMENT])).entries[ASSIGNMENT]
            new = msgspec.structs.replace(decode_assignment(last.value), assigner=name)
            put = {ASSIGNMENT: msgspec.msgpack.encode(new), ASSIGNED: b""}
            if not (await meta.transact(expect={ASSIGNMENT: last.revision}, put=put)).succeeded:
                raise UnavailableError("the assignment has just changed")

    def _etcd(self, name: str, call: str, **body: object) -> Any:
        url = f"{self.manifest().server(name).etcd_url}/v3/maintenance/{call}"
        return msgspec.json.decode(fetch(self.bundle(name).tls(), url, body))
