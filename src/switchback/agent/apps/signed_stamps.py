"""Stamps as text that a client can carry but not make.

The text holds the stamps and the time at which they were handed out, under a keyed hash. One that was cut
short, edited, made up or issued for another cluster therefore confirms nothing. The key comes with the grant,
and is the same for all the cluster's agents, so a call may be retried to any of them.

So the text also tells the agent that records a request what the one that evaluated it knew.
"""

import base64
import hmac
from collections.abc import Set
from functools import lru_cache
from typing import NamedTuple
from zlib import crc32

import msgspec
from blake3 import blake3
from msgspec.structs import astuple

from switchback import formats
from switchback.wire.stamp import Arm, Stamp, Status

_FORMAT = formats.SIGNED_STAMP
_TAG_BYTES = 12
_TIME_BYTES = 7


class SignedStamps(NamedTuple):
    stamps: tuple[Stamp, ...]
    issued_us: int
    asked: Set[str] = frozenset()
    """The experiments that its client had asked for. Only those with a stamp are carried."""
    watched: int = 0
    """The `client_number` of the client that it was given to, if that agent would tell of its death."""
    nameless_at: int = 0
    """The number of the agent that gave it out, if its client gave no name. That agent may watch it."""


class _Carried(Stamp, frozen=True):
    is_asked: bool = False
    watched: int = 0
    candidate: tuple[Arm, Status] | None = None
    """The true ones, for an arm that an agent of 0.7.0 or earlier does not know. That reads it as mixed."""
    nameless_at: int = 0


_decoder = msgspec.msgpack.Decoder(tuple[_Carried, ...])


def client_number(name: str) -> int:
    return crc32(name.encode()) or 1


class Signer:
    def __init__(self, secret: bytes = b"") -> None:
        """It signs and confirms nothing until it has a secret."""
        self._secret = b""
        self._keys: list[bytes] = []
        """The first signs."""
        self.follow(secret)

    def follow(self, secret: bytes) -> None:
        """Given the latest grant's. Stamps that are under the one before stay good."""
        if secret != self._secret:
            key = blake3(secret, derive_key_context="switchback signed stamps, granted").digest()
            self._secret, self._keys = secret, [key, *self._keys[:1]]

    def sign(self, signed: SignedStamps) -> str:
        carried = [_carried(each, signed) for each in signed.stamps]
        body = _FORMAT + signed.issued_us.to_bytes(_TIME_BYTES) + msgspec.msgpack.encode(carried)
        return base64.urlsafe_b64encode(body + _tag(body, self._keys[0])).decode()

    def check(self, text: str) -> SignedStamps | None:
        try:
            data = base64.urlsafe_b64decode(text)
        except ValueError:
            return None
        body, tag = data[:-_TAG_BYTES], data[-_TAG_BYTES:]
        is_signed = any(hmac.compare_digest(tag, _tag(body, key)) for key in self._keys)
        if not (body.startswith(_FORMAT) and is_signed):
            return None
        stamps, asked, watched, nameless_at = _read(body[1 + _TIME_BYTES :])
        return SignedStamps(stamps, int.from_bytes(body[1 : 1 + _TIME_BYTES]), asked, watched, nameless_at)


def _carried(stamp: Stamp, signed: SignedStamps) -> _Carried:
    (name, version, block, arm, status), candidate = astuple(stamp), None
    if arm > Arm.TREATMENT:
        arm, status, candidate = Arm.CONTROL, Status.MIXED, (arm, status)
    is_asked = name in signed.asked
    return _Carried(
        name, version, block, arm, status, is_asked, signed.watched, candidate, signed.nameless_at
    )


@lru_cache(maxsize=256)
def _read(data: bytes) -> tuple[tuple[Stamp, ...], frozenset[str], int, int]:
    carried = _decoder.decode(data)
    stamps = tuple(
        Stamp(each.experiment, each.version, each.block, *(each.candidate or (each.arm, each.status)))
        for each in carried
    )
    asked = frozenset(each.experiment for each in carried if each.is_asked)
    return (stamps, asked, carried[0].watched, carried[0].nameless_at) if carried else (stamps, asked, 0, 0)


def _tag(body: bytes, key: bytes) -> bytes:
    return blake3(body, key=key).digest(_TAG_BYTES)
