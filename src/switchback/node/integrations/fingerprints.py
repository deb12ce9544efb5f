"""A caller's confirmed stamps in 14 to 56 bits each. clients/README.md defines the bytes.

A fingerprint is a hash of an experiment's name, whose last bits are changed by its arm, block and version.

- A stamp that the caller had too always has its fingerprint there, whatever else either side knows.
- The caller picks a salt under which its names differ before those last bits. So no other arm passes for an
  experiment that it has stamped, nor does any arm where it had none confirmed.
- A name that it does not know may match by chance. If another of ours has that fingerprint, neither passes.
"""

import hashlib
import re
from collections import Counter
from functools import lru_cache

from switchback.wire.stamp import Stamp, Status

_BUCKET_BITS = 7
"""A fingerprint's first bits. They are sorted, so each costs little more than one bit."""
_ROOM_BITS = 1400
_MIN_WIDTH, _MAX_WIDTH = 13, 55
"""Of the rest of it."""


@lru_cache(maxsize=256)
def fingerprints_of(stamps: tuple[Stamp, ...]) -> bytes:
    width = min(_MAX_WIDTH, max(_MIN_WIDTH, _ROOM_BITS // max(1, len(stamps)) - 1))
    for salt in range(256):
        prints = [_fingerprint(stamp, salt, width) for stamp in stamps]
        if len({each >> _state_bits(width) for each in prints}) == len(stamps):
            break
    bits, last_bucket = "", 0
    for each in sorted(each for each, s in zip(prints, stamps, strict=True) if s.status is Status.CONFIRMED):
        bucket, rest = divmod(each, 1 << width)
        bits += "1" * (bucket - last_bucket) + f"0{rest:0{width}b}"
        last_bucket = bucket
    bits += "1" * (-len(bits) % 8)
    return bytes((salt, width)) + int(bits or "0", 2).to_bytes(len(bits) // 8)


def agreed(fingerprints: bytes, stamps: tuple[Stamp, ...]) -> tuple[Stamp, ...]:
    """Those of our confirmed stamps that the caller had too."""
    if len(fingerprints) < 3 or not _MIN_WIDTH <= (width := fingerprints[1]) <= _MAX_WIDTH:
        return ()
    theirs, bucket = set(), 0
    bits = f"{int.from_bytes(fingerprints[2:]):0{8 * len(fingerprints) - 16}b}"
    for steps, rest in re.findall(f"(1*+)0(.{{{width}}})", bits):
        bucket += len(steps)
        theirs.add(bucket << width | int(rest, 2))
    ours = {s: _fingerprint(s, fingerprints[0], width) for s in stamps if s.status is Status.CONFIRMED}
    counts = Counter(ours.values())
    return tuple(stamp for stamp, each in ours.items() if each in theirs and counts[each] == 1)


def _state_bits(width: int) -> int:
    return (width + 1) // 2


def _fingerprint(stamp: Stamp, salt: int, width: int) -> int:
    name = int.from_bytes(hashlib.sha256(bytes([salt]) + stamp.experiment.encode()).digest()[:8])
    state = stamp.arm + 16 * (stamp.block % 2) + 32 * stamp.version + 65_536 * stamp.block
    return (name >> 64 - _BUCKET_BITS - width) ^ state % (1 << _state_bits(width))
