"""The least CPU that a machine could spend on ingest: the bare steps, timed there with warm caches.

A stored byte is received once and sent to two peers, which makes five passes of the cipher and of a socket.
It is written and checksummed three times, and hashed and unpacked once. A row is counted into a histogram and
summed. A batch is one small read and one small answer. etcd, seals and grants count for nothing.
"""

import os
import socket
import tempfile
import time
from collections.abc import Callable

import google_crc32c
import msgspec
import numpy as np
import zstandard
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

COPIES = 3
_PASSES = 2 * COPIES - 1
_CHUNK_BYTES = 1 << 15
_ROWS = 1 << 18


class Bare(msgspec.Struct, frozen=True):
    """In nanoseconds of CPU."""

    byte_ns: float
    row_ns: float
    batch_ns: float
    python_ns: float
    """A turn of a small loop. It is no part of the limit, and tells slow machines from fast ones."""

    def cpu_s(self, rows: float, batches: float, bytes_of_one_copy: float) -> float:
        return (rows * self.row_ns + batches * self.batch_ns + bytes_of_one_copy * self.byte_ns) / 1e9


def measure() -> Bare:
    random = np.random.default_rng(0)
    latency = np.exp(random.standard_normal(_ROWS, np.float32) * 0.6 + 0.7)
    keys = (latency.view(np.uint32) >> 14).astype(np.uint16)
    flags = (random.random((2, _ROWS)) < [[0.55], [0.002]]).view(np.uint8)
    packed = zstandard.compress(keys.view(np.uint8).reshape(-1, 2).T.tobytes() + np.packbits(flags).tobytes())
    indexes, chunk = keys.astype(np.intp), os.urandom(_CHUNK_BYTES)
    cipher, nonce, large = AESGCM(os.urandom(16)), bytes(12), chunk * 32
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as near,
        listener.accept()[0] as far,
        tempfile.TemporaryFile(buffering=0) as file,
    ):
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def there(data: bytes) -> None:
            near.sendall(data)
            far.recv(len(data), socket.MSG_WAITALL)

        def write() -> None:
            file.write(large)
            os.fdatasync(file.fileno())

        passing_ns = _ns(lambda: cipher.encrypt(nonce, chunk, None)) + _ns(lambda: there(chunk)) / 2
        copying_ns = _ns(write) / len(large) + _ns(lambda: google_crc32c.value(large)) / len(large)
        reading_ns = _ns(lambda: blake3(large).digest()) / len(large)
        reading_ns += _ns(lambda: zstandard.decompress(packed)) / len(packed)
        return Bare(
            byte_ns=_PASSES * passing_ns / _CHUNK_BYTES + COPIES * copying_ns + reading_ns,
            row_ns=_ns(lambda: (np.bincount(indexes), *map(np.count_nonzero, flags))) / _ROWS,
            batch_ns=_ns(lambda: there(chunk[:100]))
            + 2 * _ns(lambda: cipher.encrypt(nonce, chunk[:100], None)),
            python_ns=_ns(lambda: {n: str(n) for n in range(10_000)}) / 10_000,
        )


def _ns(step: Callable[[], object]) -> float:
    """The best of several."""
    times_ns = []
    for _ in range(20):
        began_ns = time.thread_time_ns()
        step()
        times_ns.append(time.thread_time_ns() - began_ns)
    return min(times_ns)
