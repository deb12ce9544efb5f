"""Stamps in the W3C `baggage` header. Each cluster has its own member, since each has its own arms.

Anyone can send a header, so a member counts only if a node of the cluster signed it just now:

    switchback.CLUSTER=STAMPS;signed=TIME.TAG

Any other is ignored. Other people's members are passed on only if they follow the standard's grammar, which
every HTTP client accepts.

A node with no grant has no stamps, and signs with its token. For nodes with other tokens, its STAMPS end in a
second tag, under its caller key.
"""

import base64
import hmac
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from urllib.parse import quote, unquote

from blake3 import blake3

from switchback.clock import SECOND_US
from switchback.wire.caller_keys import caller_key, token_hash

HEADER = "baggage"
PREFIX = "switchback."
MAX_MEMBERS = 64
MAX_BYTES = 7168
"""Many servers refuse 8 KB in one line, and some in all the headers together."""
FRESH_US = 10 * SECOND_US
"""Whoever we call sees a signed member, and must not be able to use it in a later block."""

_NO_STAMPS = "kA"
_KEY = r"[!#$%&'*+.^_`|~0-9A-Za-z-]++"
_VALUE = r"[ \t]*+=[ \t]*+[\x21\x23-\x2b\x2d-\x3a\x3c-\x5b\x5d-\x7e]*+"
_MEMBER = re.compile(rf"({_KEY}){_VALUE}(?:[ \t]*+;[ \t]*+{_KEY}(?:{_VALUE})?)*+")
_SIGNED = re.compile(r"([A-Za-z0-9_-]*);signed=([0-9]{1,18})\.([0-9a-f]{24})")


class StampCarrier:
    """Writes and reads one cluster's member."""

    def __init__(self, cluster: str, node_token: str, granted: Callable[[], Sequence[bytes]] = tuple) -> None:
        """`granted` gives the keys from the servers, of which the first signs. All nodes have the same."""
        self._granted = granted
        self.key = PREFIX + quote(cluster, safe="")
        self._own_key = f"{self.key}={node_token}".encode(errors="surrogateescape")
        self._caller_secret = _derived(caller_key(cluster, token_hash(node_token)))

    def member(self, token: bytes, now_us: int) -> str:
        stamps = base64.urlsafe_b64encode(token).decode().rstrip("=")
        if stamps == _NO_STAMPS and not self._granted():
            stamps += _tag(stamps, str(now_us), self._caller_secret)
        return f"{self.key}={stamps};signed={now_us}.{_tag(stamps, str(now_us), next(self._secrets()))}"

    def token_in(self, header: str, now_us: int) -> bytes | None:
        """OpenTelemetry escapes the `;` and `=` of a member that it passes on."""
        members = (member.partition("=") for member in header.split(",", MAX_MEMBERS))
        value = next((value for key, _, value in members if key.strip() == self.key), "")
        if not (signed := _SIGNED.fullmatch(unquote(value.strip()))):
            return None
        stamps, time_us, tag = signed.groups()
        if abs(now_us - int(time_us)) > FRESH_US:
            return None
        if self._is_signed(stamps, time_us, tag) or (
            stamps.startswith(_NO_STAMPS)
            and self._is_signed(_NO_STAMPS, time_us, stamps.removeprefix(_NO_STAMPS))
        ):
            return base64.urlsafe_b64decode((_NO_STAMPS if stamps.startswith(_NO_STAMPS) else stamps) + "==")
        return None

    def _is_signed(self, stamps: str, time_us: str, tag: str) -> bool:
        return any(hmac.compare_digest(tag, _tag(stamps, time_us, secret)) for secret in self._secrets())

    def _secrets(self) -> Iterator[bytes]:
        return map(_derived, (*self._granted(), self._own_key))


@lru_cache(maxsize=2048)
def _derived(secret: bytes) -> bytes:
    return blake3(secret, derive_key_context="switchback baggage 1").digest()


def _tag(stamps: str, time_us: str, secret: bytes) -> str:
    return blake3(f"{stamps}.{time_us}".encode(), key=secret).hexdigest(12)


def members_in(headers: Iterable[str]) -> dict[str, str]:
    """The well-formed members that one header can hold, by key. The first with each key wins."""
    members: dict[str, str] = {}
    room_bytes = MAX_BYTES + 1
    for header in headers:
        for text in header.split(",", MAX_MEMBERS)[:MAX_MEMBERS]:
            member = text.strip(" \t")
            fits = len(member) < room_bytes and len(members) < MAX_MEMBERS
            if fits and (match := _MEMBER.fullmatch(member)) and match[1] not in members:
                members[match[1]] = member
                room_bytes -= len(member) + 1
    return members


def joined(*headers: str) -> str:
    """One header. What comes first is kept first, as a hop may drop members from the end."""
    return ",".join(members_in(headers).values())
