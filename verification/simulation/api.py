"""The real HTTP routes of simulated servers, with no socket and no file."""

import asyncio
import json
from functools import partial
from typing import Any, NamedTuple, cast
from unittest.mock import Mock

from aiohttp import StreamReader, web
from aiohttp.test_utils import make_mocked_request

from switchback.api.status import ServerStatus
from switchback.errors import UnavailableError
from switchback.http_client import WAITED
from switchback.server.http import base, experiments, pauses, status
from switchback.server.results.owners import LocalShards, SelfReport
from verification.simulation.clocks import true_us
from verification.simulation.loop import Process
from verification.simulation.servers import Install, Server
from verification.simulation.workers import SERVER_TOKEN

_TIMEOUT_S = 8
_TRIES = 4


class Call(NamedTuple):
    token: str
    path: str
    body: Any = None
    """With none, it is a GET."""


class Api:
    def __init__(self, install: Install) -> None:
        self._install = install
        self._process = Process("user")
        self._applications: dict[Server, web.Application] = {}

    async def ask(self, call: Call) -> tuple[int, Any]:
        """As the command line does: it tries other servers, and says how long it has waited."""
        began_us = true_us()
        for _ in range(_TRIES):
            if (answer := await self.send(call, (true_us() - began_us) // 1000))[0] != 503:
                break
            await asyncio.sleep(0.2)
        return answer

    async def send(self, call: Call, waited_ms: int = 0) -> tuple[int, Any]:
        """Once, to any server. No answer counts as 503."""
        install = self._install
        server = install.random.choice(list(install.machines.values())).server
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                handle = partial(self._handle, server, call, waited_ms)
                return await install.network.call(self._process, server.process, handle)
        except (UnavailableError, TimeoutError):
            return 503, {}

    async def reports(self, quick: bool = False, explained: str = "") -> list[SelfReport]:
        """In place of `Owners`."""
        found = []
        for name, machine in self._install.machines.items():
            server = machine.server
            if not server.process.running:
                found.append(SelfReport(ServerStatus(name=name, up=False, dir="", pids=[])))
            for slot, core in server.owners.items():
                if server.workers[slot].process.running:
                    found.append(await LocalShards(core, core.membership.identity).report(explained))
        return found

    async def save(self) -> bool:
        """In place of `HaltDisk`."""
        return False

    async def _handle(self, server: Server, call: Call, waited_ms: int) -> tuple[int, Any]:
        if server not in self._applications:
            core, stand_in = server.core, cast(Any, self)
            routes = [
                *experiments.routes(core.catalog, core.halts, stand_in),
                *pauses.routes(core.catalog, core.halts, stand_in),
                *status.routes(core, stand_in, stand_in),
            ]
            self._applications[server] = base.application(core.catalog, SERVER_TOKEN, routes)
            self._applications[server].freeze()
        sent = b"" if call.body is None else json.dumps(call.body).encode()
        headers = {"Authorization": f"Bearer {call.token}", "Content-Length": str(len(sent))}
        payload = StreamReader(Mock(), 2**16, loop=asyncio.get_running_loop())
        payload.feed_data(sent)
        payload.feed_eof()
        application, method = self._applications[server], "POST" if sent else "GET"
        request = make_mocked_request(
            method, call.path, headers | {WAITED: str(waited_ms)}, app=application, payload=payload
        )
        answer = cast(web.Response, await application._handle(request))
        assert answer.status != 500, (call, answer.body)
        return answer.status, json.loads(cast(bytes, answer.body))
