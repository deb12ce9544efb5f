"""Fetching segments from an install's API, with an admin's token."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence

import msgspec

from switchback.api.backup import Chain, Wanted
from switchback.backup.segments import Source
from switchback.config import ClientConfig
from switchback.errors import UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.segments.store import Ref

ROUNDS = 3
"""Of all the servers, for one request."""
SILENCE_S = 20


@contextlib.asynccontextmanager
async def fetching(config: ClientConfig) -> AsyncIterator[Source]:
    async with HttpClient(config.tls(), config.admin_token, connect_timeout_s=4, silence_s=SILENCE_S) as http:
        servers = _Servers(http, config.api)
        yield Source(servers.fetch, servers.chain)


class _Servers:
    """Requests go to each server in turn, so that none does all the work. One that fails drops out."""

    def __init__(self, http: HttpClient, urls: Sequence[str]) -> None:
        self._http = http
        self._urls = list(urls)
        self._failed: set[str] = set()

    async def chain(self, newest: Ref, known: Ref | None) -> list[Ref]:
        """It only saves time, so a failure is left for `fetch` to meet."""
        self._urls.append(self._urls.pop(0))
        url, body = min(self._urls, key=self._failed.__contains__), msgspec.json.encode(Chain(newest, known))
        with contextlib.suppress(UnavailableError):
            return msgspec.json.decode(
                await self._http.call(url, f"{url}/v1/backup/chain", body), type=list[Ref]
            )
        self._failed.add(url)
        return [newest]

    async def fetch(self, refs: Sequence[Ref]) -> bytes:
        """Once every server has failed again and again, zeros will do for what none can read."""
        problems = {}
        for pause_s, zeros_if_lost in [*((pause_s, False) for pause_s in range(ROUNDS)), (0, True)]:
            await asyncio.sleep(pause_s)
            body = msgspec.json.encode(Wanted(list(refs), zeros_if_lost))
            self._urls.append(self._urls.pop(0))
            for url in sorted(self._urls, key=self._failed.__contains__):
                try:
                    answer = await self._http.call(url, f"{url}/v1/backup/segments", body)
                except UnavailableError as error:
                    problems[url] = error
                    self._failed.add(url)
                else:
                    self._failed.discard(url)
                    return answer
        raise UnavailableError("".join(f"\n  {problem}" for problem in problems.values()))
