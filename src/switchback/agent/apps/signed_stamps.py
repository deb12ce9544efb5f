"""Stamps as text that a client can carry but not make.

The text holds the stamps and the time at which they were handed out, under a keyed hash. One that was cut
short, edited, made up or issued for another cluster therefore confirms nothing. Agents that have one cluster
and one token have one key, so a call may be retried to any of them.
"""

import base64
import hmac
from functools import lru_cache
from typing import NamedTuple

import msgspec
from blake3 import blake3

from switchback.wire.stamp import Stamp

_FORMAT = b"\1"
_TAG_BYTES = 12
_TIME_BYTES = 7
_decode_stamps = lru_cache(maxsize=256)(msgspec.msgpack.Decoder(tuple[Stamp, ...]).decode)


class SignedStamps(NamedTuple):
    stamps: tuple[Stamp, ...]
    issued_us: int


def signing_key(cluster: str, node_token: str) -> bytes:
    return blake3(f"{cluster} {node_token}".encode(), derive_key_context="switchback signed stamps").digest()


class Signer:
    def __init__(self, key: bytes) -> None:
        self._key = key

    def sign(self, signed: SignedStamps) -> str:
        body = _FORMAT + signed.issued_us.to_bytes(_TIME_BYTES) + msgspec.msgpack.encode(signed.stamps)
        return base64.urlsafe_b64encode(body + self._tag(body)).decode()

    def check(self, text: str) -> SignedStamps | None:
        try:
            data = base64.urlsafe_b64decode(text)
        except ValueError:
            return None
        body, tag = data[:-_TAG_BYTES], data[-_TAG_BYTES:]
        if not (body.startswith(_FORMAT) and hmac.compare_digest(tag, self._tag(body))):
            return None
        return SignedStamps(
            _decode_stamps(body[1 + _TIME_BYTES :]), int.from_bytes(body[1 : 1 + _TIME_BYTES])
        )

    def _tag(self, body: bytes) -> bytes:
        return blake3(body, key=self._key).digest(_TAG_BYTES)
