"""How one part of an install calls another over HTTPS.

Both forms trust any certificate of the install's authority, follow no redirect, use no proxy, and raise
UnavailableError when no answer comes. Commands use the blocking one, which is much quicker to import.
"""

from switchback.errors import UnavailableError


class NotSentError(UnavailableError):
    """No connection was made, so the request had no effect."""


class RefusedError(NotSentError):
    """The machine answers that no process listens there. A busy or paused one never draws this."""


def authorization(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"} if token else {}


def excerpt(answer: bytes | bytearray) -> str:
    """Enough of a refusal for a message."""
    return answer[:300].decode(errors="replace").strip()
