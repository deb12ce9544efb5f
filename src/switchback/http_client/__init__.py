"""How one part of an install calls another over HTTPS.

Both forms trust any certificate of the install's authority, follow no redirect, use no proxy, and raise
UnavailableError when no answer comes. Commands use the blocking one, which is much quicker to import.
"""

from switchback.errors import UnavailableError

WAITED = "Switchback-Waited-Ms"
"""A header of a request that is tried again: how long ago its first try began."""
CATCHING_UP = "Switchback-Catching-Up"
"""A header of a 503, since a body may be compressed or absent. The work goes on, so a command asks again,
and another server does not begin the same."""


class NotSentError(UnavailableError):
    """No connection was made, so the request had no effect."""


class RefusedError(NotSentError):
    """The machine answers that no process listens there. A busy or paused one never draws this."""


def authorization(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"} if token else {}


def excerpt(answer: bytes | bytearray) -> str:
    """Enough of a refusal for a message."""
    return answer[:300].decode(errors="replace").strip()
