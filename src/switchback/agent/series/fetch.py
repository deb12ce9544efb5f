"""One GET, with a limit on its size and its time."""

import aiohttp

from switchback.errors import InputError, UnavailableError

TIMEOUT_S = 10
"""Prometheus's own default."""


def new_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(total=TIMEOUT_S),
        cookie_jar=aiohttp.DummyCookieJar(),
    )


async def fetch(
    session: aiohttp.ClientSession, url: str, headers: dict[str, str], max_bytes: int
) -> tuple[bytes, str]:
    """The body, and its type."""
    body = bytearray()
    try:
        async with session.get(url, headers=headers) as response:
            if response.status != 200:
                raise UnavailableError(f"it answers with the status {response.status}")
            async for chunk in response.content.iter_any():
                body += chunk
                if len(body) > max_bytes:
                    raise InputError(f"its answer is over the limit of {max_bytes >> 20} MiB")
            return bytes(body), response.content_type
    except TimeoutError as error:
        raise UnavailableError(f"it did not answer within {TIMEOUT_S} s") from error
    except (aiohttp.ClientError, ValueError) as error:
        cause = error.strerror if isinstance(error, OSError) else None
        raise UnavailableError(f"it cannot be reached: {cause or type(error).__name__}") from error
