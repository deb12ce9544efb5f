"""The clusters that a pattern matches. Only the servers know them."""

import asyncio
from http import HTTPStatus

import msgspec

from switchback.config import ClientConfig, token_reader
from switchback.errors import UnavailableError
from switchback.http_client.blocking import request

_TIMEOUT_S = 3


def is_pattern(cluster: str) -> bool:
    return "*" in cluster


async def clusters_matching(config: ClientConfig, pattern: str, *, busy: bool = False) -> list[str]:
    """From the first server that answers. With `busy`, only those that send measurements."""
    path = f"/v1/cluster-names?pattern={pattern}" + "&busy=yes" * busy
    problem = "the configuration has no `api`"
    for server in config.api:
        try:
            return await asyncio.to_thread(_ask, config, server + path)
        except UnavailableError as error:
            problem = str(error)
    raise UnavailableError(f"No server lists the clusters that match {pattern}: {problem}")


def _ask(config: ClientConfig, url: str) -> list[str]:
    token = token_reader()() or config.node_token
    with request(
        config.tls(), "GET", url, token=token, connect_timeout_s=_TIMEOUT_S, timeout_s=_TIMEOUT_S
    ) as response:
        if response.status != HTTPStatus.OK:
            raise UnavailableError(f"status {response.status}, {response.read(500).decode(errors='replace')}")
        return msgspec.json.decode(response.read(), type=list[str])
