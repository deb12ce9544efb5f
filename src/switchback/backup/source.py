"""Fetching segments from an install's API, with an admin's token."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence

import aiohttp
import msgspec

from switchback.backup.segments import Fetch
from switchback.config import TLS_NAME, ClientConfig
from switchback.errors import UnavailableError
from switchback.segments.store import Ref
from switchback.server.backup_views import Wanted

ROUNDS = 3
"""Of all the servers, for one request."""
SILENCE_S = 20


@contextlib.asynccontextmanager
async def fetching(config: ClientConfig) -> AsyncIterator[Fetch]:
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=config.tls()),
        headers={"Authorization": f"Bearer {config.admin_token}"},
        timeout=aiohttp.ClientTimeout(connect=4, sock_read=SILENCE_S),
        read_bufsize=1 << 20,
    ) as session:
        yield _Servers(session, config.api).fetch


class _Servers:
    """Requests go to each server in turn, so that none does all the work. One that fails drops out."""

    def __init__(self, session: aiohttp.ClientSession, urls: Sequence[str]) -> None:
        self._session = session
        self._urls = list(urls)
        self._failed: set[str] = set()

    async def fetch(self, refs: Sequence[Ref]) -> bytes:
        body, problems = msgspec.json.encode(Wanted(list(refs))), {}
        for pause_s in range(ROUNDS):
            await asyncio.sleep(pause_s)
            self._urls.append(self._urls.pop(0))
            for url in sorted(self._urls, key=self._failed.__contains__):
                try:
                    async with self._session.post(
                        f"{url}/v1/backup/segments",
                        data=body,
                        server_hostname=TLS_NAME,
                        allow_redirects=False,
                    ) as response:
                        answer = await response.read()
                    if response.status == 200:
                        self._failed.discard(url)
                        return answer
                    problems[url] = answer[:400].decode(errors="replace")
                except (aiohttp.ClientError, OSError) as error:
                    problems[url] = repr(error)
                self._failed.add(url)
        raise UnavailableError("".join(f"\n  {url}: {problem}" for url, problem in problems.items()))
