"""Stamps in the W3C `baggage` header. Each cluster has its own member, since each has its own arms.

Anyone can send a header, so a member counts only if a node of the cluster signed it just now. Any other is
ignored. Its value is the last byte of the second, the caller's `fingerprints` and a tag: clients/README.md
defines it. All of a cluster's nodes send the same text for a second, so it is made once and checked once.

A node with no grant signs with its caller key. Other people's members are passed on only if they follow the
standard's grammar, which every HTTP client accepts.
"""

import base64
import hmac
import re
from collections.abc import Callable, Sequence
from functools import lru_cache
from urllib.parse import quote

from switchback.node.integrations.fingerprints import agreed, fingerprints_of
from switchback.node.request import read_token
from switchback.wire.caller_keys import caller_key, token_hash
from switchback.wire.stamp import Status, encode_token

HEADER = "baggage"
PREFIX = "switchback."
MAX_MEMBERS = 64
MAX_BYTES = 7168
"""Many servers refuse 8 KB in one line, and some in all the headers together."""
FRESH_S = 10
"""Whoever we call sees a signed member, and must not be able to use it in a later block."""

_TAG_BYTES = 10
_KEY = r"[!#$%&'*+.^_`|~0-9A-Za-z-]++"
_VALUE = r"[ \t]*+=[ \t]*+[\x21\x23-\x2b\x2d-\x3a\x3c-\x5b\x5d-\x7e]*+"
_MEMBER = re.compile(rf"{_KEY}{_VALUE}(?:[ \t]*+;[ \t]*+{_KEY}(?:{_VALUE})?)*+")
_SIGNED = re.compile(r"[A-Za-z0-9_-]{15,1024}")


class StampCarrier:
    """Writes and reads one cluster's member."""

    def __init__(
        self,
        cluster: str,
        node_token: str,
        now_s: Callable[[], int],
        granted: Callable[[], Sequence[bytes]] = tuple,
    ) -> None:
        """`granted` gives the keys from the servers, of which the first signs. All nodes have the same."""
        self._name = PREFIX + quote(cluster, safe="")
        self._start = f"{self._name}="
        self._now_s, self._granted = now_s, granted
        self._own_key = caller_key(cluster, token_hash(node_token))
        self._written = lru_cache(maxsize=16)(self._write)
        self._checked = lru_cache(maxsize=64)(self._check)

    def header(self, token: bytes, others: str | None = None) -> str:
        """Our member for these stamps, and the other members of that header."""
        member = self._written(token, self._now_s())
        if not others or (others.startswith(self._start) and "," not in others):
            return member
        return joined(member, others)

    def doubt_in(self, header: str, token: bytes) -> bytes | None:
        """If our caller lacked some of these stamps, the token of the rest."""
        for member in header.split(",", MAX_MEMBERS):
            name, _, value = member.partition("=")
            if name.strip() == self._name:
                try:
                    return self._checked(value, token, self._now_s())
                except ValueError:
                    break
        return None

    def _write(self, token: bytes, now_s: int) -> str:
        fingerprints = fingerprints_of(read_token(token))
        value = bytes([now_s % 256]) + fingerprints + self._tag(self._keys()[0], now_s, fingerprints)
        return self._start + base64.urlsafe_b64encode(value).decode().rstrip("=")

    def _check(self, value: str, token: bytes, now_s: int) -> bytes | None:
        """It raises ValueError for what is not believed, so that this is not remembered."""
        if not _SIGNED.fullmatch(value := value.strip()):
            raise ValueError
        data = base64.urlsafe_b64decode(value + "==")
        signed_s = now_s + FRESH_S - (now_s + FRESH_S - data[0]) % 256
        fingerprints, tag = data[1:-_TAG_BYTES], data[-_TAG_BYTES:]
        tags = (self._tag(key, signed_s, fingerprints) for key in self._keys())
        if signed_s < now_s - FRESH_S or not any(hmac.compare_digest(tag, each) for each in tags):
            raise ValueError
        return _doubt(fingerprints, token)

    def _tag(self, key: bytes, signed_s: int, fingerprints: bytes) -> bytes:
        return hmac.digest(key, f"{self._start}{signed_s}.".encode() + fingerprints, "sha256")[:_TAG_BYTES]

    def _keys(self) -> tuple[bytes, ...]:
        return *self._granted(), self._own_key


@lru_cache(maxsize=64)
def _doubt(fingerprints: bytes, token: bytes) -> bytes | None:
    confirmed = tuple(stamp for stamp in read_token(token) if stamp.status is Status.CONFIRMED)
    return None if (shared := agreed(fingerprints, confirmed)) == confirmed else encode_token(shared)


def joined(ours: str, *headers: str) -> str:
    """One header, with as many well-formed members as it can hold. The first with each key wins.

    What comes first is kept first, as a hop may drop members from the end.
    """
    members, room_bytes = {ours.partition("=")[0]: ours}, MAX_BYTES - len(ours)
    for header in headers:
        for text in header.split(",", MAX_MEMBERS)[:MAX_MEMBERS]:
            key = (member := text.strip(" \t")).partition("=")[0].rstrip(" \t")
            fits = key not in members and len(member) < room_bytes and len(members) < MAX_MEMBERS
            if fits and _MEMBER.fullmatch(member):
                members[key] = member
                room_bytes -= len(member) + 1
    return ",".join(members.values())
